//! After a restart that discards heights, no account number, grant or key serves another party (rule D10).

use serde_json::json;

use super::quotas::replace_backup;
use crate::epochs::grants::{expect_debit, format_expiry, give_grant};
use crate::epochs::members::add_validator;
use crate::epochs::restart::{
    delete_data_directories, format_approval, format_config_path, format_installation,
    format_proposal, format_undeclared_proposal, propose_restart, submit_proposal, wait_for_height,
};
use crate::epochs::restart_evidence::{
    complete_restart, halt_ledger, list_profile_caches, start_with_backup,
};
use crate::epochs::restart_key_changes::{CONSENT, lose_later_heights, propose_with_changes_of};
use crate::epochs::{
    CLUSTER, apply_change, audit_ledger, create_profile, rotate_key, submit_transfer,
};
use crate::gateway::{CREATE, connect_caller, start_gateway};
use crate::harness::{Workspace, lock_machine, wait_until};

#[test]
fn payment_to_a_discarded_account_reaches_no_new_owner() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let open_account = |member: u16| {
        let opening = format!("open-account {CLUSTER} --member {member} --key open");
        workspace.expect_json(0, &opening)["account"].as_u64().unwrap()
    };
    let format_payment =
        |to: u64| format!("transfer {CLUSTER} --from 4 --to {to} --amount 5 --key pay-{to}");
    assert_eq!([1, 2].map(open_account), [8, 9]);
    workspace.expect_json(0, &format_payment(8));
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[0, 1, 2, 3]);

    let approval = format!("{} --cluster net {CONSENT}", format_approval(0));
    submit_proposal(&workspace, &format!("{} --retire-accounts 1", format_proposal(0)));
    workspace.expect_error(2, &approval, "`--retire-accounts 1002`");
    propose_restart(&workspace, 0);
    let proposal = workspace.read_file("restart.json");
    workspace.write_file("restart.json", proposal.replace("\"start\": 8", "\"start\": 7"));
    workspace.expect_error(2, &approval, "does not show that the ledger has 7 accounts");
    workspace.write_file("restart.json", proposal);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");

    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    let opened = caller.post_json("/v1/accounts", "open", json!({}));
    let accounts = [opened["results"][0]["account"].as_u64().unwrap(), open_account(2)];
    assert_eq!(accounts, [40_008, 40_009]);
    let mut listed = json!(null);
    wait_until("the gateway lists its accounts", || {
        listed = caller.get_json("/v1/accounts")["accounts"].take();
        listed.is_array()
    });
    assert_eq!([0, 1, 2].map(|index| &listed[index]["account"]), [0, 4, 40_008]);
    for retired in [8, 9, 40_007] {
        assert_eq!(workspace.expect_json(1, &format_payment(retired))["status"], "retired_account");
    }
    accounts.into_iter().for_each(|to| drop(workspace.expect_json(0, &format_payment(to))));
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn payer_of_a_discarded_account_refuses_a_range_that_omits_it() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, _) = start_with_backup(&workspace);
    for member in [1, 2] {
        workspace.expect_json(0, &format!("open-account {CLUSTER} --member {member}"));
    }
    let payers = ["command", "file"].map(|name| create_profile(&workspace, &devnet, name, 0));
    workspace.expect_json(0, &format!("transfer {} --from 0 --to 9 --amount 5", payers[0]));
    workspace.write_file("rows.csv", "from,to,amount\n0,9,6\n");
    workspace.expect_json(0, &format!("submit {} --transfers rows.csv", payers[1]));
    lose_later_heights(&workspace, &devnet);
    submit_proposal(&workspace, &format!("{} --retire-accounts 1", format_proposal(0)));
    for payer in payers {
        let approval = format!("{} {payer} {CONSENT}", format_approval(0));
        workspace.expect_error(2, &approval, "`--retire-accounts 1002`");
    }
}

#[test]
fn second_restart_from_the_same_backup_retires_more_and_a_waiting_opening_skips_the_range() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, height) = start_with_backup(&workspace);
    let (gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    // Every validator keeps its heights, so the gateway survives the restart.
    halt_ledger(&workspace, &devnet, height, &[]);
    assert!(caller.post_once("/v1/accounts?wait_ms=100", "open", json!({}))["code"].is_string());
    propose_restart(
        &workspace,
        (0..3).max_by_key(|&index| propose_restart(&workspace, index)).unwrap(),
    );
    complete_restart(&workspace, &mut devnet, "");
    submit_transfer(&workspace, 0, "");
    caller.wait_until_ready();
    assert_eq!(
        caller.post_json("/v1/accounts", "open", json!({}))["results"][0]["account"],
        40_008
    );

    drop(gateway);
    (0..3).for_each(|_| drop(devnet.stop_restarted_validator()));
    delete_data_directories(&devnet, &[0, 1]);
    for config in [0, 1].map(format_config_path) {
        workspace.expect_json(0, &format!("backup restore --config {config} --backup old-backup"));
    }
    // The profile shows the first restart, but no longer the account.
    let counter = format!("net/used-accounts-{:.16}", devnet.get_genesis_root());
    std::fs::remove_file(workspace.get_path(&counter)).unwrap();
    // So does the proposer's record of its installed restarts.
    propose_restart(&workspace, 0);
    assert!(workspace.read_file("restart.json").contains("\"end\": 80009"));
    let record = format!("net/validator-0/approved-numbers-{:.16}", devnet.get_genesis_root());
    std::fs::remove_file(workspace.get_path(&record)).unwrap();
    let approval = format!("{} --cluster net {CONSENT}", format_approval(1));
    for count in [40_000, 40_001] {
        submit_proposal(&workspace, &format!("{} --retire-accounts {count}", format_proposal(0)));
        workspace.expect_error(2, &approval, "`--retire-accounts 41001`");
    }
}

#[test]
fn grant_that_ended_in_discarded_heights_stays_ended() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let [ended, revoked] = [1, 2].map(|account| give_grant(&workspace, account, false));
    let [quorum_ended, stolen] = [5, 6].map(|account| give_grant(&workspace, account, true));
    replace_backup(&workspace);
    workspace.expect_json(0, &format!("grant end {CLUSTER} --member 1 --grant-id {ended}"));
    apply_change(&workspace, &format!("--end-grant {quorum_ended}"));
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 2"));
    rotate_key(&workspace, 2, "transfer");
    lose_later_heights(&workspace, &devnet);
    propose_with_changes_of(&workspace, 2);
    complete_restart(&workspace, &mut devnet, CONSENT);

    for (account, id) in [(1, &ended), (2, &revoked), (5, &quorum_ended)] {
        expect_debit(&workspace, account, Some(id), "no_grant");
    }
    expect_debit(&workspace, 6, Some(&stolen), "applied");
    let deposit = format!("transfer {CLUSTER} --from 4 --to 6 --amount 5");
    assert_eq!(workspace.expect_json(1, &deposit)["status"], "deposits_suspended");
    expect_debit(&workspace, 1, Some(&give_grant(&workspace, 1, false)), "applied");
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn repeated_keys_end_the_grant_that_they_create_again() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let terms = format!("--account 1 --grantee 0 {}", format_expiry(30));
    let creation = format!("grant create {CLUSTER} {terms} --key create");
    let id = workspace.expect_json(0, &creation)["grant_id"].as_str().unwrap().to_owned();
    let end = format!("grant end {CLUSTER} --member 1 --grant-id {id} --key end");
    workspace.expect_json(0, &end);
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");

    assert_eq!(workspace.expect_json(0, &creation)["grant_id"], id);
    expect_debit(&workspace, 1, Some(&id), "applied");
    workspace.expect_json(0, &end);
    expect_debit(&workspace, 1, Some(&id), "no_grant");
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn rejected_rows_from_before_a_restart_are_checked_against_later_payments() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    (0..15).for_each(|_| _ = submit_transfer(&workspace, 0, ""));
    workspace.write_file("rows.csv", "from,to,amount,reference\n1,2,5,fee\n5,2,1500000000,INV-1\n");
    let submit = format!("submit {CLUSTER} --transfers rows.csv --key march --allow-partial");
    workspace.expect_json(1, &format!("{submit} --rejected rejected.csv"));
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    for transfer in [
        "--from 1 --to 5 --amount 900000000",
        "--from 5 --to 2 --amount 1500000000 --reference INV-1",
        "--from 2 --to 5 --amount 1600000000",
    ] {
        workspace.expect_json(0, &format!("transfer {CLUSTER} {transfer}"));
    }
    workspace.expect_error(
        2,
        &format!("submit {CLUSTER} --transfers rejected.csv"),
        "nothing was paid",
    );
}

#[test]
fn transfer_to_a_retired_account_is_rejected_alone_on_circuit_1() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8 --circuit 1");
    replace_backup(&workspace);
    lose_later_heights(&workspace, &devnet);
    submit_proposal(&workspace, &format!("{} --retire-accounts 2", format_proposal(0)));
    complete_restart(&workspace, &mut devnet, CONSENT);
    assert_eq!(
        workspace.expect_json(0, &format!("open-account {CLUSTER} --member 1"))["account"],
        10
    );
    workspace.write_file("rows.csv", "from,to,amount\n0,8,5\n0,10,6\n");
    let result =
        workspace.expect_json(1, &format!("submit {CLUSTER} --transfers rows.csv --allow-partial"));
    assert_eq!(result["statuses"], json!({ "applied": 1, "retired_account": 1 }));
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn restart_activates_the_latest_rules() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8 --rules-version 1");
    replace_backup(&workspace);
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    expect_debit(&workspace, 1, Some(&give_grant(&workspace, 1, true)), "applied");
    assert_eq!(workspace.expect_json(0, "change members --cluster net")["rules_version"], 3);
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn member_whose_admission_was_discarded_cannot_rejoin_with_its_revoked_key() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let validator = add_validator(&workspace, &devnet, 4);
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 4"));
    drop(validator);
    lose_later_heights(&workspace, &devnet);
    let record = format!("net/validator-4/key-changes-{:.16}", devnet.get_genesis_root());
    submit_proposal(&workspace, &format!("{} --key-changes {record}", format_proposal(0)));
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");
    let admission =
        "change propose --cluster net --output again.json --add-member net/validator-4/member.json";
    workspace.expect_json(0, admission);
    workspace.expect_error(2, &format!("change apply again.json {CLUSTER}"), "retired key");
    let history = workspace.expect_json(0, "change history --cluster net");
    assert!(history["changes"][0]["undone_actions"][0]["add_member"].is_object(), "{history}");
}

#[test]
fn discarded_index_needs_consent_for_another_member_and_blocks_no_later_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let join = |directory: &str, name: &str| {
        let root = devnet.get_genesis_root();
        workspace.expect_json(
            0,
            &format!("change join --dir {directory} --name {name} --genesis-root {root}"),
        );
    };
    join("net/validator-4", "market");
    join("stranger", "stranger");
    apply_change(&workspace, "--add-member net/validator-4/member.json --set-quota 1=7");
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    let height = submit_transfer(&workspace, 0, "");
    let admission = "change propose --cluster net --output again.json --add-member";
    workspace.expect_error(2, &format!("{admission} stranger/member.json"), "\"market\" had");
    workspace.expect_json(0, &format!("{admission} stranger/member.json --reuse-index"));
    workspace.expect_json(0, &format!("{admission} net/validator-4/member.json"));

    // Member 1 keeps its record of the discarded seal.
    wait_for_height(&workspace, 1, height);
    (0..3).for_each(|_| drop(devnet.stop_restarted_validator()));
    submit_proposal(&workspace, &format_undeclared_proposal(1));
    assert!(!workspace.read_file("restart.json").contains("discard_heights"));
    workspace.expect_json(0, &format!("{} {CONSENT}", format_approval(1)));
}

#[test]
fn key_that_an_absent_member_revoked_does_not_pay_after_a_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 3"));
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");
    let transfer = "transfer --cluster net --from 3 --to 4 --amount 1 --timeout 10";
    let theft = workspace.run_command(transfer);
    assert_ne!(theft.code, 0, "{}", theft.stdout);
    assert!(theft.stderr.contains("rotate-key --key transfer"), "{}", theft.stderr);
    let flags = "--member 3 --data-dir data --token-file token";
    let gateway = workspace.start_command(&format!("gateway --cluster net {flags} {CREATE}"));
    let caller = connect_caller(&workspace, &gateway);
    let body = json!({ "transfers": [{ "from": 3, "to": 4, "amount": "1" }] });
    wait_until("a dry run names the remedy", || {
        let prediction = caller.post_once("/v1/transfers/dry-run", "unused", &body);
        prediction.to_string().contains("rotate-key --key transfer")
    });
    rotate_key(&workspace, 3, "transfer");
    caller.wait_until_ready();
    submit_transfer(&workspace, 3, "");
}

#[test]
fn gateway_of_a_member_that_was_absent_from_a_restart_is_not_ready() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");
    let flags = "--member 3 --data-dir data --token-file token";
    let gateway = workspace.start_command(&format!("gateway --cluster net {flags} {CREATE}"));
    let caller = connect_caller(&workspace, &gateway);
    let body = json!({ "transfers": [{ "from": 3, "to": 4, "amount": "1" }] });
    wait_until("a dry run shows that member 3 cannot pay", || {
        let prediction = caller.post_once("/v1/transfers/dry-run", "unused", &body);
        prediction.to_string().contains("rotate-key --key transfer")
    });
    // At its start, a gateway is also unready until it has reached a quorum.
    wait_until("/ready is 200, or names the key", || {
        let (status, text) = caller.read_readiness();
        status == 200 || text.contains("key")
    });
    let (status, text) = caller.read_readiness();
    assert_eq!(status, 503, "{text}");
}

#[test]
fn gateway_whose_copy_of_the_restart_lacks_its_approval_is_ready_once_a_validator_accepts_its_key()
{
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    workspace.expect_json(0, &format!("{} {CONSENT}", format_approval(3)));
    complete_restart(&workspace, &mut devnet, CONSENT);
    // The profile now has a copy with three approvals.
    submit_transfer(&workspace, 0, "");
    workspace.expect_json(0, &format!("{} 3.json", format_installation(3)));
    devnet.restart_validator(&workspace, 3);

    let flags = "--member 3 --data-dir data --token-file token";
    let gateway = workspace.start_command(&format!("gateway --cluster net {flags} {CREATE}"));
    connect_caller(&workspace, &gateway).wait_until_ready();
    assert!(gateway.read_log().contains("rotate-key --key transfer"), "{}", gateway.read_log());
}

#[test]
fn discarded_index_is_not_reused_by_a_proposer_without_its_record() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    for name in ["market", "stranger"] {
        let root = devnet.get_genesis_root();
        workspace.expect_json(
            0,
            &format!("change join --dir {name} --name {name} --genesis-root {root}"),
        );
    }
    apply_change(&workspace, "--add-member market/member.json");
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");
    let admission =
        "change propose --cluster net --output again.json --add-member stranger/member.json";
    workspace.expect_error(2, admission, "--reuse-index");

    // This proposer has no key either, so the approvers object, without a profile or a network.
    let profile = create_profile(&workspace, &devnet, "other-host", 1);
    let admission = admission.replace("--cluster net", &profile);
    let approval =
        "change approve again.json --admin-key net/validator-2/admin.key --output own.json";
    workspace.expect_json(0, &admission);
    workspace.expect_error(2, approval, "--reuse-index");
    for accepted in [format!("{admission} --reuse-index"), admission.replace("stranger", "market")]
    {
        workspace.expect_json(0, &accepted);
        workspace.expect_json(0, approval);
    }
}

#[test]
#[ignore = "known failure: without `approved-numbers-*`, an approver gives a discarded index to another member"]
fn discarded_index_is_not_reused_by_an_approver_that_has_lost_its_record() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let root = devnet.get_genesis_root().to_owned();
    for name in ["market", "stranger"] {
        workspace.expect_json(
            0,
            &format!("change join --dir {name} --name {name} --genesis-root {root}"),
        );
    }
    apply_change(&workspace, "--add-member market/member.json");
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");
    let profile = create_profile(&workspace, &devnet, "other-host", 1);
    workspace.expect_json(
        0,
        &format!("change propose {profile} --output again.json --add-member stranger/member.json"),
    );
    let approval =
        "change approve again.json --admin-key net/validator-2/admin.key --output own.json";
    workspace.expect_error(2, approval, "--reuse-index");

    let record = format!("net/validator-2/approved-numbers-{root:.16}");
    std::fs::remove_file(workspace.get_path(&record)).unwrap();
    let result = workspace.run_command(approval);
    assert_eq!(result.code, 2, "approved without {record}: {}", result.stdout);
}

#[test]
fn index_that_was_approved_for_two_members_goes_only_to_the_admitted_one() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let root = devnet.get_genesis_root().to_owned();
    let format_admission = |name: &str| {
        format!("change propose --cluster net --output {name}.json --add-member {name}/member.json")
    };
    workspace.expect_json(
        0,
        &format!("change join --dir net/validator-4 --name market --genesis-root {root}"),
    );
    workspace.expect_json(
        0,
        &format!("change join --dir stranger --name stranger --genesis-root {root}"),
    );
    workspace.expect_json(0, &format_admission("stranger"));
    apply_change(&workspace, "--add-member net/validator-4/member.json");
    for index in 0..4 {
        let key = format!("--admin-key net/validator-{index}/admin.key");
        workspace.expect_json(0, &format!("change approve stranger.json {key} --output own.json"));
    }
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");

    let readmission =
        "change propose --cluster net --output again.json --add-member net/validator-4/member.json";
    workspace.expect_json(0, readmission);
    std::fs::remove_file(workspace.get_path(&format!("net/validator-4/key-changes-{root:.16}")))
        .unwrap();
    workspace.expect_error(2, &format_admission("stranger"), "--reuse-index");
}

#[test]
fn seal_of_an_earlier_branch_does_not_settle_an_index_that_a_later_one_has_reused() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let root = devnet.get_genesis_root().to_owned();
    for (directory, name) in [("net/validator-4", "first"), ("second", "second")] {
        let join = format!("change join --dir {directory} --name {name} --genesis-root {root}");
        workspace.expect_json(0, &join);
    }
    apply_change(&workspace, "--add-member net/validator-4/member.json");
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    let height = submit_transfer(&workspace, 0, "");
    let admission = "change propose --cluster net --output again.json --add-member";
    workspace.expect_json(0, &format!("{admission} second/member.json --reuse-index"));
    workspace.expect_json(
        0,
        "change approve again.json --admin-key net/validator-2/admin.key --output own.json",
    );

    // The second restart may discard that admission.
    (0..3).for_each(|index| _ = wait_for_height(&workspace, index, height));
    (0..3).for_each(|_| drop(devnet.stop_restarted_validator()));
    propose_restart(
        &workspace,
        (0..3).max_by_key(|&index| propose_restart(&workspace, index)).unwrap(),
    );
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");
    workspace.expect_error(
        2,
        &format!("{admission} net/validator-4/member.json"),
        "\"second\" had",
    );
}

#[test]
fn repeated_keys_end_a_mandate_that_a_discarded_creation_had_renewed() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let id = give_grant(&workspace, 1, false);
    replace_backup(&workspace);
    let terms = format!("--account 1 --grantee 0 {}", format_expiry(90));
    let renewal = format!("grant create {CLUSTER} {terms} --key renew");
    let end = format!("grant end {CLUSTER} --member 1 --grant-id {id} --key end");
    assert_eq!(workspace.expect_json(0, &renewal)["grant_id"], id);
    workspace.expect_json(0, &end);
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");

    let repeated_id = workspace.expect_json(0, &renewal)["grant_id"].take();
    assert_eq!(
        workspace.expect_json(0, &format!("{end} --receipt end.receipt"))["grant_id"],
        repeated_id
    );
    let verification = format!("verify --genesis-root {} end.receipt", devnet.get_genesis_root());
    assert_eq!(workspace.expect_json(0, &verification)["operations"][0]["grant_id"], repeated_id);
    expect_debit(&workspace, 1, repeated_id.as_str(), "no_grant");
    let list = workspace.expect_json(0, &format!("grant list {CLUSTER} --member 0 --role grantee"));
    assert_eq!(list["grants"], json!([]));
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn approver_of_a_restart_remembers_the_admission_that_it_discards() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    for name in ["market", "stranger"] {
        let root = devnet.get_genesis_root();
        workspace.expect_json(
            0,
            &format!("change join --dir {name} --name {name} --genesis-root {root}"),
        );
    }
    apply_change(&workspace, "--add-member market/member.json");
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, &format!("--cluster net {CONSENT}"));
    list_profile_caches(&workspace, &devnet).iter().for_each(|path| _ = std::fs::remove_file(path));
    submit_transfer(&workspace, 0, "");
    let admission =
        "change propose --cluster net --output again.json --add-member stranger/member.json";
    workspace.expect_error(2, admission, "--reuse-index");
}
