//! The verifiers of both proof systems, as circuits. This file follows Plonky3's `verify_batch`.
//!
//! The native verifier's length checks have no counterpart here: the circuit has exactly one wire
//! for each value that the [`ProofShape`] calls for.

mod constraints;
mod fri;
mod hints;
mod merkle;
mod multilinear;
mod openings;
mod shape;
mod transcript;

use std::iter;

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::{Challenge, Val};

use self::constraints::{TableOpenings, check_constraints};
pub use self::hints::ProofHints;
use self::hints::get_or_default;
pub use self::multilinear::verify_multilinear_proof;
use self::openings::{MatrixClaim, TreeClaim};
pub use self::shape::ProofShape;
use self::shape::{MatrixShape, TableShape};
use self::transcript::Transcript;
use crate::builder::{Builder, Element, Wire};

/// Constrains `hints` to be a valid proof for `public_values` (scalars, per table) under the key
/// with `shape` and `preprocessed_root`.
pub fn verify_proof(
    builder: &mut Builder,
    shape: &ProofShape,
    preprocessed_root: Option<Wire>,
    public_values: &[Vec<Wire>],
    hints: &ProofHints,
) {
    assert_eq!(preprocessed_root.is_some(), shape.batch.has_preprocessed_commitment);
    assert!(public_values.iter().map(Vec::len).eq(shape.batch.public_value_counts.iter().copied()));

    let mut transcript = Transcript::new();
    transcript.observe_separator(builder, &shape.batch.domain_separator::<Val, Challenge>());
    for table in &shape.tables {
        let log_height = builder.materialize(Val::from_usize(table.log_height));
        transcript.observe_extensions(builder, &[log_height]);
    }
    let main_root = builder.hint(&hints.main_root);
    transcript.observe_digest(builder, main_root);
    transcript.observe_scalars(builder, &public_values.concat());
    if let Some(root) = preprocessed_root {
        transcript.observe_digest(builder, root);
    }

    transcript.check_work(builder, shape.batch.lookup_pow_bits, hints.lookup_work);
    let lookup_offset = transcript.sample_extension(builder);
    let lookup_combiner = transcript.sample_extension(builder);
    let permutation_root = builder.hint(&hints.permutation_root);
    transcript.observe_digest(builder, permutation_root);
    let terminals: Vec<_> = (0..shape.batch.num_lookup_instances)
        .map(|index| builder.hint_extension(get_or_default(&hints.lookup_terminals, index)))
        .collect();
    transcript.observe_extensions(builder, &terminals);

    let constraint_combiner = transcript.sample_extension(builder);
    let quotient_root = builder.hint(&hints.quotient_root);
    transcript.observe_digest(builder, quotient_root);
    transcript.check_work(builder, shape.batch.ood_pow_bits, hints.out_of_domain_work);
    let zeta = transcript.sample_extension(builder);

    let mut claim_values = hints.claims.iter().copied();
    let mut hint_claims = |get_matrices: fn(&TableShape) -> Vec<MatrixShape>| -> Vec<Vec<_>> {
        let hint_table = |table: &TableShape| {
            let matrices = get_matrices(table).into_iter().filter(|matrix| matrix.width > 0);
            matrices
                .map(|matrix| {
                    MatrixClaim::hint(builder, table.log_height, matrix, &mut claim_values)
                })
                .collect()
        };
        shape.tables.iter().map(hint_table).collect()
    };
    let main = hint_claims(|table| vec![table.main]);
    let quotient = hint_claims(|table| {
        let chunk = MatrixShape { width: EXTENSION_DEGREE, opens_next_row: false };
        vec![chunk; 1 << table.log_quotient_chunk_count]
    });
    let preprocessed = hint_claims(|table| vec![table.preprocessed]);
    let permutation = hint_claims(|table| vec![table.get_permutation_shape()]);

    let roots = [Some(main_root), Some(quotient_root), preprocessed_root, Some(permutation_root)];
    let trees: Vec<_> = iter::zip(roots, [&main, &quotient, &preprocessed, &permutation])
        .filter_map(|(root, claims)| {
            Some(TreeClaim { root: root?, matrices: claims.iter().flatten().collect() })
        })
        .collect();
    fri::verify_claims(builder, &mut transcript, &shape.fri, &trees, zeta.into(), hints);

    // Buses are separated by a multiple of the first power of the combiner that no field uses.
    let bus_stride =
        (0..shape.message_width).fold(Element::ONE, |power, _| builder.mul(power, lookup_combiner));
    let mut remaining_terminals = terminals.iter().copied();
    for (index, table) in shape.tables.iter().enumerate() {
        let get_challenges = |&bus: &usize| {
            [
                builder.mul_add(bus_stride, Val::from_usize(bus + 1), lookup_offset),
                lookup_combiner.into(),
            ]
        };
        let openings = TableOpenings {
            lookup_challenges: table.lookup_buses.iter().flat_map(get_challenges).collect(),
            lookup_terminal: permutation[index].first().and_then(|_| remaining_terminals.next()),
            public_values: &public_values[index],
            main: &main[index][0],
            preprocessed: preprocessed[index].first(),
            permutation: permutation[index].first(),
            quotient_chunks: &quotient[index],
        };
        check_constraints(builder, table, &openings, zeta.into(), constraint_combiner.into());
    }
    let terminal_sum = builder.sum(terminals.into_iter().map(Element::from));
    builder.assert_zero(terminal_sum, "bus balance");
}
