//! After a restart, a repeated key applies nothing that the discarded heights had rejected or ended.

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use super::quotas::replace_backup;
use crate::epochs::grants::{format_expiry, give_grant};
use crate::epochs::restart::propose_restart;
use crate::epochs::restart_evidence::{complete_restart, start_with_backup};
use crate::epochs::restart_key_changes::{CONSENT, lose_later_heights, propose_with_changes_of};
use crate::epochs::{CLUSTER, apply_change, create_profile, submit_transfer};
use crate::gateway::tokens::{add_token, get_status};
use crate::gateway::{CREATE, Caller, RESTART, start_gateway};
use crate::harness::{Devnet, Workspace, lock_machine};

const REFUSAL: &str = "a restart has discarded this key's call";

fn format_creation(account: u32, flags: &str) -> String {
    format!("grant create {CLUSTER} --account {account} {} {flags}", format_expiry(90))
}

fn format_end(grant_id: &str) -> String {
    format!("grant end {CLUSTER} --member 0 --grant-id {grant_id} --key end-{grant_id}")
}

fn restart_from_backup(workspace: &Workspace, devnet: &mut Devnet) {
    lose_later_heights(workspace, devnet);
    propose_restart(workspace, 0);
    complete_restart(workspace, devnet, CONSENT);
    submit_transfer(workspace, 0, "");
}

fn list_grants(workspace: &Workspace, member: u16) -> Value {
    let list = format!("grant list {CLUSTER} --member {member} --role owner");
    workspace.expect_json(0, &list)["grants"].take()
}

#[test]
fn repeat_of_a_creation_that_renewed_gives_a_lock_only_under_its_earlier_id() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let [mandate, lock] = [(1, false), (2, true)].map(|it| give_grant(&workspace, it.0, it.1));
    replace_backup(&workspace);
    let creations =
        [1, 2].map(|account| format_creation(account, "--grantee 0 --lock --key renew"));
    creations.iter().for_each(|creation| _ = workspace.expect_json(0, creation));
    workspace.expect_json(0, &format_end(&mandate));
    restart_from_backup(&workspace, &mut devnet);

    workspace.expect_error(2, &creations[0], REFUSAL);
    assert_eq!(list_grants(&workspace, 1), json!([]));
    assert_eq!(workspace.expect_json(0, &creations[1])["grant_id"], lock);
    workspace.expect_json(0, &format_creation(1, "--grantee 0 --lock --key new"));
}

#[test]
fn repeat_of_a_second_lock_waits_for_the_repeated_end_of_the_first() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let [first, second] = ["first", "second"]
        .map(|key| format_creation(1, &format!("--grantee 0 --lock --key {key}")));
    let end = format_end(workspace.expect_json(0, &first)["grant_id"].as_str().unwrap());
    workspace.expect_json(0, &end);
    let second_id = workspace.expect_json(0, &second)["grant_id"].take();
    restart_from_backup(&workspace, &mut devnet);

    workspace.expect_json(0, &first);
    workspace.expect_error(2, &second, "once that grant's end has been repeated");
    workspace.expect_json(0, &end);
    assert_eq!(workspace.expect_json(0, &second)["grant_id"], second_id);
}

#[test]
fn repeat_of_a_creation_that_renewed_a_mandate_of_rules_version_2_is_refused() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8 --rules-version 2");
    let id = give_grant(&workspace, 1, false);
    replace_backup(&workspace);
    let creation = format_creation(1, "--grantee 0 --key renew");
    assert_eq!(workspace.expect_json(0, &creation)["grant_id"], id);
    workspace.expect_json(0, &format_end(&id));
    restart_from_backup(&workspace, &mut devnet);

    workspace.expect_error(2, &creation, REFUSAL);
    assert_eq!(list_grants(&workspace, 1), json!([]));
}

#[test]
fn rejected_transfer_and_its_retry_pay_once_after_their_repeats() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let invoice = format!("transfer {CLUSTER} --from 1 --to 2 --amount 1500000000");
    let [attempt, retry] =
        ["attempt", "retry --repeat"].map(|key| format!("{invoice} --key {key}"));
    let deposit = format!("transfer {CLUSTER} --from 2 --to 1 --amount 900000000 --key deposit");
    assert_eq!(workspace.expect_json(1, &attempt)["status"], "insufficient_funds");
    workspace.expect_json(0, &deposit);
    workspace.expect_json(0, &retry);
    restart_from_backup(&workspace, &mut devnet);

    workspace.expect_json(0, &deposit);
    workspace.expect_error(2, &attempt, REFUSAL);
    workspace.expect_json(0, &retry);
}

#[test]
fn repeat_and_its_dry_run_follow_the_discarded_result_of_their_own_token() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let tokens = ["shop", "billing"].map(|name| add_token(&workspace, name));
    let start_callers = |flags: &str| {
        let (gateway, caller) = start_gateway(&workspace, &format!("{flags} --tokens tokens.toml"));
        caller.wait_until_ready();
        let mut callers = [caller.clone(), caller];
        callers.iter_mut().zip(&tokens).for_each(|(caller, token)| caller.token = token.clone());
        (gateway, callers)
    };
    let [payable, excessive] = ["5", "5000000000"]
        .map(|amount| json!({ "transfers": [{ "from": 0, "to": 1, "amount": amount }] }));
    let (gateway, [shop, billing]) = start_callers(CREATE);
    // The second token gets each key in its namespace.
    for (caller, bodies) in [(&shop, [&payable, &excessive]), (&billing, [&excessive, &payable])] {
        caller.post_json("/v1/transfers", "order-1", bodies[0]);
        caller.post_json("/v1/transfers", "order-2", bodies[1]);
    }
    drop(gateway);
    restart_from_backup(&workspace, &mut devnet);

    let (_gateway, [shop, billing]) = start_callers(RESTART);
    let post_call = |caller: &Caller, key, body| {
        get_status(&caller.post_once("/v1/transfers?wait_ms=60000", key, body)).to_owned()
    };
    let file = "from,to,amount,reference\n0,1,5,fee\n";
    let prediction = billing.post_once("/v1/runs?dry_run=true&wait_ms=60000", "order-1", file);
    assert_eq!(get_status(&prediction), "request_conflict");
    assert_eq!(post_call(&billing, "order-1", &excessive), "request_conflict");
    assert_eq!(post_call(&billing, "order-2", &payable), "applied");
    assert_eq!(post_call(&shop, "order-1", &payable), "applied");
    assert_eq!(post_call(&shop, "order-2", &excessive), "request_conflict");
}

#[test]
fn repeated_file_pays_no_row_that_the_discarded_heights_had_rejected() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    workspace.write_file("rows.csv", "from,to,amount,reference\n4,2,5,fee\n0,1,1500000000,INV-2\n");
    let submit = format!("submit {CLUSTER} --transfers rows.csv --key march --allow-partial");
    assert_eq!(workspace.expect_json(1, &submit)["statuses"]["insufficient_funds"], 1);
    restart_from_backup(&workspace, &mut devnet);
    workspace.expect_json(0, &format!("transfer {CLUSTER} --from 2 --to 0 --amount 900000000"));
    workspace.expect_error(2, &submit, "line 3 (amount 1500000000)");
    workspace.write_file("rows.csv", "from,to,amount,reference\n4,2,5,fee\n");
    assert_eq!(workspace.expect_json(0, &submit)["paid_now"], 1);
}

#[test]
fn gateway_sends_the_repeat_of_a_lock_only_after_an_earlier_one_on_its_account() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let (gateway, caller) = start_gateway(&workspace, CREATE);
    let expires_at = (Timestamp::now() + SignedDuration::from_hours(48)).to_string();
    let body = json!({ "account": 4, "grantee": 2, "expires_at": expires_at, "is_locked": true });
    let id = caller.post_json("/v1/grants", "first", &body)["results"][0]["grant_id"].take();
    let end = format!("grant end {CLUSTER} --member 2 --grant-id {}", id.as_str().unwrap());
    workspace.expect_json(0, &end);
    caller.post_json("/v1/grants", "second", &body);
    drop(gateway);
    restart_from_backup(&workspace, &mut devnet);

    let (_gateway, caller) = start_gateway(&workspace, RESTART);
    caller.wait_until_ready();
    caller.post_once("/v1/grants?wait_ms=0", "first", &body);
    let second = caller.post_once("/v1/grants?wait_ms=60000", "second", &body);
    assert_ne!(second["results"][0]["grant_id"], id, "{second}");
}

#[test]
#[ignore = "known failure: a held row leaves no record, and the debit that it matched is discarded"]
fn repeated_file_pays_no_row_that_it_had_held_for_a_debit() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let id = give_grant(&workspace, 1, false);
    let debit =
        format!("--member 0 --grant-id {id} --from 1 --to 0 --amount 500 --reference INV-2");
    workspace.expect_json(0, &format!("transfer {CLUSTER} {debit}"));
    workspace.write_file("rows.csv", "from,to,amount,reference\n1,2,5,INV-1\n1,0,500,INV-2\n");
    let submit = format!("submit {CLUSTER} --transfers rows.csv --key march --skip-paid");
    assert!(workspace.run_command(&submit).stdout.contains(r#""paid_now":1,"#));
    restart_from_backup(&workspace, &mut devnet);
    let repeat = workspace.run_command(&submit).stdout;
    assert!(!repeat.contains(r#""paid_now":2,"#), "{repeat}");
}

#[test]
fn gateway_refuses_the_repeat_of_a_rejected_creation() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    workspace.expect_json(0, &format_creation(4, "--grantee 1"));
    replace_backup(&workspace);
    let (gateway, caller) = start_gateway(&workspace, CREATE);
    let expires_at = (Timestamp::now() + SignedDuration::from_hours(48)).to_string();
    let body = json!({ "account": 4, "grantee": 2, "expires_at": expires_at, "is_locked": true });
    let rejection = caller.post_json("/v1/grants", "lock", &body);
    assert_eq!(rejection["results"][0]["status"], "grant_exists");
    drop(gateway);
    restart_from_backup(&workspace, &mut devnet);

    let (_gateway, caller) = start_gateway(&workspace, RESTART);
    caller.wait_until_ready();
    let refusal = caller.post_once("/v1/grants?wait_ms=60000", "lock", &body);
    assert!(refusal["code"] == "request_conflict", "{refusal}");
    assert_eq!(list_grants(&workspace, 0), json!([]));
    assert_eq!(caller.post_json("/v1/grants", "new", &body)["results"][0]["status"], "applied");
}

#[test]
fn repeat_on_another_host_does_not_create_a_grant_that_the_quorum_has_ended() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let creation = format_creation(1, "--grantee 0 --lock --key create");
    let id = workspace.expect_json(0, &creation)["grant_id"].take();
    apply_change(&workspace, &format!("--end-grant {}", id.as_str().unwrap()));
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 2"));
    lose_later_heights(&workspace, &devnet);
    propose_with_changes_of(&workspace, 2);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");

    let profile = create_profile(&workspace, &devnet, "other-host", 1);
    assert_eq!(
        workspace.expect_json(1, &creation.replace(CLUSTER, &profile))["status"],
        "no_grant"
    );
    assert_eq!(list_grants(&workspace, 1), json!([]));
}
