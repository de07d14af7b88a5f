//! Random operations that create, use, misuse and end grants, for comparisons with the reference ledger.

use std::collections::VecDeque;

use rand::RngExt;
use rand::seq::IndexedRandom;
use silverbrook_types::{
    AccountId, Amount, GenesisRoot, Grant, GrantId, GrantTerms, MemberIndex, Operation, Request,
    Transfer,
};

const RECENT_GRANTS_PER_MEMBER: usize = 3;
const MAX_AMOUNT: u64 = 70;

pub struct GrantGenerator {
    /// Selects the ids of new grants: 2, or by default 3.
    pub rules_version: u16,
    /// By member.
    owned_accounts: Vec<Vec<AccountId>>,
    account_count: u32,
    max_lifetime_ms: u64,
    /// The grants that the last requests asked for. Any of them may be denied, pending or gone.
    recent: VecDeque<Grant>,
}

impl GrantGenerator {
    /// `owned_accounts` lists each member's accounts, for at least two members.
    pub fn new(owned_accounts: Vec<Vec<AccountId>>, max_lifetime_ms: u64) -> Self {
        let account_count = owned_accounts.iter().map(Vec::len).sum::<usize>() as u32;
        let terms = GrantTerms {
            account: AccountId(0),
            grantee: MemberIndex(0),
            expiry_ms: 0,
            is_locked: false,
        };
        let recent = [Grant::new(GrantId([u8::MAX; 16]), terms)].into();
        Self { rules_version: 3, owned_accounts, account_count, max_lifetime_ms, recent }
    }

    /// One action, or one linked group of up to three debits.
    pub fn draw_operations(
        &self,
        rng: &mut impl RngExt,
        signer: MemberIndex,
        now_ms: u64,
    ) -> Vec<Operation> {
        let member_count = self.owned_accounts.len() as u16;
        match rng.random_range(0..10) {
            0..3 => {
                let terms = GrantTerms {
                    account: self.draw_account(rng, signer),
                    grantee: MemberIndex(
                        (signer.0 + rng.random_range(1..member_count)) % member_count,
                    ),
                    expiry_ms: now_ms + rng.random_range(0..self.max_lifetime_ms),
                    is_locked: rng.random(),
                };
                vec![Operation::CreateGrant { terms, reference: 0 }]
            }
            3 => vec![Operation::EndGrant(self.draw_grant(rng, signer).id)],
            _ => {
                let remaining_counts = (0..rng.random_range(1..4)).rev();
                remaining_counts.map(|count| self.draw_debit(rng, signer, count > 0)).collect()
            }
        }
    }

    /// Lets later operations name the grants that `request` would create.
    pub fn record_request(&mut self, genesis_root: GenesisRoot, request: &Request) {
        for (offset, operation) in request.operations.iter().enumerate() {
            if let Operation::CreateGrant { terms, .. } = *operation {
                let digest = request.get_signing_digest(genesis_root);
                let uses_keys = self.rules_version >= 3;
                let id = GrantId::compute_from_key(request, offset)
                    .filter(|_| uses_keys)
                    .unwrap_or_else(|| GrantId::compute(request.key.member, digest, offset));
                let id = if uses_keys { id.with_terms(terms) } else { id };
                self.recent.push_front(Grant::new(id, terms));
            }
        }
        self.recent.truncate(RECENT_GRANTS_PER_MEMBER * self.owned_accounts.len());
    }

    /// Mostly one that names `signer` as its grantee.
    pub fn draw_grant(&self, rng: &mut impl RngExt, signer: MemberIndex) -> Grant {
        let own = Vec::from_iter(self.recent.iter().filter(|grant| grant.terms.grantee == signer));
        match own.choose(rng).filter(|_| rng.random_ratio(3, 4)) {
            Some(&&grant) => grant,
            None => self.recent[rng.random_range(0..self.recent.len())],
        }
    }

    fn draw_debit(&self, rng: &mut impl RngExt, signer: MemberIndex, linked: bool) -> Operation {
        let Grant { id, terms, .. } = self.draw_grant(rng, signer);
        let (from, grant_id) = match rng.random_range(0..8) {
            0..3 => (self.draw_account(rng, signer), None),
            3 => (self.draw_account(rng, signer), Some(id)),
            _ => (terms.account, Some(id)),
        };
        let to = AccountId(rng.random_range(0..=self.account_count));
        let amount = Amount(rng.random_range(0..MAX_AMOUNT));
        Operation::from_debit(Transfer { from, to, amount, reference: 0, linked }, grant_id)
    }

    /// Mostly one of the first two accounts of `signer`, so that operations meet.
    fn draw_account(&self, rng: &mut impl RngExt, signer: MemberIndex) -> AccountId {
        let own = self.owned_accounts[signer.as_usize()].get(rng.random_range(0..2));
        let any = AccountId(rng.random_range(0..self.account_count + 3));
        own.copied().filter(|_| rng.random_ratio(4, 5)).unwrap_or(any)
    }
}
