use serde_json::json;
use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_client::get_unix_time_ms;
use silverbrook_types::*;

use super::{
    CLUSTER, Load, apply_change, audit_ledger, create_profile, rotate_key, submit_transfer,
    wait_until_voting,
};
use crate::gateway::{CREATE, connect_caller, start_gateway};
use crate::harness::{Workspace, lock_machine, wait_until};

#[test]
fn every_key_rotates_under_load_and_readers_follow_from_the_genesis_root() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let stale_profile = create_profile(&workspace, &devnet, "stale", 3);
    let load = Load::start(&workspace, 12);
    for (epoch, (member, key)) in (1..).zip([
        (0, "transfer"),
        (0, "validator"),
        (1, "validator"),
        (1, "admin"),
        (1, "transfer"),
        (2, "validator"),
        (3, "validator"),
    ]) {
        let path = format!("net/validator-{member}/{key}.key");
        let old_key = workspace.read_file(&path);
        assert_eq!(rotate_key(&workspace, member, key)["epoch"], epoch);
        assert_ne!(workspace.read_file(&path), old_key);
    }
    load.check_results(&workspace);
    // Its TLS handshakes expect the identity keys of genesis, of which none is left.
    workspace.expect_json(0, &format!("balance {stale_profile} --account 0 --timeout 300"));

    devnet.kill_validators(&[2]);
    std::fs::remove_dir_all(devnet.get_field(2, "data_dir")).unwrap();
    devnet.restart_validator(&workspace, 2);
    wait_until_voting(&workspace, devnet.get_field(2, "api_url"));
    for index in 0..4 {
        let log = workspace.read_file(&format!("net/validator-{index}/node.log"));
        assert!(!log.contains("banned a validator"), "{log}");
    }
    devnet.kill_validators(&[3]);
    audit_ledger(&workspace, &devnet, 2);
}

#[test]
fn revoked_key_neither_pays_nor_reads_and_its_member_continues_with_a_new_one() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let old_profile = create_profile(&workspace, &devnet, "old", 0);
    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    let body = json!({ "transfers": [{ "from": 0, "to": 1, "amount": "5" }] });
    let first_result = caller.post_json("/v1/transfers", "first", &body);
    submit_transfer(&workspace, 0, "--receipt old.receipt");
    let token = workspace.expect_json(0, "access token --cluster net --validator 1");
    let read_with_token = || {
        let client =
            reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let call = client.get(format!("{}/v1/accounts/0", devnet.get_field(1, "api_url")));
        call.header("via", "proxy")
            .bearer_auth(token["token"].as_str().unwrap())
            .send()
            .unwrap()
            .status()
            .as_u16()
    };
    assert_eq!(read_with_token(), 200);

    let revocation = workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 0"));
    workspace.expect_json(
        0,
        &format!(
            "balance {CLUSTER} --account 0 --validator 1 --min-height {}",
            revocation["height"]
        ),
    );
    assert_eq!(read_with_token(), 401);
    workspace.expect_error(
        2,
        &format!("transfer {old_profile} --from 0 --to 1 --amount 1"),
        "rotated or revoked",
    );

    // The admin key is offline, and the transfer key is lost.
    std::fs::rename(
        workspace.get_path("net/validator-0/admin.key"),
        workspace.get_path("offline.key"),
    )
    .unwrap();
    std::fs::remove_file(workspace.get_path("net/validator-0/transfer.key")).unwrap();
    let rotate = "rotate-key --cluster net --member 0 --key transfer";
    workspace.expect_error(2, rotate, "to approve the change offline");
    workspace.expect_json(0, &format!("{rotate} --output change.json"));
    let apply = format!("change apply change.json {CLUSTER} --approvals approval.json");
    workspace.expect_json(
        0,
        "change approve change.json --admin-key net/validator-1/admin.key --output approval.json",
    );
    workspace.expect_error(2, &apply, "has 0 approvals, but needs 1");
    workspace.expect_json(
        0,
        "change approve change.json --admin-key offline.key --output approval.json",
    );
    assert_eq!(workspace.expect_json(0, &apply), workspace.expect_json(0, &apply));

    assert_eq!(caller.post_json("/v1/transfers", "first", &body), first_result);
    let second_result = caller.post_json("/v1/transfers", "second", &body);
    assert!(second_result["height"].as_u64() > revocation["height"].as_u64(), "{second_result}");
    submit_transfer(&workspace, 0, "--receipt new.receipt");
    for receipt in ["old.receipt", "new.receipt"] {
        workspace.expect_json(
            0,
            &format!("verify --genesis-root {} {receipt}", devnet.get_genesis_root()),
        );
    }

    // The admin key is lost too.
    workspace.expect_json(
        0,
        "rotate-key --cluster net --member 0 --key admin --by-quorum --output change.json",
    );
    workspace.expect_json(0, &format!("change apply change.json {CLUSTER}"));
    let rotate_admin_key = format!("rotate-key {CLUSTER} --member 0 --key admin");
    workspace.expect_error(
        2,
        &rotate_admin_key,
        "notice period of the new admin key of member 0 ends in 16",
    );
    workspace.expect_error(2, &format!("{rotate} --admin-key offline.key"), "can only revoke");
    wait_until("the member's validator reports the notice", || {
        let status =
            workspace.run_command(&format!("status --url {}", devnet.get_field(0, "api_url")));
        status.stdout.contains("admin_key_notice")
    });
    apply_change(&workspace, "--cancel-admin-key 0");
    assert_eq!(
        workspace.expect_json(0, &format!("{rotate} --admin-key offline.key --timeout 300"))["epoch"],
        5
    );
}

/// `request --resubmit` sends a request of any past key, so only the validators can refuse it.
#[test]
fn validators_execute_no_request_of_a_revoked_key() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let profile = create_profile(&workspace, &devnet, "other", 1);
    let seed =
        read_key_file(&workspace.get_path("net/validator-0/transfer.key"), KeyKind::Transfer);
    let key = TransferKey::from_seed(&seed.unwrap());
    let send_request = |expected_code, lifetime_ms: u64| {
        let (from, to, amount) = (AccountId(0), AccountId(1), Amount(1));
        let transfer = Transfer { from, to, amount, reference: 0, linked: false };
        let expiry_ms = get_unix_time_ms() + lifetime_ms;
        let request = Request {
            key: RequestKey {
                member: MemberIndex(0),
                id: RequestId::new(expiry_ms, rand::random()),
            },
            expiry_ms,
            operations: vec![Operation::Transfer(transfer)],
            extension: None,
            fields: Default::default(),
        };
        let signed = encode(&request.sign(devnet.get_genesis_root().parse().unwrap(), &key));
        let command = format!("request {profile} --timeout 300 --resubmit {}", hex::encode(signed));
        workspace.expect_json(expected_code, &command)["status"].take()
    };
    assert_eq!(send_request(0, 30_000), "saved");
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 0"));
    assert_eq!(send_request(1, 10_000), "expired");
}

#[test]
fn validator_that_lost_its_key_and_its_disk_votes_again_with_a_new_key() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    submit_transfer(&workspace, 0, "");
    devnet.kill_validators(&[2]);
    std::fs::remove_dir_all(devnet.get_field(2, "data_dir")).unwrap();
    std::fs::remove_file(workspace.get_path("net/validator-2/validator.key")).unwrap();
    rotate_key(&workspace, 2, "validator");
    devnet.restart_validator(&workspace, 2);
    wait_until_voting(&workspace, devnet.get_field(2, "api_url"));
    devnet.kill_validators(&[3]);
    submit_transfer(&workspace, 0, "");
}

#[test]
fn key_is_reported_as_unknown_only_after_a_quorum_confirmed_the_epoch() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let [retired_profile, current_profile] = ["retired", "current"].map(|name| {
        rotate_key(&workspace, 0, "transfer");
        create_profile(&workspace, &devnet, name, 0)
    });
    submit_transfer(&workspace, 0, "");
    rotate_key(&workspace, 3, "validator");
    devnet.kill_validators(&[0, 1, 2, 3]);
    // Exit code 2 would keep a service manager from starting the validator again.
    let data_directory = devnet.get_field(3, "data_dir").to_owned();
    std::fs::remove_dir_all(data_directory).unwrap();
    workspace.expect_error(
        1,
        "node --config net/validator-3/node.toml",
        "too few peers have answered",
    );

    let start_unready_gateway = |profile: &str, data_directory: &str| {
        let process = workspace.start_command(&format!(
            "gateway {profile} --data-dir {data_directory} --token-file token {CREATE}"
        ));
        let caller = connect_caller(&workspace, &process);
        caller.wait_until_unready("quorum");
        (process, caller)
    };
    let (gateway, caller) = start_unready_gateway(&current_profile, "current/data");
    let (mut retired_gateway, _) = start_unready_gateway(&retired_profile, "retired/data");
    let body = json!({ "transfers": [{ "from": 0, "to": 1, "amount": "5" }] });
    assert_eq!(caller.post_json("/v1/transfers", "key", &body)["code"], "not_ready");
    let transfer = format!("transfer {current_profile} --from 0 --to 1 --amount 1");
    workspace.expect_error(1, &transfer, "validators are unreachable");

    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
    wait_until("the gateway is ready", || gateway.read_log().contains("the gateway is ready"));
    caller.wait_until_ready();
    assert_eq!(caller.post_json("/v1/transfers", "key", &body)["results"][0]["status"], "applied");
    assert_eq!(retired_gateway.wait_for_exit(), Some(2));
    assert!(retired_gateway.read_log().contains("no member has this transfer key in epoch 3"));
}
