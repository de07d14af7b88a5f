//! The libFuzzer entry point. `FUZZ_SEEDS` is a directory that the example `write_seeds` filled, and
//! its name selects the target. A build without libFuzzer replays the files that its arguments name.
#![cfg_attr(fuzzing, no_main)]

use std::path::PathBuf;
use std::sync::LazyLock;

use silverbrook_fuzz_targets::{check_csv, check_decoders, verify_batch_proof, verify_range_proof};

static SEED_DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| {
    // Coverage must not depend on how threads are scheduled.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread();
    pool.build_global().expect("no input has run yet");
    std::env::var_os("FUZZ_SEEDS").expect("FUZZ_SEEDS must name a seed directory").into()
});

#[cfg(fuzzing)]
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_input(input);
});

// A statement is under a thousandth of a proof's bytes, and a proof of another length fails at once. So
// half of the mutations keep the length, at an offset whose logarithm is uniform.
#[cfg(fuzzing)]
libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    const WINDOW_BYTES: usize = 16;
    if seed.is_multiple_of(2) || size <= WINDOW_BYTES || size > max_size {
        return libfuzzer_sys::fuzzer_mutate(data, size, max_size);
    }
    let exponent = f64::from(seed as u16) / f64::from(u16::MAX);
    let offset = ((size - WINDOW_BYTES + 1) as f64).powf(exponent) as usize - 1;
    libfuzzer_sys::fuzzer_mutate(&mut data[offset..][..WINDOW_BYTES], WINDOW_BYTES, WINDOW_BYTES);
    size
});

#[cfg(not(fuzzing))]
fn main() -> std::io::Result<()> {
    for path in std::env::args().skip(1) {
        let is_accepted = check_input(&std::fs::read(&path)?);
        println!("{path}: {}", if is_accepted { "accepted" } else { "refused" });
    }
    Ok(())
}

fn check_input(input: &[u8]) -> bool {
    match SEED_DIRECTORY.file_name().and_then(|name| name.to_str()) {
        Some("decoders") => check_decoders(input),
        Some("csv") => check_csv(input),
        Some("batch-proofs") => check_verifier(input, verify_batch_proof),
        Some("range-proofs") => check_verifier(input, verify_range_proof),
        name => panic!("FUZZ_SEEDS ends in {name:?}, which names no target"),
    }
}

/// Asserts that `verify` accepts only seeds.
fn check_verifier(input: &[u8], verify: fn(&[u8]) -> bool) -> bool {
    let is_accepted = verify(input);
    if is_accepted {
        let mut seeds = SEED_DIRECTORY.read_dir().expect("FUZZ_SEEDS must be readable").flatten();
        let is_seed = seeds.any(|seed| std::fs::read(seed.path()).is_ok_and(|seed| seed == input));
        assert!(is_seed, "the verifier accepted a changed statement or proof");
    }
    is_accepted
}
