//! Grants through the commands, and across seals, crashes, state syncs, restores and restarts.

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use super::restart::{delete_data_directories, format_config_path, wait_for_height};
use super::restart_evidence::{complete_restart, start_with_backup};
use super::restart_key_changes::{CONSENT, lose_later_heights, propose_with_changes_of};
use super::{
    CLUSTER, apply_change, audit_ledger, create_profile, rotate_key, submit_transfer,
    wait_until_voting,
};
use crate::gateway::{CREATE, start_gateway};
use crate::harness::{Workspace, lock_machine};
use crate::storage::pruning::start_devnet_with_snapshots;

pub fn format_expiry(days: i64) -> String {
    format!("--expires-at {}", Timestamp::now() + SignedDuration::from_hours(24 * days))
}

/// A grant to member 0.
pub fn give_grant(workspace: &Workspace, account: u32, is_locked: bool) -> String {
    let terms = format!("{}{}", format_expiry(30), if is_locked { " --lock" } else { "" });
    let create = format!("grant create {CLUSTER} --account {account} --grantee 0 {terms}");
    workspace.expect_json(0, &create)["grant_id"].as_str().unwrap().to_owned()
}

/// Debits `account`, by member 0 under `grant_id` or else by its owner.
#[track_caller]
pub fn expect_debit(workspace: &Workspace, account: u32, grant_id: Option<&str>, expected: &str) {
    let grant = grant_id.map(|id| format!(" --member 0 --grant-id {id}")).unwrap_or_default();
    let transfer =
        format!("--from {account} --to 4 --amount 1 --reference {}", rand::random::<u64>());
    let code = i32::from(expected != "applied");
    assert_eq!(
        workspace.expect_json(code, &format!("transfer {CLUSTER} {transfer}{grant}"))["status"],
        expected
    );
}

#[track_caller]
fn expect_lock(workspace: &Workspace, account: u32, grant_id: &str) {
    expect_debit(workspace, account, None, "account_locked");
    expect_debit(workspace, account, Some(grant_id), "applied");
}

fn list_granted_accounts(workspace: &Workspace) -> Value {
    let list = workspace.expect_json(0, &format!("grant list {CLUSTER} --member 0 --role grantee"));
    list["grants"].as_array().unwrap().iter().map(|grant| grant["account"].clone()).collect()
}

#[test]
fn commands_create_renew_use_and_end_a_grant() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let (id, other) = (give_grant(&workspace, 1, false), give_grant(&workspace, 2, false));
    expect_debit(&workspace, 1, None, "applied");
    let renew = |arguments: String| format!("grant renew {CLUSTER} --grant-id {id} {arguments}");
    assert_eq!(
        workspace.expect_json(0, &renew(format!("{} --lock", format_expiry(31))))["grant_id"],
        id
    );
    assert_eq!(workspace.expect_json(0, &renew(format_expiry(32)))["grant_id"], id);
    assert_eq!(workspace.expect_json(1, &renew(format_expiry(1)))["status"], "grant_exists");
    let create = format!("grant create {CLUSTER} --member 1 {}", format_expiry(1));
    workspace.expect_error(2, &format!("{create} --account 2 --grantee 0"), "belongs to member 2");
    workspace.expect_error(
        2,
        &format!("{create} --account 5 --grantee 1"),
        "another member's index",
    );

    let settle = |amount: u64| {
        let legs = format!("--link 2:0:{amount}:{other} --link 0:3:7");
        format!("transfer {CLUSTER} --from 1 --to 0 --amount {amount} --grant-id {id} {legs}")
    };
    let prediction = workspace.expect_json(1, &format!("{} --dry-run", settle(1_000_000_005)));
    assert_eq!([0, 1].map(|index| &prediction["results"][index]["shortfall"]), ["6", "5"]);
    workspace.expect_json(0, &settle(9));
    let grant = workspace.expect_json(0, &format!("grant show {CLUSTER} --grant-id {id}"));
    assert_eq!(json!([grant["balance"], grant["is_locked"]]), json!(["999999990", true]));

    let end = format!("grant end {CLUSTER} --grant-id {id} --member");
    assert_eq!(workspace.expect_json(1, &format!("{end} 1"))["status"], "account_locked");
    workspace.expect_json(0, &format!("{end} 0"));
    workspace.expect_error(
        1,
        &format!("grant show {CLUSTER} --grant-id {id}"),
        "unknown, ended or expired",
    );
    assert_eq!(list_granted_accounts(&workspace), json!([2]));
    assert_ne!(give_grant(&workspace, 1, false), id);
    expect_debit(&workspace, 1, Some(&id), "no_grant");
}

#[test]
fn revocation_and_freezing_end_mandates_and_only_a_quorum_ends_a_lock() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let mandates = [1, 2, 3].map(|account| give_grant(&workspace, account, false));
    let locks = [5, 6].map(|account| give_grant(&workspace, account, true));
    let revocation = workspace.run_command(&format!("revoke-key {CLUSTER} --member 1"));
    assert!(
        revocation.stderr.contains(&format!("--end-grant {}", locks[0])),
        "{}",
        revocation.stderr
    );
    apply_change(&workspace, "--freeze 2");
    let rotation =
        workspace.run_command(&format!("rotate-key {CLUSTER} --member 3 --key transfer"));
    assert!(
        rotation.stderr.contains(&format!("--grant-id {}", mandates[2])),
        "{}",
        rotation.stderr
    );
    rotate_key(&workspace, 1, "transfer");
    apply_change(&workspace, "--unfreeze 2");

    for (account, expected) in [(1, "no_grant"), (2, "no_grant"), (3, "applied")] {
        expect_debit(&workspace, account, Some(&mandates[account as usize - 1]), expected);
    }
    expect_lock(&workspace, 5, &locks[0]);
    apply_change(&workspace, &format!("--end-grant {}", locks[0]));
    expect_debit(&workspace, 5, None, "applied");
    expect_lock(&workspace, 6, &locks[1]);
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn own_profile_lists_a_thiefs_lock_which_takes_no_deposit_until_it_is_renewed() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (profile, lock) =
        (create_profile(&workspace, &devnet, "owner", 1), give_grant(&workspace, 5, true));
    let expect_listed_lock = |command: &str| {
        let flags = "--admin-key net/validator-1/admin.key --timeout 300";
        let output = workspace.run_command(&format!("{command} {profile} {flags}"));
        assert!(output.stderr.contains(&format!("--end-grant {lock}")), "{}", output.stderr);
    };
    expect_listed_lock("revoke-key");
    expect_listed_lock("rotate-key --key transfer");

    let deposit = format!("transfer {CLUSTER} --from 2 --to 5 --amount 5");
    let prediction = workspace.expect_json(1, &format!("{deposit} --dry-run"));
    assert_eq!(prediction["results"][0]["status"], "deposits_suspended");
    assert_eq!(workspace.expect_json(1, &deposit)["status"], "deposits_suspended");
    expect_debit(&workspace, 5, Some(&lock), "applied");
    workspace.expect_json(
        0,
        &format!("grant renew {profile} --grant-id {lock} {} --timeout 300", format_expiry(31)),
    );
    workspace.expect_json(0, &deposit);
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn renewal_of_an_ended_grant_creates_none_and_its_key_outlasts_the_switch_of_rules() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8 --rules-version 2");
    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    let create = format!("grant create {CLUSTER} --account 4 --grantee 1 {}", format_expiry(1));
    let id = workspace.expect_json(0, &create)["grant_id"].as_str().unwrap().to_owned();
    let renewal =
        format!("grant renew {CLUSTER} --grant-id {id} {} --key renewal", format_expiry(2));
    let height = workspace.expect_json(0, &renewal)["height"].take();
    apply_change(&workspace, "--rules-version 3");
    assert_eq!(workspace.expect_json(0, &renewal)["height"], height);

    workspace.expect_json(0, &format!("grant end {CLUSTER} --member 1 --grant-id {id}"));
    let expires_at = Timestamp::now() + SignedDuration::from_hours(1);
    let body = json!({ "account": 4, "grantee": 1, "expires_at": expires_at, "is_locked": true, "grant_id": id });
    caller.wait_until_ready();
    caller.get_json(&format!("/v1/accounts/4?min_height={}", submit_transfer(&workspace, 0, "")));
    assert_eq!(caller.post_json("/v1/grants", "late", &body)["results"][0]["status"], "no_grant");
    workspace.expect_json(0, &format!("transfer {CLUSTER} --from 4 --to 0 --amount 1"));
}

#[test]
fn lock_holds_after_kills_a_state_sync_and_a_restore() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = start_devnet_with_snapshots(&workspace);
    let lock = give_grant(&workspace, 1, true);
    let height = (0..4).map(|_| submit_transfer(&workspace, 0, "")).max().unwrap();
    for index in 0..3 {
        let export = format!(
            "export-proof --url {} --output bundle-{index}",
            devnet.get_field(index, "api_url")
        );
        workspace.expect_json(0, &format!("{export} --min-height {height} --timeout 300"));
    }
    devnet.kill_validators(&[0, 1, 2, 3]);
    let config = format!("--config {}", format_config_path(2));
    for index in 0..3 {
        std::fs::remove_dir_all(format!("{}/proofs", devnet.get_field(index, "data_dir"))).unwrap();
    }
    delete_data_directories(&devnet, &[3]);
    let start_validator = |index| devnet.start_validator(&workspace, index, &[]);
    let [_first, second, third, wiped] = [0, 1, 2, 3].map(start_validator);
    wait_for_height(&workspace, 3, submit_transfer(&workspace, 0, ""));
    wait_until_voting(&workspace, devnet.get_field(3, "api_url"));
    assert!(wiped.read_log().contains("state sync finished"), "{}", wiped.read_log());

    // Each quorum now needs the validator that has synced, and then also the restored one.
    workspace.expect_json(0, &format!("backup create {config} --output copy"));
    drop(third);
    expect_lock(&workspace, 1, &lock);
    delete_data_directories(&devnet, &[2]);
    workspace.expect_json(0, &format!("backup restore {config} --backup copy"));
    devnet.restart_validator(&workspace, 2);
    submit_transfer(&workspace, 0, "");
    wait_until_voting(&workspace, devnet.get_field(2, "api_url"));
    drop(second);
    expect_lock(&workspace, 1, &lock);
    assert_eq!(list_granted_accounts(&workspace), json!([1]));
}

#[test]
fn restart_keeps_a_lock_and_ends_the_mandate_of_a_key_that_a_discarded_seal_revoked() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let (mandate, lock) = (give_grant(&workspace, 2, false), give_grant(&workspace, 6, true));
    wait_for_height(&workspace, 0, submit_transfer(&workspace, 0, ""));
    workspace.expect_json(
        0,
        &format!("backup create --config {} --output old-backup", format_config_path(0)),
    );
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 2"));
    lose_later_heights(&workspace, &devnet);
    propose_with_changes_of(&workspace, 2);
    complete_restart(&workspace, &mut devnet, CONSENT);

    rotate_key(&workspace, 2, "transfer");
    expect_debit(&workspace, 2, Some(&mandate), "no_grant");
    expect_lock(&workspace, 6, &lock);
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn bench_with_delegated_accounts_matches_a_replay_and_ends_their_locks() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 40");
    let bench = format!("bench {CLUSTER} --rate 200 --duration 1 --rejection-share 0.2 --verify");
    // The second run would be refused its grants, or its debits, if the first had left a lock.
    for grants in ["--delegated-accounts 10", "--delegated-accounts 5 --idle-grants 251"] {
        let result = workspace.expect_json(0, &format!("{bench} {grants}"));
        assert_eq!(json!([result["saved"], result["verified"]]), json!([200, true]));
    }
    workspace.expect_error(1, &format!("{bench} --delegated-accounts 6"), "grant_limit_exceeded");
}
