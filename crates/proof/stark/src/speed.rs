//! Measures how fast this processor hashes, which predicts the cost of a proof.

use std::hint::black_box;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use p3_field::PrimeCharacteristicRing;

use crate::hash::{DIGEST_LENGTH, compress_packed};
use crate::{PackedVal, get_packing_width};

const FIRST_SAMPLE_COUNT: usize = 200;
const CALLS_PER_SAMPLE: usize = 32;

/// The time of one Poseidon2 permutation when all SIMD lanes are used. It takes the fastest of many
/// short samples, so that other work on the machine barely changes the result. A busy SMT sibling can
/// double all samples of the first call, so each later call adds one of about 30 microseconds.
pub fn measure_permutation_ns() -> f64 {
    static FASTEST_NS: AtomicU64 = AtomicU64::new(u64::MAX);
    let mut digest = [PackedVal::ONE; DIGEST_LENGTH];
    let is_first_call = FASTEST_NS.load(Ordering::Relaxed) == u64::MAX;
    for _ in 0..if is_first_call { FIRST_SAMPLE_COUNT } else { 1 } {
        let start = Instant::now();
        for _ in 0..CALLS_PER_SAMPLE {
            digest = black_box(compress_packed(digest, digest));
        }
        FASTEST_NS.fetch_min(start.elapsed().as_nanos() as u64, Ordering::Relaxed);
    }
    FASTEST_NS.load(Ordering::Relaxed) as f64 / (CALLS_PER_SAMPLE * get_packing_width()) as f64
}
