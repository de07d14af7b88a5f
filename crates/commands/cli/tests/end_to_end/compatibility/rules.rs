//! The ledgers of earlier releases move to rules version 2.

use serde_json::Value;
use silverbrook_types::GenesisDescriptor;
use silverbrook_types::limits::CIRCUIT_1_PARAMETERS;

use super::Fixtures;
use crate::epochs::grants::give_grant;
use crate::epochs::{CLUSTER, apply_change};
use crate::harness::{Workspace, lock_machine};

/// Switches the running devnet to rules version 2, unless it has them, and uses a lock on account 1.
pub(super) fn pass_rules_seal(workspace: &Workspace) {
    let read_rules_version = || -> Value {
        workspace.expect_json(0, "change members --cluster net")["rules_version"].take()
    };
    // Some fixtures have pruned payments.
    let send_transfer = |expected_code, payer: &str| {
        let transfer = format!("--to 4 --amount 7 --reference {}", rand::random::<u64>());
        let command = format!("transfer {CLUSTER} {payer} {transfer} --ignore-pruned-keys");
        workspace.expect_json(expected_code, &command)
    };
    if read_rules_version() == 1 {
        let mut actions = "--rules-version 2".to_owned();
        let propose = format!("change propose --cluster net --output refused.json {actions}");
        if is_on_circuit_1(workspace) {
            workspace.expect_error(2, &propose, "needs circuit 2");
            actions += " --switch-circuit";
        }
        let seal_height = apply_change(workspace, &actions)["height"].as_u64();
        assert!(send_transfer(0, "--from 0")["height"].as_u64() > seal_height);
    }
    assert_eq!(read_rules_version(), 2);
    let lock = give_grant(workspace, 1, true);
    assert_eq!(send_transfer(1, "--from 1")["status"], "account_locked");
    let grantee = format!("--from 1 --member 0 --grant-id {lock}");
    assert_eq!(send_transfer(0, &grantee)["status"], "applied");
}

/// No fixture that can run has switched its circuit since genesis.
fn is_on_circuit_1(workspace: &Workspace) -> bool {
    let genesis: GenesisDescriptor =
        serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
    genesis.proof_parameters == CIRCUIT_1_PARAMETERS
}

#[test]
fn ledger_of_each_format_passes_the_seal_and_its_old_files_still_verify() {
    let _machine = lock_machine();
    for fixtures in Fixtures::copy_each_version() {
        let _devnet = fixtures.resume_ledger();
        pass_rules_seal(&fixtures.workspace);
        fixtures.repeat_commands("offline");
    }
}
