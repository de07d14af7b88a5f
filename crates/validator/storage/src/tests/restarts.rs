//! Restarts of the ledger and of the validator, with a failure at each write.

use std::path::Path;
use std::sync::Arc;

use silverbrook_recovery::{ApprovalTerms, ApprovedRestart};
use silverbrook_types::*;

use super::backups::create_backup;
use super::faults::run_with_fault;
use super::fixture::*;
use super::scan::repair::damage_height;
use super::validator::Validator;
use crate::disk::Directory;
use crate::epochs::EPOCHS_NAME;
use crate::frame::{FrameWriter, write_value};
use crate::voting_log::LOG_NAME;
use crate::{
    ApprovalEvidence, LockedDirectory, Result, StorageError, StoredLedger, VotingBan,
    VotingIdentity, extend_archives, list_archives, verify_archive,
};

const VALIDATOR: ValidatorIndex = ValidatorIndex(0);

/// A chain that restarts the ledger after `height`.
fn create_restart(ledger: &Ledger, height: u64) -> (EpochHistory, ApprovedRestart) {
    create_dated_restart(ledger, height, 0)
}

fn create_dated_restart(
    ledger: &Ledger,
    height: u64,
    proposed_at_ms: u64,
) -> (EpochHistory, ApprovedRestart) {
    let certificate = ledger.get_batch(height).certificate.clone();
    let (height, header_digest) = (Height(height), certificate.statement.compute_digest());
    let actions = vec![
        Action::Restart { height, header_digest, time_repair: None },
        Action::BindSignatures { proposed_at_ms },
    ];
    let proposal =
        ChangeProposal { authority: Authority::Quorum, sequence: 0, expiry_ms: u64::MAX, actions };
    let digest = proposal.get_signing_digest(ledger.get_root());
    let changes = vec![ApprovedChange { proposal, approvals: Vec::new() }];
    let (epochs, seal) =
        (ledger.epochs.copy_through(Epoch(0)), Seal { changes, ..Seal::default() });
    epochs.append_trusted_seals(&[CertifiedSeal { certificate, seal: Arc::new(seal) }]).unwrap();
    let approval = Some(ApprovalTerms { min_voting_epoch: Epoch(3), discard_through: None });
    (epochs, ApprovedRestart { digest, epoch: Epoch(1), height, approval })
}

fn approve_restart(
    ledger: &Ledger,
    directory: &Path,
    restart: ApprovedRestart,
    copy_result: Result<()>,
) -> Result<()> {
    let locked = LockedDirectory::open(directory, ledger.get_root())?;
    let stored = StoredLedger::read(directory, &ledger.epochs.copy_through(Epoch(0)))?;
    let evidence =
        ApprovalEvidence { has_intact_record: stored.has_complete_record, ..Default::default() };
    locked.record_restart_approval(VALIDATOR, &ledger.epochs, &[restart], evidence, || copy_result)
}

fn create_identity() -> VotingIdentity {
    VotingIdentity { index: VALIDATOR, identity_key: Default::default(), other_keys: Vec::new() }
}

/// Does what a starting validator does.
fn prepare_record(
    ledger: &Ledger,
    directory: &Path,
    epochs: &EpochHistory,
) -> Result<(Epoch, Option<SafetyRecord>)> {
    let (storage, _) = ledger.try_open(directory)?;
    storage.write_epochs(epochs)?;
    let (ban, record) = storage.prepare_voting_record(&create_identity(), epochs, &[])?;
    Ok((ban.end_epoch, record))
}

/// Calls `check` after `action` has failed at each of its writes in turn, and after it has succeeded.
fn check_each_fault(source: &Path, action: impl Fn(&Path) -> Result<()>, check: impl Fn(&Path)) {
    for success_count in 0.. {
        let directory = copy_directory(source);
        let (result, _) = run_with_fault(success_count, || action(directory.path()));
        check(directory.path());
        if result.is_ok() {
            return assert!(success_count > 5);
        }
    }
}

#[test]
fn approver_gets_exactly_one_empty_record_whichever_write_fails() {
    let ledger = Ledger::generate(2, 1);
    let (directory, (epochs, restart)) = (ledger.init(), create_restart(&ledger, 2));
    let install_restart = |path: &Path| {
        approve_restart(&ledger, path, restart, Ok(()))?;
        prepare_record(&ledger, path, &epochs)
    };
    check_each_fault(
        directory.path(),
        |path| install_restart(path).map(drop),
        |path| {
            let empty = SafetyRecord { epoch: Epoch(1), ..SafetyRecord::default() };
            assert_eq!(install_restart(path).unwrap(), (Epoch(1), Some(empty.clone())));
            let voted = SafetyRecord { last_voted_round: Round(3), ..empty };
            ledger.open(path).0.append(&[Record::Safety(Box::new(voted.clone()))]).unwrap();
            assert_eq!(install_restart(path).unwrap().1, Some(voted));
        },
    );
}

#[test]
fn approver_without_a_record_gets_one_permit_which_a_lost_log_does_not_renew() {
    let ledger = Ledger::generate(2, 1);
    let (directory, (epochs, restart)) = (ledger.init(), create_restart(&ledger, 2));
    let install_without_log = || {
        std::fs::remove_file(directory.path().join("voting.log")).unwrap();
        approve_restart(&ledger, directory.path(), restart, Ok(())).unwrap();
        prepare_record(&ledger, directory.path(), &epochs).unwrap();
        ledger.open(directory.path()).0.extend_restart_permit(&[ValidatorIndex(3)]).unwrap();
        prepare_record(&ledger, directory.path(), &epochs).unwrap().1
    };
    let record = install_without_log().unwrap();
    let absent_validators = SignerSet::from_iter([ValidatorIndex(3)]);
    assert!(record.is_recovering);
    assert_eq!(record.restart_permit, Some(RestartPermit { absent_validators }));
    assert_eq!(install_without_log(), None);
}

#[test]
fn used_permit_yields_only_a_permit_in_a_later_restart() {
    let ledger = Ledger::generate(2, 1);
    for (is_approver, has_permit) in itertools::iproduct!([false, true], [false, true]) {
        let (directory, (epochs, restart)) = (ledger.init(), create_restart(&ledger, 2));
        let restart_permit = has_permit.then(RestartPermit::default);
        let stored = SafetyRecord { restart_permit, ..SafetyRecord::default() };
        ledger.open(directory.path()).0.append(&[Record::Safety(Box::new(stored))]).unwrap();
        if is_approver {
            approve_restart(&ledger, directory.path(), restart, Ok(())).unwrap();
        }
        let record = prepare_record(&ledger, directory.path(), &epochs).unwrap().1.unwrap();
        let actual = (record.is_recovering, record.restart_permit.is_some());
        assert_eq!(actual, (has_permit, has_permit), "is_approver: {is_approver}");
    }
}

#[test]
fn approver_votes_in_no_epoch_before_a_restart_and_recovers_under_another_one() {
    let ledger = Ledger::generate(2, 1);
    let (directory, (_, approved)) = (ledger.init(), create_restart(&ledger, 2));
    let prepare = |epochs| prepare_record(&ledger, directory.path(), epochs).unwrap();
    approve_restart(&ledger, directory.path(), approved, Err(StorageError::Interrupted))
        .unwrap_err();
    assert_eq!(prepare(&ledger.epochs), (Epoch(0), Some(SafetyRecord::default())));
    approve_restart(&ledger, directory.path(), approved, Ok(())).unwrap();
    assert_eq!(prepare(&ledger.epochs).0, Epoch(3));
    assert_eq!(prepare(&create_restart(&ledger, 1).0), (Epoch(1), None));
}

#[test]
fn approval_with_another_directory_ends_the_voting_of_this_one() {
    let ledger = Ledger::generate(2, 1);
    let (directory, (epochs, restart)) = (ledger.init(), create_restart(&ledger, 2));
    let (storage, _) = ledger.open(directory.path());
    let prepare =
        |epochs| storage.prepare_voting_record(&create_identity(), epochs, &[restart]).unwrap();
    let ban = VotingBan { end_epoch: Epoch(3), last_height: restart.height };
    assert_eq!(prepare(&ledger.epochs), (ban, Some(SafetyRecord::default())));
    assert_eq!(prepare(&epochs).1, None);
}

#[test]
fn restart_is_stored_only_after_all_data_above_it_is_moved_whichever_write_fails() {
    let ledger = Ledger::generate(30, 20);
    let (directory, (epochs, restart)) = (ledger.init(), create_restart(&ledger, 17));
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=30);
    [10, 25].into_iter().for_each(|height| ledger.write_snapshot(&storage, height).unwrap());
    finish_maintenance(&storage);
    let error = storage.write_epochs(&epochs).unwrap_err();
    assert!(matches!(error, StorageError::DiscardedHeight { height: Height(30), .. }), "{error}");
    drop(storage);

    let move_data = |path: &Path| {
        let locked = LockedDirectory::open(path, ledger.get_root())?;
        locked.move_discarded_data(Epoch(0), restart.height, restart.digest)
    };
    check_each_fault(
        directory.path(),
        |path| move_data(path).map(drop),
        |path| {
            let discarded = move_data(path).unwrap().unwrap();
            for name in ["history", "proofs", "snapshots", "index"] {
                assert!(!list_files(&discarded.join(name)).is_empty(), "{name}");
            }
            let read_highest_height =
                |path| StoredLedger::read(path, &ledger.epochs).unwrap().highest_height.0;
            assert_eq!([path, &discarded].map(read_highest_height), [17, 30]);
            let (storage, recovered) = ledger.open(path);
            assert_eq!(ledger.check_recovered(&storage, &recovered), 17);
            assert!((1..=17).all(|height| storage.read_proof(Height(height)).unwrap().is_some()));
            assert!(storage.list_gaps().is_empty());
            storage.write_epochs(&epochs).unwrap();
        },
    );
}

#[test]
fn start_drops_the_finalized_batches_from_the_voting_log() {
    let ledger = Ledger::generate(8, 1);
    let directory = ledger.init();
    let lengths = (1..=8).map(|height| {
        let (storage, _) = ledger.open(directory.path());
        let length = get_length(&directory.path().join("voting.log"));
        storage.append(&[ledger.create_batch_record(height)]).unwrap();
        ledger.finalize(&storage, height..=height);
        length
    });
    let lengths: Vec<_> = lengths.collect();
    assert_eq!(lengths, [lengths[0]; 8]);
}

/// A directory of 30 heights, in which release 2 has installed a restart after height 17.
fn create_release_2_directory(ledger: &Ledger) -> tempfile::TempDir {
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=30);
    storage.write_aggregate(Height(25), b"discarded").unwrap();
    finish_maintenance(&storage);
    drop(storage);
    install_release_2_restart(ledger, directory.path());
    std::fs::remove_dir_all(directory.path().join("history")).unwrap();
    directory
}

fn install_release_2_restart(ledger: &Ledger, directory: &Path) {
    let mut seals = create_restart(ledger, 17).0.list_all_seals();
    Arc::make_mut(&mut seals[0].seal).changes[0].proposal.actions.truncate(1);
    write_value(&Directory::new(directory, ledger.get_root()), EPOCHS_NAME, &seals).unwrap();
    std::fs::remove_file(directory.join(LOG_NAME)).unwrap();
}

#[test]
fn index_above_a_restart_of_release_2_is_not_used() {
    let ledger = Ledger::generate(30, 20);
    let directory = create_release_2_directory(&ledger);
    let has_later_index = || {
        list_files(&directory.path().join("index")).iter().any(|path| {
            let name = path.file_prefix().unwrap().to_str().unwrap();
            name.rsplit('-').next().unwrap().parse::<u64>().is_ok_and(|height| height > 17)
        })
    };
    assert!(has_later_index());
    drop(ledger.open(directory.path()));
    assert!(!has_later_index());
}

#[test]
fn aggregate_above_a_restart_of_release_2_is_not_used() {
    let ledger = Ledger::generate(30, 20);
    let directory = create_release_2_directory(&ledger);
    let aggregate = ledger.open(directory.path()).0.read_aggregate().unwrap();
    assert!(aggregate.is_none(), "a discarded aggregate is in use");
}

#[test]
fn expiry_does_not_choose_between_the_archives_of_two_restarts_of_release_2() {
    let (ledger, directory) = (Ledger::generate(2, 1), tempfile::tempdir().unwrap());
    let [_, kept] = [("discarded.archive", u64::MAX), ("kept.archive", u64::MAX - 1)].map(
        |(name, expiry_ms)| {
            let mut seals = create_restart(&ledger, 2).0.list_all_seals();
            let proposal = &mut Arc::make_mut(&mut seals[0].seal).changes[0].proposal;
            proposal.actions.truncate(1);
            proposal.expiry_ms = expiry_ms;
            let mut writer =
                FrameWriter::create(&Directory::new(directory.path(), ledger.get_root())).unwrap();
            writer.append_frame(&encode(&(3_u64, 4_u64, SealChain(seals.clone())))).unwrap();
            writer.publish(name).unwrap();
            seals
        },
    );
    let epochs = ledger.epochs.copy_through(Epoch(0));
    let result = list_archives(directory.path(), &epochs);
    assert!(matches!(result, Err(StorageError::UnorderedRestarts { .. })), "{result:?}");

    std::fs::remove_file(directory.path().join("discarded.archive")).unwrap();
    epochs.append_trusted_seals(&kept).unwrap();
    assert_eq!(list_archives(directory.path(), &epochs).unwrap().len(), 1);
}

#[test]
fn files_above_a_restart_of_release_2_are_kept_only_for_the_present_history() {
    let mut ledger = Ledger::generate(30, 20);
    for batch in &mut ledger.batches[17..] {
        Arc::make_mut(batch).certificate.statement.epoch = Epoch(1);
    }
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=22);
    for height in [19, 23] {
        storage.install_proof(Height(height), &ledger.create_proof(30)).unwrap();
        storage
            .write_snapshot(
                Height(height),
                &QUOTAS,
                ledger.states[30].iter().copied(),
                &Default::default(),
            )
            .unwrap();
    }
    ledger.write_snapshot(&storage, 18).unwrap();
    storage.write_aggregate(Height(22), b"present").unwrap();
    drop(storage);
    damage_height(directory.path(), &ledger, 22);
    install_release_2_restart(&ledger, directory.path());

    let (storage, _) = ledger.open(directory.path());
    assert_eq!(storage.list_snapshots().unwrap(), [Height(18)]);
    for height in 18..=23 {
        let expected = (height < 23).then(|| ledger.create_proof(height));
        assert_eq!(storage.read_proof(Height(height)).unwrap(), expected);
    }
    assert_eq!(storage.read_aggregate().unwrap(), Some((Height(22), b"present".to_vec())));
}

#[test]
fn archive_keeps_exactly_the_heights_whose_headers_a_restart_has_certified() {
    let (ledger, other) = (Ledger::generate(6, 1), Ledger::generate(6, 2));
    for (certified, expected_height) in [(&ledger, 5), (&other, 3)] {
        let mut seals = create_restart(certified, 5).0.list_all_seals();
        let header_digests =
            [4, 5].map(|height| certified.get_batch(height).header().compute_digest()).into();
        let actions = &mut Arc::make_mut(&mut seals[0].seal).changes[0].proposal.actions;
        actions.push(Action::CertifyHeights { header_digests });
        let epochs = ledger.epochs.copy_through(Epoch(0));
        epochs.append_trusted_seals(&seals).unwrap();
        for last_height in 3..=6 {
            let source = Validator::new(&ledger, 1..last_height + 1, 1);
            let (data, archives) = (source.directory.path(), source.archives.path());
            extend_archives(data, &ledger.epochs, archives, IGNORE_PROGRESS).unwrap();
            let (path, heights) = list_archives(archives, &epochs).unwrap().remove(0);
            assert_eq!(heights.end.previous(), Height(last_height.min(expected_height)));
            verify_archive(&path, &epochs, |_| {}).unwrap();
        }
    }
}

#[test]
fn backup_that_is_refused_for_discarded_heights_keeps_its_restart() {
    let (ledger, backup) = (Ledger::generate(5, 1), tempfile::tempdir().unwrap());
    let update_after_restart = |height, proposed_at_ms| {
        let source = Validator::new(&ledger, 1..height + 1, 1);
        let (epochs, _) = create_dated_restart(&ledger, height, proposed_at_ms);
        source.storage.write_epochs(&epochs).unwrap();
        create_backup(source.directory.path(), &epochs, backup.path())
    };
    let read_chain = || std::fs::read(backup.path().join(EPOCHS_NAME)).unwrap();
    update_after_restart(5, 1).unwrap();
    let expected = read_chain();
    update_after_restart(3, 2).unwrap_err();
    assert!(read_chain() == expected, "the refused update has changed the epoch chain");
}

#[test]
fn pages_that_a_refill_took_from_discarded_heights_are_moved_when_the_restart_arrives() {
    let ledger = Ledger::generate(40, 3);
    let (peer, (epochs, _)) = (Validator::new(&ledger, 1..41, 40), create_restart(&ledger, 25));
    let archives = peer.archives.path();
    extend_archives(peer.directory.path(), &ledger.epochs, archives, IGNORE_PROGRESS).unwrap();
    for is_running in [false, true] {
        let offline = Validator::new(&ledger, 1..21, 20);
        let (data, storage) = (offline.directory.path(), &offline.storage);
        crate::refill_own_log(data, &ledger.epochs, archives, IGNORE_PROGRESS).unwrap();
        if is_running {
            storage.start_own_log(MemberIndex(0)).unwrap();
            finish_maintenance(storage);
        }
        storage.write_epochs(&epochs).unwrap();
        storage.start_own_log(MemberIndex(0)).unwrap();
        super::own_log::check_own_history(&ledger, storage);
        let offline = offline.reopen();
        let stored = StoredLedger::read(offline.directory.path(), &epochs).unwrap();
        assert!(stored.highest_height <= Height(25), "{}", stored.highest_height);
    }
}
