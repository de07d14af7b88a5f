//! Proven soundness of a circuit in the list-decoding regime, up to the Johnson bound.
//!
//! The error formulas are the library's. Its own report takes the largest error of any round for
//! one table; this module adds the errors of all rounds and all tables. Poseidon2 is modelled as
//! an ideal permutation.

use p3_field::PrimeField32;
use p3_security::assumption::SecurityAssumption;
use p3_security::error::ErrorBits;
use p3_security::logup::{LogUpAir, fingerprint_error};
use p3_security::proximity::{LDR_M_CAP, alpha_ldr_m, compute_upper_m, list_size_ldr_m};
use p3_security::shape::{InstanceShape, StarkAirParams};
use p3_security::{air, deep, fri};

use crate::config::{
    BATCH_GRINDING_BITS, EXTENSION_DEGREE, LOG_BLOWUP, QUERY_COUNT, QUERY_GRINDING_BITS, Val,
    create_fri_parameters,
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
    let list_size = list_size_ldr_m(LOG_BLOWUP, multiplicity);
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

    // One challenge combines the openings of each height. Summing per matrix bounds that error.
    for matrix in shape.trees.iter().flatten() {
        let bits = SecurityAssumption::prox_gaps_error_jb_at_m(
            matrix.log_height,
            LOG_BLOWUP,
            modulus_bits,
            matrix.width * matrix.point_count + 1,
            multiplicity,
        );
        errors.push(ErrorBits(bits + BATCH_GRINDING_BITS as f64));
    }

    // A round that adds a shorter input has one more power of its challenge than a plain fold, so
    // each round is charged for twice its arity.
    let mut regime = create_fri_parameters(()).security_regime();
    for (log_arity, depth) in shape.list_fri_rounds() {
        regime.max_log_arity = log_arity + 1;
        let instance = describe(depth + log_arity - LOG_BLOWUP);
        errors.extend(fri::commit_phase_error_ldr_m(&regime, &instance, multiplicity));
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
