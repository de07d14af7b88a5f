//! The role of a validator's `archive_dir` in a restart and in a key rotation.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use super::restart::{
    delete_data_directories, format_approval, format_config_path, format_installation,
    install_restart_with, propose_restart, wait_for_height,
};
use super::restart_evidence::{complete_restart, halt_ledger, start_with_backup};
use super::{audit_ledger, rotate_key, submit_transfer, wait_until_voting};
use crate::harness::{Workspace, lock_machine, wait_until};

/// Sets `archive_dir` of validator `index`, and returns that directory's path in `workspace`.
fn set_archive_directory(workspace: &Workspace, index: usize) -> String {
    let (path, directory) = (format_config_path(index), format!("net/validator-{index}/archives"));
    let mut config: toml::Table = workspace.read_file(&path).parse().unwrap();
    config.insert("storage".into(), toml::toml! { archive_dir = "archives" }.into());
    workspace.write_file(&path, config.to_string());
    directory
}

/// Also initializes the directory.
fn configure_archive_directory(workspace: &Workspace, index: usize) -> String {
    let directory = set_archive_directory(workspace, index);
    workspace
        .expect_json(0, &format!("history init-archive --config {}", format_config_path(index)));
    directory
}

fn export_history(workspace: &Workspace, index: usize, directory: &str) -> u64 {
    let export = format!("history export --config {}", format_config_path(index));
    let result = workspace.expect_json(0, &format!("{export} --output {directory}"));
    result["archives"][0]["last_height"].as_u64().unwrap()
}

#[test]
fn restart_below_an_archived_height_needs_consent_once() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let saved_height = submit_transfer(&workspace, 0, "");
    let directories = [0, 1, 2, 3].map(|index| configure_archive_directory(&workspace, index));
    let archived_heights = [0, 1, 3].map(|index| {
        wait_for_height(&workspace, index, saved_height);
        export_history(&workspace, index, &directories[index])
    });
    // Only the name of this archive shows its heights.
    let paths = fs::read_dir(workspace.get_path(&directories[1])).unwrap();
    let damaged = paths.map(|entry| entry.unwrap().path()).find(|path| path.extension().is_some());
    let damaged = damaged.unwrap();
    fs::write(&damaged, "").unwrap();
    workspace.write_file(&format!("{}/notes.archive", directories[2]), "no archive");
    halt_ledger(&workspace, &devnet, saved_height, &[0, 1, 2, 3]);
    assert!(propose_restart(&workspace, 0) < saved_height);

    for (index, height) in archived_heights.iter().enumerate().take(2) {
        workspace.expect_error(2, &format_approval(index), &format!("--discard-through {height}`"));
    }
    workspace.expect_json(0, &format_approval(2));
    let import = format!("history import --config {} --archive", format_config_path(0));
    let log = workspace.run_command(&format!("{import} {}", directories[0])).stderr;
    assert!(log.contains("are not imported"), "{log}");
    fs::remove_file(damaged).unwrap();
    let consent = format!("--discard-through {}", archived_heights.iter().max().unwrap());
    complete_restart(&workspace, &mut devnet, &consent);
    workspace.expect_error(2, &format_installation(3), "archive_dir holds height");
    install_restart_with(&workspace, 3, &consent);
    devnet.restart_validator(&workspace, 3);

    // Archives of heights that follow a restart, or that it has discarded, need no further consent.
    let height = submit_transfer(&workspace, 0, "");
    wait_for_height(&workspace, 2, height);
    fs::remove_file(workspace.get_path(&format!("{}/notes.archive", directories[2]))).unwrap();
    let export = format!("history export --config {}", format_config_path(2));
    workspace.expect_json(0, &format!("{export} --output {}/after.archive", directories[2]));
    (0..4).for_each(|_| drop(devnet.stop_restarted_validator()));
    delete_data_directories(&devnet, &[3]);
    let proposer = (0..3).max_by_key(|&index| propose_restart(&workspace, index)).unwrap();
    propose_restart(&workspace, proposer);
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
}

#[test]
fn restart_is_refused_while_archive_dir_is_absent() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, height) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    let directory = workspace.get_path(&set_archive_directory(&workspace, 0));
    workspace.expect_error(2, &format_approval(0), "history init-archive");
    fs::create_dir(&directory).unwrap();
    workspace.expect_error(2, &format_approval(0), "history init-archive");
    configure_archive_directory(&workspace, 0);
    workspace.expect_json(0, &format_approval(0));
}

#[test]
fn archiver_writes_nothing_to_an_empty_mount_point_and_adopts_a_directory_with_archives() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    wait_for_height(&workspace, 3, submit_transfer(&workspace, 0, ""));
    export_history(&workspace, 3, "volume/");
    devnet.kill_validators(&[3]);
    let name = set_archive_directory(&workspace, 3);
    let directory = workspace.get_path(&name);
    fs::create_dir(&directory).unwrap();
    let validator = devnet.start_validator(&workspace, 3, &[]);
    wait_until("the archiver fails", || validator.read_log().contains("history init-archive"));
    drop(validator);
    let export = format!("history export --config {} --output {name}", format_config_path(3));
    workspace.expect_error(2, &export, "history init-archive");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);

    fs::rename(workspace.get_path("volume"), &directory).unwrap();
    let _validator = devnet.start_validator(&workspace, 3, &[]);
    wait_until("the archiver adopts the directory", || directory.join(".initialized").exists());
}

/// The archives have a key rotation and a transfer, which every `data_dir` and backup lacks.
#[test]
fn restart_keeps_the_heights_that_only_an_archive_holds() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    rotate_key(&workspace, 2, "transfer");
    let saved_height = submit_transfer(&workspace, 2, "--receipt last.receipt");
    let expected = wait_for_height(&workspace, 0, saved_height);
    let directory = configure_archive_directory(&workspace, 0);
    let height = export_history(&workspace, 0, &directory);
    let export = format!("history export --config {} --output last.archive", format_config_path(0));
    workspace.expect_json(0, &format!("{export} --from-height {saved_height}"));
    halt_ledger(&workspace, &devnet, saved_height, &[0, 1, 2, 3]);
    assert!(propose_restart(&workspace, 0) < saved_height);
    workspace.expect_error(2, &format_approval(0), "history import --prove-later-heights");

    // Validator 1 has no backup, and validator 0 repeats the command.
    delete_data_directories(&devnet, &[1]);
    let format_import = |index, archive: &str| {
        let config = format_config_path(index);
        format!("history import --config {config} --archive {archive} --prove-later-heights")
    };
    workspace.expect_error(2, &format_import(1, "last.archive"), "add the archives between them");
    assert!(!fs::exists(devnet.get_field(1, "data_dir")).unwrap());
    let import = |index| {
        workspace.expect_json(0, &format_import(index, &directory))["imported_heights"]
            .as_u64()
            .unwrap()
    };
    let [from_backup, repeated, from_genesis] = [0, 0, 1].map(import);
    assert!(from_backup >= 2);
    assert_eq!((repeated, from_genesis), (0, height));
    assert_eq!(propose_restart(&workspace, 0), height);
    complete_restart(&workspace, &mut devnet, "");
    assert_eq!(wait_for_height(&workspace, 2, height)["balance"], expected["balance"]);
    let root = devnet.get_genesis_root();
    workspace.expect_json(0, &format!("verify --genesis-root {root} last.receipt"));
    audit_ledger(&workspace, &devnet, 2);
}

#[test]
fn restart_is_refused_while_an_empty_directory_hides_the_archives() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, _) = start_with_backup(&workspace);
    let saved_height = submit_transfer(&workspace, 0, "");
    wait_for_height(&workspace, 0, saved_height);
    let name = configure_archive_directory(&workspace, 0);
    export_history(&workspace, 0, &name);
    halt_ledger(&workspace, &devnet, saved_height, &[0, 1, 2, 3]);
    fs::rename(workspace.get_path(&name), workspace.get_path("unmounted")).unwrap();
    fs::create_dir(workspace.get_path(&name)).unwrap();
    propose_restart(&workspace, 0);
    workspace.expect_error(2, &format_approval(0), "archive_dir");
}

#[test]
fn archived_height_needs_consent_if_only_other_members_accepted_its_loss() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, _) = start_with_backup(&workspace);
    let saved_height = submit_transfer(&workspace, 0, "");
    wait_for_height(&workspace, 3, saved_height);
    let height = export_history(&workspace, 3, &configure_archive_directory(&workspace, 3));
    halt_ledger(&workspace, &devnet, saved_height, &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    assert!(install_restart_with(&workspace, 0, "--without-validator 3"));
    propose_restart(&workspace, 0);
    let consent = format!("--discard-through {height}");
    workspace.expect_error(2, &format_approval(3), &consent);
    workspace.expect_json(0, &format!("{} {consent}", format_approval(3)));
}

#[test]
fn blocked_archiver_delays_neither_a_key_rotation_nor_sigterm() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[3]);
    // Opening a FIFO without a writer blocks, like any call on a hung volume.
    let fifo = format!("{}/blocked.archive", configure_archive_directory(&workspace, 3));
    assert!(Command::new("mkfifo").arg(workspace.get_path(&fifo)).status().unwrap().success());
    let mut validator = devnet.start_validator(&workspace, 3, &[]);
    wait_until_voting(&workspace, devnet.get_field(3, "api_url"));

    rotate_key(&workspace, 3, "validator");
    wait_until("the validator starts again", || {
        validator.read_log().matches(" started ").count() > 1
    });
    wait_for_height(&workspace, 3, submit_transfer(&workspace, 0, ""));
    validator.send_signal(Signal::TERM);
    assert_eq!(validator.wait_for_exit(), Some(0));
}
