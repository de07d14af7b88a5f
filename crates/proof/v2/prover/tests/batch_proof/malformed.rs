//! No damaged proof is accepted, and none causes a panic.

use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use silverbrook_circuit2::get_verifying_key;
use silverbrook_prover2::BatchTraces;
use silverbrook_tables::SizeClass;

use crate::fixtures::*;
use crate::{create_traces, create_witness};

/// Proofs with two and with three oracles.
static PROOFS: LazyLock<[(Vec<u8>, BatchTraces); 2]> = LazyLock::new(|| {
    let batches =
        [0, 150].map(|count| create_traces(&create_witness(&[], &create_scattered_batch(count))));
    batches.map(|batch| (batch.prove_traces(), batch))
});

proptest! {
    #[test]
    fn damaged_proof_is_rejected(
        (source, kind) in (0..2_usize, 0..6),
        (start, length, byte) in (any::<Index>(), 1..300_usize, any::<u8>()),
    ) {
        let (valid, batch) = &PROOFS[source];
        let (mut proof, mut class, start) = (valid.clone(), batch.class, start.index(valid.len()));
        let range = start..valid.len().min(start + length);
        match kind {
            0 => proof[start] ^= 1 << (byte % 8),
            1 => proof.truncate(start),
            2 => proof[range].fill(byte),
            3 => proof = [&valid[..range.start], &valid[range.end..]].concat(),
            4 => proof = [&valid[..start], &vec![0; 1 << 20]].concat(),
            _ => class = SizeClass::ALL[usize::from(byte) % SizeClass::ALL.len()],
        }
        let result = get_verifying_key(class).verify_proof(&proof, batch.public_values.as_cells());
        prop_assert_eq!(result.is_ok(), (&proof, class) == (valid, batch.class));
    }
}
