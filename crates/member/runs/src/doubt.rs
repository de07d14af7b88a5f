//! The refusal of a command that may be a retry or a new payment, with the flags for each meaning.

use std::collections::HashSet;
use std::fmt;

use itertools::Itertools;
use silverbrook_types::{Call, Operation, Outcome, Reference};

use crate::check::NameUse;
use crate::error::Result;
use crate::matching::{Class, Match, Rule};
use crate::payment::Payment;
use crate::plan::{SavedGroup, compute_group_contents};
use crate::record::{SavedTransfer, Source};
use crate::{Index, Intent, LedgerTime, PaymentFile, RunName, RunSummary, SavedCall};

/// In the flags of a [`Choice`], this stands for a name that the user has not used before.
pub const NEW_NAME: &str = "NEW-NAME";
const PRUNING_FLAG: &str = "--ignore-pruned-keys";
const CHANGED_ID_ADVICE: &str = "a paid row is in this file under another id. A new name would pay it again: \
    first delete the paid rows from the file";
pub const TRUNCATED_ID_ADVICE: &str = "this file or an earlier one ends in `id` without a line ending, so its \
    last id may be truncated. End each complete file with a line ending";
pub(crate) const MAX_LISTED_ROWS: usize = 20;
const MAX_LISTED_RUNS: usize = 5;

#[derive(Debug, thiserror::Error)]
pub struct Doubt {
    cause: String,
    pub(crate) details: Vec<String>,
    pub choices: Vec<Choice>,
    /// The payment's name or key has paid in another way.
    pub is_used_name: bool,
}

#[derive(Debug)]
pub struct Choice {
    pub meaning: Meaning,
    /// They replace the command's `--key`, `--repeat` and `--skip-paid`.
    pub flags: String,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Meaning {
    /// The file is that of this run.
    Retry(RunName),
    /// The file is that of an older run, whose rows have recurred since.
    OtherRetry,
    /// The file is of rejected rows, and the rest of its run has changed since.
    StaleRejectedRows,
    /// The rest of a pruned run is due.
    PrunedRemainder,
    /// No pruned payment is a row of the file.
    UnprunedRows,
    UnprunedCall,
    /// No row of the file is paid.
    NewRun,
    /// The file belongs to its run, and repeats no payment outside it.
    NewRows,
    /// The rows that match a payment are left out.
    PaidRows,
    /// The same, for a file whose paid rows have changed.
    ChangedRun,
    PaidCall,
    /// The same, for a call whose key the user chose.
    PaidKeyedCall,
    NewCall,
}

/// Describes the doubts about one file.
pub(crate) struct DoubtBuilder<'a> {
    pub index: &'a Index,
    pub file: &'a PaymentFile,
    pub intent: &'a Intent,
    pub run: &'a RunSummary,
}

impl Doubt {
    /// An equal command was applied as `earlier`, under the generated `key`, and may have been interrupted.
    pub fn from_unreported_call(
        index: &Index,
        earlier: &SavedCall,
        call: &Call,
        key: Option<[u8; 16]>,
    ) -> Self {
        let transfers = call.operations.iter().filter_map(Operation::get_debit);
        let amount: u128 = transfers.map(|transfer| u128::from(transfer.amount.0)).sum();
        let effect = match earlier.outcomes[..] {
            [Outcome::Opened(account)] => format!("and opened account {account}"),
            _ => format!("with an amount of {amount}"),
        };
        let cause = format!(
            "an equal command was applied on {} at height {}, {effect}. It was interrupted, or ran on \
             another host. If this is a retry of it, it is paid",
            format_timestamp(index, earlier.time.timestamp_ms),
            earlier.time.height
        );
        let mut doubt = Self::new(cause);
        if let Some(key) = key {
            doubt.add_choice(Meaning::PaidCall, format!("--key={}", uuid::Uuid::from_bytes(key)));
        }
        doubt.add_new_name_choice(Meaning::NewCall);
        doubt
    }

    pub(crate) fn from_pruned_attempt(index: &Index, attempt: LedgerTime) -> Self {
        let cause = format!(
            "an equal command was interrupted after {}, and the validators have pruned that \
             history. Check in an archive whether it was applied",
            format_timestamp(index, attempt.timestamp_ms)
        );
        let mut doubt = Self::new(cause);
        doubt.add_new_name_choice(Meaning::NewCall);
        doubt
    }

    pub(crate) fn from_matching_call(index: &Index, matches: &[Match]) -> Result<Self> {
        let mut doubt = Self::new("this transfer resembles an earlier payment".to_owned());
        doubt.add_matches(index, matches, |_| "it".to_owned())?;
        doubt.add_new_name_choice(Meaning::NewCall);
        Ok(doubt)
    }

    pub(crate) fn from_name_use(index: &Index, name_use: &NameUse) -> Self {
        let doubt = Self::new(match name_use {
            NameUse::Call(saved) => format!(
                "this name is the key of a command or a gateway's call, which was paid on {} at height {}. \
                 Repeat that call to get its result, or give a new payment a new name",
                format_timestamp(index, saved.time.timestamp_ms),
                saved.time.height
            ),
            NameUse::Run(run) => format!(
                "this key names a run: {}. Repeat that `submit` to get its result, or give a new payment \
                 a new key",
                describe_run(index, run)
            ),
            NameUse::Release1Run => "release 1 began this run, and only its journal shows which rows it \
                paid. Repeat the command on the host that has the journal, or give a copy as --journal"
                .to_owned(),
        });
        Self { is_used_name: true, ..doubt }
    }

    pub(crate) fn from_unchecked_call(index: &Index, gap: LedgerTime) -> Self {
        let mut doubt = Self::from_gap(index, gap);
        doubt.add_choice(Meaning::UnprunedCall, PRUNING_FLAG.to_owned());
        doubt
    }

    fn from_gap(index: &Index, gap: LedgerTime) -> Self {
        Self::new(format!(
            "the validators pruned this member's payments up to {} before this host read them, so \
             this may repeat one. Start the member's own validator, which keeps them for good, \
             or refill it with `history refill`, and repeat this command",
            format_timestamp(index, gap.timestamp_ms)
        ))
    }

    fn new(cause: String) -> Self {
        Self { cause, details: Vec::new(), choices: Vec::new(), is_used_name: false }
    }

    fn add_choice(&mut self, meaning: Meaning, flags: String) {
        self.choices.push(Choice { meaning, flags });
    }

    fn add_new_name_choice(&mut self, meaning: Meaning) {
        self.add_choice(meaning, format!("--key={NEW_NAME} --repeat"));
    }

    fn add_pruned_choice(&mut self, meaning: Meaning) {
        self.add_choice(meaning, format!("--key={NEW_NAME} --repeat {PRUNING_FLAG}"));
    }

    /// Never adds `--repeat`, which would hide a payment that was made since the run began.
    fn add_run_choice(&mut self, meaning: Meaning, run: &RunSummary) {
        self.add_choice(meaning, format_flags(Some(&run.name), false, false));
    }

    /// Lists the first rows and their runs, and returns those runs.
    fn add_matches(
        &mut self,
        index: &Index,
        matches: &[Match],
        describe_row: impl Fn(usize) -> String,
    ) -> Result<Vec<RunSummary>> {
        let lines = matches.iter().map(|Match { row_index, rule, saved }| {
            let fields = match rule {
                Rule::Id => "id",
                Rule::IdSpelling => "letters and numbers of the id",
                Rule::Reference | Rule::Release1Reference => "payee and reference",
                Rule::Amount => "payee and amount",
                Rule::TruncatedId if saved.get_reference() == Reference::default() => {
                    "payee and amount"
                }
                Rule::TruncatedId => "payee and reference",
            };
            let (row, payment) = (describe_row(*row_index), describe_transfer(index, saved)?);
            Ok(format!("{row} has the {fields} of a payment of {payment}"))
        });
        self.add_details(lines, matches.len())?;
        // An equal amount is the weakest evidence that a run is that of the file.
        let rules = matches.iter().filter_map(|found| Some((found.saved.get_run()?, found.rule)));
        let ids = rules.into_group_map().into_iter().sorted_by_cached_key(|(id, rules)| {
            (rules.iter().filter(|&&rule| rule != Rule::Amount).count(), rules.len(), id.0)
        });
        let runs =
            ids.rev().take(MAX_LISTED_RUNS).map(|(id, _)| index.read_run(id).map(|it| it.summary));
        let runs: Vec<_> = runs.try_collect()?;
        self.details.extend(runs.iter().map(|run| describe_run(index, run)));
        Ok(runs)
    }

    fn add_details(
        &mut self,
        lines: impl Iterator<Item = Result<String>>,
        line_count: usize,
    ) -> Result<()> {
        lines.take(MAX_LISTED_ROWS).process_results(|lines| self.details.extend(lines))?;
        if line_count > MAX_LISTED_ROWS {
            self.details.push(format!("and {} more", line_count - MAX_LISTED_ROWS));
        }
        Ok(())
    }
}

impl DoubtBuilder<'_> {
    pub fn describe_pruned_run(&self) -> Doubt {
        let mut doubt = Doubt::new(format!(
            "{}. The validators pruned those rows before this host read them",
            describe_run(self.index, self.run)
        ));
        doubt.add_pruned_choice(Meaning::PrunedRemainder);
        doubt.add_pruned_choice(Meaning::NewRun);
        doubt
    }

    pub fn describe_discarded_rejections(&self, row_indexes: &[usize]) -> Result<Doubt> {
        let mut doubt = Doubt::new(format!(
            "{} of {} rows were rejected in heights that a restart has discarded, and may have been paid in \
             another way since",
            row_indexes.len(),
            self.file.rows.len()
        ));
        doubt.add_details(
            row_indexes.iter().map(|&index| Ok(self.describe_row(index))),
            row_indexes.len(),
        )?;
        let advice = "delete them, and repeat the command. Pay any that is still unpaid after all other repeats, \
                      in a file without `source_run` and with a new --key";
        doubt.details.push(advice.to_owned());
        Ok(doubt)
    }

    pub fn describe_gap(&self, gap: LedgerTime) -> Doubt {
        let mut doubt = Doubt::from_gap(self.index, gap);
        let Intent { name, is_repeat, skips_paid, .. } = self.intent;
        let flags = format_flags(name.as_ref(), *is_repeat, *skips_paid) + " " + PRUNING_FLAG;
        doubt.add_choice(Meaning::UnprunedRows, flags.trim_start().to_owned());
        doubt.add_pruned_choice(Meaning::PrunedRemainder);
        doubt
    }

    /// A repeat without a name may be the retry of the last one, unless this host saw that
    /// finish before the ledger's time `start_ms`.
    pub fn check_repeat_is_reported(&self, matches: &[Match], start_ms: u64) -> Result<()> {
        for id in matches.iter().filter_map(|found| found.saved.get_run()).unique() {
            let run = self.index.read_run(id)?.summary;
            if run.is_repeat
                && run.name.text.is_none()
                && (run.last_timestamp_ms > start_ms || !self.index.is_reported(&run.name.id.0)?)
            {
                let mut doubt = Doubt::new(format!(
                    "{}. It was a --repeat of these rows that did not finish, or ran on another host",
                    describe_run(self.index, &run)
                ));
                doubt.add_run_choice(Meaning::Retry(run.name.clone()), &run);
                doubt.add_new_name_choice(Meaning::NewRun);
                return Err(doubt.into());
            }
        }
        Ok(())
    }

    pub fn describe_missing_rows(
        &self,
        missing: &[SavedGroup],
        unpaid: &[&Payment],
    ) -> Result<Doubt> {
        // Two strict ids are two payments, so --skip-paid would pay such a row again.
        let is_strict =
            |payment: &&&Payment| payment.iterate_row_ids().any(|id| id.recorded.is_strict);
        let contents: HashSet<_> = unpaid.iter().filter(is_strict).map(|it| it.contents).collect();
        let has_changed_id = missing.iter().any(|group| {
            group.iter().any(|saved| saved.get_class() == Class::StrictRow)
                && contents.contains(&compute_group_contents(group))
        });
        let missing = missing.iter().copied().flatten().collect_vec();
        let mut doubt = Doubt::new(format!(
            "{}. {} of them are changed or missing in this file",
            describe_run(self.index, self.run),
            missing.len()
        ));
        let lines = missing.iter().map(|saved| describe_transfer(self.index, saved));
        doubt.add_details(lines, missing.len())?;
        if self.file.origin.is_some() {
            doubt.add_run_choice(Meaning::StaleRejectedRows, self.run);
        } else {
            if has_changed_id {
                doubt.details.push(CHANGED_ID_ADVICE.to_owned());
            } else {
                doubt.add_choice(Meaning::ChangedRun, format!("--key={NEW_NAME} --skip-paid"));
            }
            doubt.add_new_name_choice(Meaning::NewRun);
        }
        Ok(doubt)
    }

    pub fn describe_matches(&self, matches: &[Match]) -> Result<Doubt> {
        let (count, name) = (matches.len(), self.intent.name.as_ref());
        let mut doubt = Doubt::new(format!(
            "{count} of {} rows resemble earlier payments",
            self.file.rows.len()
        ));
        let runs = doubt.add_matches(self.index, matches, |index| self.describe_row(index))?;
        if matches.iter().any(|found| found.rule == Rule::TruncatedId) {
            doubt.details.push(TRUNCATED_ID_ADVICE.to_owned());
        }
        if !runs.is_empty() && self.run.row_count == 0 && self.file.origin.is_none() {
            runs.iter().for_each(|run| doubt.add_run_choice(Meaning::Retry(run.name.clone()), run));
            doubt.add_choice(Meaning::OtherRetry, "--key=ITS-NAME".to_owned());
        }
        doubt.add_choice(Meaning::PaidRows, format_flags(name, self.intent.is_repeat, true));
        if matches.iter().any(|found| found.rule.compares_ids()) {
            doubt.details.push("no flag pays an id twice: give a new payment a new id".to_owned());
        } else if name.is_some() {
            doubt.add_choice(Meaning::NewRows, format_flags(name, true, false));
        } else {
            doubt.add_new_name_choice(Meaning::NewRows);
        }
        Ok(doubt)
    }

    fn describe_row(&self, row_index: usize) -> String {
        let row = &self.file.rows[row_index];
        format!("line {} (amount {})", row.line_number, row.transfer.amount)
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}.", self.cause)?;
        self.details.iter().try_for_each(|line| write!(formatter, "\n  {line}"))?;
        self.choices
            .iter()
            .try_for_each(|Choice { meaning, flags }| write!(formatter, "\n{meaning}: {flags}"))
    }
}

impl fmt::Display for Meaning {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Retry(name) => {
                return write!(formatter, "To retry or correct the run {name}, give");
            }
            Self::PaidRows => "To leave those rows out, list them in --rejected and pay the others, give",
            Self::ChangedRun => "Submit the unchanged file. Or, to pay only the rows that match no payment, give",
            Self::OtherRetry => "To retry another run, which `silverbrook runs` lists, give",
            Self::StaleRejectedRows => "To finish the run, submit its whole corrected file with",
            Self::PrunedRemainder => {
                "If some rows are paid, copy the rows that an archive shows as unpaid to a new file, and give"
            }
            Self::UnprunedRows => "If none of its rows was paid by then, give",
            Self::UnprunedCall => "If it was not paid by then, add",
            Self::NewRun => "To pay all rows as a new run, give",
            Self::NewRows => "If they are new payments, give",
            Self::PaidCall => "If this is a retry of it, give",
            Self::PaidKeyedCall => "If this is a retry of it, give the key that it was given",
            Self::NewCall => "If this is a new one, give",
        })
    }
}

/// The flags of `submit` that say what a file is, quoted for a shell.
pub fn format_flags(name: Option<&RunName>, is_repeat: bool, skips_paid: bool) -> String {
    let key = name.map(|name| format_key_flag(&name.to_string()));
    let flags =
        [key.as_deref(), is_repeat.then_some("--repeat"), skips_paid.then_some("--skip-paid")];
    flags.into_iter().flatten().join(" ")
}

pub fn format_key_flag(key: &str) -> String {
    format!("--key={}", shlex::try_quote(key).unwrap_or_default())
}

/// RFC 3339, in UTC.
pub fn format_time(unix_ms: u64) -> String {
    let time = jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default();
    format!("{time:.3}")
}

fn format_timestamp(index: &Index, timestamp_ms: u64) -> String {
    format_time(index.convert_timestamp_ms(timestamp_ms))
}

fn describe_run(index: &Index, run: &RunSummary) -> String {
    let RunSummary { name, row_count, amount, last_timestamp_ms, .. } = run;
    let time = format_timestamp(index, *last_timestamp_ms);
    format!("the run {name} paid {row_count} rows with a total of {amount}, the last on {time}")
}

pub(crate) fn describe_transfer(index: &Index, saved: &SavedTransfer) -> Result<String> {
    let source = match saved.source {
        Source::Run(id) => format!("the run {}", index.read_run(id)?.summary.name),
        Source::Command => "`transfer`".to_owned(),
        Source::KeylessProgram => "a command or program without a key".to_owned(),
        Source::Release1 => "release 1".to_owned(),
        Source::Program => "`transfer`, a gateway or another program".to_owned(),
        Source::KeyedCommand => "`transfer --key`".to_owned(),
        Source::Debit => "another member's debit under a grant".to_owned(),
        Source::GatewayFile => "a gateway's file".to_owned(),
    };
    let reference = match saved.get_reference() {
        Reference::Number(0) => String::new(),
        reference => format!(" for {:?}", reference.to_string()),
    };
    let (transfer, time) = (saved.transfer, format_timestamp(index, saved.time.timestamp_ms));
    Ok(format!(
        "{} from account {} to account {}{reference}, paid on {time} by {source}",
        transfer.amount, transfer.from, transfer.to
    ))
}
