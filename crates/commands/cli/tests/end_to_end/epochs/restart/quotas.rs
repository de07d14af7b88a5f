//! The account numbers that a restart retires, and the quota of the member that opens them.

use crate::epochs::restart::{format_config_path, propose_restart, wait_for_height};
use crate::epochs::restart_evidence::{complete_restart, halt_ledger, start_with_backup};
use crate::epochs::restart_key_changes::CONSENT;
use crate::epochs::{CLUSTER, apply_change, submit_transfer};
use crate::harness::{Workspace, lock_machine};

#[test]
fn member_with_a_small_quota_opens_an_account_after_a_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    apply_change(&workspace, "--set-quota 2=500");
    let height = submit_transfer(&workspace, 0, "");
    wait_for_height(&workspace, 0, height);
    let config = format_config_path(0);
    workspace.expect_json(0, &format!("backup create --config {config} --output old-backup"));
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");

    // The first attempt may be refused until member 1 has opened the retired numbers.
    let opening = format!("open-account {CLUSTER} --member 2 --key open");
    workspace.run_command(&opening);
    workspace.expect_json(0, &format!("open-account {CLUSTER} --member 1 --key open"));
    workspace.expect_json(0, &opening);
}

#[test]
fn refusal_names_the_quota_that_opens_a_range_above_every_quota() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, height) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    apply_change(&workspace, "--set-quota 0=9 --set-quota 1=9 --set-quota 2=9 --set-quota 3=9");

    let opening = format!("open-account {CLUSTER} --member 2 --key open");
    let refusal = workspace.run_command(&opening);
    assert!(
        refusal.code != 0 && refusal.stderr.contains("--set-quota 2=1009"),
        "{}",
        refusal.stderr
    );
    apply_change(&workspace, "--set-quota 2=1009");
    assert_eq!(workspace.expect_json(0, &opening)["account"], 1008);
}
