//! What became of each row: the summary, and the files of receipts and of unpaid rows.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use serde_json::json;
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_runs::{
    POSSIBLE_DUPLICATE, Payer, PaymentFile, PaymentRow, REJECTED_COLUMNS, RowReport, RowState,
    RunResult, WOULD_APPLY, format_time, list_report_columns,
};
use silverbrook_types::Outcome;

use crate::error::InputError;
use crate::files::{OutputFile, print_json};
use crate::submitter::print_payment_result;
use crate::table::receipts::{RowStatus, write_receipts};

/// Rejected rows beyond this many are only counted in the log.
const MAX_LOGGED_REJECTIONS: usize = 20;

#[derive(clap::Args)]
pub struct OutputArguments {
    /// Write each row's status and position, with rows counted from 0
    #[arg(long, value_name = "CSV", conflicts_with = "dry_run")]
    receipts: Option<PathBuf>,
    /// Write each row with its line, status, reason, time and position
    #[arg(long, value_name = "CSV")]
    report: Option<PathBuf>,
    /// Write the rejected and the held rows with their reasons and their run, ready to correct and submit
    #[arg(long, value_name = "CSV")]
    rejected: Option<PathBuf>,
}

/// Each file with the function that fills it.
pub struct OutputFiles(Vec<(OutputFile, Writer)>);

type Writer = fn(&Report, &mut OutputFile) -> csv::Result<()>;

pub struct Report<'a> {
    pub file: &'a PaymentFile,
    pub result: &'a RunResult,
    pub is_dry_run: bool,
}

impl OutputArguments {
    /// The report of a dry run never replaces that of a payment.
    pub fn create_files(&self, is_dry_run: bool) -> Result<OutputFiles, InputError> {
        let report_headers = [true, is_dry_run]
            .map(|is_dry_run| list_report_columns(get_payment_column(is_dry_run))[..9].join(","));
        let outputs: [(_, &[String], Writer); 3] = [
            (&self.receipts, &["row,status,".to_owned()], |report, file| {
                report.write_receipts(file)
            }),
            (&self.report, &report_headers, |report, file| report.write_report(file)),
            (&self.rejected, &[REJECTED_COLUMNS[..6].join(",")], |report, file| {
                report.file.write_rejected_rows(report.result, file)
            }),
        ];
        let files = outputs.into_iter().filter_map(|(path, headers, writer)| {
            let is_earlier_output =
                |bytes: &[u8]| headers.iter().any(|header| has_header(header)(bytes));
            Some(OutputFile::create(path.as_deref()?, is_earlier_output).map(|file| (file, writer)))
        });
        files.try_collect().map(OutputFiles)
    }
}

impl Report<'_> {
    /// Writes the files and the summary. Returns the number of rows that did not apply. Only a dry
    /// run fails, because the exit code of another must report its payment.
    pub fn publish(&self, path: &Path, files: OutputFiles) -> anyhow::Result<usize> {
        let name = &self.result.name;
        for (mut file, write) in files.0 {
            let written = write(self, &mut file).map_err(anyhow::Error::from);
            match written.and_then(|()| file.commit()) {
                Ok(()) => {}
                Err(error) if self.is_dry_run => return Err(error),
                Err(error) => {
                    tracing::error!("{error:#}; a retry of the run {name} writes the file")
                }
            }
        }
        let rejections = self.iterate_rows().filter_map(|(row, state)| {
            Some((row.line_number, row.describe_rejection(state.get_outcome()?)?))
        });
        for (line_number, rejection) in rejections.take(MAX_LOGGED_REJECTIONS) {
            tracing::warn!("{}: line {line_number}: {rejection}", path.display());
        }
        let (paid_count, paid_amount) = self.sum_rows(is_paid_now);
        let (due_count, due_amount) = self.sum_rows(is_due);
        let (skipped_count, _) = self.sum_rows(|state| state.get_payer() == Some(Payer::Other));
        let earlier_times_ms = self.result.rows.iter().filter_map(|state| match state {
            RowState::Saved { payer: Payer::ThisRun | Payer::Other, time, .. } => {
                Some(self.result.clock.to_unix_ms(time.timestamp_ms))
            }
            _ => None,
        });
        let earlier_count = earlier_times_ms.clone().count();
        let summary = match self.is_dry_run {
            true => format!("{due_count} rows with a total of {due_amount} would be paid"),
            false => format!("{paid_count} rows with a total of {paid_amount} were paid now"),
        };
        match earlier_times_ms.max().map(format_time) {
            None => tracing::info!("{summary}"),
            Some(time) => tracing::warn!(
                "{summary}; {earlier_count} rows were saved earlier, the last on {time}"
            ),
        }
        let statuses = self.result.rows.iter().map(|&state| self.get_status_name(state));
        let counts: BTreeMap<_, _> = statuses.counts().into_iter().collect();
        let positions =
            self.result.rows.iter().filter_map(|&state| convert_state(state).get_position());
        let mut result = json!({
            "dry_run": self.is_dry_run,
            "run": name.to_string(),
            "rows": self.result.rows.len(),
            "total_amount": self.file.sum_amounts().to_string(),
            "statuses": counts,
            "paid_now": paid_count,
            "paid_now_amount": paid_amount.to_string(),
            "saved_earlier": earlier_count,
            "paid_outside_run": skipped_count,
            "height": positions.max().unwrap_or_default().0,
        });
        if self.is_dry_run {
            result["height"] = json!(self.result.height);
            result["would_pay"] = due_count.into();
            result["would_pay_amount"] = due_amount.to_string().into();
            print_json(&result)?;
        } else {
            print_payment_result(&result, &summary);
        }
        Ok(self.result.rows.len() - counts.get(Outcome::Applied.as_str()).unwrap_or(&0))
    }

    fn iterate_rows(&self) -> impl Iterator<Item = (&PaymentRow, RowState)> {
        self.file.rows().iter().zip(self.result.rows.iter().copied())
    }

    /// The count and the total amount.
    fn sum_rows(&self, is_included: impl Fn(RowState) -> bool) -> (usize, u128) {
        let rows = self.iterate_rows().filter(|&(_, state)| is_included(state));
        rows.fold((0, 0), |(count, sum), (row, _)| {
            (count + 1, sum + u128::from(row.transfer.amount.0))
        })
    }

    fn get_status_name(&self, state: RowState) -> &'static str {
        match state {
            RowState::Unsent(outcome) if self.is_dry_run => outcome.as_str(),
            RowState::Held => POSSIBLE_DUPLICATE,
            state => convert_state(state).as_str(),
        }
    }

    fn write_receipts(&self, file: &mut OutputFile) -> csv::Result<()> {
        write_receipts(file, self.result.rows.iter().map(|&state| convert_state(state)).enumerate())
    }

    fn write_report(&self, file: &mut OutputFile) -> csv::Result<()> {
        let reports = self.result.rows.iter().map(|&state| {
            let (status, is_payment) = match self.is_dry_run && is_due(state) {
                true => (WOULD_APPLY, true),
                false => (self.get_status_name(state), is_paid_now(state)),
            };
            let position = match state {
                RowState::Saved { time, index, .. } => Some((time, index)),
                _ => None,
            };
            RowReport { status, outcome: state.get_outcome(), is_payment, position }
        });
        self.file.write_report(
            get_payment_column(self.is_dry_run),
            &self.result.clock,
            reports,
            file,
        )
    }
}

fn get_payment_column(is_dry_run: bool) -> &'static str {
    if is_dry_run { "would_pay" } else { "paid_now" }
}

fn convert_state(state: RowState) -> RowStatus {
    match state {
        RowState::Saved { outcome, time, index, payer } => {
            let latency_us = match payer {
                Payer::ThisCommand { latency } => latency.as_micros() as u64,
                Payer::ThisRun | Payer::Other => 0,
            };
            RowStatus::Saved { outcome, height: time.height, index, latency_us }
        }
        RowState::Unsent(_) | RowState::Held => RowStatus::Refused,
        RowState::Expired => RowStatus::Expired,
        RowState::Unknown => RowStatus::Unknown,
    }
}

fn is_paid_now(state: RowState) -> bool {
    matches!(state.get_payer(), Some(Payer::ThisCommand { .. }))
}

fn is_due(state: RowState) -> bool {
    state == RowState::Unsent(Outcome::Applied)
}
