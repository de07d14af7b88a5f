//! Open-loop load: generating a schedule, sending it, summarizing it and replaying it.

pub mod commands;
mod gateway;
mod grants;
mod packed_receipts;
mod rate_profile;
mod recorder;
pub mod replay;
mod report;
mod runner;
mod sender;
mod workload;

use silverbrook_types::{Account, AccountId, MemberIndex};

/// The member that signs a debit of `from`: its owner, or an arbitrary member if it does not exist.
pub fn get_signer(accounts: &[Account], member_count: usize, from: AccountId) -> MemberIndex {
    let fallback = MemberIndex((from.0 as usize % member_count) as u16);
    accounts.get(from.0 as usize).map_or(fallback, |account| account.owner)
}
