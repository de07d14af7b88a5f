//! Reads and audits give a true and complete answer, or fail.

mod addresses;
mod archives;
mod audits;
mod forgeries;
pub mod liars;
mod mirror;
mod quotas;
pub mod requests;
mod shares;
mod system_faults;
mod verified_height;

use crate::epochs::CLUSTER;
use crate::harness::{Devnet, Workspace};

/// Returns the option for a profile of `member`, in a directory of its own.
pub fn write_profile(workspace: &Workspace, devnet: &Devnet, member: usize) -> String {
    let urls = [0, 1, 2, 3].map(|index| devnet.get_field(index, "api_url"));
    let profile = format!(
        "genesis_root = '{}'\ngenesis_file = '../net/genesis.json'\n\
         transfer_key_file = '../net/validator-{member}/transfer.key'\nvalidator_urls = {urls:?}\n",
        devnet.get_genesis_root()
    );
    std::fs::create_dir_all(workspace.get_path(&format!("member-{member}"))).unwrap();
    workspace.write_file(&format!("member-{member}/profile.toml"), profile);
    format!("--profile member-{member}/profile.toml")
}

/// Exports the heights of validator 0, through at least `height`.
fn export_archive(workspace: &Workspace, height: u64, output: &str) {
    let read = format!("balance {CLUSTER} --account 0 --validator 0 --min-height {height}");
    workspace.expect_json(0, &read);
    let config = "--config net/validator-0/node.toml";
    workspace.expect_json(0, &format!("history export {config} --output {output}"));
}
