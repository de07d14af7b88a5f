//! A seal switches a ledger from circuit 1 to circuit 2.

use std::fs;

use super::{apply_change, audit_ledger, submit_transfer};
use crate::harness::{Workspace, lock_machine};

/// The seal lies inside the second leaf of the aggregation tree, which has the heights 8 to 14.
#[test]
fn switched_ledger_audits_from_genesis_serves_paths_and_syncs_a_wiped_validator() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8 --circuit 1");
    submit_transfer(&workspace, 0, "--receipt before.receipt");
    while submit_transfer(&workspace, 0, "") < 10 {}
    apply_change(&workspace, "--switch-circuit");
    submit_transfer(&workspace, 0, "--receipt after.receipt");
    while submit_transfer(&workspace, 0, "") < 15 {}

    let root = format!("--genesis-root {} --timeout 300", devnet.get_genesis_root());
    let [first, wiped] =
        [0, 3].map(|index| format!("{root} --url {}", devnet.get_field(index, "api_url")));
    let report = workspace.expect_json(0, &format!("audit {first} --min-height 15"));
    assert!(report["history_root"].is_string(), "{report}");

    devnet.kill_validators(&[0, 1, 2, 3]);
    for index in 0..3 {
        fs::remove_dir_all(format!("{}/proofs", devnet.get_field(index, "data_dir"))).unwrap();
    }
    fs::remove_dir_all(devnet.get_field(3, "data_dir")).unwrap();
    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
    audit_ledger(&workspace, &devnet, 3);
    assert!(devnet.read_restart_log().contains("state sync finished"));
    workspace.expect_json(0, &format!("verify {wiped} after.receipt"));
    workspace.expect_error(1, &format!("verify {wiped} before.receipt"), "circuit 1 proved height");
}

#[test]
fn aggregate_passes_a_switch_at_the_end_of_a_leaf() {
    let _machine = lock_machine();
    // An empty batch can take the seal's height, so the set-up may need another ledger.
    let start_switched_ledger = |_| {
        let workspace = Workspace::new();
        let devnet = workspace.start_devnet_of_size(1, "--accounts 8 --circuit 1");
        while submit_transfer(&workspace, 0, "") % 7 != 6 {}
        let height = apply_change(&workspace, "--switch-circuit")["height"].as_u64().unwrap();
        height.is_multiple_of(7).then_some((devnet, workspace, height))
    };
    let (devnet, workspace, switch_height) = &(0..10).find_map(start_switched_ledger).unwrap();
    while submit_transfer(workspace, 0, "") < switch_height + 15 {}
    let source = format!(
        "--genesis-root {} --url {}",
        devnet.get_genesis_root(),
        devnet.get_field(0, "api_url")
    );
    workspace.expect_json(
        0,
        &format!("audit {source} --min-height {} --timeout 300", switch_height + 15),
    );
}
