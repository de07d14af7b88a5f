//! A member that pays with `transfer` and `submit`, interrupts them, loses their files, and reruns them.

use std::io::Write;
use std::process::Output;
use std::time::Duration;

use anyhow::Context;
use itertools::Itertools;
use rand::RngExt;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use serde::Deserialize;
use silverbrook_api::write_rows;
use silverbrook_types::{Amount, Height, MemberIndex};
use tokio::time::{sleep, timeout};

use super::binary::{get_last_line, parse_result, read_csv, send_signal};
use super::client_directory::{ClientDirectory, PROFILE_OPTION};
use super::record::{Call, Interface, OVERDRAFT, Payment, Response, SavedTransfer, Transfer};
use super::{AMOUNT_BOUND, POLL_INTERVAL, Rng, Run};
use crate::requests::draw_skewed_index;

/// More than two requests.
const MAX_ROW_COUNT: usize = 2_500;

pub struct CommandUser<'a> {
    run: &'a Run,
    member: MemberIndex,
    directory: ClientDirectory,
    rng: Rng,
    file_count: usize,
    /// The run time of the last complete command. An interruption occurs within it.
    command_duration: Duration,
}

#[derive(Clone, Copy)]
enum Scenario {
    /// `transfer --key`, interrupted, and rerun before and after it has a result.
    KeyedTransfer,
    /// `transfer --key` with a key that a gateway is paying.
    GatewayKey,
    /// `transfer` without a key, interrupted, and rerun with the same local files.
    UnkeyedTransfer,
    /// `submit`, interrupted, and rerun under other names and row orders.
    ResortedFile,
    /// `submit` with a rejected row, and again with that row corrected and one added.
    CorrectedFile,
    /// `submit`, and then the same rows as another run, which must pay again.
    RepeatedFile,
}

/// The result of `transfer`, or a row of the receipts of `submit`.
#[derive(Deserialize)]
struct RowResult {
    status: String,
    height: Option<Height>,
    index: Option<u32>,
}

impl<'a> CommandUser<'a> {
    pub fn new(run: &'a Run, member: MemberIndex, rng: Rng) -> anyhow::Result<Self> {
        let directory = ClientDirectory::create(run, &format!("commands-{member}"), member)?;
        Ok(Self { run, member, directory, rng, file_count: 0, command_duration: POLL_INTERVAL })
    }

    /// Runs the scenarios in turn until the faults end. Each member starts at another one.
    pub async fn run_commands(mut self) -> anyhow::Result<()> {
        use Scenario::*;
        let scenarios =
            [KeyedTransfer, RepeatedFile, ResortedFile, UnkeyedTransfer, CorrectedFile, GatewayKey];
        let (run, member) = (self.run, self.member);
        let scenarios = scenarios.into_iter().cycle().skip(member.as_usize());
        for scenario in scenarios.take_while(|_| !run.faults_ended.initialized()) {
            let result = run.run_until_deadline(self.run_scenario(scenario)).await;
            result.with_context(|| format!("a command of member {member} gives no result"))??;
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn run_scenario(&mut self, scenario: Scenario) -> anyhow::Result<()> {
        let transfer = self.run.draw_transfer(self.member, &mut self.rng);
        let key_option = format!("--key=file-{}", self.file_count);
        match scenario {
            Scenario::KeyedTransfer => {
                let key = format!("invoice-{}", transfer.reference);
                let indices = [self.add_payment(Interface::Transfer, Some(key), transfer)];
                self.interrupt_and_rerun(Interface::Transfer, &indices, "").await?;
            }
            Scenario::GatewayKey => {
                let index = self.run.record.lock().find_repeatable_payment(self.member);
                if let Some(index) = index {
                    self.pay_until_final(Interface::Transfer, &[index], "").await?;
                }
            }
            Scenario::UnkeyedTransfer => {
                // Without a key, it would match any row with its payee and amount.
                let amount = Amount(transfer.amount.0 + AMOUNT_BOUND);
                let transfer = Transfer { amount, ..transfer };
                let indices = [self.add_payment(Interface::Transfer, None, transfer)];
                if !self.run_command(Interface::Transfer, &indices, "", true).await?[0].is_final() {
                    self.pay_until_final(Interface::Transfer, &indices, "").await?;
                }
            }
            Scenario::ResortedFile => {
                let indices = self.add_random_rows();
                let options = if self.rng.random() { &key_option } else { "" };
                self.interrupt_and_rerun(Interface::Submit, &indices, options).await?;
            }
            Scenario::CorrectedFile => {
                let mut indices = self.add_random_rows();
                indices.push(self.add_row(Transfer { amount: OVERDRAFT, ..transfer }));
                self.pay_until_final(
                    Interface::Submit,
                    &indices,
                    &format!("{key_option} --allow-partial"),
                )
                .await?;
                indices.pop();
                let added = Transfer { reference: Amount(self.rng.random()), ..transfer };
                indices.extend([transfer, added].map(|row| self.add_row(row)));
                self.replace_local_files(&mut indices)?;
                self.pay_until_final(Interface::Submit, &indices, &key_option).await?;
            }
            Scenario::RepeatedFile => {
                let indices = self.add_random_rows();
                if self.pay_until_final(Interface::Submit, &indices, &key_option).await? {
                    let repeats =
                        indices.iter().map(|&index| self.add_row(self.get_transfer(index)));
                    self.pay_until_final(
                        Interface::Submit,
                        &repeats.collect_vec(),
                        &format!("{key_option}-again --repeat"),
                    )
                    .await?;
                }
            }
        }
        self.file_count += 1;
        Ok(())
    }

    async fn interrupt_and_rerun(
        &mut self,
        interface: Interface,
        indices: &[usize],
        options: &str,
    ) -> anyhow::Result<()> {
        let mut indices = indices.to_vec();
        self.directory.save_copy()?;
        self.run_command(interface, &indices, options, true).await?;
        for _ in 0..2 {
            self.replace_local_files(&mut indices)?;
            self.pay_until_final(interface, &indices, options).await?;
        }
        Ok(())
    }

    /// Gives the next file another name and row order, and may wipe or roll back the other files.
    fn replace_local_files(&mut self, indices: &mut [usize]) -> std::io::Result<()> {
        self.file_count += 1;
        indices.shuffle(&mut self.rng);
        match self.rng.random_range(0..4) {
            0 => self.directory.wipe_files(),
            1 => self.directory.restore_copy(),
            _ => Ok(()),
        }
    }

    /// Returns whether every payment was saved.
    async fn pay_until_final(
        &mut self,
        interface: Interface,
        indices: &[usize],
        options: &str,
    ) -> anyhow::Result<bool> {
        loop {
            let responses = self.run_command(interface, indices, options, false).await?;
            if responses.iter().all(Response::is_final) {
                return Ok(responses.iter().all(Response::is_saved));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Runs one command for the payments at `indices`, and records a call for each.
    async fn run_command(
        &mut self,
        interface: Interface,
        indices: &[usize],
        options: &str,
        is_interrupted: bool,
    ) -> anyhow::Result<Vec<Response>> {
        let (start_ms, is_file) = (self.run.get_time_ms(), interface == Interface::Submit);
        let receipts_name = format!("receipts-{start_ms}.csv");
        let arguments = match is_file {
            true => format!(
                "submit --transfers {} --receipts {receipts_name}",
                self.write_file(indices)?
            ),
            false => self.format_transfer(indices[0]),
        };
        let arguments = format!("{arguments} {PROFILE_OPTION} {options}");
        let mut output = self.run_process(&arguments, is_interrupted).await?;
        // Only the rerun of a command without a key may be in doubt.
        if !(is_interrupted || arguments.contains("--key="))
            && let Some(flags) = find_retry_flags(&output)
        {
            output = self.run_process(&format!("{arguments} {flags}"), false).await?;
        }
        let end_ms = self.run.get_time_ms();
        if !is_interrupted {
            self.command_duration =
                Duration::from_millis(end_ms - start_ms).max(self.command_duration / 2);
        }
        let rows = match is_file {
            true => read_csv(&self.directory.path.join(receipts_name)),
            false => parse_result(&output.stdout).map(|row| vec![row]),
        };
        let responses = match rows {
            Ok(rows) if rows.len() == indices.len() => {
                rows.into_iter().map(|row| convert_row(row, &output)).collect()
            }
            _ => vec![convert_failure(&output, is_interrupted); indices.len()],
        };
        let mut record = self.run.record.lock();
        for (&payment_index, response) in indices.iter().zip(responses.clone()) {
            record.add_call(Call { payment_index, interface, start_ms, end_ms, response });
        }
        Ok(responses)
    }

    async fn run_process(
        &mut self,
        arguments: &str,
        is_interrupted: bool,
    ) -> anyhow::Result<Output> {
        let mut log = self.directory.open_log()?;
        writeln!(log, "at {} ms: {arguments}", self.run.get_time_ms())?;
        let mut child = self.run.binary.create_command(&self.directory.path, arguments).spawn()?;
        let delay = self.command_duration.mul_f64(self.rng.random());
        if is_interrupted && timeout(delay, child.wait()).await.is_err() {
            send_signal(&child, if self.rng.random() { Signal::KILL } else { Signal::INT })?;
        }
        let output = child.wait_with_output().await?;
        log.write_all(&[&output.stderr[..], &output.stdout].concat())?;
        writeln!(log, "{}", output.status)?;
        Ok(output)
    }

    /// Returns the file's name.
    fn write_file(&self, indices: &[usize]) -> anyhow::Result<String> {
        let name = format!("payments-{}.csv", self.file_count);
        let file = std::fs::File::create(self.directory.path.join(&name))?;
        // Payees and amounts recur, so only strict ids tell the rows of two files apart.
        let rows = indices.iter().map(|&index| {
            let Transfer { from, to, amount, reference } = self.get_transfer(index);
            (from, to, amount, reference, format!("row_{index}"))
        });
        write_rows(file, &["from", "to", "amount", "reference", "id"], rows)?;
        Ok(name)
    }

    fn format_transfer(&self, index: usize) -> String {
        let Transfer { from, to, amount, reference } = self.get_transfer(index);
        let key = self.run.record.lock().payments[index].key.clone();
        let key_option = key.map(|key| format!("--key={key}")).unwrap_or_default();
        format!(
            "transfer --from {from} --to {to} --amount {amount} --reference {reference} {key_option}"
        )
    }

    fn add_random_rows(&mut self) -> Vec<usize> {
        let row_count = 2 + draw_skewed_index(&mut self.rng, MAX_ROW_COUNT);
        let rows = (0..row_count).map(|_| self.run.draw_transfer(self.member, &mut self.rng));
        rows.collect_vec().into_iter().map(|row| self.add_row(row)).collect()
    }

    fn add_row(&self, transfer: Transfer) -> usize {
        self.add_payment(Interface::Submit, None, transfer)
    }

    fn add_payment(&self, interface: Interface, key: Option<String>, transfer: Transfer) -> usize {
        let (member, transfers, created_ms) = (self.member, vec![transfer], self.run.get_time_ms());
        self.run.record.lock().add_payment(Payment {
            member,
            interface,
            key,
            transfers,
            created_ms,
        })
    }

    fn get_transfer(&self, index: usize) -> Transfer {
        self.run.record.lock().payments[index].transfers[0]
    }
}

fn convert_row(RowResult { status, height, index }: RowResult, output: &Output) -> Response {
    match (status.as_str(), height.zip(index)) {
        (_, Some((height, index))) => {
            Response::Saved(vec![SavedTransfer { status, height, index }])
        }
        _ if reports_pruning(output) => Response::Pruned,
        ("expired" | "refused", None) => Response::Unpaid(status),
        ("unknown", None) => Response::Pending(status),
        _ => Response::Unexpected(format!("status {status} without a position")),
    }
}

/// The response of a command that left no result.
fn convert_failure(output: &Output, is_interrupted: bool) -> Response {
    match output.status.code() {
        Some(1 | 2) if reports_pruning(output) => Response::Pruned,
        Some(1) => Response::Pending("failed".to_owned()),
        None if is_interrupted => Response::Interrupted,
        _ => Response::Unexpected(format!("{}: {}", output.status, get_last_line(&output.stderr))),
    }
}

fn reports_pruning(output: &Output) -> bool {
    let log = String::from_utf8_lossy(&output.stderr);
    log.lines().any(|line| line.starts_with("error: ") && line.contains("pruned"))
}

/// The flags that a refusal gives for a retry.
fn find_retry_flags(output: &Output) -> Option<String> {
    let log = String::from_utf8_lossy(&output.stderr);
    let mut choices = log.lines().filter_map(|line| line.split_once(" give: "));
    let (_, flags) = choices.find(|(meaning, _)| meaning.contains("retry"))?;
    (output.status.code() == Some(2)).then(|| flags.to_owned())
}
