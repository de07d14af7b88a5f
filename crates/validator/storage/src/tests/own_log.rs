//! The own log of member 0, compared with the ledger's batches.

use std::ops::ControlFlow;
use std::path::Path;

use itertools::{Itertools, iproduct};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_api::{Cursor, MAX_MATCHES_PER_QUERY, PaymentQuery, PaymentSearch};
use silverbrook_types::*;
use tempfile::TempDir;

use super::backups::update_backup;
use super::fixture::*;
use super::lanes::read_chain;
use super::queries::{check_statement, create_query};
use super::validator::{PRUNE_ALL, Validator};
use crate::own_log::OWN_LOG_NAME;
use crate::*;

const MEMBER: MemberIndex = MemberIndex(0);
const CHAINS: [Option<Lane>; 3] = [None, Some(Lane::Keys), Some(Lane::Rows)];

fn list_feed(
    ledger: &Ledger,
    member: MemberIndex,
    last_height: Height,
) -> Vec<(Height, FeedTransfer)> {
    let owners = ledger.states[0].iter().map(|account| account.owner).collect();
    let batches = ledger.batches[..last_height.0 as usize].iter();
    let links = batches.map(|batch| (batch.header().height, batch.collect_feed(member, &owners)));
    links
        .flat_map(|(height, entries)| entries.unwrap().into_iter().map(move |it| (height, it)))
        .collect()
}

fn read_whole_feed(
    storage: &Storage,
    reference: Option<Reference>,
) -> Result<Vec<(Height, FeedTransfer)>> {
    let (cursor, to_height) = (Cursor::default(), storage.get_finalized_height());
    let mut query = FeedQuery { member: MEMBER, cursor, to_height, reference, limit: 70 };
    let mut entries = Vec::new();
    while query.cursor.height <= to_height {
        let page = storage.read_feed(&query)?;
        entries.extend(page.entries.into_iter().map(|entry| (entry.height, entry.transfer)));
        query.cursor = page.next;
    }
    Ok(entries)
}

/// Checks every read of the member's history, from its start and from within.
#[track_caller]
pub fn check_own_history(ledger: &Ledger, storage: &Storage) {
    finish_maintenance(storage);
    let last_height = storage.get_finalized_height();
    let feed = list_feed(ledger, MEMBER, last_height);
    assert_eq!(read_whole_feed(storage, None).unwrap(), feed);
    let reference: Reference = "RE-0".parse().unwrap();
    let selected = feed.iter().filter(|(_, transfer)| transfer.get_reference() == reference);
    assert_eq!(
        read_whole_feed(storage, Some(reference.clone())).unwrap(),
        selected.cloned().collect_vec()
    );
    let key_heights = (FIRST_LANE_HEIGHT..=last_height.0).filter(|height| height % 7 != 0);
    for (lane, after) in iproduct!(CHAINS, [0, 3, 11, last_height.0 / 2]) {
        let heights = match lane {
            None => feed.iter().map(|(height, _)| height.0).dedup().collect_vec(),
            Some(Lane::Keys) => key_heights.clone().collect(),
            Some(Lane::Rows) => Vec::new(),
        };
        let expected =
            heights.into_iter().filter(|&it| it > after && it >= FIRST_LANE_HEIGHT).collect_vec();
        let since_ms =
            if after == 0 { 1 } else { ledger.get_batch(after).header().timestamp_ms + 1 };
        for start in [(after, 0), (0, since_ms)] {
            assert_eq!(
                read_chain(ledger, storage, (0, lane), start).unwrap(),
                expected,
                "{lane:?} {start:?}"
            );
        }
    }
    check_search(ledger, storage, MEMBER);
}

/// Searches for every payment of `member`, and compares each result with a scan of the feed.
fn check_search(ledger: &Ledger, storage: &Storage, member: MemberIndex) {
    let is_row = |height: Height| {
        member.0 == 1 && (FIRST_LANE_HEIGHT..=LAST_ROWS_HEIGHT).contains(&height.0)
    };
    let has_key = |height: Height| member.0 == 0 && height.0 >= FIRST_LANE_HEIGHT;
    let feed = list_feed(ledger, member, storage.get_finalized_height());
    let is_payment = |(height, entry): &&(Height, FeedTransfer)| {
        entry.request.member == member && entry.outcome == Outcome::Applied && !is_row(*height)
    };
    for (index, (height, entry)) in feed.iter().enumerate().step_by(feed.len() / 40 + 1) {
        let Transfer { to, amount, .. } = entry.transfer;
        let (reference, after) = (entry.get_reference(), Height(height.0 * (index as u64 % 2) / 2));
        let since_ms = ledger.get_batch(height.0.div_ceil(2)).header().timestamp_ms;
        for query in [
            PaymentQuery::Reference { to, reference: reference.to_string() },
            PaymentQuery::NormalizedReference { to, reference: reference.to_string() },
            PaymentQuery::Amount { to, amount, since_ms },
            PaymentQuery::KeylessAmount { to, amount, since_ms },
        ] {
            let matching = feed.iter().filter(is_payment).filter(|(other_height, other)| {
                let is_equal = match query {
                    PaymentQuery::Reference { .. } | PaymentQuery::NormalizedReference { .. } => {
                        other.get_reference() == reference
                    }
                    PaymentQuery::KeylessAmount { .. } if has_key(*other_height) => false,
                    PaymentQuery::Amount { .. } | PaymentQuery::KeylessAmount { .. } => {
                        other.transfer.amount == amount && other_height.0 >= height.0.div_ceil(2)
                    }
                };
                is_equal && other.transfer.to == to && *other_height > after
            });
            let expected = [false, true].into_iter().flat_map(|is_keyed| {
                let class =
                    matching.clone().filter(move |(height, _)| has_key(*height) == is_keyed);
                class
                    .tail(MAX_MATCHES_PER_QUERY)
                    .map(move |(height, entry)| (*height, is_keyed, entry.clone()))
            });
            let search =
                PaymentSearch { after, min_height: Height(0), queries: vec![query.clone()] };
            let found = storage.find_payments(member, &search).unwrap();
            assert_eq!((found.height, found.gap), (storage.get_finalized_height(), None));
            let actual = found.matches.into_iter().map(|it| (it.height, it.has_key, it.transfer));
            assert_eq!(actual.collect_vec(), expected.collect_vec(), "{query:?}");
        }
    }
}

pub fn open_with_log(ledger: &Ledger, directory: &Path) -> Storage {
    let (storage, _) = ledger.open(directory);
    storage.start_own_log(MEMBER).unwrap();
    storage
}

pub fn create_pruned_validator(ledger: &Ledger, end: u64) -> Validator<'_> {
    let validator = Validator::new(ledger, 1..end, end - 5);
    validator.storage.start_own_log(MEMBER).unwrap();
    assert!(validator.archive_and_prune(PRUNE_ALL).first_height > Height(20));
    finish_maintenance(&validator.storage);
    validator
}

#[test]
fn own_history_is_complete_after_any_prunes_and_starts() {
    let ledger = Ledger::generate(150, 40);
    for seed in 0..12 {
        let (mut rng, mut validator) =
            (StdRng::seed_from_u64(seed), Validator::new(&ledger, 1..2, 1));
        let mut height = 1;
        while height < 120 {
            // An earlier release, or a crash, leaves heights without pages.
            if rng.random_bool(0.7) {
                validator.storage.start_own_log(MEMBER).unwrap();
            }
            let last_height = height + rng.random_range(1..30);
            ledger.finalize(&validator.storage, height + 1..=last_height);
            height = last_height;
            if rng.random() {
                finish_maintenance(&validator.storage);
            }
            validator.write_checkpoint(height);
            validator.archive_and_prune(PRUNE_ALL);
            if rng.random() {
                validator = validator.reopen();
            }
        }
        validator.storage.start_own_log(MEMBER).unwrap();
        check_own_history(&ledger, &validator.storage);
        let other = read_chain(&ledger, &validator.storage, (2, None), (0, 0));
        assert!(
            matches!(other, Err(StorageError::LanePruned { .. })),
            "nothing was pruned: {other:?}"
        );
    }
}

#[test]
fn search_omits_rows_and_serves_only_the_own_member() {
    let ledger = Ledger::generate(700, 6);
    let validator = Validator::new(&ledger, 1..701, 1);
    validator.storage.start_own_log(MemberIndex(1)).unwrap();
    finish_maintenance(&validator.storage);
    check_search(&ledger, &validator.storage, MemberIndex(1));
    let result = validator.storage.find_payments(MEMBER, &PaymentSearch::default());
    assert!(matches!(result, Err(StorageError::InvalidQuery(_))), "{result:?}");
}

#[test]
fn request_with_a_row_guard_is_in_both_lanes_of_a_salted_batch_and_is_still_searched() {
    let ledger = Ledger::generate_with_row_guards(60, 6);
    for validator in [Validator::new(&ledger, 1..61, 1), create_pruned_validator(&ledger, 61)] {
        validator.storage.start_own_log(MEMBER).unwrap();
        finish_maintenance(&validator.storage);
        let read_lane = |lane| read_chain(&ledger, &validator.storage, (0, Some(lane)), (0, 0));
        let key_heights = (FIRST_LANE_HEIGHT..=60).filter(|height| height % 7 != 0);
        assert_eq!(read_lane(Lane::Keys).unwrap(), key_heights.clone().collect_vec());
        assert_eq!(
            read_lane(Lane::Rows).unwrap(),
            key_heights.filter(|height| height % 6 == 0).collect_vec()
        );
        check_search(&ledger, &validator.storage, MEMBER);
    }
}

#[test]
fn directory_without_a_known_member_is_not_pruned() {
    let ledger = Ledger::generate(60, 3);
    let validator = Validator::new(&ledger, 1..61, 55);
    std::fs::remove_file(validator.directory.path().join("own-member")).unwrap();
    let summary = validator.archive_and_prune(PRUNE_ALL);
    assert_eq!((summary.first_height, summary.limited_by), (Height(1), PruneLimit::OwnLog));
}

#[test]
fn wiped_validator_refuses_pruned_heights_until_they_are_refilled() {
    let ledger = Ledger::generate(60, 3);
    let (source, wiped) =
        (create_pruned_validator(&ledger, 61), Validator::new(&ledger, 40..61, 55));
    wiped.storage.mark_gaps_pruned(Height(40)).unwrap();
    wiped.storage.start_own_log(MEMBER).unwrap();
    finish_maintenance(&wiped.storage);
    let result = read_chain(&ledger, &wiped.storage, (0, Some(Lane::Keys)), (0, 0));
    assert!(matches!(result, Err(StorageError::LanePruned { .. })), "{result:?}");
    assert_eq!(wiped.storage.find_feed_start(MEMBER), Some(Height(40)));
    let found = wiped.storage.find_payments(MEMBER, &PaymentSearch::default()).unwrap();
    assert_eq!(found.gap, Some((Height(39), ledger.get_batch(40).header().timestamp_ms)));

    let refill = |archives: &TempDir| {
        refill_own_log(wiped.directory.path(), &ledger.epochs, archives.path(), IGNORE_PROGRESS)
    };
    assert!(matches!(refill(&wiped.archives), Err(StorageError::IncompleteOwnLog { .. })));
    assert_eq!(refill(&source.archives).unwrap().refilled_heights, 43);
    check_own_history(&ledger, &wiped.storage);
}

#[test]
fn damaged_page_is_refused_until_an_archive_restores_it() {
    let ledger = Ledger::generate(60, 3);
    for percent in (0..100).step_by(7) {
        let validator = Validator::new(&ledger, 1..61, 55);
        validator.archive_and_prune(PRUNE_ALL);
        let directory = validator.directory.path().join(OWN_LOG_NAME);
        edit_file(&directory.join(&list_files(&directory)[0]), |bytes| {
            let offset = bytes.len() * percent / 100;
            bytes[offset] ^= 1;
        });
        validator.storage.start_own_log(MEMBER).unwrap();
        validator.storage.scan_own_log(|_| ControlFlow::Continue(())).unwrap();
        finish_maintenance(&validator.storage);
        assert!(read_whole_feed(&validator.storage, None).is_err(), "{percent}");
        assert!(validator.storage.find_feed_start(MEMBER).is_some());
        validator.archive_and_prune(PRUNE_ALL);
        check_own_history(&ledger, &validator.storage);
    }
}

#[test]
fn restored_backup_has_the_pruned_own_history() {
    let ledger = Ledger::generate(60, 3);
    let (source, [backup, restored]) =
        (create_pruned_validator(&ledger, 61), [(); 2].map(|()| TempDir::new().unwrap()));
    update_backup(&ledger, &source, backup.path()).unwrap();
    restore_backup(backup.path(), &ledger.epochs, restored.path()).unwrap();
    check_own_history(&ledger, &open_with_log(&ledger, restored.path()));
}

/// Flips a bit at `percent` of the length of the first sealed segment in `root`.
pub fn damage_first_segment(root: &Path, percent: usize) {
    let directory = root.join(OWN_LOG_NAME);
    let mut names = list_files(&directory).into_iter();
    let name = names.find(|name| name.extension().is_some_and(|it| it == "member-0")).unwrap();
    edit_file(&directory.join(name), |bytes| {
        let offset = bytes.len() * percent / 100;
        bytes[offset] ^= 1;
    });
}

#[test]
fn update_repairs_a_damaged_page_that_no_manifest_lists() {
    let ledger = Ledger::generate(60, 3);
    let (source, [backup, restored]) =
        (create_pruned_validator(&ledger, 61), [(); 2].map(|()| TempDir::new().unwrap()));
    update_backup(&ledger, &source, backup.path()).unwrap();
    std::fs::remove_file(backup.path().join("manifest")).unwrap();
    damage_first_segment(backup.path(), 20);
    update_backup(&ledger, &source, backup.path()).unwrap();
    restore_backup(backup.path(), &ledger.epochs, restored.path()).unwrap();
    check_own_history(&ledger, &open_with_log(&ledger, restored.path()));
}

#[test]
fn update_fails_and_keeps_a_damaged_segment_if_that_of_the_validator_is_damaged_too() {
    let ledger = Ledger::generate(60, 3);
    for has_manifest in [true, false] {
        let (source, backup) = (create_pruned_validator(&ledger, 61), TempDir::new().unwrap());
        update_backup(&ledger, &source, backup.path()).unwrap();
        if !has_manifest {
            std::fs::remove_file(backup.path().join("manifest")).unwrap();
        }
        damage_first_segment(backup.path(), 20);
        damage_first_segment(source.directory.path(), 70);
        let directory = backup.path().join(OWN_LOG_NAME);
        let path = directory.join(&list_files(&directory)[0]);
        let expected_bytes = std::fs::read(&path).unwrap();
        for _ in 0..2 {
            let message = update_backup(&ledger, &source, backup.path()).unwrap_err().to_string();
            assert!(message.contains(".member-0 is damaged"), "{message}");
            assert!(verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).is_err());
            assert_eq!(std::fs::read(&path).unwrap(), expected_bytes);
        }
    }
}

#[test]
fn backup_that_lacks_a_damaged_page_of_pruned_heights_fails_until_a_refill() {
    let ledger = Ledger::generate(60, 3);
    let [earlier, backup, restored] = [(); 3].map(|()| TempDir::new().unwrap());
    let source = Validator::new(&ledger, 1..61, 55);
    source.archive_and_prune(PRUNE_ALL);
    update_backup(&ledger, &source, earlier.path()).unwrap();
    damage_first_segment(source.directory.path(), 20);
    let expect_failure = || {
        let message = update_backup(&ledger, &source, backup.path()).unwrap_err().to_string();
        assert!(message.contains("run `history refill`"), "{message}");
        update_backup(&ledger, &source, earlier.path()).unwrap();
    };
    expect_failure();
    // The scan replaces the segment with its intact pages.
    source.storage.start_own_log(MEMBER).unwrap();
    source.storage.scan_own_log(|_| ControlFlow::Continue(())).unwrap();
    expect_failure();

    refill_own_log(
        source.directory.path(),
        &ledger.epochs,
        source.archives.path(),
        IGNORE_PROGRESS,
    )
    .unwrap();
    update_backup(&ledger, &source, backup.path()).unwrap();
    restore_backup(backup.path(), &ledger.epochs, restored.path()).unwrap();
    check_own_history(&ledger, &open_with_log(&ledger, restored.path()));
}

#[test]
fn backup_that_lacks_pruned_own_heights_fails_verification() {
    let ledger = Ledger::generate(60, 3);
    let (source, backup) = (create_pruned_validator(&ledger, 61), TempDir::new().unwrap());
    damage_first_segment(source.directory.path(), 20);
    update_backup(&ledger, &source, backup.path()).unwrap_err();
    assert!(verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).is_err());
}

/// Salvages and refills the own log of `source`, as its scan and `history refill` do.
fn repair_own_log(ledger: &Ledger, source: &Validator) {
    source.storage.scan_own_log(|_| ControlFlow::Continue(())).unwrap();
    refill_own_log(
        source.directory.path(),
        &ledger.epochs,
        source.archives.path(),
        IGNORE_PROGRESS,
    )
    .unwrap();
}

#[test]
fn refill_repairs_a_backup_with_adjacent_damaged_segments() {
    let ledger = Ledger::generate(120, 3);
    let (source, backup) = (create_pruned_validator(&ledger, 61), TempDir::new().unwrap());
    ledger.finalize(&source.storage, 61..=120);
    source.write_checkpoint(115);
    source.archive_and_prune(PRUNE_ALL);
    finish_maintenance(&source.storage);
    update_backup(&ledger, &source, backup.path()).unwrap();
    for root in [source.directory.path(), backup.path()] {
        let directory = root.join(OWN_LOG_NAME);
        let mut names = list_files(&directory);
        names.retain(|name| name.extension().is_some_and(|it| it == "member-0"));
        assert!(names.len() > 1, "{names:?}");
        for name in names {
            edit_file(&directory.join(name), |bytes| bytes.truncate(10));
        }
    }
    repair_own_log(&ledger, &source);
    update_backup(&ledger, &source, backup.path()).unwrap();
}

#[test]
fn damaged_segment_of_another_member_fails_no_backup_after_a_refill() {
    let ledger = Ledger::generate(60, 3);
    let (source, backup) = (create_pruned_validator(&ledger, 61), TempDir::new().unwrap());
    let directory = source.directory.path().join(OWN_LOG_NAME);
    let path = directory.join(&list_files(&directory)[0]).with_extension("member-1");
    std::fs::write(path, "damaged").unwrap();
    repair_own_log(&ledger, &source);
    update_backup(&ledger, &source, backup.path()).unwrap();
}

#[test]
fn restart_discards_only_the_later_pages() {
    let ledger = Ledger::generate(60, 3);
    let validator = Validator::new(&ledger, 1..61, 45);
    validator.storage.start_own_log(MEMBER).unwrap();
    finish_maintenance(&validator.storage);
    // The stop seals one page, which holds both pruned and discarded heights.
    let validator = validator.reopen();
    assert!(validator.archive_and_prune(PRUNE_ALL).first_height > Height(20));
    let Validator { storage, directory, .. } = validator;
    drop(storage);
    let locked = LockedDirectory::open(directory.path(), ledger.get_root()).unwrap();
    locked.move_discarded_data(Epoch(0), Height(50), Digest::default()).unwrap();
    drop(locked);
    assert_eq!(
        crate::restart::find_highest_stored_height(&crate::disk::Directory::new(
            directory.path(),
            ledger.get_root()
        ))
        .unwrap(),
        Height(50)
    );
    let storage = open_with_log(&ledger, directory.path());
    assert_eq!(storage.get_finalized_height(), Height(50));
    check_own_history(&ledger, &storage);
}

#[test]
fn statement_of_an_own_account_needs_no_batch() {
    let ledger = Ledger::generate_with_owner_check(600, 8);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    storage.start_own_log(MEMBER).unwrap();
    ledger.finalize(&storage, 1..=600);
    finish_maintenance(&storage);
    let accounts =
        (0..ledger.states[0].len() as u32).filter(|&id| get_owner(AccountId(id)) == MEMBER);
    let check_all = || {
        for (account, (first, limit)) in iproduct!(accounts.clone(), [(1, 1), (7, 40), (0, 1000)]) {
            check_statement(&ledger, &storage, create_query(account, first, 600, limit)).unwrap();
        }
    };
    check_all();
    storage.store.history.log.exclude_heights(1..600);
    check_all();
    assert!(check_statement(&ledger, &storage, create_query(1, 1, 600, 40)).is_err());
}
