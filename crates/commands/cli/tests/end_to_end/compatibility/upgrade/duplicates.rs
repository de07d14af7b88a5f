//! The table of `payments::duplicates`, with first payments by the release in `OLD_BINARY`.

use std::fs;

use super::old_release::{read_variable, start_old_release};
use crate::gateway::{COMMAND, CREATE, RESTART, connect_caller, start_gateway};
use crate::harness::{Workspace, find_free_ports, lock_machine};
use crate::payments::duplicates::model::{Entry, FIRST_ENTRIES, Record};
use crate::payments::duplicates::table::{Host, Table};
use crate::payments::duplicates::{FIRST_HOST, check_on_new_host};

#[test]
#[ignore = "needs the binary of an earlier release"]
fn table_holds_after_an_upgrade_with_the_old_indexes_and_on_a_new_host() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (binary, mut table) =
        (read_variable::<String>("OLD_BINARY").unwrap(), Table::new(&workspace));
    let flags = format!("--validators 4 --base-port {}", find_free_ports(8).unwrap());
    let mut devnet = start_old_release(
        &workspace,
        &format!("devnet --dir net {flags} --accounts-file accounts.csv --batch-interval-ms 100"),
    );
    devnet.wait_for_ready_line();
    let gateway = start_old_release(&workspace, &format!("{COMMAND} {CREATE}"));
    let caller = connect_caller(&workspace, &gateway);
    caller.wait_until_ready();
    // Grants and strict ids came in one release.
    let has_grants = start_old_release(&workspace, "grant --help").wait_for_exit() == Some(0);
    for (first_index, entry) in FIRST_ENTRIES.into_iter().enumerate() {
        if has_grants || entry != Entry::Debit {
            table.pay_first(
                &Host { binary: &binary, ..Host::new(FIRST_HOST, &caller) },
                first_index,
            );
            table.records[first_index] = if has_grants { Record::Current } else { Record::Old };
        }
    }
    drop((gateway, devnet));
    assert!(fs::exists(workspace.get_path("net/payment-index")).unwrap());

    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_gateway, caller) = start_gateway(&workspace, RESTART);
    caller.wait_until_ready();
    table.check_cells(&Host::new(FIRST_HOST, &caller), 2);
    check_on_new_host(&workspace, &devnet, &mut table);
}
