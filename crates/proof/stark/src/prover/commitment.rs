//! Commits to Reed-Solomon codewords of any rate up to 1/4, from their coefficients.
//!
//! The domain is a subgroup. Below rate 1/4, each of the tree's four parts joins several cosets.

use p3_field::{PrimeCharacteristicRing, TwoAdicField};
use rayon::prelude::*;

use super::column::Column;
use super::domain::{COSET_COUNT, Twiddles, group_by_coset, interleave_coefficients};
pub use super::tree::CommittedMatrices;
use crate::config::{LOG_BLOWUP, PackedVal, Val};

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

    /// Each of `columns` holds the coefficients of one polynomial, in bit-reversed order.
    pub fn commit_columns(
        &self,
        columns: impl ParallelIterator<Item = Vec<PackedVal>>,
    ) -> CommittedMatrices {
        let encode_column = |mut coefficients: Vec<PackedVal>| {
            interleave_coefficients(&mut coefficients);
            self.parts.each_ref().map(|cosets| {
                let mut values = Column::new(cosets.len() * coefficients.len());
                for (coset, values) in cosets.iter().zip(values.chunks_mut(coefficients.len())) {
                    coset.evaluate(&coefficients, values);
                }
                values
            })
        };
        CommittedMatrices::new(vec![group_by_coset(columns.map(encode_column).collect())])
    }
}

/// The evaluation point of a leaf is the product of the factors at the set bits of its index.
pub fn list_point_factors(log_length: usize, log_blowup: usize) -> Vec<Val> {
    let log_orders =
        (log_length + LOG_BLOWUP + 1..=log_length + log_blowup).chain(1..=log_length + LOG_BLOWUP);
    log_orders.map(Val::two_adic_generator).collect()
}
