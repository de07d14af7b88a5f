//! One table of two payments for one invoice, through every pair of entry points, under each condition.
//! `compatibility::upgrade` runs it with first payments by an earlier release.

pub mod model;
mod retries;
pub mod table;
mod unchecked_answers;

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;

use self::model::{Entry, FIRST_ENTRIES, Record};
use self::table::{Host, Table};
use super::proxy::write_proxy_profile;
use crate::epochs::restart::wait_for_height;
use crate::epochs::submit_transfer;
use crate::gateway::runs::start_ready_gateway;
use crate::gateway::{RESTART, start_gateway};
use crate::harness::{Devnet, Workspace, lock_machine};
use crate::storage::install_restart_with_options;
use crate::storage::pruning::{prune_history, wait_for_deduplication_window};

pub const FIRST_HOST: &str = "--cluster net --member 0";
/// Its state is in the workspace, and not in `net`.
const NEW_HOST: &str = "--profile proxy.toml";
const DEVNET: &str = "--accounts-file accounts.csv --set storage.snapshot_interval_heights=2";

/// Runs the second payments on a host and a gateway that have no state yet.
pub fn check_on_new_host(workspace: &Workspace, devnet: &Devnet, table: &mut Table) {
    write_proxy_profile(workspace, devnet, 0, |_| true);
    let (_gateway, caller) = start_ready_gateway(workspace, "new-data", "");
    table.check_second_payments(&Host::new(NEW_HOST, &caller));
}

/// The commands of `proxy.toml` get no response once they have sent a request, until the flag is cleared.
fn write_lossy_profile(workspace: &Workspace, devnet: &Devnet) -> Arc<AtomicBool> {
    let has_sent = Arc::new(AtomicBool::new(false));
    let flag = has_sent.clone();
    write_proxy_profile(workspace, devnet, 4, move |chunk| {
        let is_request = chunk.starts_with(b"POST /v1/requests");
        !(flag.fetch_or(is_request, Ordering::Relaxed) && chunk.starts_with(b"HTTP/"))
    });
    has_sent
}

#[test]
fn table_holds_on_the_same_host_after_interrupted_commands() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut table = Table::new(&workspace);
    let devnet = workspace.start_devnet(DEVNET);
    let (_gateway, caller) = start_ready_gateway(&workspace, "data", "");
    let (host, has_sent) = (Host::new(NEW_HOST, &caller), write_lossy_profile(&workspace, &devnet));
    for (first_index, entry) in FIRST_ENTRIES.into_iter().enumerate() {
        if matches!(entry, Entry::Submit { .. } | Entry::KeyedTransfer | Entry::KeylessTransfer) {
            let mut process = table.start_first(&host, first_index);
            process.send_signal(Signal::KILL);
            assert_eq!(process.wait_for_exit(), None);
            has_sent.store(false, Ordering::Relaxed);
        } else {
            table.pay_first(&host, first_index);
        }
    }
    write_proxy_profile(&workspace, &devnet, 0, |_| true);
    table.check_second_payments(&host);
}

#[test]
fn table_holds_on_a_new_host_while_the_own_validator_catches_up() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut table = Table::new(&workspace);
    let mut devnet = workspace.start_devnet(DEVNET);
    let (_gateway, caller) = start_ready_gateway(&workspace, "data", "");
    devnet.kill_validators(&[0]);
    table.pay_all_first(&Host::new(FIRST_HOST, &caller));
    devnet.restart_validator(&workspace, 0);
    check_on_new_host(&workspace, &devnet, &mut table);
}

#[test]
fn table_holds_on_a_new_host_while_the_own_validator_is_stopped() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut table = Table::new(&workspace);
    let devnet = workspace.start_devnet(DEVNET);
    let (_gateway, caller) = start_ready_gateway(&workspace, "data", "");
    table.pay_all_first(&Host::new(FIRST_HOST, &caller));
    devnet.kill_validators(&[0]);
    check_on_new_host(&workspace, &devnet, &mut table);
}

#[test]
fn table_holds_on_a_pruned_ledger_and_pays_nothing_without_the_own_validator() {
    let workspace = Workspace::new();
    let mut table = Table::new(&workspace);
    {
        let (_machine, _devnet) = (lock_machine(), workspace.start_devnet(DEVNET));
        let (_gateway, caller) = start_ready_gateway(&workspace, "data", "");
        table.pay_all_first(&Host::new(FIRST_HOST, &caller));
    }
    // Each start begins a segment, and a segment is pruned once a later one is old enough.
    let [.., old_height] = [(); 2].map(|()| {
        let (_machine, _devnet) = (lock_machine(), workspace.start_devnet(DEVNET));
        submit_transfer(&workspace, 1, "")
    });
    wait_for_deduplication_window();
    let _machine = lock_machine();
    // The key caches are complete, so they refuse no key.
    let start_first_gateway = || {
        let (gateway, caller) = start_gateway(&workspace, RESTART);
        caller.wait_until_ready();
        (gateway, caller)
    };
    let devnet = workspace.start_devnet(DEVNET);
    let gateway = start_first_gateway();
    prune_history(&workspace, &devnet, old_height);
    submit_transfer(&workspace, 0, "--key last");
    // A validator that kept running would still serve the pruned batches from its memory.
    drop((gateway, devnet));
    let mut devnet = workspace.start_devnet(DEVNET);
    devnet.kill_validators(&[0]);
    for name in ["net/payment-index", "data/payment-index"] {
        fs::remove_dir_all(workspace.get_path(name)).unwrap();
    }
    let (_gateway, caller) = start_first_gateway();
    let host = Host::new(FIRST_HOST, &caller);
    table.check_all_are_refused(&host);

    devnet.restart_validator(&workspace, 0);
    wait_for_height(&workspace, 0, submit_transfer(&workspace, 1, ""));
    table.check_second_payments(&host);
}

#[test]
fn table_holds_after_a_disaster_recovery_that_discards_half_of_the_first_payments() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut table = Table::new(&workspace);
    let devnet = workspace.start_devnet(DEVNET);
    let (gateway, caller) = start_ready_gateway(&workspace, "data", "");
    let (host, config) = (Host::new(FIRST_HOST, &caller), "--config net/validator-0/node.toml");
    let (kept, discarded) = ([0, 2, 4, 7], [1, 3, 5, 6]);
    kept.into_iter().for_each(|first_index| table.pay_first(&host, first_index));
    wait_for_height(&workspace, 0, submit_transfer(&workspace, 1, ""));
    workspace.expect_json(0, &format!("backup create {config} --output backup"));
    for first_index in discarded {
        table.pay_first(&host, first_index);
        table.records[first_index] = Record::Absent;
    }
    let root = devnet.get_genesis_root().to_owned();
    drop((gateway, devnet));

    for index in 0..4 {
        fs::remove_dir_all(workspace.get_path(&format!("net/validator-{index}/data"))).unwrap();
    }
    workspace.expect_json(0, &format!("backup restore {config} --backup backup"));
    for name in ["epochs", "verified-epoch", "verified-height"] {
        _ = fs::remove_file(workspace.get_path(&format!("net/{name}-{root:.16}")));
    }
    install_restart_with_options(&workspace, " --discard-through 1000");
    let _devnet = workspace.start_devnet(DEVNET);
    let (_gateway, caller) = start_ready_gateway(&workspace, "new-data", "");
    table.check_second_payments(&Host::new(FIRST_HOST, &caller));
}
