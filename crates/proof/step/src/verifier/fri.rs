//! Plonky3's mixed-height FRI verifier, as a circuit.

use std::collections::BTreeMap;

use itertools::Itertools;
use p3_field::{Field, PrimeCharacteristicRing, TwoAdicField};
use p3_fri::{FriParameters, FriShape, PcsShape};
use p3_util::reverse_bits_len;
use silverbrook_stark::{Challenge, Val};

use super::hints::{ProofHints, get_or_default, get_or_empty};
use super::merkle::{QueryIndices, check_paths};
use super::openings::{TreeClaim, compute_input, open_trees};
use super::transcript::Transcript;
use crate::builder::{Builder, Element, Wire};
use crate::hashing::{Row, hash_rows};
use crate::tables::Coefficients;

/// One query's position and value in the current codeword.
struct Query<'a> {
    /// The index, least significant bit first.
    bits: &'a [Wire],
    /// The subgroup element at the index. Codewords are in bit-reversed order.
    point: Element,
    value: Element,
}

/// Constrains every claim of `trees` to be an evaluation of the committed polynomial.
pub fn verify_claims(
    builder: &mut Builder,
    transcript: &mut Transcript,
    parameters: &FriParameters<()>,
    trees: &[TreeClaim],
    zeta: Element,
    hints: &ProofHints,
) {
    let get_counts = |tree: &TreeClaim| {
        tree.matrices.iter().map(|matrix| matrix.points.iter().map(Vec::len).collect()).collect()
    };
    let claim_shape = PcsShape {
        claimed_evaluation_counts: trees.iter().map(get_counts).collect(),
        batch_pow_bits: parameters.batch_proof_of_work_bits,
    };
    transcript.observe_separator(builder, &claim_shape.domain_separator::<Val, Challenge>());
    let matrices = trees.iter().flat_map(|tree| &tree.matrices);
    for values in matrices.clone().flat_map(|matrix| &matrix.points) {
        transcript.observe_extensions(builder, values);
    }
    transcript.check_work(builder, claim_shape.batch_pow_bits, hints.batch_work);
    let alpha = transcript.sample_extension(builder);

    let log_lengths = matrices.map(|matrix| matrix.log_height + parameters.log_blowup);
    let log_lengths = log_lengths.sorted().dedup().collect_vec().into_iter().rev().collect_vec();
    let shape = FriShape::new(parameters, &log_lengths, log_lengths[0]);
    transcript.observe_separator(builder, &shape.domain_separator::<Val, Challenge>());
    let observe_round = |round| {
        let root = builder.hint(&get_or_default(&hints.round_roots, round));
        transcript.observe_digest(builder, root);
        transcript.check_work(
            builder,
            shape.commit_pow_bits,
            get_or_default(&hints.round_work, round),
        );
        (root, transcript.sample_extension(builder))
    };
    let rounds = (0..shape.log_arities.len()).map(observe_round).collect_vec();
    let final_polynomial = (0..shape.final_poly_len)
        .map(|index| builder.hint_extension(get_or_default(&hints.final_polynomial, index)))
        .collect_vec();
    transcript.observe_extensions(builder, &final_polynomial);
    transcript.check_work(builder, shape.query_pow_bits, hints.query_work);
    let query_bits = (0..shape.num_queries)
        .map(|_| transcript.sample_bits(builder, shape.index_bits))
        .collect_vec();
    let indices = QueryIndices::new(builder, query_bits);

    let mut inputs =
        open_trees(builder, trees, shape.log_blowup, &indices, [zeta, alpha.into()], hints);
    let (mut log_height, first_input) = inputs.pop_last().expect("a proof has a matrix");
    let start_query = |(index, bits): (usize, _)| {
        let point = shift_point(builder, Element::ONE, bits, |root| root);
        Query { bits, point, value: compute_input(builder, &first_input, index, point) }
    };
    let mut queries =
        indices.bits.iter().map(Vec::as_slice).enumerate().map(start_query).collect_vec();

    for (round, (&log_arity, (root, beta))) in shape.log_arities.iter().zip(rounds).enumerate() {
        log_height -= log_arity;
        let siblings = get_or_empty(&hints.coset_siblings, round);
        let fold_query = |(index, query): (usize, &mut Query)| {
            query.fold(builder, log_arity, beta.into(), get_or_empty(siblings, index))
        };
        let cosets = queries.iter_mut().enumerate().map(fold_query).collect_vec();
        let leaves = BTreeMap::from([(log_height + shape.log_blowup, hash_rows(builder, &cosets))]);
        check_paths(
            builder,
            root,
            leaves,
            &indices,
            get_or_empty(&hints.siblings, trees.len() + round),
        );
        if let Some(input) = inputs.remove(&log_height) {
            let weight = builder.square_repeatedly(beta.into(), log_arity);
            for (index, query) in queries.iter_mut().enumerate() {
                let term = compute_input(builder, &input, index, query.point);
                query.value = builder.mul_add(weight, term, query.value);
            }
        }
    }
    assert!(inputs.is_empty(), "every table is taller than the final polynomial");
    for query in queries {
        let expected = builder.evaluate_polynomial(&final_polynomial, query.point);
        builder.assert_equal(query.value, expected, "final polynomial");
    }
}

impl Query<'_> {
    /// Moves to the codeword folded with `beta`. Returns the coset, which the caller must check
    /// against the round's commitment.
    fn fold(
        &mut self,
        builder: &mut Builder,
        log_arity: usize,
        beta: Element,
        siblings: &[Challenge],
    ) -> Row {
        let (low_bits, high_bits) = self.bits.split_at(log_arity);
        let mut values =
            (0..(1 << log_arity) - 1).map(|index| get_or_default(siblings, index)).collect_vec();
        values.insert(builder.read_bits(low_bits), builder.get_value(self.value));
        let coset = values.into_iter().map(|value| builder.hint_extension(value)).collect_vec();

        let coset_start = shift_point(builder, self.point, low_bits, |root| root.inverse());
        let mut ratio = builder.divide_by_scalar(beta, coset_start, "coset ratio");
        let mut selected = coset.iter().copied().map(Element::from).collect_vec();
        let mut folded = selected.clone();
        for (level, &bit) in low_bits.iter().enumerate() {
            selected = selected
                .into_iter()
                .tuples()
                .map(|(even, odd)| builder.select(bit.into(), odd, even))
                .collect();
            ratio = builder.square_repeatedly(ratio, usize::from(level > 0));
            // A pair at `±x` folds to `(even + odd) / 2 + (even - odd)·beta / 2x`.
            let log_size = log_arity - level;
            let inverse_root = Val::two_adic_generator(log_size).inverse();
            let fold_pair = |(index, (even, odd))| {
                let weight =
                    inverse_root.exp_u64(reverse_bits_len(index, log_size - 1) as u64).halve();
                let half = Val::ONE.halve();
                let weights = Coefficients {
                    ab: weight,
                    ac: -weight,
                    b: half,
                    c: half,
                    ..Default::default()
                };
                builder.apply_gate([ratio, even, odd], weights)
            };
            folded = folded.into_iter().tuples().enumerate().map(fold_pair).collect();
        }
        builder.assert_equal(selected[0], self.value, "folded value");

        let point = builder.square_repeatedly(coset_start, log_arity);
        *self = Self { bits: high_bits, point, value: folded[0] };
        let scalars =
            coset.into_iter().flat_map(|value| builder.unpack_extension(value)).collect_vec();
        Row::pack(builder, &scalars)
    }
}

/// Multiplies `point` by `map_root` of the root of unity of order `2^(i + 1)`, for each set bit `i`.
fn shift_point(
    builder: &mut Builder,
    point: Element,
    bits: &[Wire],
    map_root: fn(Val) -> Val,
) -> Element {
    bits.iter().enumerate().fold(point, |point, (index, &bit)| {
        let factor = map_root(Val::two_adic_generator(index + 1));
        builder.mul(point, Element::from(bit) * (factor - Val::ONE) + Val::ONE)
    })
}
