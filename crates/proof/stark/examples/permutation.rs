//! Times this crate's Poseidon2 against the library's, alternately, on one thread.

use std::hint::black_box;
use std::time::Instant;

use p3_field::PrimeCharacteristicRing;
use p3_koala_bear::default_koalabear_poseidon2_16;
use p3_symmetric::Permutation;
use silverbrook_stark::hash::{Poseidon2, WIDTH};
use silverbrook_stark::{PackedVal, Val, get_packing_width};

/// A sample is short, so that few are interrupted on a busy machine.
const CALL_COUNT: usize = 200;
const SAMPLE_COUNT: usize = 5_001;

fn main() {
    let library = default_koalabear_poseidon2_16();
    let names = ["packed, library", "packed, ours", "single, library", "single, ours"];
    let mut samples = names.map(|_| Vec::new());
    for _ in 0..SAMPLE_COUNT {
        samples[0].push(measure_call::<PackedVal>(&library) / get_packing_width() as f64);
        samples[1].push(measure_call::<PackedVal>(&Poseidon2) / get_packing_width() as f64);
        samples[2].push(measure_call::<Val>(&library));
        samples[3].push(measure_call::<Val>(&Poseidon2));
    }
    println!("ns per permutation (minimum, median, maximum), {} lanes", get_packing_width());
    for (name, mut times) in names.into_iter().zip(samples) {
        times.sort_by(f64::total_cmp);
        let [minimum, median, maximum] = [0, SAMPLE_COUNT / 2, SAMPLE_COUNT - 1].map(|i| times[i]);
        println!("{name}: {minimum:.0}, {median:.0}, {maximum:.0}");
    }
}

/// Returns the nanoseconds per call.
fn measure_call<T: PrimeCharacteristicRing>(permutation: &impl Permutation<[T; WIDTH]>) -> f64 {
    let mut state = [T::ONE; WIDTH];
    let start = Instant::now();
    (0..CALL_COUNT).for_each(|_| permutation.permute_mut(black_box(&mut state)));
    start.elapsed().as_secs_f64() * 1e9 / CALL_COUNT as f64
}
