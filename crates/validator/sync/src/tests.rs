//! Syncs one store from another through peers that answer from it, honestly or not.

mod archivists;
mod backfill;
mod fuzz;
mod grants;
mod proofs;
mod read_store;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use silverbrook_executor::execute_batch;
use silverbrook_state::State;
use silverbrook_storage::{Options, SNAPSHOT_CHUNK_ACCOUNTS, Storage, StorageError};
use silverbrook_types as types;
use silverbrook_types::SigningDomain;
use silverbrook_types::*;
use tempfile::TempDir;

use super::client::Client;
use super::protocol::{Offer, Request, Response, SyncError, Transport};
use super::server::{RequestQueue, answer_request};

const LAST_HEIGHT: u64 = 300;
const AGGREGATE_HEIGHT: u64 = 290;
/// With a batch each second, the last height before the window of `AGGREGATE_HEIGHT`.
const WINDOW_BOUNDARY: u64 = 169;
const ACCOUNT_COUNT: u32 = SNAPSHOT_CHUNK_ACCOUNTS as u32 + 10;

/// Changes or drops an honest response.
type Behaviour = fn(&Source, Response) -> Option<Response>;

const HONEST: Behaviour = |_, response| Some(response);
const SILENT: Behaviour = |_, _| None;

/// A validator with a complete history.
struct Source {
    epochs: EpochHistory,
    genesis_state: State,
    records: Vec<Record>,
    storage: Storage,
    _directory: TempDir,
}

struct MockPeers<'a> {
    source: &'a Source,
    behaviours: &'a [Behaviour],
    responses: RefCell<VecDeque<(ValidatorIndex, Response)>>,
}

impl Source {
    /// With `minting_height`, the quorum certifies a state there that has one credit too many.
    fn generate(snapshot_height: u64, minting_height: Option<u64>) -> Self {
        Self::generate_with(snapshot_height, minting_height, |_, _, _| {})
    }

    /// `edit_batch` also gets the batch's height and timestamp.
    fn generate_with(
        snapshot_height: u64,
        minting_height: Option<u64>,
        edit_batch: fn(&mut Batch, Height, u64),
    ) -> Self {
        let keys = ValidatorKeys::from_seed(&[1; 32]);
        let account = Account { owner: MemberIndex(0), balance: Amount(100) };
        let mut state = State::new(vec![account; ACCOUNT_COUNT as usize], vec![1000]).unwrap();
        let (genesis_state, epochs) = (state.clone(), create_committee(&keys, &state));
        let genesis_root = epochs.genesis_root();
        let (_directory, storage) = open_storage(&epochs);
        let mut header = epochs.get_genesis_certificate().statement;
        let (mut records, mut grants) = (Vec::new(), GrantTable::default());
        for height in (1..=LAST_HEIGHT).map(Height) {
            let timestamp_ms = 1_000_000 + height.0 * 1000;
            let mut batch = create_batch(height, timestamp_ms + limits::MAX_EXPIRY_MS);
            edit_batch(&mut batch, height, timestamp_ms);
            grants = grants.apply_batch(timestamp_ms, &batch);
            let batch = Arc::new(batch);
            let operations = batch.collect_operations();
            let (witness, _) =
                execute_batch(&mut state, genesis_root, height, &operations).unwrap();
            let (transition, outcomes) = (witness.transition, witness.outcomes.clone());
            if minting_height == Some(height.0) {
                let mut accounts = state.accounts().to_vec();
                accounts[0].balance.0 += 1;
                state = State::new(accounts, state.quotas().to_vec()).unwrap();
            }
            header = FinalityHeader {
                height,
                parent: header.compute_digest(),
                batch_digest: batch.compute_digest(),
                timestamp_ms,
                state_root: state.root(),
                receipt_root: ReceiptTree::new(genesis_root, &batch, &outcomes).unwrap().root(),
                grant_root: grants.compute_root(),
                ..header
            };
            let certificate = Certificate {
                statement: header,
                signers: [ValidatorIndex(0)].into_iter().collect(),
                signature: keys.sign_vote(
                    header.get_signing_digest(SigningDomain::from_genesis(genesis_root)),
                ),
            };
            let FinalityHeader { batch_id, batch_digest, .. } = header;
            let proof = BatchProof {
                batch_id,
                batch_digest,
                transition,
                outcomes: outcomes.clone(),
                stark: vec![],
            };
            records.push(Record::Finalized {
                batch: Arc::new(FinalizedBatch {
                    certificate,
                    batch,
                    outcomes,
                    checkpoint: None,
                    history: None,
                }),
                proof: Arc::new(Signed::new(
                    proof,
                    SigningDomain::from_genesis(genesis_root),
                    ValidatorIndex(0),
                    &keys,
                )),
            });
            if height.0 == snapshot_height {
                storage
                    .write_snapshot(
                        height,
                        state.quotas(),
                        state.accounts().iter().copied(),
                        &grants,
                    )
                    .unwrap();
            }
        }
        storage.append(&records).unwrap();
        let source = Self { epochs, genesis_state, records, storage, _directory };
        let proved_root = source.get_certificate(AGGREGATE_HEIGHT).statement.state_root;
        source.storage.write_aggregate(Height(AGGREGATE_HEIGHT), &proved_root.0).unwrap();
        source
    }

    fn get_certificate(&self, height: u64) -> FinalityCertificate {
        self.storage.read_certificate(Height(height)).unwrap()
    }

    /// Runs `action` as the validator that has `storage`. A mock aggregate is its state root.
    fn run_client<T>(
        &self,
        storage: &Storage,
        behaviours: &[Behaviour],
        action: impl FnOnce(&Client) -> T,
    ) -> T {
        let verify_aggregate = |aggregate: &[u8], certificate: &FinalityCertificate| {
            self.epochs
                .verify_certificate(certificate.clone())
                .map_err(|error| error.to_string())?;
            let is_proved = aggregate == certificate.statement.state_root.0;
            is_proved.then_some(()).ok_or("the aggregate is for another root".to_owned())
        };
        action(&Client {
            transport: &MockPeers { source: self, behaviours, responses: RefCell::default() },
            storage,
            epochs: &self.epochs,
            verify_aggregate: &verify_aggregate,
            verification_pool: &rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap(),
            timeout: Duration::from_secs(2),
            max_account_count: 2 * ACCOUNT_COUNT,
        })
    }

    fn sync(&self, storage: &Storage, peers: &[Behaviour]) -> Result<Option<Offer>, SyncError> {
        let genesis = self.epochs.get_genesis_certificate().statement;
        let get_own_state = || Some((self.genesis_state.clone(), Default::default(), genesis));
        let synced = self.run_client(storage, peers, |it| it.sync_state(get_own_state, || {}))?;
        Ok(synced.map(|synced| synced.offer))
    }

    /// Checks that `storage` now starts at the aggregate with its accounts and its whole window.
    fn check_synced(&self, storage: &Storage) {
        let recovered = storage.recover().unwrap();
        let certificate = self.get_certificate(AGGREGATE_HEIGHT);
        let snapshot = recovered.snapshot.unwrap();
        let state = State::new(snapshot.accounts, snapshot.quotas).unwrap();
        assert_eq!(state.root(), certificate.statement.state_root);
        assert_eq!(recovered.state.finalized, Some(certificate));
        assert_eq!(
            recovered.state.recent_requests.len() as u64,
            AGGREGATE_HEIGHT - WINDOW_BOUNDARY
        );
    }
}

impl Transport for MockPeers<'_> {
    fn list_peers(&self) -> Vec<ValidatorIndex> {
        (0..self.behaviours.len() as u16).map(ValidatorIndex).collect()
    }

    fn send_request(&self, peer: ValidatorIndex, request: Request) {
        let honest = answer_request(&self.source.storage, &self.source.epochs, request);
        let response = self.behaviours[peer.as_usize()](self.source, honest);
        self.responses.borrow_mut().extend(response.map(|response| (peer, response)));
    }

    fn receive_response(
        &self,
        timeout: Duration,
    ) -> Result<Option<(ValidatorIndex, Response)>, SyncError> {
        let response = self.responses.borrow_mut().pop_front();
        if response.is_none() {
            // Nothing can arrive, so the timeout elapses as it would on a network.
            std::thread::sleep(timeout);
        }
        Ok(response)
    }
}

fn create_committee(keys: &ValidatorKeys, state: &State) -> EpochHistory {
    let member = Member::new("member", 1000, keys, &TransferKey::from_seed(&[2; 32]));
    let genesis = state.describe_genesis(vec![member], Digest::default());
    EpochHistory::new(genesis).unwrap()
}

fn create_batch(Height(height): Height, expiry_ms: u64) -> Batch {
    let (from, to) = (AccountId(height as u32), AccountId(ACCOUNT_COUNT - 1));
    let transfer = Transfer { from, to, amount: Amount(height % 120), ..Transfer::default() };
    let key =
        RequestKey { member: MemberIndex(0), id: RequestId(u128::from(height).to_le_bytes()) };
    let operations = vec![Operation::Transfer(transfer), Operation::OpenAccount];
    let request = types::Request::new(key, expiry_ms, operations);
    Batch::new(vec![SignedRequest { request, signature: Default::default() }])
}

fn open_storage(epochs: &EpochHistory) -> (TempDir, Storage) {
    let directory = TempDir::new().unwrap();
    let opened = Storage::open(directory.path(), epochs.genesis_root(), Options::default());
    (directory, opened.unwrap().0)
}

fn edit_offer(mut response: Response, edit: impl FnOnce(&mut Offer)) -> Option<Response> {
    if let Response::Offer(offer) = &mut response {
        edit(offer);
    }
    Some(response)
}

/// Each lies about one thing, and so reaches the check for that lie.
const FAULTY_PEERS: [Behaviour; 6] = [
    |_, response| edit_offer(response, |offer| offer.certificate.statement.height.0 += 5),
    |source, response| {
        edit_offer(response, |offer| offer.certificate = source.get_certificate(299))
    },
    |source, response| {
        let shortened = [250, 251].map(|height| source.get_certificate(height));
        edit_offer(response, |offer| offer.window_boundary = shortened)
    },
    |_, mut response| {
        if let Response::Chunk { chunk, .. } = &mut response {
            chunk.accounts[3].balance.0 += 1;
        }
        Some(response)
    },
    |_, mut response| {
        if let Response::Chunk { chunk, .. } = &mut response {
            chunk.account_count = u32::MAX;
        }
        Some(response)
    },
    |_, mut response| {
        if let Response::Batches { batches, .. } = &mut response {
            batches.last_mut()?.last_mut().map(|byte| *byte ^= 1)?;
        }
        Some(response)
    },
];

#[test]
fn lagging_validator_keeps_its_records_and_ends_with_the_whole_history() {
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    let safety = SafetyRecord { last_voted_round: Round(9), ..SafetyRecord::default() };
    storage.append(&[Record::Safety(Box::new(safety.clone()))]).unwrap();
    storage.append(&source.records[..20]).unwrap();
    assert!(source.sync(&storage, &[HONEST; 3]).unwrap().is_some());
    source.check_synced(&storage);
    assert_eq!(storage.recover().unwrap().state.safety, Some(safety));
    assert_eq!(storage.list_gaps(), [Height(21)..Height(WINDOW_BOUNDARY)]);
    assert!(matches!(storage.read_batch(Height(21)), Err(StorageError::Missing { .. })));
    assert!(source.sync(&storage, &[HONEST; 3]).unwrap().is_none());

    source
        .run_client(&storage, &[HONEST; 3], |client| client.backfill_history(1, 3, &|| false))
        .unwrap();
    for height in (1..=AGGREGATE_HEIGHT).map(Height) {
        assert_eq!(storage.read_batch(height).unwrap(), source.storage.read_batch(height).unwrap());
    }
}

#[test]
fn sync_works_wherever_the_snapshot_is() {
    // Genesis only, before the window, at the aggregate, and above it.
    for snapshot_height in [0, 100, AGGREGATE_HEIGHT, 295] {
        let source = Source::generate(snapshot_height, None);
        let (_directory, storage) = open_storage(&source.epochs);
        source.sync(&storage, &[HONEST]).unwrap();
        source.check_synced(&storage);
    }
}

#[test]
fn one_honest_peer_is_enough_among_byzantine_and_slow_peers() {
    let source = Source::generate(250, None);
    let trickling: Behaviour = |_, mut response| {
        if let Response::Batches { batches, .. } = &mut response {
            batches.truncate(1);
        }
        Some(response)
    };
    let offering_only: Behaviour = |source, response| match response {
        Response::Offer(_) => {
            edit_offer(response, |offer| offer.snapshot = source.get_certificate(280))
        }
        _ => None,
    };
    for others in [&FAULTY_PEERS[..], &[SILENT, trickling, offering_only]] {
        let (_directory, storage) = open_storage(&source.epochs);
        source.sync(&storage, &[others, &[HONEST]].concat()).unwrap();
        source.check_synced(&storage);
    }
}

/// Serves a false snapshot at a greater height, one chunk for each wait that no other peer ends.
struct SlowFaultyPeer<'a> {
    peers: MockPeers<'a>,
    pending_index: Cell<Option<u32>>,
    served_count: Cell<u32>,
}

impl SlowFaultyPeer<'_> {
    const INDEX: ValidatorIndex = ValidatorIndex(1);
    const HEIGHT: Height = Height(280);
    const CHUNK_COUNT: u32 = 64;
}

impl Transport for SlowFaultyPeer<'_> {
    fn list_peers(&self) -> Vec<ValidatorIndex> {
        self.peers.list_peers()
    }

    fn send_request(&self, peer: ValidatorIndex, request: Request) {
        match request {
            Request::Chunk { index, .. } if peer == Self::INDEX => {
                self.pending_index.set(Some(index));
            }
            _ => self.peers.send_request(peer, request),
        }
    }

    fn receive_response(
        &self,
        timeout: Duration,
    ) -> Result<Option<(ValidatorIndex, Response)>, SyncError> {
        if self.peers.responses.borrow().is_empty()
            && let Some(index) = self.pending_index.take()
        {
            // Fast enough to meet every deadline.
            std::thread::sleep(timeout.min(Duration::from_millis(100)));
            self.served_count.update(|count| count + 1);
            let mut chunk = self.peers.source.storage.read_snapshot_chunk(Height(250), 0)?.unwrap();
            chunk.account_count = Self::CHUNK_COUNT * SNAPSHOT_CHUNK_ACCOUNTS as u32;
            return Ok(Some((Self::INDEX, Response::Chunk { height: Self::HEIGHT, index, chunk })));
        }
        self.peers.receive_response(timeout)
    }
}

#[test]
fn honest_snapshot_is_taken_before_a_slow_false_one_ends() {
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    let Response::Offer(honest) = answer_request(&source.storage, &source.epochs, Request::Offer)
    else {
        panic!("expected an offer")
    };
    let newer =
        Offer { snapshot: source.get_certificate(SlowFaultyPeer::HEIGHT.0), ..*honest.clone() };
    let offers = [(SlowFaultyPeer::INDEX, newer), (ValidatorIndex(0), *honest)];
    let peers = MockPeers { source: &source, behaviours: &[HONEST], responses: RefCell::default() };
    let faulty_peer =
        SlowFaultyPeer { peers, pending_index: Cell::default(), served_count: Cell::default() };
    let fetched = source.run_client(&storage, &[], |client| {
        let client = Client { transport: &faulty_peer, max_account_count: u32::MAX, ..*client };
        client.fetch_newer_snapshot(&offers, Height(0)).unwrap()
    });
    assert_eq!(fetched.unwrap().2.height, Height(250));
    assert!((1..SlowFaultyPeer::CHUNK_COUNT / 2).contains(&faulty_peer.served_count.get()));
}

#[test]
fn no_lie_gets_anything_installed() {
    let source = Source::generate(250, None);
    for faulty_peer in FAULTY_PEERS.into_iter().chain([SILENT]) {
        let (_directory, storage) = open_storage(&source.epochs);
        assert!(matches!(
            source.sync(&storage, &[faulty_peer]),
            Err(SyncError::Unavailable(_) | SyncError::MissingBatch(_))
        ));
        let recovered = storage.recover().unwrap();
        assert!(
            recovered.state.finalized.is_none() && storage.list_snapshots().unwrap().is_empty()
        );
    }
}

#[test]
fn certified_history_that_mints_a_credit_is_not_installed() {
    let source = Source::generate(250, Some(270));
    let (_directory, storage) = open_storage(&source.epochs);
    assert!(matches!(source.sync(&storage, &[HONEST]), Err(SyncError::Contradiction(_))));
    assert!(storage.recover().unwrap().state.finalized.is_none());
}

#[test]
fn out_of_range_requests_are_refused() {
    let source = Source::generate(250, None);
    let requests = [0, LAST_HEIGHT + 1, u64::MAX].map(Height).into_iter().flat_map(|height| {
        [
            Request::Batches { first_height: height, count: u64::MAX },
            Request::Chunk { height, index: 0 },
        ]
    });
    for request in requests {
        let response = answer_request(&source.storage, &source.epochs, request);
        assert!(matches!(response, Response::Refusal(refused) if refused == request));
    }
}

#[test]
fn greedy_peer_gets_only_the_serving_budget_in_thirty_seconds_also_for_empty_responses() {
    // The budget is 32 MB plus 16 MB a second, and a response costs at least 64 KiB.
    for (response_bytes, expected_counts) in [(1_000_000, 500..=513), (0, 7_700..=7_830)] {
        let (mut queue, start) = (RequestQueue::new(Instant::now()), Instant::now());
        let (mut now, mut response_count) = (start, 0);
        while now < start + Duration::from_secs(30) && response_count <= *expected_counts.end() {
            now += queue.charge(now, ValidatorIndex(0), response_bytes);
            response_count += 1;
        }
        assert!(expected_counts.contains(&response_count), "{response_count} responses");
    }
}

#[test]
fn greedy_peer_is_served_last() {
    let (mut queue, now) = (RequestQueue::new(Instant::now()), Instant::now());
    let (greedy, light) = (ValidatorIndex(0), ValidatorIndex(1));
    queue.charge(now, greedy, 200 << 20);
    [greedy, greedy, light].into_iter().for_each(|peer| queue.push(peer, Request::Offer));
    let order: Vec<_> = std::iter::from_fn(|| queue.pop(now)).map(|(peer, _)| peer).collect();
    assert_eq!(order, [light, greedy]);
}

#[test]
fn snapshot_with_the_certified_root_and_another_quota_count_is_refused() {
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    let append_zero_quota: Behaviour = |_, mut response| {
        if let Response::Chunk { chunk, .. } = &mut response {
            chunk.quotas.push(0);
        }
        Some(response)
    };
    assert!(matches!(source.sync(&storage, &[append_zero_quota]), Err(SyncError::Unavailable(_))));
}

#[test]
fn offered_quotas_are_accepted_only_with_the_certified_state_root() {
    let source = Source::generate(AGGREGATE_HEIGHT, None);
    let current = source.storage.read_snapshot(Height(AGGREGATE_HEIGHT)).unwrap().unwrap();
    source.storage.record_owners(&current.accounts);
    // Each height opens one account.
    let (seal, quota) = (source.get_certificate(201).statement, 1000 - 200);
    let is_accepted = |offered: &[&[u32]]| loop {
        let sources = (offered.iter().map(|quotas| quotas.to_vec()).collect(), &mut None);
        let progress = |_| std::ops::ControlFlow::Continue(());
        let Source { storage, epochs, .. } = &source;
        match storage.select_replaced_quotas(epochs, current.clone(), &seal, sources, &progress) {
            Err(StorageError::Indexing { .. }) => std::thread::yield_now(),
            result => break result.unwrap(),
        }
    };
    assert!(!is_accepted(&[&[], &[quota + 1], &[quota, 0], &[u32::MAX]]));
    assert!(is_accepted(&[&[quota - 1], &[quota]]));
}

/// The read store is still at genesis while it loads the snapshot of an earlier sync.
#[test]
fn sync_fetches_no_height_that_storage_holds() {
    const OWN_HEIGHT: usize = 280;
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    storage.append(&source.records[..OWN_HEIGHT]).unwrap();
    let check_height: Behaviour = |_, response| {
        if let Response::Batches { first_height, .. } = &response {
            assert!(first_height.0 > OWN_HEIGHT as u64, "height {first_height} was fetched");
        }
        Some(response)
    };
    source.sync(&storage, &[check_height; 3]).unwrap();
    source.check_synced(&storage);
}

#[test]
fn validator_inside_the_window_fetches_no_snapshot() {
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    storage.append(&source.records[..WINDOW_BOUNDARY as usize]).unwrap();
    let check_kind: Behaviour = |_, response| {
        assert!(!matches!(response, Response::Chunk { .. }), "a snapshot was fetched");
        Some(response)
    };
    source.sync(&storage, &[check_kind; 3]).unwrap();
    source.check_synced(&storage);
}

/// Makes the first pass long, and advances the aggregate to `LAST_HEIGHT` during it.
const ADVANCING: Behaviour = |source, response| {
    let root = source.get_certificate(LAST_HEIGHT).statement.state_root;
    if matches!(response, Response::Batches { first_height: Height(WINDOW_BOUNDARY), .. }) {
        source.storage.write_aggregate(Height(LAST_HEIGHT), &root.0).unwrap();
        std::thread::sleep(Duration::from_secs(1));
    }
    Some(response)
};

#[test]
fn long_sync_ends_at_the_aggregate_that_peers_have_reached_meanwhile() {
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    let sync = |client: &Client| client.sync_state(|| None, || {});
    let synced = source.run_client(&storage, &[ADVANCING], sync).unwrap().unwrap();
    let certificate = source.get_certificate(LAST_HEIGHT);
    assert_eq!(synced.offer.certificate, certificate);
    assert_eq!(synced.state.unwrap().0.root(), certificate.statement.state_root);
    assert_eq!(storage.recover().unwrap().state.finalized, Some(certificate));
}

#[test]
fn failure_of_a_later_pass_keeps_the_earlier_one() {
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    let withholding: Behaviour = |source, response| match response {
        Response::Batches { first_height, .. } if first_height.0 > AGGREGATE_HEIGHT => None,
        response => ADVANCING(source, response),
    };
    let offer = source.sync(&storage, &[withholding]).unwrap().unwrap();
    assert_eq!(offer.certificate, source.get_certificate(AGGREGATE_HEIGHT));
    source.check_synced(&storage);
}

#[test]
fn later_pass_installs_no_history_that_mints_a_credit() {
    let source = Source::generate(250, Some(295));
    let (_directory, storage) = open_storage(&source.epochs);
    assert!(matches!(source.sync(&storage, &[ADVANCING]), Err(SyncError::Contradiction(_))));
    source.check_synced(&storage);
}

#[test]
fn false_aggregate_of_the_best_height_is_not_selected() {
    let source = Source::generate(250, None);
    let forging: Behaviour = |_, response| edit_offer(response, |offer| offer.aggregate.clear());
    let (_, aggregate) = source.storage.read_aggregate().unwrap().unwrap();
    for _ in 0..4 {
        let (_directory, storage) = open_storage(&source.epochs);
        let offer = source.sync(&storage, &[forging, forging, HONEST, forging, forging]).unwrap();
        assert_eq!(offer.unwrap().aggregate, aggregate);
    }
}

#[test]
fn batch_with_the_signature_of_another_height_is_not_installed() {
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    let forging: Behaviour = |source, mut response| {
        if let Response::Batches { first_height, batches } = &mut response {
            let mut certificate = source.get_certificate(first_height.0);
            certificate.signature = source.get_certificate(1).signature;
            let forged = encode(&certificate);
            batches[0][..forged.len()].copy_from_slice(&forged);
        }
        Some(response)
    };
    assert!(matches!(source.sync(&storage, &[forging]), Err(SyncError::MissingBatch(_))));
}
