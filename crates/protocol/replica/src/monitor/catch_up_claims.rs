//! Tells followers that no leader can have a certificate yet, because the quorum needs a validator
//! that is still catching up (rule L1).
//!
//! An honest claim needs progress towards a certified height that stands still, and `f` + 1 honest
//! validators serve those proofs, so no leader can prolong it. The claims of `f` validators leave a quorum.

use std::collections::BTreeMap;

use silverbrook_types::{Height, Throttle, Time, ValidatorIndex};

#[derive(Default)]
pub struct CatchUpClaims {
    /// This validator's proved and certified heights, each with the time at which it last rose.
    proved: (Height, u64),
    certified: (Height, u64),
    timer: Throttle,
    /// The time of each peer's last claim.
    claim_times_ms: BTreeMap<ValidatorIndex, u64>,
}

impl CatchUpClaims {
    /// Returns whether this validator is to send all validators a claim now.
    pub fn poll_claim(
        &mut self,
        now: Time,
        (proved_height, certified_height): (Height, Height),
        timeout_ms: u64,
    ) -> bool {
        for (last, height) in
            [(&mut self.proved, proved_height), (&mut self.certified, certified_height)]
        {
            if last.0 != height {
                *last = (height, now.monotonic_ms);
            }
        }
        self.claim_times_ms.retain(|_, time_ms| now.since(*time_ms) < timeout_ms / 2);
        proved_height < certified_height
            && now.since(self.certified.1) > timeout_ms / 2
            && now.since(self.proved.1) < timeout_ms / 2
            && self.timer.try_acquire(now, timeout_ms / 4)
    }

    pub fn record_claim(&mut self, now: Time, peer: ValidatorIndex) {
        self.claim_times_ms.insert(peer, now.monotonic_ms);
    }

    /// The peers with a recent claim.
    pub fn iterate_peers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.claim_times_ms.keys().copied()
    }
}
