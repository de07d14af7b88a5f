//! Which proofs, snapshots and evidence are kept, and the encoding of a batch.

use std::sync::Arc;

use silverbrook_types::*;

use super::fixture::*;
use super::validator::{PRUNE_ALL, Validator};
use crate::codec::{decode_batch, encode_batch};
use crate::*;

fn list_snapshots(storage: &Storage) -> Vec<u64> {
    storage.list_snapshots().unwrap().iter().map(|height| height.0).collect()
}

#[test]
fn proofs_are_deleted_only_below_the_aggregate_and_its_margin() {
    let ledger = Ledger::generate(40, 1);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=40);
    let has_proof = |height| storage.read_proof(Height(height)).unwrap().is_some();
    assert!((1..=40).all(has_proof));
    storage.write_aggregate(Height(30), b"newer").unwrap();
    storage.write_aggregate(Height(20), b"older").unwrap();
    assert_eq!(storage.read_aggregate().unwrap(), Some((Height(30), b"newer".to_vec())));
    assert!((25..=40).all(has_proof) && !(1..=20).any(has_proof));
}

#[test]
fn snapshots_are_bounded_and_one_stays_under_the_aggregate() {
    let ledger = Ledger::generate(90, 1);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=90);
    storage.write_aggregate(Height(25), b"").unwrap();
    (0..=90).step_by(10).for_each(|height| ledger.write_snapshot(&storage, height).unwrap());
    assert_eq!(list_snapshots(&storage), [0, 20, 30, 80, 90]);
    storage.write_aggregate(Height(50), b"").unwrap();
    assert_eq!(list_snapshots(&storage), [0, 30, 80, 90]);
    storage.write_aggregate(Height(90), b"").unwrap();
    assert_eq!(list_snapshots(&storage), [0, 80, 90]);
}

#[test]
fn snapshot_chunks_add_up_to_the_snapshot() {
    let ledger = Ledger::generate(0, 1);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    let create_account =
        |id| Account { owner: MemberIndex(1), balance: Amount(u64::MAX - id as u64) };
    let accounts: Vec<_> = (0..2 * SNAPSHOT_CHUNK_ACCOUNTS + 5).map(create_account).collect();
    storage
        .write_snapshot(Height(0), &[3, 4], accounts.iter().copied(), &Default::default())
        .unwrap();
    let read_chunk =
        |index| storage.read_snapshot_chunk(Height(0), index).unwrap().unwrap().accounts;
    assert_eq!([0, 1, 2, 3, u32::MAX].map(read_chunk).concat(), accounts);
    let expected =
        Snapshot { height: Height(0), accounts, quotas: vec![3, 4], grants: Default::default() };
    assert_eq!(storage.read_snapshot(Height(0)).unwrap(), Some(expected));
    assert_eq!(storage.read_snapshot_chunk(Height(1), 0).unwrap(), None);
}

#[test]
fn evidence_is_stored_once_and_bounded_per_offender() {
    let ledger = Ledger::generate(0, 1);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    for byte in 0..20 {
        storage.write_evidence(ValidatorIndex(1), &[0]).unwrap();
        storage.write_evidence(ValidatorIndex(10), &[byte]).unwrap();
    }
    let evidence = storage.read_evidence().unwrap();
    assert_eq!((evidence.len(), &evidence[0]), (9, &(ValidatorIndex(1), vec![0])));
}

#[test]
fn compact_encoding_keeps_every_outcome_and_extreme_value() {
    let (from, to) = (AccountId(u32::MAX), AccountId(0));
    let outcomes = vec![
        RowOutcome::Applied,
        RowOutcome::Invalid,
        RowOutcome::UnknownAccount,
        RowOutcome::NotOwner,
        RowOutcome::InsufficientFunds,
        RowOutcome::LinkedFailed,
        RowOutcome::Opened(from),
        RowOutcome::QuotaExceeded,
    ];
    let transfers = [u64::MAX, 0, 1 << 63, 1, u64::MAX, 2].map(|reference| {
        Operation::Transfer(Transfer {
            from,
            to,
            amount: Amount(!reference),
            reference,
            linked: true,
        })
    });
    let operations = [&transfers[..], &[Operation::OpenAccount; 2]].concat();
    let request = Request::new(get_request_key(FIELDS_MARKER - 1, 1), 0, operations);
    let requests = vec![SignedRequest { request, signature: Ed25519Signature([3; 64]) }];
    let certificate = Ledger::generate(1, 1).get_batch(1).certificate.clone();
    let finalized = FinalizedBatch {
        certificate,
        batch: Arc::new(Batch::new(requests)),
        outcomes,
        checkpoint: None,
        history: None,
    };
    assert_eq!(decode_batch(&encode_batch(&finalized).unwrap()), Some(finalized));
}

#[test]
fn no_change_to_a_certified_batch_passes_verification() {
    let ledger = Ledger::generate(1, 2);
    let bytes = encode_batch(ledger.get_batch(1)).unwrap();
    let decode = |bytes: &[u8]| decode_certified_batch(&ledger.epochs, Height(1), bytes).ok();
    assert_eq!(decode(&bytes).as_ref(), Some(&**ledger.get_batch(1)));
    assert!(decode_certified_batch(&ledger.epochs, Height(2), &bytes).is_err());
    for offset in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[offset] ^= 1;
        assert_eq!((decode(&changed), decode(&bytes[..offset])), (None, None), "offset {offset}");
    }
}

#[test]
fn snapshot_is_due_by_operations_only_after_the_minimum_interval() {
    let previous = *Ledger::generate(1, 1).get_batch(1).header();
    let is_due = |elapsed_ms, operation_count, max_height_count| {
        let (height, timestamp_ms) = (previous.height + 100, previous.timestamp_ms + elapsed_ms);
        let current = FinalityHeader { height, timestamp_ms, ..previous };
        is_snapshot_due(&previous, &current, operation_count, 2_000_000, max_height_count)
    };
    assert!(is_due(30_000, 3_000_000, 101) && is_due(0, 0, 100));
    assert!(!is_due(29_999, 15_000_000, 101) && !is_due(600_000, 2_999_999, 101));
}

#[test]
fn larger_ledger_has_more_operations_between_snapshots() {
    let counts = [0, 12_000_000, 30_000_000].map(crate::count_snapshot_operations);
    assert_eq!(counts, [3_000_000, 3_000_000, 7_500_000]);
}

#[test]
fn prune_and_refill_write_nothing_into_the_directory_of_an_earlier_release() {
    let ledger = Ledger::generate(60, 1);
    let validator = Validator::new(&ledger, 1..61, 55);
    let mut marker =
        frame::FrameWriter::create_with_version(&validator.storage.store.root, 5).unwrap();
    marker.append_frame(&[]).unwrap();
    marker.publish("ledger").unwrap();
    let summary = validator.archive_and_prune(PRUNE_ALL);
    assert_eq!((summary.pruned_heights, summary.limited_by), (0, PruneLimit::OwnLog));
    let (data, archives) = (validator.directory.path(), validator.archives.path());
    let result = refill_own_log(data, &ledger.epochs, archives, IGNORE_PROGRESS);
    assert!(matches!(result, Err(StorageError::UnknownOwnMember)), "{result:?}");
    assert!(["retention", "own-log"].iter().all(|name| !data.join(name).exists()));
    assert!(validator.reopen().archive_and_prune(PRUNE_ALL).pruned_heights > 0);
}
