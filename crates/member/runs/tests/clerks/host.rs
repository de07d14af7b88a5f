//! One host's `submit`, `transfer` and gateway.

use std::path::Path;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_runs::*;
use silverbrook_types::{AccountId, Amount, Call, Transfer};
use tokio::time::Instant;

use crate::ledger::{DAY, MockLedger};

const HEADER: &str = "from,to,amount,reference,id,linked\n";

pub struct Host {
    pub ledger: MockLedger,
    pub index: Index,
}

impl Host {
    pub fn new() -> Self {
        Self::connect(&MockLedger::new(0, None))
    }

    pub fn connect(ledger: &MockLedger) -> Self {
        Self { ledger: ledger.clone(), index: create_index() }
    }

    /// `command` is the run's name and any flags. Stops before the steps that follow the result.
    pub async fn send_file(
        &self,
        command: &str,
        text: &str,
    ) -> Result<(PaymentFile, RunResult), String> {
        let mut file = PaymentFile::parse(text.as_bytes(), ControlTotals::default())?;
        let intent = Intent {
            name: file.select_run(command.split(' ').next().unwrap().parse().ok())?,
            is_repeat: command.contains("--repeat"),
            skips_paid: command.contains("--skip-paid"),
            earliest_payment_ms: get_earliest_payment_ms(command),
        };
        let options = RunOptions {
            intent,
            nonce: self.ledger.draw_bytes(),
            is_dry_run: command.contains("--dry-run"),
            allows_partial: command.contains("--allow-partial"),
            concurrency: command.contains("--concurrency").then_some(3),
            timeout: DAY,
            deadline_ms: command.contains("--deadline").then_some(0),
        };
        let payment = pay_run(&self.ledger, &self.index, &file, &options, drop);
        let result = self.ledger.run_beside(payment).await.map_err(|error| error.to_string())?;
        Ok((file, result))
    }

    /// Returns the number of rows that the command paid, and its file of rejected rows.
    pub async fn submit_file(&self, command: &str, text: &str) -> Result<(usize, String), String> {
        let (file, result) = self.send_file(command, text).await?;
        let concurrent =
            ConcurrentPayments::find_for_run(&self.ledger, &self.index, &file, &result);
        if let Some(found) = concurrent.await.unwrap() {
            return Err(found.to_string());
        }
        finish_run(&self.index, &result).unwrap();
        let mut rejected = Vec::new();
        file.write_rejected_rows(&result, &mut rejected).unwrap();
        let is_paid_now =
            |row: &&RowState| matches!(row.get_payer(), Some(Payer::ThisCommand { .. }));
        Ok((result.rows.iter().filter(is_paid_now).count(), String::from_utf8(rejected).unwrap()))
    }

    /// An expected error is a part of the message.
    pub async fn expect_rows(&self, command: &str, rows: &str, expected: Result<usize, &str>) {
        match (self.submit_file(command, &format_file(rows)).await, expected) {
            (Err(message), Err(expected)) => {
                assert!(message.contains(expected), "{rows}: {message}")
            }
            (actual, expected) => {
                assert_eq!(actual.map(|(count, _)| count), expected.map_err(String::from), "{rows}")
            }
        }
    }

    /// `transfer`, with `key` as `--key`. Returns whether it reports `call` as paid.
    pub async fn send_transfer(&self, call: &Call, key: Option<&str>) -> Result<bool, String> {
        self.send_transfer_with_flags(call, key, "").await
    }

    pub async fn send_transfer_with_flags(
        &self,
        call: &Call,
        key: Option<&str>,
        flags: &str,
    ) -> Result<bool, String> {
        let Self { ledger, index } = self;
        let options = CallOptions {
            key: key.map_or_else(generate_key, |key| key.parse().unwrap()),
            is_repeat: flags.contains("--repeat"),
            earliest_payment_ms: get_earliest_payment_ms(flags),
            refuses_once: false,
            deadline_ms: None,
        };
        let mut checker =
            CallChecker { ledger, index, call, options: &options, turn: Turn::default() };
        let start_height = ledger.get_height();
        let payment = async {
            if key.is_none() {
                return checker
                    .pay_new_key(Duration::from_secs(60), Instant::now() + DAY, drop)
                    .await;
            }
            let digest = options.key.compute_digest();
            loop {
                let check = checker.check_call().await;
                if let Some(saved) = ledger.find_key(digest) {
                    return Ok(CallEnd::SavedEarlier(saved));
                } else if let Some(saved) = ledger.send_guarded_call(digest, call, &check?).await {
                    return Ok(CallEnd::Saved(saved));
                }
                checker.turn.record_loss();
            }
        };
        let end = ledger.run_beside(payment).await.map_err(|error| error.to_string())?;
        let concurrent = ConcurrentPayments::find_for_call(&checker, &end, start_height).await;
        checker.finish_call(&end).unwrap();
        let is_paid =
            matches!(end, CallEnd::Saved(it) | CallEnd::SavedEarlier(it) if it.is_applied());
        concurrent.unwrap().map_or(Ok(is_paid), |found| Err(found.to_string()))
    }

    /// `POST /v1/runs` under a new key, by a token that sees the payments of `is_visible`. Returns whether the
    /// file was sent.
    pub async fn post_file(&self, text: &str, is_visible: &dyn Fn(&Transfer) -> bool) -> bool {
        let Self { ledger, index } = self;
        let Ok(file) = PaymentFile::parse(text.as_bytes(), ControlTotals::default()) else {
            return false;
        };
        let (mut call, mut turn) = (Call::default(), Turn::default());
        file.rows().iter().for_each(|row| call.push_transfer(row.transfer, row.reference.clone()));
        let key = u64::from_le_bytes(ledger.draw_bytes()).to_string().parse().unwrap();
        let payment = async {
            loop {
                let waivers = Waivers::default();
                let check =
                    check_keyed_file(ledger, index, (&file, &key), is_visible, waivers, turn);
                let check = check.await.unwrap();
                let Ok(guard) = check.verdict else { return false };
                if ledger.send_guarded_call(key.compute_digest(), &call, &guard).await.is_some() {
                    return true;
                }
                turn = check.turn;
                turn.record_loss();
            }
        };
        ledger.run_beside(payment).await
    }

    /// As a program does through `/v1/transfers`.
    pub fn pay_with_key(&self, to: u32, amount: u64, reference: &str) {
        self.ledger.execute_call(create_call(0, to, amount, reference));
    }
}

fn get_earliest_payment_ms(flags: &str) -> u64 {
    if flags.contains("--ignore-pruned-keys") { u64::MAX } else { 0 }
}

/// A row of `rows` may omit its last cells.
pub fn format_file(rows: &str) -> String {
    let pad_row = |row: &str| row.split(',').pad_using(6, |_| "").join(",") + "\n";
    HEADER.to_owned() + &rows.lines().map(pad_row).join("")
}

pub fn create_index() -> Index {
    Index::open(Path::new(":memory:"), Duration::ZERO).unwrap()
}

pub fn create_call(from: u32, to: u32, amount: u64, reference: &str) -> Call {
    let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
    let (mut call, reference) = (Call::default(), reference.parse().unwrap_or_default());
    call.push_transfer(Transfer { from, to, amount, ..Transfer::default() }, reference);
    call
}
