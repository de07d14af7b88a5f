//! The accounts that no transfer can credit, for predictions.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use futures_util::future::try_join_all;
use silverbrook_types::{
    AccountId, AccountRange, Action, CertifiedSeal, Denial, FinalityHeader, LockState, MemberIndex,
};

use crate::{Client, ClientError};

#[derive(Clone, Debug, Default)]
pub struct ClosedAccounts {
    retired: Vec<AccountRange>,
    suspended: HashSet<AccountId>,
}

impl ClosedAccounts {
    /// The verdict on a valid transfer to `account`, if the ledger denies it.
    pub fn find_denial(&self, account: AccountId) -> Option<Denial> {
        let is_retired = self.retired.iter().any(|range| range.contains_account(account));
        (is_retired.then_some(Denial::RetiredAccount))
            .or(self.suspended.contains(&account).then_some(Denial::DepositsSuspended))
    }
}

impl Client {
    /// Reads at the height of `header` or a later one. Only a member whose key was revoked costs a call.
    pub async fn read_closed_accounts(
        &self,
        header: &FinalityHeader,
        timeout: Duration,
    ) -> Result<ClosedAccounts, ClientError> {
        let mut owners = BTreeSet::new();
        if header.grant_root.is_some() {
            collect_revoked_members(&self.epochs().list_all_seals(), &mut owners);
        }
        let reads = owners.into_iter().map(|owner| self.list_locks(owner, header, timeout));
        let locks = try_join_all(reads).await?.into_iter().flatten();
        let revoked = locks.filter(|grant| grant.lock_state == LockState::Revoked);
        Ok(ClosedAccounts {
            retired: self.epochs().get_latest().descriptor.retired_accounts.clone(),
            suspended: revoked.map(|grant| grant.terms.account).collect(),
        })
    }
}

fn collect_revoked_members(seals: &[CertifiedSeal], members: &mut BTreeSet<MemberIndex>) {
    for link in seals {
        collect_revoked_members(&link.decode_kept_seals().unwrap_or_default(), members);
        for action in link.seal.iterate_actions() {
            if let Action::RevokeTransferKey { member } = *action {
                members.insert(member);
            }
        }
    }
}
