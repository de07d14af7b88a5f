//! A Reed-Solomon engine for codes with few shards.

use reed_solomon_simd::engine::tables::get_exp_log;
use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut,
};

use crate::coding::MAX_SHARD_COUNT;

/// The decoder pads one kind of shard to a power of two, so it uses fewer positions than this.
const POSITION_COUNT: usize = 2 * MAX_SHARD_COUNT;

/// The library's engine, except that it evaluates the erasure locator only at the positions in use.
/// Doing so at all 65,536 takes longer than the rest of decoding a proof.
#[derive(Default)]
pub(crate) struct SmallCodeEngine(DefaultEngine);

impl Engine for SmallCodeEngine {
    fn fft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used: usize, skew: usize) {
        self.0.fft(data, start, size, used, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used: usize, skew: usize) {
        self.0.ifft(data, start, size, used, skew);
    }

    fn mul(&self, shard: &mut [[u8; 64]], log_factor: GfElement) {
        self.0.mul(shard, log_factor);
    }

    /// Replaces each erasure flag with the logarithm of the product of its position's differences
    /// from all other erased positions.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], _: usize) {
        // All unused positions have the same flag. The logarithms of all differences sum to zero,
        // so subtracting that flag from every position leaves the result unchanged.
        let unused_flag = i32::from(erasures[POSITION_COUNT]);
        let weights: [i32; POSITION_COUNT] =
            std::array::from_fn(|position| i32::from(erasures[position]) - unused_flag);
        let logarithms = &get_exp_log().log;
        for (position, output) in erasures[..POSITION_COUNT].iter_mut().enumerate() {
            let others = (0..POSITION_COUNT).filter(|&other| other != position);
            let terms =
                others.map(|other| weights[other] * i32::from(logarithms[position ^ other]));
            *output = terms.sum::<i32>().rem_euclid(GF_MODULUS.into()) as GfElement;
        }
    }
}
