use silverbrook_types::{Height, ValidatorIndex};

use super::create_time;
use crate::PacingTuning;
use crate::leader::delegations::Delegations;

const PROVER: ValidatorIndex = ValidatorIndex(1);
const OTHER_PROVER: ValidatorIndex = ValidatorIndex(2);

/// The timeout is 250 ms.
fn take_expired(
    delegations: &mut Delegations,
    now_ms: u64,
    certified: u64,
    ordered: u64,
) -> Vec<u64> {
    let heights = (Height(certified), Height(ordered));
    let expired = delegations.take_expired(create_time(now_ms), heights, 1000);
    expired.into_iter().map(|height| height.0).collect()
}

fn delegate_and_prove(
    delegations: &mut Delegations,
    now_ms: u64,
    height: u64,
    prover: ValidatorIndex,
) -> bool {
    delegations.try_delegate(create_time(now_ms), Height(height), prover)
        && delegations.record_proof(Height(height), prover)
}

#[test]
fn b6_height_has_one_delegate_and_the_leader_broadcasts_any_other_proof() {
    let mut delegations = Delegations::new(&PacingTuning::default());
    assert!(delegations.try_delegate(create_time(0), Height(1), PROVER));
    assert!(!delegations.try_delegate(create_time(0), Height(1), OTHER_PROVER));
    assert!(!delegations.record_proof(Height(1), OTHER_PROVER));
    for now_ms in [0, 1000] {
        assert_eq!(take_expired(&mut delegations, now_ms, 0, 1), [0; 0]);
    }
}

#[test]
fn b6_timeout_starts_once_the_batch_is_ordered_and_suspends_only_the_lowest_prover() {
    let mut delegations = Delegations::new(&PacingTuning::default());
    assert!(delegate_and_prove(&mut delegations, 0, 1, PROVER));
    assert!(delegate_and_prove(&mut delegations, 0, 2, OTHER_PROVER));
    for (now_ms, ordered_height) in [(0, 0), (500, 2), (749, 2)] {
        assert_eq!(take_expired(&mut delegations, now_ms, 0, ordered_height), [0; 0]);
    }
    assert_eq!(take_expired(&mut delegations, 750, 0, 2), [1, 2]);
    assert!(!delegate_and_prove(&mut delegations, 750, 3, PROVER));
    assert!(delegate_and_prove(&mut delegations, 750, 4, OTHER_PROVER));
}

#[test]
fn b6_prover_that_always_withholds_is_delegated_to_a_logarithmic_number_of_times() {
    let mut delegations = Delegations::new(&PacingTuning::default());
    let mut delegated_count = 0;
    for height in 1..=3600 {
        let now_ms = 1000 * height;
        delegated_count += u32::from(delegate_and_prove(&mut delegations, now_ms, height, PROVER));
        take_expired(&mut delegations, now_ms, height - 1, height);
        take_expired(&mut delegations, now_ms + 250, height - 1, height);
    }
    assert_eq!(delegated_count, 7);
}
