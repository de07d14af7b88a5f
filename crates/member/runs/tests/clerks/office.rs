//! Clerks on several hosts. They make mistakes, but assert nothing false with a flag, and resolve a
//! refusal with the choice whose meaning is true.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use silverbrook_runs::{Doubt, Index, Intent, Meaning, NEW_NAME, check_keyed_call};
use silverbrook_types::{AccountId, Amount, Call, Transfer};

use crate::commands::{CommandRecord, Exit};
use crate::job::{Job, Row, is_recurring, sum_credits};
use crate::ledger::{DAY, MockLedger, SMALL_ACCOUNT};
use crate::{Check, PlantedBug, ensure};

pub const HOST_COUNT: usize = 3;
/// A clerk who follows the advice is refused at most this often in a row.
const MAX_REFUSALS: usize = 4;
/// The mock ledger rarely delays every signature of a request past its expiry.
const MAX_EXPIRIES: usize = 1;
pub const PRUNING_FLAG: &str = "--ignore-pruned-keys";

pub struct Office {
    pub rng: StdRng,
    pub bug: Option<PlantedBug>,
    pub ledger: MockLedger,
    pub hosts: [Index; HOST_COUNT],
    pub jobs: Vec<Job>,
    pub commands: Vec<CommandRecord>,
    pub log: Vec<String>,
    pub event_counts: BTreeMap<String, usize>,
    /// The indices of the jobs that are files.
    file_jobs: Vec<usize>,
    pub serial: u64,
}

impl Office {
    pub fn new(seed: u64, bug: Option<PlantedBug>) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            bug,
            ledger: MockLedger::new(seed, bug),
            hosts: std::array::from_fn(|_| create_index()),
            jobs: Vec::new(),
            commands: Vec::new(),
            log: Vec::new(),
            event_counts: BTreeMap::new(),
            file_jobs: Vec::new(),
            serial: 10_000,
        }
    }

    pub async fn run_steps(&mut self, step_count: usize) -> Check<()> {
        if self.rng.random_bool(0.25) {
            self.start_with_release_1().await?;
        }
        self.start_job().await?;
        for _ in 0..step_count {
            let recent_count = if self.rng.random_bool(0.8) { 2 } else { self.file_jobs.len() };
            let recent = &self.file_jobs[self.file_jobs.len().saturating_sub(recent_count)..];
            let job_index = *recent.choose(&mut self.rng).unwrap();
            match self.rng.random_range(0..120) {
                0..18 => self.start_job().await?,
                18..40 => self.retry_job(job_index).await?,
                40..62 => self.finish_job(job_index).await?,
                62..76 => self.submit_rejected_rows(job_index).await?,
                76..84 => self.pay_urgent_row(job_index).await?,
                84..92 => self.pay_transfer(Row { credit: (8, 3), ..Row::default() }).await?,
                92..96 => self.hosts[self.draw_host()] = create_index(),
                96..100 => self.pass_month().await?,
                100..110 => self.repeat_first_file(job_index).await?,
                110..112 => self.pay_invoice_series().await?,
                112..114 => self.pay_key_during_run().await?,
                114..116 => self.pay_equal_rows().await?,
                118..120 => self.finish_mixed_job().await?,
                _ => self.repeat_expired_transfer().await?,
            }
        }
        self.race_key_with_run().await
    }

    pub fn draw_host(&mut self) -> usize {
        self.rng.random_range(0..HOST_COUNT)
    }

    pub fn count_event(&mut self, name: &str) {
        *self.event_counts.entry(name.to_owned()).or_default() += 1;
    }

    /// The first command of a new job, which another clerk or a script may run too.
    async fn start_job(&mut self) -> Check<()> {
        let (job, job_index) = (Job::draw_rows(&mut self.rng, &mut self.serial), self.jobs.len());
        let has_own_row = |job: &&Job| job.paid.keys().any(|&credit| !is_recurring(credit));
        let used_name = self.jobs.last().filter(has_own_row).and_then(|job| job.run.clone());
        let flags = match (self.rng.random_range(0..10), used_name) {
            (0, Some(name)) => format!("--key={name}"),
            (0..3, _) => String::new(),
            (3..6, _) => format!("--key=rent-{job_index}"),
            (6..8, _) => "--repeat".to_owned(),
            _ => format!("--key={} --repeat", self.draw_name()),
        };
        let is_novel = !job.has_recurring_rows()
            && (flags.is_empty() || flags.ends_with(&format!("-{job_index}")));
        self.jobs.push(job);
        self.file_jobs.push(job_index);
        let clerk_count = if self.rng.random_bool(0.3) { 2 } else { 1 };
        let exits = self.submit_carelessly(job_index, &vec![flags.clone(); clerk_count]).await?;
        match &exits[..] {
            [Exit::Refusal(doubt)] => ensure!(
                !is_novel || (needs_pruned_history(doubt) && self.ledger.has_pruned_transfers()),
                "needless refusal: job {job_index}"
            ),
            [Exit::Killed] => _ = self.submit_carelessly(job_index, &[flags]).await?,
            [Exit::Success] if self.ledger.has_pruned_transfers() => {
                self.count_event("new run after pruning")
            }
            _ => {}
        }
        Ok(())
    }

    /// Submits a job that may be paid, under its name, a misspelled or renumbered one, or none.
    async fn retry_job(&mut self, job_index: usize) -> Check<()> {
        let clerk_count = if self.rng.random_bool(0.3) { 2 } else { 1 };
        let draw_flags = |_| match (self.rng.random_range(0..5), self.jobs[job_index].run.clone()) {
            (0 | 1, Some(name)) => format!("--key={name}"),
            (2, Some(name)) => format!("--key={}", name.to_uppercase()),
            (3, Some(name)) => format!("--key={name}999"),
            (2, None) => format!("--key={}", self.draw_name()),
            _ => String::new(),
        };
        let flags: Vec<_> = (0..clerk_count).map(draw_flags).collect();
        self.submit_carelessly(job_index, &flags).await.map(drop)
    }

    /// Runs one command for each of `flags` at once, with altered files, kills and stalls.
    async fn submit_carelessly(&mut self, job_index: usize, flags: &[String]) -> Check<Vec<Exit>> {
        let Some(first_row) = self.jobs[job_index].rows.choose(&mut self.rng) else {
            return Ok(Vec::new());
        };
        if first_row.from == SMALL_ACCOUNT {
            self.fund_account(first_row.credit.1);
        }
        if self.rng.random_bool(0.05) {
            self.ledger.stall_ordering(Duration::from_secs(self.rng.random_range(5..60)));
        }
        let prepare_submit = |flags| {
            let text = self.jobs[job_index].format_file(&mut self.rng, 0.2);
            let partial = if self.rng.random_bool(0.7) { "--allow-partial" } else { "" };
            let host_index = self.draw_host();
            let mut submit = self.prepare_submit(
                job_index,
                host_index,
                &text,
                &format!("{flags} {partial}"),
                None,
            );
            submit.kill_after = self.draw_kill_delay();
            submit
        };
        let submits: Vec<_> = flags.iter().map(prepare_submit).collect();
        self.run_submits(&submits).await
    }

    /// Corrects the job, and follows the advice of each refusal until the exit code is 0.
    pub async fn finish_job(&mut self, job_index: usize) -> Check<()> {
        self.drain_mempool().await?;
        self.correct_job(job_index);
        let name = self.jobs[job_index].run.as_ref().filter(|_| self.rng.random());
        let mut flags = name.map(|name| format!("--key={name}")).unwrap_or_default();
        let (file_seed, host_index, mut refusal_count) = (self.rng.random(), self.draw_host(), 0);
        let mut expiry_count = 0;
        while !self.jobs[job_index].rows.is_empty() {
            let text = self.jobs[job_index].format_file(&mut StdRng::seed_from_u64(file_seed), 0.3);
            let paid_before = sum_credits(&self.jobs[job_index].paid).1;
            let mut exits = Vec::new();
            for flags in [format!("{flags} --dry-run"), flags.clone()] {
                let submit = self.prepare_submit(job_index, host_index, &text, &flags, None);
                exits.extend(self.run_submits(&[submit]).await?);
            }
            match &exits[..] {
                [Exit::Predicted(amount), Exit::Success] => {
                    let paid = sum_credits(&self.jobs[job_index].paid).1 - paid_before;
                    ensure!(paid == *amount, "wrong dry run: {amount}, but {paid} was paid");
                    break;
                }
                [Exit::Refusal(_), Exit::Refusal(doubt)] if refusal_count < MAX_REFUSALS => {
                    let kept_flag = if flags.contains(PRUNING_FLAG) { PRUNING_FLAG } else { "" };
                    flags =
                        format!("{} {kept_flag}", self.follow_advice(job_index, &flags, doubt)?);
                    refusal_count += 1;
                }
                [Exit::Predicted(_), Exit::Expired(name)] if expiry_count < MAX_EXPIRIES => {
                    flags += &format!(" --key={name}");
                    expiry_count += 1;
                }
                _ => return Err(format!("no progress: job {job_index}")),
            }
        }
        self.count_event(&format!("finished after {refusal_count} refusals"));
        Ok(())
    }

    /// Returns the flags of the choice that is true of the job.
    fn follow_advice(&mut self, job_index: usize, flags: &str, doubt: &Doubt) -> Check<String> {
        let new_name = self.draw_name();
        let job = &mut self.jobs[job_index];
        let own_flag = job.run.as_ref().map(|name| format!("--key={name}"));
        let is_own_run =
            own_flag.as_ref().is_none_or(|flag| flags.split(' ').any(|other| other == flag));
        let has_outside_payment =
            job.has_other_runs || job.rows.iter().any(|row| row.is_paid_outside);
        let is_true = |meaning: &Meaning| match meaning {
            Meaning::Retry(name) => job.run == Some(name.to_string()),
            Meaning::OtherRetry => !is_own_run,
            Meaning::PaidRows { due_count, due_amount } => {
                is_own_run && (*due_count, *due_amount) == job.sum_unpaid_rows()
            }
            Meaning::NewRows => is_own_run && !has_outside_payment,
            Meaning::NewRun | Meaning::UnprunedRows => job.paid.is_empty() && !has_outside_payment,
            Meaning::MixedRows | Meaning::PrunedRemainder => true,
            Meaning::StaleRejectedRows
            | Meaning::PaidCall
            | Meaning::NewCall
            | Meaning::UnprunedCall => false,
        };
        let choice = doubt.choices.iter().find(|choice| is_true(&choice.meaning));
        let choice = choice.ok_or(format!("no advice: job {job_index}"))?;
        let flags = match choice.meaning {
            Meaning::OtherRetry => own_flag.unwrap(),
            Meaning::MixedRows if job.has_other_runs => format!("--key={new_name} --repeat"),
            _ => choice.flags.replace(NEW_NAME, &new_name),
        };
        match choice.meaning {
            Meaning::MixedRows | Meaning::PrunedRemainder if flags.contains(&new_name) => {
                job.remove_paid_rows()
            }
            Meaning::MixedRows => job.remove_rows_paid_outside(),
            _ => {}
        }
        let meaning = format!("{:?}", choice.meaning);
        self.count_event(&format!("advice {}", meaning.split(['(', ' ']).next().unwrap()));
        Ok(flags)
    }

    /// Submits any file of rejected rows that the job has produced, corrected. If the refusal of
    /// that file offers to pay exactly what is due, the clerk accepts.
    async fn submit_rejected_rows(&mut self, job_index: usize) -> Check<()> {
        let Some(file) = self.jobs[job_index].rejected_files.choose(&mut self.rng).cloned() else {
            return Ok(());
        };
        self.correct_job(job_index);
        let host_index = self.draw_host();
        let mut submit =
            self.prepare_submit(job_index, host_index, &file.text, "", Some(file.expected));
        submit.kill_after = self.draw_kill_delay();
        match self.run_submits(&[submit]).await?.remove(0) {
            Exit::Success => self.count_event("rejected rows paid"),
            Exit::Refusal(doubt) => {
                let (due_count, due_amount) = self.jobs[job_index].sum_unpaid_rows();
                let meaning = Meaning::PaidRows { due_count, due_amount };
                if let Some(choice) = doubt.choices.iter().find(|choice| choice.meaning == meaning)
                {
                    self.count_event("advice for rejected rows");
                    let submit =
                        self.prepare_submit(job_index, host_index, &file.text, &choice.flags, None);
                    self.run_submits(&[submit]).await?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Pays an invoice of the job with `transfer` or through a gateway.
    async fn pay_urgent_row(&mut self, job_index: usize) -> Check<()> {
        self.drain_mempool().await?;
        let job = &mut self.jobs[job_index];
        let groups = job.rows.split_inclusive_mut(|row| !row.is_linked);
        let Some(row) = groups.filter(|group| group.len() == 1).flatten().find(|row| {
            row.reference.starts_with("INV")
                && !row.is_paid_outside
                && !job.paid.contains_key(&row.credit)
        }) else {
            return Ok(());
        };
        let urgent = Row { from: 0, ..row.clone() };
        (row.is_paid_outside, row.has_typo) = (true, false);
        self.count_event("urgent row");
        if self.rng.random() {
            return self.pay_transfer(urgent).await;
        }
        self.pay_through_gateway(None, &urgent);
        Ok(())
    }

    /// Repeats `transfer`, on any host and under its advice, until the exit code is 0.
    async fn pay_transfer(&mut self, row: Row) -> Check<()> {
        let (call, job_index, mut intent) = (create_call(&row), self.jobs.len(), Intent::default());
        self.jobs.push(Job { rows: vec![row.clone()], ..Job::default() });
        loop {
            let kill_after = self.draw_kill_delay();
            let doubt =
                match self.run_transfer(job_index, &call, intent.clone(), kill_after).await? {
                    Exit::Success => return Ok(()),
                    Exit::Refusal(doubt) => doubt,
                    _ => continue,
                };
            self.drain_mempool().await?;
            let is_paid = !self.jobs[job_index].paid.is_empty();
            if needs_pruned_history(&doubt) {
                ensure!(intent.earliest_payment_ms == 0, "no advice: job {job_index}");
                intent.earliest_payment_ms = u64::MAX;
                continue;
            }
            let meaning = if is_paid { Meaning::PaidCall } else { Meaning::NewCall };
            let has_advice = doubt.choices.iter().any(|choice| choice.meaning == meaning);
            ensure!(has_advice && !intent.skips_paid, "no advice: job {job_index}");
            self.count_event(&format!("advice {meaning:?}"));
            if !is_paid {
                intent.is_repeat = true;
                check_keyed_call(&self.ledger, &self.hosts[0], &call, &intent).await.unwrap();
                self.pay_through_gateway(Some(job_index), &row);
                return Ok(());
            }
            intent.skips_paid = true;
        }
    }

    async fn pass_month(&mut self) -> Check<()> {
        self.drain_mempool().await?;
        self.log.push("a month passes".to_owned());
        tokio::time::sleep(30 * DAY).await;
        self.ledger.prune_history(if self.rng.random_bool(0.05) { DAY } else { 35 * DAY });
        Ok(())
    }

    fn correct_job(&mut self, job_index: usize) {
        let rows = &mut self.jobs[job_index].rows;
        rows.iter_mut().for_each(|row| row.has_typo = false);
        let debits = rows.iter().filter(|row| row.from == SMALL_ACCOUNT).map(|row| row.credit.1);
        let amount = debits.sum();
        self.fund_account(amount);
    }

    /// Raises the balance of the small account to at least `amount`.
    pub fn fund_account(&mut self, amount: u64) {
        let credit = (SMALL_ACCOUNT, amount.saturating_sub(self.ledger.get_balance(SMALL_ACCOUNT)));
        self.pay_through_gateway(None, &Row { credit, ..Row::default() });
    }

    pub fn pay_through_gateway(&mut self, job_index: Option<usize>, row: &Row) {
        let command_index = self.add_command(job_index, None);
        self.ledger.connect_command(command_index).execute_call(create_call(row));
    }

    pub async fn drain_mempool(&mut self) -> Check<()> {
        self.ledger.stall_ordering(Duration::ZERO);
        self.ledger.drain_mempool().await;
        self.check_payments()
    }

    fn draw_kill_delay(&mut self) -> Duration {
        let delay = Duration::from_millis(self.rng.random_range(0..1500));
        if self.rng.random_bool(0.4) { delay } else { Duration::MAX }
    }

    fn draw_name(&mut self) -> String {
        (0..8).map(|_| self.rng.random_range('a'..='z')).collect()
    }
}

pub fn create_index() -> Index {
    Index::open(Path::new(":memory:"), Duration::ZERO).unwrap()
}

pub fn create_call(row: &Row) -> Call {
    let (from, to, amount) = (AccountId(row.from), AccountId(row.credit.0), Amount(row.credit.1));
    let mut call = Call::default();
    let reference = row.reference.parse().unwrap_or_default();
    call.push_transfer(Transfer { from, to, amount, ..Transfer::default() }, reference);
    call
}

fn needs_pruned_history(doubt: &Doubt) -> bool {
    doubt.choices.iter().any(|choice| choice.flags.contains(PRUNING_FLAG))
}
