//! The account numbers that a restart retires by default, and the quotas of the members that open them.

use silverbrook_types::{Call, Operation};

use crate::epochs::restart::{
    format_approval, format_config_path, format_proposal, propose_restart, submit_proposal,
    wait_for_height,
};
use crate::epochs::restart_evidence::{complete_restart, halt_ledger, start_with_backup};
use crate::epochs::restart_key_changes::{CONSENT, lose_later_heights};
use crate::epochs::{CLUSTER, apply_change, audit_ledger, submit_transfer};
use crate::harness::{Devnet, Workspace, lock_machine};
use crate::reads::requests::{RequestSender, create_request};

/// Replaces `old-backup`, and returns its height.
pub(super) fn replace_backup(workspace: &Workspace) -> u64 {
    let height = submit_transfer(workspace, 0, "");
    wait_for_height(workspace, 0, height);
    let config = format_config_path(0);
    workspace.expect_json(0, &format!("backup create --config {config} --output old-backup"));
    height
}

/// Member 0 signs the openings itself, so no profile records them.
fn send_openings(workspace: &Workspace, devnet: &Devnet, count: usize) -> u64 {
    let call = Call { operations: vec![Operation::OpenAccount; count], ..Call::default() };
    let sender = RequestSender::new(workspace, devnet, 0);
    sender.send_request(0, &create_request(call, 0, 110_000)).unwrap().unwrap()
}

fn open_account(workspace: &Workspace, member: u16) -> u64 {
    let opening = format!("open-account {CLUSTER} --member {member}");
    workspace.expect_json(0, &opening)["account"].as_u64().unwrap()
}

#[test]
fn payment_to_a_discarded_account_that_no_approver_knows_reaches_no_new_owner() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8 --account-quota 1500");
    replace_backup(&workspace);
    [1000, 500].into_iter().for_each(|count| _ = send_openings(&workspace, &devnet, count));
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");

    assert_eq!(open_account(&workspace, 1), 8 + 4 * 1500);
    let payment = format!("transfer {CLUSTER} --from 4 --to 1507 --amount 5");
    assert_eq!(workspace.expect_json(1, &payment)["status"], "retired_account");
}

#[test]
fn retired_numbers_use_no_quota_and_keep_past_balances_readable() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8 --account-quota 3000");
    apply_change(&workspace, "--set-quota 2=1 --set-quota 3=0");
    let saved_opening = format!("open-account {CLUSTER} --member 0 --key kept");
    workspace.expect_json(0, &saved_opening);
    let kept_height = replace_backup(&workspace);
    halt_ledger(&workspace, &devnet, kept_height, &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    let proposal = workspace.read_file("restart.json");
    workspace.write_file("restart.json", proposal.replace("2999,", "3000,"));
    workspace.expect_error(2, &format_approval(0), "does not show the quotas");
    workspace.write_file("restart.json", proposal);
    complete_restart(&workspace, &mut devnet, CONSENT);
    apply_change(&workspace, "--set-quota 1=2");
    assert_eq!(workspace.expect_json(0, &saved_opening)["account"], 8);
    // These are denied. Validator 3 then gets the count of unopened numbers from its peers.
    let denied_height = send_openings(&workspace, &devnet, 5);
    std::fs::remove_dir_all(devnet.get_field(3, "data_dir")).unwrap();
    devnet.restart_validator(&workspace, 3);
    wait_for_height(&workspace, 3, denied_height);

    assert_eq!(
        workspace.expect_json(0, &format!("balances {CLUSTER} --output all.csv"))["accounts"],
        9
    );
    let format_opening = |member: u16| format!("open-account {CLUSTER} --member {member}");
    let commands = [1, 2].map(|member| workspace.start_command(&format_opening(member)));
    let mut accounts = commands.map(|mut it| it.expect_json(0)["account"].as_u64().unwrap());
    accounts.sort_unstable();
    assert_eq!(accounts, [6009, 6010]);
    assert_eq!(open_account(&workspace, 1), 6011);
    for member in [1, 2] {
        assert_eq!(workspace.expect_json(1, &format_opening(member))["status"], "quota_exceeded");
    }
    apply_change(&workspace, "--set-quota 1=7");
    let last_height = submit_transfer(&workspace, 0, "");
    wait_for_height(&workspace, 3, last_height);
    // The client checks the quotas of each table against that height's state root.
    for height in kept_height..=last_height {
        workspace
            .expect_json(0, &format!("balances {CLUSTER} --at-height {height} --output all.csv"));
    }
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn proposal_needs_a_count_if_the_quotas_allowed_millions_of_accounts() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --account-quota 500001");
    halt_ledger(&workspace, &devnet, replace_backup(&workspace), &[0]);
    workspace.expect_error(2, &format_proposal(0), "may have opened 2000004 accounts");
    submit_proposal(&workspace, &format!("{} --retire-accounts 5000", format_proposal(0)));
}

#[test]
fn abandoned_restart_raises_no_later_range() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, height) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    submit_proposal(&workspace, &format!("{} --retire-accounts 9000000", format_proposal(0)));
    workspace.expect_json(0, &format!("{} {CONSENT}", format_approval(0)));
    submit_proposal(&workspace, &format!("{} --retire-accounts 50", format_proposal(0)));
    assert!(workspace.read_file("restart.json").contains("\"end\": 58\n"));
}

#[test]
fn refusal_on_circuit_1_names_the_quota_that_opens_a_range_above_every_quota() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8 --circuit 1 --account-quota 9");
    halt_ledger(&workspace, &devnet, replace_backup(&workspace), &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");

    let refusal = workspace.run_command(&format!("open-account {CLUSTER} --member 2"));
    assert!(refusal.code != 0 && refusal.stderr.contains("--set-quota 2=45"), "{}", refusal.stderr);
    apply_change(&workspace, "--switch-circuit");
    apply_change(&workspace, "--set-quota 2=45");
    assert_eq!(open_account(&workspace, 2), 44);
}

#[test]
#[ignore = "known failure: an account beyond --retire-accounts, which no approver knows, gets a new owner"]
fn payment_to_a_discarded_account_beyond_the_retired_numbers_reaches_no_new_owner() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let [_, discarded] = [1, 2].map(|member| open_account(&workspace, member));
    lose_later_heights(&workspace, &devnet);
    submit_proposal(&workspace, &format!("{} --retire-accounts 1", format_proposal(0)));
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");
    assert_ne!(open_account(&workspace, 0), discarded);
}
