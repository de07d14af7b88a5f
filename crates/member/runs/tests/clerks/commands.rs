//! Runs `submit` and `transfer` for a job, and checks each result against what the job means.

use std::time::Duration;

use itertools::Itertools;
use rand::RngExt;
use silverbrook_runs::*;
use silverbrook_types::{Call, Outcome};
use tokio::time::{Instant, timeout};

use crate::job::{Credits, RejectedFile, contains_credits};
use crate::office::Office;
use crate::{Check, PlantedBug, ensure};

const TIMEOUT: Duration = Duration::from_secs(40);

/// What the model knows about a command that it has started.
pub struct CommandRecord {
    /// `None` for a payment that no job is checked against.
    pub job_index: Option<usize>,
    pub run: Option<String>,
    /// It has told the user that it paid nothing.
    pub has_denied_payment: bool,
}

pub struct Submit {
    index: usize,
    job_index: usize,
    host_index: usize,
    file: PaymentFile,
    options: RunOptions,
    /// What the job has paid at least if the exit code is 0.
    expected: Credits,
    pub kill_after: Duration,
}

#[derive(Debug)]
pub enum Exit {
    Success,
    /// Of a dry run, with the amount that it would pay.
    Predicted(u128),
    Failure,
    /// With the name of the run, under which the error advises repeating the command.
    Expired(String),
    Refusal(Doubt),
    Killed,
}

impl Office {
    pub fn add_command(&mut self, job_index: Option<usize>, run: Option<String>) -> usize {
        self.commands.push(CommandRecord { job_index, run, has_denied_payment: false });
        self.commands.len() - 1
    }

    /// `expected` is set for a file of rejected rows.
    pub fn prepare_submit(
        &mut self,
        job_index: usize,
        host_index: usize,
        text: &str,
        flags: &str,
        expected: Option<Credits>,
    ) -> Submit {
        let has_flag = |flag| flags.split(' ').contains(&flag);
        let key = flags.split(' ').find_map(|flag| flag.strip_prefix("--key="));
        let mut file = PaymentFile::parse(text.as_bytes(), None).unwrap();
        let intent = Intent {
            name: file.select_run(key.map(|key| key.parse().unwrap())).unwrap(),
            is_repeat: has_flag("--repeat")
                || (key.is_some() && self.bug == Some(PlantedBug::TrustsAnyName)),
            skips_paid: has_flag("--skip-paid") || self.bug == Some(PlantedBug::SkipsSimilarRows),
            earliest_payment_ms: if has_flag("--ignore-pruned-keys") { u64::MAX } else { 0 },
        };
        if self.bug == Some(PlantedBug::DropsRowIdentities) && expected.is_some() {
            let mut lines = text.lines().map(|line| line.split(',').take(5).join(","));
            file = PaymentFile::parse(lines.join("\n").as_bytes(), None).unwrap();
        }
        let nonce: u64 = self.rng.random();
        let run = intent.name.as_ref().map_or(format!("run-{nonce:016x}"), RunName::to_string);
        let options = RunOptions {
            intent,
            nonce: nonce.to_be_bytes(),
            is_dry_run: has_flag("--dry-run"),
            allows_partial: has_flag("--allow-partial"),
            concurrency: Some(self.rng.random_range(1..4)),
            timeout: TIMEOUT,
        };
        let lines = text.lines().take(12).join(" | ");
        self.log
            .push(format!("job {job_index}, host {host_index}, {run}: submit {flags}: {lines}"));
        let expected = expected.unwrap_or_else(|| self.jobs[job_index].list_due_credits());
        let index = self.add_command(Some(job_index), Some(run));
        Submit { index, job_index, host_index, file, options, expected, kill_after: Duration::MAX }
    }

    /// Runs the commands at the same time.
    pub async fn run_submits(&mut self, submits: &[Submit]) -> Check<Vec<Exit>> {
        let commands = submits.iter().map(|submit| {
            let (ledger, index) =
                (self.ledger.connect_command(submit.index), &self.hosts[submit.host_index]);
            async move {
                let payment = pay_run(&ledger, index, &submit.file, &submit.options, drop);
                let result = timeout(submit.kill_after, payment).await.ok()?;
                if let (Ok(result), false) = (&result, submit.options.is_dry_run) {
                    index_run(&ledger, index, result).await.unwrap();
                    finish_run(index, result).unwrap();
                }
                Some(result)
            }
        });
        let results = self.ledger.run_beside(futures_util::future::join_all(commands)).await;
        for (submit, result) in submits.iter().zip(&results) {
            self.commands[submit.index].has_denied_payment = submit.options.is_dry_run
                || matches!(result, Some(Err(_) | Ok(RunResult { end: RunEnd::Partial, .. })));
        }
        self.check_payments()?;
        let exits = submits.iter().zip(results).map(|(submit, result)| {
            let exit = match result {
                Some(Ok(result)) => self.check_result(submit, &result)?,
                Some(Err(error)) => convert_error(error),
                None => Exit::Killed,
            };
            Ok(self.record_exit("submit", exit))
        });
        exits.collect()
    }

    /// `transfer` without a key.
    pub async fn run_transfer(
        &mut self,
        job_index: usize,
        call: &Call,
        intent: Intent,
        kill_after: Duration,
    ) -> Check<Exit> {
        let (command_index, host_index) =
            (self.add_command(Some(job_index), None), self.draw_host());
        self.log.push(format!("job {job_index}, host {host_index}: transfer {intent:?}: {call:?}"));
        let (ledger, index) = (self.ledger.connect_command(command_index), &self.hosts[host_index]);
        let options = CallOptions {
            intent,
            refuses_once: false,
            expiry: TIMEOUT / 2,
            deadline: Instant::now() + TIMEOUT,
        };
        let payment = timeout(kill_after, pay_call(&ledger, index, call, options, drop));
        let exit = match ledger.run_beside(payment).await {
            Ok(Ok(end)) => {
                index_call(&ledger, index, call, &end).await.unwrap();
                finish_call(index, call, &end).unwrap();
                let is_saved = matches!(end, CallEnd::Saved(_) | CallEnd::SavedEarlier(_));
                if is_saved { Exit::Success } else { Exit::Failure }
            }
            Ok(Err(error)) => convert_error(error),
            Err(_) => Exit::Killed,
        };
        self.commands[command_index].has_denied_payment = matches!(exit, Exit::Refusal(_));
        self.check_payments()?;
        ensure!(
            !matches!(exit, Exit::Success) || !self.jobs[job_index].paid.is_empty(),
            "not paid: transfer succeeded for job {job_index}"
        );
        Ok(self.record_exit("transfer", exit))
    }

    /// Attributes the ledger's new payments to their jobs.
    pub fn check_payments(&mut self) -> Check<()> {
        let mut job_indices = Vec::new();
        for (command_index, transfer) in self.ledger.take_payments() {
            let command = &self.commands[command_index];
            ensure!(!command.has_denied_payment, "paid after a refusal: {transfer:?}");
            if let Some(job_index) = command.job_index {
                let job = &mut self.jobs[job_index];
                *job.paid.entry((transfer.to.0, transfer.amount.0)).or_default() += 1;
                job.has_other_runs |= job.run.is_some() && job.run != command.run;
                job.run.clone_from(&command.run);
                job_indices.push(job_index);
            }
        }
        for job_index in job_indices.into_iter().dedup() {
            let job = &self.jobs[job_index];
            ensure!(
                contains_credits(&job.list_due_credits(), &job.paid),
                "paid twice: job {job_index}"
            );
        }
        Ok(())
    }

    fn check_result(&mut self, submit: &Submit, result: &RunResult) -> Check<Exit> {
        let list_credits = |is_included: fn(RowState) -> bool| -> Credits {
            let rows = submit
                .file
                .rows()
                .iter()
                .zip(&result.rows)
                .filter(|(_, state)| is_included(**state));
            rows.map(|(row, _)| (row.transfer.to.0, row.transfer.amount.0))
                .counts()
                .into_iter()
                .collect()
        };
        let job = &mut self.jobs[submit.job_index];
        let paid =
            list_credits(|state| state.get_payer().is_some_and(|payer| payer != Payer::Other));
        ensure!(
            contains_credits(&job.paid, &paid),
            "not paid: a row of job {} is reported as paid",
            submit.job_index
        );
        let mut rejected = Vec::new();
        submit.file.write_rejected_rows(result, &mut rejected).unwrap();
        let rejected = String::from_utf8(rejected).unwrap();
        if rejected.lines().count() > 1 {
            job.rejected_files.push(RejectedFile::correct_typos(&rejected, paid));
        }
        if submit.options.is_dry_run {
            let due = list_credits(|state| state == RowState::Unsent(Outcome::Applied));
            return Ok(Exit::Predicted(crate::job::sum_credits(&due).1));
        } else if let RunEnd::Expired = result.end {
            return Ok(Exit::Expired(result.name.to_string()));
        } else if result.rows.iter().any(|state| state.get_payer().is_none()) {
            return Ok(Exit::Failure);
        }
        ensure!(
            contains_credits(&job.paid, &submit.expected),
            "not paid: submit succeeded for job {}",
            submit.job_index
        );
        Ok(Exit::Success)
    }

    fn record_exit(&mut self, command: &str, exit: Exit) -> Exit {
        let description = format!("{exit:?}");
        self.count_event(&format!("{command} {}", description.split('(').next().unwrap()));
        self.log.push(if let Exit::Refusal(doubt) = &exit {
            doubt.to_string()
        } else {
            description
        });
        exit
    }
}

fn convert_error(error: RunError) -> Exit {
    match error {
        RunError::Doubt(doubt) => Exit::Refusal(doubt),
        RunError::Contended => Exit::Failure,
        error => panic!("{error}"),
    }
}
