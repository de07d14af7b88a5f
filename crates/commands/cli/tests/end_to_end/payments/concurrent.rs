//! One invoice in a file and under an idempotency key.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;

use super::proxy::write_proxy_profile;
use super::{SUBMIT, get_payee_balance, start_devnet};
use crate::epochs::CLUSTER;
use crate::gateway::runs::{expect_refusal, post_run, start_ready_gateway};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

const HEADER: &str = "from,to,amount,reference,id\n";
const TRANSFER: &str = "transfer --from 0 --to 1 --amount 1 --reference";
/// Each round replaces `#` with its number, so that it matches no earlier round.
const NUMBERED_TRANSFER: &str = "transfer --from 0 --to 1 --amount # --reference INV-#";
/// A bound in commands, unlike one in seconds, also holds on a slow machine.
const MAX_OVERTAKING_COMMANDS: u32 = 200;

/// Holds the signed request of `command` while `pay_first` runs, and returns its exit code.
fn overtake_command(
    workspace: &Workspace,
    devnet: &Devnet,
    command: &str,
    pay_first: impl FnOnce(),
) -> Option<i32> {
    let flags = Arc::new([AtomicBool::new(false), AtomicBool::new(false)]);
    let (proxy_flags, [is_signed, is_open]) = (flags.clone(), &*flags);
    write_proxy_profile(workspace, devnet, 4, move |chunk| {
        let ([is_signed, is_open], is_request) = (&*proxy_flags, chunk.starts_with(b"POST "));
        is_signed.fetch_or(is_request, Ordering::Relaxed);
        !is_request || is_open.load(Ordering::Relaxed)
    });
    let mut process =
        workspace.start_command(&format!("{command} --profile proxy.toml --timeout 120"));
    wait_until("the request is signed", || is_signed.load(Ordering::Relaxed));
    pay_first();
    is_open.store(true, Ordering::Relaxed);
    process.wait_for_exit()
}

#[test]
fn row_and_keyed_transfer_in_flight_together_are_paid_once() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    let (submit, keyless) = ("submit --transfers rows.csv", NUMBERED_TRANSFER);
    let keyed = &*format!("{NUMBERED_TRANSFER} --key key-#");
    let orders = [(submit, keyed), (keyed, submit), (keyless, keyed), (keyed, keyless)];
    for (number, commands) in (1..).zip(orders) {
        let [held, first] =
            <[_; 2]>::from(commands).map(|command| command.replace('#', &format!("{number}")));
        workspace.write_file("rows.csv", format!("{HEADER}0,1,{number},INV-{number},\n"));
        let pay_first = || drop(workspace.expect_json(0, &format!("{first} --cluster net")));
        assert_eq!(overtake_command(&workspace, &devnet, &held, pay_first), Some(2), "{held}");
        assert_eq!(get_payee_balance(&workspace), (1..=number).sum::<u8>().to_string());
    }
}

/// Without reservations, a command is saved between each check of the file and its request.
#[test]
fn group_of_1024_rows_is_paid_while_a_nearer_host_keeps_paying() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    let rows = (1..=1024).map(|it| format!("0,1,2,INV-{it},{}\n", it < 1024)).join("");
    workspace.write_file("rows.csv", format!("from,to,amount,reference,linked\n{rows}"));
    write_proxy_profile(&workspace, &devnet, 4, |chunk| {
        if chunk.starts_with(b"POST ") {
            std::thread::sleep(Duration::from_millis(600));
        }
        true
    });
    let mut file = workspace.start_command("submit --profile proxy.toml --transfers rows.csv");
    let mut command_count = 0;
    while file.is_running() {
        command_count += 1;
        assert!(command_count <= MAX_OVERTAKING_COMMANDS, "{}", file.read_log());
        workspace.expect_json(0, &format!("{TRANSFER} NEAR-{command_count} {CLUSTER}"));
    }
    file.expect_json(0);
    assert_eq!(get_payee_balance(&workspace), (2 * 1024 + command_count).to_string());
}

/// The exit code of `submit` if a transfer with `arguments` overtakes a row with `cell` as its reference.
fn overtake_row(cell: &str, arguments: &str) -> Option<i32> {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    workspace.write_file("rows.csv", format!("{HEADER}0,1,1,{cell},\n"));
    let transfer = format!("{TRANSFER} {arguments} --cluster net");
    let pay_first = || drop(workspace.expect_json(0, &transfer));
    overtake_command(&workspace, &devnet, "submit --transfers rows.csv", pay_first)
}

#[test]
fn row_in_flight_is_stopped_by_its_rewritten_reference() {
    assert_eq!(overtake_row("46419", "2027-02-01 --key first"), Some(2));
    assert_eq!(overtake_row("Dvoøák-17", "Dvořák-17 --key first"), Some(2));
}

#[test]
fn row_in_flight_without_its_reference_is_stopped() {
    assert_eq!(overtake_row("", "INV-17 --key first"), Some(2), "the row is paid too");
}

#[test]
fn row_in_flight_without_its_reference_is_stopped_by_a_keyless_transfer() {
    assert_eq!(overtake_row("", "INV-17"), Some(2), "the row is paid too");
}

#[test]
fn file_of_any_size_that_a_gateway_pays_stops_only_its_own_rows_in_flight() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    let (_process, caller) = start_ready_gateway(&workspace, "a", "");
    let (submit, keyless) = ("submit --transfers rows.csv", NUMBERED_TRANSFER);
    let cases = [
        (submit, "INV-#,", 2),
        (submit, "Fee #,a_#", 2),
        (keyless, ",", 2),
        (submit, "B-#,b_#", 0),
    ];
    for (number, (row_count, (held, cells, expected))) in
        (1..).zip([1, 1024].into_iter().cartesian_product(cases))
    {
        let [held, cells] = [held, cells].map(|text| text.replace('#', &number.to_string()));
        workspace.write_file("rows.csv", format!("{HEADER}0,1,{number},{cells}\n"));
        let others = (1..row_count).map(|row| format!("0,3,1,R{number}x{row},I{number}_{row}\n"));
        let file = format!("{HEADER}{}0,1,{number},INV-{number},A_{number}\n", others.format(""));
        let pay_first = || drop(post_run(&caller, &format!("key-{number}"), "", &file));
        let code = overtake_command(&workspace, &devnet, &held, pay_first);
        assert_eq!(code, Some(expected), "{row_count} rows, {held}, {cells}");
    }
    assert_eq!(get_payee_balance(&workspace), "48");
    let file = format!("{HEADER}0,1,77,Reminder,i7_1000\n");
    expect_refusal(&caller, "last", "", &file, ["invalid_request", "line 2: paid at height"]);
}

#[test]
fn retry_on_another_host_does_not_take_an_instalment_for_a_concurrent_payment() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    workspace.expect_json(0, SUBMIT);
    let transfer = format!("{TRANSFER} INV-18 --key instalment-2");
    workspace.expect_json(0, &format!("{transfer} --cluster net --repeat"));
    write_proxy_profile(&workspace, &devnet, 0, |_| true);
    let result = workspace.expect_json(0, &format!("{transfer} --profile proxy.toml"));
    assert_eq!(result["saved_earlier"], true);
}
