//! Fills a data directory with the traffic of 400 uneven members, and times their history reads.
//!
//! `cargo run --release -p silverbrook-storage --example measure_lanes -- DIRECTORY TRANSFERS`
//!
//! Each transfer of the largest member, about a ninth of all, is a call with an idempotency key. An
//! existing `DIRECTORY` is read again.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::RngExt;
use silverbrook_api::Cursor;
use silverbrook_storage::{FeedQuery, LaneQuery, Options, Snapshot, Storage};
use silverbrook_types::*;

const MEMBER_COUNT: u32 = 400;
const ACCOUNT_COUNT: u32 = 2_000_000;
/// With `BATCH_INTERVAL_MS`, 30,000 transfers a second.
const BATCH_TRANSFERS: u64 = 3_000;
const BATCH_INTERVAL_MS: u64 = 100;
const ROOT: GenesisRoot = GenesisRoot([1; 32]);

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let [_, directory, transfer_count] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("pass a directory and a number of transfers".into());
    };
    let last_height = Height(transfer_count.parse::<u64>()? / BATCH_TRANSFERS);
    let (storage, _) = Storage::open(Path::new(directory), ROOT, Options::default())?;
    let create_account =
        |id| Account { owner: MemberIndex((id % MEMBER_COUNT) as u16), balance: Amount(0) };
    let accounts: Vec<_> = (0..ACCOUNT_COUNT).map(create_account).collect();
    let owners = storage.record_owners(&accounts);
    if storage.get_finalized_height() == Height(0) {
        fill_storage(&storage, owners, last_height)?;
    }
    let search = |number| {
        let (cursor, reference) = (Cursor::default(), Some(Reference::Number(number)));
        let (member, to_height) = (MemberIndex(0), last_height);
        storage.read_feed(&FeedQuery { member, cursor, to_height, reference, limit: 100 })
    };
    while search(1).is_err() {
        std::thread::sleep(Duration::from_millis(100));
    }

    report_duration("search by reference", || Ok(search(7 * BATCH_TRANSFERS)?.entries.len()))?;
    report_duration("all keys of member 0", || {
        read_chain(0, last_height, |query| {
            let (page, end) = storage.read_key_page(query, Lane::Keys)?;
            let page: KeyPage = borsh::from_slice(&encode(&page))?;
            let header = storage.read_certificate(end)?.statement;
            page.verify(query.member, Lane::Keys, query.start, &header)?;
            let requests = page.links.iter().flat_map(|link| &link.entries);
            Ok((requests.map(|request| request.calls.len()).sum(), end))
        })
    })?;
    for member in [399, 398, 0] {
        report_duration(&format!("whole feed of member {member}"), || {
            read_chain(member, last_height, |query| {
                let (page, end) = storage.read_transfer_page(query)?;
                let page: TransferPage = borsh::from_slice(&encode(&page))?;
                page.verify(query.member, query.start, &storage.read_certificate(end)?.statement)?;
                Ok((page.links.iter().map(|link| link.entries.len()).sum(), end))
            })
        })?;
    }
    report_duration("all balances at height 0", || {
        let mut snapshot = Snapshot { height: last_height, accounts, quotas: Vec::new() };
        while snapshot.height > Height(0) {
            storage.rewind_snapshot(&mut snapshot, Height(0))?;
        }
        Ok(snapshot.accounts.len())
    })
}

/// `read_page` returns a page's entry count and last height.
fn read_chain(
    member: u16,
    last_height: Height,
    read_page: impl Fn(LaneQuery) -> Result<(usize, Height)>,
) -> Result<usize> {
    let (member, mut start, mut total_count) = (MemberIndex(member), LaneStart::default(), 0);
    while start.after < last_height {
        let (count, end) =
            read_page(LaneQuery { member, start, last_height, entry_limit: usize::MAX })?;
        (total_count, start.after) = (total_count + count, end);
    }
    Ok(total_count)
}

fn report_duration(name: &str, read: impl FnOnce() -> Result<usize>) -> Result<()> {
    let started_at = Instant::now();
    let entry_count = read()?;
    println!("{name}: {entry_count} entries in {:.2?}", started_at.elapsed());
    Ok(())
}

/// Storage checks no signature, proof or state root, so this makes none.
fn fill_storage(storage: &Storage, mut owners: AccountOwners, last_height: Height) -> Result<()> {
    let member =
        Member::new("", 0, &ValidatorKeys::from_seed(&[1; 32]), &TransferKey::from_seed(&[1; 32]));
    let committee = Committee::new(&GenesisDescriptor::from_members(vec![member]))?;
    let genesis = FinalityCertificate::genesis(&committee).into_inner();
    let FinalityHeader { batch_id, batch_digest, state_root, receipt_root, .. } = genesis.statement;
    let mut parent = Arc::new(LaneState::recover(genesis.statement, &[], &owners)?);
    let mut header_time = Duration::ZERO;
    for height in (1..=last_height.0).map(Height) {
        let (batch, timestamp_ms) = (create_batch(height), height.0 * BATCH_INTERVAL_MS);
        let outcomes = vec![Outcome::Applied; batch.count_operations()];
        let proved = ProvedBatch {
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
        let started_at = Instant::now();
        let state = parent.derive_next(HeaderVersion::V2, proved, &mut owners)?;
        header_time += started_at.elapsed();
        let certificate = Certificate { statement: state.header, ..genesis.clone() };
        let batch = FinalizedBatch::new(certificate, batch.into(), outcomes, &parent).into();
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
        storage.append(&[Record::Finalized { batch, proof }])?;
        parent = Arc::new(state);
    }
    println!("header and lane table: {:.2?} a batch", header_time / last_height.0 as u32);
    Ok(())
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
            operations: vec![Operation::Transfer(Transfer { reference, ..transfer })],
            ..Call::default()
        });
        let key = RequestKey { member, id: RequestId(rand::random()) };
        let mut request =
            Request::from_calls(key, expiry_ms, Lane::Keys, height, Salt::default(), calls);
        request.extension.take_if(|_| member != MemberIndex(0));
        SignedRequest { request, signature: Default::default() }
    });
    Batch::new(requests.collect())
}

/// The shares of members 0 to 398 follow Zipf's law. Member 399 has 1 in 20,000.
fn draw_account() -> AccountId {
    let mut rng = rand::rng();
    let member = match rng.random_ratio(1, 20_000) {
        true => MEMBER_COUNT - 1,
        false => f64::from(MEMBER_COUNT).powf(rng.random()) as u32 - 1,
    };
    AccountId(member + MEMBER_COUNT * rng.random_range(0..ACCOUNT_COUNT / MEMBER_COUNT))
}
