//! Keys that release 1 may have paid, on a host without that release's database.

use serde_json::json;

use super::Fixtures;
use crate::gateway::{CREATE, start_gateway};
use crate::harness::lock_machine;

#[test]
fn only_a_call_that_release_1_may_have_paid_is_refused() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let transfer = "transfer --cluster net --from 0 --to 2 --amount 3 --timeout 300";
    workspace.expect_error(1, &format!("{transfer} --key trade-1 --reference 7001"), "release 1");
    workspace.expect_json(0, &format!("{transfer} --key trade-2 --reference 7002"));

    std::fs::remove_dir_all(workspace.get_path("data")).unwrap();
    let (_process, caller) = start_gateway(&workspace, CREATE);
    let post_key = |key, reference| {
        let transfer = json!({ "from": 0, "to": 2, "amount": "3", "reference": reference });
        caller.post_json("/v1/transfers", key, json!({ "transfers": [transfer] }))
    };
    for reference in ["7001", "007001"] {
        assert_eq!(post_key("trade-1", reference)["code"], "history_pruned");
    }
    assert_eq!(post_key("trade-3", "7002")["results"][0]["status"], "applied");
}
