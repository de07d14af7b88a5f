//! What became of each row: the summary, and the files of receipts and of unpaid rows.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use serde_json::json;
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_submitter::CallRecord;
use silverbrook_types::{Height, Outcome};

use super::payment::Payment;
use crate::commands::transfer::explain_rejection;
use crate::error::InputError;
use crate::files::OutputFile;
use crate::submitter::print_payment_result;
use crate::table::receipts::{RowStatus, write_receipts};
use crate::table::transfers::PaymentRow;
use crate::table::write_rows;

/// Rejected rows beyond this many are only counted in the log.
const MAX_LOGGED_REJECTIONS: usize = 20;
const REPORT_COLUMNS: [&str; 12] = [
    "line",
    "from",
    "to",
    "amount",
    "reference",
    "linked",
    "status",
    "reason",
    "paid_now",
    "time",
    "height",
    "index",
];
const REJECTED_COLUMNS: [&str; 7] =
    ["from", "to", "amount", "reference", "linked", "source_line", "reason"];

#[derive(clap::Args)]
pub struct OutputArguments {
    /// Write each row's status and position, with rows counted from 0
    #[arg(long, value_name = "CSV", conflicts_with = "dry_run")]
    receipts: Option<PathBuf>,
    /// Write each row with its line, status, reason, time and position
    #[arg(long, value_name = "CSV")]
    report: Option<PathBuf>,
    /// Write the rejected rows with their reasons, ready to correct and submit
    #[arg(long, value_name = "CSV")]
    rejected: Option<PathBuf>,
}

/// Each file with the function that fills it.
pub struct OutputFiles(Vec<(OutputFile, Writer)>);

type Writer = fn(&Report, &mut OutputFile) -> csv::Result<()>;

pub struct Report {
    rows: Vec<RowResult>,
    is_dry_run: bool,
}

struct RowResult {
    row: PaymentRow,
    status: RowStatus,
    /// The expected outcome of a row that was not sent.
    prediction: Option<Outcome>,
    timestamp_ms: u64,
    is_saved_earlier: bool,
}

impl OutputArguments {
    pub fn create_files(&self) -> Result<OutputFiles, InputError> {
        let outputs: [(_, _, Writer); 3] = [
            (&self.receipts, "row,status,", Report::write_receipts),
            (&self.report, "line,from,to,amount,reference,linked,status,", Report::write_report),
            (
                &self.rejected,
                "from,to,amount,reference,linked,source_line,",
                Report::write_rejected_rows,
            ),
        ];
        let files = outputs.into_iter().filter_map(|(path, header, writer)| {
            Some(
                OutputFile::create(path.as_deref()?, has_header(header)).map(|file| (file, writer)),
            )
        });
        files.try_collect().map(OutputFiles)
    }
}

impl Report {
    /// Every row starts as not sent.
    pub fn new(rows: Vec<PaymentRow>, is_dry_run: bool) -> Self {
        let create_result = |row| RowResult {
            row,
            status: RowStatus::Refused,
            prediction: None,
            timestamp_ms: 0,
            is_saved_earlier: false,
        };
        Self { rows: rows.into_iter().map(create_result).collect(), is_dry_run }
    }

    pub fn set_record(
        &mut self,
        payment: &Payment,
        record: &CallRecord,
        is_saved_earlier: bool,
        latency_us: u64,
    ) {
        let outcomes = (record.first_index..).zip(&record.outcomes);
        for (result, (index, &outcome)) in self.rows[payment.rows.clone()].iter_mut().zip(outcomes)
        {
            result.status = RowStatus::Saved { outcome, height: record.height, index, latency_us };
            (result.timestamp_ms, result.is_saved_earlier) =
                (record.timestamp_ms, is_saved_earlier);
        }
    }

    pub fn set_status(&mut self, payment: &Payment, status: RowStatus) {
        self.rows[payment.rows.clone()]
            .iter_mut()
            .for_each(|result| (result.status, result.prediction) = (status, None));
    }

    /// Marks the rows as due, in place of any earlier rejection.
    pub fn set_prediction(&mut self, payment: &Payment, outcomes: &[Outcome]) {
        for (result, &outcome) in self.rows[payment.rows.clone()].iter_mut().zip(outcomes) {
            (result.status, result.prediction) = (RowStatus::Refused, Some(outcome));
            (result.timestamp_ms, result.is_saved_earlier) = (0, false);
        }
    }

    pub fn has_status(&self, status: RowStatus) -> bool {
        self.rows.iter().any(|result| result.status == status)
    }

    /// Writes the files and the summary. Returns the number of rows that did not apply.
    pub fn publish(&self, path: &Path, files: OutputFiles, read_height: Height) -> usize {
        for (mut file, write) in files.0 {
            let written = write(self, &mut file).map_err(anyhow::Error::from);
            if let Err(error) = written.and_then(|()| file.commit()) {
                tracing::error!(
                    "{error:#}; a rerun without --repeat writes the file and pays nothing twice"
                );
            }
        }
        let rejections = self.rows.iter().filter_map(|it| Some((it, it.describe_rejection()?)));
        for (result, rejection) in rejections.take(MAX_LOGGED_REJECTIONS) {
            tracing::warn!("{}: line {}: {rejection}", path.display(), result.row.line_number);
        }
        let paid = self.rows.iter().filter(|result| result.is_paid_now());
        let (paid_count, paid_amount) = (paid.clone().count(), sum_amounts(paid.map(|it| &it.row)));
        let earlier_count = self.rows.iter().filter(|result| result.is_saved_earlier).count();
        let summary = match paid_count {
            0 => "nothing was paid now".to_owned(),
            _ => format!("{paid_count} rows with a total of {paid_amount} were paid now"),
        };
        if earlier_count > 0 {
            tracing::warn!(
                "{summary}: {earlier_count} rows were saved by an earlier run, and were not sent \
                 again. --repeat pays a file's rows again"
            );
        }
        let statuses = self.rows.iter().map(|result| self.get_status_name(result));
        let counts: BTreeMap<_, _> = statuses.counts().into_iter().collect();
        let heights = self.rows.iter().filter_map(|result| Some(result.status.get_position()?.0));
        let result = json!({
            "dry_run": self.is_dry_run,
            "rows": self.rows.len(),
            "total_amount": sum_amounts(self.rows.iter().map(|it| &it.row)).to_string(),
            "statuses": counts,
            "paid_now": paid_count,
            "paid_now_amount": paid_amount.to_string(),
            "saved_earlier": earlier_count,
            "height": if self.is_dry_run { read_height } else { heights.max().unwrap_or_default() },
        });
        print_payment_result(&result, &summary);
        self.rows.len() - counts.get(Outcome::Applied.as_str()).unwrap_or(&0)
    }

    fn get_status_name(&self, result: &RowResult) -> &'static str {
        result
            .prediction
            .filter(|_| self.is_dry_run)
            .map_or(result.status.as_str(), Outcome::as_str)
    }

    fn write_receipts(&self, file: &mut OutputFile) -> csv::Result<()> {
        write_receipts(file, self.rows.iter().map(|result| result.status).enumerate())
    }

    fn write_report(&self, file: &mut OutputFile) -> csv::Result<()> {
        let rows = self.rows.iter().map(|result| {
            let time = jiff::Timestamp::from_millisecond(result.timestamp_ms as i64).ok();
            let time = time.filter(|_| result.timestamp_ms > 0).map(|time| format!("{time:.3}"));
            let outcome = (self.get_status_name(result), result.get_reason(), result.is_paid_now());
            (
                result.row.line_number,
                result.row.format_cells(),
                outcome,
                time,
                result.status.get_position().unzip(),
            )
        });
        write_rows(file, &REPORT_COLUMNS, rows)
    }

    fn write_rejected_rows(&self, file: &mut OutputFile) -> csv::Result<()> {
        let rows = self.rows.iter().filter_map(|result| {
            Some((result.row.format_cells(), result.row.line_number, result.describe_rejection()?))
        });
        write_rows(file, &REJECTED_COLUMNS, rows)
    }
}

impl RowResult {
    fn get_outcome(&self) -> Option<Outcome> {
        if let RowStatus::Saved { outcome, .. } = self.status {
            Some(outcome)
        } else {
            self.prediction
        }
    }

    fn get_reason(&self) -> Option<String> {
        explain_rejection(&self.row.transfer, self.get_outcome()?)
    }

    fn describe_rejection(&self) -> Option<String> {
        Some(format!("{}: {}", self.get_outcome()?.as_str(), self.get_reason()?))
    }

    fn is_paid_now(&self) -> bool {
        !self.is_saved_earlier
            && matches!(self.status, RowStatus::Saved { outcome: Outcome::Applied, .. })
    }
}

pub fn sum_amounts<'a>(rows: impl IntoIterator<Item = &'a PaymentRow>) -> u128 {
    rows.into_iter().map(|row| u128::from(row.transfer.amount.0)).sum()
}
