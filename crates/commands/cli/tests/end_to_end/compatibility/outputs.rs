//! No output replaces one of the stored files.

use std::fs::{self, File};
use std::process::Command;

use walkdir::WalkDir;

use super::Fixtures;
use crate::gateway::{COMMAND, RESTART};
use crate::harness::BINARY;

fn format_command(genesis_root: &str, output: &str) -> String {
    let inputs = "--genesis-file net/genesis.json --archive history.archive";
    format!("history verify --genesis-root {genesis_root} {inputs} --transfers {output}")
}

#[test]
fn output_replaces_only_an_earlier_output_of_its_kind() {
    let Fixtures { workspace, genesis_root, .. } = Fixtures::copy();
    fs::copy(workspace.get_path("net/validator-0/transfer.key"), workspace.get_path("copy"))
        .unwrap();
    std::os::unix::fs::symlink("net/validator-0/node.toml", workspace.get_path("link")).unwrap();
    let files = [
        "copy",
        "link",
        "token",
        "profile.toml",
        "accounts.csv",
        "audit-state.json",
        "payments.csv",
        "receipts.csv",
        "trade.receipt",
        "audit.bundle",
    ];
    let directories =
        ["net", "backup", "data", "contributions", "evidence", "payments.csv.journal"];
    let roots = files.iter().chain(&directories).map(|name| workspace.get_path(name));
    for path in roots.flat_map(WalkDir::new).map(|entry| entry.unwrap().into_path()) {
        if path.is_file() && !path.ends_with("devnet.lock") {
            let expected = fs::read(&path).unwrap();
            let command = format_command(&genesis_root, path.to_str().unwrap());
            workspace.expect_error(2, &command, "choose another output path");
            assert_eq!(fs::read(&path).unwrap(), expected);
        }
    }
    workspace.expect_error(2, &format_command(&genesis_root, "backup/history/new"), "is inside");
    for _ in 0..2 {
        workspace.expect_json(0, &format_command(&genesis_root, "transfers.csv"));
    }
}

#[test]
fn output_does_not_replace_an_input_of_its_command() {
    let Fixtures { workspace, genesis_root, .. } = Fixtures::copy();
    let command = format_command(&genesis_root, "net/../history.archive");
    workspace.expect_error(2, &command, "as an output and as another argument");
}

#[test]
fn output_to_redirected_standard_output_keeps_earlier_and_later_lines() {
    let Fixtures { workspace, genesis_root, .. } = Fixtures::copy();
    for (earlier, is_appended) in [("earlier\n", true), ("", false)] {
        workspace.write_file("log", earlier);
        let log = File::options().write(true).append(is_appended).open(workspace.get_path("log"));
        let mut command = Command::new(BINARY.as_str());
        command.args(format_command(&genesis_root, "/dev/stdout").split(' '));
        command.current_dir(workspace.get_path("")).stdout(log.unwrap());
        assert!(command.status().unwrap().success());
        let log = workspace.read_file("log");
        assert!(log.starts_with(&format!("{earlier}height,")) && log.ends_with("}\n"), "{log}");
    }
}

#[test]
fn call_log_is_neither_appended_to_a_key_nor_replaced() {
    let Fixtures { workspace, genesis_root, .. } = Fixtures::copy();
    let gateway = format!("{COMMAND} {RESTART} --call-log net/validator-0/transfer.key");
    workspace.expect_error(2, &gateway, "not an earlier version");
    workspace.write_file("calls", r#"{"time_ms":1,"token":"a","key":"b","event":"open_account"}"#);
    workspace.expect_error(2, &format_command(&genesis_root, "calls"), "not an earlier version");
}
