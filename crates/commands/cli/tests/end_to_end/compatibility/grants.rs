//! The ledger of `fixtures/vN-grants` keeps its grants, deadlines and timelines, as do the files of its
//! gateway, commands, archivist, mirror and auditor.

use std::fs;
use std::ops::ControlFlow;

use jiff::Timestamp;
use serde_json::{Value, json};
use silverbrook_storage::{Options, extend_archive_claim};
use silverbrook_types::{Amount, GrantTable, Height, MemberIndex};
use walkdir::WalkDir;

use super::{Fixtures, assert_contains, list_versions, open_storage};
use crate::epochs::grants::expect_debit;
use crate::epochs::mirror::Mirror;
use crate::epochs::{CLUSTER, audit_ledger, submit_transfer};
use crate::gateway::runs::post_run;
use crate::gateway::start_gateway;
use crate::harness::{Workspace, lock_machine, wait_until};

pub const GATEWAY_FLAGS: &str = "--listen 127.0.0.1:0 --tokens tokens.toml";
pub const MIRROR_FLAGS: &str = "--cluster net --member 1";
pub const RESUMED_VERIFICATION: &str = "--archive archives --state-dir verified";
/// The files of the runs `before-restart` and `after-restart`.
pub const GATEWAY_RUN: [&str; 2] = [
    "from,to,amount,reference,id\n0,7,31,fee,invoice_31\n",
    "from,to,amount,reference\n0,7,32,rent\n",
];

pub fn describe_grants(table: &GrantTable) -> Value {
    let describe_grant = |grant: &silverbrook_types::Grant| {
        let terms = grant.terms;
        json!({
            "id": grant.id,
            "account": terms.account,
            "grantee": terms.grantee,
            "expiry_ms": terms.expiry_ms,
            "is_locked": terms.is_locked,
        })
    };
    table.iterate_grants().map(describe_grant).collect()
}

fn copy_ledgers() -> impl Iterator<Item = Fixtures> {
    list_versions(5).map(|version| Fixtures::copy_version(format!("{version}-grants")))
}

#[test]
fn receipts_bundle_archives_backup_and_replay_state_verify_offline() {
    for fixtures in copy_ledgers() {
        let Fixtures { workspace, genesis_root, expected } = &fixtures;
        assert_eq!(expected["offline"].as_object().unwrap().len(), 5);
        fixtures.repeat_commands("offline");
        let verify = format!(
            "history verify --genesis-root {genesis_root} --genesis-file net/genesis.json {RESUMED_VERIFICATION}"
        );
        assert_eq!(workspace.expect_json(0, &verify)["resumed_height"], expected["height"]);
        assert_eq!(workspace.run_command("change show restart.json").code, 0);

        let verify = "backup verify --config net/validator-0/node.toml --backup backup";
        assert_eq!(workspace.expect_json(0, verify)["height"], expected["height"]);
        // Only the manifest shows the loss of this file.
        fs::remove_file(workspace.get_path("backup/pruned-gaps")).unwrap();
        workspace.expect_error(1, verify, "pruned-gaps is missing");
    }
}

/// A validator replaces a file that it cannot read, so its start alone would not show this.
#[test]
fn snapshot_with_grants_and_balance_table_are_read_intact() {
    for Fixtures { workspace, expected, .. } in copy_ledgers() {
        let (epochs, storage) = open_storage(&workspace, Options::default());
        let mut snapshot = storage.recover().unwrap().snapshot.unwrap();
        let (height, accounts) = (snapshot.height, snapshot.accounts.clone());
        let balances = Vec::from_iter(accounts.iter().map(|account| account.balance.0));
        let grants = describe_grants(&snapshot.grants);
        assert_eq!(grants.as_array().unwrap().len(), 2);
        assert_eq!(
            json!({ "height": height, "balances": balances, "grants": grants }),
            expected["snapshot"]
        );
        snapshot.grants.check_root(storage.read_batch(height).unwrap().header()).unwrap();

        // Only the table can supply these balances.
        snapshot.accounts.iter_mut().for_each(|account| account.balance = Amount(0));
        snapshot.height = height.next();
        storage.rewind_snapshot(&mut snapshot, height).unwrap();
        assert_eq!(snapshot.accounts, accounts);

        let path = workspace.get_path("archives");
        let claim = extend_archive_claim(&path, &epochs, &|_| ControlFlow::Continue(())).unwrap();
        assert!(
            claim.height == storage.get_finalized_height() && storage.is_claim_of_history(claim)
        );
    }
}

/// Every validator of `vN-restarted` has pruned height 1.
#[test]
fn own_log_holds_the_feed_of_pruned_heights() {
    for version in list_versions(5) {
        let Fixtures { workspace, .. } = Fixtures::copy_version(format!("{version}-restarted"));
        let (_, storage) = open_storage(&workspace, Options::default());
        storage.start_own_log(MemberIndex(0)).unwrap();
        storage.scan_own_log(|_| ControlFlow::Continue(())).unwrap();
        let starts = [0, 1].map(|member| storage.find_feed_start(MemberIndex(member)));
        assert_eq!(starts, [None, Some(Height(2))]);
    }
}

#[test]
fn mirror_serves_its_store_without_validators_or_archives() {
    for fixtures in copy_ledgers() {
        let Fixtures { workspace, expected, .. } = &fixtures;
        fixtures.assign_free_ports();
        fs::remove_dir_all(workspace.get_path("mirror/archives")).unwrap();
        let mirror = Mirror::start(workspace, MIRROR_FLAGS);
        let height = &expected["transfers"].as_array().unwrap().last().unwrap()["height"];
        let mut page = Value::Null;
        wait_until("the mirror has indexed its store", || {
            page = mirror.get_json(&format!("/v1/transfers?to_height={height}"));
            page["entries"].is_array()
        });
        assert_contains(&page["entries"], &expected["transfers"]);
    }
}

#[test]
fn ledger_with_grants_resumes_and_repeats_no_payment_with_or_without_its_caches() {
    for has_caches in [true, false] {
        for fixtures in copy_ledgers() {
            let (_machine, Fixtures { workspace, expected, .. }) = (lock_machine(), &fixtures);
            let caches = ["net/key-cache", "net/payment-index", "data/key-cache"];
            for name in caches.into_iter().chain(["data/payment-index"]).filter(|_| !has_caches) {
                fs::remove_dir_all(workspace.get_path(name)).unwrap();
            }
            let devnet = workspace.start_devnet("--accounts 8");
            fixtures.repeat_commands("online");
            repeat_payments(workspace, expected);

            // No grant lasts as long as a fixture.
            let lock = &expected["snapshot"]["grants"][0];
            let is_live = Some(Timestamp::now().as_millisecond()) < lock["expiry_ms"].as_i64();
            let [own, granted] =
                if is_live { ["account_locked", "applied"] } else { ["applied", "no_grant"] };
            expect_debit(workspace, 1, None, own);
            expect_debit(workspace, 1, lock["id"].as_str(), granted);
            Mirror::start(workspace, MIRROR_FLAGS)
                .wait_for_height(submit_transfer(workspace, 2, ""));
            audit_ledger(workspace, &devnet, 0);
            let mut entries = WalkDir::new(workspace.get_path("")).into_iter().flatten();
            let damaged =
                entries.find(|entry| entry.path().extension() == Some("damaged".as_ref()));
            assert!(damaged.is_none(), "{damaged:?}");
        }
    }
}

/// Each gets its first result, also after its deadline, and member 0's feed gains no entry.
fn repeat_payments(workspace: &Workspace, expected: &Value) {
    for (command, result) in expected["commands"].as_object().unwrap() {
        let mut result = result.clone();
        result["saved_earlier"] = true.into();
        let code = i32::from(result["status"] != "applied");
        assert_contains(&workspace.expect_json(code, command), &result);
    }
    assert_eq!(workspace.expect_json(0, expected["submit"].as_str().unwrap())["paid_now"], 0);
    for row in ["0,5,1,invoice_22", "0,5,2,invoice_31"] {
        workspace.write_file("new.csv", format!("from,to,amount,id\n{row}\n"));
        workspace.expect_error(2, &format!("submit {CLUSTER} --transfers new.csv"), " id ");
    }

    let (_gateway, mut caller) = start_gateway(workspace, GATEWAY_FLAGS);
    caller.wait_until_ready();
    caller.token = workspace.read_file("market.token");
    for call in expected["calls"].as_array().unwrap() {
        let [path, key, body] = ["path", "key", "body"].map(|name| call[name].as_str().unwrap());
        assert_contains(&caller.post_json(path, key, body), &call["result"]);
    }
    assert_eq!(post_run(&caller, "before-restart", "", GATEWAY_RUN[0]).paid_amount, 31);
    assert_eq!(post_run(&caller, "after-restart", "", GATEWAY_RUN[1]).paid_amount, 32);
    for (path, response) in expected["reads"].as_object().unwrap() {
        assert_contains(&caller.get_json(path), response);
    }
    let (cursor, height) =
        (expected["cursor"].as_str().unwrap(), submit_transfer(workspace, 6, ""));
    let page = caller.get_json(&format!("/v1/feed?cursor={cursor}&to_height={height}"));
    assert_eq!(page["entries"], json!([]), "{page}");
}
