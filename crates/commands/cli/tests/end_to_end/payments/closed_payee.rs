//! Files and feeds with a payee that takes no deposits.

use jiff::{SignedDuration, Timestamp};

use crate::harness::{Workspace, lock_machine};

#[test]
fn file_is_not_partly_paid_if_a_payee_has_suspended_deposits() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let expires_at = Timestamp::now() + SignedDuration::from_hours(1);
    let terms = format!("--account 3 --grantee 2 --lock --expires-at {expires_at}");
    workspace.expect_json(0, &format!("grant create --cluster net {terms}"));
    workspace.expect_json(0, "revoke-key --cluster net --member 3");

    workspace.write_file("rows.csv", "from,to,amount\n0,1,100\n0,3,200\n");
    let result = workspace.expect_json(1, "submit --cluster net --transfers rows.csv");
    assert_eq!(result["paid_now"], 0, "{result}");
}

#[test]
fn feed_of_the_owner_has_a_granted_debit_to_a_payee_with_suspended_deposits() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let expires_at = Timestamp::now() + SignedDuration::from_hours(1);
    let create = format!("grant create --cluster net --expires-at {expires_at}");
    workspace.expect_json(0, &format!("{create} --account 3 --grantee 2 --lock"));
    workspace.expect_json(0, "revoke-key --cluster net --member 3");
    let grant = workspace.expect_json(0, &format!("{create} --account 0 --grantee 1"));

    let grant_id = grant["grant_id"].as_str().unwrap();
    let debit = format!("transfer --cluster net --from 0 --to 3 --amount 5 --grant-id {grant_id}");
    assert_eq!(workspace.expect_json(1, &debit)["status"], "deposits_suspended");
    let feed = workspace.run_command("feed --cluster net --member 0").stdout;
    assert!(feed.contains("deposits_suspended"), "{feed}");
}
