//! References that are long, numeric or missing.

use serde_json::json;

use super::runs::{expect_refusal, post_run};
use super::{CREATE, start_gateway};
use crate::epochs::apply_change;
use crate::harness::{Workspace, lock_machine, wait_until};

#[test]
fn long_reference_is_refused_before_the_seal_and_kept_exactly_after_it() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8 --rules-version 1");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    let post_reference = |key: &str, reference: &str| {
        let transfer = json!({ "from": 0, "to": 1, "amount": "5", "reference": reference });
        caller.post_transfers(key, json!({ "transfers": [transfer] }))
    };
    let [longest, by_command, by_file, by_run] = ["ä", "bb", "cc", "dd"].map(|it| it.repeat(70));
    let transfer =
        format!("transfer --cluster net --from 0 --to 1 --amount 6 --reference {by_command}");
    let submit = "submit --cluster net --transfers rows.csv";
    let run = format!("from,to,amount,reference\n0,1,8,{by_run}\n");
    workspace
        .write_file("rows.csv", format!("from,to,amount,reference\n0,2,1,A\n0,1,7,{by_file}\n"));

    assert_eq!(post_reference("short", &"🙂".repeat(35))["results"][0]["status"], "applied");
    for reference in [&"a".repeat(36), &longest] {
        let refusal = post_reference("long", reference);
        assert_eq!(
            (&refusal["status"], &refusal["code"]),
            (&json!(422), &json!("rules_not_active"))
        );
    }
    for query in ["", "dry_run=true"] {
        expect_refusal(&caller, "run", query, &run, ["rules_not_active", "rules version 2"]);
    }
    workspace.expect_error(2, &transfer, "needs rules version 2");
    workspace.expect_error(2, submit, "line 3: `reference` is too long");
    assert_eq!(caller.get_json("/v1/feed")["entries"].as_array().unwrap().len(), 1);

    apply_change(&workspace, "--rules-version 2");
    wait_until("the gateway knows the seal", || {
        post_reference("long", &longest)["results"][0]["status"] == "applied"
    });
    assert_eq!(post_reference("longer", &format!("{longest}a"))["code"], "malformed");
    workspace.expect_json(0, &format!("{transfer} --receipt call.receipt"));
    workspace.expect_json(0, submit);
    assert_eq!(post_run(&caller, "run", "", &run).paid_amount, 8);
    workspace.expect_error(2, submit, "payee and reference");
    let statement = caller.get_json("/v1/accounts/1/statement");
    for (index, reference) in [longest, by_command, by_file, by_run].iter().enumerate() {
        assert_eq!(statement["entries"][index + 1]["reference"], *reference);
        let search = format!("feed --cluster net --member 1 --reference {reference}");
        assert_eq!(workspace.run_command(&search).stdout.matches(reference.as_str()).count(), 1);
    }
}

#[test]
fn row_matches_a_keyed_call_by_its_amount_without_a_text_reference() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    for (amount, reference) in [(5, ""), (6, "4711")] {
        let transfer =
            json!({ "from": 0, "to": 1, "amount": amount.to_string(), "reference": reference });
        caller.post_transfers(&format!("key-{amount}"), json!({ "transfers": [transfer] }));
        workspace
            .write_file("rows.csv", format!("from,to,amount,reference\n0,1,{amount},INV-4711\n"));
        workspace.expect_error(
            2,
            "submit --cluster net --transfers rows.csv",
            "payee and amount of",
        );
    }
}
