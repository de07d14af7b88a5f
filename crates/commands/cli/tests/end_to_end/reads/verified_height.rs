//! A height is stored before any output that rests on it.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use serde_json::json;
use walkdir::WalkDir;

use crate::epochs::restart::{approve_highest_restart, install_restart};
use crate::gateway::{CREATE, RESTART, start_gateway};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

/// Pays account 0 with member 1's profile, which stores its heights in its own directory.
fn pay_with_other_profile(workspace: &Workspace, devnet: &Devnet) -> u64 {
    let profile = super::write_profile(workspace, devnet, 1);
    let transfer = format!("transfer {profile} --from 1 --to 0 --amount 5 --timeout 300");
    workspace.expect_json(0, &transfer)["height"].as_u64().unwrap()
}

fn read_stored_height(workspace: &Workspace, devnet: &Devnet) -> u64 {
    let path =
        workspace.get_path(&format!("net/verified-height-{:.16}", devnet.get_genesis_root()));
    std::fs::read_to_string(path).unwrap_or_default().trim().parse().unwrap_or(0)
}

#[test]
fn killed_feed_and_gateway_have_stored_every_height_that_they_returned() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");

    let mut feed = workspace.start_command("feed --cluster net --member 0 --follow");
    let height = pay_with_other_profile(&workspace, &devnet);
    wait_until("the feed prints the transfer", || feed.read_log().contains("next_cursor"));
    feed.send_signal(Signal::KILL);
    feed.wait_for_exit();
    assert!(read_stored_height(&workspace, &devnet) >= height);

    for path in ["/v1/accounts", "/v1/feed", "/v1/accounts/0/statement", "/v1/accounts/0"] {
        let (mut gateway, caller) = start_gateway(&workspace, CREATE);
        caller.wait_until_ready();
        let height = pay_with_other_profile(&workspace, &devnet);
        wait_until("the gateway returns the transfer's height", || {
            let page = caller.get_json(path);
            page["height"].as_u64().max(page["to_height"].as_u64()) >= Some(height)
        });
        gateway.send_signal(Signal::KILL);
        gateway.wait_for_exit();
        assert!(read_stored_height(&workspace, &devnet) >= height, "{path}");
    }

    let (_gateway, caller) = start_gateway(&workspace, RESTART);
    caller.wait_until_ready();
    let body = json!({ "transfers": [{ "from": 0, "to": 1, "amount": "5" }] });
    let height = caller.post_json("/v1/transfers", "key", body)["height"].as_u64().unwrap();
    assert!(read_stored_height(&workspace, &devnet) >= height);
}

#[test]
fn profile_is_told_of_a_restart_below_its_height_and_then_keeps_later_heights() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let kept_height = pay_with_other_profile(&workspace, &devnet);
    let balance = "balance --profile member-1/profile.toml --account 0 --validator 0";
    let config = "--config net/validator-0/node.toml";
    let (root, url) = (devnet.get_genesis_root(), devnet.get_field(0, "api_url"));
    let audit = format!("audit --genesis-root {root} --url {url} --min-height {kept_height}");
    workspace.expect_json(0, &format!("{audit} --timeout 300"));
    workspace.expect_json(0, &format!("backup create {config} --output backup"));
    let lost_height = pay_with_other_profile(&workspace, &devnet);
    assert!(lost_height > kept_height);
    let early_read =
        format!("balance {} --account 0", super::write_profile(&workspace, &devnet, 2));
    workspace.expect_json(0, &format!("{early_read} --min-height {lost_height}"));
    devnet.kill_validators(&[0, 1, 2, 3]);
    (0..4).for_each(|index| std::fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap());
    workspace.expect_json(0, &format!("backup restore {config} --backup backup"));
    approve_highest_restart(&workspace);
    let mut early_read = workspace.start_command(&format!("{early_read} --timeout 120"));
    wait_until("the read finds no validator", || {
        early_read.read_log().contains("too few validators")
    });
    for index in 0..4 {
        install_restart(&workspace, index);
        devnet.restart_validator(&workspace, index);
    }
    workspace.expect_json(0, "balance --cluster net --account 0 --validator 0 --timeout 300");
    assert_eq!(early_read.wait_for_exit(), Some(0), "{}", early_read.read_log());
    assert!(early_read.read_log().contains("are lost"));

    let output = workspace.run_command(balance);
    assert!(output.code == 0 && output.stderr.contains("are lost"), "{}", output.stderr);
    let later_height = [(); 3].map(|()| pay_with_other_profile(&workspace, &devnet))[2];
    let output = workspace.run_command(balance);
    assert!(output.code == 0 && !output.stderr.contains("are lost"), "{}", output.stderr);

    // As if the height had been copied beside a profile that was last used before the restart.
    let name = format!("member-1/verified-epoch-{:.16}", devnet.get_genesis_root());
    workspace.write_file(&name, format!("{} 0\n", later_height - 1));
    let output = workspace.run_command(balance);
    assert!(output.code == 0 && !output.stderr.contains("are lost"), "{}", output.stderr);
}

#[test]
fn read_only_profile_keeps_its_height_in_the_users_state_directory() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let height = pay_with_other_profile(&workspace, &devnet);
    let directory = workspace.get_path("net");
    let name = format!("verified-height-{:.16}", devnet.get_genesis_root());
    _ = std::fs::remove_file(directory.join(&name));
    let set_mode =
        |mode| std::fs::set_permissions(&directory, Permissions::from_mode(mode)).unwrap();
    set_mode(0o555);
    let read_balance = |state_directory: &str| {
        let arguments = format!("balance --cluster net --account 0 --min-height {height}");
        let mut command = workspace.build_command(&arguments);
        command.env("XDG_STATE_HOME", workspace.get_path(state_directory));
        let run_command = || {
            // Otherwise root ignores the mode. Only this thread and its child lose the capability.
            _ = remove_capability_from_bounding_set(CapabilitySet::DAC_OVERRIDE);
            command.output().unwrap()
        };
        std::thread::scope(|scope| scope.spawn(run_command).join().unwrap())
    };
    let (refused, served) = (read_balance("net/state"), read_balance("state"));
    set_mode(0o755);

    let message = String::from_utf8_lossy(&refused.stderr);
    assert!(refused.status.code() == Some(2) && message.contains("XDG_STATE_HOME"), "{message}");
    assert!(served.status.success(), "{}", String::from_utf8_lossy(&served.stderr));
    let mut files = WalkDir::new(workspace.get_path("state")).into_iter().flatten();
    let file = files.find(|file| file.file_name() == name.as_str()).unwrap();
    let stored_height: u64 = std::fs::read_to_string(file.path()).unwrap().trim().parse().unwrap();
    assert!(stored_height >= height);
}
