use std::sync::Arc;

use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{ApprovedChange, Authority, ChangeProposal};

use super::*;
use crate::pending_changes::PendingChanges;

fn create_change(expiry_ms: u64) -> Arc<ApprovedChange> {
    let (authority, actions) = (Authority::Quorum, Vec::new());
    let proposal = ChangeProposal { authority, sequence: 0, expiry_ms, actions };
    Arc::new(ApprovedChange { proposal, approvals: Vec::new() })
}

#[test]
fn l3_short_lived_change_does_not_displace_one_that_followers_wait_for() {
    for expiries_ms in [[HOUR_MS, 4500], [4500, HOUR_MS]] {
        let mut changes = PendingChanges::new(create_time(0));
        for change in expiries_ms.map(create_change) {
            if changes.start_check(ValidatorIndex(1), &change) {
                changes.finish_check(ValidatorIndex(1), Some(change));
            }
        }
        changes.insert_submitted(create_time(0), create_change(4500));
        let now = Time { monotonic_ms: 3000, unix_ms: 3000 };
        changes.remove_expiring(now);
        assert_eq!(changes.list_due(now), [create_change(HOUR_MS)], "{expiries_ms:?}");
    }
}

#[test]
fn l3_leader_whose_clock_is_ahead_holds_a_change_for_as_long_as_a_follower_waits() {
    let [mut leader, mut follower] = [(); 2].map(|()| PendingChanges::new(create_time(0)));
    leader.finish_check(ValidatorIndex(1), Some(create_change(10_000)));
    follower.insert_submitted(create_time(0), create_change(10_000));
    for unix_ms in (0..10_000).step_by(100) {
        leader.remove_expiring(Time { monotonic_ms: 0, unix_ms: unix_ms + MAX_CLOCK_DRIFT_MS });
        follower.remove_expiring(Time { monotonic_ms: 0, unix_ms });
        assert_eq!(leader.is_empty(), follower.get_owed_since_ms().is_none(), "at {unix_ms} ms");
    }
}
