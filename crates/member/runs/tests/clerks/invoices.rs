//! A property test with ground truth. Files, commands and gateways on several hosts race to pay a set of
//! invoices, and are killed at any time. A file may lose columns, change payers, and have any text in place of
//! a reference or of an id that is not strict. The history is pruned at times, and may start with payments of
//! release 1.
//!
//! - No invoice is paid twice.
//! - None is reported as paid unless it is.
//! - `--skip-paid`, and then `--repeat` for the unpaid rows that it holds, pays all the others.
//! - A clerk who follows the printed advice of each refusal gets a file or a command paid.
//!
//! Each invoice has payer accounts of its own. No rule reads the payer, so it shows the truth.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use silverbrook_runs::RowState;
use silverbrook_types::Transfer;
use tokio::time::{sleep, timeout};

use crate::PlantedBug;
use crate::advice::Clerk;
use crate::host::{Host, create_call, format_file};
use crate::ledger::{DAY, MockLedger, PAYEES};

const SEED_COUNT: u64 = 400;
const ROUND_COUNT: u32 = 6;
const INVOICES_PER_ROUND: u32 = 4;
const RELEASE_1_INVOICE_COUNT: u32 = 3;
const UNKNOWN_ACCOUNT: u32 = 9999;

pub type Counts = BTreeMap<&'static str, usize>;

#[derive(Debug)]
struct Invoice {
    number: u32,
    to: u32,
    amount: u64,
    reference: String,
    identity: Identity,
}

/// A key and a strict id with different references are two payments, so no invoice has both.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Identity {
    None,
    StrictId,
    OtherId,
    Key,
}

#[derive(Debug)]
enum Command {
    Submit { command: String, text: String },
    Post { text: String },
    Transfer { number: u32, key: Option<String> },
}

struct Model {
    rng: StdRng,
    bug: Option<PlantedBug>,
    ledger: MockLedger,
    invoices: Vec<Invoice>,
    /// The earlier commands of `submit` and their files of rejected rows, any of which may be repeated.
    submits: Vec<(String, String)>,
    counts: Counts,
}

impl Model {
    async fn run_rounds(&mut self) -> Result<(), String> {
        let mut hosts = [(); 3].map(|()| Host::connect(&self.ledger));
        if self.rng.random_bool(0.3) {
            self.pay_with_release_1();
        }
        for _ in 0..ROUND_COUNT {
            (0..INVOICES_PER_ROUND).for_each(|_| self.add_invoice());
            // A program makes no check, so it pays only an invoice that nobody else knows yet.
            let Invoice { number, to, amount, ref reference, identity } =
                *self.invoices.last().unwrap();
            if identity == Identity::None && self.rng.random() {
                self.ledger.execute_call(create_call(get_payer(number), to, amount, reference));
            }
            for _ in 0..2 {
                hosts.shuffle(&mut self.rng);
                if self.rng.random_bool(0.1) {
                    hosts[0] = Host::connect(&self.ledger);
                }
                let commands = hosts.each_ref().map(|host| {
                    let [delay, lifetime] = [600, 5000].map(|it| self.rng.random_range(0..it));
                    (host, self.draw_command(), [delay, lifetime].map(Duration::from_millis))
                });
                let runs = commands.iter().map(async |(host, command, [delay, lifetime])| {
                    sleep(*delay).await;
                    timeout(*lifetime, self.run_command(host, command)).await
                });
                for result in join_all(runs).await {
                    let (event, rejected) = result.unwrap_or(Ok(("killed", None)))?;
                    *self.counts.entry(event).or_default() += 1;
                    self.submits.extend(rejected.map(|text| (String::new(), text)));
                }
                self.check_payments(0)
                    .map_err(|error| format!("{error}, by {:#?}", commands.map(|it| it.1)))?;
            }
            // Otherwise requests stay in flight into the next round.
            if self.rng.random() {
                self.ledger.drain_mempool().await;
                self.change_retention().await;
                self.follow_advice(&mut hosts[0]).await?;
            }
        }
        self.ledger.drain_mempool().await;
        self.check_payments(0)?;
        self.ledger.restore_history();
        self.pay_remainder(&hosts[0]).await
    }

    /// That release stored a reference as a number, without its leading zeros.
    fn pay_with_release_1(&mut self) {
        for number in 0..RELEASE_1_INVOICE_COUNT {
            self.add_invoice();
            let (invoice, reference) = (&mut self.invoices[number as usize], 700 + number);
            (invoice.reference, invoice.identity) = (format!("00{reference}"), Identity::None);
            let call =
                create_call(get_payer(number), invoice.to, invoice.amount, &reference.to_string());
            self.ledger.execute_keyless_call(call);
        }
        self.ledger.upgrade_from_release_1();
        *self.counts.entry("ledger of release 1").or_default() += 1;
    }

    /// All rounds together take less than the 65 days within which amounts are compared.
    async fn change_retention(&mut self) {
        if self.rng.random_bool(0.3) {
            sleep(2 * DAY).await;
            self.ledger.prune_history(DAY);
            *self.counts.entry("pruned").or_default() += 1;
        } else if self.rng.random() {
            self.ledger.restore_history();
        }
    }

    /// For an undamaged file, under a new or an earlier name, and then for a command.
    async fn follow_advice(&mut self, host: &mut Host) -> Result<(), String> {
        if self.rng.random_bool(0.3) {
            *host = Host::connect(&self.ledger);
        }
        let numbers = (0..3).map(|_| self.draw_invoice()).unique().collect_vec();
        let earlier = self.submits.choose(&mut self.rng).filter(|_| self.rng.random());
        let name = earlier.map_or("", |it| it.0.split(' ').next().unwrap()).to_owned();
        let (text, number) = (self.format_rows(&numbers, 0.0), self.draw_invoice());
        let mut counts = std::mem::take(&mut self.counts);
        let is_paid = &|payer| self.count_payments(get_number(payer)) > 0;
        let mut clerk = Clerk { host, is_paid, counts: &mut counts };
        clerk.pay_file(&name, text).await?;
        numbers.into_iter().try_for_each(|number| self.check_is_paid(number))?;
        // The advice for a new payment gives it a key.
        let Invoice { to, amount, ref reference, identity, .. } = self.invoices[number as usize];
        if matches!(identity, Identity::None | Identity::Key) {
            let call = create_call(get_payer(number), to, amount, reference);
            clerk.pay_call(&call, &format!("key-{number}")).await?;
            self.check_is_paid(number)?;
        }
        self.counts = counts;
        self.check_payments(0)
    }

    /// Few payees, amounts and references, so that different invoices match.
    fn add_invoice(&mut self) {
        let (number, rng) = (self.invoices.len() as u32, &mut self.rng);
        let identities = [Identity::None, Identity::StrictId, Identity::OtherId, Identity::Key];
        self.invoices.push(Invoice {
            number,
            to: rng.random_range(PAYEES),
            amount: rng.random_range(1..8),
            reference: match rng.random_range(0..5) {
                0 => "Rent".to_owned(),
                1 => (1000 + number).to_string(),
                _ => format!("Zähler {number}"),
            },
            identity: *identities.choose(rng).unwrap(),
        });
    }

    fn draw_command(&mut self) -> Command {
        let count = self.rng.random_range(1..4);
        let mut numbers = (0..count).map(|_| self.draw_invoice()).unique().collect_vec();
        let name = format!("run-{}", self.submits.len());
        let flags = ["", " --skip-paid", " --allow-partial", " --allow-partial --skip-paid"];
        let (flags, earlier) =
            (*flags.choose(&mut self.rng).unwrap(), self.submits.choose(&mut self.rng).cloned());
        let (command, text) = match (self.rng.random_range(0..10), earlier) {
            (0..3, _) => {
                let has_key = self.invoices[numbers[0] as usize].identity == Identity::Key;
                let key =
                    (has_key && self.rng.random_bool(0.8)).then(|| format!("key-{}", numbers[0]));
                return Command::Transfer { number: numbers[0], key };
            }
            (3..5, _) => return Command::Post { text: self.format_rows(&numbers, 0.3) },
            (5, Some(earlier)) => earlier,
            (7, _)
                if let Some(rejected) = self
                    .submits
                    .iter()
                    .rfind(|it| it.0.is_empty() && !it.1.contains("possible_duplicate")) =>
            {
                rejected.clone()
            }
            (6, Some((command, text))) if !command.is_empty() => {
                let payers = text.lines().skip(1).map(|line| line.split(',').next().unwrap());
                numbers = payers.map(|payer| get_number(payer.parse().unwrap())).collect();
                (command, self.format_rows(&numbers, 0.3))
            }
            _ => (name + flags, self.format_rows(&numbers, 0.3)),
        };
        self.submits.push((command.clone(), text.clone()));
        Command::Submit { command, text }
    }

    fn draw_invoice(&mut self) -> u32 {
        let count = self.invoices.len() as u32;
        let first = if self.rng.random_bool(0.8) { count - INVOICES_PER_ROUND } else { 0 };
        self.rng.random_range(first..count)
    }

    /// Each kind of damage has the probability `rate`.
    fn format_rows(&mut self, numbers: &[u32], rate: f64) -> String {
        let (rng, mut rows) = (&mut self.rng, Vec::new());
        let [has_references, has_ids] = [(); 2].map(|()| !rng.random_bool(rate / 2.0));
        for (index, &number) in numbers.iter().enumerate() {
            let Invoice { to, amount, ref reference, identity, .. } =
                self.invoices[number as usize];
            let reference = match (has_references, rng.random_bool(rate)) {
                (false, _) => String::new(),
                (true, true) if rng.random() => {
                    self.invoices.choose(rng).unwrap().reference.clone()
                }
                (true, true) => draw_text(rng),
                (true, false) => reference.clone(),
            };
            let mut id = match (identity, rng.random_bool(rate)) {
                _ if !has_ids => String::new(),
                (Identity::StrictId, is_upper) => {
                    format!("{}_{number}", ["inv", "INV"][usize::from(is_upper)])
                }
                (Identity::OtherId, false) => format!("2027-02-{number}"),
                // The serial number of a date is strict.
                (Identity::OtherId, true) if rng.random() => (46_000 + number).to_string(),
                (Identity::OtherId, true) => format!("?{}", draw_text(rng)),
                (Identity::None | Identity::Key, _) => String::new(),
            };
            if self.bug == Some(PlantedBug::TrustsAnyId) && identity == Identity::OtherId && has_ids
            {
                id = format!("id_{}", id.bytes().join("."));
            }
            let from = get_payer(number) + u32::from(rng.random_bool(rate));
            let to = to + if rng.random_bool(rate / 3.0) { UNKNOWN_ACCOUNT * 10 } else { 0 };
            let is_linked = index + 1 < numbers.len() && rng.random_bool(rate / 2.0);
            rows.push(format!("{from},{to},{amount},{reference},{id},{is_linked}"));
        }
        format_file(&rows.join("\n"))
    }

    /// Returns what happened, and any corrected file of rejected rows.
    async fn run_command(
        &self,
        host: &Host,
        command: &Command,
    ) -> Result<(&'static str, Option<String>), String> {
        match command {
            Command::Submit { command, text } => {
                let Ok((file, result)) = host.send_file(command, text).await else {
                    return Ok(("refused file", None));
                };
                let skips_any = self.bug == Some(PlantedBug::SkipsAnyMatch);
                for (row, state) in file.rows().iter().zip(&result.rows) {
                    if state.get_payer().is_some() || skips_any && *state == RowState::Held {
                        self.check_is_paid(get_number(row.transfer.from.0))?;
                    }
                }
                let mut bytes = Vec::new();
                file.write_rejected_rows(&result, &mut bytes).unwrap();
                let text =
                    String::from_utf8(bytes).unwrap().replace(&format!(",{UNKNOWN_ACCOUNT}"), ",");
                let event = match (result.rows.contains(&RowState::Held), command.is_empty()) {
                    (true, _) => "held rows",
                    (false, true) => "file of rejected rows",
                    (false, false) => "file",
                };
                Ok((event, (text.lines().count() > 1).then_some(text)))
            }
            Command::Post { text } => {
                let is_visible = |transfer: &Transfer| {
                    self.bug != Some(PlantedBug::ComparesPayers)
                        || text.contains(&format!("\n{},", transfer.from))
                };
                let is_sent = host.post_file(text, &is_visible).await;
                Ok((if is_sent { "posted file" } else { "refused post" }, None))
            }
            Command::Transfer { number, key } => {
                let Invoice { to, amount, ref reference, .. } = self.invoices[*number as usize];
                let call = create_call(get_payer(*number), to, amount, reference);
                match host.send_transfer(&call, key.as_deref()).await {
                    Ok(true) => self.check_is_paid(*number).map(|()| ("transfer", None)),
                    _ => Ok(("refused transfer", None)),
                }
            }
        }
    }

    /// As the manual says.
    async fn pay_remainder(&mut self, host: &Host) -> Result<(), String> {
        let text = self.format_rows(&(0..self.invoices.len() as u32).collect_vec(), 0.0);
        let held = submit_until_final(host, "all --skip-paid", &text).await?;
        let is_due = |line: &&str| {
            let payer = line.split(',').next().unwrap().parse();
            payer.map_or(true, |payer| self.count_payments(get_number(payer)) == 0)
        };
        let due = held.lines().filter(is_due).collect_vec();
        if due.len() > 1 {
            *self.counts.entry("held rows paid").or_default() += 1;
            let command = if self.rng.random() { " --repeat" } else { "rest --repeat" };
            submit_until_final(host, command, &(due.join("\n") + "\n")).await?;
        }
        self.check_payments(1)
    }

    fn check_payments(&self, min_count: usize) -> Result<(), String> {
        self.invoices.iter().try_for_each(|invoice| match self.count_payments(invoice.number) {
            2.. => Err(format!("paid twice: {invoice:?}")),
            count if count < min_count => Err(format!("not paid: {invoice:?}")),
            _ => Ok(()),
        })
    }

    fn check_is_paid(&self, number: u32) -> Result<(), String> {
        let is_paid = self.count_payments(number) > 0;
        is_paid.then_some(()).ok_or(format!("not paid, but reported as paid: invoice {number}"))
    }

    fn count_payments(&self, number: u32) -> usize {
        let payments = self.ledger.list_payments().into_iter();
        payments.filter(|transfer| get_number(transfer.from.0) == number).count()
    }
}

/// The mock ledger may delay every signature of a request past its expiry.
async fn submit_until_final(host: &Host, command: &str, text: &str) -> Result<String, String> {
    host.submit_file(command, text).await?;
    Ok(host.submit_file(command, text).await?.1)
}

/// The first of the invoice's two accounts.
fn get_payer(number: u32) -> u32 {
    PAYEES.end + 2 * number
}

fn get_number(payer: u32) -> u32 {
    (payer - PAYEES.end) / 2
}

fn draw_text(rng: &mut StdRng) -> String {
    let characters = "aeZ7 01.-/_äø©яΏ表".chars().collect_vec();
    (0..rng.random_range(1..12)).map(|_| characters.choose(rng).unwrap()).collect()
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run_seed(seed: u64, bug: Option<PlantedBug>) -> Result<Counts, String> {
    let invoice_count = RELEASE_1_INVOICE_COUNT + ROUND_COUNT * INVOICES_PER_ROUND;
    let ledger = MockLedger::with_payers(seed, bug, 2 * invoice_count);
    let (invoices, submits, counts) = Default::default();
    let mut model =
        Model { rng: StdRng::seed_from_u64(seed), bug, ledger, invoices, submits, counts };
    model.run_rounds().await.map(|()| model.counts)
}

/// `FIRST_SEED` in the environment selects other seeds.
#[test]
fn no_invoice_is_paid_twice_or_falsely_reported_as_paid() {
    let first_seed = std::env::var("FIRST_SEED").map_or(0, |text| text.parse().unwrap());
    let mut totals = Counts::new();
    for seed in first_seed..first_seed + SEED_COUNT {
        let counts = run_seed(seed, None).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        counts.into_iter().for_each(|(event, count)| *totals.entry(event).or_default() += count);
    }
    println!("{totals:#?}");
    assert!(totals.len() == 20 && totals.values().all(|&count| count >= 20), "{totals:?}");
}

#[test]
fn each_planted_bug_is_caught() {
    use PlantedBug::*;
    for (bug, expected) in [
        (TrustsAnyId, "paid twice"),
        (ComparesPayers, "paid twice"),
        (SkipsAnyMatch, "not paid"),
        (IgnoresPrograms, "paid twice"),
        (IgnoresPruning, "paid twice"),
        (IgnoresFeedPruning, "paid twice"),
        (IgnoresRelease1, "paid twice"),
        (IgnoresRowGuards, "paid twice"),
        (IgnoresRules1, "paid twice"),
        (OmitsGuardKeys, "paid twice"),
        (OmitsStripes, "paid twice"),
        (OverstatesCheckedHeight, "paid twice"),
    ] {
        let is_caught =
            |&seed: &u64| run_seed(seed, Some(bug)).is_err_and(|it| it.starts_with(expected));
        let seed =
            (0..SEED_COUNT).find(is_caught).unwrap_or_else(|| panic!("{bug:?} is not caught"));
        println!("{bug:?} is caught at seed {seed}");
    }
}
