//! Proven soundness of a circuit in the list-decoding regime, up to the Johnson bound.
//!
//! Apart from [`count_bad_challenges`], the error formulas are the library's. Its own report takes
//! the largest error of any round for one table; this module adds the errors of all rounds and all
//! tables. Poseidon2 is modelled as an ideal permutation.

use p3_field::PrimeField32;
use p3_security::assumption::SecurityAssumption;
use p3_security::error::ErrorBits;
use p3_security::logup::{LogUpAir, fingerprint_error};
use p3_security::proximity::{LDR_M_CAP, alpha_ldr_m, compute_upper_m, list_size_ldr_m};
use p3_security::shape::{InstanceShape, StarkAirParams};
use p3_security::{air, deep, fri};

use crate::config::{
    EXTENSION_DEGREE, LOG_BLOWUP, ProximityBound, QUERY_COUNT, QUERY_GRINDING_BITS, Val,
};
use crate::hash::DIGEST_LENGTH;
use crate::shape::{Shape, TableShape};

/// A circuit with fewer proven bits than this gets no key.
pub const MIN_SECURITY_BITS: f64 = 100.0;

/// Each column is opened at no more than two points.
const MAX_POINT_COUNT: usize = 2;
/// The smallest Guruswami-Sudan multiplicity that the proximity-gap theorem covers.
const MIN_MULTIPLICITY: usize = 3;

/// Returns the negative binary logarithm of the soundness error at the best multiplicity.
pub(crate) fn compute_security_bits(shape: &Shape) -> f64 {
    let max_height = 1 << (shape.get_max_depth() - LOG_BLOWUP);
    (MIN_MULTIPLICITY..=compute_upper_m(max_height, MAX_POINT_COUNT).min(LDR_M_CAP))
        .map(|multiplicity| ErrorBits::sum(&list_errors(shape, multiplicity)).bits())
        .fold(0.0, f64::max)
}

/// [`ProximityBound::Quintic`]: the number of points on one line that break mutual correlated
/// agreement, at the agreement `sqrt(rate) * (1 + 1 / inverse_slack)`.
pub fn count_bad_challenges(log_length: usize, log_blowup: usize, inverse_slack: usize) -> f64 {
    let domain_size = ((log_length + log_blowup) as f64).exp2();
    let (nominal_rate, multiplicity) = ((-(log_blowup as f64)).exp2(), inverse_slack as f64);
    let distance = 1.0 - nominal_rate.sqrt() * (1.0 + multiplicity.recip());
    let (rate, t) = (nominal_rate - domain_size.recip(), multiplicity + 0.5);
    (2.0 * t.powi(5) + 3.0 * t * distance * rate) / (3.0 * rate.powf(1.5)) * domain_size
        + t / rate.sqrt()
}

fn list_errors(shape: &Shape, multiplicity: usize) -> Vec<ErrorBits> {
    let element_bits = f64::from(Val::ORDER_U32).log2();
    let modulus_bits = (element_bits * EXTENSION_DEGREE as f64) as usize;
    let collision_bits = element_bits * DIGEST_LENGTH as f64 / 2.0;
    let describe = |log_trace_length: usize| InstanceShape {
        log_trace_length,
        modulus_bits,
        collision_resistance: collision_bits as usize,
        num_batched_functions: 0,
    };
    let mut errors = vec![ErrorBits(collision_bits)];

    // A shorter column f is queried as f(x^(2^k)), a word of the same rate on the largest domain.
    // All columns thus form one interleaved word, and the prover picks from one list.
    let (parameters, inverse_slack) = (shape.parameters, 2 * multiplicity);
    let list_size = match parameters.proximity_bound {
        ProximityBound::Cubic => list_size_ldr_m(LOG_BLOWUP, multiplicity),
        // The Johnson bound.
        ProximityBound::Quintic => (inverse_slack << LOG_BLOWUP) as f64 / 2.0,
    };
    let max_message_width = shape
        .tables
        .iter()
        .flat_map(|table| table.lookups.iter().flat_map(|lookup| &lookup.elements))
        .map(Vec::len)
        .max()
        .unwrap_or(0);
    for table in &shape.tables {
        let (parameters, instance) = (describe_air(table), describe(table.log_height));
        errors.push(air::composition_error(parameters.num_constraints, list_size, modulus_bits));
        errors.push(deep::deep_ali_error(&parameters, &instance, list_size));
        let num_interactions = table.lookups.iter().map(|lookup| lookup.elements.len()).sum();
        if num_interactions > 0 {
            let lookups = LogUpAir { num_interactions, max_message_width };
            errors
                .push(ErrorBits(fingerprint_error(&lookups, &instance).bits() - list_size.log2()));
        }
    }

    // The error of a challenge whose powers combine `line_count + 1` words of `2^log_height` values.
    let compute_proximity_error = |log_height, line_count: usize, grinding_bits: usize| {
        let bits = match parameters.proximity_bound {
            ProximityBound::Cubic => SecurityAssumption::prox_gaps_error_jb_at_m(
                log_height,
                LOG_BLOWUP,
                modulus_bits,
                line_count + 1,
                multiplicity,
            ),
            ProximityBound::Quintic => {
                let bad_count = count_bad_challenges(log_height, LOG_BLOWUP, inverse_slack);
                modulus_bits as f64 - (line_count as f64 * bad_count).log2()
            }
        };
        ErrorBits(bits + grinding_bits as f64)
    };
    // One challenge combines the openings of each height. Summing per matrix bounds that error.
    for matrix in shape.trees.iter().flatten() {
        let line_count = matrix.width * matrix.point_count;
        errors.push(compute_proximity_error(
            matrix.log_height,
            line_count,
            parameters.batch_grinding_bits,
        ));
    }
    // A round that adds a shorter input has one more power of its challenge than a plain fold, so
    // each round is charged for twice its arity.
    for (log_arity, depth) in shape.list_fri_rounds() {
        let (log_height, line_count) = (depth + log_arity - LOG_BLOWUP, (2 << log_arity) - 1);
        errors.push(compute_proximity_error(
            log_height,
            line_count,
            parameters.commit_grinding_bits,
        ));
    }

    let agreement = alpha_ldr_m(LOG_BLOWUP, multiplicity);
    errors.push(fri::query_phase_error(agreement, QUERY_COUNT, QUERY_GRINDING_BITS));
    errors
}

fn describe_air(table: &TableShape) -> StarkAirParams {
    StarkAirParams {
        num_constraints: table.get_total_constraint_count().max(1),
        max_constraint_degree: (1 << table.log_chunk_count) + 1,
        num_quotient_chunks: 1 << table.log_chunk_count,
        max_combo: MAX_POINT_COUNT,
    }
}
