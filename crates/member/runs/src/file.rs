//! The payments CSV, and the file of rejected rows, which is one that names its run.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};

use silverbrook_api::{parse_reference_cell, parse_text_cell};
use silverbrook_table::{Row, Schema, parse_table_with_titles};
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{
    AccountId, Amount, Denial, Height, KeyDigest, Outcome, Reference, Timeline, TimelineHeight,
    Transfer, format_cell,
};

use crate::fingerprint::Fingerprint;
use crate::matching::Class;
use crate::payment::Payment;
use crate::total_row::{find_total_row, has_total_label};
use crate::{POSSIBLE_DUPLICATE, RunName};

const SCHEMA: Schema = Schema {
    required: &["from", "to", "amount"],
    optional: &["reference", "linked", "id"],
    generated: &["offset_ms", "source_line", "reason", "source_run"],
};

/// Follows an id that may be truncated in a file of rejected rows.
pub(crate) const TRUNCATED_ID_SUFFIX: &str = " (may be truncated)";

/// Has no two payments with one id. It has at least one row, unless it stands for a call without transfers.
#[derive(Default)]
pub struct PaymentFile {
    pub(crate) rows: Vec<PaymentRow>,
    pub(crate) payments: Vec<Payment>,
    /// Set for a file of rejected rows.
    pub(crate) origin: Option<Origin>,
    /// The height through which the history of `origin` is that of the last check's view.
    pub(crate) kept_height: AtomicU64,
    /// Whether every row's `reason` is that `--skip-paid` has held it.
    pub(crate) is_held: bool,
    /// Set if the rows are the transfers of one command.
    pub(crate) call_class: Option<Class>,
}

/// What the user expects of a file.
#[derive(Clone, Copy, Default)]
pub struct ControlTotals {
    pub amount: Option<u128>,
    pub row_count: Option<usize>,
}

/// `reference` replaces that of `transfer`.
#[derive(Clone, Debug)]
pub struct PaymentRow {
    pub line_number: usize,
    pub transfer: Transfer,
    pub reference: Reference,
    pub id: Option<Box<str>>,
    /// The file ends in `id` without a line ending, or has the rejected rows of such a file.
    pub(crate) may_have_truncated_id: bool,
}

/// The run that had not paid the rows of a file of rejected rows at `height`.
#[derive(Clone, PartialEq)]
pub(crate) struct Origin {
    /// `None` for a file of format version 2.
    pub run: Option<RunName>,
    pub height: Height,
    /// The rows were compared with the payments outside the run through this height. `height` is on its
    /// timeline, or a later one.
    checked: TimelineHeight,
}

/// How the rows so far have written a `linked` that is false.
#[derive(Default)]
struct LinkedSpellings {
    has_word: bool,
    has_empty_cell: bool,
}

impl PaymentFile {
    /// Fails unless the file has `totals`, the values of `--expect-total` and `--expect-rows`.
    pub fn parse(bytes: &[u8], totals: ControlTotals) -> Result<Self, String> {
        let file = Self::parse_rows(bytes, totals, usize::MAX)?;
        file.check_total(totals.amount, "--expect-total")?;
        file.check_row_count(totals.row_count, "--expect-rows").map(|()| file)
    }

    /// With either of `totals`, any line above the header is a title, and no row is a total row. With an
    /// expected amount, one such as
    /// `1,500` is read as a whole number, since any other reading has a lower sum. The caller confirms both
    /// with [`Self::check_total`] and [`Self::check_row_count`].
    pub fn parse_rows(
        bytes: &[u8],
        totals: ControlTotals,
        max_row_count: usize,
    ) -> Result<Self, String> {
        let (mut first_origin, mut report_row, mut is_held) = (None, None, true);
        let has_totals = totals.amount.is_some() || totals.row_count.is_some();
        let (mut total_labels, mut linked_spellings) = (Vec::new(), LinkedSpellings::default());
        let rows = parse_table_with_titles(bytes, SCHEMA, has_totals, |row| {
            is_held &= row.get_text("reason").starts_with(POSSIBLE_DUPLICATE);
            let origin = parse_origin(row)?;
            if *first_origin.get_or_insert_with(|| origin.clone()) != origin {
                return Err("`source_run` differs from that of the first row; submit the rows of \
                            each run, and any new rows, in a file of their own"
                    .to_owned());
            }
            if is_report_row(row) {
                report_row
                    .get_or_insert_with(|| (row.line_number, row.get_text("status").to_owned()));
            }
            if !has_totals {
                total_labels.push(has_total_label(row));
                linked_spellings.check_row(row)?;
            }
            parse_row(row, totals.amount.is_some())
        });
        if let Some((line_number, status)) = report_row {
            return Err(format!(
                "line {line_number}: `status` is {status:.24}, so this is a report, whose rows may be paid and \
                 have lost their ids; send the original file, or the file of --rejected or output=rejected"
            ));
        }
        let rows = rows.map_err(|error| error.to_string())?;
        if rows.len() > max_row_count {
            return Err(format!(
                "the file has {} rows, but the limit is {max_row_count}",
                rows.len()
            ));
        }
        let origin = first_origin.flatten();
        if !has_totals
            && origin.is_none()
            && let Some(row) = find_total_row(&rows, &total_labels)
        {
            return Err(format!(
                "line {}: `amount` is the sum of other rows, so this may be a total \
                 row; delete all such rows, or give the expected total or number of rows if it is a payment",
                row.line_number
            ));
        }
        Ok(Self { is_held, ..Self::new(rows, origin)? })
    }

    /// The error names `parameter` as the source of `expected`.
    pub fn check_total(&self, expected: Option<u128>, parameter: &str) -> Result<(), String> {
        let total = self.sum_amounts();
        expected.filter(|&expected| expected != total).map_or(Ok(()), |expected| {
            Err(format!("the amounts sum to {total}, but {parameter} is {expected}"))
        })
    }

    /// The error names `parameter` as the source of `expected`.
    pub fn check_row_count(&self, expected: Option<usize>, parameter: &str) -> Result<(), String> {
        let count = self.rows.len();
        expected.filter(|&expected| expected != count).map_or(Ok(()), |expected| {
            Err(format!("the file has {count} rows, but {parameter} is {expected}"))
        })
    }

    pub fn rows(&self) -> &[PaymentRow] {
        &self.rows
    }

    pub fn sum_amounts(&self) -> u128 {
        self.rows.iter().map(|row| u128::from(row.transfer.amount.0)).sum()
    }

    /// The run that rejected the rows of this file.
    pub fn get_source_run(&self) -> Option<&RunName> {
        self.origin.as_ref()?.run.as_ref()
    }

    /// The run that this file or `key` names. Held rows were never sent, so they may start another run.
    pub fn select_run(&mut self, key: Option<RunName>) -> Result<Option<RunName>, String> {
        match (self.get_source_run().cloned(), key) {
            (Some(run), Some(key)) if run != key && self.is_held => {
                self.origin = None;
                Ok(Some(key))
            }
            (Some(run), Some(key)) if run != key => Err(format!(
                "these are rejected rows of the run {run}, but --key is {key}; leave out --key"
            )),
            (run, key) => Ok(run.or(key)),
        }
    }

    pub(crate) fn new(rows: Vec<PaymentRow>, origin: Option<Origin>) -> Result<Self, String> {
        let last = rows.last().ok_or("no transfers below the header")?;
        if last.transfer.linked {
            let line_number = last.line_number;
            return Err(format!("line {line_number}: the last row is linked, but no row follows"));
        }
        let (mut payments, mut id_lines, mut start) = (Vec::new(), HashMap::new(), 0);
        for group in rows.split_inclusive(|row| !row.transfer.linked) {
            let (payment, line_number) = (Payment::new(start, group), group[0].line_number);
            if group.len() > MAX_REQUEST_OPERATIONS {
                return Err(format!(
                    "line {line_number}: a linked group has {} rows, but the limit is \
                     {MAX_REQUEST_OPERATIONS}",
                    group.len()
                ));
            }
            for (row, row_index) in group.iter().zip(start..) {
                let key =
                    (payment.get_row_id(row_index).map(|id| id.recorded.fingerprint)).or(payment
                        .id
                        .map(|id| Fingerprint::compute("generated row id", &id.key))
                        .filter(|_| !payment.has_row_ids()));
                // The rows of one linked group may share an id.
                if let Some((id, key)) = row.id.as_ref().zip(key)
                    && let other = *id_lines.entry(key).or_insert(row.line_number)
                    && other < line_number
                {
                    let line_number = row.line_number;
                    return Err(format!("line {line_number}: `id` is {id:?}, as on line {other}"));
                }
            }
            start += group.len();
            payments.push(payment);
        }
        Ok(Self { rows, payments, origin, ..Self::default() })
    }

    /// A digest of the contents of all payments, in any order. A file of rejected rows is only a part of its
    /// run, so it has no whole file's digest.
    pub(crate) fn compute_digest(&self) -> KeyDigest {
        let mut contents = Vec::from_iter(self.payments.iter().map(|payment| payment.contents));
        contents.sort_unstable();
        let domain = if self.origin.is_none() { "file contents" } else { "rejected contents" };
        KeyDigest::compute(domain, &contents)
    }

    pub(crate) fn get_rows(&self, payment: &Payment) -> &[PaymentRow] {
        &self.rows[payment.rows.clone()]
    }

    pub(crate) fn get_class(&self, payment: &Payment, row_index: usize) -> Class {
        let is_strict = payment.get_row_id(row_index).is_some_and(|id| id.recorded.is_strict);
        self.call_class.unwrap_or(if is_strict { Class::StrictRow } else { Class::Row })
    }

    /// The height through which an earlier command has compared `payment` with other payments.
    pub(crate) fn get_checked_height(&self, payment: &Payment) -> Height {
        let origin = self.origin.as_ref().filter(|_| payment.id.is_some_and(|id| id.is_unchanged));
        origin.and(self.get_origin_heights()).map_or(Height(0), |heights| heights.1)
    }

    /// The two heights of `origin`, without those that a restart has discarded.
    pub(crate) fn get_origin_heights(&self) -> Option<(Height, Height)> {
        let (origin, kept) =
            (self.origin.as_ref()?, Height(self.kept_height.load(Ordering::Relaxed)));
        Some((origin.height.min(kept), origin.checked.height.min(kept)))
    }

    /// Sets the timeline on which [`Self::get_origin_heights`] are. Until then they are 0.
    pub(crate) fn follow_timeline(&self, known: &Timeline) {
        let kept = self.origin.as_ref().and_then(|origin| {
            TimelineHeight { height: Height(u64::MAX), ..origin.checked }.find_kept_height(known)
        });
        self.kept_height.store(kept.unwrap_or_default().0, Ordering::Relaxed);
    }
}

impl PaymentRow {
    /// The cells of `from,to,amount,reference,linked`, which are read back exactly.
    pub fn format_cells(&self) -> (u32, u32, u64, String, bool) {
        let Transfer { from, to, amount, linked, .. } = self.transfer;
        let reference = match &self.reference {
            Reference::Number(0) => String::new(),
            reference => format_reference(reference),
        };
        (from.0, to.0, amount.0, reference, linked)
    }

    /// Such an id may only number the rows of each file.
    pub(crate) fn has_numeric_id(&self) -> bool {
        self.id.as_deref().is_some_and(|text| text.parse::<u64>().is_ok())
    }

    /// The status with its reason, or `None` if `outcome` is no rejection.
    pub fn describe_rejection(&self, outcome: Outcome) -> Option<String> {
        Some(format!("{}: {}", outcome.as_str(), explain_rejection(&self.transfer, outcome)?))
    }
}

impl LinkedSpellings {
    /// Fails if `row` lacks a value that all earlier rows have, so that the rest of its group may be lost.
    fn check_row(&mut self, row: &Row) -> Result<(), String> {
        let is_empty = row.get_text("linked").is_empty();
        if is_empty && row.is_unterminated("linked") && self.has_word && !self.has_empty_cell {
            return Err("the file ends before the value of `linked`, which every other row has, so it may be \
                        truncated; if the file is complete, add that value or a line ending"
                .to_owned());
        }
        self.has_empty_cell |= is_empty;
        self.has_word |= !is_empty && !row.parse_flag("linked")?;
        Ok(())
    }
}

/// `None` if `outcome` is no rejection of a transfer.
pub fn explain_rejection(
    &Transfer { from, to, amount, .. }: &Transfer,
    outcome: Outcome,
) -> Option<String> {
    Some(match outcome {
        Outcome::Invalid if amount == Amount(0) => "the amount is zero".to_owned(),
        Outcome::Invalid => format!("account {from} is both `from` and `to`"),
        Outcome::UnknownAccount => format!("account {from} or account {to} does not exist"),
        Outcome::NotOwner => format!("account {from} belongs to another member"),
        Outcome::InsufficientFunds => format!("account {from} holds less than {amount}"),
        Outcome::LinkedFailed => "another transfer of its linked group is rejected".to_owned(),
        Outcome::Denied(Denial::AccountLocked) => format!("account {from} is locked by a grant"),
        Outcome::Denied(Denial::NoGrant) => {
            format!("the signer has no live grant with this id on account {from}")
        }
        Outcome::Denied(Denial::RetiredAccount) => {
            format!(
                "a restart has retired the number of account {to}; ask the payee for its new account"
            )
        }
        Outcome::Denied(Denial::DepositsSuspended) => {
            format!("account {to} has a lock from a revoked key, so it takes no deposits")
        }
        Outcome::Applied
        | Outcome::Opened(_)
        | Outcome::QuotaExceeded
        | Outcome::Granted(_)
        | Outcome::Ended(_)
        | Outcome::Denied(
            Denial::GrantExists | Denial::GrantLimitExceeded | Denial::InvalidExpiry,
        ) => return None,
    })
}

/// A report that has lost columns is still recognized by a paid row.
fn is_report_row(row: &Row) -> bool {
    ["line", "status", "height", "index"].iter().all(|column| row.has_column(column))
        || row.get_text("status").eq_ignore_ascii_case(Outcome::Applied.as_str())
}

fn parse_row(row: &Row, has_control_total: bool) -> Result<PaymentRow, String> {
    // Each prefix of an account's id is another account, and no control total covers it.
    if let Some(column) = ["from", "to"].into_iter().find(|column| row.is_unterminated(column)) {
        return Err(format!(
            "the file ends in `{column}` without a line ending, so that account may be truncated; if \
             the file is complete, add a line ending"
        ));
    }
    let parse_amount =
        if has_control_total { Row::parse_grouped_number } else { Row::parse_number };
    let transfer = Transfer {
        from: AccountId(row.parse_number("from")?),
        to: AccountId(row.parse_number("to")?),
        amount: Amount(parse_amount(row, "amount")?),
        reference: 0,
        linked: row.parse_flag("linked")?,
    };
    let reference = parse_reference(row.get_text("reference"))?;
    let (line_number, text) = (row.line_number, parse_text_cell(row.get_text("id")));
    let marked_id = text.strip_suffix(TRUNCATED_ID_SUFFIX);
    let id = Some(marked_id.unwrap_or(&text)).filter(|id| !id.is_empty()).map(Box::from);
    let may_have_truncated_id = marked_id.is_some() || row.is_unterminated("id");
    Ok(PaymentRow { line_number, transfer, reference, id, may_have_truncated_id })
}

fn parse_origin(row: &Row) -> Result<Option<Origin>, String> {
    let text = parse_text_cell(row.get_text("source_run"));
    if text.is_empty() {
        let is_rejected_row = row.has_column("source_line");
        return Ok(is_rejected_row.then_some(Origin {
            run: None,
            height: Height(0),
            checked: TimelineHeight::default(),
        }));
    }
    let origin = text.rsplit_once('@').and_then(|(name, heights)| {
        // Format version 3 wrote no checked height.
        let (height, checked) = heights.split_once('/').unwrap_or((heights, "0"));
        let (height, checked) = (height.parse().ok()?, checked.parse().ok()?);
        Some(Origin { run: Some(name.parse().ok()?), height, checked })
    });
    origin.map(Some).ok_or(format!("`source_run` is {text:?}, expected NAME@HEIGHT/HEIGHT"))
}

/// A cell that [`parse_reference`] reads as `reference`. That takes a text formula if it resembles a number or has
/// spaces around it, unless a spreadsheet could split another formula off it.
fn format_reference(reference: &Reference) -> String {
    let text = reference.to_string();
    let cell = format_cell(&text);
    match cell != text || parse_reference(cell.trim()).as_ref() == Ok(reference) {
        true => cell,
        false => format!("=\"{}\"", text.replace('"', "\"\"")),
    }
}

/// Keeps the text, unless it is what a spreadsheet makes of a number.
fn parse_reference(cell: &str) -> Result<Reference, String> {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    if let Some((mantissa, exponent)) = cell.to_ascii_uppercase().split_once("E+")
        && is_digits(&mantissa.replacen(['.', ','], "", 1))
        && is_digits(exponent)
    {
        return Err(
            "`reference` is in exponent notation, which has lost digits; format the column as text"
                .to_owned(),
        );
    }
    match parse_reference_cell(cell) {
        text if text.is_empty() => Ok(Reference::default()),
        text => text.parse::<Reference>().map_err(|error| error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_file(text: &str, expected_total: Option<u128>) -> Result<Vec<PaymentRow>, String> {
        PaymentFile::parse(
            text.as_bytes(),
            ControlTotals { amount: expected_total, row_count: None },
        )
        .map(|file| file.rows)
    }

    #[test]
    fn control_total_settles_an_ambiguous_amount() {
        let text = "from;to;amount\n0;1;1.500\n0;1;7\n";
        assert!(parse_file(text, None).unwrap_err().contains("ambiguous"));
        assert_eq!(parse_file(text, Some(1507)).unwrap()[0].transfer.amount, Amount(1500));
        assert!(
            parse_file("from;to;amount\n0;1;1.000\n", Some(1)).unwrap_err().contains("sum to 1000")
        );
    }

    #[test]
    fn file_without_a_final_line_ending_is_refused_only_if_it_ends_in_an_account() {
        for (text, expected_column) in [
            ("amount,from,to\n5,0,31", Some("`to`")),
            ("to;amount;from\r\n3;5;0\r\n3;6;1", Some("`from`")),
            ("amount,from,to\n5,0,31\n", None),
            ("amount,from,to\r5,0,31\r", None),
            ("amount,from,to,\n5,0,31,", None),
            ("from,to,amount\n0,31,5", None),
            ("amount,from,to,reference\n5,0,31,A", None),
        ] {
            let error = parse_file(text, None).err();
            let column = error.as_ref().map(|it| it.split(' ').nth(6).unwrap());
            assert_eq!(column, expected_column, "{text:?}: {error:?}");
        }
    }

    #[test]
    fn file_that_ends_before_its_last_linked_value_needs_a_control_total() {
        let text = "from,to,amount,linked\n0,3,5,false\n0,4,7,";
        assert!(parse_file(text, None).unwrap_err().contains("before the value of `linked`"));
        assert!(parse_file(text, Some(12)).is_ok());
        for end in ["\n", "false"] {
            assert!(parse_file(&format!("{text}{end}"), None).is_ok(), "{end:?}");
        }
    }

    #[test]
    fn file_that_leaves_a_false_linked_empty_needs_no_line_ending() {
        for rows in ["0,4,7,", "0,3,5,\n0,4,7,", "0,3,5,true\n0,4,7,", "0,2,1,no\n0,3,5,\n0,4,7,"] {
            let result = parse_file(&format!("from,to,amount,linked\n{rows}"), None);
            assert_eq!(result.map(|it| it.len()), Ok(rows.lines().count()), "{rows}");
        }
    }

    #[test]
    fn sum_of_adjacent_rows_is_refused_anywhere_if_it_has_a_total_label_or_lacks_a_reference() {
        for (rows, expected_line) in [
            ("0,3,5,Rent,\n0,3,5,TOTAL:,", Some(3)),
            ("0,3,5,Rent,\n0,3,5,,", Some(3)),
            ("0,3,5,,Acme\n0,3,5,,Gesamtergebnis", Some(3)),
            ("0,3,5,A,\n0,3,5,A Total,\n1,4,7,B,\n1,4,7,B Total,\n1,7,12,Grand Total,", Some(3)),
            ("0,9,1,A,\n0,3,5,B,\n1,4,7,C,\n1,7,12,,\n0,5,9,D,", Some(5)),
            ("1,7,12,Sub-total,\n0,3,5,A,\n1,4,7,B,\n0,5,9,C,", Some(2)),
            ("0,3,5,A,\n0,4,7,B,\n0,4,12,Total,", Some(4)),
            ("0,3,5,January,\n0,3,5,February,", None),
            ("0,3,5,Total 17,\n0,3,5,Total 18,", None),
            ("0,3,5,A,\n0,4,5,Lump sum,", None),
            ("0,3,5,A,\n0,3,5,Totalling,", None),
            ("0,3,5,A,\n0,3,5,,\n0,4,9,,", None),
            ("0,3,5,A,\n0,3,5,,\n0,4,9,B,", None),
            ("0,3,5,,\n0,3,5,A,", None),
            ("0,1,1,Ann,\n0,2,2,Bo,\n0,3,3,Cy,\n0,4,4,Di,", None),
        ] {
            let text = format!("from,to,amount,reference,name\n{rows}\n");
            let error = parse_file(&text, None).err();
            let expected = expected_line.map(|number| format!("line {number}"));
            assert_eq!(
                error.as_ref().and_then(|it| it.split(':').next()),
                expected.as_deref(),
                "{rows}"
            );
            let totals = ControlTotals { amount: None, row_count: Some(rows.lines().count()) };
            assert!(PaymentFile::parse(text.as_bytes(), totals).is_ok(), "{rows}");
        }
        let text = "from,to,amount,id\n0,3,5,rent_1\n0,3,5,\n";
        assert!(parse_file(text, None).unwrap_err().contains("total row"));
    }

    #[test]
    fn row_with_the_sums_of_the_others_is_refused_unless_it_is_shown_to_be_a_payment() {
        for (rows, is_refused) in [
            ("0,3,5,\n1,4,7,\n1,7,12,", true),
            ("1,7,12,Total 2027-02\n0,3,5,INV-1\n1,4,7,INV-2", true),
            ("0,3,5,17\n1,4,7,18\n1,7,12,35", true),
            ("0,3,5,INV-1\n1,4,7,INV-2\n1,7,12,INV-3", false),
            ("0,3,5,\n1,4,7,\n0,7,12,", false),
            ("0,3,5,\n0,3,5,", false),
            ("0,1,1,\n0,2,2,\n0,3,3,\n0,4,4,", false),
            ("0,1,2,\n0,1,2,\n0,2,4,\n0,3,4,\n0,3,4,\n0,5,8,", true),
            ("0,3,8,\n0,3,8,\n0,1,2,\n0,1,2,\n0,2,4,", true),
            ("0,1,1,\n0,2,2,\n0,3,3,\n0,4,4,\n0,5,5,", false),
            ("0,1,2,A\n0,2,6,B\n0,3,8,Total\n0,3,8,Total", true),
            ("0,1,1,A\n0,2,2,B\n0,3,3,Sum\n0,5,5,C\n0,5,5,Sum\n0,8,8,Total", true),
        ] {
            let text = format!("from,to,amount,reference\n{rows}\n");
            let error = parse_file(&text, None).err();
            assert_eq!(error.is_some_and(|it| it.contains("total row")), is_refused, "{rows}");
            assert!(!is_refused || parse_file(&text, Some(24)).is_ok(), "{rows}");
        }
    }

    #[test]
    fn report_is_refused_whatever_its_statuses() {
        let header = crate::list_report_columns("paid_now").join(",");
        for text in [
            format!("{header}\n2,0,1,5,A,false,unknown,,false,,,\n"),
            format!("{header}\n2,0,1,5,A,false,possible_duplicate,,false,,,\n"),
            "from,to,amount,status\n0,1,5,open\n0,1,6,applied\n".to_owned(),
        ] {
            assert!(parse_file(&text, None).unwrap_err().contains("is a report"), "{text}");
        }
        assert!(parse_file("from,to,amount,status\n0,1,5,open\n", None).is_ok());
    }

    #[test]
    fn text_formula_is_read_as_its_text() {
        let rows = parse_file("from,to,amount,reference\n0,1,5,=\"0004711\"\n", None).unwrap();
        assert_eq!(rows[0].reference.to_string(), "0004711");
    }

    #[test]
    fn repeated_id_and_mixed_runs_are_refused() {
        for (text, expected) in [
            ("from,to,amount,id\n0,1,5,a\n0,2,6,A\n", "line 3: `id` is \"A\", as on line 2"),
            ("from,to,amount,source_run\n0,1,5,a@1\n0,2,6,b@1\n", "line 3: `source_run` differs"),
            ("from,to,amount,source_run\n0,1,5,a@1\n0,2,6,\n", "line 3: `source_run` differs"),
        ] {
            assert!(parse_file(text, None).unwrap_err().starts_with(expected), "{text}");
        }
    }
}
