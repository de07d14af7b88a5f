//! Runs batches with grants through verdicts, rows and the executor, and compares each outcome, balance
//! and grant with the sequential reference ledger.

use std::sync::Arc;

use itertools::Itertools;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use silverbrook_executor::execute_batch;
use silverbrook_reference_ledger::{GrantGenerator, LedgerWithGrants, ReferenceLedger};
use silverbrook_state::State;
use silverbrook_types::limits::{
    MAX_GRANT_LIFETIME_MS, MAX_MEMBER_GRANTS, MAX_REQUEST_BYTES, RULES_VERSION,
};
use silverbrook_types::*;

const MEMBER_COUNT: u16 = 4;
/// Member `i % 4` owns account `i`.
const ACCOUNT_COUNT: u32 = 8;
const BALANCE: u64 = 100;
const OWNER: u16 = 1;
const GRANTEE: u16 = 2;
const OTHER: u16 = 3;
const EXPIRY_MS: u64 = 1000;

const APPLIED: Outcome = Outcome::Applied;
const NO_GRANT: Outcome = Outcome::Denied(Denial::NoGrant);
const LOCKED: Outcome = Outcome::Denied(Denial::AccountLocked);
const EXISTS: Outcome = Outcome::Denied(Denial::GrantExists);

#[derive(Clone)]
struct Ledger {
    members: MemberRegistry,
    state: State,
    table: GrantTable,
    /// That of a voter, which has seen no outcome since the last seal.
    ordering_table: GrantTable,
    model: LedgerWithGrants,
    timestamp_ms: u64,
    request_count: u128,
}

impl Ledger {
    fn new() -> Self {
        Self::with_rules(RULES_VERSION)
    }

    fn with_rules(rules_version: u16) -> Self {
        let (keys, key) = (ValidatorKeys::from_seed(&[1; 32]), TransferKey::from_seed(&[2; 32]));
        let members = vec![Member::new("", 0, &keys, &key); MEMBER_COUNT.into()];
        let genesis =
            GenesisDescriptor { rules_version, ..GenesisDescriptor::from_members(members) };
        let create_account =
            |id| Account { owner: MemberIndex(id as u16 % MEMBER_COUNT), balance: Amount(BALANCE) };
        let accounts = (0..ACCOUNT_COUNT).map(create_account).collect_vec();
        let quotas = vec![1; MEMBER_COUNT.into()];
        let mut model = LedgerWithGrants::new(ReferenceLedger {
            accounts: accounts.clone(),
            quotas: quotas.clone(),
        });
        model.rules_version = rules_version;
        Self {
            members: MemberRegistry::new(&genesis),
            state: State::new(accounts, quotas).unwrap(),
            table: GrantTable::default(),
            ordering_table: GrantTable::default(),
            model,
            timestamp_ms: 0,
            request_count: 0,
        }
    }

    fn create_request(&mut self, signer: u16, operations: &[Operation]) -> SignedRequest {
        self.request_count += 1;
        let id = RequestId(self.request_count.to_le_bytes());
        let request =
            Request::new(RequestKey { member: MemberIndex(signer), id }, 0, operations.into());
        SignedRequest { request, signature: Default::default() }
    }

    fn compute_id(&self, SignedRequest { request, .. }: &SignedRequest) -> GrantId {
        GrantId::compute(
            request.key.member,
            request.get_signing_digest(self.members.genesis_root()),
            0,
        )
        .with_terms(request.operations[0].get_grant_terms().unwrap())
    }

    /// The batch of an honest leader, 1 ms after the last.
    fn cut_batch(&self, requests: Vec<SignedRequest>) -> Batch {
        let mut batch = Batch::new(requests);
        batch.set_grant_decisions(self.table.decide_batch(
            &self.members,
            Height(1),
            self.timestamp_ms + 1,
            &batch,
        ));
        batch
    }

    fn execute_batch(&mut self, batch: &Batch) -> Vec<Outcome> {
        self.timestamp_ms += 1;
        let (root, timestamp_ms) = (self.members.genesis_root(), self.timestamp_ms);
        assert!(self.ordering_table.has_valid_decisions(
            &self.members,
            Height(1),
            timestamp_ms,
            batch
        ));
        let parent = BatchRef { height: Height(0), id: BatchId::default() };
        let chained =
            ChainBatch::with_round(parent, Round(1), timestamp_ms, Arc::new(batch.clone()));
        assert_eq!(borsh::from_slice::<ChainBatch>(&encode(&chained)).unwrap(), chained);
        assert_eq!(&borsh::from_slice::<Batch>(&encode(batch)).unwrap(), batch);

        let (witness, _) =
            execute_batch(&mut self.state, root, Height(1), batch.collect_input()).unwrap();
        let outcomes = batch.derive_outcomes(&witness.outcomes);
        self.table = self.table.apply_executed_batch(timestamp_ms, batch, &witness.outcomes);
        self.ordering_table = match batch.seal {
            Some(_) => self.table.clone(),
            None => self.ordering_table.apply_batch(timestamp_ms, batch),
        };

        self.model.start_batch(timestamp_ms, batch.seal.as_deref());
        let requests = batch.requests.iter().map(|signed| &signed.request);
        let expected = requests.flat_map(|it| self.model.execute_request(root, it)).collect_vec();
        assert_eq!(outcomes, expected, "{batch:?}");
        assert_eq!(self.state.accounts(), self.model.ledger.accounts);
        assert!(self.table.iterate_grants().eq(self.model.grants.values()));
        outcomes
    }

    fn execute_requests(&mut self, requests: Vec<SignedRequest>) -> Vec<Outcome> {
        let batch = self.cut_batch(requests);
        assert_eq!(batch.check_form(&self.members), Ok(()));
        self.execute_batch(&batch)
    }

    fn execute_operations(&mut self, signer: u16, operations: &[Operation]) -> Vec<Outcome> {
        let request = self.create_request(signer, operations);
        self.execute_requests(vec![request])
    }

    fn execute_seal(&mut self, action: Action) {
        let actions = vec![action];
        let proposal =
            ChangeProposal { authority: Authority::Quorum, sequence: 0, expiry_ms: 0, actions };
        let changes = vec![ApprovedChange { proposal, approvals: Vec::new() }];
        self.execute_batch(&Batch::from_seal(Seal { changes, ..Seal::default() }));
    }

    /// A grant to `GRANTEE`.
    fn give_grant(&mut self, owner: u16, account: u32, is_locked: bool) -> GrantId {
        let outcomes =
            self.execute_operations(owner, &[create_grant(account, GRANTEE, EXPIRY_MS, is_locked)]);
        outcomes[0].get_grant_id().unwrap()
    }

    fn create_header(&self) -> FinalityHeader {
        let grant_root = self.table.compute_root();
        FinalityHeader { grant_root, ..FinalityHeader::genesis(self.members.ledger()) }
    }

    /// For each member, the indexes of its feed's entries in the batch of one request.
    fn list_feeds(&mut self, signer: u16, operations: &[Operation]) -> Vec<Vec<u32>> {
        let request = self.create_request(signer, operations);
        let batch = self.cut_batch(vec![request]);
        let outcomes = self.execute_batch(&batch);
        let owners = self.state.accounts().iter().map(|account| account.owner).collect();
        let list_feed = |member| {
            let mut indexes = Vec::new();
            let visit = |entry: FeedTransfer| {
                assert_eq!(borsh::from_slice::<FeedTransfer>(&encode(&entry)).unwrap(), entry);
                indexes.push(entry.index);
            };
            batch.visit_transfers(&outcomes, &owners, Some(MemberIndex(member)), visit).unwrap();
            indexes
        };
        (0..MEMBER_COUNT).map(list_feed).collect()
    }
}

fn create_grant(account: u32, grantee: u16, expiry_ms: u64, is_locked: bool) -> Operation {
    let (account, grantee) = (AccountId(account), MemberIndex(grantee));
    Operation::CreateGrant {
        terms: GrantTerms { account, grantee, expiry_ms, is_locked },
        reference: 0,
    }
}

fn renew_grant(grant_id: GrantId, account: u32) -> Operation {
    let terms = create_grant(account, GRANTEE, 2 * EXPIRY_MS, true).get_grant_terms().unwrap();
    Operation::RenewGrant { grant_id, terms, reference: 7 }
}

fn create_leg(
    from: u32,
    to: u32,
    amount: u64,
    grant_id: Option<GrantId>,
    linked: bool,
) -> Operation {
    let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
    Operation::from_debit(Transfer { from, to, amount, reference: 0, linked }, grant_id)
}

/// To account 0.
fn create_debit(from: u32, amount: u64, grant_id: Option<GrantId>) -> Operation {
    create_leg(from, 0, amount, grant_id, false)
}

#[test]
fn lock_debit_capture_and_end_follow_the_model_in_every_order_and_prefix() {
    let mut ledger = Ledger::new();
    let lock = ledger.create_request(OWNER, &[create_grant(1, GRANTEE, EXPIRY_MS, true)]);
    let id = ledger.compute_id(&lock);
    let requests = [
        lock,
        ledger.create_request(OWNER, &[create_debit(1, 60, None)]),
        ledger.create_request(GRANTEE, &[create_debit(1, 70, Some(id))]),
        ledger.create_request(OWNER, &[Operation::EndGrant(id)]),
        ledger.create_request(GRANTEE, &[Operation::EndGrant(id)]),
    ];
    let expected = [Outcome::Granted(id), LOCKED, APPLIED, LOCKED, Outcome::Ended(id)];
    assert_eq!(ledger.clone().execute_requests(requests.to_vec()), expected);
    for order in requests.iter().cloned().permutations(requests.len()) {
        for split in 0..order.len() {
            let mut ledger = ledger.clone();
            ledger.execute_requests(order[..split].to_vec());
            ledger.execute_requests(order[split..].to_vec());
        }
    }
}

#[test]
fn capture_needs_the_live_grant_of_that_account_to_that_signer() {
    let mut ledger = Ledger::new();
    let (replaced, other_account) =
        (ledger.give_grant(OWNER, 1, false), ledger.give_grant(OWNER, 5, false));
    ledger.execute_operations(OWNER, &[Operation::EndGrant(replaced)]);
    let id = ledger.give_grant(OWNER, 1, true);
    let with_owner = |owner: u16| {
        let mut bytes = id.0;
        bytes[..2].copy_from_slice(&owner.to_be_bytes());
        GrantId(bytes)
    };
    for (signer, id) in [
        (GRANTEE, replaced),
        (GRANTEE, other_account),
        (GRANTEE, with_owner(GRANTEE)),
        (GRANTEE, with_owner(u16::MAX)),
        (OWNER, id),
        (OTHER, id),
    ] {
        assert_eq!(ledger.execute_operations(signer, &[create_debit(1, 1, Some(id))]), [NO_GRANT]);
    }
    assert_eq!(ledger.execute_operations(OTHER, &[Operation::EndGrant(id)]), [NO_GRANT]);
    ledger.timestamp_ms = EXPIRY_MS - 2;
    let (capture, withdrawal) = ([create_debit(1, 1, Some(id))], [create_debit(1, 1, None)]);
    assert_eq!(ledger.execute_operations(GRANTEE, &capture), [APPLIED]);
    assert_eq!(ledger.execute_operations(GRANTEE, &capture), [NO_GRANT]);
    assert_eq!(ledger.execute_operations(OWNER, &withdrawal), [APPLIED]);
    assert_eq!(ledger.table.compute_root(), None);
}

#[test]
fn grant_on_a_foreign_or_unopened_account_neither_debits_nor_locks_it() {
    let mut ledger = Ledger::with_rules(2);
    let ids = [1, ACCOUNT_COUNT, u32::MAX].map(|account| ledger.give_grant(OTHER, account, true));
    let captures = [create_debit(1, 1, Some(ids[0])), create_debit(ACCOUNT_COUNT, 1, Some(ids[1]))];
    assert_eq!(
        ledger.execute_operations(GRANTEE, &captures),
        [Outcome::NotOwner, Outcome::UnknownAccount]
    );
    assert_eq!(ledger.execute_operations(OWNER, &[create_debit(1, 1, None)]), [APPLIED]);
    assert_eq!(ledger.execute_operations(OTHER, &[Operation::PLACEHOLDER]), [Outcome::Invalid]);
}

#[test]
fn grant_on_a_foreign_account_is_rejected_in_no_feed_and_suspends_no_deposits() {
    let mut ledger = Ledger::new();
    let locks =
        [1, ACCOUNT_COUNT, 3].map(|account| create_grant(account, GRANTEE, EXPIRY_MS, true));
    let outcomes = ledger.clone().execute_operations(OTHER, &locks);
    assert_eq!(outcomes[..2], [Outcome::NotOwner, Outcome::UnknownAccount]);
    assert_eq!(ledger.list_feeds(OTHER, &locks), [vec![], vec![], vec![2], vec![2]]);
    ledger.execute_seal(Action::RevokeTransferKey { member: MemberIndex(OTHER) });
    assert_eq!(ledger.execute_operations(0, &[create_leg(0, 1, 1, None, false)]), [APPLIED]);
}

#[test]
fn rejected_lock_on_an_account_that_is_opened_later_ends_with_the_revocation() {
    let mut ledger = Ledger::new();
    let operations =
        [create_grant(ACCOUNT_COUNT, GRANTEE, EXPIRY_MS, true), Operation::OpenAccount];
    assert_eq!(ledger.execute_operations(OWNER, &operations)[0], Outcome::UnknownAccount);
    assert_eq!(borsh::from_slice::<GrantTable>(&encode(&ledger.table)).unwrap(), ledger.table);
    ledger.execute_seal(Action::RevokeTransferKey { member: MemberIndex(OWNER) });
    assert_eq!(ledger.table.compute_root(), None);
}

#[test]
#[ignore = "known failure: a rejected lock binds an account that its member opens before the next seal"]
fn rejected_lock_does_not_bind_an_account_that_is_opened_later() {
    let mut ledger = Ledger::new();
    let operations =
        [create_grant(ACCOUNT_COUNT, GRANTEE, EXPIRY_MS, true), Operation::OpenAccount];
    assert_eq!(ledger.execute_operations(OWNER, &operations)[0], Outcome::UnknownAccount);
    let transfers =
        [create_leg(1, ACCOUNT_COUNT, 1, None, false), create_debit(ACCOUNT_COUNT, 1, None)];
    assert_eq!(ledger.execute_operations(OWNER, &transfers), [APPLIED; 2]);
}

#[test]
#[ignore = "known failure: without a second account, no row shows the owner of account 0"]
fn grant_on_the_only_account_is_rejected_unless_its_owner_signs() {
    let mut ledger = Ledger::new();
    ledger.model.ledger.accounts.truncate(1);
    let ReferenceLedger { accounts, quotas } = ledger.model.ledger.clone();
    ledger.state = State::new(accounts, quotas).unwrap();
    let outcomes = ledger.execute_operations(OTHER, &[create_grant(0, GRANTEE, EXPIRY_MS, true)]);
    assert_ne!(outcomes[0].as_str(), "applied");
}

#[test]
#[ignore = "known failure: rules version 2 reports a foreign lock as applied, and suspends no deposits"]
fn rules_version_2_rejects_a_foreign_lock_and_suspends_deposits() {
    let mut ledger = Ledger::with_rules(2);
    ledger.give_grant(OWNER, 1, true);
    let foreign = ledger.execute_operations(OTHER, &[create_grant(5, GRANTEE, EXPIRY_MS, true)]);
    ledger.execute_seal(Action::RevokeTransferKey { member: MemberIndex(OWNER) });
    let deposit = ledger.execute_operations(0, &[create_leg(0, 1, 5, None, false)]);
    assert_eq!(
        [foreign[0], deposit[0]],
        [Outcome::NotOwner, Outcome::Denied(Denial::DepositsSuspended)]
    );
}

#[test]
fn lock_of_a_revoked_key_takes_no_deposit_until_it_is_renewed_or_ended() {
    let mut ledger = Ledger::new();
    let id = ledger.give_grant(OWNER, 1, true);
    ledger.execute_seal(Action::RevokeTransferKey { member: MemberIndex(OWNER) });
    assert_eq!(borsh::from_slice::<GrantTable>(&encode(&ledger.table)).unwrap(), ledger.table);
    let deposit = [create_leg(0, 1, 5, None, false)];
    assert_eq!(
        ledger.execute_operations(0, &deposit),
        [Outcome::Denied(Denial::DepositsSuspended)]
    );
    assert_eq!(
        ledger.execute_operations(GRANTEE, &[create_debit(1, BALANCE, Some(id))]),
        [APPLIED]
    );
    for (signer, operation) in [(OWNER, renew_grant(id, 1)), (GRANTEE, Operation::EndGrant(id))] {
        let mut ledger = ledger.clone();
        ledger.execute_operations(signer, &[operation]);
        assert_eq!(ledger.execute_operations(0, &deposit), [APPLIED]);
    }
}

#[test]
fn owner_sees_a_permitted_debit_whose_payee_takes_no_deposits() {
    let mut ledger = Ledger::new();
    let (_, mandate) = (ledger.give_grant(OTHER, 3, true), ledger.give_grant(OWNER, 1, false));
    ledger.execute_seal(Action::RevokeTransferKey { member: MemberIndex(OTHER) });
    let feeds = ledger.list_feeds(GRANTEE, &[create_leg(1, 3, 1, Some(mandate), false)]);
    assert_eq!(feeds, [vec![], vec![0], vec![0], vec![]]);
}

#[test]
fn renewal_needs_the_signers_live_grant_on_that_account() {
    let mut ledger = Ledger::new();
    let id = ledger.give_grant(OWNER, 1, true);
    let renewals = [renew_grant(id, 5), renew_grant(id, 1)];
    assert_eq!(ledger.execute_operations(OTHER, &renewals), [NO_GRANT; 2]);
    assert_eq!(ledger.execute_operations(OWNER, &renewals), [NO_GRANT, Outcome::Granted(id)]);
    ledger.execute_operations(GRANTEE, &[Operation::EndGrant(id)]);
    assert_eq!(ledger.execute_operations(OWNER, &renewals), [NO_GRANT; 2]);
    assert_eq!(ledger.execute_operations(OWNER, &[create_debit(1, 1, None)]), [APPLIED]);
}

#[test]
fn settlement_across_members_applies_entirely_or_not_at_all() {
    let mut ledger = Ledger::new();
    let (first, second) = (ledger.give_grant(OWNER, 1, false), ledger.give_grant(OTHER, 3, false));
    let mut settle = |amount, id| {
        let legs = [
            create_leg(1, 2, 50, Some(first), true),
            create_leg(3, 2, amount, Some(id), true),
            create_leg(2, 0, 200, None, false),
        ];
        ledger.execute_operations(GRANTEE, &legs)
    };
    let failed = Outcome::LinkedFailed;
    assert_eq!(settle(101, second), [failed, Outcome::InsufficientFunds, failed]);
    assert_eq!(settle(50, first), [failed, NO_GRANT, failed]);
    assert_eq!(settle(50, second), [APPLIED; 3]);
}

#[test]
fn renewal_keeps_the_id_and_never_weakens_a_grant() {
    let mut ledger = Ledger::new();
    let id = ledger.give_grant(OWNER, 1, false);
    let invalid = Outcome::Denied(Denial::InvalidExpiry);
    let last_ms = ledger.timestamp_ms + 1 + MAX_GRANT_LIFETIME_MS;
    let (operations, expected): (Vec<_>, Vec<_>) = [
        (create_grant(1, GRANTEE, EXPIRY_MS, true), Outcome::Granted(id)),
        (create_grant(1, GRANTEE, EXPIRY_MS + 1, false), EXISTS),
        (create_grant(1, GRANTEE, EXPIRY_MS - 1, true), EXISTS),
        (create_grant(1, OTHER, EXPIRY_MS, true), EXISTS),
        (create_grant(1, GRANTEE, last_ms + 1, true), invalid),
        (create_grant(5, GRANTEE, ledger.timestamp_ms + 1, true), invalid),
        (create_grant(1, GRANTEE, last_ms, true), Outcome::Granted(id)),
    ]
    .into_iter()
    .unzip();
    assert_eq!(ledger.execute_operations(OWNER, &operations), expected);
}

#[test]
fn member_with_the_most_grants_can_renew_but_not_create() {
    let mut ledger = Ledger::new();
    let accounts = (0..=MAX_MEMBER_GRANTS as u32).chain([0]);
    let operations =
        accounts.map(|account| create_grant(account, GRANTEE, EXPIRY_MS, false)).collect_vec();
    let outcomes = ledger.execute_operations(OWNER, &operations);
    assert_eq!(
        outcomes[MAX_MEMBER_GRANTS..],
        [Outcome::Denied(Denial::GrantLimitExceeded), outcomes[0]]
    );
    assert_eq!(borsh::from_slice::<GrantTable>(&encode(&ledger.table)).unwrap(), ledger.table);
}

#[test]
fn revocation_and_freezing_end_only_unlocked_grants_and_a_quorum_ends_a_lock() {
    let member = MemberIndex(OWNER);
    for action in
        [Action::RevokeTransferKey { member }, Action::SetFrozen { member, is_frozen: true }]
    {
        let mut ledger = Ledger::new();
        let (mandate, lock) =
            (ledger.give_grant(OWNER, 1, false), ledger.give_grant(OWNER, 5, true));
        let captures = [create_debit(1, 1, Some(mandate)), create_debit(5, 1, Some(lock))];
        let request = ledger.create_request(GRANTEE, &captures);
        let early_batch = ledger.cut_batch(vec![request]);
        ledger.execute_seal(action);
        assert!(!ledger.table.has_valid_decisions(
            &ledger.members,
            Height(1),
            ledger.timestamp_ms + 1,
            &early_batch
        ));
        assert_eq!(ledger.execute_requests(early_batch.requests), [NO_GRANT, APPLIED]);
        ledger.execute_seal(Action::EndGrant { grant_id: lock });
        assert_eq!(ledger.execute_operations(GRANTEE, &captures), [NO_GRANT; 2]);
    }
}

#[test]
fn batch_with_an_omitted_added_or_misnumbered_verdict_is_invalid_and_causes_no_panic() {
    let mut ledger = Ledger::new();
    let id = ledger.give_grant(OWNER, 1, true);
    let unknown_owner = Some(GrantId([0xff; 16]));
    let operations = [
        create_debit(1, 1, None),
        create_debit(5, 1, None),
        create_debit(3, 1, unknown_owner),
        Operation::EndGrant(id),
        create_grant(5, GRANTEE, EXPIRY_MS, false),
        Operation::OpenAccount,
    ];
    let request = ledger.create_request(OWNER, &operations);
    let honest = ledger.cut_batch(vec![request]);
    let (verdicts, lock) =
        (honest.get_verdicts().to_vec(), *ledger.table.iterate_grants().next().unwrap());
    let mut forgeries = vec![Vec::new(), verdicts.iter().copied().rev().collect()];
    for position in 0..=verdicts.len() {
        let forged =
            [Verdict::Denied(Denial::GrantExists), Verdict::Ended(lock), Verdict::Granted(lock)];
        for entry in [0, 1, 2, 3, 4, 5, 6, u32::MAX].into_iter().cartesian_product(forged) {
            let (before, after) = verdicts.split_at(position);
            let remaining = after.get(1..).unwrap_or_default();
            let renumbered = after.first().map(|first| (entry.0, first.1));
            forgeries.extend([
                [before, &[entry], after].concat(),
                [before, &[entry], remaining].concat(),
                [before, renumbered.as_slice(), remaining].concat(),
                [before, remaining].concat(),
            ]);
        }
    }
    for forged in forgeries.into_iter().filter(|forged| *forged != verdicts) {
        let mut batch = honest.clone();
        batch.set_grant_decisions(Some(GrantDecisions { verdicts: forged, ..Default::default() }));
        assert!(!ledger.table.has_valid_decisions(&ledger.members, Height(1), 2, &batch));
        ledger.table.apply_batch(2, &batch).compute_root();
        let root = ledger.members.genesis_root();
        let result =
            execute_batch(&mut ledger.state.clone(), root, Height(1), batch.collect_input());
        assert!(result.is_ok() || batch.check_form(&ledger.members).is_err(), "{batch:?}");
    }
    assert_eq!(Batch::new(honest.requests).check_form(&ledger.members), Err(BatchError::Verdicts));
}

#[test]
fn form_of_a_request_excludes_grants_before_the_seal_and_bad_grantees() {
    let check_form = |rules_version, operations: &[Operation]| {
        let mut ledger = Ledger::with_rules(rules_version);
        ledger.create_request(OWNER, operations).request.check_form(&ledger.members).err()
    };
    let (id, grant) = (GrantId::default(), create_grant(1, GRANTEE, 0, true));
    for operation in [grant, create_debit(1, 1, Some(id)), Operation::EndGrant(id)] {
        let error = RulesError::NotActive { required: 2, active: 1 };
        assert_eq!(
            [1, 2].map(|version| check_form(version, &[operation])),
            [Some(error.into()), None]
        );
    }
    assert_eq!(check_form(2, &[create_grant(1, OWNER, 0, true)]), Some(RequestError::OwnGrant(0)));
    let error = RequestError::UnknownMember(MemberIndex(MEMBER_COUNT));
    assert_eq!(check_form(2, &[create_grant(1, MEMBER_COUNT, 0, true)]), Some(error));
    let linked = create_leg(1, 0, 1, Some(id), true);
    assert_eq!(check_form(2, &[linked, grant]), Some(RequestError::DanglingLink(0)));
}

#[test]
fn request_of_the_largest_delegated_calls_is_within_the_byte_limit() {
    let create_call = |index: u32| {
        let key = Some(KeyDigest::compute("key", &index));
        let mut call = Call { key, annotation: vec![0; 32], ..Call::default() };
        let reference = "😀".repeat(35).parse().unwrap();
        call.push_operation(create_debit(1, 1, Some(GrantId::default())), reference);
        call
    };
    let key = RequestKey { member: MemberIndex(OWNER), id: RequestId::default() };
    let request = Request::from_calls(
        key,
        0,
        Lane::Keys,
        Height(0),
        Salt::default(),
        (0..1024).map(create_call),
    );
    assert_eq!(request.check_form(&Ledger::new().members), Ok(()));
    assert!(encode(&(request, Ed25519Signature::default())).len() <= MAX_REQUEST_BYTES);
}

#[test]
fn owner_sees_each_permitted_debit_and_no_denied_one() {
    let mut ledger = Ledger::new();
    let feeds = ledger.list_feeds(
        OWNER,
        &[create_grant(1, GRANTEE, EXPIRY_MS, true), create_grant(1, OTHER, EXPIRY_MS, true)],
    );
    assert_eq!(feeds, [&[][..], &[0], &[0], &[]]);
    let id = ledger.table.iterate_grants().next().unwrap().id;
    let operations = [
        create_debit(1, 1, Some(id)),
        create_leg(1, 5, 1, Some(id), false),
        create_leg(1, 0, 500, Some(id), true),
        create_debit(5, 1, Some(id)),
        Operation::EndGrant(id),
    ];
    assert_eq!(
        ledger.list_feeds(GRANTEE, &operations),
        [&[0][..], &[0, 1, 2, 4], &[0, 1, 2, 3, 4], &[]]
    );
}

#[test]
fn proof_shows_exactly_the_selected_grants() {
    let mut ledger = Ledger::new();
    let empty = ledger.clone();
    let ids = [(0, 0), (OWNER, 1), (OWNER, 5)]
        .map(|(owner, account)| ledger.give_grant(owner, account, true));
    let earlier = ledger.clone();
    ledger.execute_operations(OTHER, &[create_grant(3, 0, EXPIRY_MS, false)]);
    let header = ledger.create_header();
    assert_eq!(borsh::from_slice::<FinalityHeader>(&encode(&header)).unwrap(), header);
    let create_filter = |condition, start, limit| GrantFilter { condition, start, limit };
    let create_key =
        |owner, account| GrantKey { owner: MemberIndex(owner), account: AccountId(account) };
    let (first, to_grantee) =
        (GrantKey::default(), || GrantCondition::Grantee(MemberIndex(GRANTEE)));
    let keys = [create_key(OWNER, 5), create_key(GRANTEE, 2)];
    let omitted = create_filter(GrantCondition::Grantee(MemberIndex(0)), first, 9);
    for (filter, expected) in &[
        (create_filter(to_grantee(), first, 9), &ids[..]),
        (create_filter(to_grantee(), first, 2), &ids[..2]),
        (create_filter(to_grantee(), create_key(OWNER, 2), 9), &ids[2..]),
        (create_filter(GrantCondition::Owner(MemberIndex(OWNER)), first, 9), &ids[1..]),
        (create_filter(GrantCondition::Id(ids[1]), first, 9), &ids[1..2]),
        (create_filter(GrantCondition::Keys(keys.into()), first, 9), &ids[2..]),
        (create_filter(GrantCondition::Owner(MemberIndex(GRANTEE)), first, 9), &[]),
    ] {
        let (grants, proof) = ledger.table.prove_grants(filter);
        assert_eq!(grants.iter().map(|grant| grant.id).collect_vec(), *expected);
        assert_eq!(proof.verify(filter, &header), Ok(grants));
        assert!(proof.verify(&omitted, &header).is_err());
        for stale in [&empty, &earlier] {
            assert!(stale.table.prove_grants(filter).1.verify(filter, &header).is_err());
        }
    }
}

#[test]
fn random_batches_follow_the_sequential_model() {
    let mut statuses = Vec::new();
    for seed in 0..200 {
        let mut ledger = Ledger::with_rules(if seed % 4 == 0 { 2 } else { RULES_VERSION });
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let list_accounts =
            |member: u16| [member, member + MEMBER_COUNT].map(|id| AccountId(id.into())).into();
        let mut generator = GrantGenerator::new((0..MEMBER_COUNT).map(list_accounts).collect(), 30);
        generator.rules_version = ledger.model.rules_version;
        for _ in 0..60 {
            ledger.timestamp_ms += rng.random_range(0..3);
            if rng.random_ratio(1, 15) {
                let member = MemberIndex(rng.random_range(0..MEMBER_COUNT));
                let grant_id = generator.draw_grant(&mut rng, member).id;
                let actions = [Action::RevokeTransferKey { member }, Action::EndGrant { grant_id }];
                ledger.execute_seal(actions.choose(&mut rng).unwrap().clone());
                continue;
            }
            let mut requests = Vec::new();
            for _ in 0..rng.random_range(0..6) {
                let signer = MemberIndex(rng.random_range(0..MEMBER_COUNT));
                let mut operations =
                    Vec::from_iter(rng.random_ratio(1, 50).then_some(Operation::OpenAccount));
                for _ in 0..rng.random_range(1..4) {
                    operations.extend(generator.draw_operations(
                        &mut rng,
                        signer,
                        ledger.timestamp_ms,
                    ));
                }
                if ledger.model.rules_version >= 3 && rng.random_ratio(1, 5) {
                    let Grant { id: grant_id, mut terms, .. } =
                        generator.draw_grant(&mut rng, signer);
                    terms.expiry_ms += rng.random_range(0..10);
                    let renewal = Operation::RenewGrant { grant_id, terms, reference: 0 };
                    operations.extend((terms.grantee != signer).then_some(renewal));
                }
                let signed = requests.push_mut(ledger.create_request(signer.0, &operations));
                generator.record_request(ledger.members.genesis_root(), &signed.request);
            }
            statuses.extend(ledger.execute_requests(requests).iter().map(|it| it.as_str()));
        }
    }
    // Each status but `grant_limit_exceeded` and `retired_account`.
    assert_eq!(statuses.iter().unique().count(), 12, "{:?}", statuses.iter().counts());
}
