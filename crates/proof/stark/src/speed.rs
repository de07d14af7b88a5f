//! Measures how fast this processor hashes, which predicts the cost of a proof.

use std::hint::black_box;
use std::time::{Duration, Instant};

use p3_field::PrimeCharacteristicRing;

use crate::hash::{DIGEST_LENGTH, compress_packed};
use crate::{PackedVal, get_packing_width};

const SAMPLE_COUNT: usize = 200;
const CALLS_PER_SAMPLE: usize = 32;

/// The time of one Poseidon2 permutation when all SIMD lanes are used. It takes the fastest of many
/// short samples, so that other work on the machine barely changes the result.
pub fn measure_permutation_ns() -> f64 {
    let mut digest = [PackedVal::ONE; DIGEST_LENGTH];
    let measure_sample = |_| {
        let start = Instant::now();
        for _ in 0..CALLS_PER_SAMPLE {
            digest = black_box(compress_packed(digest, digest));
        }
        start.elapsed()
    };
    let fastest = (0..SAMPLE_COUNT).map(measure_sample).fold(Duration::MAX, Duration::min);
    fastest.as_nanos() as f64 / (CALLS_PER_SAMPLE * get_packing_width()) as f64
}
