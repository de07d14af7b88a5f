//! Seeded fuzzing of decoders and verifiers, for tests. `FUZZ_FACTOR` multiplies every case count.
//!
//! Invariants: the inputs depend only on the sample and the case index, so a failure replays. This
//! crate installs a counting global allocator, so only tests and fuzz targets may link it.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_adversary::mutate_bytes;

/// Borsh reserves up to 1 MiB for a byte string before it finds that the input is shorter.
const MAX_RESERVED_BYTES: u64 = 2 << 20;
const MAX_HEAP_BYTES_PER_INPUT_BYTE: u64 = 64;
/// One input in this many ends in random bytes, and as many are wholly random.
const RANDOM_INPUT_PERIOD: u64 = 16;

pub fn scale_count(count: u64) -> u64 {
    let parse_factor = |text: String| text.parse().expect("FUZZ_FACTOR must be a whole number");
    count * std::env::var("FUZZ_FACTOR").map_or(1, parse_factor)
}

/// Whether this process runs case `case_index`. `SHARD=INDEX/COUNT` divides the cases among processes.
pub fn is_in_shard(case_index: u64) -> bool {
    let Ok(text) = std::env::var("SHARD") else { return true };
    let parse_shard = |(index, count): (&str, &str)| {
        let (index, count): (u64, u64) = (index.parse().ok()?, count.parse().ok()?);
        (index < count).then_some((index, count))
    };
    let (index, count) = (text.split_once('/').and_then(parse_shard))
        .expect("SHARD must be INDEX/COUNT, with INDEX below COUNT");
    case_index % count == index
}

/// The input of case `case_index`: `sample` with up to three mutations, or with a random suffix.
pub fn generate_input(sample: &[u8], case_index: u64) -> Vec<u8> {
    let mut rng = StdRng::seed_from_u64((sample.len() as u64) << 32 ^ case_index);
    let mut bytes = sample.to_vec();
    match rng.random_range(0..RANDOM_INPUT_PERIOD) {
        0 => bytes = (0..rng.random_range(0..=2 * sample.len())).map(|_| rng.random()).collect(),
        1 => {
            let start = rng.random_range(0..=sample.len());
            rng.fill(&mut bytes[start..]);
        }
        _ => (0..rng.random_range(1..=3)).for_each(|_| mutate_bytes(&mut rng, &mut bytes)),
    }
    bytes
}

/// About `case_count` inputs, all of which differ from `sample`.
pub fn generate_inputs(sample: &[u8], case_count: u64) -> impl Iterator<Item = Vec<u8>> {
    let inputs = (0..scale_count(case_count)).map(|index| generate_input(sample, index));
    inputs.filter(move |input| input != sample)
}

/// Asserts that the peak heap use of `parse`, on this thread, is in proportion to `input`.
pub fn run_with_heap_limit<T>(input: &[u8], parse: impl FnOnce(&[u8]) -> T) -> T {
    let mut output = None;
    let peak = allocation_counter::measure(|| output = Some(parse(input))).bytes_max;
    let length = input.len();
    let limit = MAX_RESERVED_BYTES + MAX_HEAP_BYTES_PER_INPUT_BYTE * length as u64;
    assert!(
        peak <= limit,
        "an input of {length} bytes took {peak} bytes, but the limit is {limit}"
    );
    output.expect("`measure` calls its argument")
}

/// Asserts that decoding `T` stays within the heap limit, and accepts one encoding per value.
pub fn check_decoder<T: BorshSerialize + BorshDeserialize>(input: &[u8]) -> Option<T> {
    let value = run_with_heap_limit(input, |input| borsh::from_slice::<T>(input)).ok()?;
    let is_canonical = borsh::to_vec(&value).is_ok_and(|encoding| encoding == input);
    assert!(is_canonical, "a value of {} has two encodings", std::any::type_name::<T>());
    Some(value)
}

/// Runs [`check_decoder`] on changed copies of `sample`, and returns the values that they decoded to.
pub fn fuzz_decoder<T: BorshSerialize + BorshDeserialize>(
    sample: &[u8],
    case_count: u64,
) -> Vec<T> {
    assert!(borsh::from_slice::<T>(sample).is_ok(), "the sample does not decode");
    generate_inputs(sample, case_count).filter_map(|input| check_decoder(&input)).collect()
}

/// Asserts that `verify` accepts `sample` and no changed input, never panics, and stays within the
/// heap limit.
pub fn fuzz_verifier(sample: &[u8], case_count: u64, verify: impl Fn(&[u8]) -> bool) {
    let accepted = list_accepted_claims(sample, case_count, |input| verify(input).then_some(())).1;
    assert!(accepted.is_empty(), "{} changed inputs were accepted", accepted.len());
}

/// Like [`fuzz_verifier`] for a format with several encodings of one claim: a changed input may be
/// accepted, but `verify` must then return the claim of `sample`.
pub fn fuzz_claim<T: PartialEq + Debug>(
    sample: &[u8],
    case_count: u64,
    verify: impl Fn(&[u8]) -> Option<T>,
) {
    let (expected, accepted) = list_accepted_claims(sample, case_count, verify);
    accepted.iter().for_each(|claim| assert_eq!(*claim, expected));
}

/// Returns the claim of `sample`, and those of the changed inputs that `verify` accepts.
fn list_accepted_claims<T>(
    sample: &[u8],
    case_count: u64,
    verify: impl Fn(&[u8]) -> Option<T>,
) -> (T, Vec<T>) {
    // The first call may fill caches, so it has no heap limit.
    let expected = verify(sample).expect("the sample must verify");
    let inputs = generate_inputs(sample, case_count);
    (expected, inputs.filter_map(|input| run_with_heap_limit(&input, &verify)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "changed inputs were accepted")]
    fn verifier_that_ignores_a_byte_fails() {
        fuzz_verifier(&[7; 8], 200, |input| input.starts_with(&[7; 7]));
    }

    #[test]
    #[should_panic(expected = "but the limit is")]
    fn decoder_that_trusts_a_length_fails() {
        fuzz_claim(&[0], 200, |input| {
            std::hint::black_box(vec![0_u8; usize::from(*input.first()?) << 16]);
            Some(())
        });
    }
}
