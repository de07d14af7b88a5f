//! The grant rules, one operation at a time, with neither rows nor verdicts.

use std::collections::BTreeMap;

use silverbrook_types::{
    AccountId, Action, Denial, GenesisRoot, Grant, GrantId, GrantTerms, LockState, MemberIndex,
    Operation, Outcome, Request, Seal, Transfer,
};

use crate::ReferenceLedger;

const MAX_GRANT_COUNT: usize = 256;
const MAX_LIFETIME_MS: u64 = 400 * 86_400_000;

/// A [`ReferenceLedger`] that executes signed operations.
#[derive(Clone, Debug)]
pub struct LedgerWithGrants {
    pub ledger: ReferenceLedger,
    /// By owner and account.
    pub grants: BTreeMap<(MemberIndex, AccountId), Grant>,
    /// 2 or 3.
    pub rules_version: u16,
    timestamp_ms: u64,
}

impl LedgerWithGrants {
    pub fn new(ledger: ReferenceLedger) -> Self {
        Self { ledger, grants: BTreeMap::new(), rules_version: 3, timestamp_ms: 0 }
    }

    /// Call it before the requests of each batch.
    pub fn start_batch(&mut self, timestamp_ms: u64, seal: Option<&Seal>) {
        self.timestamp_ms = timestamp_ms;
        self.grants.retain(|_, grant| timestamp_ms < grant.terms.expiry_ms);
        self.grants.retain(|_, grant| seal.is_none() || grant.lock_state != LockState::Void);
        for action in seal.into_iter().flat_map(Seal::iterate_actions) {
            if let Action::RevokeTransferKey { member }
            | Action::SetFrozen { member, is_frozen: true } = *action
            {
                self.grants.retain(|key, grant| key.0 != member || grant.terms.is_locked);
            } else if let Action::EndGrant { grant_id } = *action {
                self.grants.retain(|_, grant| grant.id != grant_id);
            }
            if let Action::RevokeTransferKey { member } = *action {
                for (key, grant) in &mut self.grants {
                    if key.0 == member && grant.lock_state == LockState::Proved {
                        grant.lock_state = LockState::Revoked;
                    }
                }
            }
        }
    }

    /// Returns one outcome per operation.
    pub fn execute_request(
        &mut self,
        genesis_root: GenesisRoot,
        request: &Request,
    ) -> Vec<Outcome> {
        let (signer, mut outcomes) = (request.key.member, Vec::new());
        for group in request.operations.split_inclusive(|operation| !operation.is_linked()) {
            let start = outcomes.len();
            for (index, &operation) in group.iter().enumerate() {
                let (offset, uses_keys) = (start + index, self.rules_version >= 3);
                let compute_id = || match GrantId::compute_from_key(request, offset) {
                    Some(id) if uses_keys => id,
                    _ => GrantId::compute(signer, request.get_signing_digest(genesis_root), offset),
                };
                let outcome = match operation {
                    Operation::Transfer(transfer) => self.debit_own_account(signer, transfer),
                    Operation::OpenAccount => self.ledger.open_account(signer).into(),
                    Operation::DelegatedTransfer { transfer, grant_id } => {
                        self.debit_under_grant(signer, transfer, grant_id)
                    }
                    Operation::CreateGrant { terms, .. } => {
                        let id = compute_id();
                        let id = if uses_keys { id.with_terms(terms) } else { id };
                        self.create_grant(signer, id, terms)
                    }
                    Operation::RenewGrant { grant_id, terms, .. } => {
                        match self.find_grant(grant_id) {
                            Some((key, _)) if key == (signer, terms.account) => {
                                self.create_grant(signer, grant_id, terms)
                            }
                            _ => Outcome::Denied(Denial::NoGrant),
                        }
                    }
                    Operation::EndGrant(grant_id) => self.end_grant(signer, grant_id),
                };
                if group.len() > 1 && outcome != Outcome::Applied {
                    for transfer in group[..index].iter().rev().filter_map(Operation::get_debit) {
                        self.ledger.move_credits(transfer.to, transfer.from, transfer.amount);
                    }
                    outcomes.truncate(start);
                    outcomes.resize(start + group.len(), Outcome::LinkedFailed);
                    outcomes[start + index] = outcome;
                    break;
                }
                outcomes.push(outcome);
            }
        }
        outcomes
    }

    fn debit_own_account(&mut self, signer: MemberIndex, transfer: Transfer) -> Outcome {
        let grant = self.grants.get(&(signer, transfer.from));
        let is_valid = transfer.amount.0 > 0 && transfer.from != transfer.to;
        if is_valid && grant.is_some_and(|grant| grant.terms.is_locked) {
            return Outcome::Denied(Denial::AccountLocked);
        }
        self.execute_transfer(signer, transfer)
    }

    fn execute_transfer(&mut self, payer: MemberIndex, transfer: Transfer) -> Outcome {
        let is_valid = transfer.amount.0 > 0 && transfer.from != transfer.to;
        let is_revoked = |grant: &Grant| {
            grant.terms.account == transfer.to && grant.lock_state == LockState::Revoked
        };
        if is_valid && self.grants.values().any(is_revoked) {
            return Outcome::Denied(Denial::DepositsSuspended);
        }
        self.ledger.execute_transfer(payer, transfer).into()
    }

    fn debit_under_grant(
        &mut self,
        signer: MemberIndex,
        transfer: Transfer,
        id: GrantId,
    ) -> Outcome {
        match self.find_grant(id) {
            Some(((owner, account), terms))
                if account == transfer.from && terms.grantee == signer =>
            {
                self.execute_transfer(owner, transfer)
            }
            _ => Outcome::Denied(Denial::NoGrant),
        }
    }

    fn create_grant(&mut self, owner: MemberIndex, new_id: GrantId, terms: GrantTerms) -> Outcome {
        if terms.expiry_ms <= self.timestamp_ms
            || terms.expiry_ms > self.timestamp_ms + MAX_LIFETIME_MS
        {
            return Outcome::Denied(Denial::InvalidExpiry);
        }
        let current = self.grants.get(&(owner, terms.account));
        if let Some(Grant { terms: current, .. }) = current {
            let is_weaker =
                terms.expiry_ms < current.expiry_ms || current.is_locked && !terms.is_locked;
            if current.grantee != terms.grantee || is_weaker {
                return Outcome::Denied(Denial::GrantExists);
            }
        } else if self.grants.keys().filter(|key| key.0 == owner).count() == MAX_GRANT_COUNT {
            return Outcome::Denied(Denial::GrantLimitExceeded);
        }
        let id = current.map_or(new_id, |grant| grant.id);
        let mut grant = Grant::new(id, terms);
        let outcome = match self.ledger.accounts.get(terms.account.0 as usize) {
            _ if self.rules_version < 3 => Outcome::Granted(id),
            None => Outcome::UnknownAccount,
            Some(account) if account.owner != owner => Outcome::NotOwner,
            Some(_) => {
                if terms.is_locked {
                    grant.lock_state = LockState::Proved;
                }
                Outcome::Granted(id)
            }
        };
        if outcome != Outcome::Granted(id) {
            grant.lock_state = LockState::Void;
        }
        self.grants.insert((owner, terms.account), grant);
        outcome
    }

    fn end_grant(&mut self, signer: MemberIndex, id: GrantId) -> Outcome {
        match self.find_grant(id) {
            Some((key, terms)) if key.0 == signer && terms.is_locked => {
                Outcome::Denied(Denial::AccountLocked)
            }
            Some((key, terms)) if key.0 == signer || terms.grantee == signer => {
                self.grants.remove(&key);
                Outcome::Ended(id)
            }
            _ => Outcome::Denied(Denial::NoGrant),
        }
    }

    fn find_grant(&self, id: GrantId) -> Option<((MemberIndex, AccountId), GrantTerms)> {
        let found = self.grants.iter().find(|(_, grant)| grant.id == id);
        found.map(|(&key, grant)| (key, grant.terms))
    }
}
