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
