//! The ledgers of `fixtures/vN-restarted` and `fixtures/vN-halted` open whole, and continue.

use std::fs;

use serde_json::json;
use silverbrook_ceremony::first_start::RecoveryMarker;
use silverbrook_storage::{ApprovalLog, Options, Storage, verify_archive};
use silverbrook_types::{Epoch, Height, ValidatorIndex};

use super::rules::pass_rules_seal;
use super::{Fixtures, SUBMIT, assert_contains, list_versions, lock_out_release_1, open_storage};
use crate::epochs::{CLUSTER, submit_transfer};
use crate::gateway::tokens::add_token;
use crate::gateway::{RESTART, start_gateway};
use crate::harness::{Workspace, find_free_ports, lock_machine, wait_until};
use crate::storage::{install_restart_with_options, propose_and_install_restart, save_transfers};

const CONFIG: &str = "--config net/validator-0/node.toml";

fn copy_restarted_ledgers() -> impl Iterator<Item = Fixtures> {
    list_versions(3).map(|version| Fixtures::copy_version(format!("{version}-restarted")))
}

/// A validator fetches what it cannot read, so its start alone would not show this.
#[test]
fn data_directories_of_a_restarted_ledger_have_every_kept_height() {
    for Fixtures { workspace, genesis_root, expected } in copy_restarted_ledgers() {
        let height = Height(expected["height"].as_u64().unwrap());
        for index in 0..4 {
            let directory = workspace.get_path(&format!("net/validator-{index}/data"));
            let (storage, recovered) =
                Storage::open(&directory, genesis_root.parse().unwrap(), Options::default())
                    .unwrap();
            assert!(!recovered.state.safety.unwrap().is_recovering);
            assert_eq!(
                (storage.find_first_unpruned(), storage.get_finalized_height()),
                (Height(2), height)
            );
            (2..=height.0).for_each(|height| drop(storage.read_batch(Height(height)).unwrap()));
            assert_eq!(storage.list_gaps(), []);
        }
    }
}

#[test]
fn archives_of_a_restarted_ledger_replay_without_the_discarded_heights() {
    for fixtures in copy_restarted_ledgers() {
        let Fixtures { workspace, genesis_root, expected } = &fixtures;
        let verify = format!(
            "history verify --genesis-root {genesis_root} --genesis-file net/genesis.json --archive archives-0"
        );
        let expected = json!({ "replayed": true, "header_digest": expected["header_digest"] });
        let kept = workspace.get_path("archives-0/kept.archive");
        fs::rename(workspace.get_path("kept.archive"), &kept).unwrap();
        assert_contains(&workspace.expect_json(0, &verify), &expected);
        // Release 2 took the discarded heights for archived, and skipped those that replaced them.
        fs::remove_file(kept).unwrap();
        workspace.expect_json(0, &format!("history export {CONFIG} --output archives-0"));
        assert_contains(&workspace.expect_json(0, &verify), &expected);
        let imported =
            workspace.expect_json(0, &format!("history import {CONFIG} --archive archives-0"));
        assert_eq!(imported, json!({ "first_height": 1, "imported_heights": 1 }));
    }
}

#[test]
fn archives_that_are_named_separately_replay_without_the_discarded_heights() {
    for Fixtures { workspace, genesis_root, expected } in copy_restarted_ledgers() {
        let mut names = Vec::new();
        for entry in workspace.get_path("archives-0").read_dir().unwrap().flatten() {
            let name = format!("archives-0/{}", entry.file_name().display());
            if name.ends_with(".archive") {
                names.push(name);
            }
        }
        names.sort();
        // It follows an archive of the heights that it replaces.
        names.insert(3, "kept.archive".to_owned());
        let ledger = format!("--genesis-root {genesis_root} --genesis-file net/genesis.json");
        let verify = format!("history verify {ledger} --archive {}", names.join(" --archive "));
        assert_eq!(workspace.expect_json(0, &verify)["header_digest"], expected["header_digest"]);
    }
}

#[test]
fn restarted_ledger_continues_from_its_data_directories_or_from_its_backup_alone() {
    for has_disks in [true, false] {
        for fixtures in copy_restarted_ledgers() {
            let (_machine, Fixtures { workspace, genesis_root, expected }) =
                (lock_machine(), &fixtures);
            let verify = format!("backup verify {CONFIG} --backup backup");
            assert_eq!(workspace.expect_json(0, &verify)["height"], expected["height"]);
            let has_own_log = workspace.get_path("backup/own-log").exists();
            if !has_disks {
                for index in 0..4 {
                    fs::remove_dir_all(workspace.get_path(&format!("net/validator-{index}/data")))
                        .unwrap();
                }
                workspace.expect_json(0, &format!("backup restore {CONFIG} --backup backup"));
                fixtures.assign_free_ports();
                install_restart_with_options(workspace, " --discard-through 100");
            }
            let devnet = workspace.start_devnet("--accounts 8");
            fixtures.repeat_commands("online");
            if has_disks {
                pass_rules_seal(workspace);
            }
            let (height, url) = (submit_transfer(workspace, 2, ""), devnet.get_field(0, "api_url"));
            workspace.expect_json(0, &format!("audit --genesis-root {genesis_root} --url {url} --min-height {height} --timeout 300"));
            let create = format!("backup create {CONFIG} --output backup");
            // Height 1 was pruned before the own log existed.
            if !has_own_log {
                workspace.expect_error(1, &create, "own log lacks the pruned heights 1 to");
                workspace.expect_json(0, &format!("history refill {CONFIG} --archive archives-0"));
            }
            workspace.expect_json(0, &create);
            assert!(workspace.expect_json(0, &verify)["height"].as_u64() >= Some(height));
        }
    }
}

#[test]
fn approved_restart_with_an_unfinalized_height_is_installed() {
    for version in list_versions(4) {
        let (_machine, fixtures) =
            (lock_machine(), Fixtures::copy_version(format!("{version}-halted")));
        let Fixtures { workspace, genesis_root, .. } = &fixtures;
        fixtures.assign_free_ports();
        for index in 0..4 {
            let key_path = workspace.get_path(&format!("net/validator-{index}/validator.key"));
            let log = ApprovalLog::new(
                genesis_root.parse().unwrap(),
                ValidatorIndex(index),
                &[&key_path],
            );
            assert_eq!(log.read_restarts(&[]).unwrap().len(), 1);
            workspace.expect_json(0, &format!("change apply restart.json --config net/validator-{index}/node.toml --approvals approvals"));
        }
        let _devnet = workspace.start_devnet("--accounts 8");
        save_transfers(workspace, 1);
        assert_eq!(
            workspace.expect_json(0, &format!("balance {CLUSTER} --account 7"))["balance"],
            "1000000002"
        );
        pass_rules_seal(workspace);

        let Fixtures { workspace, .. } = Fixtures::copy_version(version);
        let marker = RecoveryMarker::new(&workspace.get_path("member-0/validator.key"));
        assert!(marker.exists());
    }
}

/// Release 2 left the aggregate of discarded heights in a data directory.
fn copy_ledger_with_discarded_aggregate() -> Fixtures {
    let fixtures = Fixtures::copy_version("3-restarted");
    let workspace = &fixtures.workspace;
    let open = || open_storage(workspace, Options::default()).1;
    let (height, aggregate) = open().read_aggregate().unwrap().unwrap();
    // In the fixture, only validator 0 has the aggregate.
    let [from, to] =
        [0, 1].map(|index| workspace.get_path(&format!("net/validator-{index}/data/aggregate")));
    fs::rename(from, to).unwrap();
    let other = Fixtures::copy_version(3).workspace;
    let (_, other_aggregate) =
        open_storage(&other, Options::default()).1.read_aggregate().unwrap().unwrap();
    assert_ne!(aggregate, other_aggregate);
    open().write_aggregate(height, &other_aggregate).unwrap();
    fixtures
}

#[test]
fn validator_replaces_an_aggregate_of_other_heights() {
    let (_machine, fixtures) = (lock_machine(), copy_ledger_with_discarded_aggregate());
    let Fixtures { workspace, genesis_root, .. } = &fixtures;
    let devnet = workspace.start_devnet("--accounts 8");
    assert!(workspace.read_file("net/validator-0/node.log").contains("a discarded aggregate"));
    let url = devnet.get_field(0, "api_url");
    let audit = format!("audit --genesis-root {genesis_root} --url {url} --min-height 1");
    workspace.expect_json(0, &format!("{audit} --timeout 300"));
}

#[test]
fn backup_with_an_aggregate_of_other_heights_is_defective() {
    let Fixtures { workspace, .. } = copy_ledger_with_discarded_aggregate();
    let expected = "does not prove its height";
    workspace.expect_error(1, &format!("backup create {CONFIG} --output new"), expected);
    fs::remove_dir_all(workspace.get_path("net/validator-0/data")).unwrap();
    for command in ["verify", "restore"] {
        workspace.expect_error(1, &format!("backup {command} {CONFIG} --backup new"), expected);
    }
}

#[test]
fn running_validator_rewrites_a_damaged_epoch_chain() {
    let fixtures = Fixtures::copy_version("3-restarted");
    fixtures.assign_free_ports();
    let _validator = fixtures.workspace.start_command(&format!("node {CONFIG}"));
    let status = "status --cluster net --validator 0 --timeout 1";
    wait_until("the validator runs", || !fixtures.workspace.run_command(status).stdout.is_empty());
    let path = fixtures.workspace.get_path("net/validator-0/data/epochs");
    let mut bytes = fs::read(&path).unwrap();
    let expected = bytes.last().copied();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&path, bytes).unwrap();
    wait_until("the scan has repaired the file", || fs::read(&path).unwrap().pop() == expected);
}

#[test]
fn discarded_batches_that_release_2_imported_are_moved_out_of_the_history() {
    let Fixtures { workspace, .. } = Fixtures::copy_version("3-restarted");
    let (epochs, storage) = open_storage(&workspace, Options::default());
    let read_batches =
        |storage: &Storage| [4, 5, 6, 7].map(|height| storage.read_batch(Height(height)).unwrap());
    let (expected, earlier_epochs) = (read_batches(&storage), epochs.copy_through(Epoch(0)));
    let mut staged = storage.stage_history().unwrap();
    for name in ["0000000000003-0000000000004", "0000000000005-0000000000006"] {
        let path = workspace.get_path(&format!("archives-0/{name}.archive"));
        verify_archive(&path, &earlier_epochs, |batch| staged.push(batch).unwrap()).unwrap();
    }
    storage.install_history(staged).unwrap();
    assert!(read_batches(&storage) != expected);
    drop(storage);

    assert!(read_batches(&open_storage(&workspace, Options::default()).1) == expected);
    let segment = "net/validator-0/data/history/0000000000005-0000000000007.log";
    fs::remove_file(workspace.get_path(segment)).unwrap();
    assert_eq!(
        open_storage(&workspace, Options::default()).1.list_stored(),
        [Height(2)..Height(5)]
    );
}

/// Restarts the ledger of `fixtures/v1` from its genesis, after the loss of all disks.
fn discard_heights_of_release_1(workspace: &Workspace) {
    for index in 0..4 {
        fs::remove_dir_all(workspace.get_path(&format!("net/validator-{index}/data"))).unwrap();
    }
    fs::remove_file(workspace.get_path("net/verified-height-4b13d315e2ccd247")).unwrap();
    let port = find_free_ports(8).unwrap();
    let generate = "devnet --dir net --accounts-file accounts.csv --generate-only --base-port";
    assert_eq!(workspace.run_command(&format!("{generate} {port}")).code, 0);
    // On circuit 1 the opener pays for the retired numbers with its quota of 10.
    propose_and_install_restart(workspace, " --retire-accounts 5", " --discard-through 100");
}

#[test]
fn rows_of_a_release_1_journal_are_paid_after_a_restart_has_discarded_them() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy());
    let workspace = &fixtures.workspace;
    discard_heights_of_release_1(workspace);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    lock_out_release_1(workspace);
    // The index follows the restart before it meets the journal.
    workspace.expect_json(0, &format!("transfer {CLUSTER} --from 0 --to 3 --amount 9 --key first"));
    let get_balance = || {
        let result = workspace.expect_json(0, &format!("balance {CLUSTER} --account 2"));
        result["balance"].as_str().unwrap().parse::<u64>().unwrap()
    };
    let initial_balance = get_balance();

    workspace.write_file("payments.csv", "from,to,amount,reference\n0,2,10,1\n");
    let result = workspace.expect_json(0, &format!("{SUBMIT} --skip-paid"));
    assert_eq!((&result["saved_earlier"], get_balance()), (&json!(0), initial_balance + 10));
}

#[test]
fn key_of_a_gateway_of_release_1_is_paid_once_after_a_restart_has_discarded_it() {
    let (_machine, Fixtures { workspace, expected, .. }) = (lock_machine(), Fixtures::copy());
    discard_heights_of_release_1(&workspace);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    lock_out_release_1(&workspace);
    let (_process, caller) = start_gateway(&workspace, RESTART);
    caller.wait_until_ready();
    let lookup = caller.get_json("/v1/submissions/open?wait_ms=60000");
    assert_eq!(lookup["code"], "request_expired", "{lookup}");
    let [first, second] = [(); 2].map(|()| caller.post_json("/v1/accounts", "open", ""));
    assert_eq!(first["results"][0]["status"], "applied", "{first}");
    assert_ne!(first["request_id"], expected["opened"]["request_id"]);
    assert_eq!(first, second);
}

/// The token may not open an account, so the gateway sends no call for it.
#[test]
fn discarded_call_of_release_1_does_not_get_the_result_of_a_later_use_of_its_key() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    discard_heights_of_release_1(&workspace);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    lock_out_release_1(&workspace);
    let token = add_token(&workspace, "desk --accounts 0");
    let (_process, mut caller) =
        start_gateway(&workspace, &format!("{RESTART} --tokens tokens.toml"));
    caller.wait_until_ready();
    caller.token = token;
    let body = json!({ "transfers": [{ "from": 0, "to": 1, "amount": "7" }] });
    let transfer = caller.post_json("/v1/transfers", "open", body);
    assert_eq!(transfer["results"][0]["status"], "applied", "{transfer}");
    let repeat = caller.post_json("/v1/accounts", "open", "");
    assert_eq!(repeat["code"], "request_conflict", "{repeat}");
}
