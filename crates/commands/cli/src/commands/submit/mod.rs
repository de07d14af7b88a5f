//! `submit`: pays a member's CSV file of transfers as one run.

mod release1;
mod report;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use silverbrook_client::{RequestSigner, Rfc3339Time, get_unix_time_ms};
use silverbrook_runs::{
    ConcurrentPayments, ControlTotals, Intent, PaymentFile, RowState, RunEnd, RunName, RunOptions,
    RunResult, finish_run, format_flags, pay_run,
};
use silverbrook_table::LineErrors;
use silverbrook_types::{Call, MemberIndex};

use self::release1::JournalReader;
use self::report::{OutputArguments, Report};
use crate::arguments::parse_seconds;
use crate::error::{InputContext, InputError};
use crate::files::read_file;
use crate::paying::{PaymentContext, convert_error, warn_of_skipped_check};
use crate::progress::create_progress_bar;
use crate::session::{LedgerArguments, Session};
use crate::submitter::advise_on_expiry;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// Columns from,to,amount, and optionally reference, id and linked (true joins a row to the next)
    #[arg(long, value_name = "CSV")]
    transfers: PathBuf,
    /// Names the run, such as rent-2027-02. The same name retries or corrects it, from any host
    /// [default: a new run with a generated name]
    #[arg(long, value_name = "NAME")]
    key: Option<RunName>,
    #[command(flatten)]
    outputs: OutputArguments,
    /// Show what would be paid at the current balances, and send nothing
    #[arg(long)]
    dry_run: bool,
    /// Refuse the file unless it has this many rows
    #[arg(long, value_name = "COUNT")]
    expect_rows: Option<usize>,
    /// Refuse the file unless its amounts sum to this control total
    #[arg(long, value_name = "N")]
    expect_total: Option<u128>,
    /// Pay the other rows although some would be rejected
    #[arg(long)]
    allow_partial: bool,
    /// Pay the rows that have the payee and the reference or amount of a payment outside this run: they are
    /// new payments. A paid id is still refused
    #[arg(long)]
    repeat: bool,
    /// Leave out the rows that match a payment. One with its strict id and all its fields counts as paid, and
    /// any other is held as `possible_duplicate`
    #[arg(long)]
    skip_paid: bool,
    /// A journal that release 1 wrote for these rows [default: CSV.journal]
    #[arg(long, value_name = "DIR")]
    journal: Option<PathBuf>,
    /// Requests of up to 1,024 rows in flight, at most 64. Above 1, rows may execute out of file order
    /// [default: 32 to 64 for a large file whose debits are all covered by the current balances, else 1]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=256))]
    concurrency: Option<u16>,
    /// With --cluster, the member that signs [default: the owner of the first row's `from`]
    #[arg(long, value_name = "INDEX")]
    member: Option<MemberIndex>,
    /// No batch with a later timestamp executes a row. The rows that were saved by then stay paid
    #[arg(long, value_name = "RFC3339")]
    deadline: Option<Rfc3339Time>,
    /// Stop if one request has no final status after this long
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_seconds)]
    timeout: Duration,
    /// Assert that no row was paid in history that was pruned before this host read it
    #[arg(long)]
    ignore_pruned_keys: bool,
    /// Assert the same only for the history that is older than this
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u16).range(1..))]
    key_retention_days: Option<u16>,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let session = self.ledger.open_session()?;
        let outputs = self.outputs.create_files(self.dry_run)?;
        let mut file = self.read_payment_file()?;
        let options = self.create_options(&mut file)?;
        let first_account = file.rows()[0].transfer.from;
        let signer = session.load_debit_signer(self.member, first_account, self.timeout).await?;
        check_rules(&signer, &file).with_input_context(self.transfers.display())?;
        let context = PaymentContext::open(&session, &signer, self.timeout)?;
        self.import_journals(&session, &context, &file).await?;

        let progress = create_progress_bar(file.rows().len());
        let report_progress = |row_count| progress.inc(row_count as u64);
        let result =
            pay_run(&context.ledger, &context.index, &file, &options, report_progress).await;
        progress.finish_and_clear();
        let result = result.map_err(convert_error)?;
        if self.dry_run && result.rows.iter().any(|row| matches!(row, RowState::Unsent(_))) {
            super::transfer::check_payable(&session, &signer, self.deadline)?;
        }
        let report = Report { file: &file, result: &result, is_dry_run: self.dry_run };
        let failure_count = report.publish(&self.transfers, outputs)?;
        if self.dry_run {
            ensure!(
                failure_count == 0,
                "{failure_count} of {} rows would not apply",
                result.rows.len()
            );
            return Ok(());
        }
        // The exit code reports the payment: a failure here would invite a second one.
        let concurrent =
            ConcurrentPayments::find_for_run(&context.ledger, &context.index, &file, &result);
        let concurrent = concurrent.await.inspect_err(warn_of_skipped_check);
        let mut failures = Vec::new();
        if failure_count > 0 {
            failures.push(self.describe_failure(&context, &result, failure_count).await);
        }
        failures
            .extend(concurrent.ok().flatten().filter(|_| !self.repeat).map(|it| it.to_string()));
        if let Err(error) = finish_run(&context.index, &result) {
            tracing::warn!("after the result: {error}");
        }
        ensure!(failures.is_empty(), failures.join("\n"));
        Ok(())
    }

    fn read_payment_file(&self) -> Result<PaymentFile, InputError> {
        let (bytes, path) = (read_file(&self.transfers)?, self.transfers.display());
        let totals = ControlTotals { amount: self.expect_total, row_count: self.expect_rows };
        PaymentFile::parse(&bytes, totals).with_input_context(&path)
    }

    fn create_options(&self, file: &mut PaymentFile) -> Result<RunOptions, InputError> {
        let retention_start_ms = self.key_retention_days.map_or(0, |days| {
            let retention = Duration::from_hours(24) * days.into();
            get_unix_time_ms().saturating_sub(retention.as_millis() as u64)
        });
        let intent = Intent {
            name: file.select_run(self.key.clone()).with_input_context(self.transfers.display())?,
            is_repeat: self.repeat,
            skips_paid: self.skip_paid,
            earliest_payment_ms: if self.ignore_pruned_keys {
                u64::MAX
            } else {
                retention_start_ms
            },
        };
        Ok(RunOptions {
            intent,
            nonce: rand::random(),
            is_dry_run: self.dry_run,
            allows_partial: self.allow_partial,
            concurrency: self.concurrency.map(usize::from),
            timeout: self.timeout,
            deadline_ms: self.deadline.map(Rfc3339Time::to_unix_ms),
        })
    }

    async fn import_journals(
        &self,
        session: &Session,
        context: &PaymentContext,
        file: &PaymentFile,
    ) -> anyhow::Result<()> {
        let default_path =
            self.transfers.canonicalize().map(|path| path.with_added_extension("journal"));
        let (timeout, is_dry_run, is_repeat) = (self.timeout, self.dry_run, self.repeat);
        let reader = JournalReader { context, rows: file.rows(), timeout, is_dry_run, is_repeat };
        let registry = session.state_directory.profile_directory.join("submitted");
        reader.read_journals(self.journal.clone().or(default_path.ok()), &registry).await
    }

    async fn describe_failure(
        &self,
        context: &PaymentContext,
        result: &RunResult,
        failure_count: usize,
    ) -> String {
        let failure =
            format!("{failure_count} of {} rows have no `applied` receipt", result.rows.len());
        let flags = format_flags(Some(&result.name), false, false);
        let cause = match &result.end {
            RunEnd::Partial => {
                return "nothing was paid now, because some rows would be rejected. Correct them and \
                        submit the whole file again, or give --allow-partial to pay the others"
                    .to_owned();
            }
            RunEnd::Finished if result.rows.contains(&RowState::Held) => {
                return format!(
                    "{failure}. Those with the status possible_duplicate match earlier payments, and \
                     were not sent. In the file of --rejected, delete the paid ones, correct any \
                     others, and submit it with --repeat"
                );
            }
            RunEnd::Finished => {
                return format!(
                    "{failure}. Correct them, and submit the file of --rejected, or the whole file \
                     with {flags}"
                );
            }
            RunEnd::DeadlinePassed(_) => {
                return format!(
                    "{failure}, and --deadline has passed. To pay the others late, repeat this \
                     command with {flags} and a later --deadline"
                );
            }
            RunEnd::Expired(_) => {
                format!("a request expired; {}", advise_on_expiry(context.ledger.client()).await)
            }
            RunEnd::Unknown(cause) => cause.clone(),
            RunEnd::Failed(error) => error.to_string(),
        };
        format!("{failure}; to continue the run, repeat this command with {flags}. Cause: {cause}")
    }
}

/// Names the lines that the ledger's rules do not accept yet, so that no part of their file is paid.
fn check_rules(signer: &RequestSigner, file: &PaymentFile) -> Result<(), String> {
    let mut errors = LineErrors::default();
    for row in file.rows() {
        let mut call = Call::default();
        call.push_transfer(row.transfer, row.reference.clone());
        if let Err(error) = signer.check_rules(&call) {
            errors.push(row.line_number, format_args!("`reference` is too long: {error}"));
        }
    }
    errors.into_result().map_err(|errors| errors.to_string())
}
