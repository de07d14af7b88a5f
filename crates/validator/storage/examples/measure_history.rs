//! Fills a data directory with the traffic of 400 uneven members, and times their history reads.
//!
//! `cargo run --release -p silverbrook-storage --example measure_history -- DIRECTORY TRANSFERS MEMBER`
//!
//! `MEMBER` is the validator's own: 0 is the largest, and 200 the median one. Its reads are timed before and
//! after its log is built. Each transfer is a call with an idempotency key and a text reference. An
//! existing `DIRECTORY` is read again. The reads are timed twice: alone, and beside a writer that
//! adds 10,000 transfers a second.

use std::collections::BTreeMap;
use std::error::Error;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rand::RngExt;
use rayon::prelude::*;
use silverbrook_api::{Cursor, PaymentQuery, PaymentSearch};
use silverbrook_storage::{
    BalanceAnchor, FeedQuery, LaneQuery, Options, Snapshot, StatementQuery, Storage,
};
use silverbrook_types::*;

const MEMBER_COUNT: u32 = 400;
const ACCOUNT_COUNT: u32 = 2_000_000;
/// With `BATCH_INTERVAL_MS`, 10,000 transfers a second.
const BATCH_TRANSFERS: u64 = 600;
const BATCH_INTERVAL_MS: u64 = 60;
/// Batches for each fsync while the history is filled.
const FILL_GROUP_SIZE: u64 = 500;
const SETTLING_TIME: Duration = Duration::from_secs(2);
const AGE_COUNT: u64 = 13;
const ROOT: GenesisRoot = GenesisRoot([1; 32]);

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

fn main() -> Result<()> {
    let [_, directory, transfer_count, own_member] = &std::env::args().collect::<Vec<_>>()[..]
    else {
        return Err("pass a directory, a number of transfers and the validator's own member".into());
    };
    let last_height = Height(transfer_count.parse::<u64>()? / BATCH_TRANSFERS);
    let (storage, _) = Storage::open(Path::new(directory), ROOT, Options::default())?;
    let create_account =
        |id| Account { owner: MemberIndex((id % MEMBER_COUNT) as u16), balance: Amount(0) };
    let accounts: Vec<_> = (0..ACCOUNT_COUNT).map(create_account).collect();
    let owners = storage.record_owners(&accounts);
    let mut writer = Writer::new(&storage, owners)?;
    report_duration("fill and index", || {
        while storage.get_finalized_height() < last_height {
            writer.append_batches(FILL_GROUP_SIZE)?;
        }
        while search_reference(&storage, 1).is_err() {
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok((storage.get_finalized_height().0 * BATCH_TRANSFERS) as usize)
    })?;
    let usage = storage.get_usage()?;
    let per_transfer = |bytes: u64| bytes as f64 / (last_height.0 * BATCH_TRANSFERS) as f64;
    let (history, index) = (per_transfer(usage.history_bytes), per_transfer(usage.index_bytes));
    println!("bytes per transfer: {history:.1} of history, {index:.1} of index");
    let current = Snapshot {
        height: storage.get_finalized_height(),
        accounts,
        quotas: Vec::new(),
        grants: Default::default(),
    };
    time_past_balances(&storage, &current, "without tables")?;
    report_duration("write the tables of past balances", || {
        let (size, progress) = ((current.height, ACCOUNT_COUNT), |_| ControlFlow::Continue(()));
        storage.maintain_balance_tables(size, || Some(current.clone()), &progress)?;
        println!(
            "bytes per transfer: {:.1} of tables",
            per_transfer(storage.get_usage()?.snapshot_bytes)
        );
        Ok((last_height.0 * BATCH_TRANSFERS) as usize)
    })?;
    let own_member = MemberIndex(own_member.parse()?);
    println!("without an own log:");
    time_chains(&storage, own_member)?;
    storage.start_own_log(own_member)?;
    report_duration("build the own log", || {
        let search = PaymentSearch::default();
        let (start_at, mut previous_bytes) = (Instant::now(), 0);
        // The log is complete once a search succeeds and the directory has stopped growing.
        while start_at.elapsed() < SETTLING_TIME
            || std::mem::replace(&mut previous_bytes, storage.get_usage()?.total_bytes)
                != previous_bytes
            || storage.find_payments(own_member, &search).is_err()
        {
            std::thread::sleep(SETTLING_TIME);
        }
        Ok((last_height.0 * BATCH_TRANSFERS) as usize)
    })?;
    println!("with an own log:");
    time_chains(&storage, own_member)?;
    time_payment_search(&storage, own_member)?;
    time_reads(&storage, &current, last_height)?;

    println!("beside the writer:");
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let load = scope.spawn(|| {
            let mut due_at = Instant::now();
            while !is_done.load(Ordering::Relaxed) {
                writer.append_batches(1)?;
                due_at += Duration::from_millis(BATCH_INTERVAL_MS);
                std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
            }
            Ok(())
        });
        std::thread::sleep(Duration::from_secs(1));
        let result = time_reads(&storage, &current, storage.get_finalized_height());
        is_done.store(true, Ordering::Relaxed);
        result.and(load.join().expect("the writer does not panic"))
    })
}

fn search_reference(storage: &Storage, number: u64) -> Result<usize> {
    let (cursor, reference) = (Cursor::default(), Some(Reference::Text(create_reference(number))));
    let (member, to_height) = (MemberIndex(0), storage.get_finalized_height());
    Ok(storage
        .read_feed(&FeedQuery { member, cursor, to_height, reference, limit: 100 })?
        .entries
        .len())
}

fn time_reads(storage: &Storage, current: &Snapshot, last_height: Height) -> Result<()> {
    report_duration("one balance at the time of height 1", || {
        let to_height = storage.find_height_by_time(BATCH_INTERVAL_MS)?;
        let (account, from_height) = (AccountId(0), to_height.next());
        let query = StatementQuery { account, from_height, to_height, cursor: None, limit: 1 };
        storage
            .read_statement(&query, BalanceAnchor { height: last_height, balance: Amount(0) })?;
        Ok(1)
    })?;
    report_duration("search by reference", || search_reference(storage, 7 * BATCH_TRANSFERS))?;
    for member in [399, 398] {
        time_feed(storage, MemberIndex(member), last_height)?;
    }
    time_past_balances(storage, current, "with tables")
}

fn time_past_balances(storage: &Storage, current: &Snapshot, label: &str) -> Result<()> {
    let mut slowest = Duration::ZERO;
    for height in (0..AGE_COUNT).map(|index| Height(1 + current.height.0 * index / AGE_COUNT)) {
        let (started_at, mut snapshot) = (Instant::now(), current.clone());
        while snapshot.height > height {
            storage.rewind_snapshot(&mut snapshot, height)?;
        }
        slowest = slowest.max(started_at.elapsed());
    }
    println!("all balances {label}: at most {slowest:.2?} at {AGE_COUNT} ages");
    Ok(())
}

fn time_feed(storage: &Storage, member: MemberIndex, last_height: Height) -> Result<()> {
    report_duration(&format!("whole feed of member {member}"), || {
        read_chain(member, last_height, |query| {
            let (page, certificate) = storage.read_transfer_page(query)?;
            let header = certificate.ok_or("the history is empty")?.statement;
            let page: TransferPage = borsh::from_slice(&encode(&page))?;
            page.verify(query.member, query.start, &header)?;
            Ok((page.links.iter().map(|link| link.entries.len()).sum(), header.height))
        })
    })
}

fn time_chains(storage: &Storage, member: MemberIndex) -> Result<()> {
    let last_height = storage.get_finalized_height();
    time_feed(storage, member, last_height)?;
    report_duration(&format!("statement of the busiest account of member {member}"), || {
        let (account, from_height) = (AccountId(member.0.into()), Height(1));
        let (to_height, limit) = (last_height, limits::MAX_PAGE_ENTRIES);
        let mut query = StatementQuery { account, from_height, to_height, cursor: None, limit };
        let mut entry_count = 0;
        loop {
            let page = storage.read_statement(
                &query,
                BalanceAnchor { height: last_height, balance: Amount(0) },
            )?;
            (entry_count, query.cursor) = (entry_count + page.entries.len(), page.next);
            if page.next.is_none() {
                return Ok(entry_count);
            }
        }
    })?;
    report_duration(&format!("all keys of member {member}"), || {
        read_chain(member, last_height, |query| {
            let (page, certificate) = storage.read_key_page(query, Lane::Keys)?;
            let header = certificate.ok_or("the history is empty")?.statement;
            page.verify(query.member, Lane::Keys, query.start, &header)?;
            let requests = page.links.iter().flat_map(|link| &link.entries);
            Ok((requests.map(|request| request.calls.len()).sum(), header.height))
        })
    })
}

fn time_payment_search(storage: &Storage, member: MemberIndex) -> Result<()> {
    for row_count in [2, 500] {
        let queries = (0..row_count).flat_map(|row| {
            let (to, amount) = (draw_account(), Amount(row));
            let reference = format!("invoice-{row}");
            [
                PaymentQuery::Reference { to, reference },
                PaymentQuery::Amount { to, amount, since_ms: 0 },
            ]
        });
        let search = PaymentSearch { queries: queries.collect(), ..PaymentSearch::default() };
        report_duration(&format!("payments that match {row_count} rows"), || {
            Ok(storage.find_payments(member, &search)?.matches.len())
        })?;
    }
    Ok(())
}

/// `read_page` returns a page's entry count and last height.
fn read_chain(
    member: MemberIndex,
    last_height: Height,
    read_page: impl Fn(LaneQuery) -> Result<(usize, Height)>,
) -> Result<usize> {
    let (mut start, mut total_count) = (LaneStart::default(), 0);
    while start.after < last_height {
        let (count, end) = read_page(LaneQuery {
            member,
            start,
            last_height,
            entry_limit: limits::MAX_PAGE_ENTRIES,
        })?;
        (total_count, start.after) = (total_count + count, end);
    }
    Ok(total_count)
}

fn report_duration(name: &str, read: impl FnOnce() -> Result<usize>) -> Result<()> {
    let (started_at, start_bytes) = (Instant::now(), count_read_bytes());
    let entry_count = read()?;
    let (elapsed, byte_count) = (started_at.elapsed(), count_read_bytes() - start_bytes);
    let entry_bytes = byte_count / entry_count.max(1) as u64;
    println!(
        "{name}: {entry_count} entries in {elapsed:.2?}, with {entry_bytes} bytes read for each"
    );
    Ok(())
}

/// What this process has read from files, or 0 on a system other than Linux.
fn count_read_bytes() -> u64 {
    let counters = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counters.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap_or(0)
}

/// Storage checks no signature, proof or state root, so this makes none.
struct Writer<'a> {
    storage: &'a Storage,
    owners: AccountOwners,
    genesis: FinalityCertificate,
    parent: Arc<LaneState>,
}

impl<'a> Writer<'a> {
    fn new(storage: &'a Storage, owners: AccountOwners) -> Result<Self> {
        let member = Member::new(
            "",
            0,
            &ValidatorKeys::from_seed(&[1; 32]),
            &TransferKey::from_seed(&[1; 32]),
        );
        let committee = Committee::new(&GenesisDescriptor::from_members(vec![member]))?;
        let genesis = FinalityCertificate::genesis(&committee).into_inner();
        let mut recent = Vec::new();
        for height in (1..=storage.get_finalized_height().0).rev() {
            if recent.push_mut(storage.read_batch(Height(height))?).checkpoint.is_some() {
                break;
            }
        }
        recent.reverse();
        let header = recent.last().map_or(genesis.statement, |finalized| *finalized.header());
        Ok(Self {
            storage,
            parent: LaneState::recover(header, &recent, &owners)?.into(),
            owners,
            genesis,
        })
    }

    fn append_batches(&mut self, count: u64) -> Result<()> {
        let first_height = self.parent.header.height.next();
        let batches: Vec<_> =
            (0..count).into_par_iter().map(|offset| create_batch(first_height + offset)).collect();
        let records = batches
            .into_iter()
            .map(|batch| self.create_record(batch))
            .collect::<Result<Vec<_>>>()?;
        Ok(self.storage.append(&records)?)
    }

    fn create_record(&mut self, batch: Batch) -> Result<Record> {
        let FinalityHeader { batch_id, batch_digest, state_root, receipt_root, .. } =
            self.genesis.statement;
        let height = self.parent.header.height.next();
        let timestamp_ms = height.0 * BATCH_INTERVAL_MS;
        let outcomes = vec![RowOutcome::Applied; batch.count_operations()];
        let proved = ProvedBatch {
            grant_root: None,
            epoch: Default::default(),
            batch_id,
            round: Round(height.0),
            timestamp_ms,
            batch: &batch,
            batch_digest,
            outcomes: &outcomes,
            state_root,
            receipt_root,
            history_root: None,
        };
        let state = self.parent.derive_next(HeaderVersion::V2, proved, &mut self.owners)?;
        let certificate = Certificate { statement: state.header, ..self.genesis.clone() };
        let batch = FinalizedBatch::new(certificate, batch.into(), outcomes, &self.parent).into();
        let transition = Transition {
            genesis_root: ROOT,
            height,
            previous_root: state_root,
            new_root: state_root,
        };
        let value =
            BatchProof { batch_id, batch_digest, transition, outcomes: vec![], stark: vec![] };
        let proof =
            Signed { value, signer: ValidatorIndex(0), signature: Default::default() }.into();
        self.parent = state.into();
        Ok(Record::Finalized { batch, proof })
    }
}

fn create_reference(number: u64) -> TextReference {
    format!("TRADE-2027-{number:010}").parse().expect("21 characters are a valid reference")
}

fn create_batch(height: Height) -> Batch {
    let mut transfers = BTreeMap::<_, Vec<_>>::new();
    for _ in 0..BATCH_TRANSFERS {
        let (from, to, amount) =
            (draw_account(), draw_account(), Amount(rand::random_range(1..10_000)));
        let member = MemberIndex((from.0 % MEMBER_COUNT) as u16);
        transfers.entry(member).or_default().push(Transfer {
            from,
            to,
            amount,
            ..Transfer::default()
        });
    }
    let (mut references, expiry_ms) = (height.0 * BATCH_TRANSFERS.., height.0 * BATCH_INTERVAL_MS);
    let requests = transfers.into_iter().map(|(member, transfers)| {
        let calls = transfers.into_iter().zip(&mut references).map(|(transfer, reference)| Call {
            key: Some(KeyDigest(rand::random())),
            operations: vec![Operation::Transfer(transfer)],
            references: [(0, create_reference(reference))].into(),
            ..Call::default()
        });
        let key = RequestKey { member, id: RequestId(rand::random()) };
        let request =
            Request::from_calls(key, expiry_ms, Lane::Keys, height, Salt::default(), calls);
        SignedRequest { request, signature: Default::default() }
    });
    Batch::new(requests.collect())
}

/// The shares of members 0 to 398, and of each one's accounts, follow Zipf's law. Member 399 has 1 in 20,000.
fn draw_account() -> AccountId {
    let mut rng = rand::rng();
    let member = match rng.random_ratio(1, 20_000) {
        true => MEMBER_COUNT - 1,
        false => f64::from(MEMBER_COUNT).powf(rng.random()) as u32 - 1,
    };
    let rank = f64::from(ACCOUNT_COUNT / MEMBER_COUNT + 1).powf(rng.random()) as u32 - 1;
    AccountId(member + MEMBER_COUNT * rank)
}
