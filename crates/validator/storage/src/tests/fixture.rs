//! A small random ledger with real certificates, and helpers to store it and to damage its files.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_state::State;
use silverbrook_types::SigningDomain;
use silverbrook_types::*;
use tempfile::TempDir;

use crate::own_log::{extend_own_log, write_member};
use crate::workers::{compact_files, index_history};
use crate::{Options, Recovered, Storage};

pub const ACCOUNT_COUNT: u32 = 40;
pub const MEMBER_COUNT: u16 = 3;
pub const QUOTAS: [u32; MEMBER_COUNT as usize] = [5; _];
/// The deduplication window spans 12 batches.
pub const BATCH_INTERVAL_MS: u64 = 10_000;
/// Earlier heights have version 1 headers. From here on, each request of member 0 has keys.
pub const FIRST_LANE_HEIGHT: u64 = 5;
/// Member 1 has keys, in the lane of rows, up to this height.
pub const LAST_ROWS_HEIGHT: u64 = 10;
pub const IGNORE_PROGRESS: crate::Progress = &|_| std::ops::ControlFlow::Continue(());

pub struct Ledger {
    pub epochs: EpochHistory,
    /// The batch at height `index + 1`.
    pub batches: Vec<Arc<FinalizedBatch>>,
    /// The accounts at each height, from 0.
    pub states: Vec<Vec<Account>>,
}

impl Ledger {
    pub fn generate(height_count: u64, max_request_operations: usize) -> Self {
        Self::generate_with_interval(height_count, max_request_operations, BATCH_INTERVAL_MS)
    }

    pub fn generate_with_interval(
        height_count: u64,
        max_request_operations: usize,
        interval_ms: u64,
    ) -> Self {
        Self::generate_batches(height_count, max_request_operations, interval_ms, false, false)
    }

    /// Only an account's owner debits it, so the owner's feed has each of its payments.
    pub fn generate_with_owner_check(height_count: u64, max_request_operations: usize) -> Self {
        Self::generate_batches(height_count, max_request_operations, BATCH_INTERVAL_MS, true, false)
    }

    /// At each even height, the keyed request of member 0 has a row guard. Every third batch has a salt.
    pub fn generate_with_row_guards(height_count: u64, max_request_operations: usize) -> Self {
        Self::generate_batches(height_count, max_request_operations, BATCH_INTERVAL_MS, false, true)
    }

    fn generate_batches(
        height_count: u64,
        max_request_operations: usize,
        interval_ms: u64,
        checks_owner: bool,
        has_row_guards: bool,
    ) -> Self {
        let keys = ValidatorKeys::from_seed(&[1; 32]);
        let epochs = EpochHistory::new(create_genesis(&keys)).unwrap();
        let create_account =
            |id| Account { owner: get_owner(AccountId(id)), balance: Amount(1000) };
        let mut accounts: Vec<_> = (0..ACCOUNT_COUNT).map(create_account).collect();
        let mut ledger = Self { epochs, batches: Vec::new(), states: vec![accounts.clone()] };
        let mut rng = StdRng::seed_from_u64(1);
        let header = ledger.epochs.get_genesis_certificate().statement;
        let mut parent = Arc::new(LaneState { header, table: LaneTable::default() });
        let mut owners = accounts.iter().map(|account| account.owner).collect();
        for height in 1..=height_count {
            let timestamp_ms = 1_000_000 + height * interval_ms;
            let (mut batch, mut outcomes) = (Batch::default(), Vec::new());
            // Every seventh batch is empty, and request ids repeat every 50 heights.
            for member in (0..MEMBER_COUNT).filter(|_| height % 7 != 0) {
                let operation_count = rng.random_range(1..=max_request_operations);
                let signer = checks_owner.then_some(MemberIndex(member));
                let results =
                    (0..operation_count).map(|_| execute_random(&mut rng, &mut accounts, signer));
                let (operations, request_outcomes): (Vec<_>, Vec<_>) = results.unzip();
                outcomes.extend(request_outcomes);
                let key = get_request_key(member, height);
                let expiry_ms = timestamp_ms + u64::from(member) * limits::MAX_EXPIRY_MS / 2;
                let mut request = add_calls(Request::new(key, expiry_ms, operations), height);
                if let Some(extension) = &mut request.extension
                    && has_row_guards
                    && member == 0
                    && height % 2 == 0
                {
                    let (key, annotation) =
                        (Some(KeyDigest([9; 16])), ROW_GUARD_ANNOTATION.to_vec());
                    extension.calls.push(CallHeader { operation_count: 0, key, annotation });
                }
                batch
                    .requests
                    .push(SignedRequest { request, signature: Ed25519Signature([7; 64]) });
            }
            if has_row_guards && height > FIRST_LANE_HEIGHT && height % 3 == 0 {
                batch.add_salt();
            }
            let genesis_root = ledger.epochs.genesis_root();
            let proved = ProvedBatch {
                grant_root: None,
                epoch: Default::default(),
                batch_id: header.batch_id,
                round: Round(height),
                timestamp_ms,
                batch: &batch,
                batch_digest: batch.compute_digest(),
                outcomes: &outcomes,
                state_root: State::new(accounts.clone(), QUOTAS.to_vec()).unwrap().root(),
                receipt_root: ReceiptTree::new(genesis_root, &batch, &outcomes).unwrap().root(),
                history_root: None,
            };
            let state = parent.derive_next(HeaderVersion::V1, proved, &mut owners).unwrap();
            let certificate = Certificate {
                statement: state.header,
                signers: [ValidatorIndex(0)].into_iter().collect(),
                signature: keys.sign_vote(
                    state.header.get_signing_digest(SigningDomain::from_genesis(genesis_root)),
                ),
            };
            let finalized = FinalizedBatch::new(certificate, Arc::new(batch), outcomes, &parent);
            parent = Arc::new(state);
            ledger.batches.push(Arc::new(finalized));
            ledger.states.push(accounts.clone());
        }
        ledger
    }

    pub fn get_root(&self) -> GenesisRoot {
        self.epochs.genesis_root()
    }

    pub fn get_batch(&self, height: u64) -> &Arc<FinalizedBatch> {
        &self.batches[height as usize - 1]
    }

    pub fn create_proof(&self, height: u64) -> Arc<SignedProof> {
        let header = self.get_batch(height).header();
        let value = BatchProof {
            batch_id: header.batch_id,
            batch_digest: header.batch_digest,
            transition: Transition {
                genesis_root: self.get_root(),
                height: header.height,
                previous_root: header.state_root,
                new_root: header.state_root,
            },
            outcomes: Vec::new(),
            stark: vec![height as u8; 100],
        };
        Arc::new(Signed { value, signer: ValidatorIndex(0), signature: Default::default() })
    }

    pub fn create_finalized(&self, height: u64) -> Record {
        Record::Finalized {
            batch: self.get_batch(height).clone(),
            proof: self.create_proof(height),
        }
    }

    pub fn create_batch_record(&self, height: u64) -> Record {
        let parent = BatchRef { height: Height(height - 1), id: BatchId::default() };
        Record::Batch(Arc::new(ChainBatch::new(parent, height, Arc::default())))
    }

    pub fn init(&self) -> TempDir {
        let directory = TempDir::new().unwrap();
        Storage::init(directory.path(), self.get_root(), Default::default()).unwrap();
        directory
    }

    /// Opens with files so small that every kind is replaced within a few batches.
    pub fn try_open(&self, directory: &Path) -> crate::Result<(Storage, Recovered)> {
        let options = Options {
            proof_margin: 5,
            history_segment_bytes: 3000,
            proof_segment_bytes: 1000,
            voting_log_bytes: 1500,
            index_buffer_entries: 300,
            min_table_interval_bytes: 10_000,
            ..Options::default()
        };
        let (storage, recovered) = Storage::open(directory, self.get_root(), options)?;
        storage.record_owners(&self.states[0]);
        write_member(&storage.store.root, MemberIndex(0))?;
        Ok((storage, recovered))
    }

    pub fn open(&self, directory: &Path) -> (Storage, Recovered) {
        self.try_open(directory).unwrap()
    }

    pub fn finalize(&self, storage: &Storage, heights: std::ops::RangeInclusive<u64>) {
        let records: Vec<_> = heights.map(|height| self.create_finalized(height)).collect();
        storage.append(&records).unwrap();
    }

    pub fn write_snapshot(&self, storage: &Storage, height: u64) -> crate::Result<()> {
        storage.write_snapshot(
            Height(height),
            &QUOTAS,
            self.states[height as usize].iter().copied(),
            &Default::default(),
        )
    }

    pub fn install(&self, storage: &Storage, heights: std::ops::Range<u64>) {
        let mut staged = storage.stage_history().unwrap();
        heights.for_each(|height| staged.push(self.get_batch(height)).unwrap());
        storage.install_history(staged).unwrap();
    }

    /// Checks everything in `recovered` that comes from the history, and returns its height.
    pub fn check_recovered(&self, storage: &Storage, recovered: &Recovered) -> u64 {
        let height = storage.get_finalized_height().0;
        let certificate = (height > 0).then(|| &self.get_batch(height).certificate);
        assert_eq!(recovered.state.finalized.as_ref(), certificate);
        let now_ms = certificate.map_or(0, |certificate| certificate.statement.timestamp_ms);
        let requests = self.batches[..height as usize].iter().flat_map(|f| &f.batch.requests);
        let mut expected: Vec<_> = requests.map(|s| (s.request.key, s.request.expiry_ms)).collect();
        expected.retain(|&(_, expiry_ms)| expiry_ms >= now_ms);
        let mut actual = recovered.state.recent_requests.clone();
        expected.sort();
        actual.sort();
        assert_eq!(actual, expected);
        if let Some(certificate) = certificate {
            let batches = Vec::from(recovered.state.lane_batches.clone());
            LaneState::recover(
                certificate.statement,
                &batches,
                &storage.record_owners(&self.states[0]),
            )
            .unwrap();
        }
        let snapshot_height = recovered.snapshot.as_ref().map_or(0, |snapshot| {
            assert_eq!(snapshot.accounts, self.states[snapshot.height.0 as usize]);
            snapshot.height.0
        });
        assert!(snapshot_height <= height);
        for height in snapshot_height + 1..=height {
            assert_eq!(&storage.read_batch(Height(height)).unwrap(), self.get_batch(height));
        }
        height
    }
}

pub fn get_owner(account: AccountId) -> MemberIndex {
    MemberIndex(account.0 as u16 % MEMBER_COUNT)
}

pub fn get_request_key(member: u16, height: u64) -> RequestKey {
    RequestKey { member: MemberIndex(member), id: RequestId([(height % 50) as u8; 16]) }
}

pub fn create_safety(round: u64) -> Record {
    Record::Safety(Box::new(SafetyRecord { last_voted_round: Round(round), ..Default::default() }))
}

pub fn get_voted_round(recovered: &Recovered) -> Option<u64> {
    recovered.state.safety.as_ref().map(|safety| safety.last_voted_round.0)
}

/// Does all pending background work on this thread. A step that finds damage fails once.
pub fn finish_maintenance(storage: &Storage) {
    let is_stopping = AtomicBool::new(false);
    for step in [index_history, compact_files, index_history, extend_own_log] {
        let is_done = |_| matches!(step(&storage.store, &is_stopping), Ok(false));
        assert!((0..10_000).any(is_done));
    }
}

/// All files under `directory`, relative to it.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.map(|entry| entry.path().strip_prefix(directory).unwrap().to_owned()).collect()
}

pub fn copy_directory(source: &Path) -> TempDir {
    let target = TempDir::new().unwrap();
    for file in list_files(source) {
        fs::create_dir_all(target.path().join(&file).parent().unwrap()).unwrap();
        fs::copy(source.join(&file), target.path().join(&file)).unwrap();
    }
    target
}

pub fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

pub fn get_length(path: &Path) -> usize {
    fs::metadata(path).unwrap().len() as usize
}

fn create_genesis(keys: &ValidatorKeys) -> GenesisDescriptor {
    let member = Member::new("member", 5, keys, &TransferKey::from_seed(&[2; 32]));
    GenesisDescriptor {
        account_count: ACCOUNT_COUNT,
        total_supply: Amount(1000 * u64::from(ACCOUNT_COUNT)),
        ..GenesisDescriptor::from_members(vec![member])
    }
}

/// Makes each operation a call with a key, if the member has keys at `height`.
fn add_calls(request: Request, height: u64) -> Request {
    let lane = match (request.key.member.0, height) {
        (0, FIRST_LANE_HEIGHT..) => Lane::Keys,
        (1, FIRST_LANE_HEIGHT..=LAST_ROWS_HEIGHT) => Lane::Rows,
        _ => return request,
    };
    let calls = request.operations.iter().zip(0u32..).map(|(&operation, index)| {
        let key = Some(KeyDigest::compute("test", &(height, index)));
        let mut call = Call { key, ..Call::default() };
        match operation.get_debit() {
            Some(&transfer) => call.push_transfer(transfer, format!("RE-{index}").parse().unwrap()),
            None => call.operations.push(operation),
        }
        call
    });
    Request::from_calls(request.key, request.expiry_ms, lane, Height(0), Salt::default(), calls)
}

/// Low account ids are far busier than high ones.
fn execute_random(
    rng: &mut StdRng,
    accounts: &mut [Account],
    signer: Option<MemberIndex>,
) -> (Operation, RowOutcome) {
    if rng.random_ratio(1, 30) {
        return (Operation::OpenAccount, RowOutcome::QuotaExceeded);
    }
    let [from, to] =
        [(); 2].map(|()| (rng.random::<f64>().powi(4) * accounts.len() as f64) as usize);
    let amount = if rng.random_ratio(1, 30) { u64::MAX } else { rng.random_range(1..300) };
    let outcome = if from == to {
        RowOutcome::Invalid
    } else if signer.is_some_and(|signer| signer != accounts[from].owner) {
        RowOutcome::NotOwner
    } else if accounts[from].balance.0 < amount {
        RowOutcome::InsufficientFunds
    } else {
        accounts[from].balance.0 -= amount;
        accounts[to].balance.0 += amount;
        RowOutcome::Applied
    };
    let (from, to) = (AccountId(from as u32), AccountId(to as u32));
    let (reference, linked) = rng.random();
    (Operation::Transfer(Transfer { from, to, amount: Amount(amount), reference, linked }), outcome)
}
