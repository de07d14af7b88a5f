//! The ledgers of `fixtures/vN-restarted` and `fixtures/vN-halted` open whole, and continue.

use std::fs;

use serde_json::json;
use silverbrook_ceremony::first_start::RecoveryMarker;
use silverbrook_storage::{ApprovalLog, Options, Storage};
use silverbrook_types::{Height, ValidatorIndex};

use super::{Fixtures, assert_contains, list_versions};
use crate::epochs::{CLUSTER, submit_transfer};
use crate::harness::lock_machine;
use crate::storage::{install_restart_with_options, save_transfers};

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
fn restarted_ledger_continues_from_its_data_directories_or_from_its_backup_alone() {
    for has_disks in [true, false] {
        for fixtures in copy_restarted_ledgers() {
            let (_machine, Fixtures { workspace, genesis_root, expected }) =
                (lock_machine(), &fixtures);
            let verify = format!("backup verify {CONFIG} --backup backup");
            assert_eq!(workspace.expect_json(0, &verify)["height"], expected["height"]);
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
            let (height, url) = (submit_transfer(workspace, 2, ""), devnet.get_field(0, "api_url"));
            workspace.expect_json(0, &format!("audit --genesis-root {genesis_root} --url {url} --min-height {height} --timeout 300"));
            workspace.expect_json(0, &format!("backup create {CONFIG} --output backup"));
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

        let Fixtures { workspace, .. } = Fixtures::copy_version(version);
        let marker = RecoveryMarker::new(&workspace.get_path("member-0/validator.key"));
        assert!(marker.read_time_ms().unwrap().is_some());
    }
}
