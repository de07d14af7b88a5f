//! The prover's side of `verifier::whir`.

use p3_field::{BasedVectorSpace, PrimeCharacteristicRing};
use silverbrook_stark::commitment::{CommittedMatrices, Encoder};
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::product_sum::MAX_GROUP_LENGTH;
use silverbrook_stark::spinning_pool::collect_elements;
use silverbrook_stark::{Challenge, Val};

use super::matrix::run_tasks;
use super::opening::{WeightVector, collect_groups, list_power_factors};
use super::product::expand_product;
use super::sum::ExtensionSum;
use super::vector::{BaseVector, ExtensionVector, GROUP_SIZE, Multiplier, Vector};
use super::writer::ProofWriter;
use crate::Oracle;
use crate::element::{Element, interpolate_line, list_powers, sum_elements};
use crate::point::{GROUP_VARIABLE_COUNT, Weights};

/// The sums of this many groups stay in the L1 cache while the weights of all queries are added.
const LOG_RUN_LENGTH: usize = 4;

/// Proves the inner products of `message` with each of `claim_weights`. `committed` is the first
/// oracle, and `encoders` has one element per oracle.
pub fn prove_claims(
    writer: &mut ProofWriter,
    oracles: &[Oracle],
    encoders: &[Encoder],
    mut committed: CommittedMatrices,
    mut message: Vec<ExtensionVector>,
    mut claim_weights: Vec<WeightVector>,
) {
    let mut weights = Vec::new();
    for ([oracle, next_oracle], encoder) in oracles.array_windows().zip(&encoders[1..]) {
        let next_committed = commit_message(next_oracle, encoder, &message);
        writer.send_words(&next_committed.tree.get_root());
        let sample =
            WeightVector::new(&Weights::Powers(writer.sample_challenge()), oracle.log_length);
        writer.send_elements(&[compute_inner_product(&sample, &message)]);
        claim_weights.push(sample);
        weights = add_claims(writer, oracle, &committed, &weights, &claim_weights);
        (committed, claim_weights) = (next_committed, Vec::new());

        for variable_count in (next_oracle.log_length..oracle.log_length).rev() {
            let half = message.len() / 2;
            let sums = run_tasks(half, 80, |pairs| expand_products(&message, &weights, pairs));
            let sum_power =
                |power: usize| sum_elements(sums.iter().map(|it| it[power])).sum_lanes();
            writer.send_elements(&[0, 1].map(sum_power));
            let point = Multiplier::new(writer.sample_challenge());
            let fold = |it: &[ExtensionVector]| {
                collect_groups(variable_count, |i| it[i].interpolate(it[half + i], &point))
            };
            (message, weights) = (fold(&message), fold(&weights));
        }
    }

    let mut message = list_lanes(&message);
    writer.send_elements(&message);
    let last_oracle = &oracles[oracles.len() - 1];
    let mut weights =
        list_lanes(&add_claims(writer, last_oracle, &committed, &weights, &claim_weights));
    while message.len() > 1 {
        let half = message.len() / 2;
        writer.send_elements(&expand_products(&message, &weights, 0..half));
        let point = writer.sample_challenge();
        [message, weights] = [message, weights]
            .map(|it| (0..half).map(|i| interpolate_line(it[i], it[half + i], point)).collect());
    }
}

fn commit_message(
    oracle: &Oracle,
    encoder: &Encoder,
    message: &[ExtensionVector],
) -> CommittedMatrices {
    let length = (1 << oracle.log_length) / GROUP_SIZE;
    encoder.commit_columns(oracle.width, |column| {
        let values = &message[column / EXTENSION_DEGREE * length..][..length];
        values.iter().flat_map(|value| value.0[column % EXTENSION_DEGREE].0).collect()
    })
}

fn compute_inner_product(weights: &WeightVector, message: &[ExtensionVector]) -> Challenge {
    sum_elements(run_tasks(message.len(), 80, |groups| {
        let mut sum = ExtensionSum::ZERO;
        groups.for_each(|group| sum.add_product(&message[group], &weights.compute_group(group)));
        sum.reduce().sum_lanes()
    }))
}

/// Answers the queries to `oracle`. Returns `weights`, which is empty at first, plus a random
/// combination of `claim_weights` and of the queries' weights.
fn add_claims(
    writer: &mut ProofWriter,
    oracle: &Oracle,
    committed: &CommittedMatrices,
    weights: &[ExtensionVector],
    claim_weights: &[WeightVector],
) -> Vec<ExtensionVector> {
    let locate_row = oracle.create_point_map::<Challenge>();
    let indices = writer.answer_queries(oracle, committed);
    let factors = list_powers(writer.sample_challenge(), 1 + claim_weights.len() + indices.len());
    let factors = Multiplier::from_each(&factors[1..]);
    let (claim_factors, query_factors) = factors.split_at(claim_weights.len());
    // A query's weights are one vector, times one scalar per run of groups and one per group of a run.
    let log_run_length = (oracle.log_length - GROUP_VARIABLE_COUNT).min(LOG_RUN_LENGTH);
    let tabulate_query = |query: usize| {
        let (index, factor) = (indices[query], &query_factors[query]);
        let bits = (0..oracle.get_depth()).map(|bit| Challenge::from_bool(index >> bit & 1 == 1));
        let point: Val = locate_row(&bits.collect::<Vec<_>>()).as_basis_coefficients_slice()[0];
        let factors = list_power_factors(point, oracle.log_length);
        let (lane_factors, group_factors) = factors.split_at(GROUP_VARIABLE_COUNT);
        let (lanes, (low, high)) =
            (expand_product(lane_factors), group_factors.split_at(log_run_length));
        let vector = BaseVector::from_fn(|lane| lanes[lane]).scale(factor);
        (vector, expand_product(low), expand_product(high))
    };
    let queries = collect_elements(indices.len(), 8, tabulate_query);
    let run_count = 1 << (oracle.log_length - GROUP_VARIABLE_COUNT - log_run_length);
    let runs = collect_elements(run_count, 1, |run| {
        let mut sums = [ExtensionSum::ZERO; 1 << LOG_RUN_LENGTH];
        for queries in queries.chunks(MAX_GROUP_LENGTH) {
            let (mut vectors, mut scalars) =
                ([ExtensionVector::ZERO; MAX_GROUP_LENGTH], [&queries[0].1; MAX_GROUP_LENGTH]);
            for (index, (vector, low, high)) in queries.iter().enumerate() {
                (vectors[index], scalars[index]) = (*vector * high[run], low);
            }
            for (offset, sum) in sums[..1 << log_run_length].iter_mut().enumerate() {
                sum.add_base_products(&scalars.map(|low| low[offset].into()), &vectors);
            }
        }
        let mut outputs = [ExtensionVector::ZERO; 1 << LOG_RUN_LENGTH];
        let groups = run << log_run_length..(run + 1) << log_run_length;
        for (group, (output, sum)) in groups.zip(outputs.iter_mut().zip(&mut sums)) {
            for (weights, factor) in claim_weights.iter().zip(claim_factors) {
                sum.add_scaled(&weights.compute_group(group), factor);
            }
            *output = sum.reduce() + weights.get(group).copied().unwrap_or(ExtensionVector::ZERO);
        }
        outputs
    });
    let mut groups = runs.into_flattened();
    groups.truncate(run_count << log_run_length);
    groups
}

/// Returns the coefficients of `X` and `X^2` in the sum of the products of `left` and `right`, each
/// interpolated between index `i` of `pairs` and the same index of the upper half.
fn expand_products<T: Element>(left: &[T], right: &[T], pairs: std::ops::Range<usize>) -> [T; 2] {
    let (mut difference, mut quadratic) = (T::zero(), T::zero());
    for low in pairs {
        let high = low + left.len() / 2;
        difference = difference + left[high] * right[high] - left[low] * right[low];
        quadratic = quadratic + (left[high] - left[low]) * (right[high] - right[low]);
    }
    [difference - quadratic, quadratic]
}

fn list_lanes(vectors: &[ExtensionVector]) -> Vec<Challenge> {
    vectors.iter().flat_map(|vector| (0..GROUP_SIZE).map(|lane| vector.get_lane(lane))).collect()
}
