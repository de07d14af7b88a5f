//! Four mock validators over one in-memory ledger, which finalizes each request as its own batch
//! with real signatures and state roots.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{Path, Query, State as Extension};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use parking_lot::Mutex;
use silverbrook_api::{
    AccountTable, Certified, ErrorCode, LaneQuery, NodeStatus, Problem, ReadQuery, RequestStatus,
    paths,
};
use silverbrook_client::{Client, RequestSigner, get_unix_time_ms};
use silverbrook_executor::execute_batch;
use silverbrook_state::State;
use silverbrook_types::SigningDomain;
use silverbrook_types::*;
use tokio::net::TcpListener;
use tokio::time::Instant;

pub const INITIAL_BALANCE: u64 = 1_000_000;
pub const RETRY_DELAY: Duration = Duration::from_millis(300);
const RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const SERVICE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Honest,
    /// Passes health checks, and never responds to other calls.
    Silent,
    /// Responds to nothing.
    Paused,
    NotReady,
    /// Refuses with a retry delay.
    Overloaded,
    /// Orders one request per `SERVICE_INTERVAL`, oldest first.
    Backlogged,
    /// Orders a request at once, and gives no receipt. It has no height but that of genesis.
    Lagging,
    /// Orders nothing, and signs the absence of a request once it has expired.
    Halted,
    /// Executes a request, but reports a bad signature.
    RefusesButOrders,
    /// Signs the absence of every request, whether or not it was executed.
    ClaimsAbsence,
    /// Like `ClaimsAbsence`, but forwards validator 0's statement instead of its own.
    RelaysAbsence,
    /// Alters an outcome or a balance, or omits a link, under a valid certificate.
    AltersValue,
    /// Certifies an altered receipt with two of four signatures.
    ForgesCertificate,
    /// Returns the ledger's first receipt, or the genesis state.
    Replays,
    SendsHugeBody,
    /// Says that it has pruned the whole lane.
    ClaimsPruned,
}

pub struct MockLedger {
    pub genesis: GenesisDescriptor,
    committee: Committee,
    genesis_state: State,
    pub records: Mutex<Records>,
    service_lock: tokio::sync::Mutex<()>,
}

pub struct Records {
    pub behaviours: [Behaviour; 4],
    /// The validator, time and body of each submission.
    pub submissions: Vec<(usize, Instant, Bytes)>,
    /// The validator of each read of a receipt.
    pub receipt_reads: Vec<usize>,
    pub executed: Vec<Request>,
    receipts: HashMap<RequestKey, Certified<Receipt>>,
    urls: Vec<String>,
    state: State,
    certificate: FinalityCertificate,
    /// Every validator has pruned the links that are older.
    pub pruned_before_ms: u64,
    /// Validator 0 serves its member's pruned links nevertheless, as one that was not wiped does.
    pub has_own_log: bool,
    /// A validator that claims absence hides them.
    pub seals: Vec<CertifiedSeal>,
    /// How long each validator takes to answer a read of the epochs.
    pub epoch_delays: [Duration; 4],
    /// By height, with the keys that the height added.
    lanes: Vec<(LaneState, Option<KeyedRequest>)>,
}

type Validator = Extension<(Arc<MockLedger>, usize)>;

/// Account `i` of 8 belongs to member `i % 4`. The client prefers validator 0, and signs as member 0.
pub async fn start_ledger(behaviours: [Behaviour; 4]) -> (Arc<MockLedger>, Client, RequestSigner) {
    let ledger = Arc::new(MockLedger::new(behaviours));
    let mut urls = Vec::new();
    for index in 0..4 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        let router = Router::new()
            .route(paths::REQUESTS, post(handle_submission))
            .route(paths::RECEIPT, get(handle_receipt_read))
            .route(paths::ACCOUNT_PROOF, get(handle_account_read))
            .route(paths::ACCOUNTS, get(handle_table_read))
            .route(paths::CERTIFICATE, get(handle_certificate_read))
            .route(&paths::format_lane(MemberIndex(0), Lane::Keys), get(handle_lane_read))
            .route(paths::STATUS, get(handle_status_read))
            .route(paths::EPOCHS, get(handle_epochs_read))
            .route(paths::HEALTH, get(handle_health_check))
            .with_state((ledger.clone(), index));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    ledger.records.lock().urls = urls;
    let client = ledger.create_client();
    let signer = RequestSigner::new(&client, TransferKey::from_seed(&[0; 32])).unwrap();
    (ledger, client, signer)
}

pub fn create_transfer(amount: u64, linked: bool) -> Operation {
    let (from, to) = (AccountId(0), AccountId(1));
    Operation::Transfer(Transfer { from, to, amount: Amount(amount), reference: amount, linked })
}

fn derive_keys(index: usize) -> ValidatorKeys {
    ValidatorKeys::from_seed(&[index as u8; 32])
}

impl MockLedger {
    fn new(behaviours: [Behaviour; 4]) -> Self {
        let create_account =
            |id: u16| Account { owner: MemberIndex(id % 4), balance: Amount(INITIAL_BALANCE) };
        let state = State::new((0..8).map(create_account).collect(), vec![1; 4]).unwrap();
        let create_member = |index| {
            let transfer_key = TransferKey::from_seed(&[index as u8; 32]);
            Member::new(format!("member-{index}"), 1, &derive_keys(index), &transfer_key)
        };
        let mut genesis =
            state.describe_genesis((0..4).map(create_member).collect(), Digest::default());
        genesis.launch_nonce = Some(Digest::default());
        let committee = Committee::new(&genesis).unwrap();
        let header = FinalityCertificate::genesis(&committee).statement;
        let records = Mutex::new(Records {
            pruned_before_ms: 0,
            has_own_log: false,
            seals: Vec::new(),
            epoch_delays: Default::default(),
            urls: Vec::new(),
            lanes: vec![(LaneState { header, table: LaneTable::default() }, None)],
            behaviours,
            submissions: Vec::new(),
            receipt_reads: Vec::new(),
            executed: Vec::new(),
            receipts: HashMap::new(),
            state: state.clone(),
            certificate: FinalityCertificate::genesis(&committee).into_inner(),
        });
        Self { genesis, committee, genesis_state: state, records, service_lock: Default::default() }
    }

    /// It has verified nothing yet.
    pub fn create_client(&self) -> Client {
        let client = Client::new(self.genesis.clone(), &self.records.lock().urls).unwrap();
        client.prefer_validator(ValidatorIndex(0)).unwrap()
    }

    pub fn count_submissions(&self, validator: usize) -> usize {
        self.records.lock().submissions.iter().filter(|(index, ..)| *index == validator).count()
    }

    fn has_key_conflict(&self, request: &Request) -> bool {
        let checked_height =
            request.extension.as_ref().map_or(0, |extension| extension.checked_height.0 as usize);
        let records = self.records.lock();
        let is_unchecked = |executed: &&Request| {
            records.receipts[&executed.key].value.height.0 as usize > checked_height
        };
        let mut used = records.executed.iter().filter(is_unchecked).flat_map(Request::iterate_keys);
        used.any(|used| request.iterate_keys().any(|key| key == used))
    }

    fn execute_request(&self, signed: &SignedRequest) -> Certified<Receipt> {
        let mut records = self.records.lock();
        if let Some(receipt) = records.receipts.get(&signed.request.key) {
            return receipt.clone();
        }
        let batch = Batch::new(vec![signed.clone()]);
        batch.check(&MemberRegistry::new(&self.genesis), get_unix_time_ms()).unwrap();
        let (root, height) =
            (self.committee.genesis_root(), records.certificate.statement.height.next());
        let (witness, _) =
            execute_batch(&mut records.state, root, height, &batch.collect_operations()).unwrap();
        let (receipt, lanes) = self.certify_batch(&records, &batch, height, &witness.outcomes, 3);
        let keys = batch
            .iterate_executed(&batch.derive_outcomes(&witness.outcomes))
            .find_map(|executed| executed.collect_keyed_calls());
        records.lanes.push((lanes, keys.map(|(_, keys)| keys)));
        records.certificate = receipt.certificate.clone();
        records.executed.push(signed.request.clone());
        records.receipts.insert(signed.request.key, receipt.clone());
        receipt
    }

    /// Finalizes a seal that replaces the keys of `validators`, which go on signing with the old ones.
    pub fn retire_keys(&self, validators: [usize; 2]) -> CertifiedSeal {
        let (mut records, root) = (self.records.lock(), self.committee.genesis_root());
        let changes = validators.map(|index| {
            let member = MemberIndex(index as u16);
            let purpose = KeyPurpose {
                genesis_root: root,
                member_name: &self.genesis.members[index].name,
                authority: Authority::Member(member),
            };
            let key = NewValidatorKey::new(&derive_keys(index + 4), purpose);
            let actions = vec![Action::SetValidatorKey { member, key: Box::new(key) }];
            let proposal = ChangeProposal {
                authority: Authority::Member(member),
                sequence: 0,
                expiry_ms: u64::MAX,
                actions,
            };
            let digest = proposal.get_signing_digest(root);
            let signature = ApprovalSignature::OnlineKeys {
                transfer: TransferKey::from_seed(&[index as u8; 32]).sign_digest(digest),
                identity: derive_keys(index).sign_identity(digest),
            };
            ApprovedChange { proposal, approvals: vec![Approval { member, signature }] }
        });
        let batch = Batch::from_seal(Seal { changes: changes.into(), ..Seal::default() });
        let height = records.certificate.statement.height.next();
        (records.certificate, ..) = self.certify_header(&records, &batch, height, &[], 3);
        CertifiedSeal { certificate: records.certificate.clone(), seal: batch.seal.unwrap() }
    }

    /// Finalizes an empty batch, as an idle ledger does before it signs an absence.
    pub fn advance_time_past(&self, time_ms: u64) {
        let mut records = self.records.lock();
        let last = records.certificate.statement;
        if last.timestamp_ms <= time_ms {
            let (certificate, _, lanes) =
                self.certify_header(&records, &Batch::default(), last.height.next(), &[], 3);
            records.lanes.push((lanes, None));
            records.certificate = certificate;
        }
    }

    /// The feed of `member` in a ledger whose heights through `height` are all empty.
    pub fn prove_empty_feed(&self, member: MemberIndex, height: Height) -> Certified<TransferPage> {
        let (certificate, _, lanes) =
            self.certify_header(&self.records.lock(), &Batch::default(), height, &[], 3);
        let (start, proof) =
            (LaneHead::default(), lanes.table.get_proof(ChainIndex::from_feed(member)));
        let value = TransferPage { start, links: Vec::new(), proof, is_caught_up: true };
        Certified { certificate, value }
    }

    fn certify_batch(
        &self,
        records: &Records,
        batch: &Batch,
        height: Height,
        outcomes: &[RowOutcome],
        signer_count: usize,
    ) -> (Certified<Receipt>, LaneState) {
        let (certificate, tree, lanes) =
            self.certify_header(records, batch, height, outcomes, signer_count);
        (Certified { certificate, value: tree.get_receipt(height, 0).unwrap() }, lanes)
    }

    fn certify_header(
        &self,
        records: &Records,
        batch: &Batch,
        height: Height,
        outcomes: &[RowOutcome],
        signer_count: usize,
    ) -> (FinalityCertificate, ReceiptTree, LaneState) {
        let root = self.committee.genesis_root();
        let tree = ReceiptTree::new(root, batch, outcomes).unwrap();
        let proved = ProvedBatch {
            grant_root: None,
            epoch: Default::default(),
            batch_id: BatchId::default(),
            round: Round(0),
            timestamp_ms: get_unix_time_ms(),
            batch,
            batch_digest: batch.compute_digest(),
            outcomes,
            state_root: records.state.root(),
            receipt_root: tree.root(),
            history_root: None,
        };
        let mut owners =
            self.genesis_state.accounts().iter().map(|account| account.owner).collect();
        let (parent, _) = records.lanes.last().unwrap();
        let lanes = parent.derive_next(HeaderVersion::V2, proved, &mut owners).unwrap();
        let statement = FinalityHeader { height, ..lanes.header };
        let digest = statement.get_signing_digest(SigningDomain::from_genesis(root));
        let votes: Vec<_> = (0..signer_count).map(|i| derive_keys(i).sign_vote(digest)).collect();
        let signature = self.committee.scheme().aggregate_votes(&votes).unwrap();
        let signers = (0..3).map(ValidatorIndex).collect();
        (Certificate { statement, signers, signature }, tree, lanes)
    }

    fn sign_absence(&self, request: &Request, signer: usize) -> RequestStatus {
        let root = self.committee.genesis_root();
        let request_digest = request.get_signing_digest(root);
        let statement = AbsenceStatement {
            request_digest,
            height: Height(1),
            timestamp_ms: request.expiry_ms + 1,
        };
        RequestStatus::Absent(Signed::new(
            statement,
            SigningDomain::from_genesis(root),
            ValidatorIndex(signer as u16),
            &derive_keys(signer),
        ))
    }

    /// The state that the validator `index` serves.
    fn select_state(&self, index: usize, min_height: Height) -> Certified<State> {
        let records = self.records.lock();
        let (mut certificate, mut value) = (records.certificate.clone(), records.state.clone());
        assert!(min_height <= certificate.statement.height);
        match records.behaviours[index] {
            Behaviour::Replays | Behaviour::Lagging => {
                certificate = FinalityCertificate::genesis(&self.committee).into_inner();
                value = self.genesis_state.clone();
            }
            Behaviour::AltersValue => value = self.genesis_state.clone(),
            Behaviour::ForgesCertificate => {
                value = self.genesis_state.clone();
                certificate.statement.state_root = value.root();
            }
            _ => {}
        }
        Certified { certificate, value }
    }

    async fn apply_common_faults(&self, index: usize) -> Result<Behaviour, Response> {
        let behaviour = self.records.lock().behaviours[index];
        match behaviour {
            Behaviour::Silent | Behaviour::Paused => std::future::pending().await,
            Behaviour::NotReady => Err(refuse_call(ErrorCode::NotReady)),
            Behaviour::Overloaded => Err(refuse_call(ErrorCode::Overloaded)),
            Behaviour::Backlogged => {
                let _turn = self.service_lock.lock().await;
                tokio::time::sleep(SERVICE_INTERVAL).await;
                Ok(Behaviour::Honest)
            }
            Behaviour::SendsHugeBody => Err(vec![0u8; 8 << 20].into_response()),
            _ => Ok(behaviour),
        }
    }
}

async fn handle_epochs_read(Extension((ledger, index)): Validator) -> Vec<u8> {
    let delay = ledger.records.lock().epoch_delays[index];
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    let records = ledger.records.lock();
    let seals = if records.behaviours[index] == Behaviour::ClaimsAbsence {
        Vec::new()
    } else {
        records.seals.clone()
    };
    encode(&EpochPage { latest_epoch: Epoch(seals.len() as u32), seals, addresses: Vec::new() })
}

async fn handle_health_check(Extension((ledger, index)): Validator) {
    if ledger.records.lock().behaviours[index] == Behaviour::Paused {
        std::future::pending().await
    }
}

async fn handle_status_read(Extension((ledger, index)): Validator) -> Result<Vec<u8>, Response> {
    ledger.apply_common_faults(index).await?;
    let mut status = NodeStatus { is_ready: true, ..NodeStatus::default() };
    status.heights.ordered = ledger.select_state(index, Height(0)).certificate.statement.height;
    status.clock.unix_ms = get_unix_time_ms();
    Ok(serde_json::to_vec(&status).unwrap())
}

async fn handle_submission(
    Extension((ledger, index)): Validator,
    body: Bytes,
) -> Result<Vec<u8>, Response> {
    let signed: SignedRequest = borsh::from_slice(&body).unwrap();
    ledger.records.lock().submissions.push((index, Instant::now(), body));
    let is_expired = get_unix_time_ms() > signed.request.expiry_ms;
    let is_saved = ledger.records.lock().receipts.contains_key(&signed.request.key);
    let receipt = match ledger.apply_common_faults(index).await? {
        Behaviour::ClaimsAbsence => {
            return Ok(encode(&ledger.sign_absence(&signed.request, index)));
        }
        Behaviour::RelaysAbsence => return Ok(encode(&ledger.sign_absence(&signed.request, 0))),
        _ if is_expired && !is_saved => {
            ledger.advance_time_past(signed.request.expiry_ms);
            return Ok(encode(&ledger.sign_absence(&signed.request, index)));
        }
        Behaviour::Halted => return Ok(encode(&RequestStatus::Pending)),
        _ if !is_saved && ledger.has_key_conflict(&signed.request) => {
            return Err(refuse_call(ErrorCode::KeyConflict));
        }
        Behaviour::Lagging => {
            ledger.execute_request(&signed);
            std::future::pending().await
        }
        Behaviour::RefusesButOrders => {
            ledger.execute_request(&signed);
            return Err(refuse_call(ErrorCode::InvalidSignature));
        }
        Behaviour::AltersValue => {
            let mut receipt = ledger.execute_request(&signed);
            receipt.value.leaf.outcomes[0] = RowOutcome::NotOwner.into();
            receipt
        }
        Behaviour::ForgesCertificate => {
            let outcomes = vec![RowOutcome::NotOwner; signed.request.operations.len()];
            let batch = Batch::new(vec![signed]);
            ledger.certify_batch(&ledger.records.lock(), &batch, Height(1 << 30), &outcomes, 2).0
        }
        Behaviour::Replays => {
            let records = ledger.records.lock();
            records.receipts[&records.executed[0].key].clone()
        }
        _ => ledger.execute_request(&signed),
    };
    Ok(encode(&RequestStatus::Saved(Box::new(receipt))))
}

/// Only an honest validator, and one that alters the outcome, give a receipt.
async fn handle_receipt_read(
    Extension((ledger, index)): Validator,
    Path((member, id)): Path<(MemberIndex, RequestId)>,
) -> Result<Vec<u8>, Response> {
    ledger.records.lock().receipt_reads.push(index);
    let behaviour = ledger.apply_common_faults(index).await?;
    if !matches!(behaviour, Behaviour::Honest | Behaviour::AltersValue) {
        return Err(refuse_call(ErrorCode::UnknownRequest));
    }
    loop {
        tokio::time::sleep(RECEIPT_POLL_INTERVAL).await;
        let receipt = ledger.records.lock().receipts.get(&RequestKey { member, id }).cloned();
        if let Some(mut receipt) = receipt {
            if behaviour == Behaviour::AltersValue {
                receipt.value.leaf.outcomes[0] = RowOutcome::NotOwner.into();
            }
            return Ok(encode(&receipt));
        }
    }
}

async fn handle_account_read(
    Extension((ledger, index)): Validator,
    Path(id): Path<AccountId>,
    Query(query): Query<ReadQuery>,
) -> Result<Vec<u8>, Response> {
    ledger.apply_common_faults(index).await?;
    let Certified { certificate, value } = ledger.select_state(index, query.min_height);
    Ok(encode(&Certified { certificate, value: value.prove_account(id) }))
}

async fn handle_table_read(
    Extension((ledger, index)): Validator,
    Query(query): Query<ReadQuery>,
) -> Result<Vec<u8>, Response> {
    ledger.apply_common_faults(index).await?;
    let Certified { certificate, value } = ledger.select_state(index, query.min_height);
    let value =
        AccountTable { accounts: value.accounts().to_vec(), quotas: value.quotas().to_vec() };
    Ok(encode(&Certified { certificate, value }))
}

async fn handle_certificate_read(
    Extension((ledger, index)): Validator,
    Query(query): Query<ReadQuery>,
) -> Result<Vec<u8>, Response> {
    ledger.apply_common_faults(index).await?;
    Ok(encode(&ledger.select_state(index, query.min_height).certificate))
}

async fn handle_lane_read(
    Extension((ledger, index)): Validator,
    Query(LaneQuery { after, since_ms, .. }): Query<LaneQuery>,
) -> Result<Vec<u8>, Response> {
    tokio::time::sleep(Duration::from_millis(10)).await;
    let behaviour = ledger.apply_common_faults(index).await?;
    let certificate = ledger.select_state(index, after).certificate;
    let records = ledger.records.lock();
    let lanes = &records.lanes[..=certificate.statement.height.0 as usize];
    let chain = ChainIndex::from_lane(MemberIndex(0), Lane::Keys);
    let proof = lanes[lanes.len() - 1].0.table.get_proof(chain);
    let mut value =
        KeyPage { start: LaneHead::default(), links: Vec::new(), proof, is_caught_up: true };
    for (LaneState { header, table }, keys) in lanes {
        let FinalityHeader { height, timestamp_ms, .. } = *header;
        if !(LaneStart { after, since_ms }).includes(height, timestamp_ms) {
            value.start = table.get_head(chain);
        } else if let Some(keys) = keys {
            value.links.push(LaneLink { height, timestamp_ms, entries: vec![keys.clone()] });
        }
    }
    let min_since_ms = match behaviour {
        Behaviour::ClaimsPruned => u64::MAX,
        _ if index == 0 && records.has_own_log => 0,
        _ => records.pruned_before_ms,
    };
    if value.links.iter().any(|link| link.timestamp_ms < min_since_ms) {
        let problem = Problem::new(ErrorCode::HistoryPruned, "pruned");
        return Err(convert_problem(Problem { min_since_ms: Some(min_since_ms), ..problem }));
    }
    value.links.pop_if(|_| behaviour == Behaviour::AltersValue);
    Ok(encode(&Certified { certificate, value }))
}

fn refuse_call(code: ErrorCode) -> Response {
    convert_problem(Problem::new(code, "refused").with_retry_after(RETRY_DELAY.as_millis() as u64))
}

fn convert_problem(problem: Problem) -> Response {
    let status = StatusCode::from_u16(problem.status).unwrap();
    (status, serde_json::to_vec(&problem).unwrap()).into_response()
}
