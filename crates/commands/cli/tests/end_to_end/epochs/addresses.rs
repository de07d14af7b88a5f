//! Published addresses are those of the configuration, and a wrong one stops no other validator.

use std::collections::BTreeMap;

use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_node::NodeConfig;
use silverbrook_storage::Storage;
use silverbrook_types::*;

use super::members::move_validator;
use super::{CLUSTER, apply_change, rotate_key, submit_transfer, wait_until_voting};
use crate::harness::{Devnet, Workspace, find_free_ports, lock_machine, wait_until};

#[test]
fn stored_address_without_a_host_or_port_keeps_no_validator_from_starting() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let genesis_root = devnet.get_genesis_root().parse().unwrap();
    let seed =
        read_key_file(&workspace.get_path("net/validator-3/validator.key"), KeyKind::Validator);
    let keys = ValidatorKeys::from_seed(&seed.unwrap());
    devnet.kill_validators(&[0, 1, 2]);
    for (index, address) in [":7401", "localhost"].into_iter().enumerate() {
        let record =
            AddressRecord { sequence: 1, peer_address: Some(address.into()), api_url: None };
        let signed = Signed::new(
            record,
            SigningDomain::from_genesis(genesis_root),
            ValidatorIndex(3),
            &keys,
        );
        let book = encode(&BTreeMap::from([(signed.signer, (keys.get_identity_key(), signed))]));
        let directory = devnet.get_field(index, "data_dir").as_ref();
        let (storage, _) = Storage::open(directory, genesis_root, Default::default()).unwrap();
        storage.write_addresses(&borsh::from_slice(&book).unwrap()).unwrap();
        drop(storage);
        devnet.restart_validator(&workspace, index);
        wait_until("the validator starts", || {
            let log = devnet.read_restart_log();
            assert!(!log.contains("invalid configuration"), "{log}");
            log.contains("started")
        });
    }
    submit_transfer(&workspace, 0, "");
}

#[test]
fn validator_withdraws_the_address_of_its_lost_host() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let genesis_config = workspace.read_file("net/validator-3/node.toml");
    devnet.kill_validators(&[3]);
    for is_key_lost in [false, true] {
        run_until_published(
            &workspace,
            &devnet,
            &move_validator(&workspace, 3, 3, find_free_ports(2).unwrap()),
        );
        std::fs::remove_dir_all(devnet.get_field(3, "data_dir")).unwrap();
        workspace.write_file("net/validator-3/node.toml", &genesis_config);
        if is_key_lost {
            rotate_key(&workspace, 3, "validator");
        }
        run_until_published(&workspace, &devnet, devnet.get_field(3, "api_url"));
    }
}

#[test]
fn init_configures_the_given_addresses_for_publication() {
    let workspace = Workspace::new();
    workspace.write_file("accounts.csv", "account,member,balance\n0,0,10\n");
    let addresses = "--api-url http://127.0.0.1:1 --peer-address 127.0.0.1:2";
    workspace
        .expect_json(0, &format!("genesis contribute --dir m0 --index 0 --name first {addresses}"));
    let assemble =
        "genesis assemble --contributions m0 --accounts-file accounts.csv --output genesis";
    let genesis = workspace.expect_json(0, assemble);
    let root = format!("--genesis-root {}", genesis["genesis_root"].as_str().unwrap());
    workspace.expect_json(0, &format!("change join --dir m1 --name second {root}"));
    let init =
        format!("init --dir m1 --genesis genesis {root} --index 1 --api-url https://localhost");
    for address in [":7401", "localhost", "localhost:0", "h\u{f6}st:7401"] {
        workspace.expect_error(2, &format!("{init} --peer-address {address}"), "HOST:PORT");
    }
    workspace.expect_json(0, &format!("{init} --peer-address localhost:7401"));
    let load_config = || NodeConfig::load(&workspace.get_path("m1/node.toml"));
    let advertise = load_config().unwrap().advertise;
    assert_eq!(advertise.peer_address.unwrap(), "localhost:7401");
    assert_eq!(advertise.api_url.unwrap(), "https://localhost#proxy");
    workspace.write_file(
        "m1/node.toml",
        workspace.read_file("m1/node.toml").replace("localhost:7401", ":7401"),
    );
    assert!(load_config().unwrap_err().to_string().contains("[advertise]"));
}

#[test]
fn validator_that_stopped_at_the_seal_of_its_new_key_publishes_its_address_again() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[3]);
    let url = move_validator(&workspace, 3, 3, find_free_ports(2).unwrap());
    run_until_published(&workspace, &devnet, &url);
    rotate_key(&workspace, 3, "validator");
    let [source, target] =
        [0, 3].map(|index| format!("{}/epochs", devnet.get_field(index, "data_dir")));
    submit_transfer(&workspace, 0, "");
    std::fs::copy(source, target).unwrap();
    run_until_published(&workspace, &devnet, &url);
}

#[test]
fn status_of_all_validators_lists_a_new_one_without_a_url() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let root = devnet.get_genesis_root();
    workspace.expect_json(0, &format!("change join --dir new --name new --genesis-root {root}"));
    apply_change(&workspace, "--add-member new/member.json");
    wait_until("four validators are ready", || {
        let output = workspace.run_command("status --cluster net --all");
        assert!(output.stderr.contains("4 no published api_url"), "{}", output.stderr);
        output.code == 0
    });
}

/// Runs validator 3 until commands call it at `url`.
fn run_until_published(workspace: &Workspace, devnet: &Devnet, url: &str) {
    let _process = devnet.start_validator(workspace, 3, &[]);
    wait_until_voting(workspace, url);
    wait_until("a command has learned the address", || {
        let token = workspace.expect_json(0, "access token --cluster net --validator 3");
        token["url"].as_str().unwrap().ends_with(url.trim_start_matches("http"))
    });
}

#[test]
fn validators_that_all_move_while_stopped_meet_at_their_configured_addresses() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2, 3]);
    // The second time, each has stored the addresses that the others published the first time.
    let first_port = find_free_ports(16).unwrap();
    for port in [first_port, first_port + 8] {
        let peers = [1, 3, 5, 7].map(|offset| format!("127.0.0.1:{}", port + offset));
        let validators = [0, 1, 2, 3].map(|index| {
            let url = move_validator(&workspace, index, index, port + 2 * index as u16);
            let path = format!("net/validator-{index}/node.toml");
            let mut config: toml::Table = workspace.read_file(&path).parse().unwrap();
            config["peers"] = peers.to_vec().into();
            workspace.write_file(&path, config.to_string());
            (devnet.start_validator(&workspace, index, &[]), url)
        });
        for (index, (_, url)) in validators.iter().enumerate() {
            wait_until_voting(&workspace, url);
            wait_until("all addresses are stored", || {
                let bytes = std::fs::read(
                    workspace.get_path(&format!("net/validator-{index}/data/addresses")),
                );
                bytes.is_ok_and(|bytes| {
                    peers.iter().all(|peer| String::from_utf8_lossy(&bytes).contains(peer))
                })
            });
        }
    }
}

#[test]
fn wiped_validator_rejoins_peers_that_have_all_moved_and_rotated_their_keys() {
    check_wiped_validator_rejoins(|_, _| {});
}

#[test]
fn wiped_validator_rejoins_moved_peers_after_a_large_seal() {
    check_wiped_validator_rejoins(apply_large_change);
}

/// Applies a change of over 32 KiB, whose last action alone has an effect.
fn apply_large_change(workspace: &Workspace, devnet: &Devnet) {
    let flags = "--member 0 --key validator --by-quorum --output change.json";
    workspace.expect_json(0, &format!("rotate-key {CLUSTER} {flags}"));
    let mut change: serde_json::Value = workspace.read_file("change.json").parse().unwrap();
    let (member, genesis_root) = (MemberIndex(0), devnet.get_genesis_root().parse().unwrap());
    let member_name = &KeyPurpose::format_index_name(member);
    let purpose = KeyPurpose { genesis_root, member_name, authority: Authority::Quorum };
    let actions = Vec::from_iter((0..120).map(|seed| {
        let key = Box::new(NewValidatorKey::new(&ValidatorKeys::from_seed(&[seed; 32]), purpose));
        Action::SetValidatorKey { member, key }
    }));
    assert!(encode(&actions).len() > 32 << 10);
    let values = actions.iter().map(|action| serde_json::to_value(action).unwrap());
    change["proposal"]["actions"].as_array_mut().unwrap().splice(0..0, values);
    workspace.write_file("change.json", change.to_string());
    workspace.expect_json(0, &format!("change apply change.json {CLUSTER}"));
}

fn check_wiped_validator_rejoins(apply_first_change: fn(&Workspace, &Devnet)) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    apply_first_change(&workspace, &devnet);
    for index in 0..3 {
        devnet.kill_validators(&[index]);
        let url = move_validator(&workspace, index, index, find_free_ports(2).unwrap());
        devnet.restart_validator(&workspace, index);
        wait_until_voting(&workspace, &url);
        rotate_key(&workspace, index, "validator");
    }
    devnet.kill_validators(&[3]);
    std::fs::remove_dir_all(devnet.get_field(3, "data_dir")).unwrap();
    devnet.restart_validator(&workspace, 3);
    wait_until_voting(&workspace, devnet.get_field(3, "api_url"));
}
