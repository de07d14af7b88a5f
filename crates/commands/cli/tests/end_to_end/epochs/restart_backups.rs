//! A backup stays usable if it is updated under a restart that another one supersedes.

use std::fs;

use rustix::process::Signal;

use super::restart::{
    delete_data_directories, format_config_path, propose_restart, wait_for_height,
};
use super::restart_consent::{restart_from_holder, start_with_one_consent};
use super::restart_evidence::{halt_ledger, start_with_backup};
use super::{rotate_key, submit_transfer, wait_until_voting};
use crate::harness::{Workspace, lock_machine, wait_until};

#[test]
fn backup_from_the_wait_of_a_superseded_restart_is_updated() {
    check_backup_of_superseded_restart(false);
}

#[test]
fn backup_with_heights_that_a_superseded_restart_has_certified_is_updated() {
    check_backup_of_superseded_restart(true);
}

/// The backup is also restored before its update, with the same validator key and with a later one.
fn check_backup_of_superseded_restart(has_unfinalized_heights: bool) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    if has_unfinalized_heights {
        // Validator 0 then votes for the next height.
        devnet.send_signal(1, Signal::STOP);
        submit_transfer(&workspace, 0, "");
        devnet.kill_validators(&[0]);
        devnet.send_signal(1, Signal::CONT);
        wait_for_height(&workspace, 3, submit_transfer(&workspace, 3, ""));
        devnet.kill_validators(&[1, 2, 3]);
        delete_data_directories(&devnet, &[1, 2]);
        let (data_dir, copy) = (devnet.get_field(0, "data_dir"), workspace.get_path("copy"));
        fs::rename(data_dir, &copy).unwrap();
        restore_backup(&workspace, 0);
        fs::rename(copy.join("voting.log"), format!("{data_dir}/voting.log")).unwrap();
    } else {
        halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[0, 1, 2]);
    }
    let first_height = propose_restart(&workspace, 0);
    let change = workspace.read_file("restart.json");
    assert_eq!(change.contains("certify_heights"), has_unfinalized_heights);
    let validators = start_with_one_consent(&workspace, &devnet);
    let update = format!("backup create --config {} --output old-backup", format_config_path(0));
    assert_eq!(workspace.expect_json(0, &update)["height"], first_height);
    drop(validators);

    restart_from_holder(&workspace, &mut devnet, first_height);
    submit_transfer(&workspace, 0, "");
    devnet.stop_restarted_validator();
    let mut validator = devnet.start_validator(&workspace, 3, &[]);
    for has_later_key in [false, true] {
        submit_transfer(&workspace, 0, "");
        if has_later_key {
            rotate_key(&workspace, 3, "validator");
        }
        (0..4).for_each(|index| wait_until_voting(&workspace, devnet.get_field(index, "api_url")));
        drop(validator);
        delete_data_directories(&devnet, &[3]);
        restore_backup(&workspace, 3);
        validator = devnet.start_validator(&workspace, 3, &[]);
        wait_until("the validator abandons the first restart", || {
            assert!(validator.is_running(), "{}", validator.read_log());
            validator.read_log().contains("moved a superseded restart")
        });
        wait_until_voting(&workspace, devnet.get_field(3, "api_url"));
        let log = validator.read_log();
        assert!(!log.contains("move data_dir aside"), "{log}");
    }
    let height = submit_transfer(&workspace, 0, "");
    wait_for_height(&workspace, 0, height);
    wait_until_voting(&workspace, devnet.get_field(0, "api_url"));
    workspace.expect_json(0, &update);
    let verify = format!("backup verify --config {} --backup old-backup", format_config_path(0));
    assert!(workspace.expect_json(0, &verify)["height"].as_u64() >= Some(height));
}

fn restore_backup(workspace: &Workspace, index: usize) {
    let config = format_config_path(index);
    workspace.expect_json(0, &format!("backup restore --config {config} --backup old-backup"));
}
