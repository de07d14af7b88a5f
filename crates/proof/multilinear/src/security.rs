//! The soundness error, summed over all rounds, in the list-decoding regime up to the Johnson bound.
//!
//! The only proximity result used is mutual correlated agreement as Theorem 4.6 of ePrint 2025/2055
//! states it, which is weaker than the bound of ePrint 2026/2056. Poseidon2 is modelled as ideal.

use p3_field::PrimeField32;
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::hash::{DIGEST_LENGTH, WIDTH};
use silverbrook_stark::{Val, count_bad_challenges};

use crate::poseidon2::ROUND_COUNT;
use crate::table::MAX_DEGREE;
use crate::{Oracle, VerifyingKey};

/// The Guruswami-Sudan multiplicities that the analysis tries. The verifier does not depend on one.
const MULTIPLICITIES: std::ops::RangeInclusive<u32> = 3..=64;

pub fn compute_total_error(key: &VerifyingKey) -> f64 {
    list_error_terms(key).iter().sum()
}

/// Returns the errors of the oracles, the out-of-domain samples, the other challenges and collisions.
pub fn list_error_terms(key: &VerifyingKey) -> [f64; 4] {
    let field_size = get_size(EXTENSION_DEGREE);
    let list_size = key.oracles.iter().map(get_max_list_size).fold(0.0, f64::max);
    // Two codewords of an oracle's list agree at its out-of-domain point. That sample evaluates the
    // whole message, which has the length of a column of the previous oracle.
    let previous_oracles = &key.oracles[..key.oracles.len() - 1];
    let sample_degree: usize = previous_oracles.iter().map(|oracle| 1 << oracle.log_length).sum();
    [
        key.oracles.iter().copied().map(compute_error).sum(),
        list_size.powi(2) * sample_degree as f64 / field_size,
        list_size * sum_challenge_degrees(key) as f64 / field_size,
        get_size(DIGEST_LENGTH).sqrt().recip(),
    ]
}

/// Bounds the sum, over all challenges, of the degree of the polynomial that each must not be a root
/// of. The prover may aim at any codeword of a list, so the caller multiplies by its size.
fn sum_challenge_degrees(key: &VerifyingKey) -> usize {
    let bus_variable_count = key.get_bus_variable_count();
    let mut sum = 2 * key.fraction_count * (key.max_message_width + 1)
        + bus_variable_count * (2 * bus_variable_count + 3);
    for table in &key.tables {
        sum += table.constraint_count + (MAX_DEGREE + 1) * table.log_height;
        if !table.hash_inputs.is_empty() {
            let variable_count = table.log_height + table.get_hash_variables().len();
            sum += (ROUND_COUNT + 1) * (MAX_DEGREE * variable_count + WIDTH);
        }
    }
    // A table has at most three openings, and one power of the challenge that combines the tables.
    sum += 4 * key.tables.len() + key.oracles[0].width + 3 * key.oracles[0].log_length;
    sum + key.oracles.iter().map(|oracle| oracle.query_count + 1).sum::<usize>()
}

/// The error of combining the columns of `oracle` and of querying it, at the best multiplicity.
fn compute_error(oracle: Oracle) -> f64 {
    let compute_at = |multiplicity: u32| {
        let agreement = get_rate(&oracle).sqrt() * (1.0 + 1.0 / f64::from(multiplicity));
        // The low bits of a field element are uniform but for one value.
        let pass_probability = agreement + get_size(1).recip();
        let query_error = pass_probability.powi(oracle.query_count as i32)
            * (-(oracle.grinding_bits as f64)).exp2();
        // Powers of one challenge and a tree of pairs both cost one line per further column.
        let line_count = (oracle.width / oracle.value_width - 1) as f64;
        let bad_count =
            count_bad_challenges(oracle.log_length, oracle.log_blowup, multiplicity as usize);
        query_error + line_count * bad_count / get_size(EXTENSION_DEGREE)
    };
    MULTIPLICITIES.map(compute_at).fold(1.0, f64::min)
}

/// The Johnson bound `1 / (2 * slack * sqrt(rate))` at the least slack, `sqrt(rate) / multiplicity`.
fn get_max_list_size(oracle: &Oracle) -> f64 {
    f64::from(*MULTIPLICITIES.end()) / (2.0 * get_rate(oracle))
}

fn get_rate(oracle: &Oracle) -> f64 {
    (-(oracle.log_blowup as f64)).exp2()
}

/// The number of values that `element_count` base field elements can take.
fn get_size(element_count: usize) -> f64 {
    f64::from(Val::ORDER_U32).powi(element_count as i32)
}
