//! Pays the cells through the real commands and gateway, and compares the balances with the model.

use std::time::Duration;

use itertools::Itertools;
use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use super::model::{Cell, Entry, FIRST_ENTRIES, FIRST_PAYEE, Record, Variant, list_cells};
use crate::gateway::Caller;
use crate::harness::{BINARY, Process, Workspace, wait_until};

const AMOUNT: u64 = 5;
/// A file reads it as `4711`, and the other entry points keep it.
const REFERENCE: &str = "4711.00";

pub struct Table<'a> {
    workspace: &'a Workspace,
    cells: Vec<Cell>,
    /// For each of [`FIRST_ENTRIES`].
    pub records: [Record; FIRST_ENTRIES.len()],
    /// The cells whose second payment is paid.
    paid_payees: Vec<usize>,
}

/// The programs of one host of member 0.
pub struct Host<'a> {
    pub binary: &'a str,
    /// Selects the ledger and the member.
    pub ledger_flags: &'a str,
    pub gateway: &'a Caller,
}

/// One call or command. Its transfers have one reference.
struct Payment<'a> {
    entry: Entry,
    payees: Vec<usize>,
    reference: &'a str,
    name: String,
    is_repeat: bool,
    skips_paid: bool,
}

impl<'a> Host<'a> {
    pub fn new(ledger_flags: &'a str, gateway: &'a Caller) -> Self {
        Self { binary: &BINARY, ledger_flags, gateway }
    }
}

impl<'a> Table<'a> {
    /// Writes `accounts.csv`, in which the payees belong to member 1.
    pub fn new(workspace: &'a Workspace) -> Self {
        let cells = list_cells();
        let payers = (0..FIRST_PAYEE).map(|id| format!("{id},{},1000000\n", id % 4));
        let payees = cells.iter().map(|cell| format!("{},1,0\n", cell.payee));
        let accounts = payers.chain(payees).join("");
        workspace.write_file("accounts.csv", format!("account,member,balance\n{accounts}"));
        Self { workspace, cells, records: [Record::Absent; _], paid_payees: Vec::new() }
    }

    /// Makes the first payment of every cell.
    pub fn pay_all_first(&mut self, host: &Host) {
        (0..FIRST_ENTRIES.len()).for_each(|first_index| self.pay_first(host, first_index));
    }

    pub fn pay_first(&mut self, host: &Host, first_index: usize) {
        let (status, output) = self.send_payment(host, &self.create_first_payment(first_index));
        assert!(matches!(status, 0 | 200), "{:?}: {output}", FIRST_ENTRIES[first_index]);
        self.records[first_index] = Record::Current;
    }

    /// For a command whose responses `host` loses. Returns once it has paid, and it is still running then.
    pub fn start_first(&mut self, host: &Host, first_index: usize) -> Process {
        let payment = self.create_first_payment(first_index);
        let process = self.start_command(host, &payment);
        let balance = format!("balance --cluster net --account {}", payment.payees[0]);
        wait_until("the command has paid", || {
            self.workspace.expect_json(0, &balance)["balance"] != "0"
        });
        self.records[first_index] = Record::Current;
        process
    }

    /// Runs each cell whose second payment is not paid yet.
    pub fn check_second_payments(&mut self, host: &Host) {
        self.check_cells(host, 1);
    }

    /// Runs each cell that the model refuses, and one in `paying_interval` of the others that are not paid yet.
    pub fn check_cells(&mut self, host: &Host, paying_interval: usize) {
        let mut failures = Vec::new();
        let (refused, mut paying): (Vec<Cell>, Vec<Cell>) =
            self.cells.iter().partition(|cell| cell.is_refused(self.records[cell.first_index]));
        for cell in refused {
            let (status, output) = self.send_payment(host, &create_second_payment(&cell));
            if !cell.list_refusal_statuses(self.records[cell.first_index]).contains(&status) {
                failures.push(format!("{} got {status}: {output}", describe_cell(&cell)));
            }
        }
        // Those cells share the name of a first payment.
        paying.retain(|cell| {
            cell.variant != Variant::RepeatWithName && !self.paid_payees.contains(&cell.payee)
        });
        for cell in paying.iter().step_by(paying_interval) {
            let (status, output) = self.send_payment(host, &create_second_payment(cell));
            if !matches!(status, 0 | 200) {
                failures.push(format!("{} got {status}: {output}", describe_cell(cell)));
            }
            self.paid_payees.push(cell.payee);
        }
        failures.extend(self.list_wrong_balances());
        assert!(failures.is_empty(), "{}", failures.join("\n"));
    }

    /// For a host that cannot read the first payments. Every cell needs some of them.
    pub fn check_all_are_refused(&self, host: &Host) {
        for cell in &self.cells {
            let (status, output) = self.send_payment(host, &create_second_payment(cell));
            assert!(
                matches!(status, 2 | 409 | 422),
                "{} got {status}: {output}",
                describe_cell(cell)
            );
        }
    }

    fn list_wrong_balances(&self) -> Vec<String> {
        let transfer = "transfer --cluster net --from 2 --to 3 --amount 1 --timeout 300";
        let height = self.workspace.expect_json(0, transfer)["height"].take();
        let flags =
            format!("--validator 1 --min-height {height} --output balances.csv --timeout 300");
        self.workspace.expect_json(0, &format!("balances --cluster net {flags}"));
        let balances = self.workspace.read_file("balances.csv");
        let lines = balances.lines().skip(1 + FIRST_PAYEE);
        let wrong = self.cells.iter().zip_eq(lines).filter_map(|(cell, line)| {
            let count = u64::from(self.records[cell.first_index] != Record::Absent)
                + u64::from(self.paid_payees.contains(&cell.payee));
            let expected = format!("{},{}", cell.payee, count * AMOUNT);
            (line != expected)
                .then(|| format!("{} left {line}, expected {expected}", describe_cell(cell)))
        });
        wrong.collect()
    }

    fn create_first_payment(&self, first_index: usize) -> Payment<'static> {
        let cells = self.cells.iter().filter(|cell| cell.first_index == first_index);
        Payment {
            entry: FIRST_ENTRIES[first_index],
            payees: cells.map(|cell| cell.payee).collect(),
            reference: REFERENCE,
            name: format!("first-{first_index}"),
            is_repeat: false,
            skips_paid: false,
        }
    }

    /// Returns the exit code or the HTTP status, and the output.
    fn send_payment(&self, host: &Host, payment: &Payment) -> (i32, String) {
        let (path, body) = match payment.entry {
            Entry::GatewayFile { .. } => {
                (format!("runs?repeat={}&", payment.is_repeat), payment.format_file())
            }
            Entry::Program => {
                let format_transfer = |to| json!({ "from": 0, "to": to, "amount": AMOUNT.to_string(), "reference": payment.reference });
                let transfers: Value = payment.payees.iter().map(format_transfer).collect();
                ("transfers?".to_owned(), json!({ "transfers": transfers }).to_string())
            }
            _ => {
                let mut process = self.start_command(host, payment);
                return (process.wait_for_exit().unwrap(), process.read_log());
            }
        };
        let http = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]);
        let http = http.timeout(Duration::from_secs(300)).build().unwrap();
        let mut result = (0, String::new());
        wait_until("the gateway has a final answer", || {
            let call = http.post(format!("{}/v1/{path}wait_ms=60000", host.gateway.url));
            let call =
                call.bearer_auth(&host.gateway.token).header("idempotency-key", &payment.name);
            let response =
                call.header("content-type", "application/json").body(body.clone()).send().unwrap();
            result = (response.status().as_u16().into(), response.text().unwrap());
            !matches!(result.0, 503 | 504)
        });
        result
    }

    fn start_command(&self, host: &Host, payment: &Payment) -> Process {
        let Payment { entry, payees, reference, name, is_repeat, skips_paid } = payment;
        let format_transfer = |grant: &str| {
            let links =
                payees[1..].iter().map(|to| format!(" --link 0:{to}:{AMOUNT}{grant}")).join("");
            format!(
                "transfer --from 0 --to {} --amount {AMOUNT} --reference {reference}{links}",
                payees[0]
            )
        };
        let flags = host.ledger_flags;
        let command = match entry {
            Entry::Submit { .. } => {
                self.workspace.write_file("rows.csv", payment.format_file());
                format!("submit --transfers rows.csv {flags} --key {name}")
            }
            Entry::KeyedTransfer => format!("{} {flags} --key {name}", format_transfer("")),
            Entry::KeylessTransfer => format!("{} {flags}", format_transfer("")),
            _ => {
                let expiry = Timestamp::now() + SignedDuration::from_hours(24);
                let terms = format!("--account 0 --grantee 1 --expires-at {expiry} --timeout 300");
                let grant =
                    self.workspace.expect_json(0, &format!("grant create --cluster net {terms}"));
                let id = grant["grant_id"].as_str().unwrap();
                format!(
                    "{} --cluster net --member 1 --grant-id {id}",
                    format_transfer(&format!(":{id}"))
                )
            }
        };
        let flag = is_repeat.then_some("--repeat").or(skips_paid.then_some("--skip-paid"));
        let arguments = command.split(' ').chain(flag).chain(["--timeout", "300"]);
        self.workspace.start_process([host.binary].into_iter().chain(arguments))
    }
}

impl Payment<'_> {
    fn format_file(&self) -> String {
        let rows = self.payees.iter().map(|to| {
            let id = if self.entry.has_id() { format!("invoice_{to}") } else { String::new() };
            format!("0,{to},{AMOUNT},{},{id}\n", self.reference)
        });
        format!("from,to,amount,reference,id\n{}", rows.format(""))
    }
}

fn create_second_payment(cell: &Cell) -> Payment<'static> {
    Payment {
        entry: cell.second,
        payees: vec![cell.payee],
        reference: if cell.variant == Variant::OtherReference { "Reminder" } else { REFERENCE },
        name: match cell.variant {
            Variant::RepeatWithName => format!("first-{}", cell.first_index),
            _ => uuid::Uuid::now_v7().to_string(),
        },
        is_repeat: matches!(cell.variant, Variant::Repeat | Variant::RepeatWithName),
        skips_paid: cell.variant == Variant::SkipPaid,
    }
}

fn describe_cell(cell: &Cell) -> String {
    format!(
        "{:?}, then {:?} with {:?},",
        FIRST_ENTRIES[cell.first_index], cell.second, cell.variant
    )
}
