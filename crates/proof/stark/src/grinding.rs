//! The search for a proof of work, on a spinning pool. The library's search needs Rayon's threads.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use p3_challenger::GrindingChallenger;
use p3_field::{PackedValue, PrimeCharacteristicRing, PrimeField32};

use crate::config::{Challenger, PackedVal, Val};
use crate::hash::{RATE, permute_packed};
use crate::lanes::LANE_COUNT;
use crate::spinning_pool::map_tasks;

/// The candidates that a thread claims at a time: about 15 microseconds.
const RUN_LENGTH: usize = 256;

/// Returns a witness of `bit_count` bits, which is not zero, and adds it to the transcript. On one
/// thread it is the least witness.
pub fn find_proof_of_work(challenger: &mut Challenger, bit_count: usize) -> Val {
    // The challenger would absorb the witness after its buffer, and tag the capacity with that length.
    let (mut state, position) = (challenger.sponge_state, challenger.input_buffer.len());
    state[..RATE].fill(Val::ZERO);
    state[..position].copy_from_slice(&challenger.input_buffer);
    state[RATE] += Val::from_usize(position + 1);
    let state = state.map(PackedVal::from);
    let try_candidates = |first: usize| {
        let mut state = state;
        state[position] = PackedVal::from_fn(|lane| Val::from_usize(first + lane));
        let samples = permute_packed(state)[RATE - 1];
        let is_valid = |sample: &Val| sample.as_canonical_u32().is_multiple_of(1 << bit_count);
        Some(Val::from_usize(first + samples.as_slice().iter().position(is_valid)?))
    };
    let (next_candidate, is_found) = (AtomicUsize::new(0), AtomicBool::new(false));
    let results = map_tasks(rayon::current_num_threads(), |_| {
        let mut witness = None;
        while witness.is_none() && !is_found.load(Ordering::Relaxed) {
            let first = next_candidate.fetch_add(RUN_LENGTH, Ordering::Relaxed);
            witness = (first..first + RUN_LENGTH).step_by(LANE_COUNT).find_map(try_candidates);
        }
        is_found.store(true, Ordering::Relaxed);
        witness
    });
    let witness =
        results.into_iter().flatten().next().expect("the first task to end has a witness");
    assert!(
        challenger.check_witness(bit_count, witness),
        "the search does not match the challenger"
    );
    witness
}

#[cfg(test)]
mod tests {
    use p3_challenger::{CanObserve, CanSample};

    use super::*;
    use crate::config::create_challenger;

    #[test]
    fn witness_on_one_thread_equals_that_of_the_library_after_any_number_of_inputs() {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        for input_count in 0..=2 * RATE {
            let mut challenger = create_challenger();
            (0..input_count).for_each(|input| challenger.observe(Val::from_usize(input)));
            let mut library = challenger.clone();
            pool.install(|| assert_eq!(find_proof_of_work(&mut challenger, 10), library.grind(10)));
            let samples: [Val; 2] = [challenger.sample(), library.sample()];
            assert_eq!(samples[0], samples[1]);
        }
    }
}
