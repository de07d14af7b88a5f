//! Opens the account numbers that a restart has retired, without using any quota (rule D10).
//!
//! The circuit assigns numbers in order and charges each to a quota. So a batch first raises each opener's
//! quota by the retired numbers that it opens. Voters know the quotas, because the restart lists them and
//! nobody opens another account until the range is full.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_ACCOUNTS, MAX_BATCH_OPERATIONS};
use crate::{AccountId, AccountRange, Batch, BatchSalt, Denial, MemberIndex, QuotaChange, Request};

/// The effect of each [`Action::WaiveQuotas`](crate::Action::WaiveQuotas) so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct QuotaWaivers {
    /// The account numbers that no quota pays for. They may overlap.
    pub ranges: Vec<AccountRange>,
    /// By member: its quota while the last range has an unopened number.
    quotas: Vec<u32>,
}

/// The retired numbers that one member opens in a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WaivedOpenings {
    /// The member's quota plus `count`.
    pub change: QuotaChange,
    pub count: u32,
}

/// Decides the openings of one batch, in order.
pub(super) struct OpeningRules<'a> {
    waivers: &'a QuotaWaivers,
    unopened_count: u32,
    /// Each quota change takes one.
    spare_row_count: usize,
    pub waived: Vec<WaivedOpenings>,
}

impl QuotaWaivers {
    pub fn contains_account(&self, account: AccountId) -> bool {
        self.ranges.iter().any(|range| range.contains_account(account))
    }

    pub fn get_quota(&self, member: MemberIndex) -> u32 {
        self.quotas.get(member.as_usize()).copied().unwrap_or(0)
    }

    pub(crate) fn add_range(&mut self, range: AccountRange, quotas: &[u32]) {
        self.ranges.push(range);
        self.quotas = quotas.to_vec();
    }

    pub(crate) fn set_quota(&mut self, QuotaChange { member, quota }: QuotaChange) {
        if !self.ranges.is_empty() {
            self.quotas.resize(self.quotas.len().max(member.as_usize() + 1), 0);
            self.quotas[member.as_usize()] = quota;
        }
    }
}

impl<'a> OpeningRules<'a> {
    pub fn new(waivers: &'a QuotaWaivers, unopened_count: u32, batch: &Batch) -> Self {
        let row_count = batch.count_operations() + BatchSalt::ROW_COUNT;
        let spare_row_count = MAX_BATCH_OPERATIONS.saturating_sub(row_count);
        Self { waivers, unopened_count, spare_row_count, waived: Vec::new() }
    }

    /// Only a request that skips retired numbers opens one, and it opens no other account.
    pub fn check_opening(&mut self, request: &Request) -> Result<(), Denial> {
        let member = request.key.member;
        let quota = self.waivers.get_quota(member);
        let is_allowed = match request.skips_retired_accounts() {
            // Without a quota, the row gives `quota_exceeded`.
            false => self.unopened_count == 0 || quota == 0,
            true => self.unopened_count > 0 && quota > 0 && self.waive_opening(member, quota),
        };
        is_allowed.then_some(()).ok_or(Denial::RetiredAccount)
    }

    fn waive_opening(&mut self, member: MemberIndex, quota: u32) -> bool {
        let openings = match self.waived.iter().position(|it| it.change.member == member) {
            Some(index) => &mut self.waived[index],
            None if self.waived.len() == self.spare_row_count => return false,
            None => self
                .waived
                .push_mut(WaivedOpenings { change: QuotaChange { member, quota }, count: 0 }),
        };
        // Such a quota exceeds the accounts that the tree can still hold.
        openings.change.quota = openings.change.quota.saturating_add(1).min(MAX_ACCOUNTS);
        openings.count += 1;
        self.unopened_count -= 1;
        true
    }
}
