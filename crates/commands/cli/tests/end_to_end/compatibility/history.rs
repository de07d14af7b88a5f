//! `history verify` and a repair on the history that the first release wrote.

use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};
use silverbrook_storage::{Options, StorageError};
use silverbrook_types::Height;

use super::{Fixtures, assert_contains, open_storage};
use crate::epochs::CLUSTER;
use crate::epochs::mirror::Mirror;
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};
use crate::storage::{damage_batch, install_restart_with_options};

/// Saves a transfer, stops validator 0, and leaves it the fixture's snapshot of height 1, which is far
/// below the deduplication window. Returns the command that reads a balance there, and its result.
fn stop_with_first_snapshot(workspace: &Workspace) -> (Devnet, String, Value) {
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let saved = workspace.expect_json(0, &format!("transfer {CLUSTER} --from 0 --to 1 --amount 1"));
    let read =
        format!("balance {CLUSTER} --account 1 --validator 0 --min-height {}", saved["height"]);
    let expected = workspace.expect_json(0, &read)["balance"].take();
    devnet.kill_validators(&[0]);
    for entry in workspace.get_path("net/validator-0/data/snapshots").read_dir().unwrap().flatten()
    {
        if entry.file_name().to_str() > Some("0000000000001.snapshot") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    (devnet, read, expected)
}

#[test]
fn validator_starts_although_the_batch_of_its_snapshot_is_damaged() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let (devnet, read, expected) = stop_with_first_snapshot(&workspace);
    damage_batch(&devnet, 0, 1);
    let mut validator = devnet.start_validator(&workspace, 0, &[]);
    let export = "history export --config net/validator-0/node.toml --output archives/";
    wait_until("the validator has fetched height 1", || {
        assert!(validator.is_running(), "{}", validator.read_log());
        workspace.run_command(export).code == 0
    });
    assert_eq!(workspace.expect_json(0, &read)["balance"], expected);
}

#[test]
fn validator_starts_although_the_batch_of_its_snapshot_is_pruned() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let (devnet, read, expected) = stop_with_first_snapshot(&workspace);
    let open = || open_storage(&workspace, Options::default()).1;
    let storage = open();
    let mut staged = storage.stage_history().unwrap();
    (2..=3).for_each(|height| staged.push(&storage.read_batch(Height(height)).unwrap()).unwrap());
    storage.install_history(staged).unwrap();
    drop(storage);
    let segment = "net/validator-0/data/history/0000000000001-0000000000003.log";
    fs::remove_file(workspace.get_path(segment)).unwrap();
    open().mark_gaps_pruned(Height(2)).unwrap();
    assert!(matches!(open().read_batch(Height(1)), Err(StorageError::Pruned { .. })));

    let mut validator = devnet.start_validator(&workspace, 0, &[]);
    wait_until("the validator starts", || {
        assert!(validator.is_running(), "{}", validator.read_log());
        validator.read_log().contains("started")
    });
    assert_eq!(workspace.expect_json(0, &read)["balance"], expected);
}

#[test]
fn lost_proof_is_replaced_from_a_snapshot_whose_batch_is_damaged() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let open = || open_storage(&workspace, Options::default()).1;
    let first_proof = open().read_proof(Height(1)).unwrap().unwrap();
    let (devnet, ..) = stop_with_first_snapshot(&workspace);
    devnet.kill_validators(&[1, 2, 3]);
    fs::remove_file(workspace.get_path("net/validator-0/data/aggregate")).unwrap();
    fs::remove_dir_all(workspace.get_path("net/validator-0/data/proofs")).unwrap();
    open().install_proof(Height(1), &first_proof).unwrap();
    damage_batch(&devnet, 0, 1);
    let validator = devnet.start_validator(&workspace, 0, &[]);
    wait_until("the validator proves height 2 again", || {
        let log = validator.read_log();
        assert!(!log.contains("cannot replace a lost proof"), "{log}");
        log.contains("proved a height again")
    });
}

#[test]
fn peers_sync_from_a_validator_that_lost_the_batch_of_its_aggregate() {
    let (_machine, Fixtures { workspace, genesis_root, .. }) = (lock_machine(), Fixtures::copy());
    let (devnet, read, expected) = stop_with_first_snapshot(&workspace);
    devnet.kill_validators(&[1, 2, 3]);
    (1..4).for_each(|index| fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap());

    // While batch 2 is damaged, validator 0 resumes at height 1 and aggregates no further.
    fs::remove_file(workspace.get_path("net/validator-0/data/aggregate")).unwrap();
    damage_batch(&devnet, 0, 2);
    let validator = devnet.start_validator(&workspace, 0, &[]);
    let options = format!("--genesis-root {genesis_root} --url {}", devnet.get_field(0, "api_url"));
    let audited =
        workspace.expect_json(0, &format!("audit {options} --min-height 1 --timeout 300"));
    assert_eq!(audited["height"], 1);
    drop(validator);
    // The second flip of the bit repairs batch 2.
    damage_batch(&devnet, 0, 2);
    damage_batch(&devnet, 0, 1);

    install_restart_with_options(&workspace, "");
    let validators = [0, 1, 2, 3].map(|index| devnet.start_validator(&workspace, index, &[]));
    let peer_read = read.replace("--validator 0", "--validator 1");
    let short_read = peer_read.replace(CLUSTER, "--cluster net --timeout 2");
    wait_until("validator 1 serves the saved balance", || {
        let log = validators[0].read_log();
        let has_failed = log
            .lines()
            .any(|line| line.contains("an aggregation job failed") && line.contains("height 1 "));
        assert!(!has_failed, "the aggregate cannot advance without batch 1: {log}");
        workspace.run_command(&short_read).code == 0
    });
    assert_eq!(workspace.expect_json(0, &peer_read)["balance"], expected);
}

#[test]
fn ledger_is_restarted_below_a_lost_batch_that_the_aggregate_cannot_pass() {
    let (_machine, Fixtures { workspace, genesis_root, .. }) = (lock_machine(), Fixtures::copy());
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let transfer = format!("transfer {CLUSTER} --from 0 --to 1 --amount 1");
    workspace.expect_json(0, &transfer);
    // With that snapshot, validator 0 itself starts without batch 2.
    wait_until("validator 0 has a snapshot above the fixture's heights", || {
        let files = workspace.get_path("net/validator-0/data/snapshots").read_dir().unwrap();
        let get_height = |path: PathBuf| path.file_stem()?.to_str()?.parse::<u64>().ok();
        files.flatten().any(|file| get_height(file.path()) > Some(3))
    });
    devnet.kill_validators(&[0, 1, 2, 3]);
    (1..4).for_each(|index| fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap());
    fs::remove_file(workspace.get_path("net/validator-0/data/aggregate")).unwrap();
    damage_batch(&devnet, 0, 2);

    install_restart_with_options(&workspace, " --discard-through 100");
    let _validators = [0, 1, 2, 3].map(|index| devnet.start_validator(&workspace, index, &[]));
    let options = format!("--genesis-root {genesis_root} --url {}", devnet.get_field(1, "api_url"));
    workspace.expect_json(0, &format!("audit {options} --min-height 2 --timeout 300"));
    workspace.expect_json(0, &format!("{transfer} --key restarted --reference RESTARTED"));
}

#[test]
fn consecutive_archives_replay_to_the_audited_root_and_a_partial_check_says_so() {
    let Fixtures { workspace, genesis_root, .. } = Fixtures::copy();
    let export = "history export --config net/validator-0/node.toml";
    workspace.expect_json(0, &format!("{export} --to-height 1 --output first"));
    workspace.expect_json(0, &format!("{export} --from-height 2 --output second"));
    let root = format!("--genesis-root {genesis_root}");
    let audit = workspace.expect_json(0, &format!("audit {root} --bundle audit.bundle"));
    let verify = format!("history verify {root} --genesis-file net/genesis.json");
    let verify_all = format!("{verify} --archive first --archive second");
    let expected = json!({
        "first_height": 1,
        "last_height": audit["height"],
        "operation_count": 11,
        "header_digest": audit["header_digest"],
        "replayed": true,
        "state_root": audit["state_root"],
    });
    assert_contains(&workspace.expect_json(0, &verify_all), &expected);
    let overlapping =
        format!("{verify} --archive first --archive history.archive --archive second");
    assert_contains(&workspace.expect_json(0, &overlapping), &expected);
    workspace.expect_json(0, &format!("{export} --from-height 3 --output third"));
    workspace.expect_error(
        2,
        &format!("{verify} --archive first --archive third"),
        "ends at height 1",
    );
    let reversed = format!("{verify} --no-replay --archive second --archive first");
    workspace.expect_error(2, &reversed, "ends at height 3");

    let not_replayed = json!({ "replayed": false, "state_root": Value::Null });
    let verify_second = format!("{verify} --archive second");
    workspace.expect_error(2, &verify_second, "--no-replay");
    assert_contains(
        &workspace.expect_json(0, &format!("{verify_second} --no-replay")),
        &not_replayed,
    );
    let accounts = "--genesis-accounts net/accounts.bin";
    workspace.expect_error(2, &format!("{verify_second} {accounts}"), "every height below 2");

    let path = workspace.get_path("net/accounts.bin");
    let mut bytes = std::fs::read(&path).unwrap();
    *bytes.iter_mut().nth_back(7).unwrap() ^= 1;
    workspace.write_file("net/accounts.bin", bytes);
    workspace.expect_error(2, &verify_all, "another genesis");
    std::fs::remove_file(path).unwrap();
    workspace.expect_error(2, &verify_all, "--no-replay");
    assert_contains(&workspace.expect_json(0, &format!("{verify_all} --no-replay")), &not_replayed);
    workspace.expect_error(2, &format!("{verify_all} {accounts}"), "needs the genesis accounts");
}

/// The heights of the fixture are more than a day old.
#[test]
fn mirror_prunes_old_heights_and_still_dumps_them() {
    let (_machine, Fixtures { workspace, genesis_root, .. }) = (lock_machine(), Fixtures::copy());
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let save_transfer = |amount: u64| {
        let transfer = format!("transfer {CLUSTER} --from 0 --to 1 --amount {amount}");
        workspace.expect_json(0, &transfer)["height"].as_u64().unwrap()
    };
    let (height, arguments) = (save_transfer(1), "--cluster net --max-history-days 1");
    let mut mirror = Mirror::start(&workspace, arguments);
    mirror.wait_for_height(height);
    let read_dump = || {
        let output =
            workspace.run_command(&format!("history dump --data-dir mirror --to-height {height}"));
        assert_eq!(output.code, 0, "{}", output.stderr);
        output.stdout
    };
    let expected = read_dump();
    let audit = format!("audit --genesis-root {genesis_root} --url {} --timeout 300", mirror.url);
    workspace.expect_json(0, &format!("{audit} --min-height {height}"));
    wait_until("the mirror prunes", || {
        mirror.get_json("/v1/transfers")["code"] == "history_pruned"
    });
    assert_eq!(read_dump(), expected);
    let search = format!("/v1/members/0/feed?reference=7&cursor={height}-0");
    wait_until("the mirror searches", || mirror.get_json(&search)["is_caught_up"] == true);
    mirror.kill();
    std::fs::remove_dir_all(workspace.get_path("mirror/store")).unwrap();
    let mut mirror = Mirror::start(&workspace, arguments);
    mirror.wait_for_height(height);
    wait_until("the mirror prunes its replay", || {
        mirror.get_json("/v1/transfers")["code"] == "history_pruned"
    });
    wait_until("the mirror searches again", || mirror.get_json(&search)["is_caught_up"] == true);
    mirror.kill();
    let [archives, moved] = ["mirror/archives", "moved"].map(|name| workspace.get_path(name));
    std::fs::rename(&archives, &moved).unwrap();
    let mut refused = workspace
        .start_command(&format!("mirror --data-dir mirror --listen 127.0.0.1:0 {arguments}"));
    assert_ne!(refused.wait_for_exit(), Some(0));
    assert!(refused.read_log().contains("it has no archives"), "{}", refused.read_log());

    // Another member's directory lacks the pruned heights.
    std::fs::create_dir(&archives).unwrap();
    let export =
        format!("history export --config net/validator-0/node.toml --from-height {height}");
    workspace.expect_json(0, &format!("{export} --output mirror/archives/late.archive"));
    let mirror = Mirror::start(&workspace, arguments);
    wait_until("the mirror reports the absent archives", || {
        mirror.get_json("/v1/status")["failing_tasks"] == serde_json::json!(["archiver"])
    });
    mirror.kill();
    std::fs::remove_dir_all(&archives).unwrap();
    std::fs::rename(moved, archives).unwrap();
    Mirror::start(&workspace, arguments).wait_for_height(save_transfer(2));
    assert_eq!(read_dump(), expected);
}
