use silverbrook_types::{Round, SignerSet};

use super::*;
use crate::leader::slow_voters::SlowVoters;

/// Runs 40 rounds of 100 validators, of which those below `signer_count` sign. Returns the slow ones.
fn run_rounds(
    voters: &mut SlowVoters,
    signer_count: u16,
    get_delay_ms: fn(u16) -> u64,
) -> Vec<u16> {
    let mut signers = SignerSet::default();
    (0..signer_count).for_each(|index| signers.insert(ValidatorIndex(index)));
    for _ in 0..40 {
        for index in 0..100 {
            voters.record_vote(create_time(50 + get_delay_ms(index)), ValidatorIndex(index));
        }
        voters.start_round(Round(0), &signers);
    }
    (0..100).filter(|&index| voters.contains(ValidatorIndex(index))).collect()
}

#[test]
fn o6_only_the_latest_six_percent_of_the_signers_are_slow_until_they_are_prompt() {
    let mut voters = SlowVoters::new(&Default::default(), 100);
    assert_eq!(run_rounds(&mut voters, 67, |index| u64::from(index) * 2), [61, 62, 63, 64, 65, 66]);
    assert!(run_rounds(&mut voters, 67, |index| u64::from(index % 10)).is_empty());
}

#[test]
fn o6_late_votes_outside_the_certificate_displace_no_slow_signer() {
    let mut voters = SlowVoters::new(&Default::default(), 100);
    let get_delay_ms = |index| match index {
        3 => 100,
        67.. => 1000,
        _ => 0,
    };
    assert_eq!(run_rounds(&mut voters, 67, get_delay_ms), [3]);
}
