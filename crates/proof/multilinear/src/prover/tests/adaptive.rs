//! A prover that chooses the uncommitted digests after it has seen the challenges of the buses.

use p3_field::{BasedVectorSpace, Field};
use silverbrook_stark::Challenge;
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::hash::DIGEST_LENGTH;

use super::super::bus::prove_buses;
use super::super::writer::ProofWriter;
use super::forgeries::assert_fails;
use super::transcript::record_verifier;
use super::*;
use crate::Check::*;

const COLUMN_COUNT: usize = WIDTH + 1 + DIGEST_LENGTH;

/// A row is an input, a count and a digest, which it sends. Nothing receives.
struct Sender;

impl BaseAir<Val> for Sender {
    fn width(&self) -> usize {
        COLUMN_COUNT
    }
}

impl<AB: TableBuilder> Air<AB> for Sender {
    fn eval(&self, builder: &mut AB) {
        let row = builder.main().current_slice().to_vec();
        let count = Count::bounded(row[WIDTH].into(), 1);
        builder.push_interaction("digests", row[WIDTH + 1..].to_vec(), count);
    }
}

impl Table for Sender {
    fn list_hash_inputs(&self) -> Vec<usize> {
        vec![0]
    }
}

/// Returns base field factors with which the first five of `weights` sum to `target`.
fn solve_factors(weights: &[Challenge], target: Challenge) -> [Val; EXTENSION_DEGREE] {
    let columns = [&weights[..EXTENSION_DEGREE], &[target]].concat();
    let mut rows: [Vec<Val>; EXTENSION_DEGREE] = std::array::from_fn(|row| {
        columns.iter().map(|it| it.as_basis_coefficients_slice()[row]).collect()
    });
    for index in 0..EXTENSION_DEGREE {
        let inverse = rows[index][index].inverse();
        let pivot: Vec<_> = rows[index].iter().map(|&cell| cell * inverse).collect();
        for row in &mut rows {
            let factor = row[index];
            row.iter_mut().zip(&pivot).for_each(|(cell, &it)| *cell -= factor * it);
        }
        rows[index] = pivot;
    }
    rows.map(|row| row[EXTENSION_DEGREE])
}

/// One fraction 0/0 makes any bus balance. So the hash sumchecks must cover padding rows too.
#[test]
fn zero_denominator_from_the_digest_of_a_padding_row_fails_only_one_hash_check() {
    let key = VerifyingKey::new(&[(Sender, 6)]).unwrap();
    let prover = ProvingKey::new(&key);
    let row = [&[Val::ZERO; WIDTH + 1], &permute([Val::ZERO; WIDTH])[..DIGEST_LENGTH]].concat();
    let mut traces = [Trace::new(row.repeat(64), COLUMN_COUNT)];
    traces[0].row_mut(0)[WIDTH] = Val::ONE;
    assert_fails(key.verify_proof(&prover.prove_traces(&traces, &[]), &[]), BusBalance);

    let preview = &mut ProofWriter::new(&key, &[]);
    prover.commit_tables(preview, &prover.pack_traces(&traces));
    let seen = key.create_fingerprint(preview.sample_challenge(), preview.sample_challenge());
    let digest = &mut traces[0].row_mut(63)[WIDTH + 1..];
    digest.fill(Val::ZERO);
    digest[..EXTENSION_DEGREE].copy_from_slice(&solve_factors(&seen.field_weights, -seen.offset));

    let (inputs, writer) = (prover.pack_traces(&traces), &mut ProofWriter::new(&key, &[]));
    let committed = prover.commit_tables(writer, &inputs);
    let bus = prove_buses(writer, &key, &inputs, &[]);
    let mut openings = prover.prove_tables(writer, &inputs, &[], &bus);
    openings.extend(prover.prove_hashes(writer, &inputs, &openings));
    prover.prove_openings(writer, &inputs, committed, &openings);
    let proof = writer.encode_proof();
    assert_fails(key.verify_proof(&proof, &[]), HashRound);
    assert_eq!(record_verifier(&key, &proof, &[]).failed_checks, [HashRound]);
}
