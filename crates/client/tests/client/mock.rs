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
    AccountTable, Certified, ErrorCode, Problem, ReadQuery, RequestStatus, paths,
};
use silverbrook_client::{Client, RequestSigner, get_unix_time_ms};
use silverbrook_executor::execute_batch;
use silverbrook_state::State;
use silverbrook_types::*;
use tokio::net::TcpListener;
use tokio::time::Instant;

pub const INITIAL_BALANCE: u64 = 1_000_000;
pub const RETRY_DELAY: Duration = Duration::from_millis(300);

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
    /// Orders nothing, and signs the absence of a request once it has expired.
    Halted,
    /// Executes a request, but reports a bad signature.
    RefusesButOrders,
    /// Signs the absence of every request, whether or not it was executed.
    ClaimsAbsence,
    /// Like `ClaimsAbsence`, but forwards validator 0's statement instead of its own.
    RelaysAbsence,
    /// Alters an outcome or a balance under a valid certificate.
    AltersValue,
    /// Certifies an altered receipt with two of four signatures.
    ForgesCertificate,
    /// Returns the ledger's first receipt, or the genesis state.
    Replays,
    SendsHugeBody,
}

pub struct MockLedger {
    pub genesis: GenesisDescriptor,
    committee: Committee,
    genesis_state: State,
    pub records: Mutex<Records>,
}

pub struct Records {
    pub behaviours: [Behaviour; 4],
    /// The validator, time and body of each submission.
    pub submissions: Vec<(usize, Instant, Bytes)>,
    pub executed: Vec<Request>,
    receipts: HashMap<RequestKey, Certified<Receipt>>,
    state: State,
    certificate: FinalityCertificate,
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
            .route(paths::ACCOUNT_PROOF, get(handle_account_read))
            .route(paths::ACCOUNTS, get(handle_table_read))
            .route(paths::HEALTH, get(handle_health_check))
            .with_state((ledger.clone(), index));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    let client = Client::new(ledger.genesis.clone(), &urls).unwrap();
    let signer = RequestSigner::new(&client, TransferKey::from_seed(&[0; 32])).unwrap();
    (ledger, client.prefer_validator(ValidatorIndex(0)).unwrap(), signer)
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
        let genesis =
            state.describe_genesis((0..4).map(create_member).collect(), Digest::default());
        let committee = Committee::new(&genesis).unwrap();
        let records = Mutex::new(Records {
            behaviours,
            submissions: Vec::new(),
            executed: Vec::new(),
            receipts: HashMap::new(),
            state: state.clone(),
            certificate: FinalityCertificate::genesis(&committee).into_inner(),
        });
        Self { genesis, committee, genesis_state: state, records }
    }

    pub fn count_submissions(&self, validator: usize) -> usize {
        self.records.lock().submissions.iter().filter(|(index, ..)| *index == validator).count()
    }

    fn execute_request(&self, signed: &SignedRequest) -> Certified<Receipt> {
        let mut records = self.records.lock();
        if let Some(receipt) = records.receipts.get(&signed.request.key) {
            return receipt.clone();
        }
        let batch = Batch { requests: vec![signed.clone()] };
        batch.check(&self.committee, get_unix_time_ms()).unwrap();
        let (root, height) =
            (self.committee.genesis_root(), records.certificate.statement.height.next());
        let (witness, _) =
            execute_batch(&mut records.state, root, height, &batch.collect_operations()).unwrap();
        let receipt = self.certify_batch(&records, &batch, height, &witness.outcomes, 3);
        records.certificate = receipt.certificate.clone();
        records.executed.push(signed.request.clone());
        records.receipts.insert(signed.request.key, receipt.clone());
        receipt
    }

    fn certify_batch(
        &self,
        records: &Records,
        batch: &Batch,
        height: Height,
        outcomes: &[Outcome],
        signer_count: usize,
    ) -> Certified<Receipt> {
        let root = self.committee.genesis_root();
        let tree = ReceiptTree::new(root, batch, outcomes).unwrap();
        let statement = FinalityHeader {
            height,
            timestamp_ms: get_unix_time_ms(),
            state_root: records.state.root(),
            receipt_root: tree.root(),
            ..records.certificate.statement
        };
        let digest = statement.get_signing_digest(root);
        let votes: Vec<_> = (0..signer_count).map(|i| derive_keys(i).sign_vote(digest)).collect();
        let signature = self.committee.scheme().aggregate_votes(&votes).unwrap();
        let signers = (0..3).map(ValidatorIndex).collect();
        let value = tree.get_receipt(height, 0).unwrap();
        Certified { certificate: Certificate { statement, signers, signature }, value }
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
            root,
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
            Behaviour::Replays => {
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
            Behaviour::SendsHugeBody => Err(vec![0u8; 8 << 20].into_response()),
            _ => Ok(behaviour),
        }
    }
}

async fn handle_health_check(Extension((ledger, index)): Validator) {
    if ledger.records.lock().behaviours[index] == Behaviour::Paused {
        std::future::pending().await
    }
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
            return Ok(encode(&ledger.sign_absence(&signed.request, index)));
        }
        Behaviour::Halted => return Ok(encode(&RequestStatus::Pending)),
        Behaviour::RefusesButOrders => {
            ledger.execute_request(&signed);
            return Err(refuse_call(ErrorCode::InvalidSignature));
        }
        Behaviour::AltersValue => {
            let mut receipt = ledger.execute_request(&signed);
            receipt.value.leaf.outcomes[0] = Outcome::NotOwner;
            receipt
        }
        Behaviour::ForgesCertificate => {
            let outcomes = vec![Outcome::NotOwner; signed.request.operations.len()];
            let batch = Batch { requests: vec![signed] };
            ledger.certify_batch(&ledger.records.lock(), &batch, Height(1 << 30), &outcomes, 2)
        }
        Behaviour::Replays => {
            let records = ledger.records.lock();
            records.receipts[&records.executed[0].key].clone()
        }
        _ => ledger.execute_request(&signed),
    };
    Ok(encode(&RequestStatus::Saved(Box::new(receipt))))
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

fn refuse_call(code: ErrorCode) -> Response {
    let problem = Problem::new(code, "refused").with_retry_after(RETRY_DELAY.as_millis() as u64);
    let status = StatusCode::from_u16(problem.status).unwrap();
    (status, serde_json::to_vec(&problem).unwrap()).into_response()
}
