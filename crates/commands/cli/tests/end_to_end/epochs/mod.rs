//! Keys, members and rules change on a running ledger.

mod addresses;
mod archive_directory;
mod circuit;
mod disaster;
mod faults;
pub mod grants;
mod key_files;
mod keys;
pub mod library;
pub mod members;
pub mod mirror;
mod removal;
pub mod restart;
mod restart_backups;
mod restart_consent;
pub mod restart_evidence;
mod restart_feeds;
mod restart_gateways;
pub mod restart_key_changes;
mod restart_keys;
mod restart_library;
mod restart_limits;
mod restart_proposals;
mod restart_timelines;
mod revocation;
mod stale_cache;
mod system_faults;
mod time_repair_payments;
mod voting_records;

use serde_json::Value;
use silverbrook_api::paths;
use silverbrook_client::Endpoint;
use silverbrook_types::{Epoch, EpochPage};

use crate::harness::{Devnet, Process, Workspace, wait_until};

pub const CLUSTER: &str = "--cluster net --timeout 300";

/// Open-loop load from all members, of which every transfer must be saved once.
struct Load {
    process: Process,
    workload: String,
}

impl Load {
    fn start(workspace: &Workspace, duration_seconds: u32) -> Self {
        let workload =
            format!("{CLUSTER} --rate 200 --duration {duration_seconds} --receipts receipts.csv");
        let process = workspace.start_command(&format!("bench {workload}"));
        wait_until("a transfer is saved", || workspace.get_status()["heights"]["finalized"] != 0);
        Self { process, workload }
    }

    /// A lost or repeated transfer would make the balances differ from those of the replay.
    fn check_results(mut self, workspace: &Workspace) {
        let report = self.process.expect_json(0);
        assert_eq!(report["saved"], report["submitted"], "{report}");
        workspace.expect_json(0, &format!("replay {}", self.workload));
    }
}

pub fn rotate_key(workspace: &Workspace, member: usize, key: &str) -> Value {
    workspace.expect_json(0, &format!("rotate-key {CLUSTER} --member {member} --key {key}"))
}

/// Proposes `actions`, and applies them with the approvals of the devnet's members.
pub fn apply_change(workspace: &Workspace, actions: &str) -> Value {
    workspace
        .expect_json(0, &format!("change propose --cluster net --output change.json {actions}"));
    workspace.expect_json(0, &format!("change apply change.json {CLUSTER}"))
}

/// Returns the height of a new transfer by the owner of `from`.
pub fn submit_transfer(workspace: &Workspace, from: u32, extra_arguments: &str) -> u64 {
    let transfer = format!("--from {from} --to 7 --amount 1 --reference {}", rand::random::<u64>());
    let result = workspace
        .expect_json(0, format!("transfer {CLUSTER} {transfer} {extra_arguments}").trim_end());
    result["height"].as_u64().unwrap()
}

/// After a restart, a validator may vote before it serves its epochs, so this waits for both.
pub fn wait_until_voting(workspace: &Workspace, url: &str) {
    wait_until("the validator votes", || {
        let status = serde_json::from_str::<Value>(
            &workspace.run_command(&format!("status --url {url} --timeout 1")).stdout,
        );
        status.is_ok_and(|status| status["can_vote"] == true && status["phase"] == "active")
    });
    let (endpoint, path) = (Endpoint::new(url).unwrap(), paths::format_epochs(Epoch(0)));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_until("the validator serves its epochs", || {
        runtime.block_on(endpoint.get_borsh::<EpochPage>(&path, EpochPage::MAX_BYTES)).is_ok()
    });
}

/// Checks the aggregate proof and every height, from the genesis root alone.
pub fn audit_ledger(workspace: &Workspace, devnet: &Devnet, validator: usize) {
    let (root, url) = (
        format!("--genesis-root {}", devnet.get_genesis_root()),
        devnet.get_field(validator, "api_url"),
    );
    let height = submit_transfer(workspace, 0, "");
    for _ in 0..2 {
        workspace.expect_json(
            0,
            &format!(
                "audit {root} --url {url} --min-height {height} --timeout 300 --cache-dir cache"
            ),
        );
    }
    assert_eq!(std::fs::read_dir(workspace.get_path("cache")).unwrap().count(), 1);
    let config = format!("--config net/validator-{validator}/node.toml");
    workspace.expect_json(0, &format!("history export {config} --output archive"));
    let result = workspace.expect_json(
        0,
        &format!("history verify {root} --genesis-file net/genesis.json --archive archive"),
    );
    assert!(
        result["replayed"] == true && result["last_height"].as_u64() >= Some(height),
        "{result}"
    );
    workspace.expect_json(0, &format!("backup create {config} --output backup"));
    workspace.expect_json(0, &format!("backup verify {config} --backup backup"));
}

/// A profile in the new directory `name` that knows only genesis, with a copy of the member's key.
fn create_profile(workspace: &Workspace, devnet: &Devnet, name: &str, member: usize) -> String {
    std::fs::create_dir(workspace.get_path(name)).unwrap();
    let [from, to] = [&format!("net/validator-{member}"), name]
        .map(|directory| workspace.get_path(directory).join("transfer.key"));
    std::fs::copy(from, to).unwrap();
    let urls =
        [0, 1, 2, 3].map(|index| devnet.get_field(index, "api_url").replace("http:", "https:"));
    let profile = format!(
        "genesis_root = {:?}\ngenesis_file = '../net/genesis.json'\ntransfer_key_file = 'transfer.key'\n\
         validator_urls = {urls:?}\n",
        devnet.get_genesis_root()
    );
    workspace.write_file(&format!("{name}/profile.toml"), profile);
    format!("--profile {name}/profile.toml")
}
