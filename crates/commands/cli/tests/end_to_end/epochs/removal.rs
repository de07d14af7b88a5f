//! The validators that a seal removes may be the only ones that have stored it.

use std::process::Command;

use super::restart::wait_for_height;
use super::{apply_change, audit_ledger, submit_transfer};
use crate::harness::{Workspace, lock_machine, wait_until};

#[test]
fn ledger_resumes_if_only_crashed_and_removed_validators_have_stored_their_seal() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet_of_size(6, "--accounts 8");
    let height = submit_transfer(&workspace, 0, "");
    let get_path = |index, name: &str| workspace.get_path(&format!("net/validator-{index}/{name}"));
    for index in 0..4 {
        wait_for_height(&workspace, index, height);
        let paths = ["data/history", "data/proofs", "."].map(|name| get_path(index, name));
        assert!(Command::new("cp").arg("-r").args(paths).status().unwrap().success());
    }
    apply_change(&workspace, "--remove-member 4 --remove-member 5");
    wait_until("validator 4 stores the seal", || get_path(4, "data/epochs").exists());
    for index in (0..6).filter(|&index| devnet.is_running(index)) {
        devnet.kill_validators(&[index]);
    }
    // As if the others had been killed between their finality votes and the certificate.
    for index in 0..4 {
        for name in ["history", "proofs"] {
            let path = get_path(index, &format!("data/{name}"));
            std::fs::remove_dir_all(&path).unwrap();
            std::fs::rename(get_path(index, name), path).unwrap();
        }
        for name in ["data/epochs", "data/aggregate"] {
            std::fs::remove_file(get_path(index, name)).ok();
        }
        devnet.restart_validator(&workspace, index);
    }
    let mut removed = devnet.start_validator(&workspace, 4, &[]);
    audit_ledger(&workspace, &devnet, 0);
    assert_eq!(removed.wait_for_exit(), Some(2));
}

#[test]
fn one_change_does_not_remove_all_validators_that_may_have_signed_its_seal() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let proposal =
        "change propose --cluster net --output change.json --remove-member 2 --remove-member 3";
    workspace.expect_error(2, &format!("{proposal} --remove-member 1"), "remove at most 2");
    workspace.expect_json(0, proposal);
    let mut change: serde_json::Value = workspace.read_file("change.json").parse().unwrap();
    let removal = serde_json::json!({ "remove_member": { "member": 1 } });
    change["proposal"]["actions"].as_array_mut().unwrap().push(removal);
    workspace.write_file("change.json", change.to_string());
    workspace.expect_error(2, "change apply change.json --cluster net", "remove at most 2");
}
