//! A profile has one state, whichever user or service runs with it.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::process::Output;

use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use walkdir::WalkDir;

use crate::epochs::restart::{format_approval, propose_restart};
use crate::epochs::restart_evidence::{halt_ledger, start_with_backup};
use crate::epochs::{create_profile, rotate_key, submit_transfer};
use crate::harness::{Workspace, lock_machine};

/// Runs a command as the supplied unit runs a gateway: it can write only to `XDG_STATE_HOME`.
fn run_as_service(workspace: &Workspace, arguments: &str) -> Output {
    let set_mode = |mode| {
        fs::set_permissions(workspace.get_path("etc"), Permissions::from_mode(mode)).unwrap()
    };
    let mut command = workspace.build_command(&format!("{arguments} --timeout 300"));
    command.env("XDG_STATE_HOME", workspace.get_path("var"));
    let run_command = || {
        // Otherwise root ignores the mode. Only this thread and its child lose the capability.
        _ = remove_capability_from_bounding_set(CapabilitySet::DAC_OVERRIDE);
        command.output().unwrap()
    };
    set_mode(0o555);
    let output = std::thread::scope(|scope| scope.spawn(run_command).join().unwrap());
    set_mode(0o755);
    output
}

#[test]
fn read_only_profile_keeps_its_commands_and_epochs_and_shows_its_height_to_a_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, _) = start_with_backup(&workspace);
    let profile = create_profile(&workspace, &devnet, "etc", 0);
    rotate_key(&workspace, 2, "transfer");
    // Without its index, the second command would take the first for an interrupted one.
    for _ in 0..2 {
        let output =
            run_as_service(&workspace, &format!("transfer {profile} --from 0 --to 1 --amount 1"));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    let mut files = WalkDir::new(workspace.get_path("var")).into_iter().flatten();
    assert!(files.any(|file| file.file_name().to_string_lossy().starts_with("epochs-")));

    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    let approval = format!("{} {profile}", format_approval(0));
    workspace.expect_error(2, &approval, "shows no verified height");
    workspace.expect_error(2, &format!("{approval} --gateway-state var"), "has verified height");
}

#[test]
fn command_of_root_leaves_the_state_to_the_owner_of_the_profile() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let profile = create_profile(&workspace, &devnet, "etc", 0);
    rotate_key(&workspace, 2, "transfer");
    // Only root can give the directory away. For another user, every file already has its owner.
    let directory = workspace.get_path("etc");
    for entry in WalkDir::new(&directory).into_iter().flatten() {
        _ = chown(entry.path(), Some(65534), Some(65534));
    }
    for command in [
        "transfer --from 0 --to 1 --amount 1",
        "open-account --key first",
        "revoke-key --admin-key net/validator-0/admin.key",
    ] {
        workspace.expect_json(0, &format!("{command} {profile} --timeout 300"));
    }
    let owner = directory.metadata().unwrap().uid();
    for entry in WalkDir::new(&directory).into_iter().flatten() {
        assert_eq!(entry.metadata().unwrap().uid(), owner, "{}", entry.path().display());
    }
}
