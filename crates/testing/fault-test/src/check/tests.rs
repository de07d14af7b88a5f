//! A small valid record passes, and each way of mutating it breaks the expected promise.

use silverbrook_api::{AccountTable, Certified};
use silverbrook_cli_support::genesis_directory::create_descriptor;
use silverbrook_state::State;
use silverbrook_types::*;

use super::check_record;
use super::model::Model;
use crate::record::{
    Audit, Call, FinalView, Outage, Read, Record, Response, SentRequest, Submission,
};
use crate::violation::{Promise, assert_violation};

const EXPIRY_MS: u64 = 60_000;

/// Four members, of which member `i` owns account `i` with 100 credits. Height `h` is final at
/// `1000 h` ms.
struct Ledger {
    record: Record,
    committee: Committee,
    model: Model,
    grants: GrantTable,
    headers: Vec<FinalityHeader>,
}

fn derive_keys(index: u16) -> (ValidatorKeys, TransferKey) {
    (ValidatorKeys::from_seed(&[index as u8; 32]), TransferKey::from_seed(&[index as u8 + 9; 32]))
}

fn create_transfer(from: u32, to: u32, amount: u64, linked: bool) -> Operation {
    let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
    Operation::Transfer(Transfer { from, to, amount, reference: 0, linked })
}

fn create_call(validator: Option<u16>, time_ms: u64) -> Call {
    Call { validator: validator.map(ValidatorIndex), start_ms: time_ms, end_ms: time_ms + 1 }
}

impl Ledger {
    /// Request 0 is saved at height 1, and request 1 at height 2. Request 2 is not yet saved.
    fn new() -> Self {
        let accounts = (0..4).map(|id| Account { owner: MemberIndex(id), balance: Amount(100) });
        let value = AccountTable { accounts: accounts.collect(), quotas: vec![1; 4] };
        let members = (0..4).map(|index| {
            let (keys, transfer_key) = derive_keys(index);
            Member::new(format!("member-{index}"), 1, &keys, &transfer_key)
        });
        let genesis =
            create_descriptor(Default::default(), None, members.collect(), &value.accounts)
                .unwrap();
        let committee = Committee::new(&genesis).unwrap();
        let certificate = FinalityCertificate::genesis(&committee).into_inner();
        let (model, headers) = (Model::new(&value), vec![certificate.statement]);
        let record = Record::new(genesis, Certified { certificate, value });
        let mut ledger = Self { record, committee, model, grants: GrantTable::default(), headers };
        for (member, to) in [(0, 1), (1, 2), (2, 3)] {
            ledger.add_request(member, member as u8, create_transfer(member.into(), to, 10, false));
        }
        for request_index in 0..2 {
            ledger.finalize_request(request_index);
            ledger.add_read(None, 1000 * ledger.headers.len() as u64 - 500);
        }
        ledger
    }

    fn add_request(&mut self, member: u16, id: u8, operation: Operation) {
        let key =
            RequestKey { member: MemberIndex(member), id: RequestId::new(EXPIRY_MS, id.into()) };
        let request = Request::new(key, EXPIRY_MS, vec![operation]);
        let signed = request.sign(self.committee.genesis_root(), &derive_keys(member).1);
        self.record.requests.push(SentRequest { signed, is_forged: false, created_ms: 100 });
    }

    fn add_response(&mut self, request_index: usize, call: Call, response: Response) {
        self.record.submissions.push(Submission { request_index, call, response });
    }

    fn add_read(&mut self, validator: Option<u16>, time_ms: u64) {
        let (id, certificate) = (AccountId(1), self.certify_header(self.get_head(), 3));
        let (call, account) = (create_call(validator, time_ms), Ok(self.model.get_account(id)));
        self.record.reads.push(Read { call, min_height: Height(0), id, certificate, account });
    }

    fn get_head(&self) -> FinalityHeader {
        *self.headers.last().unwrap()
    }

    fn certify_header(&self, statement: FinalityHeader, signer_count: u16) -> FinalityCertificate {
        let message = statement.get_signing_digest(self.committee.domain());
        let votes: Vec<_> =
            (0..signer_count).map(|i| derive_keys(i).0.sign_vote(message)).collect();
        let signature = self.committee.scheme().aggregate_votes(&votes).unwrap();
        Certificate {
            statement,
            signers: (0..signer_count).map(ValidatorIndex).collect(),
            signature,
        }
    }

    fn finalize_request(&mut self, request_index: usize) {
        let (mut batch, members) =
            (self.create_batch(request_index), MemberRegistry::new(&self.record.genesis));
        batch.set_grant_decisions(self.grants.decide_batch(
            &members,
            self.get_head().height.next(),
            self.get_head().timestamp_ms + 1000,
            &batch,
        ));
        self.execute_batch(request_index, batch);
    }

    fn create_batch(&self, request_index: usize) -> Batch {
        Batch::new(vec![self.record.requests[request_index].signed.clone()])
    }

    /// A `batch` without grant decisions denies nothing.
    fn execute_batch(&mut self, request_index: usize, batch: Batch) {
        let rows = batch.collect_operations();
        let outcomes = self.model.0.ledger.execute_operations(&rows);
        self.certify_batch(request_index, batch, &outcomes);
    }

    fn finalize_outcomes(&mut self, request_index: usize, outcomes: &[RowOutcome]) {
        self.certify_batch(request_index, self.create_batch(request_index), outcomes);
    }

    /// A quorum certifies `outcomes` and the model's state, right or wrong.
    fn certify_batch(&mut self, request_index: usize, mut batch: Batch, outcomes: &[RowOutcome]) {
        // The checks must accept batches with and without a salt.
        if request_index.is_multiple_of(2) {
            batch.add_salt();
        }
        let tree = ReceiptTree::new(self.committee.genesis_root(), &batch, outcomes).unwrap();
        let (parent, table) = (self.get_head(), self.model.build_table());
        self.grants =
            self.grants.apply_executed_batch(parent.timestamp_ms + 1000, &batch, outcomes);
        let header = FinalityHeader {
            height: parent.height.next(),
            parent: parent.compute_digest(),
            batch_digest: batch.compute_digest(),
            timestamp_ms: parent.timestamp_ms + 1000,
            state_root: State::new(table.accounts, table.quotas).unwrap().root(),
            receipt_root: tree.root(),
            grant_root: self.grants.compute_root(),
            ..parent
        };
        self.headers.push(header);
        let value = tree.get_receipt(header.height, 0).unwrap();
        let receipt = Box::new(Certified { certificate: self.certify_header(header, 3), value });
        let call = create_call(None, header.timestamp_ms);
        self.add_response(request_index, call, Response::Saved(receipt));
    }

    /// At height 3, member 0 locks account 0 for member 1, until 5,500 ms.
    fn finalize_lock(&mut self) -> GrantId {
        let terms = GrantTerms {
            account: AccountId(0),
            grantee: MemberIndex(1),
            expiry_ms: 5500,
            is_locked: true,
        };
        self.add_request(0, 7, Operation::CreateGrant { terms, reference: 0 });
        self.finalize_request(3);
        self.grants.iterate_grants().next().unwrap().id
    }

    /// Adds a request of `member` for 5 credits from account `from`, and returns its index.
    fn add_debit(&mut self, member: u16, from: u32, grant_id: Option<GrantId>) -> usize {
        let (request_index, transfer) =
            (self.record.requests.len(), create_transfer(from, 3, 5, false));
        let operation = Operation::from_debit(*transfer.get_debit().unwrap(), grant_id);
        self.add_request(member, 10 + request_index as u8, operation);
        request_index
    }

    /// Every validator loses the last height, but the clients' responses stay.
    fn lose_last_height(&mut self, parent_table: &AccountTable) {
        self.headers.pop();
        self.model = Model::new(parent_table);
    }

    fn finish_record(mut self) -> Record {
        let head = self.get_head();
        let state = Certified {
            certificate: self.certify_header(head, 4),
            value: self.model.build_table(),
        };
        let (height, header_digest) = (head.height, head.compute_digest());
        let audit = Ok(Audit { height, header_digest, total_supply: Amount(400) });
        let view = FinalView { validator: ValidatorIndex(0), state, headers: self.headers, audit };
        let views = self.committee.validators().map(|v| FinalView { validator: v, ..view.clone() });
        self.record.final_views = views.collect();
        self.record
    }
}

#[track_caller]
fn expect_violation(record: &Record, promise: Promise, text: &str) {
    assert_violation(&check_record(record).unwrap(), promise, text);
}

#[track_caller]
fn expect_ledger_violation(promise: Promise, text: &str, mutate: impl FnOnce(&mut Ledger)) {
    let mut ledger = Ledger::new();
    mutate(&mut ledger);
    expect_violation(&ledger.finish_record(), promise, text);
}

#[track_caller]
fn expect_record_violation(promise: Promise, text: &str, mutate: impl FnOnce(&mut Record)) {
    let mut record = Ledger::new().finish_record();
    mutate(&mut record);
    expect_violation(&record, promise, text);
}

#[test]
fn valid_record_passes() {
    let mut ledger = Ledger::new();
    let reachable = vec![ValidatorIndex(0)];
    ledger.record.outages.push(Outage { start_ms: 50, end_ms: 900, reachable });
    ledger.add_response(0, create_call(Some(0), 200), Response::Pending);
    ledger.add_response(2, create_call(None, 70_000), Response::Expired);
    let violations = check_record(&ledger.finish_record()).unwrap();
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn certificate_without_a_quorum_or_receipt_without_a_path_breaks_p1() {
    expect_ledger_violation(Promise::P1, "of 2 signers", |ledger| {
        ledger.record.reads[1].certificate = ledger.certify_header(ledger.get_head(), 2);
    });
    expect_record_violation(Promise::P1, "of 4 signers", |record| {
        record.reads[0].certificate.signers.insert(ValidatorIndex(3));
    });
    expect_record_violation(Promise::P1, "invalid receipt", |record| {
        let Response::Saved(receipt) = &mut record.submissions[0].response else { panic!() };
        receipt.value.leaf.first_index = 1;
    });
}

#[test]
fn lost_transfer_breaks_p1() {
    expect_record_violation(Promise::P1, "a client saw height 2", |record| {
        record.final_views[2].state = record.initial_state.clone();
    });
    expect_record_violation(Promise::P1, "validator 3 at height 2 differ", |record| {
        record.final_views[3].state.value = record.initial_state.value.clone();
    });
    expect_ledger_violation(Promise::P1, "saved request 0 is expired", |ledger| {
        ledger.add_response(0, create_call(None, 70_000), Response::Expired);
    });
}

#[test]
fn loss_of_the_newest_height_on_every_validator_breaks_p1_or_p2() {
    let save_and_lose_request = |ledger: &mut Ledger| {
        let table = ledger.model.build_table();
        ledger.finalize_request(2);
        ledger.lose_last_height(&table);
    };
    expect_ledger_violation(Promise::P1, "a client saw height 3", save_and_lose_request);
    expect_ledger_violation(Promise::P1, "a client saw height 3", |ledger| {
        let table = ledger.model.build_table();
        ledger.finalize_request(2);
        ledger.record.submissions.pop();
        ledger.add_read(Some(0), 3500);
        ledger.lose_last_height(&table);
    });
    // The ledger goes on, so its last height is no lower than the receipt's.
    expect_ledger_violation(Promise::P2, "height 3 has the headers", |ledger| {
        save_and_lose_request(ledger);
        let request_index = ledger.add_debit(0, 0, None);
        ledger.finalize_request(request_index);
    });
}

#[test]
fn second_header_of_a_height_breaks_p2() {
    expect_ledger_violation(Promise::P2, "height 2 has the headers", |ledger| {
        let fork = FinalityHeader { round: Round(9), ..ledger.get_head() };
        ledger.record.reads[1].certificate = ledger.certify_header(fork, 3);
    });
    expect_record_violation(Promise::P2, "validator 1 are not a chain", |record| {
        record.final_views[1].headers.remove(1);
    });
}

#[test]
fn minted_credit_or_failed_audit_breaks_p3() {
    expect_record_violation(Promise::P3, "holds 401 of 400", |record| {
        record.final_views[0].state.value.accounts[0].balance.0 += 1;
    });
    let mutations: [fn(&mut Result<Audit, String>); 4] = [
        |audit| *audit = Err("invalid proof".to_owned()),
        |audit| audit.as_mut().unwrap().height = Height(1),
        |audit| audit.as_mut().unwrap().header_digest = Digest::default(),
        |audit| audit.as_mut().unwrap().total_supply = Amount(401),
    ];
    for mutate in mutations {
        expect_record_violation(Promise::P3, "audit", |r| mutate(&mut r.final_views[0].audit));
    }
}

#[test]
fn stale_or_wrong_read_breaks_p4() {
    expect_record_violation(Promise::P4, "height 1 follows 2", |record| {
        record.reads[0].call = create_call(None, 2100);
    });
    expect_record_violation(Promise::P4, "height 1 is below 2", |record| {
        record.reads[0].min_height = Height(2);
    });
    expect_record_violation(Promise::P4, "account 1 at height 2", |record| {
        record.reads[1].account = record.reads[0].account.clone();
    });
}

#[test]
fn read_below_a_receipt_of_the_same_validator_breaks_p4_unless_its_disk_was_lost() {
    // Validator 0 sends the receipt of height 2 at 2,000 ms.
    let create_record = |reader: u16, disk_losses: &[(u16, u64)]| {
        let mut record = Ledger::new().finish_record();
        record.submissions[1].call = create_call(Some(0), 2000);
        record.reads[0].call = create_call(Some(reader), 2200);
        record.disk_losses = Some(
            disk_losses.iter().map(|&(index, time_ms)| (ValidatorIndex(index), time_ms)).collect(),
        );
        record
    };
    for disk_losses in [&[][..], &[(1, 2100)], &[(0, 1900), (0, 2300)]] {
        let text = "height 1 follows its receipt of height 2";
        expect_violation(&create_record(0, disk_losses), Promise::P4, text);
    }
    for record in [create_record(0, &[(0, 2100)]), create_record(1, &[])] {
        assert!(check_record(&record).unwrap().is_empty());
    }
}

#[test]
fn finality_or_silence_without_a_quorum_breaks_p5() {
    expect_record_violation(Promise::P5, "request 0 was saved", |record| {
        record.outages.push(Outage { start_ms: 50, end_ms: 1500, reachable: Vec::new() });
    });
    expect_ledger_violation(Promise::P5, "validator 0 reported neither", |ledger| {
        let reachable = vec![ValidatorIndex(0)];
        ledger.record.outages.push(Outage { start_ms: 50, end_ms: 900, reachable });
        ledger.add_response(0, create_call(Some(0), 200), Response::Unreachable);
    });
}

#[test]
fn certified_wrong_outcome_or_state_breaks_p6() {
    expect_ledger_violation(Promise::P6, "replay gives [NotOwner]", |ledger| {
        ledger.add_request(3, 7, create_transfer(0, 3, 5, false));
        ledger.finalize_outcomes(3, &[RowOutcome::Applied]);
    });
    expect_ledger_violation(Promise::P6, "state root of height 3", |ledger| {
        ledger.finalize_outcomes(2, &[RowOutcome::Applied]);
    });
}

#[test]
fn debit_without_a_live_grant_or_despite_a_lock_breaks_p6_and_p7() {
    // The signer, the debited account, whether it names the grant, and the debits of the grantee before it.
    let cases = [
        (2, 0, true, 0, "NoGrant"),
        (1, 0, true, 2, "NoGrant"),
        (1, 2, true, 0, "NoGrant"),
        (0, 0, false, 0, "AccountLocked"),
    ];
    for (member, from, names_grant, earlier_count, denial) in cases {
        let create_ledger = || {
            let mut ledger = Ledger::new();
            let grant_id = ledger.finalize_lock();
            for _ in 0..earlier_count {
                let request_index = ledger.add_debit(1, 0, Some(grant_id));
                ledger.finalize_request(request_index);
            }
            let request_index = ledger.add_debit(member, from, names_grant.then_some(grant_id));
            (ledger, request_index)
        };
        let (mut honest, request_index) = create_ledger();
        honest.finalize_request(request_index);
        let violations = check_record(&honest.finish_record()).unwrap();
        assert!(violations.is_empty(), "{violations:#?}");

        let (mut faulty, request_index) = create_ledger();
        faulty.execute_batch(request_index, faulty.create_batch(request_index));
        let record = faulty.finish_record();
        expect_violation(&record, Promise::P6, &format!("replay gives [Denied({denial})]"));
        expect_violation(&record, Promise::P7, "the batch of height");
    }
}

#[test]
fn grant_that_disappears_breaks_p7() {
    expect_ledger_violation(Promise::P7, "the grants of height 4", |ledger| {
        ledger.finalize_lock();
        ledger.grants = GrantTable::default();
        ledger.finalize_request(2);
    });
}

#[test]
fn second_execution_breaks_p7_even_if_no_client_sees_it() {
    expect_ledger_violation(Promise::P7, "different receipts", |ledger| ledger.finalize_request(0));
    expect_ledger_violation(Promise::P7, "batch of height 3", |ledger| {
        ledger.finalize_request(0);
        ledger.record.submissions.pop();
    });
    expect_ledger_violation(Promise::P7, "under one id", |ledger| {
        ledger.add_request(0, 0, create_transfer(0, 3, 1, false));
        ledger.finalize_request(3);
    });
}

#[test]
fn forged_or_expired_execution_breaks_p7() {
    expect_record_violation(Promise::P7, "forged request 1 is saved", |record| {
        record.requests[1].is_forged = true;
    });
    expect_ledger_violation(Promise::P7, "request 2 expires at", |ledger| {
        ledger.record.requests[2].signed.request.expiry_ms = 2999;
        ledger.finalize_request(2);
    });
}

#[test]
fn missing_validator_or_verdict_breaks_recovery() {
    expect_record_violation(Promise::Recovery, "validator 3 has no final view", |record| {
        record.final_views.pop();
    });
    expect_record_violation(Promise::Recovery, "no request", |record| record.submissions.clear());
    expect_record_violation(Promise::Recovery, "exited", |r| r.failures.push("exited".to_owned()));
    expect_ledger_violation(Promise::Recovery, "request 2 is unknown", |ledger| {
        ledger.add_response(2, create_call(None, 70_000), Response::Unknown(String::new()));
    });
}

#[test]
fn model_reverts_a_failed_group_and_enforces_the_quota() {
    let Ledger { mut model, record, .. } = Ledger::new();
    let operations = vec![
        create_transfer(0, 1, 90, true),
        create_transfer(0, 1, 1, false),
        Operation::OpenAccount,
        Operation::OpenAccount,
        create_transfer(0, 4, 90, false),
    ];
    let outcomes = model.0.execute_request(
        Default::default(),
        &Request { operations, ..record.requests[0].signed.request.clone() },
    );
    use silverbrook_types::Outcome::*;
    assert_eq!(
        outcomes,
        [LinkedFailed, InsufficientFunds, Opened(AccountId(4)), QuotaExceeded, Applied]
    );
}
