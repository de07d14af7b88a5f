//! Decides whether payments may be sent. `submit`, `transfer`, `open-account`, `grant` and the gateway's files
//! all ask [`PaymentCheck::check_payments`].
//!
//! A check reads one snapshot of the index, on one timeline, and the payments of programs through the same
//! height. It refuses if a rule that applies needs history that these lack:
//!
//! | Rule | Needs | Waived by |
//! | --- | --- | --- |
//! | A name or key is not that of another way to pay | Checked payments since it can exist; for a repeat, the keys of the programs that have paid a row | Nothing |
//! | 1: the id | All checked payments | Nothing |
//! | 2: the payee and reference | All payments, through a confirmed height | `is_repeat` |
//! | 3: the payee and amount | For a command, the checked payments of 65 days; for a file, as rule 2 | `is_repeat` |
//!
//! Only `earliest_payment_ms` waives missing history. The payment lock makes the ledger refuse a request whose
//! check has missed a checked payment. A program takes no lock, so its payments need the confirmed height.

use std::cell::LazyCell;
use std::collections::HashSet;
use std::ops::ControlFlow;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_submitter::IdempotencyKey;
use silverbrook_types::{Height, Lane, Timeline, Transfer};

use crate::call::{has_reference, parse_generated_key};
use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::index::{IndexVersion, Progress};
use crate::matching::{Class, Match, Matcher, compute_amount_start_ms};
use crate::name::{compute_name_key, list_run_names, list_spellings};
use crate::payment::Payment;
use crate::programs::ProgramPayments;
use crate::record::{SavedTransfer, Source};
use crate::{
    Index, Ledger, LedgerTime, PaymentFile, PaymentRow, RunName, RunSummary, SavedCall, Turn,
};

/// A UUIDv7 may be this much later than its first use, because its host's clock was ahead.
const MAX_KEY_LEAD_MS: u64 = 86_400_000;

/// What the user asserts about the payments.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waivers {
    /// They differ from every earlier payment that has another id, or none.
    pub is_repeat: bool,
    /// None was paid before this Unix time, so pruned history before it is irrelevant.
    pub earliest_payment_ms: u64,
}

/// Under what the ledger would record the payments.
#[derive(Clone, Copy)]
pub(crate) enum Identity<'a> {
    /// `is_new` is set if this command has generated the name.
    Run { name: &'a RunName, is_new: bool },
    /// The lane `keys` does not have it, or its saved result decides instead.
    Key(&'a IdempotencyKey),
}

pub(crate) enum Verdict {
    /// Only these rows match earlier payments. Without any, all may be sent.
    Compared(Vec<Match>),
    UsedName(NameUse),
    /// The history through this time is missing, and may hold a match. With the matches in the rest.
    Uncovered(LedgerTime, Vec<Match>),
}

/// The payment that has a run's name as its key, or the reverse.
pub(crate) enum NameUse {
    Call(SavedCall),
    Run(RunSummary),
    /// Release 1 began the run, and only its journal shows which payments are rows of it.
    Release1Run,
}

/// Compares the rows of one file or call with a view of the member's payments.
pub(crate) struct PaymentCheck<'a> {
    file: &'a PaymentFile,
    waivers: Waivers,
    /// The view ends here.
    pub time: LedgerTime,
    /// That of `time`.
    pub timeline: Timeline,
    /// `None` before the first update.
    version: Option<IndexVersion>,
    pub programs: ProgramPayments<'a>,
    /// Whether the client's verified height includes every payment that was saved before the caller's began.
    pub is_confirmed: bool,
    /// Leaves out the payments of programs, and so needs no quorum, until a row turns out to be unpaid.
    pub expects_paid_rows: bool,
    /// The gap of [`find_program_call`].
    pub program_key_gap: Option<LedgerTime>,
}

impl<'a> PaymentCheck<'a> {
    /// Only the transfers that `is_visible` accepts can match.
    pub fn new(
        file: &'a PaymentFile,
        is_visible: &'a dyn Fn(&Transfer) -> bool,
        waivers: Waivers,
    ) -> Self {
        Self {
            file,
            waivers,
            time: LedgerTime::default(),
            timeline: Timeline::default(),
            version: None,
            programs: ProgramPayments::new(file, is_visible),
            is_confirmed: false,
            expects_paid_rows: false,
            program_key_gap: None,
        }
    }

    /// Waits for `turn`, and extends the view to the latest height. Returns whether it was built anew, or has
    /// gained a program's payment that may match.
    pub async fn update_view(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        turn: &mut Turn,
    ) -> Result<bool> {
        let searches_programs = self.is_compared_with_programs() && !self.expects_paid_rows;
        let mut has_changed = self.version.is_none();
        if searches_programs
            && self.programs.height == Height(0)
            && self.programs.is_compared_by_amount()
        {
            index.retry_migrated_heights(ledger).await?;
        }
        loop {
            if searches_programs && !self.is_confirmed {
                ledger.confirm_height().await?;
                self.is_confirmed = true;
            }
            let (time, version) = turn.wait_for_lock(ledger, index, self.version.is_none()).await?;
            (self.time, self.timeline) = (time, ledger.get_timeline());
            self.file.follow_timeline(&self.timeline);
            match self.version.replace(version) {
                Some(previous) if previous == version => {}
                Some(_) => {
                    self.programs.clear_payments();
                    (self.is_confirmed, has_changed) = (false, true);
                    continue;
                }
                None => {
                    // Until a time repair, the ledger's time may be far ahead of this host's.
                    let now_ms = time.timestamp_ms.min(ledger.get_time_ms());
                    self.programs.amount_start_ms =
                        compute_amount_start_ms(&ledger.get_clock(), now_ms);
                }
            }
            if searches_programs {
                has_changed |= self.programs.read_new_payments(ledger, index, time.height).await?;
            }
            if ledger.get_epoch() == version.epoch {
                return Ok(has_changed);
            }
        }
    }

    /// Gives `read` one snapshot of the view. `None` if another command has deleted heights from the index since
    /// the last update.
    pub fn read_view<T>(
        &self,
        index: &Index,
        read: impl FnOnce() -> Result<T>,
    ) -> Result<Option<T>> {
        self.version.map_or(Ok(None), |version| index.read_version(version, read))
    }

    /// For `payments` of the file, which `identity` has not paid. `None` if the view must be updated first.
    pub fn check_payments(
        &self,
        index: &Index,
        identity: Identity,
        payments: &[&Payment],
    ) -> Result<Option<Verdict>> {
        if self.expects_paid_rows {
            return Ok(None);
        }
        let run = if let Identity::Run { name, .. } = identity { Some(name.id) } else { None };
        let is_included = &|saved: &SavedTransfer| {
            (run.is_none() || saved.get_run() != run) && self.programs.is_comparable(saved)
        };
        self.read_view(index, || {
            if let Some(name_use) = self.find_name_use(index, identity, payments)? {
                return Ok(Verdict::UsedName(name_use));
            }
            let matches = self.create_matcher(index, is_included).find_matches(payments)?;
            Ok(match self.find_gap(index, identity, payments)? {
                Some(gap) => Verdict::Uncovered(gap, matches),
                None => Verdict::Compared(matches),
            })
        })
    }

    pub fn create_matcher<'b>(
        &'b self,
        index: &'b Index,
        is_included: &'b dyn Fn(&SavedTransfer) -> bool,
    ) -> Matcher<'b> {
        Matcher {
            file: self.file,
            index: Some(index),
            others: &self.programs.found,
            is_included,
            is_repeat: self.waivers.is_repeat,
            amount_start_ms: self.programs.amount_start_ms,
        }
    }

    /// A command without a reference matches only rows, which the index has.
    fn is_compared_with_programs(&self) -> bool {
        !self.waivers.is_repeat && (self.file.call_class.is_none() || has_reference(self.file))
    }

    fn find_name_use(
        &self,
        index: &Index,
        identity: Identity,
        payments: &[&Payment],
    ) -> Result<Option<NameUse>> {
        let key = match identity {
            Identity::Run { is_new: true, .. } => None,
            Identity::Run { name, .. } => {
                let summary = index.read_run(name.id)?.summary;
                if self.may_be_release_1_run(index, name, &summary, payments)? {
                    return Ok(Some(NameUse::Release1Run));
                }
                // An earlier release has let a run and a key share a name, and that run may go on.
                if summary.row_count > 0 {
                    return Ok(None);
                } else if let Some(saved) = index.find_named_call(name)? {
                    return Ok(Some(NameUse::Call(saved)));
                }
                // Another spelling of the name may be another run.
                name.to_key()
            }
            Identity::Key(key) => Some(key.clone()),
        };
        Ok(key.map(|key| find_named_run(index, &key)).transpose()?.flatten().map(NameUse::Run))
    }

    fn may_be_release_1_run(
        &self,
        index: &Index,
        name: &RunName,
        summary: &RunSummary,
        payments: &[&Payment],
    ) -> Result<bool> {
        // A file of rejected rows holds none of the rows that were paid before it was written.
        if name.text.is_some() || name.id.is_generated() || self.file.get_source_run().is_some() {
            return Ok(false);
        }
        // A run that has paid rows since release 1 goes on as it began.
        let is_unchecked = summary.row_count == 0 || self.waivers.is_repeat && !summary.is_repeat;
        let rows = payments.iter().flat_map(|payment| self.file.get_rows(payment));
        let get_fields = |transfer: &Transfer| (transfer.from, transfer.to, transfer.amount);
        let rows: HashSet<_> = rows.map(|row| get_fields(&row.transfer)).collect();
        index.lacks_release_1_journal(name.id, |saved| {
            is_unchecked && rows.contains(&get_fields(&saved.transfer))
        })
    }

    /// An upgraded index may have a call's transfers without its key. That key matters only if one of them is a row
    /// of `payments`, and no two ids tell whether it is.
    fn find_name_gap(
        &self,
        index: &Index,
        payments: &[&Payment],
        calls_start_ms: u64,
    ) -> Result<Option<LedgerTime>> {
        if calls_start_ms == u64::MAX {
            return Ok(None);
        }
        let rows = LazyCell::new(|| {
            let rows = payments.iter().flat_map(|payment| self.file.get_rows(payment));
            rows.into_group_map_by(|row| Fingerprint::from_amount(&row.transfer))
        });
        index.find_name_gap(|saved| {
            let mut rows =
                rows.get(&Fingerprint::from_amount(&saved.transfer)).into_iter().flatten();
            rows.any(|row| saved.is_identical(row) && (row.id.is_none() || saved.id_kind.is_none()))
        })
    }

    /// The end of the missing history that a rule needs.
    fn find_gap(
        &self,
        index: &Index,
        identity: Identity,
        payments: &[&Payment],
    ) -> Result<Option<LedgerTime>> {
        let rules_start_ms =
            if self.is_compared_with_programs() || payments.iter().any(|it| it.has_row_ids()) {
                0
            } else if self.waivers.is_repeat || payments.is_empty() {
                u64::MAX
            } else {
                self.programs.amount_start_ms
            };
        let get_start_ms = |key: Option<&IdempotencyKey>| {
            key.map_or(0, |key| compute_key_start_ms(index, key, self.time))
        };
        // A run needs its own rows, and an unnamed repeat those of the last one.
        let (runs_start_ms, calls_start_ms) = match identity {
            Identity::Run { is_new: true, .. } => (0, u64::MAX),
            Identity::Run { name, .. } => (0, get_start_ms(name.to_key().as_ref())),
            Identity::Key(key) if parse_generated_key(key).is_some() => (u64::MAX, u64::MAX),
            Identity::Key(key) => (get_start_ms(Some(key)), u64::MAX),
        };
        let gaps = [
            (index.find_uncovered_gap()?, runs_start_ms),
            (index.find_gap()?, rules_start_ms.min(calls_start_ms)),
            (self.programs.gap, 0),
            (self.program_key_gap, calls_start_ms),
            (self.find_name_gap(index, payments, calls_start_ms)?, calls_start_ms),
        ];
        let needed_gaps = gaps.into_iter().filter_map(|(gap, start_ms)| {
            gap.filter(|gap| gap.timestamp_ms >= start_ms.max(self.waivers.earliest_payment_ms))
        });
        Ok(needed_gaps.max_by_key(|gap| gap.height))
    }
}

/// Whether `key` may be reported as unpaid, for one that the lane `keys` does not have as paid. `index` has the
/// runs through `time`. With [`Verdict::Compared`], it names none that has paid a row.
pub(crate) fn check_run_names(
    index: &Index,
    key: &IdempotencyKey,
    time: LedgerTime,
    earliest_payment_ms: u64,
) -> Result<Verdict> {
    if let Some(run) = find_named_run(index, key)? {
        return Ok(Verdict::UsedName(NameUse::Run(run)));
    }
    let start_ms = compute_key_start_ms(index, key, time).max(earliest_payment_ms);
    let gap = index.find_uncovered_gap()?.filter(|gap| gap.timestamp_ms >= start_ms);
    Ok(gap.map_or(Verdict::Compared(Vec::new()), |gap| Verdict::Uncovered(gap, Vec::new())))
}

/// The run that `key` names, if it has paid a row.
fn find_named_run(index: &Index, key: &IdempotencyKey) -> Result<Option<RunSummary>> {
    for name in list_run_names(key) {
        let summary = index.read_run(index.resolve_name(&name)?.id)?.summary;
        if summary.row_count > 0 {
            return Ok(Some(summary));
        }
    }
    Ok(None)
}

/// No payment before this time has `key`, on a ledger that has reached `time`.
fn compute_key_start_ms(index: &Index, key: &IdempotencyKey, time: LedgerTime) -> u64 {
    let time_ms = key.get_time_ms().map_or(0, |time_ms| time_ms.saturating_sub(MAX_KEY_LEAD_MS));
    // A time in the future is a hash in the layout of a UUIDv7.
    if time_ms <= index.convert_timestamp_ms(time.timestamp_ms) { time_ms } else { 0 }
}

/// What the lane `keys` shows about the programs that have paid under the name of a run.
pub(crate) enum ProgramCall {
    Found(SavedCall),
    /// With the end of the pruned history that may have one.
    NotFound(Option<LedgerTime>),
}

/// The call of a program that has `name` as its key. No index has those keys, so this reads those of all heights
/// through `end` in which a program may have paid a row of `file`. Only a repeat needs it: rules 2 and 3 refuse such
/// a row otherwise.
pub(crate) async fn find_program_call(
    ledger: &impl Ledger,
    index: &Index,
    file: &PaymentFile,
    name: &RunName,
    end: Height,
) -> Result<ProgramCall> {
    let keys = name.to_key().into_iter().flat_map(|key| list_spellings(&key));
    let name_keys = keys.map(|key| compute_name_key(key.compute_digest())).collect_vec();
    let (mut read_height, mut gap) = (Height(0), None);
    for (after, last) in list_keyed_heights(ledger, index, file, end).await? {
        read_height = read_height.max(after);
        while read_height < last {
            let page = ledger.read_lane(Lane::Keys, read_height, Duration::ZERO).await?;
            for link in &page.links {
                for request in &link.entries {
                    let mut calls = request.calls.iter();
                    if let Some(call) = calls.find(|call| {
                        call.outcomes.iter().any(|outcome| outcome.is_payment())
                            && name_keys.contains(&compute_name_key(call.key))
                    }) {
                        let saved = SavedCall::new(link.into(), request.id, call.clone());
                        return Ok(ProgramCall::Found(saved));
                    }
                }
            }
            (gap, read_height) = (page.gap.or(gap), page.end.height);
        }
    }
    Ok(ProgramCall::NotFound(gap))
}

/// The heights through `end` in which a program with a key may have paid a row of `file`, as ascending ranges that
/// exclude their start.
async fn list_keyed_heights(
    ledger: &impl Ledger,
    index: &Index,
    file: &PaymentFile,
    end: Height,
) -> Result<Vec<(Height, Height)>> {
    index.advance_program_height(ledger, end).await?;
    let by_reference =
        |row: &PaymentRow| Fingerprint::from_reference(&row.transfer, &row.reference);
    let (hits, program_height) = index.find_program_hits(Height(0), || {
        let get_fingerprint =
            |row| by_reference(row).unwrap_or_else(|| Fingerprint::from_amount(&row.transfer));
        file.rows.iter().map(|row| (get_fingerprint(row), Class::Keyed)).collect()
    })?;
    let mut ranges = Vec::new();
    // Formats 3 and 4 stored a keyed payment only if it had a reference.
    let Progress { migrated_height, reread_height, keyless_height, .. } = index.read_progress()?;
    for row in file.rows.iter().filter(|_| migrated_height.max(reread_height) > Height(0)) {
        let Some(fingerprint) = by_reference(row) else {
            ranges.push((Height(0), migrated_height));
            continue;
        };
        index.visit_transfers(fingerprint, Class::Keyed, |saved| {
            let height = saved.time.height;
            ranges.extend((saved.source == Source::Program).then(|| (height.previous(), height)));
            ControlFlow::Continue(())
        })?;
    }
    ranges.extend(hits.iter().map(|hit| (hit.after, hit.last.height)));
    ranges.push((program_height.max(keyless_height), end));
    Ok(ranges.into_iter().sorted_unstable().dedup().collect())
}
