//! A rotation destroys no key that is needed, and installs none that may be stolen.

use std::os::unix::fs::{MetadataExt, chown};

use rustix::process::Signal;
use silverbrook_api::paths;
use silverbrook_cli_support::keys::{KeyKind, read_key_file, write_key_file};
use silverbrook_client::{Endpoint, get_unix_time_ms};
use silverbrook_types::*;

use super::{CLUSTER, apply_change, create_profile, rotate_key, submit_transfer};
use crate::harness::{BINARY, Workspace, find_free_ports, lock_machine, wait_until};

const KEY: &str = "net/validator-0/transfer.key";
const PENDING_KEY: &str = "net/validator-0/transfer.key.new";

#[test]
fn replacement_of_a_lost_key_belongs_to_the_owner_of_its_directory() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    // Only root can give a directory away. For any other user, the owner is that user.
    let own_id = rustix::process::geteuid();
    let expected_id = if own_id.is_root() { 54321 } else { own_id.as_raw() };
    chown(workspace.get_path("net/validator-0"), Some(expected_id), None).unwrap();
    for role in ["transfer", "validator"] {
        let path = workspace.get_path(&format!("net/validator-0/{role}.key"));
        std::fs::remove_file(&path).unwrap();
        rotate_key(&workspace, 0, role);
        assert_eq!(path.metadata().unwrap().uid(), expected_id, "{role}");
    }
}

#[test]
fn lock_file_of_a_rotation_is_readable_under_any_umask() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let script = format!("umask 077 && exec \"$0\" rotate-key {CLUSTER} --member 0 --key transfer");
    let mut rotation = workspace.start_process(["sh", "-c", &script, &BINARY].into_iter());
    assert_eq!(rotation.wait_for_exit(), Some(0), "{}", rotation.read_log());
    let mode = workspace.get_path(&format!("{KEY}.lock")).metadata().unwrap().mode();
    assert_eq!(mode & 0o777, 0o644);
}

#[test]
fn rotation_installs_no_leftover_key_that_may_be_stolen() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    for role in ["transfer", "validator", "admin"] {
        let path = format!("net/validator-0/{role}.key");
        copy_file(&workspace, &path, "retired.key");
        rotate_key(&workspace, 0, role);
        copy_file(&workspace, "retired.key", &format!("{path}.new"));
        rotate_key(&workspace, 0, role);
        assert_ne!(workspace.read_file(&path), workspace.read_file("retired.key"), "{role}");
    }
    for is_in_force in [true, false] {
        if is_in_force {
            copy_file(&workspace, KEY, PENDING_KEY);
        } else {
            let rotate = "rotate-key --cluster net --member 0 --key transfer --output unused.json";
            workspace.expect_json(0, rotate);
        }
        let stolen_key = workspace.read_file(PENDING_KEY);
        workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 0"));
        rotate_key(&workspace, 0, "transfer");
        assert_ne!(workspace.read_file(KEY), stolen_key);
    }
    submit_transfer(&workspace, 0, "");
}

#[test]
fn repeated_rotation_generates_another_key_and_the_earlier_change_still_applies() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    for role in ["transfer", "validator", "admin"] {
        let path = format!("net/validator-0/{role}.key");
        let [first_key, second_key] = ["first", "second"].map(|name| {
            workspace.expect_json(
                0,
                &format!("rotate-key --cluster net --member 0 --key {role} --output {name}.json"),
            );
            workspace.read_file(&format!("{path}.new"))
        });
        assert_ne!(first_key, second_key, "{role}");
        workspace.expect_json(0, &format!("change apply first.json {CLUSTER}"));
        assert_eq!(workspace.read_file(&path), first_key);
    }
    devnet.kill_validators(&[3]);
    submit_transfer(&workspace, 0, "");
}

#[test]
fn rotation_that_an_earlier_attempt_overtakes_leaves_the_key_in_force_in_its_file() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set replica.leader_timeout_ms=60000");
    submit_transfer(&workspace, 0, "");
    let leader = workspace.get_status()["leader"].take();
    let paused = Vec::from_iter((0..4).filter(|&index| leader != index).take(2));
    paused.iter().for_each(|&index| devnet.send_signal(index, Signal::STOP));
    let rotate = "rotate-key --cluster net --member 0 --key admin --timeout";
    workspace.expect_error(1, &format!("{rotate} 3"), "run the same command again");
    let path = workspace.get_path("net/validator-0/admin.key.new");
    let first_key = std::fs::read(&path).unwrap();
    let mut repeat = workspace.start_command(&format!("{rotate} 300"));
    wait_until("the repeat has its key", || std::fs::read(&path).is_ok_and(|key| key != first_key));
    paused.iter().for_each(|&index| devnet.send_signal(index, Signal::CONT));
    repeat.expect_json(0);
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 0"));
}

#[test]
fn offline_rotation_installs_the_key_in_its_key_file() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    copy_file(&workspace, "net/validator-0/admin.key", "offline.key");
    let rotate = "rotate-key --cluster net --member 0 --key admin --key-file offline.key";
    workspace.expect_json(0, &format!("{rotate} --output change.json"));
    let expected = workspace.read_file("offline.key.new");
    for _ in 0..2 {
        workspace.expect_json(0, &format!("change apply change.json {CLUSTER}"));
        assert_eq!(workspace.read_file("offline.key"), expected);
    }
}

#[test]
fn validator_refuses_a_change_that_installs_a_revoked_key() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 0"));
    let read_key = |path, kind| {
        TransferKey::from_seed(&read_key_file(&workspace.get_path(path), kind).unwrap())
    };
    let (member, genesis_root) = (MemberIndex(0), devnet.get_genesis_root().parse().unwrap());
    let authority = Authority::Member(member);
    let purpose = KeyPurpose { genesis_root, member_name: "member-0", authority };
    let key = NewKey::new(&read_key(KEY, KeyKind::Transfer), purpose);
    let (actions, expiry_ms) =
        (vec![Action::SetTransferKey { member, key }], get_unix_time_ms() + 600_000);
    let proposal = ChangeProposal { authority, sequence: 1, expiry_ms, actions };
    let admin_key = read_key("net/validator-0/admin.key", KeyKind::Admin);
    let signature =
        ApprovalSignature::Admin(admin_key.sign_digest(proposal.get_signing_digest(genesis_root)));
    let change = ApprovedChange { proposal, approvals: vec![Approval { member, signature }] };
    wait_until("validator 0 has the seal", || workspace.get_status()["epoch"] == 1);
    let endpoint = Endpoint::new(devnet.get_field(0, "api_url")).unwrap();
    let call = endpoint.post_borsh::<()>(paths::CHANGES, encode(&change).into());
    let error = tokio::runtime::Runtime::new().unwrap().block_on(call).unwrap_err();
    assert!(error.to_string().contains("retired key of member 0"), "{error}");
}

#[test]
fn rotation_replaces_only_a_key_of_its_own_member_and_role() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    write_key_file(&workspace.get_path("foreign.key"), KeyKind::Transfer, &[7; 32]).unwrap();
    for (role, path) in [
        ("transfer", "net/validator-0/admin.key"),
        ("transfer", "net/validator-0/node.toml"),
        ("transfer", "foreign.key"),
        ("transfer", "net/validator-1/transfer.key"),
        ("validator", "net/validator-1/validator.key"),
        ("admin", "net/validator-1/admin.key"),
    ] {
        let contents = workspace.read_file(path);
        let rotate = format!("rotate-key {CLUSTER} --member 0 --key {role} --key-file {path}");
        workspace.expect_error(2, &rotate, "Nothing was replaced");
        assert_eq!(workspace.read_file(path), contents);
    }

    // Member 2 takes over the accounts of member 3.
    let profile = create_profile(&workspace, &devnet, "successor", 2);
    let own_key = workspace.read_file("successor/transfer.key");
    let rotate =
        format!("rotate-key {profile} --member 3 --key transfer --by-quorum --output change.json");
    workspace.expect_error(2, &rotate, "holds a key of member 2, not of member 3");
    workspace.expect_json(0, &format!("{rotate} --key-file inherited.key"));
    workspace.expect_json(0, &format!("change apply change.json {CLUSTER}"));
    copy_file(&workspace, "inherited.key.new", "successor/transfer.key.new");
    let apply = format!("change apply change.json {profile} --approvals unused.json");
    workspace.expect_error(2, &apply, "holds a key of member 2, not of member 3");
    let rotate = format!("rotate-key {profile} --member 2 --key transfer --output own.json");
    workspace.expect_error(2, &rotate, "holds a key of member 3, not of member 2");
    assert_eq!(workspace.read_file("successor/transfer.key"), own_key);
}

#[test]
fn old_key_stays_until_more_than_a_third_of_the_validators_have_the_seal() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let closed_port = find_free_ports(1).unwrap();
    for index in 1..4 {
        devnet.manifest["validators"][index]["api_url"] =
            format!("http://127.0.0.1:{closed_port}").into();
    }
    let profile = create_profile(&workspace, &devnet, "isolated", 0);
    let (path, admin_key) = ("net/validator-3/validator.key", "net/validator-3/admin.key");
    let old_key = workspace.read_file(path);
    let arguments = format!("--member 3 --key validator --key-file {path} --admin-key {admin_key}");
    workspace.expect_error(
        1,
        &format!("rotate-key {profile} {arguments} --timeout 20"),
        "run the same command again",
    );
    assert_eq!(workspace.read_file(path), old_key);
    wait_until("validator 0 has the seal", || workspace.get_status()["epoch"] == 1);
    submit_transfer(&workspace, 0, "");
    rotate_key(&workspace, 3, "validator");
    assert_ne!(workspace.read_file(path), old_key);
}

#[test]
fn frozen_member_revokes_its_key_and_cannot_replace_it() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    apply_change(&workspace, "--freeze 1");
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 1"));
    workspace.expect_error(
        2,
        &format!("rotate-key {CLUSTER} --member 1 --key transfer"),
        "is frozen",
    );
    apply_change(&workspace, "--unfreeze 1");
    let transfer = format!("transfer {CLUSTER} --from 1 --to 0 --amount 1");
    workspace.expect_error(2, &transfer, "rotated or revoked");
}

#[test]
fn approver_and_new_member_see_every_key_of_that_member() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let root = devnet.get_genesis_root();
    let join =
        workspace.run_command(&format!("change join --dir new --name new --genesis-root {root}"));
    workspace.expect_json(
        0,
        "change propose --cluster net --add-member new/member.json --output change.json",
    );
    let description = workspace.run_command("change show change.json").stdout;
    let file: serde_json::Value = workspace.read_file("new/member.json").parse().unwrap();
    for path in [
        "admin_key/public_key",
        "transfer_key/public_key",
        "validator_key/identity_key/public_key",
        "validator_key/voting_key",
    ] {
        let key = file.pointer(&format!("/member/{path}")).unwrap().as_str().unwrap();
        assert!(description.contains(key) && join.stderr.contains(key), "{path}: {description}");
    }
}

fn copy_file(workspace: &Workspace, source: &str, target: &str) {
    std::fs::copy(workspace.get_path(source), workspace.get_path(target)).unwrap();
}
