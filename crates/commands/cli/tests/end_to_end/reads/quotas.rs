//! All balances stay readable after quotas change.

use silverbrook_types::{Call, Operation};

use super::requests::{RequestSender, create_request};
use crate::epochs::{CLUSTER, apply_change};
use crate::harness::{Workspace, lock_machine};

#[test]
fn balances_are_read_after_accounts_exceed_the_quotas_of_genesis() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --account-quota 0");
    apply_change(&workspace, "--set-quota 0=10000");
    let (sender, mut height) = (RequestSender::new(&workspace, &devnet, 0), 0);
    for _ in 0..7 {
        let call = Call { operations: vec![Operation::OpenAccount; 1024], ..Call::default() };
        height = sender.send_request(0, &create_request(call, 0, 110_000)).unwrap().unwrap();
    }
    let balances =
        format!("balances {CLUSTER} --validator 0 --min-height {height} --output all.csv");
    assert_eq!(workspace.expect_json(0, &balances)["accounts"], 8 + 7 * 1024);
}
