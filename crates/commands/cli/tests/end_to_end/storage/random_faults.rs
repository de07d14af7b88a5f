//! Seeded faults of the storage commands: corrupt or deleted files, and system calls that fail. If `verify`
//! exits with 0, `restore` and a restart from that backup alone succeed, and no command loses the last intact
//! copy of a height. `FUZZ_FACTOR` multiplies the seeds.

mod stores;

use std::fs;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;

use self::stores::{ARCHIVES, BACKUP, DATA, Operation, Stores};
use crate::harness::lock_machine;

const UPDATES: [Operation; 3] = [Operation::Create, Operation::Export, Operation::Prune];
/// In place of an error number, it kills the process.
const KILL: i32 = 0;
const EIO: i32 = Errno::IO.raw_os_error();
const ENOSPC: i32 = Errno::NOSPC.raw_os_error();

/// Consecutive system calls that fail, among those whose name and path contain `filter`.
#[derive(Debug)]
struct Fault<'a> {
    filter: &'a str,
    first_index: usize,
    count: usize,
    errno: i32,
}

impl Fault<'_> {
    fn list_variables(&self) -> [(&'static str, String); 4] {
        println!("  {self:?}");
        [
            ("FAULT_FILTER", self.filter.to_owned()),
            ("FAULT_FIRST", self.first_index.to_string()),
            ("FAULT_COUNT", self.count.to_string()),
            ("FAULT_ERRNO", self.errno.to_string()),
        ]
    }
}

fn scale_count(count: u64) -> u64 {
    count * std::env::var("FUZZ_FACTOR").map_or(1, |factor| factor.parse().unwrap())
}

/// The calls of `operation` on intact stores that contain `filter`. A prune follows an export.
fn list_calls(stores: &Stores, operation: Operation, filter: &str) -> Vec<String> {
    prepare_operation(stores, operation);
    stores.workspace.write_file("trace", "");
    let variables = [("FAULT_FILTER", filter.to_owned()), ("FAULT_TRACE", "trace".to_owned())];
    assert!(stores.run_operation(operation, &variables));
    stores.workspace.read_file("trace").lines().map(str::to_owned).collect()
}

fn prepare_operation(stores: &Stores, operation: Operation) {
    stores.reset_files();
    assert!(operation != Operation::Prune || stores.run_operation(Operation::Export, &[]));
}

/// Returns whether the backup verifies. It is then restored.
fn restore_if_verified(stores: &Stores) -> bool {
    let is_verified = stores.is_backup_verified();
    if is_verified {
        assert!(stores.run_operation(Operation::Restore, &[]), "a verified backup is not restored");
        stores.check_restored_files();
    }
    is_verified
}

/// Flips a bit of a file, truncates it or deletes it.
fn damage_file(stores: &Stores, directory: &str, rng: &mut StdRng) {
    let files = stores.list_files(directory);
    let Some(path) = files.choose(rng) else { return };
    let mut bytes = fs::read(path).unwrap();
    let (offset, kind) = (rng.random_range(0..bytes.len().max(1)), rng.random_range(0..3));
    println!("  damage of kind {kind} at byte {offset} of {path:?}");
    match kind {
        0 => bytes.truncate(offset),
        _ => bytes.get_mut(offset).into_iter().for_each(|byte| *byte ^= 1),
    }
    if kind == 2 { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();
}

/// Damages one file in each of `directories`, and checks the backup before and after the daily commands.
/// Returns whether it verifies in the end, and is restored.
fn check_damage(stores: &Stores, directories: &[&str], rng: &mut StdRng) -> bool {
    stores.reset_files();
    directories.iter().for_each(|directory| damage_file(stores, directory, rng));
    stores.run_script(&format!("rm -rf damaged && mv {DATA} damaged"));
    restore_if_verified(stores);
    stores.run_script(&format!("rm -rf {DATA} && mv damaged {DATA}"));
    // The prune may precede the export that would find the damage, and the backup that it overtakes.
    for &operation in UPDATES.sample(rng, UPDATES.len()) {
        stores.run_operation(operation, &[]);
    }
    restore_if_verified(stores)
}

/// A command that has failed must succeed when it is repeated. Leaves the backup restored.
fn check_fault(stores: &Stores, operation: Operation, fault: &Fault) {
    prepare_operation(stores, operation);
    let has_succeeded = stores.run_operation(operation, &fault.list_variables());
    if has_succeeded && operation == Operation::Restore {
        return stores.check_restored_files();
    }
    if !has_succeeded && operation != Operation::Restore {
        assert!(operation == Operation::CreateFirst || stores.is_backup_verified());
        let repeated =
            if operation == Operation::CreateFirst { Operation::Create } else { operation };
        assert!(stores.run_operation(repeated, &[]), "the repeat of {operation:?} fails");
    }
    assert!(restore_if_verified(stores));
}

/// The faults that earlier releases did not survive.
fn check_known_faults(stores: &Stores, rng: &mut StdRng) {
    stores.reset_files();
    fs::remove_file(&stores.list_files(&format!("{DATA}/own-log"))[0]).unwrap();
    stores.run_operation(Operation::CreateFirst, &[]);
    restore_if_verified(stores);
    let first_sync = Fault { filter: "fdatasync", first_index: 0, count: 1, errno: KILL };
    check_fault(stores, Operation::CreateFirst, &first_sync);
    for (operation, filter) in [Operation::CreateFirst, Operation::Create, Operation::Restore]
        .into_iter()
        .cartesian_product(["/own-log/", "/quotas/", "/epochs"])
    {
        let calls = list_calls(stores, operation, filter);
        let reads = Vec::from_iter(calls.iter().positions(|call| call.starts_with("pread64")));
        for &first_index in reads.sample(rng, scale_count(2) as usize) {
            // A read that fails is repeated once.
            check_fault(stores, operation, &Fault { filter, first_index, count: 2, errno: EIO });
        }
    }
    for store in [DATA, BACKUP] {
        check_damage(stores, &[&format!("{store}/own-log")], rng);
    }
    check_damage(stores, &[&format!("{DATA}/history"), ARCHIVES], rng);
}

#[test]
fn verified_backup_restarts_the_ledger_and_no_height_is_lost_after_any_fault_of_the_stores() {
    let (_machine, stores) = (lock_machine(), Stores::new());
    check_known_faults(&stores, &mut StdRng::seed_from_u64(0));
    let operations = [&UPDATES[..], &[Operation::CreateFirst, Operation::Restore]].concat();
    let calls = Vec::from_iter(operations.iter().map(|&it| (it, list_calls(&stores, it, " "))));
    let mut restart_count = 0;
    for seed in 0..scale_count(10) {
        println!("seed {seed}");
        let mut rng = StdRng::seed_from_u64(seed);
        if seed % 2 == 0 {
            let directories = [(); 2].map(|()| *[DATA, BACKUP, ARCHIVES].choose(&mut rng).unwrap());
            if !check_damage(&stores, &directories[rng.random_range(0..2)..], &mut rng) {
                continue;
            }
        } else {
            // Reads are most of the calls, so the kind of call is chosen first.
            let (operation, calls) = &calls[seed as usize / 2 % calls.len()];
            let counts = calls.iter().map(|call| call.split(' ').next().unwrap()).counts();
            let counts = Vec::from_iter(counts.into_iter().sorted());
            let (name, call_count) = *counts.choose(&mut rng).unwrap();
            let fault = Fault {
                filter: &format!("{name} "),
                first_index: rng.random_range(0..call_count),
                count: rng.random_range(1..=2),
                errno: *[EIO, EIO, ENOSPC, KILL].choose(&mut rng).unwrap(),
            };
            check_fault(&stores, *operation, &fault);
        }
        stores.check_restart();
        restart_count += 1;
    }
    assert!(restart_count > scale_count(5), "no backup has verified after any damage");
}
