//! Commits to Reed-Solomon codewords of any rate up to 1/4, from their coefficients.
//!
//! The domain is a subgroup. Below rate 1/4, each of the tree's four parts joins several cosets.

use p3_field::{PrimeCharacteristicRing, TwoAdicField};

use super::column::Column;
use super::domain::{COSET_COUNT, Twiddles, group_by_coset, interleave_coefficients};
pub use super::tree::CommittedMatrices;
use crate::config::{LOG_BLOWUP, PackedVal, Val};
use crate::spinning_pool::map_tasks;

pub struct Encoder {
    parts: [Vec<Twiddles>; COSET_COUNT],
}

impl Encoder {
    /// Encodes `2^log_length` coefficients, at least 64, as `2^log_blowup` times as many values.
    pub fn new(log_length: usize, log_blowup: usize) -> Self {
        let get_root = |log_order| Val::two_adic_generator(log_length + log_order);
        let create_coset = |part: usize, coset: u64| {
            let shift =
                get_root(LOG_BLOWUP).exp_u64(part as u64) * get_root(log_blowup).exp_u64(coset);
            Twiddles::new(log_length, get_root(0), shift)
        };
        let cosets = || 0..1 << (log_blowup - LOG_BLOWUP);
        Self {
            parts: std::array::from_fn(|part| cosets().map(|i| create_coset(part, i)).collect()),
        }
    }

    /// `get_column` returns the coefficients of one polynomial, in bit-reversed order.
    pub fn commit_columns(
        &self,
        column_count: usize,
        get_column: impl Fn(usize) -> Vec<PackedVal> + Sync,
    ) -> CommittedMatrices {
        let encode_column = |column: usize| {
            let mut coefficients = get_column(column);
            interleave_coefficients(&mut coefficients);
            self.parts.each_ref().map(|cosets| {
                let mut values = Vec::with_capacity(cosets.len() * coefficients.len());
                cosets.iter().for_each(|coset| coset.evaluate(&coefficients, &mut values));
                Column::from(values)
            })
        };
        CommittedMatrices::new(vec![group_by_coset(map_tasks(column_count, encode_column))])
    }
}

/// The evaluation point of a leaf is the product of the factors at the set bits of its index.
pub fn list_point_factors(log_length: usize, log_blowup: usize) -> Vec<Val> {
    let log_orders =
        (log_length + LOG_BLOWUP + 1..=log_length + log_blowup).chain(1..=log_length + LOG_BLOWUP);
    log_orders.map(Val::two_adic_generator).collect()
}
