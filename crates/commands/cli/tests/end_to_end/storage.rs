//! State sync, archives and backups.

#[cfg(feature = "adversary")]
mod archivists;
mod disasters;
mod last_copies;
mod lost_heights;
pub mod pruning;
mod random_faults;
mod repeated_restarts;
mod resumed_replay;

use rustix::process::Signal;
use serde_json::json;

pub use self::disasters::{damage_batch, run_with_file_limit, save_transfers};
pub use self::repeated_restarts::{
    install_restart_with_options, propose_and_install_restart, wait_until_ready,
};
use crate::harness::{Workspace, lock_machine, wait_until};

const TRANSFER: &str = "transfer --cluster net --from 0 --to 1 --amount 5 --timeout 300";

#[test]
fn wiped_validator_syncs_from_the_aggregate_when_no_peer_has_the_batch_proofs() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let height = workspace.expect_json(0, TRANSFER)["height"].clone();
    let url = devnet.get_field(0, "api_url");
    let export = format!("export-proof --url {url} --output bundle --min-height {height}");
    workspace.expect_json(0, &format!("{export} --timeout 300"));
    devnet.kill_validators(&[0, 1, 2, 3]);
    for index in 0..3 {
        std::fs::remove_dir_all(format!("{}/proofs", devnet.get_field(index, "data_dir"))).unwrap();
    }
    std::fs::remove_dir_all(devnet.get_field(3, "data_dir")).unwrap();
    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));

    let height = workspace.expect_json(0, TRANSFER)["height"].clone();
    let balances = format!("balances --cluster net --validator 3 --min-height {height}");
    workspace.expect_json(0, &format!("{balances} --timeout 300 --output balances.csv"));
    assert!(workspace.read_file("balances.csv").contains("\n1,1000000010\n"));
    let export = "history export --config net/validator-3/node.toml --output archive";
    assert_eq!(workspace.expect_json(0, export)["operation_count"], 2);
}

#[test]
fn validator_paused_until_no_peer_has_its_batch_proofs_syncs_without_a_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    // The new processes have no link to the paused one, so no proof waits in its sockets.
    devnet.send_signal(3, Signal::STOP);
    devnet.kill_validators(&[0, 1, 2]);
    let peers = [0, 1, 2].map(|index| devnet.start_validator(&workspace, index, &[]));
    let height = workspace.expect_json(0, TRANSFER)["height"].clone();
    let export = format!("export-proof --url {} --output bundle", devnet.get_field(0, "api_url"));
    workspace.expect_json(0, &format!("{export} --min-height {height} --timeout 300"));
    drop(peers);
    for index in 0..3 {
        std::fs::remove_dir_all(format!("{}/proofs", devnet.get_field(index, "data_dir"))).unwrap();
        devnet.restart_validator(&workspace, index);
    }

    devnet.send_signal(3, Signal::CONT);
    wait_until("the validator has synced", || {
        workspace.read_file("net/validator-3/node.log").contains("state sync finished")
    });
    let balance = format!("balance --cluster net --account 1 --validator 3 --min-height {height}");
    assert_eq!(
        workspace.expect_json(0, &format!("{balance} --timeout 300"))["balance"],
        "1000000005"
    );
}

#[cfg(feature = "adversary")]
#[test]
fn wiped_validator_refuses_false_snapshots_bundles_and_history() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    // Among four, a wiped validator and a faulty one leave too few honest reports for a rejoin.
    // The faulty ones misbehave only at their restart: once banned, they would get no aggregate to falsify.
    let mut devnet = workspace.start_devnet_of_size(7, "--accounts 8");
    let height = workspace.expect_json(0, TRANSFER)["height"].clone();
    for index in 1..7 {
        let url = devnet.get_field(index, "api_url");
        let export = format!("export-proof --url {url} --output bundle-{index}");
        workspace.expect_json(0, &format!("{export} --min-height {height} --timeout 300"));
    }
    let read_balances = |index: usize| {
        let balances = format!("balances --cluster net --validator {index} --min-height {height}");
        workspace.expect_json(0, &format!("{balances} --timeout 300 --output balances.csv"));
        workspace.read_file("balances.csv")
    };
    let expected = read_balances(0);
    devnet.kill_validators(&[0, 1, 2, 3, 4, 5, 6]);
    for index in 1..7 {
        std::fs::remove_dir_all(format!("{}/proofs", devnet.get_field(index, "data_dir"))).unwrap();
        let flags = if index < 5 { &[][..] } else { &["--byzantine=false-heights"] };
        devnet.restart_validator_with_flags(&workspace, index, flags);
    }

    // The lies and the choice of peers are random, so the sync repeats until it has met every lie.
    let mut unseen = vec!["no valid snapshot", "an invalid offer", "invalid history"];
    crate::harness::wait_until("validator 0 has refused every lie", || {
        std::fs::remove_dir_all(devnet.get_field(0, "data_dir")).unwrap();
        devnet.restart_validator(&workspace, 0);
        assert_eq!(read_balances(0), expected);
        let log = devnet.stop_restarted_validator();
        assert!(log.contains("state sync started"), "{log}");
        unseen.retain(|warning| !log.contains(warning));
        unseen.is_empty()
    });
}

#[test]
fn archive_verifies_offline_and_a_restored_validator_serves_again() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let height = workspace.expect_json(0, TRANSFER)["height"].clone();
    let balance = format!("balance --cluster net --account 1 --validator 3 --min-height {height}");
    workspace.expect_json(0, &balance);

    let config = "--config net/validator-3/node.toml";
    let export = format!("history export {config} --output archive");
    let exported = workspace.expect_json(0, &export);
    workspace.expect_error(2, &export, "already exists");
    let genesis =
        format!("--genesis-root {} --genesis-file net/genesis.json", devnet.get_genesis_root());
    let verify = format!("history verify {genesis} --archive archive");
    let verified = workspace.expect_json(0, &format!("{verify} --transfers transfers.csv"));
    assert!(exported.as_object().unwrap().iter().all(|(key, value)| verified[key] == *value));
    assert_eq!(verified["replayed"], true);
    assert!(workspace.read_file("transfers.csv").ends_with(",0,1,5,0,false,applied\n"));
    let prune = format!("history prune {config} --archive archive");
    assert_eq!(
        workspace.expect_json(0, &prune),
        json!({ "first_height": 1, "pruned_heights": 0, "limited_by": "minimum_age" })
    );
    let mut bytes = std::fs::read(workspace.get_path("archive")).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    workspace.write_file("archive", bytes);
    workspace.expect_error(1, &verify, "damaged");
    workspace.expect_error(1, &prune, "damaged");

    workspace.expect_json(0, &format!("backup create {config} --output backup"));
    devnet.kill_validators(&[3]);
    let restore = format!("backup restore {config} --backup backup");
    workspace.expect_error(2, &restore, "already holds");
    std::fs::remove_dir_all(devnet.get_field(3, "data_dir")).unwrap();
    assert!(workspace.expect_json(0, &restore)["height"].as_u64() >= height.as_u64());
    devnet.restart_validator(&workspace, 3);
    let result = workspace.expect_json(0, &format!("{balance} --timeout 300"));
    assert_eq!(result["balance"], "1000000005");
}

#[test]
fn validator_names_the_lost_end_of_its_history_until_its_peers_supply_it() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let height = workspace.expect_json(0, TRANSFER)["height"].as_u64().unwrap();
    let balance = "balance --cluster net --account 1 --validator 0 --timeout 300";
    workspace.expect_json(0, &format!("{balance} --min-height {height}"));
    devnet.kill_validators(&[0, 1, 2, 3]);
    std::fs::remove_file(workspace.get_path("net/validator-0/data/history/active.log")).unwrap();
    let create = "backup create --config net/validator-0/node.toml --output backup";
    workspace.expect_error(1, create, "are missing or damaged");

    devnet.restart_validator(&workspace, 0);
    let command = format!("status --url {} --timeout 1", devnet.get_field(0, "api_url"));
    let read_status = || workspace.run_command(&command).stdout.parse::<serde_json::Value>();
    wait_until("the status names the lost heights", || {
        read_status().is_ok_and(|status| status["history_gap"]["last"].as_u64() >= Some(height))
    });
    (1..4).for_each(|index| devnet.restart_validator(&workspace, index));
    wait_until("the peers have supplied them", || {
        read_status().is_ok_and(|status| status["history_gap"].is_null())
    });
    assert!(workspace.expect_json(0, create)["height"].as_u64() >= Some(height));
}

#[test]
fn only_validator_serves_no_read_below_a_saved_height_that_it_has_lost() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet_of_size(1, "--accounts 8");
    workspace.expect_json(0, TRANSFER);
    devnet.kill_validators(&[0]);
    // A start seals the segment, and drops the finalized batches from the voting log.
    let validator = devnet.start_validator(&workspace, 0, &[]);
    wait_until("the validator starts", || validator.read_log().contains("started"));
    drop(validator);
    for entry in std::fs::read_dir(workspace.get_path("net/validator-0/data/history")).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "log") {
            std::fs::remove_file(path).unwrap();
        }
    }
    devnet.restart_validator(&workspace, 0);
    let url = devnet.get_field(0, "api_url");
    wait_until("the validator votes", || {
        let status = workspace.run_command(&format!("status --url {url} --timeout 1"));
        status.stdout.contains(r#""can_vote":true"#)
    });
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    assert_eq!(http.get(format!("{url}/v1/accounts/1")).send().unwrap().status(), 503);
}
