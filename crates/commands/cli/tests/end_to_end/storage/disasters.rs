//! Damage on every validator, and restarts of the ledger from backups.

use std::fs;
use std::process::Command;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use serde_json::Value;

use crate::epochs::restart::{approve_highest_restart, install_restart};
use crate::epochs::{CLUSTER, rotate_key, submit_transfer};
use crate::harness::{BINARY, Devnet, Workspace, find_free_ports, lock_machine, wait_until};

const CONFIG: &str = "--config net/validator-0/node.toml";
pub const BACKUP: &str = "backup create --config net/validator-0/node.toml --output backup";
const EXPORT: &str = "history export --config net/validator-0/node.toml --output archives/";

/// The balance of the account that `submit_transfer` credits, from validator `index`.
fn read_balance(workspace: &Workspace, index: usize, min_height: u64) -> Value {
    let options = format!("--validator {index} --min-height {min_height}");
    workspace.expect_json(0, &format!("balance {CLUSTER} --account 7 {options}"))["balance"].clone()
}

/// Returns the height of the last transfer, once every validator has it.
pub fn save_transfers(workspace: &Workspace, count: usize) -> u64 {
    let height = (0..count).map(|_| submit_transfer(workspace, 0, "")).max().unwrap();
    (0..4).for_each(|index| drop(read_balance(workspace, index, height)));
    height
}

/// Returns whether `command` succeeds if no file may exceed `block_count` blocks of 512 bytes.
pub fn run_with_file_limit(workspace: &Workspace, command: &str, block_count: u32) -> bool {
    let script = format!("trap '' XFSZ; ulimit -f {block_count}; exec \"$0\" {command}");
    let mut shell = Command::new("sh");
    let output =
        shell.args(["-c", &script, &BINARY]).current_dir(workspace.get_path("")).output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    let has_write_error = output.status.code() == Some(1) && log.contains("File too large");
    assert!(output.status.success() || has_write_error, "{command}: {log}");
    output.status.success()
}

/// Flips a bit in the stored batch at `height`, whose frame ends with that height.
pub fn damage_batch(devnet: &Devnet, index: usize, height: u64) {
    for entry in fs::read_dir(format!("{}/history", devnet.get_field(index, "data_dir"))).unwrap() {
        let path = entry.unwrap().path();
        if path.ends_with("watermark") {
            continue;
        }
        let (mut bytes, mut end) = (fs::read(&path).unwrap(), 58);
        while let Some(length) = bytes.get(end..end + 4) {
            end += 12 + u32::from_le_bytes(length.try_into().unwrap()) as usize;
            if bytes.get(end - 8..end) == Some(&height.to_le_bytes()) {
                bytes[end - 9] ^= 1;
                return fs::write(path, bytes).unwrap();
            }
        }
    }
    panic!("validator {index} has no batch at height {height}");
}

/// Destroys every data directory, restores validator 0 alone, and restarts the ledger. Returns the
/// restored height.
pub fn restart_from_backup(workspace: &Workspace, devnet: &mut Devnet) -> u64 {
    devnet.kill_validators(&[0, 1, 2, 3]);
    restart_stopped_ledger(workspace, devnet)
}

fn restart_stopped_ledger(workspace: &Workspace, devnet: &mut Devnet) -> u64 {
    (0..4).for_each(|index| fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap());
    let restored = workspace.expect_json(0, &format!("backup restore {CONFIG} --backup backup"));
    approve_highest_restart(workspace);
    for index in 0..4 {
        install_restart(workspace, index);
        devnet.restart_validator(workspace, index);
    }
    restored["height"].as_u64().unwrap()
}

/// Checks that the aggregate covers `height`, and that the archives replay to it after an export.
fn audit_and_archive(workspace: &Workspace, devnet: &Devnet, height: u64) {
    let (root, url) = (devnet.get_genesis_root(), devnet.get_field(0, "api_url"));
    let audit = format!("audit --genesis-root {root} --url {url} --min-height {height}");
    workspace.expect_json(0, &format!("{audit} --timeout 300"));
    workspace.expect_json(0, EXPORT);
    let verify = format!("history verify --genesis-root {root} --genesis-file net/genesis.json");
    let verified = workspace.expect_json(0, &format!("{verify} --archive archives"));
    assert!(verified["replayed"] == true && verified["last_height"].as_u64() >= Some(height));
    workspace.expect_json(0, &format!("history prune {CONFIG} --archive archives"));
}

#[test]
fn validators_that_each_start_with_another_damaged_batch_resume_without_a_stale_read() {
    for has_seal in [false, true] {
        let (_machine, workspace) = (lock_machine(), Workspace::new());
        let mut devnet = workspace.start_devnet("--accounts 8");
        save_transfers(&workspace, 9);
        if has_seal {
            rotate_key(&workspace, 3, "transfer");
        }
        let height = save_transfers(&workspace, 2);
        devnet.kill_validators(&[0, 1, 2, 3]);
        // A start removes the finalized batches from the voting log.
        let validators = [0, 1, 2, 3].map(|index| devnet.start_validator(&workspace, index, &[]));
        let expected = [0, 1, 2, 3].map(|index| read_balance(&workspace, index, height));
        drop(validators);
        for index in 0..4 {
            damage_batch(&devnet, index, 2 + 2 * index as u64);
            devnet.restart_validator(&workspace, index);
        }
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        for (index, expected) in expected.iter().enumerate() {
            let url = format!("{}/v1/accounts/7", devnet.get_field(index, "api_url"));
            wait_until("the validator serves a balance", || {
                let response =
                    http.get(&url).send().and_then(|found| found.error_for_status()?.text());
                let Ok(text) = response else { return false };
                assert_eq!(text.parse::<Value>().unwrap()["balance"], *expected);
                true
            });
        }
        assert!(submit_transfer(&workspace, 0, "") > height);
    }
}

/// Returns the height of the last transfer, which is above `height`.
fn save_transfers_above(workspace: &Workspace, height: u64) -> u64 {
    std::iter::repeat_with(|| save_transfers(workspace, 1)).find(|&saved| saved > height).unwrap()
}

/// Stops the restarted validators, exchanges `net` with `other-net`, and starts them again.
fn swap_branches(workspace: &Workspace, devnet: &mut Devnet) {
    (0..4).for_each(|_| drop(devnet.stop_restarted_validator()));
    for (from, to) in [("net", "swapped"), ("other-net", "net"), ("swapped", "other-net")] {
        fs::rename(workspace.get_path(from), workspace.get_path(to)).unwrap();
    }
    (0..4).for_each(|index| devnet.restart_validator(workspace, index));
}

#[test]
fn archives_and_backups_of_discarded_heights_do_not_stand_for_the_new_ones() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    save_transfers(&workspace, 2);
    workspace.expect_json(0, BACKUP);
    devnet.kill_validators(&[0, 1, 2, 3]);
    let mut copy = workspace.start_process(["cp", "-a", "net", "other-net"].into_iter());
    assert_eq!(copy.wait_for_exit(), Some(0));
    restart_stopped_ledger(&workspace, &mut devnet);
    let saved = workspace.expect_json(0, &format!("transfer {CLUSTER} --from 1 --to 2 --amount 9"));
    let saved_height = saved["height"].as_u64().unwrap();

    // A rejoin orders any number of empty batches, so the discarded branch runs once that is known.
    swap_branches(&workspace, &mut devnet);
    save_transfers_above(&workspace, saved_height);
    workspace.expect_json(0, EXPORT);
    let discarded_height = save_transfers(&workspace, 1);
    let discarded = "archives/discarded.archive";
    let export = format!("history export {CONFIG} --from-height {discarded_height}");
    workspace.expect_json(0, &format!("{export} --output {discarded}"));
    workspace.expect_json(0, &format!("{BACKUP}-late"));

    swap_branches(&workspace, &mut devnet);
    audit_and_archive(&workspace, &devnet, save_transfers_above(&workspace, discarded_height));
    let id = saved["request_id"].as_str().unwrap();
    workspace.expect_json(0, &format!("request {CLUSTER} --archive archives --member 1 --id {id}"));
    for command in
        [format!("history prune {CONFIG} --archive {discarded}"), format!("{BACKUP}-late")]
    {
        workspace.expect_error(1, &command, "not in the ledger's present history");
    }
    workspace.expect_json(0, BACKUP);
    workspace.expect_json(0, &format!("backup verify {CONFIG} --backup backup"));

    let archives = workspace.get_path("archives").read_dir().unwrap();
    let paths = archives.map(|entry| entry.unwrap().path());
    let first_archive = paths.filter(|path| !path.ends_with(".heights")).min().unwrap();
    let mut bytes = fs::read(&first_archive).unwrap();
    bytes[200] ^= 1;
    fs::write(first_archive, bytes).unwrap();
    workspace.expect_error(1, EXPORT, "the batch at height 1 fails its checksum");
}

#[test]
fn backup_without_any_proof_restarts_a_ledger_that_pays_and_audits() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    save_transfers(&workspace, 1);
    // Peers accept no proof of the first epoch that the new key signs.
    rotate_key(&workspace, 0, "validator");
    let height = save_transfers(&workspace, 2);
    workspace.expect_json(0, BACKUP);
    fs::remove_dir_all(workspace.get_path("backup/proofs")).unwrap();
    fs::remove_file(workspace.get_path("backup/aggregate")).ok();
    let verify = format!("backup verify {CONFIG} --backup backup");
    workspace.expect_error(1, &verify, "nor its batch proofs cover heights 1 to");

    assert_eq!(restart_from_backup(&workspace, &mut devnet), height);
    audit_and_archive(&workspace, &devnet, save_transfers(&workspace, 1));
}

/// The variable `SEED` selects other moments for the kills.
#[test]
fn backups_and_exports_that_are_killed_under_load_restart_the_ledger() {
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, mut rng) =
        (workspace.start_devnet("--accounts 8"), StdRng::seed_from_u64(seed));
    let mut load = workspace.start_command(&format!("bench {CLUSTER} --rate 20 --duration 3000"));
    let mut backup_height = 0;
    for _ in 0..8 {
        read_balance(&workspace, 0, submit_transfer(&workspace, 0, ""));
        backup_height = workspace.expect_json(0, BACKUP)["height"].as_u64().unwrap();
        submit_transfer(&workspace, 0, "");
        for command in [BACKUP, EXPORT] {
            let mut process = workspace.start_command(command);
            // The delay selects the moment of the fault, and no assertion depends on it.
            std::thread::sleep(Duration::from_millis(rng.random_range(0..60)));
            process.send_signal(Signal::KILL);
        }
        workspace.expect_json(0, &format!("backup verify {CONFIG} --backup backup"));
    }
    load.send_signal(Signal::KILL);
    // This update can write the new aggregate, but not the history that it covers.
    let rows = (0..10_000).map(|row| format!("0,1,1,{row:05}{}\n", "€".repeat(30)));
    workspace
        .write_file("rows.csv", format!("from,to,amount,reference\n{}", String::from_iter(rows)));
    let height =
        workspace
            .expect_json(0, &format!("submit {CLUSTER} --transfers rows.csv --key large --repeat"))
            ["height"]
            .take();
    let export = format!("export-proof --url {} --output bundle", devnet.get_field(0, "api_url"));
    workspace.expect_json(0, &format!("{export} --min-height {height} --timeout 300"));
    assert!(!run_with_file_limit(&workspace, BACKUP, 1200));
    workspace.expect_json(0, &format!("backup verify {CONFIG} --backup backup"));
    let read_balances = || {
        let options = format!("--validator 1 --at-height {backup_height} --output balances.csv");
        workspace.expect_json(0, &format!("balances {CLUSTER} {options}"));
        workspace.read_file("balances.csv")
    };
    let expected = read_balances();

    assert!(restart_from_backup(&workspace, &mut devnet) >= backup_height);
    audit_and_archive(&workspace, &devnet, save_transfers(&workspace, 1));
    assert_eq!(read_balances(), expected);
}

#[test]
fn data_directory_of_another_ledger_is_bad_configuration() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let generate = "devnet --dir net --validators 4 --accounts 8 --generate-only --base-port";
    assert_eq!(
        workspace.run_command(&format!("{generate} {}", find_free_ports(8).unwrap())).code,
        0
    );
    let data_directory = workspace.get_path("net/validator-0/data");
    let marker = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../fixtures/v1/backup/ledger");
    fs::create_dir_all(&data_directory).unwrap();
    fs::copy(marker, data_directory.join("ledger")).unwrap();
    workspace.expect_error(2, &format!("node {CONFIG}"), "belongs to the ledger");
}
