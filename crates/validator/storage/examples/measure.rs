//! Fills a data directory with Zipf traffic over 2 million accounts, and times each operation.
//!
//! `cargo run --release -p silverbrook-storage --example measure -- DIRECTORY [TRANSFERS]
//! [TRANSFERS_PER_REQUEST]`

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::RngExt;
use silverbrook_api::Cursor;
use silverbrook_storage::*;
use silverbrook_types::*;

const ACCOUNT_COUNT: u32 = 2_000_000;
/// With `BATCH_INTERVAL_MS`, 30,000 transfers a second.
const BATCH_TRANSFERS: u64 = 3_000;
const BATCH_INTERVAL_MS: u64 = 100;
const PROOF_BYTES: usize = 330_000;
const ROOT: GenesisRoot = GenesisRoot([1; 32]);

fn main() -> std::result::Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let directory = Path::new(arguments.get(1).ok_or("pass a new directory")?);
    let transfer_count = arguments.get(2).map_or(Ok(50_000_000), |text| text.parse::<u64>())?;
    let request_length = arguments.get(3).map_or(Ok(100), |text| text.parse::<u64>())?;
    let last_height = transfer_count / BATCH_TRANSFERS;
    Storage::init(directory, ROOT, Default::default())?;
    let (storage, _) = Storage::open(directory, ROOT, Options::default())?;
    let create_account = |id| Account { owner: MemberIndex((id % 400) as u16), balance: Amount(0) };
    storage.record_owners(&(0..ACCOUNT_COUNT).map(create_account).collect::<Vec<_>>());
    fill_storage(&storage, last_height, request_length)?;

    let unknown = RequestKey { member: MemberIndex(0), id: RequestId([255; 16]) };
    while storage.find_request(unknown, 0, |_| true).is_err() {
        std::thread::sleep(Duration::from_millis(100));
    }
    std::thread::sleep(Duration::from_secs(5));
    let usage = storage.get_usage()?;
    let per_transfer = |bytes| bytes as f64 / transfer_count as f64;
    let (history, index) = (per_transfer(usage.history_bytes), per_transfer(usage.index_bytes));
    println!("bytes per transfer: history {history:.1}, index {index:.1}");
    report_thread_times(transfer_count);
    measure_queries(&storage, last_height)?;

    drop(storage);
    let started_at = Instant::now();
    let (_, recovered) = Storage::open(directory, ROOT, Options::default())?;
    let request_count = recovered.state.recent_requests.len();
    println!("open: {:?} with {request_count} recent requests", started_at.elapsed());
    Ok(())
}

fn fill_storage(storage: &Storage, last_height: u64, request_length: u64) -> Result<()> {
    let (mut voting, mut finalizing) = (Vec::new(), Vec::new());
    for height in 1..=last_height {
        let (block, finalized) = create_records(height, request_length);
        voting.push(time_call(|| storage.append(&[block, Record::Safety(Box::default())]))?);
        finalizing.push(time_call(|| storage.append(&[finalized]))?);
        if height % 1000 == 0 {
            let accounts = (0..ACCOUNT_COUNT).map(|_| Account::default());
            storage.write_snapshot(Height(height), &[], accounts, &Default::default())?;
        }
        if height % 100 == 0 {
            storage.write_aggregate(Height(height), &[])?;
        }
    }
    report_durations("append block and safety record", voting);
    report_durations("append batch and proof", finalizing);
    Ok(())
}

fn measure_queries(storage: &Storage, last_height: u64) -> Result<()> {
    let mut rng = rand::rng();
    let anchor = BalanceAnchor { height: Height(last_height), balance: Amount(1 << 62) };
    for rank in [1, 100, 1_000, 10_000, 1_000_000] {
        let durations = (0..100).map(|_| {
            let from_height = Height(rng.random_range(1..=last_height / 2));
            let (account, to_height) = (get_account(rank), anchor.height);
            let query =
                StatementQuery { account, from_height, to_height, cursor: None, limit: 1000 };
            time_call(|| storage.read_statement(&query, anchor))
        });
        let name = format!("statement page, account of rank {rank}");
        report_durations(&name, durations.collect::<Result<_>>()?);
    }
    let durations = (0..100).map(|member| {
        let cursor = Cursor { height: Height(rng.random_range(1..=last_height)), index: 0 };
        let (member, to_height) = (MemberIndex(member), anchor.height);
        let query = FeedQuery { member, cursor, to_height, reference: None, limit: 1000 };
        time_call(|| storage.read_feed(&query))
    });
    report_durations("feed page", durations.collect::<Result<_>>()?);
    let window_ms = (last_height * BATCH_INTERVAL_MS).saturating_sub(limits::MAX_EXPIRY_MS);
    for (name, request_index, since_ms) in
        [("find stored request", 0, 0), ("find new request in the window", u32::MAX, window_ms)]
    {
        let durations = (0..1000).map(|_| {
            let key = get_request_key(rng.random_range(1..=last_height), request_index.into());
            time_call(|| storage.find_request(key, since_ms, |_| true))
        });
        report_durations(name, durations.collect::<Result<_>>()?);
    }
    Ok(())
}

fn create_records(height: u64, request_length: u64) -> (Record, Record) {
    let mut rng = rand::rng();
    let (timestamp_ms, round) = (height * BATCH_INTERVAL_MS, Round(height));
    let requests = (0..BATCH_TRANSFERS / request_length).map(|request_index| {
        let operations = (0..request_length).map(|index| {
            // A log-uniform rank follows Zipf's law with exponent 1.
            let [from, to] =
                [(); 2].map(|()| get_account(f64::from(ACCOUNT_COUNT).powf(rng.random()) as u64));
            let reference = height * BATCH_TRANSFERS + request_index * request_length + index;
            let amount = Amount(rng.random_range(1..10_000));
            Operation::Transfer(Transfer { from, to, amount, reference, linked: false })
        });
        let (key, expiry_ms) = (get_request_key(height, request_index), timestamp_ms + 60_000);
        let request = Request::new(key, expiry_ms, operations.collect());
        SignedRequest { request, signature: Default::default() }
    });
    let batch = Arc::new(Batch::new(requests.collect()));
    let outcomes = vec![RowOutcome::Applied; batch.count_operations()];
    let (height, batch_id, digest, root) =
        (Height(height), BatchId::default(), Digest::default(), StateRoot::default());
    let parent = BatchRef { height: height.previous(), id: batch_id };
    let ordered = Arc::new(ChainBatch::new(parent, timestamp_ms, batch.clone()));
    let certificate = certify(FinalityHeader {
        grant_root: None,
        height,
        parent: digest,
        batch_id,
        round,
        batch_digest: digest,
        timestamp_ms,
        state_root: root,
        receipt_root: digest,
        lanes: None,
        epoch: Default::default(),
        is_seal: false,
        history_root: None,
    });
    let proof = Arc::new(sign(BatchProof {
        batch_id,
        batch_digest: digest,
        transition: Transition { genesis_root: ROOT, height, previous_root: root, new_root: root },
        outcomes: outcomes.clone(),
        stark: vec![1; PROOF_BYTES],
    }));
    let batch =
        Arc::new(FinalizedBatch { certificate, batch, outcomes, checkpoint: None, history: None });
    (Record::Batch(ordered), Record::Finalized { batch, proof })
}

/// Storage checks no signature, so the benchmark makes none.
fn sign<T>(value: T) -> Signed<T> {
    Signed { value, signer: ValidatorIndex(0), signature: Default::default() }
}

fn certify<T>(statement: T) -> Certificate<T> {
    let signers = (133..400).map(ValidatorIndex).collect();
    Certificate { statement, signers, signature: Default::default() }
}

/// Spreads the busy accounts over all ids.
fn get_account(rank: u64) -> AccountId {
    AccountId((rank * 1_000_003 % u64::from(ACCOUNT_COUNT)) as u32)
}

fn get_request_key(height: u64, request_index: u64) -> RequestKey {
    let id = RequestId((u128::from(height) << 64 | u128::from(request_index)).to_le_bytes());
    RequestKey { member: MemberIndex((request_index % 400) as u16), id }
}

fn time_call<T>(call: impl FnOnce() -> Result<T>) -> Result<Duration> {
    let started_at = Instant::now();
    call().map(|_| started_at.elapsed())
}

fn report_durations(name: &str, mut durations: Vec<Duration>) {
    durations.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
}

/// Prints the CPU time of the background threads, where `/proc` has it.
fn report_thread_times(transfer_count: u64) {
    for task in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let nanoseconds =
            read("schedstat").split(' ').next().and_then(|text| text.parse::<u64>().ok());
        if let Some(nanoseconds) = nanoseconds.filter(|_| read("comm").starts_with("storage-")) {
            println!("{}: {} ns per transfer", read("comm").trim(), nanoseconds / transfer_count);
        }
    }
}
