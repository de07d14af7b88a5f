//! Histories that a dishonest quorum certified.

use std::sync::Arc;

use silverbrook_audit::{HistoryError, HistoryVerifier, RuleViolation};
use silverbrook_executor::compute_outcomes;
use silverbrook_state::State;
use silverbrook_types::limits::{KEY_WINDOW_MS, MAX_EXPIRY_MS, RULES_VERSION};
use silverbrook_types::{
    Account, AccountId, AccountOwners, Amount, Batch, BatchError, Call, CallHeader, Committee,
    Digest, EpochHistory, FinalityCertificate, FinalizedBatch, GenesisDescriptor, GrantRootError,
    GrantTable, GrantTerms, HeaderVersion, Height, KeyDigest, Lane, LaneError, LaneState,
    LaneTable, Member, MemberIndex, Operation, ProvedBatch, Request, RequestError,
    RequestExtension, RequestId, RequestKey, RowOutcome, Salt, SignedRequest, StateRoot, Transfer,
    TransferKey, ValidatorKeys,
};

const EXPIRY_MS: u64 = 5_000;

/// Member `i` owns account `i`. The certificates have no signatures: the archive reader checks those.
struct History {
    committee: Committee,
    epochs: EpochHistory,
    state: State,
    lanes: Arc<LaneState>,
    grants: GrantTable,
    batches: Vec<FinalizedBatch>,
}

fn create_state(balances: [u64; 2]) -> State {
    let accounts = (0..).zip(balances);
    let accounts =
        accounts.map(|(id, balance)| Account { owner: MemberIndex(id), balance: Amount(balance) });
    State::new(accounts.collect(), vec![1; 2]).unwrap()
}

fn create_key(member: u8) -> TransferKey {
    TransferKey::from_seed(&[member; 32])
}

impl History {
    fn new() -> Self {
        Self::with_rules(RULES_VERSION)
    }

    fn with_rules(rules_version: u16) -> Self {
        let create_member = |index| {
            Member::new("member", 1, &ValidatorKeys::from_seed(&[index; 32]), &create_key(index))
        };
        let state = create_state([100, 100]);
        let genesis = state.describe_genesis([0, 1].map(create_member).into(), Digest::default());
        let genesis = GenesisDescriptor { rules_version, ..genesis };
        let committee = Committee::new(&genesis).unwrap();
        let header = FinalityCertificate::genesis(&committee).statement;
        let lanes = Arc::new(LaneState { header, table: LaneTable::default() });
        Self {
            committee,
            epochs: EpochHistory::new(genesis.clone()).unwrap(),
            state,
            lanes,
            grants: GrantTable::default(),
            batches: Vec::new(),
        }
    }

    /// Returns member 0's request with `nonce`, which pays `amount` to account 1.
    fn sign_transfer(&self, nonce: u8, amount: u64, expiry_ms: u64) -> SignedRequest {
        let transfer = Transfer { to: AccountId(1), amount: Amount(amount), ..Default::default() };
        let key =
            RequestKey { member: MemberIndex(0), id: RequestId::new(expiry_ms, nonce.into()) };
        Request::new(key, expiry_ms, vec![Operation::Transfer(transfer)])
            .sign(self.committee.genesis_root(), &create_key(0))
    }

    fn append_batch(&mut self, timestamp_ms: u64, requests: Vec<SignedRequest>) {
        let (mut batch, members) = (Batch::new(requests), &self.epochs.get_latest().members);
        if members.salts_batches() {
            batch.add_salt();
        }
        batch.set_grant_decisions(self.grants.decide_batch(
            members,
            Height(0),
            timestamp_ms,
            &batch,
        ));
        self.append_unchecked(timestamp_ms, batch);
    }

    fn append_unchecked(&mut self, timestamp_ms: u64, batch: Batch) {
        let batch = Arc::new(batch);
        let operations = batch.collect_operations();
        let outcomes = compute_outcomes(&self.state, &operations).unwrap();
        self.grants = self.grants.apply_executed_batch(timestamp_ms, &batch, &outcomes);
        self.state.apply_outcomes(&operations, &outcomes).unwrap();
        let genesis = FinalityCertificate::genesis(&self.committee).into_inner();
        let proved = ProvedBatch {
            grant_root: self.grants.compute_root(),
            epoch: Default::default(),
            batch_id: genesis.statement.batch_id,
            round: genesis.statement.round,
            timestamp_ms,
            batch: &batch,
            batch_digest: batch.compute_digest(),
            outcomes: &outcomes,
            state_root: self.state.root(),
            receipt_root: Digest::default(),
            history_root: None,
        };
        let mut owners = AccountOwners::from_iter([0, 1].map(MemberIndex));
        let lanes = self.lanes.derive_next(HeaderVersion::V2, proved, &mut owners).unwrap();
        let certificate = FinalityCertificate { statement: lanes.header, ..genesis };
        self.batches.push(FinalizedBatch::new(certificate, batch, outcomes, &self.lanes));
        self.lanes = Arc::new(lanes);
    }

    /// Appends a new request that has the same idempotency key as every other.
    fn append_keyed_request(&mut self, timestamp_ms: u64, checked_height: u64) -> RequestKey {
        let mut request = self.sign_transfer(self.batches.len() as u8, 1, timestamp_ms).request;
        let extension = RequestExtension {
            lane: Lane::Keys,
            checked_height: Height(checked_height),
            salt: Salt::default(),
            calls: vec![CallHeader {
                operation_count: 1,
                key: Some(KeyDigest::default()),
                annotation: Vec::new(),
            }],
            references: Vec::new(),
        };
        request.extension = Some(extension.into());
        let signed = request.sign(self.committee.genesis_root(), &create_key(0));
        self.append_batch(timestamp_ms, vec![signed.clone()]);
        signed.request.key
    }

    fn verify_batches(&self) -> Result<Option<StateRoot>, HistoryError> {
        let verifier = HistoryVerifier::with_replay(self.epochs.clone(), Self::new().state);
        let verifier =
            self.batches.iter().try_fold(verifier.unwrap(), HistoryVerifier::verify_batch);
        Ok(verifier?.get_replayed_root())
    }

    #[track_caller]
    fn expect_violation(&self, height: u64, violation: impl Into<RuleViolation>) {
        let expected = HistoryError { height: Height(height), violation: violation.into() };
        assert_eq!(self.verify_batches(), Err(expected));
    }
}

fn create_history_with_reused_id(rules_version: u16) -> History {
    let mut history = History::with_rules(rules_version);
    let requests = [30, 71].map(|amount| history.sign_transfer(amount, amount.into(), EXPIRY_MS));
    history.append_batch(100, requests.into());
    history.append_batch(200, Vec::new());
    let reused =
        Request { expiry_ms: EXPIRY_MS + 1, ..history.sign_transfer(30, 5, EXPIRY_MS).request };
    let reused = reused.sign(history.committee.genesis_root(), &create_key(0));
    history.append_batch(EXPIRY_MS + 1, vec![reused]);
    history
}

#[test]
fn reused_expired_id_is_detected_under_rules_2() {
    let error = RequestError::IdExpiry { expiry_ms: EXPIRY_MS + 1, id_expiry_ms: EXPIRY_MS };
    create_history_with_reused_id(2).expect_violation(3, BatchError::from(error));
}

#[test]
fn honest_history_with_a_rejection_and_a_reused_expired_id_replays_to_its_root() {
    let history = create_history_with_reused_id(1);
    assert_eq!(history.batches[0].outcomes, [RowOutcome::Applied, RowOutcome::InsufficientFunds]);
    assert_eq!(history.verify_batches(), Ok(Some(create_state([65, 135]).root())));
}

#[test]
fn credits_minted_and_later_burned_are_detected_at_the_minting_height() {
    let mut history = History::new();
    let replayed = history.state.root();
    for (timestamp_ms, balances) in [(100, [1_000_100, 100]), (200, [70, 130])] {
        history.state = create_state(balances);
        history.append_batch(timestamp_ms, Vec::new());
    }
    let certified = history.batches[0].header().state_root;
    history.expect_violation(1, RuleViolation::StateRoot { certified, replayed });
}

#[test]
fn debit_that_the_owner_did_not_sign_is_detected_with_and_without_replay() {
    let mut history = History::new();
    let request = history.sign_transfer(1, 30, EXPIRY_MS).request;
    history.append_batch(100, vec![request.sign(history.committee.genesis_root(), &create_key(1))]);
    history.expect_violation(1, BatchError::from(RequestError::Signature(MemberIndex(0))));
    let verifier = HistoryVerifier::without_replay(history.epochs.clone());
    assert_eq!(verifier.verify_batch(&history.batches[0]).err(), history.verify_batches().err());
}

#[test]
fn debit_of_a_locked_account_or_a_dropped_lock_is_detected() {
    let create_history = || {
        let mut history = History::new();
        let (account, grantee) = (AccountId(0), MemberIndex(1));
        let terms = GrantTerms { account, grantee, expiry_ms: EXPIRY_MS, is_locked: true };
        let operations = vec![Operation::CreateGrant { terms, reference: 0 }];
        let request = Request { operations, ..history.sign_transfer(1, 0, EXPIRY_MS).request };
        history.append_batch(
            100,
            vec![request.sign(history.committee.genesis_root(), &create_key(0))],
        );
        history
    };
    let [mut honest, mut debited, mut dropped] = [(); 3].map(|()| create_history());
    let withdrawal = vec![honest.sign_transfer(2, 30, EXPIRY_MS)];
    honest.append_batch(200, withdrawal.clone());
    assert_eq!(honest.verify_batches(), Ok(Some(create_state([100, 100]).root())));
    debited.append_unchecked(200, Batch::new(withdrawal));
    debited.expect_violation(2, BatchError::Verdicts);
    dropped.grants = GrantTable::default();
    dropped.append_batch(200, Vec::new());
    dropped.expect_violation(2, GrantRootError(Height(2)));
}

#[test]
fn request_outside_its_validity_period_is_detected() {
    let expiry_ms = MAX_EXPIRY_MS + 101;
    for (now_ms, error) in [
        (100, RequestError::ExpiryTooLate { expiry_ms, now_ms: 100 }),
        (expiry_ms + 1, RequestError::Expired { expiry_ms, now_ms: expiry_ms + 1 }),
    ] {
        let mut history = History::new();
        history.append_batch(now_ms, vec![history.sign_transfer(1, 30, expiry_ms)]);
        history.expect_violation(1, BatchError::from(error));
    }
}

#[test]
fn request_executed_twice_is_detected_until_its_expiry() {
    let mut history = History::new();
    let signed = history.sign_transfer(1, 30, EXPIRY_MS);
    history.append_batch(100, vec![signed.clone()]);
    history.append_batch(EXPIRY_MS - 1, Vec::new());
    history.append_batch(EXPIRY_MS, vec![signed.clone()]);
    history.expect_violation(3, BatchError::Duplicate(signed.request.key));
}

#[test]
fn request_repeated_under_an_earlier_timestamp_is_detected() {
    let mut history = History::new();
    let signed = history.sign_transfer(1, 30, EXPIRY_MS);
    let (timestamp_ms, parent_timestamp_ms) = (200, 10 * EXPIRY_MS);
    history.append_batch(100, vec![signed.clone()]);
    history.append_batch(parent_timestamp_ms, Vec::new());
    history.append_batch(timestamp_ms, vec![signed]);
    history.expect_violation(3, RuleViolation::Timestamp { timestamp_ms, parent_timestamp_ms });
}

#[test]
fn false_rejection_with_a_matching_state_root_is_detected() {
    let mut history = History::new();
    history.append_batch(100, vec![history.sign_transfer(1, 30, EXPIRY_MS)]);
    let (certified, replayed) = (RowOutcome::InsufficientFunds, RowOutcome::Applied);
    history.batches[0].outcomes = vec![certified];
    history.batches[0].certificate.statement.state_root = History::new().state.root();
    history.expect_violation(1, RuleViolation::Outcome { index: 0, certified, replayed });
}

#[test]
fn header_of_another_branch_is_detected() {
    let mut history = History::new();
    history.append_batch(100, Vec::new());
    history.append_batch(200, Vec::new());
    history.batches[0].certificate.statement.timestamp_ms += 1;
    history.expect_violation(2, RuleViolation::Parent(Height(1)));
}

#[test]
fn accounts_of_another_genesis_are_refused() {
    let state = create_state([101, 99]);
    assert!(HistoryVerifier::with_replay(History::new().epochs, state).is_none());
}

#[test]
fn idempotency_key_paid_twice_is_detected_unless_its_signer_saw_the_first_payment() {
    for gap_ms in [1, 2 * KEY_WINDOW_MS] {
        let mut history = History::new();
        history.append_keyed_request(100, 0);
        history.append_keyed_request(200, 1);
        history.append_batch(200 + gap_ms, Vec::new());
        let key = history.append_keyed_request(300 + gap_ms, 1);
        history.expect_violation(4, RuleViolation::IdempotencyKey(key));
    }
}

#[test]
fn later_part_of_a_history_is_held_to_the_key_rule_once_it_spans_the_window() {
    let mut history = History::new();
    history.append_batch(100, Vec::new());
    history.append_batch(200, Vec::new());
    history.append_keyed_request(300, 0);
    history.append_batch(201 + KEY_WINDOW_MS, Vec::new());
    let key = history.append_keyed_request(202 + KEY_WINDOW_MS, 2);
    let verifier = HistoryVerifier::without_replay(history.epochs.clone());
    let result = history.batches[1..].iter().try_fold(verifier, HistoryVerifier::verify_batch);
    assert_eq!(result.err().map(|error| error.violation), Some(RuleViolation::IdempotencyKey(key)));
}

#[test]
fn lane_table_that_omits_a_payment_is_detected() {
    let mut history = History::new();
    history.append_batch(100, Vec::new());
    history.append_keyed_request(200, 0);
    let previous_root = history.batches[0].header().get_lane_root();
    history.batches[1].certificate.statement.lanes.as_mut().unwrap().root = previous_root;
    history.expect_violation(2, LaneError::Root(Height(2)));
}

/// Member 0's request `id`, with the key of one row or with its row guard.
fn sign_row_key(history: &History, id: u8, lane: Lane, checked_height: u64) -> SignedRequest {
    let Request { key, operations, .. } = history.sign_transfer(id, 1, EXPIRY_MS).request;
    let row_key = KeyDigest::default();
    let mut calls = vec![Call { operations, ..Call::default() }];
    match lane {
        Lane::Keys => calls.push(Call::create_row_guard(row_key)),
        Lane::Rows => calls[0].key = Some(row_key),
    }
    Request::from_calls(key, EXPIRY_MS, lane, Height(checked_height), Salt::default(), calls)
        .sign(history.committee.genesis_root(), &create_key(0))
}

#[test]
fn row_that_ignores_a_row_guard_is_detected_or_counted() {
    let (guard, row) = (Lane::Keys, Lane::Rows);
    for (lanes, checked_height, is_valid) in [
        ([guard, row], 0, false),
        ([row, guard], 0, false),
        ([row, guard], 1, true),
        ([row, guard], 2, false),
        ([guard, guard], 0, true),
    ] {
        let mut history = History::new();
        history.append_batch(100, vec![sign_row_key(&history, 1, lanes[0], 0)]);
        let second = sign_row_key(&history, 2, lanes[1], checked_height);
        let violation = RuleViolation::UncheckedKey(second.request.key);
        history.append_batch(200, vec![second]);
        let expected = (!is_valid).then_some(HistoryError { height: Height(2), violation });
        assert_eq!(history.verify_batches().err(), expected, "{lanes:?}");
        let verifier = HistoryVerifier::without_replay(history.epochs).allow_unchecked_keys();
        let verifier = history.batches.iter().try_fold(verifier, HistoryVerifier::verify_batch);
        assert_eq!(verifier.unwrap().count_unchecked_keys(), u64::from(!is_valid));
    }
}

#[test]
fn row_guard_in_a_batch_without_a_salt_is_detected() {
    let mut history = History::new();
    history.append_unchecked(100, Batch::new(vec![sign_row_key(&history, 1, Lane::Keys, 0)]));
    history.expect_violation(1, BatchError::UnsaltedRowGuard);
}
