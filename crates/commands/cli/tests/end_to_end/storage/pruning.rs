//! Lets a devnet's history leave the deduplication window, and then prunes it.

use std::time::{Duration, Instant};

use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MAX_EXPIRY_MS};

use super::save_transfers;
use crate::epochs::{apply_change, submit_transfer};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

pub fn start_devnet_with_snapshots(workspace: &Workspace) -> Devnet {
    workspace.start_devnet("--accounts 8 --set storage.snapshot_interval_heights=2")
}

/// Adds `segment_count` segments to the stopped devnet's history, and waits until they are old enough
/// to be pruned. Returns a height of the last one.
pub fn age_history(workspace: &Workspace, segment_count: usize) -> u64 {
    let heights = (0..segment_count).map(|_| {
        let _machine = lock_machine();
        let _devnet = start_devnet_with_snapshots(workspace);
        save_transfers(workspace, 1)
    });
    let height = heights.max().unwrap();
    wait_for_deduplication_window();
    height
}

pub fn wait_for_deduplication_window() {
    let (start, window) =
        (Instant::now(), Duration::from_millis(MAX_EXPIRY_MS + MAX_CLOCK_DRIFT_MS));
    wait_until("the deduplication window has passed", || start.elapsed() > window);
}

/// Archives and prunes the heights below `old_height` on every validator.
pub fn prune_history(workspace: &Workspace, devnet: &Devnet, old_height: u64) {
    for index in 0..4 {
        let (config, url) =
            (format!("net/validator-{index}/node.toml"), devnet.get_field(index, "api_url"));
        let segments =
            std::fs::read_dir(format!("{}/history", devnet.get_field(index, "data_dir")));
        let oldest_segment = segments.unwrap().map(|entry| entry.unwrap().path()).min().unwrap();
        wait_until("a snapshot under the aggregate lets the old heights be pruned", || {
            workspace.expect_json(
                0,
                &format!("history export --config {config} --output archives-{index}/"),
            );
            let prune = format!(
                "history prune --config {config} --archive archives-{index} --min-age-days 0"
            );
            if workspace.expect_json(0, &prune)["first_height"].as_u64() >= Some(old_height) {
                return true;
            }
            submit_transfer(workspace, 0, "");
            let height = submit_transfer(workspace, 0, "");
            workspace.expect_json(
                0,
                &format!(
                    "export-proof --url {url} --min-height {height} --timeout 300 --output bundle"
                ),
            );
            false
        });
        assert!(!oldest_segment.exists(), "{} is not deleted", oldest_segment.display());
    }
}

#[test]
fn validator_without_archives_prunes_once_all_three_archivists_hold_the_heights() {
    let workspace = Workspace::new();
    let old_height = age_history(&workspace, 2);
    let set_storage = |index: usize, keys: &str| {
        let path = format!("net/validator-{index}/node.toml");
        let config = workspace.read_file(&path).replace("archive_interval_seconds = 3600", keys);
        workspace.write_file(&path, config);
    };
    for index in 0..2 {
        set_storage(
            index,
            &format!("archive_interval_seconds = 1\narchive_dir = \"../../archives-{index}\""),
        );
        workspace.expect_json(
            0,
            &format!("history init-archive --config net/validator-{index}/node.toml"),
        );
    }
    // The volume of the third archivist is not mounted yet.
    set_storage(2, "archive_interval_seconds = 1\narchive_dir = \"../../archives-2\"");
    set_storage(3, "archive_interval_seconds = 1\nmin_history_days = 0");
    let _machine = lock_machine();
    let mut devnet = workspace.start_devnet("--accounts 8");
    apply_change(&workspace, "--add-archivist 0 --add-archivist 1 --add-archivist 2");
    let advance_aggregate = |devnet: &Devnet| {
        let height = [(); 3].map(|()| submit_transfer(&workspace, 0, ""))[2];
        let url = devnet.get_field(3, "api_url");
        let flags = format!("--min-height {height} --timeout 300 --output bundle");
        workspace.expect_json(0, &format!("export-proof --url {url} {flags}"));
    };
    let count_refusals =
        || workspace.read_file("net/validator-3/node.log").matches("too few archivists").count();
    let is_pruned = |index: usize| {
        let query =
            format!("--validator {index} --account 0 --from-height 1 --to-height {old_height}");
        let output = workspace.run_command(&format!("statement --cluster net {query}"));
        assert!(output.code == 0 || output.stderr.contains("pruned"), "{}", output.stderr);
        output.code != 0
    };
    (0..2).for_each(|_| advance_aggregate(&devnet));
    let earlier_count = count_refusals();
    wait_until("the validator has asked the archivists again", || {
        count_refusals() > earlier_count + 2
    });
    assert!(!is_pruned(3));

    workspace.expect_json(0, "history init-archive --config net/validator-2/node.toml");
    wait_until("the validator prunes", || is_pruned(3));
    assert!((0..3).all(|index| !is_pruned(index)));
    let root = devnet.get_genesis_root();
    let verify = format!("history verify --genesis-root {root} --genesis-file net/genesis.json");
    let report = workspace.expect_json(0, &format!("{verify} --archive archives-2"));
    assert!(report["last_height"].as_u64() > Some(old_height));

    devnet.kill_validators(&[3]);
    std::fs::remove_dir_all(devnet.get_field(3, "data_dir")).unwrap();
    devnet.restart_validator(&workspace, 3);
    wait_until("the wiped validator is ready", || {
        let url = devnet.get_field(3, "api_url");
        workspace.run_command(&format!("status --url {url} --timeout 1")).code == 0
    });
}
