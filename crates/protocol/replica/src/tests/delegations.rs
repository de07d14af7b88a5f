use silverbrook_types::{Height, ValidatorIndex};

use super::{create_batch_ref, create_time};
use crate::PacingTuning;
use crate::leader::delegations::Delegations;

const PROVER: ValidatorIndex = ValidatorIndex(1);
const OTHER_PROVER: ValidatorIndex = ValidatorIndex(2);
const BANNED_PROVER: ValidatorIndex = ValidatorIndex(3);

/// The grace period is 50 ms, and the timeout 250 ms.
fn take_expired(
    delegations: &mut Delegations,
    now_ms: u64,
    certified: u64,
    ordered: u64,
) -> Vec<u64> {
    let heights = (Height(certified), Height(ordered));
    let expired = delegations
        .take_expired(create_time(now_ms), heights, 1000, |prover| prover != BANNED_PROVER);
    expired.into_iter().map(|height| height.0).collect()
}

fn delegate_and_prove(
    delegations: &mut Delegations,
    now_ms: u64,
    height: u64,
    prover: ValidatorIndex,
) -> bool {
    let (now, batch) = (create_time(now_ms), create_batch_ref(height));
    delegations.try_delegate(now, batch, prover);
    delegations.record_answer(prover, batch.id);
    delegations.record_proof(now, batch.height)
}

#[test]
fn b6_leader_takes_over_from_an_overtaken_delegate_after_the_grace_period_and_from_a_banned_one_at_once()
 {
    let mut delegations = Delegations::new(PacingTuning::default());
    assert!(delegations.try_delegate(create_time(0), create_batch_ref(1), PROVER));
    assert!(delegate_and_prove(&mut delegations, 0, 2, BANNED_PROVER));
    delegations.record_answer(OTHER_PROVER, create_batch_ref(1).id);
    assert!(delegations.record_proof(create_time(0), Height(1)));
    assert!(delegations.iterate_awaited().eq([create_batch_ref(1)]));
    for (now_ms, expected) in [(0, &[2][..]), (49, &[]), (50, &[1])] {
        assert_eq!(take_expired(&mut delegations, now_ms, 0, 2), expected);
    }
}

#[test]
fn b6_leader_broadcasts_the_proof_of_a_retry() {
    let mut delegations = Delegations::new(PacingTuning::default());
    assert!(delegations.try_delegate(create_time(0), create_batch_ref(1), PROVER));
    assert!(!delegate_and_prove(&mut delegations, 300, 1, OTHER_PROVER));
}

#[test]
fn b6_timeout_starts_once_the_batch_is_ordered_and_the_lowest_and_suspends_only_its_prover() {
    let mut delegations = Delegations::new(PacingTuning::default());
    assert!(delegate_and_prove(&mut delegations, 0, 1, PROVER));
    assert!(delegate_and_prove(&mut delegations, 0, 2, OTHER_PROVER));
    assert!(delegate_and_prove(&mut delegations, 0, 3, PROVER));
    for (now_ms, ordered_height) in [(0, 0), (500, 3), (749, 3)] {
        assert_eq!(take_expired(&mut delegations, now_ms, 0, ordered_height), [0; 0]);
    }
    assert_eq!(take_expired(&mut delegations, 750, 0, 3), [1, 2, 3]);
    assert!(!delegate_and_prove(&mut delegations, 750, 4, PROVER));
    assert!(delegate_and_prove(&mut delegations, 750, 5, OTHER_PROVER));
    for (now_ms, expected) in [(900, &[][..]), (1149, &[]), (1150, &[5])] {
        assert_eq!(take_expired(&mut delegations, now_ms, 4, 5), expected);
    }
}

#[test]
fn b6_prover_that_always_withholds_is_delegated_to_a_logarithmic_number_of_times() {
    let mut delegations = Delegations::new(PacingTuning::default());
    let mut delegated_count = 0;
    for height in 1..=3600 {
        let now_ms = 1000 * height;
        delegated_count += u32::from(delegate_and_prove(&mut delegations, now_ms, height, PROVER));
        take_expired(&mut delegations, now_ms, height - 1, height);
        take_expired(&mut delegations, now_ms + 250, height - 1, height);
    }
    assert_eq!(delegated_count, 7);
}
