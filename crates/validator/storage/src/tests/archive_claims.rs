//! An archivist claims only what it has verified, and others prune only what is claimed.

use std::cell::Cell;
use std::ops::ControlFlow;

use silverbrook_types::{Height, MemberIndex};

use super::fixture::{IGNORE_PROGRESS, Ledger, edit_file, finish_maintenance};
use super::validator::{PRUNE_ALL, Validator};
use crate::*;

#[test]
fn claim_ends_before_the_first_archive_that_is_absent_or_unverified() {
    let ledger = Ledger::generate(90, 4);
    let validator = Validator::new(&ledger, 1..91, 90);
    let (data, archives) = (validator.directory.path(), validator.archives.path());
    let get_path = |first: u64| archives.join(format!("{first}.archive"));
    let export = |first: u64| {
        let heights = (Some(Height(first)), Some(Height(first + 29)));
        export_archive(data, &ledger.epochs, heights, &get_path(first), IGNORE_PROGRESS).unwrap();
    };
    let find_height = || {
        let claim = extend_archive_claim(archives, &ledger.epochs, IGNORE_PROGRESS)?;
        assert!(claim.height == Height(0) || validator.storage.is_claim_of_history(claim));
        Ok::<_, StorageError>(claim.height.0)
    };
    for (first, expected) in [(61, 0), (1, 30)] {
        export(first);
        assert_eq!(find_height().unwrap(), expected);
    }
    export(31);
    let flip_last_bit = || edit_file(&get_path(61), |bytes| *bytes.last_mut().unwrap() ^= 1);
    flip_last_bit();
    assert!(find_height().is_err());
    flip_last_bit();
    assert_eq!(find_height().unwrap(), 90);
    std::fs::remove_file(get_path(31)).unwrap();
    assert_eq!(find_height().unwrap(), 30);
}

#[test]
fn validator_without_archives_prunes_only_attested_heights_and_keeps_its_own_feed() {
    let ledger = Ledger::generate(200, 4);
    let validator = Validator::new(&ledger, 1..201, 200);
    let (storage, member) = (&validator.storage, MemberIndex(0));
    storage.start_own_log(member).unwrap();
    let (cursor, to_height) = (Default::default(), Height(200));
    let query = FeedQuery { member, cursor, to_height, reference: None, limit: 1000 };
    finish_maintenance(storage);
    let expected = storage.read_feed(&query).unwrap();
    for attested in [0, 50, 120].map(Height) {
        let data = validator.directory.path();
        let summary = prune_history(
            data,
            &ledger.epochs,
            Copies::Attested(attested),
            PRUNE_ALL,
            IGNORE_PROGRESS,
        )
        .unwrap();
        assert_eq!(
            (summary.first_height, summary.limited_by),
            (attested.next(), PruneLimit::Archive)
        );
    }
    let validator = validator.reopen();
    validator.storage.start_own_log(member).unwrap();
    finish_maintenance(&validator.storage);
    assert!(validator.storage.read_batch(Height(120)).is_err());
    assert_eq!(validator.storage.read_feed(&query).unwrap(), expected);
}

#[test]
fn claim_does_not_cover_a_file_that_was_copied_or_changed_after_its_verification() {
    let ledger = Ledger::generate(60, 4);
    let validator = Validator::new(&ledger, 1..61, 60);
    let (data, original) = (validator.directory.path(), validator.archives.path());
    for first in [1, 31] {
        let heights = (Some(Height(first)), Some(Height(first + 29)));
        let path = original.join(format!("{first}.archive"));
        export_archive(data, &ledger.epochs, heights, &path, IGNORE_PROGRESS).unwrap();
    }
    let read_count = Cell::new(0);
    let count_read = |_| {
        read_count.set(read_count.get() + 1);
        ControlFlow::Continue(())
    };
    let find_height =
        |path| extend_archive_claim(path, &ledger.epochs, &count_read).map(|claim| claim.height.0);
    for expected_count in [60, 0] {
        assert_eq!((find_height(original).unwrap(), read_count.take()), (60, expected_count));
    }

    let copy = tempfile::tempdir().unwrap();
    for entry in std::fs::read_dir(original).unwrap().flatten() {
        std::fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    edit_file(&copy.path().join("1.archive"), |bytes| bytes.truncate(bytes.len() / 2));
    assert!(find_height(copy.path()).is_err());
    let flip_last_bit =
        || edit_file(&original.join("31.archive"), |bytes| *bytes.last_mut().unwrap() ^= 1);
    flip_last_bit();
    assert!(find_height(original).is_err());
    flip_last_bit();
    read_count.take();
    assert_eq!((find_height(original).unwrap(), read_count.take()), (60, 30));
}

#[test]
fn wiped_validator_prunes_nothing_until_its_backfill_has_completed_the_own_log() {
    let ledger = Ledger::generate(200, 4);
    let (cursor, to_height, member) = (Default::default(), Height(200), MemberIndex(0));
    let query = FeedQuery { member, cursor, to_height, reference: None, limit: 1000 };
    let intact = Validator::new(&ledger, 1..201, 200);
    finish_maintenance(&intact.storage);
    let expected = intact.storage.read_feed(&query).unwrap();

    let validator = Validator::new(&ledger, 60..201, 200);
    validator.storage.start_own_log(member).unwrap();
    finish_maintenance(&validator.storage);
    let prune = || {
        let data = validator.directory.path();
        prune_history(
            data,
            &ledger.epochs,
            Copies::Attested(Height(120)),
            PRUNE_ALL,
            IGNORE_PROGRESS,
        )
        .map(|summary| (summary.first_height, summary.limited_by))
    };
    assert_eq!(prune().unwrap(), (Height(1), PruneLimit::OwnLog));
    ledger.install(&validator.storage, 1..60);
    assert_eq!(prune().unwrap(), (Height(121), PruneLimit::Archive));
    let validator = validator.reopen();
    validator.storage.start_own_log(member).unwrap();
    finish_maintenance(&validator.storage);
    assert_eq!(validator.storage.read_feed(&query).unwrap(), expected);
}
