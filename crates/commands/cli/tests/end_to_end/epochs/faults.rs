use std::time::Duration;

use rustix::process::Signal;

use super::{CLUSTER, Load, audit_ledger, rotate_key, submit_transfer, wait_until_voting};
use crate::harness::{Workspace, lock_machine};

/// The delays span a seal's vote, proof, certificate and the first votes of the next epoch.
#[test]
fn killing_all_validators_during_consecutive_seals_loses_nothing() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2, 3]);
    let start_validators =
        || [0, 1, 2, 3].map(|index| devnet.start_validator(&workspace, index, &[]));
    let mut validators = start_validators();
    wait_until_voting(&workspace, devnet.get_field(0, "api_url"));
    let load = Load::start(&workspace, 20);
    for (epoch, delay_ms) in (1..).zip([30, 80, 130, 180, 250, 350, 500, 800]) {
        let (member, key) = (epoch % 4, ["transfer", "validator"][epoch % 2]);
        std::thread::sleep(Duration::from_millis(silverbrook_types::limits::MIN_EPOCH_MS));
        let mut rotation =
            workspace.start_command(&format!("rotate-key {CLUSTER} --member {member} --key {key}"));
        std::thread::sleep(Duration::from_millis(delay_ms));
        validators.iter_mut().for_each(|validator| validator.send_signal(Signal::KILL));
        validators.iter_mut().for_each(|validator| assert_eq!(validator.wait_for_exit(), None));
        // As if the kill had preceded the write of the chain's file.
        std::fs::remove_file(format!("{}/epochs", devnet.get_field(member, "data_dir"))).ok();
        validators = start_validators();
        assert_eq!(rotation.expect_json(0)["epoch"], epoch);
        (0..4).for_each(|index| wait_until_voting(&workspace, devnet.get_field(index, "api_url")));
    }
    load.check_results(&workspace);
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn validator_that_misses_the_rotation_of_its_own_key_and_later_seals_rejoins() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.send_signal(3, Signal::STOP);
    for (member, key) in [(3, "validator"), (0, "validator"), (0, "transfer")] {
        rotate_key(&workspace, member, key);
        submit_transfer(&workspace, 0, "");
    }
    devnet.send_signal(3, Signal::CONT);
    devnet.kill_validators(&[1]);
    audit_ledger(&workspace, &devnet, 3);
}

#[test]
fn admin_keys_restart_a_ledger_that_lost_most_disks_at_its_highest_saved_height() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let config = |index| format!("net/validator-{index}/node.toml");
    let wait_for_height = |index, height| {
        workspace.expect_json(
            0,
            &format!("balance {CLUSTER} --account 7 --validator {index} --min-height {height}"),
        )
    };
    rotate_key(&workspace, 2, "validator");
    wait_for_height(1, submit_transfer(&workspace, 0, ""));
    workspace.expect_json(0, &format!("backup create --config {} --output old-backup", config(1)));
    let height = submit_transfer(&workspace, 0, "--receipt last.receipt");
    let expected = wait_for_height(0, height);
    devnet.kill_validators(&[0, 1, 2, 3]);
    (1..4).for_each(|index| std::fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap());
    workspace.expect_json(0, &format!("backup restore --config {} --backup old-backup", config(1)));

    let propose =
        |index| format!("change propose --restart-from {} --output restart.json", config(index));
    let approve = |index| {
        format!(
            "change approve restart.json --admin-key net/validator-{index}/admin.key --config {} --output {index}.json",
            config(index)
        )
    };
    workspace.expect_json(0, &propose(1));
    workspace.expect_error(2, &approve(0), "propose a restart from this validator instead");
    workspace.expect_error(2, &format!("{} --cluster net", approve(2)), "has verified height");
    workspace.expect_json(0, &propose(0));
    (0..3).for_each(|index| drop(workspace.expect_json(0, &approve(index))));
    for index in 0..4 {
        let apply = format!(
            "change apply restart.json --config {} --approvals 0.json 1.json",
            config(index)
        );
        workspace.expect_error(2, &apply, "has 2 approvals, but needs 3");
        assert_eq!(workspace.expect_json(0, &format!("{apply} 2.json"))["epoch"], 2);
        devnet.restart_validator(&workspace, index);
    }
    assert_eq!(wait_for_height(3, height)["balance"], expected["balance"]);
    workspace.expect_json(
        0,
        &format!("verify --genesis-root {} last.receipt", devnet.get_genesis_root()),
    );
    wait_until_voting(&workspace, devnet.get_field(3, "api_url"));
    audit_ledger(&workspace, &devnet, 3);
}
