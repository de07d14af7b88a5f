//! What the gateway accepts as a body, and what its pages list.

use serde_json::{Value, json};

use super::{CREATE, create_body, start_gateway};
use crate::harness::{Workspace, lock_machine};

#[test]
fn opening_with_parameters_is_malformed_and_leaves_its_key_unused() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    for body in [r#"{"count":100}"#, "[]", "count=100", "{}{}"] {
        assert_eq!(caller.post_json("/v1/accounts", "open", body)["code"], "malformed", "{body}");
    }
    for body in ["", "{ }\n", "null"] {
        assert_eq!(caller.post_json("/v1/accounts", "open", body)["results"][0]["account"], 8);
    }
}

#[test]
fn missing_reference_is_null_in_feeds_and_statements() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    caller.post_transfers("without", create_body(0, 1, 5));
    let transfer = json!({ "from": 0, "to": 1, "amount": "5", "reference": "00" });
    caller.post_transfers("with", json!({ "transfers": [transfer] }));
    for path in ["/v1/feed", "/v1/accounts/0/statement"] {
        let page = caller.get_json(path);
        let references = [0, 1].map(|index| page["entries"][index].get("reference").cloned());
        assert_eq!(references, [Some(Value::Null), Some(json!("00"))], "{page}");
    }
}
