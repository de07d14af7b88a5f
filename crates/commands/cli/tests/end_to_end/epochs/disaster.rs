//! Under load, backups and archives are taken, killed and made to fail, and more than a third of the
//! disks are destroyed at a random moment. The members then follow the operator's guide.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use serde_json::Value;

use super::restart::{
    delete_data_directories, format_approval, format_config_path, propose_restart, wait_for_height,
};
use super::{CLUSTER, audit_ledger, submit_transfer};
use crate::harness::{Devnet, Workspace, lock_machine};
use crate::storage::pruning::{age_history, prune_history, start_devnet_with_snapshots};
use crate::storage::run_with_file_limit;

/// A transfer of 1 credit to account 7, whose receipt a command has verified.
struct SavedTransfer {
    reference: String,
    height: u64,
}

/// Ends the load when it is dropped, also by a failed assertion.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// `DISASTER_SEEDS` sets the number of seeds, and `FIRST_SEED` the first. They lose 2, 3 and 4 disks in
/// turn. In every second group of three, the ledger is pruned before the first backup, and at most one
/// backup is restored.
#[test]
fn restart_after_a_random_disaster_keeps_every_transfer_that_a_disk_or_backup_holds() {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (first_seed, seed_count) =
        (read_variable("FIRST_SEED", 0), read_variable("DISASTER_SEEDS", 6));
    // A seed holds no cores while its history ages, so the seeds overlap also on a small machine.
    std::thread::scope(|scope| {
        for seed in first_seed..first_seed + seed_count {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || check_seed(seed)).unwrap();
        }
    });
}

fn check_seed(seed: u64) {
    let (workspace, is_pruned) = (&Workspace::new(), seed / 3 % 2 == 1);
    let old_height = is_pruned.then(|| age_history(workspace, 2));
    let (saved, restart_height) = check_disaster(workspace, seed, old_height);

    let old_height = age_history(workspace, 1);
    let _machine = lock_machine();
    let mut devnet = start_devnet_with_snapshots(workspace);
    prune_history(workspace, &devnet, old_height);
    for index in 0..4 {
        check_statement(workspace, &format!("--archive archives-{index}"), &saved, restart_height);
    }
    devnet.kill_validators(&[0]);
    let config = format_config_path(0);
    workspace.expect_json(0, &format!("history import --config {config} --archive archives-0"));
    devnet.restart_validator(workspace, 0);
    check_statement(workspace, "--validator 0 --from-height 1", &saved, restart_height);
    if is_pruned {
        audit_ledger(workspace, &devnet, 0);
    }
}

/// Checks that `source` has each of `saved` once up to `restart_height`, and none above it.
fn check_statement(
    workspace: &Workspace,
    source: &str,
    saved: &[SavedTransfer],
    restart_height: u64,
) {
    workspace.expect_json(
        0,
        &format!("statement {CLUSTER} --account 7 {source} --output statement.csv"),
    );
    let statement = workspace.read_file("statement.csv");
    for SavedTransfer { reference, height } in saved {
        let expected = usize::from(*height <= restart_height);
        assert_eq!(statement.matches(reference).count(), expected, "{reference} at {height}");
    }
}

/// First prunes the heights below `old_height`. Returns the saved transfers and the restart's height.
fn check_disaster(
    workspace: &Workspace,
    seed: u64,
    old_height: Option<u64>,
) -> (Vec<SavedTransfer>, u64) {
    let (_machine, mut rng) = (lock_machine(), StdRng::seed_from_u64(seed));
    let mut devnet = match old_height {
        Some(_) => start_devnet_with_snapshots(workspace),
        None => workspace.start_devnet("--accounts 8"),
    };
    if let Some(old_height) = old_height {
        prune_history(workspace, &devnet, old_height);
    }
    let mut indices = [0, 1, 2, 3];
    indices.shuffle(&mut rng);
    let (intact, lost) = indices.split_at(2 - seed as usize % 3);
    let (saved, held_height) = run_until_disaster(
        workspace,
        &devnet,
        [&mut rng, &mut StdRng::seed_from_u64(!seed)],
        intact,
    );
    delete_data_directories(&devnet, lost);
    for &index in lost.iter().filter(|&&index| old_height.is_none() || index == 3) {
        let config = format_config_path(index);
        workspace
            .expect_json(0, &format!("backup restore --config {config} --backup backup-{index}"));
    }

    // While fewer than a quorum lose their disks, no saved height needs consent.
    let saved_height = saved.iter().map(|transfer| transfer.height).max().unwrap();
    let consent = if lost.len() < 3 { "" } else { " --discard-through 1000000" };
    let mut proposers =
        (0..4).sorted_by_cached_key(|&index| Reverse(propose_restart(workspace, index)));
    let approved_height = proposers.find_map(|proposer| {
        let height = propose_restart(workspace, proposer);
        let mut approvers = indices.into_iter().sorted_by_key(|&index| index == proposer);
        let is_approved = approvers.all(|index| {
            let output = workspace
                .run_command(&format!("{} --cluster net{consent}", format_approval(index)));
            println!("{}", output.stderr);
            output.code == 0
        });
        is_approved.then_some(height)
    });
    let restart_height = approved_height.expect("every proposal was refused");
    println!("seed {seed}: held {held_height}, saved {saved_height}, restart {restart_height}");
    assert!(restart_height >= held_height && (lost.len() >= 3 || restart_height >= saved_height));
    for index in 0..4 {
        let (config, approvals) = (format_config_path(index), "0.json 1.json 2.json 3.json");
        workspace.expect_json(
            0,
            &format!("change apply restart.json --config {config} --approvals {approvals}"),
        );
        devnet.restart_validator(workspace, index);
    }
    (0..4)
        .for_each(|index| super::wait_until_voting(workspace, devnet.get_field(index, "api_url")));

    let height = submit_transfer(workspace, 0, "");
    assert!(height > restart_height);
    for index in 0..4 {
        wait_for_height(workspace, index, height);
        check_statement(workspace, &format!("--validator {index}"), &saved, restart_height);
        let (config, archive) = (format_config_path(index), format!("archives-{index}"));
        workspace.expect_json(0, &format!("history export --config {config} --output {archive}"));
        workspace
            .expect_json(0, &format!("backup create --config {config} --output backup-{index}"));
        let root = devnet.get_genesis_root();
        let verified = workspace.expect_json(
            0,
            &format!("history verify --genesis-root {root} --genesis-file net/genesis.json --archive {archive}"),
        );
        assert!(verified["last_height"].as_u64() >= Some(height), "{verified}");
    }
    if old_height.is_none() {
        audit_ledger(workspace, &devnet, 0);
    } else {
        let (root, url) = (devnet.get_genesis_root(), devnet.get_field(0, "api_url"));
        workspace.expect_json(
            0,
            &format!("audit --genesis-root {root} --url {url} --min-height {height} --timeout 300"),
        );
    }
    let config = format_config_path(0);
    workspace.expect_json(
        0,
        &format!("history prune --config {config} --archive archives-0 --min-age-days 0"),
    );
    wait_for_height(workspace, 0, submit_transfer(workspace, 0, ""));
    (saved, restart_height)
}

/// Ends by killing all validators. Returns the saved transfers, and a height that a backup or one of
/// the `intact` validators holds.
fn run_until_disaster(
    workspace: &Workspace,
    devnet: &Devnet,
    [rng, limit_rng]: [&mut StdRng; 2],
    intact: &[usize],
) -> (Vec<SavedTransfer>, u64) {
    let is_stopped = &AtomicBool::new(false);
    let read_height = |index| {
        wait_for_height(workspace, index, submit_transfer(workspace, 0, ""))["height"]
            .as_u64()
            .unwrap()
    };
    let list_copy_commands = |index| {
        let config = format_config_path(index);
        [
            format!("backup create --config {config} --output backup-{index}"),
            format!("history export --config {config} --output archives-{index}"),
        ]
    };
    std::thread::scope(|scope| {
        let guard = StopGuard(is_stopped);
        let payers = [1, 2, 4]
            .map(|from| scope.spawn(move || pay_until_stopped(workspace, from, is_stopped)));
        let mut held_height = 0;
        for index in 0..4 {
            held_height = read_height(index);
            std::fs::create_dir_all(workspace.get_path(&format!("archives-{index}"))).unwrap();
            list_copy_commands(index)
                .iter()
                .for_each(|command| drop(workspace.expect_json(0, command)));
        }
        for index in 0..4 {
            for command in list_copy_commands(index) {
                run_until_write_fails(workspace, &command, || read_height(index), limit_rng);
            }
            let config = format_config_path(index);
            let verify = format!("backup verify --config {config} --backup backup-{index}");
            held_height =
                held_height.max(workspace.expect_json(0, &verify)["height"].as_u64().unwrap());
        }
        for command in (0..4).flat_map(list_copy_commands) {
            let mut process = workspace.start_command(&command);
            std::thread::sleep(Duration::from_millis(rng.random_range(0..150)));
            process.send_signal(Signal::KILL);
        }
        held_height = intact.iter().map(|&index| read_height(index)).fold(held_height, u64::max);
        std::thread::sleep(Duration::from_millis(rng.random_range(0..1000)));
        devnet.kill_validators(&[0, 1, 2, 3]);
        drop(guard);
        (payers.into_iter().flat_map(|payer| payer.join().unwrap()).collect(), held_height)
    })
}

/// Runs `command` after `add_height`, under a random and then ever lower limit on the size of a file,
/// until a write exceeds it.
fn run_until_write_fails(
    workspace: &Workspace,
    command: &str,
    add_height: impl Fn() -> u64,
    rng: &mut StdRng,
) {
    let mut block_count = 1u32 << rng.random_range(1..11);
    loop {
        add_height();
        block_count = rng.random_range(block_count / 8..=block_count / 2);
        if !run_with_file_limit(workspace, command, block_count) {
            return;
        }
        assert!(block_count > 0, "{command} wrote nothing");
    }
}

fn pay_until_stopped(
    workspace: &Workspace,
    from: u32,
    is_stopped: &AtomicBool,
) -> Vec<SavedTransfer> {
    let numbers = (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed));
    let saved = numbers.filter_map(|number: u32| {
        let reference = format!("load-{from}-{number:06}");
        let output = workspace.run_command(&format!(
            "transfer --cluster net --timeout 10 --from {from} --to 7 --amount 1 --reference {reference}"
        ));
        let result: Value = output.stdout.parse().ok().filter(|_| output.code == 0)?;
        Some(SavedTransfer { reference, height: result["height"].as_u64().unwrap() })
    });
    saved.collect()
}
