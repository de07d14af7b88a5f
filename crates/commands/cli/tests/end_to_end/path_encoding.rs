//! Paths that are not UTF-8, as a Latin-1 locale writes them.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use serde_json::Value;

use crate::harness::{Workspace, lock_machine};

/// Runs `arguments` with the further argument `name` + 0xE9, and expects that path in the result's `key`.
#[track_caller]
fn expect_printed_path(workspace: &Workspace, arguments: &str, name: &str, key: &str) {
    let path = [name.as_bytes(), b"\xE9"].concat();
    let output = workspace.build_command(arguments).arg(OsStr::from_bytes(&path)).output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(result[key].as_str().unwrap().contains(&format!("{name}\u{FFFD}")), "{result}");
    assert!(workspace.get_path("").join(OsStr::from_bytes(&path)).exists());
}

#[test]
fn commands_write_and_print_a_path_that_is_not_utf8() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let addresses = "--api-url http://127.0.0.1:1 --peer-address 127.0.0.1:2";
    let contribute = format!("genesis contribute --index 0 --name utility {addresses} --dir");
    expect_printed_path(&workspace, &contribute, "member", "contribution");

    let _devnet = workspace.start_devnet("--accounts 8");
    let propose = "change propose --cluster net --freeze 3 --output";
    expect_printed_path(&workspace, propose, "change", "change");
    workspace.expect_json(0, &format!("{propose} change.json"));
    let approve =
        "change approve change.json --cluster net --admin-key net/validator-0/admin.key --output";
    expect_printed_path(&workspace, approve, "approval", "approval");
}
