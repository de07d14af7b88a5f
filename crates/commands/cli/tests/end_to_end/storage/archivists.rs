//! No history is lost to an archivist that lies, hangs, fails or is released.

use std::fs;
use std::process::Command;

use serde_json::Value;

use super::pruning::age_history;
use crate::epochs::{CLUSTER, apply_change, submit_transfer};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

const ADD_THREE: &str = "--add-archivist 0 --add-archivist 1 --add-archivist 2";

/// With `has_archives`, `archive_dir` is `archives-{index}`, which still needs [`initialize_archives`].
fn configure_storage(workspace: &Workspace, index: usize, has_archives: bool) {
    let path = format!("net/validator-{index}/node.toml");
    let mut config: toml::Table = workspace.read_file(&path).parse().unwrap();
    let storage = config["storage"].as_table_mut().unwrap();
    storage.extend(toml::toml! { archive_interval_seconds = 1 min_history_days = 0 });
    if has_archives {
        storage.insert("archive_dir".into(), format!("../../archives-{index}").into());
        storage.insert("max_history_days".into(), 0.into());
    }
    workspace.write_file(&path, config.to_string());
}

fn initialize_archives(workspace: &Workspace, index: usize) {
    let config = format!("--config net/validator-{index}/node.toml");
    workspace.expect_json(0, &format!("history init-archive {config}"));
}

fn get_archives(workspace: &Workspace, index: usize) -> Value {
    let output = workspace.run_command(&format!("status --cluster net --validator {index}"));
    output.stdout.parse::<Value>().unwrap_or_default()["archives"].take()
}

fn is_pruned(workspace: &Workspace, index: usize, height: u64) -> bool {
    let query = format!("--validator {index} --account 0 --from-height 1 --to-height {height}");
    let output = workspace.run_command(&format!("statement --cluster net {query}"));
    assert!(output.code == 0 || output.stderr.contains("pruned"), "{}", output.stderr);
    output.code != 0
}

/// Lets a new snapshot come under the aggregate of every validator in `indices`.
fn advance_aggregate(workspace: &Workspace, devnet: &Devnet, indices: &[usize]) {
    let height = [(); 3].map(|()| submit_transfer(workspace, 0, ""))[2];
    for url in indices.iter().map(|&index| devnet.get_field(index, "api_url")) {
        let flags = format!("--min-height {height} --timeout 300 --output bundle");
        workspace.expect_json(0, &format!("export-proof --url {url} {flags}"));
    }
}

/// Proposes `actions`, and repeats `change apply` until its refusal has `expected_message`. An archivist
/// has no claim during each of its runs, which adds to the message.
fn expect_refusal(workspace: &Workspace, actions: &str, expected_message: &str) {
    let propose = format!("change propose --cluster net --output change.json {actions}");
    workspace.expect_json(0, &propose);
    wait_until("the refusal names the cause", || {
        let output = workspace.run_command(&format!("change apply change.json {CLUSTER}"));
        assert!(output.code == 1 && output.stderr.contains("pruned history"), "{}", output.stderr);
        output.stderr.contains(expected_message)
    });
}

#[test]
fn history_survives_an_archivist_that_lies_and_is_then_lost_and_replaced() {
    let workspace = Workspace::new();
    let old_height = age_history(&workspace, 2);
    (0..4).for_each(|index| configure_storage(&workspace, index, index < 2));
    // The volume of archivist 1 is not mounted yet, and archivist 2 has none.
    initialize_archives(&workspace, 0);
    let _machine = lock_machine();
    let mut devnet = workspace.start_devnet("--accounts 8");
    apply_change(&workspace, ADD_THREE);
    devnet.kill_validators(&[2]);
    devnet.restart_validator_with_flags(&workspace, 2, &["--byzantine=false-heights"]);
    (0..2).for_each(|_| advance_aggregate(&workspace, &devnet, &[0, 1, 3]));
    let count_refusals =
        || workspace.read_file("net/validator-3/node.log").matches("too few archivists").count();
    let earlier_count = count_refusals();
    wait_until("validator 3 has asked again", || count_refusals() > earlier_count + 2);
    assert!(!is_pruned(&workspace, 3, old_height), "one copy and one lie sufficed");

    initialize_archives(&workspace, 1);
    wait_until("all but the liar have pruned", || {
        [0, 1, 3].iter().all(|&index| is_pruned(&workspace, index, old_height))
    });
    devnet.stop_restarted_validator();
    fs::remove_dir_all(devnet.get_field(2, "data_dir")).unwrap();
    let root = devnet.get_genesis_root();
    let verify = format!("history verify --genesis-root {root} --genesis-file net/genesis.json");
    let check_archives = |index| {
        let report = workspace.expect_json(0, &format!("{verify} --archive archives-{index}"));
        assert!(report["replayed"] == true && report["last_height"].as_u64() > Some(old_height));
    };
    (0..2).for_each(check_archives);

    // Archivists 0 and 1 now have the only copies. The wiped one starts with empty archives.
    configure_storage(&workspace, 2, true);
    initialize_archives(&workspace, 2);
    devnet.restart_validator(&workspace, 2);
    devnet.kill_validators(&[3]);
    configure_storage(&workspace, 3, true);
    initialize_archives(&workspace, 3);
    devnet.restart_validator(&workspace, 3);
    expect_refusal(&workspace, "--remove-archivist 0 --remove-archivist 1", "only 0 of 1");
    expect_refusal(&workspace, "--remove-archivist 0 --add-archivist 3", "archivist 3 has no");
    apply_change(&workspace, "--add-archivist 3");
    expect_refusal(&workspace, "--remove-archivist 0", "only 1 of 3");

    for file in fs::read_dir(workspace.get_path("archives-0")).unwrap().map(Result::unwrap) {
        let name = file.file_name().into_string().unwrap();
        for index in (2..4).filter(|_| name.ends_with(".archive")) {
            let [temporary, path] = ["copy".to_owned(), format!("archives-{index}/{name}")]
                .map(|name| workspace.get_path(&name));
            fs::copy(file.path(), &temporary).and_then(|_| fs::rename(temporary, path)).unwrap();
        }
    }
    wait_until("the change is accepted", || {
        workspace.run_command(&format!("change apply change.json {CLUSTER}")).code == 0
    });
    (1..4).for_each(check_archives);
}

#[test]
fn archivist_whose_volume_hangs_withdraws_its_claim_and_blocks_the_removal_of_another() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    drop(workspace.start_devnet_of_size(5, "--accounts 8"));
    for index in 0..4 {
        configure_storage(&workspace, index, true);
        initialize_archives(&workspace, index);
    }
    let _devnet = workspace.start_devnet_of_size(5, "--accounts 8");
    apply_change(&workspace, &format!("{ADD_THREE} --add-archivist 3"));
    let height = submit_transfer(&workspace, 0, "");
    wait_until("the archivist shows how far its archives reach", || {
        let archives = get_archives(&workspace, 1);
        archives["has_all_heights"] == true && archives["verified_height"].as_u64() >= Some(height)
    });

    // Opening a FIFO without a writer blocks, like any call on a hung volume.
    let fifo = workspace.get_path("archives-1/blocked.archive");
    assert!(Command::new("mkfifo").arg(fifo).status().unwrap().success());
    wait_until("the stall is reported", || {
        workspace.read_file("net/validator-1/node.log").contains("failed to make progress")
    });
    wait_until("the claim is withdrawn", || get_archives(&workspace, 1).is_null());
    expect_refusal(&workspace, "--remove-member 0", "archivist 1 has no verified archives");
    workspace.expect_json(0, &format!("change apply change.json {CLUSTER} --accept-history-loss"));
}

#[test]
fn wiped_validator_is_ready_once_the_archivists_hold_the_old_heights_that_it_lacks() {
    let workspace = Workspace::new();
    let old_height = age_history(&workspace, 2);
    for index in 0..3 {
        configure_storage(&workspace, index, true);
        initialize_archives(&workspace, index);
        // No archivist prunes, so the heights that they lose below stay a gap.
        let path = format!("net/validator-{index}/node.toml");
        workspace.write_file(&path, workspace.read_file(&path).replace("max_history_days = 0", ""));
    }
    configure_storage(&workspace, 3, false);
    let _machine = lock_machine();
    let mut devnet = workspace.start_devnet("--accounts 8");
    (0..2).for_each(|_| advance_aggregate(&workspace, &devnet, &[0, 1, 2]));
    devnet.kill_validators(&[3]);
    fs::remove_dir_all(devnet.get_field(3, "data_dir")).unwrap();
    for index in 0..3 {
        let export = format!("history export --config net/validator-{index}/node.toml");
        workspace.expect_json(0, &format!("{export} --output archives-{index}"));
        let segments = fs::read_dir(format!("{}/history", devnet.get_field(index, "data_dir")));
        fs::remove_file(segments.unwrap().map(|entry| entry.unwrap().path()).min().unwrap())
            .unwrap();
    }
    devnet.restart_validator(&workspace, 3);
    let wait_for_gap = |expected_code| {
        wait_until("the validator lacks only old heights", || {
            let output = workspace.run_command("status --cluster net --validator 3");
            let status = output.stdout.parse::<Value>().unwrap_or_default();
            let last_height = status["history_gap"]["last"].as_u64();
            last_height.is_some_and(|height| height < old_height)
                && status["can_vote"] == true
                && output.code == expected_code
        })
    };
    wait_for_gap(1);
    apply_change(&workspace, ADD_THREE);
    wait_for_gap(0);
    fs::rename(workspace.get_path("archives-0"), workspace.get_path("unmounted")).unwrap();
    wait_for_gap(1);
}
