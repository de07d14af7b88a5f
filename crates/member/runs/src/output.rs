//! The report of a payments file, and its file of rejected rows.

use std::io::Write;

use silverbrook_api::write_rows;
use silverbrook_types::{LedgerClock, Outcome, TimelineHeight, format_cell};

use crate::file::TRUNCATED_ID_SUFFIX;
use crate::{LedgerTime, PaymentFile, RowState, RunResult, explain_rejection, format_time};

pub const REJECTED_COLUMNS: [&str; 9] =
    ["from", "to", "amount", "reference", "linked", "source_line", "reason", "id", "source_run"];
/// The status of a row that a dry run predicts to apply.
pub const WOULD_APPLY: &str = "would_apply";

/// The status of a row that `--skip-paid` holds.
pub const POSSIBLE_DUPLICATE: &str = "possible_duplicate";
const HELD_REASON: &str = "it matches an earlier payment; delete it from the file of --rejected if it is paid, or \
                           else submit that file with --repeat, and with a new id if its id was used";

/// What a report says about one row.
pub struct RowReport {
    pub status: &'static str,
    /// Saved or predicted.
    pub outcome: Option<Outcome>,
    /// The value of the report's `payment_column`.
    pub is_payment: bool,
    /// The height of a saved row, and its index in that batch.
    pub position: Option<(LedgerTime, u32)>,
}

pub fn list_report_columns(payment_column: &str) -> Vec<&str> {
    let row = ["line", "from", "to", "amount", "reference", "linked"];
    [row, ["status", "reason", payment_column, "time", "height", "index"]].concat()
}

impl PaymentFile {
    /// `reports` has an item for each row.
    pub fn write_report(
        &self,
        payment_column: &str,
        clock: &LedgerClock,
        reports: impl Iterator<Item = RowReport>,
        output: impl Write,
    ) -> csv::Result<()> {
        let rows = self.rows.iter().zip(reports).map(|(row, report)| {
            let reason =
                report.outcome.and_then(|outcome| explain_rejection(&row.transfer, outcome));
            let reason =
                reason.or((report.status == POSSIBLE_DUPLICATE).then(|| HELD_REASON.into()));
            let result = (report.status, reason, report.is_payment);
            let time =
                report.position.map(|(time, _)| format_time(clock.to_unix_ms(time.timestamp_ms)));
            let position = report.position.map(|(time, index)| (time.height, index)).unzip();
            (row.line_number, row.format_cells(), result, time, position)
        });
        write_rows(output, &list_report_columns(payment_column), rows)
    }

    /// Writes the rows that are held, or were or would be rejected, as a file that [`Self::parse`] reads.
    /// The file names the run, and gives each row its identity in it.
    pub fn write_rejected_rows(&self, result: &RunResult, output: impl Write) -> csv::Result<()> {
        self.write_rejections(
            |row_index| result.rows[row_index].get_outcome(),
            Some(result),
            output,
        )
    }

    /// Like [`Self::write_rejected_rows`], for rows that are in no named run.
    pub fn write_rejected_outcomes(
        &self,
        outcomes: &[Outcome],
        output: impl Write,
    ) -> csv::Result<()> {
        self.write_rejections(|row_index| outcomes.get(row_index).copied(), None, output)
    }

    fn write_rejections(
        &self,
        get_outcome: impl Fn(usize) -> Option<Outcome>,
        run: Option<&RunResult>,
        output: impl Write,
    ) -> csv::Result<()> {
        let origin = run.map(|run| {
            let start = TimelineHeight { height: run.start_height, timeline: run.start_timeline };
            format_cell(&format!("{}@{}/{start}", run.name, run.height))
        });
        let rows = self.payments.iter().enumerate().flat_map(|(payment_index, payment)| {
            payment.rows.clone().map(move |row_index| (payment_index, payment, row_index))
        });
        let rejections = rows.filter_map(|(payment_index, payment, row_index)| {
            let row = &self.rows[row_index];
            let is_held = run.is_some_and(|run| run.rows[row_index] == RowState::Held);
            let reason = match is_held {
                true => format!("{POSSIBLE_DUPLICATE}: {HELD_REASON}"),
                false => row.describe_rejection(get_outcome(row_index)?)?,
            };
            let mut id = match run {
                Some(run) => payment.format_id(row, run.keys[payment_index], is_held),
                None => row.id.as_deref().unwrap_or_default().to_owned(),
            };
            if row.may_have_truncated_id && payment.get_row_id(row_index).is_some() {
                id.push_str(TRUNCATED_ID_SUFFIX);
            }
            let id = format_cell(&id);
            Some((row.format_cells(), row.line_number, reason, id, &origin))
        });
        write_rows(output, &REJECTED_COLUMNS, rejections)
    }
}
