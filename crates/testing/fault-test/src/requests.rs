//! Seeded requests that reach every outcome, and whose outcomes depend on their order.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use silverbrook_client::get_unix_time_ms;
use silverbrook_reference_ledger::GrantGenerator;
use silverbrook_types::{
    Account, AccountId, Amount, GenesisRoot, MemberIndex, Operation, Request, RequestId,
    RequestKey, SignedRequest, Transfer, TransferKey,
};

pub const MAX_OPERATION_COUNT: usize = 39;
pub const MEAN_OPERATION_COUNT: f64 = (1 + MAX_OPERATION_COUNT) as f64 / 2.0;
pub const LONG_EXPIRY_MS: u64 = 30_000;
/// An expiry up to this value races with ordering.
pub const SHORT_EXPIRY_MS: u64 = 2_000;
pub const MAX_GRANT_LIFETIME_MS: u64 = 8_000;
const INVALID_EXPIRY_MS: u64 = 86_400_000;

pub struct RequestGenerator {
    pub rng: Xoshiro256PlusPlus,
    genesis_root: GenesisRoot,
    keys: Vec<TransferKey>,
    accounts: Vec<Account>,
    ids_by_owner: Vec<Vec<AccountId>>,
    /// With random numbers of its own, so that a seed gives the same transfers under any rules.
    grants: Option<(GrantGenerator, Xoshiro256PlusPlus)>,
}

impl RequestGenerator {
    /// `keys` holds every member's transfer key, by index. Grants need a `rules_version` of at least 2.
    pub fn new(
        seed: u64,
        genesis_root: GenesisRoot,
        keys: Vec<TransferKey>,
        accounts: Vec<Account>,
        rules_version: u16,
    ) -> Self {
        let mut ids_by_owner = vec![Vec::new(); keys.len()];
        for (id, account) in (0..).zip(&accounts) {
            ids_by_owner[account.owner.as_usize()].push(AccountId(id));
        }
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let grants = (rules_version >= 2 && keys.len() > 1).then(|| {
            let mut generator = GrantGenerator::new(ids_by_owner.clone(), MAX_GRANT_LIFETIME_MS);
            generator.rules_version = rules_version;
            (generator, Xoshiro256PlusPlus::seed_from_u64(!seed))
        });
        Self { rng, genesis_root, keys, accounts, ids_by_owner, grants }
    }

    pub fn draw_member(&mut self) -> MemberIndex {
        MemberIndex(self.rng.random_range(0..self.keys.len() as u16))
    }

    /// The id is not seeded, so that a repeated run on one ledger does not reuse it.
    pub fn create_request(&mut self, member: MemberIndex, lifetime_ms: u64) -> SignedRequest {
        let expiry_ms = get_unix_time_ms() + lifetime_ms;
        let key = RequestKey { member, id: RequestId::new(expiry_ms, rand::random()) };
        self.create_request_with_key(key, expiry_ms)
    }

    pub fn create_request_with_key(&mut self, key: RequestKey, expiry_ms: u64) -> SignedRequest {
        let mut operations = Vec::new();
        if self.rng.random_ratio(1, 20) {
            operations.push(Operation::OpenAccount);
        }
        for remaining_count in (0..self.rng.random_range(1..=MAX_OPERATION_COUNT)).rev() {
            let linked = remaining_count > 0 && self.rng.random_ratio(1, 5);
            operations.push(Operation::Transfer(self.create_transfer(key.member, linked)));
        }
        let mut request = Request::new(key, expiry_ms, operations);
        if let Some((generator, rng)) = &mut self.grants {
            request.operations.extend(generator.draw_operations(
                rng,
                key.member,
                get_unix_time_ms(),
            ));
            generator.record_request(self.genesis_root, &request);
        }
        request.sign(self.genesis_root, &self.keys[key.member.as_usize()])
    }

    pub fn create_forgery(&mut self, member: MemberIndex) -> SignedRequest {
        let SignedRequest { mut request, signature } = self.create_request(member, LONG_EXPIRY_MS);
        let other_member = (member.as_usize() + 1) % self.keys.len();
        match self.rng.random_range(0..4) {
            0 if other_member != member.as_usize() => {
                request.sign(self.genesis_root, &self.keys[other_member])
            }
            1 => request.sign(GenesisRoot::default(), &self.keys[member.as_usize()]),
            2 => self.create_request(member, INVALID_EXPIRY_MS),
            _ => {
                request.operations.push(Operation::Transfer(self.create_transfer(member, false)));
                SignedRequest { request, signature }
            }
        }
    }

    fn create_transfer(&mut self, member: MemberIndex, linked: bool) -> Transfer {
        let account_count = self.accounts.len();
        let own_ids = &self.ids_by_owner[member.as_usize()];
        let any_id = draw_skewed_index(&mut self.rng, account_count);
        let from = match own_ids.len() {
            count if count > 0 && self.rng.random_ratio(19, 20) => {
                own_ids[draw_skewed_index(&mut self.rng, count)]
            }
            _ => AccountId(any_id as u32),
        };
        // An id past the initial accounts exists only after enough opens.
        let to = match self.rng.random_ratio(1, 30) {
            true => account_count + self.rng.random_range(0..100),
            false => draw_skewed_index(&mut self.rng, account_count),
        };
        let amount = match self.rng.random_ratio(1, 4) {
            true => self.rng.random_range(0..=self.accounts[from.0 as usize].balance.0),
            false => self.rng.random_range(0..100),
        };
        let (to, reference) = (AccountId(to as u32), self.rng.random());
        Transfer { from, to, amount: Amount(amount), reference, linked }
    }
}

/// An index below `count`, with a probability that is about inverse to it.
pub fn draw_skewed_index(rng: &mut impl RngExt, count: usize) -> usize {
    (((count + 1) as f64).powf(rng.random()) as usize).clamp(1, count) - 1
}
