//! Damages one or two files of a pruned validator, its backup and its archives, or makes a few reads and
//! writes of one command fail. Whatever the commands then report, none may lose a height or claim too much.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rangemap::RangeSet;
use silverbrook_types::*;
use tempfile::TempDir;

use super::backups::{create_backup, update_backup};
use super::faults::run_with_transient_fault;
use super::fixture::*;
use super::own_log::{check_own_history, open_with_log};
use super::validator::{PRUNE_ALL, Validator};
use crate::disk::Directory;
use crate::height_log::HeightLog;
use crate::*;

const FIRST_KEPT_HEIGHT: u64 = 15;
const BACKUP_HEIGHT: u64 = 30;
const LAST_HEIGHT: u64 = 45;
const PAIR_COUNT: usize = 25;
const COMMANDS: [Command; 4] = [Command::Create, Command::Export, Command::Prune, Command::Restore];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Create,
    Export,
    Prune,
    Restore,
}

struct Stores {
    data: TempDir,
    backup: TempDir,
    archives: TempDir,
}

impl Stores {
    /// The stopped validator has pruned, and has heights that neither copy has yet.
    fn new(ledger: &Ledger) -> Self {
        let (source, backup) =
            (Validator::new(ledger, 1..BACKUP_HEIGHT + 1, 28), TempDir::new().unwrap());
        ledger.write_snapshot(&source.storage, 0).unwrap();
        source.storage.start_own_log(MemberIndex(0)).unwrap();
        source.storage.write_replaced_quotas(ledger.get_batch(20).header(), &[], &QUOTAS).unwrap();
        assert_eq!(source.archive_and_prune(PRUNE_ALL).first_height, Height(FIRST_KEPT_HEIGHT));
        update_backup(ledger, &source, backup.path()).unwrap();
        ledger.finalize(&source.storage, BACKUP_HEIGHT + 1..=LAST_HEIGHT);
        source.write_checkpoint(43);
        finish_maintenance(&source.storage);
        Self { data: source.directory, backup, archives: source.archives }
    }

    fn copy_stores(&self) -> Self {
        let [data, backup, archives] = self.list_paths().map(copy_directory);
        Self { data, backup, archives }
    }

    fn list_paths(&self) -> [&Path; 3] {
        [&self.data, &self.backup, &self.archives].map(TempDir::path)
    }

    /// The heights that the validator or an archive can supply.
    fn list_intact_heights(&self, ledger: &Ledger) -> RangeSet<u64> {
        let root = Directory::new(self.data.path(), ledger.get_root());
        let log = HeightLog::open_read_only(root.get_child("history")).unwrap();
        let stored = (1..=LAST_HEIGHT).filter(|&height| log.read(height).unwrap().is_some());
        let mut heights: RangeSet<_> = stored.map(|height| height..height + 1).collect();
        let archives = ArchiveSet::list(self.archives.path(), &ledger.epochs).unwrap();
        let visited = archives.visit_heights(1..u64::MAX, |_, finalized| {
            heights.insert(finalized.header().height.0..finalized.header().height.next().0);
            Ok::<_, StorageError>(())
        });
        _ = visited.unwrap();
        heights
    }

    /// Runs `command` with the `failing` operations, and checks what a success promises. Returns whether
    /// it has succeeded, and its number of operations.
    fn check_command(
        &self,
        ledger: &Ledger,
        command: Command,
        failing: Range<usize>,
    ) -> (bool, usize) {
        let ([data, backup, archives], epochs) = (self.list_paths(), &ledger.epochs);
        let (intact, restored) = (self.list_intact_heights(ledger), TempDir::new().unwrap());
        let (result, operation_count) = run_with_transient_fault(failing, || match command {
            Command::Create => create_backup(data, epochs, backup).map(drop),
            Command::Export => extend_archives(data, epochs, archives, IGNORE_PROGRESS)
                .and(check_archives(data, epochs, (archives, Duration::ZERO), IGNORE_PROGRESS)),
            Command::Prune => {
                prune_history(data, epochs, Copies::Local(archives), PRUNE_ALL, IGNORE_PROGRESS)
                    .map(drop)
            }
            Command::Restore => restore_backup(backup, epochs, restored.path()).map(drop),
        });
        let remaining = self.list_intact_heights(ledger);
        let needed = intact.iter().flat_map(|heights| remaining.gaps(heights)).collect_vec();
        // A kept segment also holds some heights that the first prune has given up.
        assert!(
            needed.iter().all(|heights| heights.end <= FIRST_KEPT_HEIGHT),
            "{command:?} has lost {needed:?}"
        );
        match command {
            Command::Create if result.is_ok() => {
                _ = verify_backup(backup, epochs, IGNORE_PROGRESS).unwrap()
            }
            Command::Restore if result.is_ok() => check_restored(ledger, restored.path()),
            Command::Restore if self.is_backup_verified(ledger) => {
                let retried = TempDir::new().unwrap();
                restore_backup(backup, epochs, retried.path()).unwrap();
            }
            _ => {}
        }
        (result.is_ok(), operation_count)
    }

    fn is_backup_verified(&self, ledger: &Ledger) -> bool {
        verify_backup(self.backup.path(), &ledger.epochs, IGNORE_PROGRESS).is_ok()
    }
}

/// A validator starts alone, peers can sync to it, and it has its member's whole history.
fn check_restored(ledger: &Ledger, data: &Path) {
    let usable = StoredLedger::read_usable(data, &ledger.epochs).unwrap();
    let storage = open_with_log(ledger, data);
    let height = storage.get_finalized_height();
    assert!(height >= Height(BACKUP_HEIGHT), "{height}");
    assert_eq!(usable.get_last_certificate(&ledger.epochs).statement.height, height);
    assert!(storage.read_aggregate().unwrap().unwrap().0 <= height);
    assert_eq!((storage.list_gaps(), list_files(&data.join("quotas")).len()), (vec![], 1));
    check_own_history(ledger, &storage);
}

#[test]
fn no_command_loses_a_height_or_accepts_an_incomplete_backup_after_damage_to_two_files() {
    let ledger = Ledger::generate(LAST_HEIGHT, 2);
    let (intact, mut success_counts) = (Stores::new(&ledger), [0; 4]);
    // Each file is damaged alone, because a second fault may hide the first. The later seeds damage two.
    let file_count: usize = intact.list_paths().map(|root| list_files(root).len()).iter().sum();
    for seed in 0..file_count + PAIR_COUNT {
        let (stores, mut rng) = (intact.copy_stores(), StdRng::seed_from_u64(seed as u64));
        let list_store =
            |root: &Path| list_files(root).iter().map(|it| root.join(it)).collect_vec();
        let files = stores.list_paths().map(list_store).concat();
        let paths = match files.get(seed) {
            Some(path) => vec![path],
            None => [(); 2].map(|()| files.choose(&mut rng).unwrap()).into(),
        };
        for path in paths {
            let Ok(mut bytes) = fs::read(path) else { continue };
            let (offset, kind) = (rng.random_range(0..bytes.len().max(1)), rng.random_range(0..3));
            println!("seed {seed}: fault {kind} at byte {offset} of {path:?}");
            match kind {
                0 => bytes.truncate(offset),
                _ => bytes.get_mut(offset).into_iter().for_each(|byte| *byte ^= 1),
            }
            if kind == 2 { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();
        }
        stores.check_command(&ledger, Command::Restore, 0..0);
        for (command, count) in COMMANDS.into_iter().zip(&mut success_counts) {
            *count += usize::from(stores.check_command(&ledger, command, 0..0).0);
        }
    }
    assert!(
        success_counts.iter().all(|count| (1..file_count + PAIR_COUNT).contains(count)),
        "{success_counts:?}"
    );
}

#[test]
fn no_command_loses_a_height_or_accepts_an_incomplete_backup_after_a_transient_fault() {
    let ledger = Ledger::generate(LAST_HEIGHT, 2);
    let (mut stores, mut rng) = (Stores::new(&ledger), StdRng::seed_from_u64(1));
    for command in COMMANDS {
        let next = stores.copy_stores();
        let (has_succeeded, operation_count) = next.check_command(&ledger, command, 0..0);
        assert!(has_succeeded);
        for _ in 0..20 {
            // A failed read is repeated once.
            let (copy, start) = (stores.copy_stores(), rng.random_range(0..operation_count));
            let failing = start..start + rng.random_range(1..=2);
            println!("{command:?} with the failing operations {failing:?}");
            copy.check_command(&ledger, command, failing);
            for repeated in [command, Command::Restore].into_iter().dedup() {
                assert!(copy.check_command(&ledger, repeated, 0..0).0, "{repeated:?}");
            }
        }
        stores = next;
    }
}
