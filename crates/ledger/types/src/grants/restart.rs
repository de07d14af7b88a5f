//! What a restart does to the grants (rule D10). No batch holds a restart, so the next one applies it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Action, CertifiedSeal, GrantId, LedgerClock, MemberIndex};

/// The effects of the restarts since the last batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestartEffects {
    /// Their owners may have ended them in the discarded heights.
    pub ends_unlocked_grants: bool,
    /// The members whose transfer key a restart or one of its kept seals revokes.
    pub revoked_members: Vec<MemberIndex>,
    /// The grants that a kept seal ends.
    pub ended_grants: Vec<GrantId>,
    /// The retired account numbers that are not open, if a restart has waived the quotas for them.
    pub unopened_count: Option<u32>,
    /// The clock of the last batch.
    pub previous_clock: LedgerClock,
    pub clock: LedgerClock,
}

impl RestartEffects {
    /// Adds a restart, or a seal that it keeps. `link` has passed the checks of its form.
    pub(crate) fn add_seal(&mut self, link: &CertifiedSeal) {
        link.decode_kept_seals().iter().flatten().for_each(|kept| self.add_seal(kept));
        for action in link.seal.iterate_actions() {
            if let Action::DiscardHeights { .. } = action {
                self.ends_unlocked_grants = true;
            } else if let Action::RevokeTransferKey { member } = *action {
                self.revoked_members.push(member);
            } else if let Action::EndGrant { grant_id } = *action {
                self.ended_grants.push(grant_id);
            }
        }
    }

    /// The timestamp that has the same Unix time after a repair of the ledger's time as `expiry_ms` had.
    pub(super) fn convert_expiry(&self, expiry_ms: u64) -> u64 {
        if self.clock == self.previous_clock {
            return expiry_ms;
        }
        self.clock.to_timestamp_ms(self.previous_clock.to_unix_ms(expiry_ms))
    }
}
