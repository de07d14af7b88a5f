//! Reads after the clocks have advanced far enough for pruning.

use serde_json::Value;

use crate::epochs::CLUSTER;
use crate::harness::{BINARY, Workspace, lock_machine, wait_until};
use crate::system_faults::start_wrapped_validators;

const LATER: &str = "env LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1 FAKETIME=+2d \
                     FAKETIME_DONT_FAKE_MONOTONIC=1";

fn run_wrapped(workspace: &Workspace, wrapper: &str, arguments: &str) -> Value {
    let command = format!("{wrapper} {} {arguments}", *BINARY);
    workspace.start_process(command.split(' ')).expect_json(0)
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn past_balances_are_read_although_the_seal_that_granted_a_replaced_quota_is_pruned() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let settings = [
        "snapshot_interval_heights=1",
        "archive_dir='archives'",
        "archive_interval_seconds=1",
        "min_history_days=1",
        "max_history_days=1",
    ];
    let settings = settings.map(|setting| format!("--set storage.{setting}")).join(" ");
    let devnet = workspace.start_devnet(&format!("--accounts 8 {settings}"));
    let set_quotas = |wrapper, actions: &str| {
        let propose = format!("change propose --cluster net --output change.json {actions}");
        run_wrapped(&workspace, wrapper, &propose);
        run_wrapped(&workspace, wrapper, &format!("change apply change.json {CLUSTER}"))
    };
    let open_account = |wrapper, member, key| {
        let command = format!("open-account {CLUSTER} --member {member} --key {key}");
        run_wrapped(&workspace, wrapper, &command)["height"].clone()
    };
    open_account("env", 2, "before");
    set_quotas("env", "--set-quota 2=50");
    open_account("env", 3, "before");
    set_quotas("env", "--set-quota 3=60");
    let pruned_height = open_account("env", 2, "after");
    open_account("env", 3, "after");
    open_account("env", 0, "last");

    let _validators = start_wrapped_validators(&workspace, &devnet, |_| LATER.to_owned());
    let height = open_account(LATER, 2, "kept");
    set_quotas(LATER, "--set-quota 2=100 --set-quota 3=100");
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let url = format!("{}/v1/headers?from={pruned_height}", devnet.get_field(0, "api_url"));
    wait_until("validator 0 has pruned both grants", || {
        http.get(&url).send().is_ok_and(|response| response.status() == 410)
    });
    // A validator that is behind `min_height` reports a pruned start without waiting.
    let page =
        format!("{}/v1/members/2/lanes/keys?min_height=999999", devnet.get_field(0, "api_url"));
    assert_eq!(http.get(page).send().unwrap().status(), 410);
    let balances =
        format!("balances {CLUSTER} --validator 0 --at-height {height} --output all.csv");
    assert_eq!(run_wrapped(&workspace, LATER, &balances)["accounts"], 14);
}
