//! `history verify --state-dir` rejects the archives that a run from genesis rejects.

use silverbrook_storage::{ArchiveReader, Storage, export_archive};
use silverbrook_types::{Epoch, EpochHistory, GenesisDescriptor, Height};

use crate::audited_history::sign_with_all_keys;
use crate::epochs::{apply_change, submit_transfer};
use crate::harness::{Workspace, lock_machine, wait_until};

/// Writes `verified.archive`, which contains a seal, `early.archive` with a prefix of its heights, and
/// `next.archive` with the next height. Returns the command that verifies with `--state-dir`.
fn export_archives(workspace: &Workspace) -> String {
    let _machine = lock_machine();
    let devnet = workspace.start_devnet("--accounts 8");
    let early = submit_transfer(workspace, 0, "");
    apply_change(workspace, "--freeze 2");
    let [last, _] = [(); 2].map(|()| submit_transfer(workspace, 0, ""));
    for (name, first, last) in
        [("early", 1, early), ("verified", 1, last), ("next", last + 1, last + 1)]
    {
        let flags = format!("--from-height {first} --to-height {last} --output {name}.archive");
        let export = format!("history export --config net/validator-0/node.toml {flags}");
        wait_until("the validator has the heights", || workspace.run_command(&export).code == 0);
    }
    let root = devnet.get_genesis_root();
    format!(
        "history verify --genesis-root {root} --genesis-file net/genesis.json --state-dir state"
    )
}

#[test]
fn resumed_run_rejects_a_height_that_the_committee_of_an_ended_epoch_certified() {
    let workspace = Workspace::new();
    let verify = export_archives(&workspace);
    workspace.expect_json(0, &format!("{verify} --archive verified.archive"));

    let genesis: GenesisDescriptor =
        serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
    let create_epochs = || EpochHistory::new(genesis.clone()).unwrap();
    let (epochs, path) = (create_epochs(), workspace.get_path("next.archive"));
    let mut forged = ArchiveReader::open(&path, &epochs).unwrap().next().unwrap().unwrap();
    forged.certificate.statement.epoch = Epoch(0);
    sign_with_all_keys(&workspace, &genesis, &mut forged.certificate);
    let data = workspace.get_path("forged");
    let (storage, _) = Storage::open(&data, genesis.compute_root(), Default::default()).unwrap();
    let mut staged = storage.stage_history().unwrap();
    staged.push(&forged).unwrap();
    storage.install_history(staged).unwrap();
    let (height, path) = (Some(forged.header().height), workspace.get_path("forged.archive"));
    let ignore_progress = |_: Height| std::ops::ControlFlow::Continue(());
    export_archive(&data, &create_epochs(), (height, height), &path, &ignore_progress).unwrap();

    workspace.expect_error(1, &format!("{verify} --archive forged.archive"), "epoch");
    workspace.expect_json(0, &format!("{verify} --archive next.archive"));
}

#[test]
fn resumed_run_reports_no_height_that_its_archives_do_not_reach() {
    let workspace = Workspace::new();
    let verify = export_archives(&workspace);
    workspace.expect_json(0, &format!("{verify} --archive verified.archive"));
    workspace.expect_error(2, &format!("{verify} --archive early.archive"), "no --archive reaches");
    workspace.expect_json(0, &format!("{verify} --archive verified.archive"));
}

#[test]
fn repeated_run_does_not_skip_the_overlapping_archive_that_failed() {
    let workspace = Workspace::new();
    let verify = export_archives(&workspace);
    let mut bytes = std::fs::read(workspace.get_path("early.archive")).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    workspace.write_file("early.archive", bytes);
    let command = format!("{verify} --archive verified.archive --archive early.archive");
    (0..2).for_each(|_| workspace.expect_error(1, &command, "damaged"));
}
