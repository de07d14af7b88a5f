//! Starting, stopping and restarting.

use std::fs::Permissions;
use std::os::unix::fs::{FileExt, PermissionsExt};

use silverbrook_api::{ErrorCode, RequestStatus, paths};
use silverbrook_key_file::KeyKind;
use silverbrook_node::{Node, NodeConfig, NodeError, init_data_dir};
use silverbrook_storage::Storage;
use silverbrook_types::{
    Account, AccountId, Amount, Digest, GenesisDescriptor, Height, encode, encode_accounts_file,
};

use crate::cluster::*;

fn get_start_error(config: &NodeConfig) -> String {
    Node::start(config.clone()).err().expect("the start should fail").to_string()
}

#[test]
fn restarted_cluster_keeps_its_balances_and_receipts() {
    let mut cluster = Cluster::start(4);
    let first = cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    let receipt = cluster.save(0, &first);
    (0..4).for_each(|index| cluster.stop_node(index));

    cluster.start_node(0);
    expect_problem(cluster.get(0, paths::READY), ErrorCode::NotReady);
    expect_problem(cluster.get(0, &paths::format_account(AccountId(0))), ErrorCode::NotReady);
    (1..4).for_each(|index| cluster.start_node(index));
    (0..4).for_each(|index| cluster.wait_until_ready(index));
    assert_eq!(cluster.save(2, &first), receipt);
    let second = cluster.save(0, &cluster.sign_request(0, 2, vec![create_transfer(0, 1, 7)]));
    assert_eq!(cluster.get_balance(3, 0, second.height), Some(GENESIS_BALANCE - 12));
}

/// Stores a snapshot at `height` in which `amount` has moved from account 0 to account 1.
fn write_snapshot(cluster: &Cluster, height: Height, amount: u64) {
    let (directory, root) = (&cluster.configs[0].data_dir, cluster.committee.genesis_root());
    let (storage, _) = Storage::open(directory, root, Default::default()).unwrap();
    let mut accounts = storage.read_snapshot(Height(0)).unwrap().unwrap().accounts;
    accounts[0].balance.0 -= amount;
    accounts[1].balance.0 += amount;
    storage.write_snapshot(height, &[1], accounts.into_iter(), &Default::default()).unwrap();
}

#[test]
fn restart_replays_the_log_onto_a_snapshot_and_refuses_a_wrong_one() {
    let mut cluster = Cluster::start(1);
    let [first, second] = [1, 2].map(|id| {
        cluster.save(0, &cluster.sign_request(0, id, vec![create_transfer(0, 1, 5)])).height
    });
    cluster.stop_node(0);
    write_snapshot(&cluster, first, 5);
    cluster.start_node(0);
    cluster.wait_until_ready(0);
    assert_eq!(cluster.get_balance(0, 0, second), Some(GENESIS_BALANCE - 10));

    cluster.stop_node(0);
    write_snapshot(&cluster, second, 9);
    let error = Node::start(cluster.configs[0].clone()).err();
    assert!(matches!(error, Some(NodeError::RootMismatch { height, .. }) if height == second));
}

#[test]
fn validator_without_its_data_dir_catches_up_before_it_answers() {
    let mut cluster = Cluster::start(4);
    cluster.save(0, &cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]));
    cluster.stop_node(3);
    std::fs::remove_dir_all(&cluster.configs[3].data_dir).unwrap();
    let request = cluster.sign_request(0, 2, vec![create_transfer(0, 1, 7)]);
    let receipt = cluster.save(0, &request);

    cluster.start_node(3);
    cluster.wait_until_ready(3);
    assert_eq!(cluster.get_balance(3, 0, Default::default()), Some(GENESIS_BALANCE - 12));
    assert_eq!(cluster.save(3, &request), receipt);
}

#[test]
fn retry_while_its_batch_is_unreadable_gets_the_receipt_once_the_batch_is_back() {
    let cluster = Cluster::start(1);
    let request = cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    let expected = cluster.save(0, &request);
    let path = cluster.configs[0].data_dir.join("history/active.log");
    let intact = std::fs::read(&path).unwrap();
    let segment = std::fs::File::options().write(true).open(&path).unwrap();
    segment.write_all_at(&vec![0; intact.len()], 0).unwrap();
    let status = parse_borsh(cluster.prepare_post(0, encode(&request), 0).send().unwrap());
    assert_eq!(RequestStatus::Pending, status, "the batch should be unreadable");

    std::thread::scope(|scope| {
        let retry = scope.spawn(|| cluster.save(0, &request));
        wait_until("the look-up of the third call", || {
            let metrics = cluster.get(0, paths::METRICS).text().unwrap();
            metrics.contains("stage_seconds_count{stage=\"request_lookup\"} 3\n")
        });
        segment.write_all_at(&intact, 0).unwrap();
        assert_eq!(retry.join().unwrap(), expected);
    });
    assert_eq!(cluster.get_balance(0, 0, expected.height), Some(GENESIS_BALANCE - 5));
}

#[test]
fn batch_damaged_in_the_active_segment_is_fetched_from_peers_without_a_restart() {
    let cluster = Cluster::start(4);
    let request = cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    let expected = cluster.save(0, &request);
    let path = cluster.configs[0].data_dir.join("history/active.log");
    let segment = std::fs::File::options().write(true).open(&path).unwrap();
    segment.write_all_at(&vec![0; segment.metadata().unwrap().len() as usize], 0).unwrap();
    assert_eq!(cluster.save(0, &request), expected);
}

#[test]
fn read_without_min_height_is_never_below_a_receipt_of_the_same_validator() {
    let cluster = Cluster::start(1);
    for id in 1..=5 {
        cluster.save(0, &cluster.sign_request(0, id, vec![create_transfer(0, 1, 1)]));
        assert_eq!(cluster.get_balance(0, 0, Height(0)), Some(GENESIS_BALANCE - u64::from(id)));
    }
}

#[test]
fn stop_answers_the_calls_that_are_waiting() {
    let mut cluster = Cluster::start(4);
    (2..4).for_each(|index| cluster.stop_node(index));
    let request = cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    let call = cluster.prepare_post(0, encode(&request), 60_000);
    let waiter = std::thread::spawn(|| call.send().unwrap());
    wait_until("the request to be pending or ordered", || cluster.get_status(0).stalled_ms > 0);
    cluster.stop_node(0);
    assert_eq!(parse_borsh::<RequestStatus>(waiter.join().unwrap()), RequestStatus::Pending);
}

#[test]
fn init_is_repeatable_until_a_validator_has_opened_data_dir() {
    let cluster = Cluster::create(1);
    let config = &cluster.configs[0];
    init_data_dir(config).unwrap();
    Node::start(config.clone()).unwrap().stop().unwrap();
    assert!(matches!(init_data_dir(config), Err(NodeError::Storage(_))));
}

#[test]
fn start_refuses_wrong_files_and_names_them() {
    let cluster = Cluster::create(1);
    let config = &cluster.configs[0];
    let without_peers = NodeConfig { peers: vec![], ..config.clone() };
    assert!(get_start_error(&without_peers).contains("peers has 0 addresses"));

    let account = Account { balance: Amount(1), ..Default::default() };
    std::fs::write(&config.accounts_file, encode_accounts_file(&[account])).unwrap();
    assert!(get_start_error(config).contains("accounts.bin: these are not the accounts of"));

    let genesis_bytes = std::fs::read(&config.genesis_file).unwrap();
    let genesis = serde_json::from_slice(&genesis_bytes).unwrap();
    let genesis = GenesisDescriptor { proof_parameters: Digest::default(), ..genesis };
    std::fs::write(&config.genesis_file, serde_json::to_vec(&genesis).unwrap()).unwrap();
    assert!(get_start_error(config).contains("genesis has the proof parameters 0000"));
    std::fs::write(&config.genesis_file, genesis_bytes).unwrap();

    let other_key = KeyKind::Validator.format_file(&[0xab; 32]);
    std::fs::write(&config.key_file, &other_key).unwrap();
    assert!(get_start_error(config).contains("key-0: no validator in"));
    std::fs::write(&config.key_file, other_key.replace("ab\n", "a%\n")).unwrap();
    assert!(get_start_error(config).ends_with("key-0: expected 64 hexadecimal digits"));
    std::fs::set_permissions(&config.key_file, Permissions::from_mode(0o644)).unwrap();
    assert!(get_start_error(config).contains("chmod 600"));
}

#[test]
fn configuration_resolves_relative_paths_and_refuses_unknown_keys() {
    let cluster = Cluster::create(1);
    let path = cluster.configs[0].genesis_file.with_file_name("node.toml");
    let relative = NodeConfig { data_dir: "data-0".into(), ..cluster.configs[0].clone() };
    std::fs::write(&path, relative.to_toml().unwrap()).unwrap();
    assert_eq!(NodeConfig::load(&path).unwrap().data_dir, cluster.configs[0].data_dir);
    std::fs::write(&path, format!("peer = 1\n{}", relative.to_toml().unwrap())).unwrap();
    assert!(NodeConfig::load(&path).unwrap_err().to_string().contains("unknown field `peer`"));
}
