//! The ledgers of earlier releases move to rules version 2.

use super::{Fixtures, open_storage};
use crate::epochs::apply_change;
use crate::epochs::grants::{expect_debit, give_grant};
use crate::harness::lock_machine;

#[test]
fn ledger_of_each_format_passes_the_seal_and_its_old_files_still_verify() {
    let _machine = lock_machine();
    for fixtures in Fixtures::copy_each_version() {
        let workspace = &fixtures.workspace;
        let epoch = open_storage(workspace, Default::default()).0.get_latest();
        let _devnet = fixtures.resume_ledger();
        let mut actions = "--rules-version 2".to_owned();
        if epoch.descriptor.proof_parameters == silverbrook_types::limits::CIRCUIT_1_PARAMETERS {
            let propose = format!("change propose --cluster net --output refused.json {actions}");
            workspace.expect_error(2, &propose, "needs circuit 2");
            actions += " --switch-circuit";
        }
        let seal_height = apply_change(workspace, &actions)["height"].as_u64();
        let transfer = "transfer --cluster net --from 0 --to 4 --amount 7 --timeout 300";
        assert!(workspace.expect_json(0, transfer)["height"].as_u64() > seal_height);
        assert_eq!(workspace.expect_json(0, "change members --cluster net")["rules_version"], 2);
        let lock = give_grant(workspace, 1, true);
        expect_debit(workspace, 1, None, "account_locked");
        expect_debit(workspace, 1, Some(&lock), "applied");
        fixtures.repeat_commands("offline");
    }
}
