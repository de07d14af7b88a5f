//! Lets a devnet's history leave the deduplication window, and then prunes it.

use std::time::{Duration, Instant};

use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MAX_EXPIRY_MS};

use super::save_transfers;
use crate::epochs::submit_transfer;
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
    let (height, stopped_at) = (heights.max().unwrap(), Instant::now());
    let window = Duration::from_millis(MAX_EXPIRY_MS + MAX_CLOCK_DRIFT_MS);
    wait_until("the deduplication window has passed", || stopped_at.elapsed() > window);
    height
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
