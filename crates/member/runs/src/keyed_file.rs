//! Checks a file that is paid as one keyed call, as by a gateway.

use silverbrook_submitter::{CallGuard, IdempotencyKey};
use silverbrook_types::{Height, Transfer};

use crate::check::{Identity, PaymentCheck, Verdict, check_run_names};
use crate::error::Result;
use crate::guard::create_file_guard;
use crate::matching::{Rule, iterate_queries};
use crate::record::{Source, compute_position};
use crate::{Index, Ledger, PaymentFile, SavedCall, Turn, Waivers};

pub struct FileCheck {
    /// The guard that the call must carry.
    pub verdict: Result<CallGuard, FileRefusal>,
    /// For the next check.
    pub turn: Turn,
}

#[derive(Debug, PartialEq, Eq)]
pub enum FileRefusal {
    /// Each row that matches a payment, in file order.
    Matches(Vec<RowMatch>),
    /// The key names a run of `submit`, which has paid a row.
    UsedName,
    /// The history through this Unix time is missing.
    Uncovered { end_ms: u64 },
}

#[derive(Debug, PartialEq, Eq)]
pub struct RowMatch {
    pub line_number: usize,
    /// Of the earlier payment.
    pub height: Height,
    /// They match only because one of their ids may be truncated.
    pub may_have_truncated_id: bool,
}

/// How the ids of a file compare with those that a saved call with its transfers has paid.
#[derive(Debug, PartialEq, Eq)]
pub enum SavedIds {
    Equal,
    Changed,
    /// The call is in history that is missing.
    Unknown,
}

/// Compares `file` with the payments that `is_visible` accepts. `key` is unused, through a height that the
/// caller has confirmed and the client of `ledger` has verified.
pub async fn check_keyed_file(
    ledger: &impl Ledger,
    index: &Index,
    (file, key): (&PaymentFile, &IdempotencyKey),
    is_visible: &dyn Fn(&Transfer) -> bool,
    waivers: Waivers,
    mut turn: Turn,
) -> Result<FileCheck> {
    let (mut check, payments) =
        (PaymentCheck::new(file, is_visible, waivers), Vec::from_iter(&file.payments));
    check.is_confirmed = true;
    let verdict = loop {
        check.update_view(ledger, index, &mut turn).await?;
        if let Some(verdict) = check.check_payments(index, Identity::Key(key), &payments)? {
            break verdict;
        }
    };
    let create_guard = || create_file_guard(file, check.time.height, turn.get_reservation());
    let verdict = convert_verdict(index, file, verdict).map_or_else(|| Ok(create_guard()), Err);
    Ok(FileCheck { verdict, turn })
}

/// For each of `keys`, why it must not be reported as unpaid although the lane `keys` does not have it as paid. The
/// client of `ledger` has verified a confirmed height. See [`Waivers`] for `earliest_payment_ms`.
pub async fn check_unpaid_keys(
    ledger: &impl Ledger,
    index: &Index,
    keys: &[IdempotencyKey],
    earliest_payment_ms: u64,
) -> Result<Vec<Option<FileRefusal>>> {
    let check_key = |key, time| {
        let verdict = check_run_names(index, key, time, earliest_payment_ms)?;
        Ok(convert_verdict(index, &PaymentFile::default(), verdict))
    };
    loop {
        let (time, version) = index.synchronize_view(ledger, true).await?;
        let check_keys = || keys.iter().map(|key| check_key(key, time)).collect();
        if let Some(refusals) = index.read_version(version, check_keys)? {
            return Ok(refusals);
        }
    }
}

fn convert_verdict(index: &Index, file: &PaymentFile, verdict: Verdict) -> Option<FileRefusal> {
    Some(match verdict {
        Verdict::UsedName(_) => FileRefusal::UsedName,
        Verdict::Compared(matches) | Verdict::Uncovered(_, matches) if !matches.is_empty() => {
            let lines = matches.iter().map(|it| RowMatch {
                line_number: file.rows[it.row_index].line_number,
                height: it.saved.time.height,
                may_have_truncated_id: it.rule == Rule::TruncatedId,
            });
            FileRefusal::Matches(lines.collect())
        }
        Verdict::Uncovered(gap, _) => {
            FileRefusal::Uncovered { end_ms: index.convert_timestamp_ms(gap.timestamp_ms) }
        }
        Verdict::Compared(_) => return None,
    })
}

/// For a call whose height the client of `ledger` has verified. Its content digest omits the ids. A call that
/// was no gateway's file, or is from before format 4, recorded none, and so has no other.
pub async fn compare_saved_ids(
    ledger: &impl Ledger,
    index: &Index,
    file: &PaymentFile,
    call: &SavedCall,
) -> Result<SavedIds> {
    let compare_ids = || {
        let is_in_gap = index.is_in_gap(call.time.height)?;
        for payment in file.payments.iter().filter(|payment| payment.has_row_ids()) {
            let queries = iterate_queries(file, payment).filter(|it| it.0.rule.compares_ids());
            let queries = Vec::from_iter(queries);
            for queries in queries.chunk_by(|left, right| left.1 == right.1) {
                let row_index = queries[0].1;
                if !call.outcomes.get(row_index).is_some_and(|outcome| outcome.is_payment()) {
                    continue;
                }
                let position =
                    compute_position(call.time.height, call.first_index + row_index as u32);
                match index.find_transfer(position)? {
                    Some(saved) if saved.source == Source::GatewayFile => {
                        let recorded = saved.list_fingerprints();
                        if !queries.iter().any(|(query, _)| recorded.contains(&query.fingerprint)) {
                            return Ok(SavedIds::Changed);
                        }
                    }
                    None if is_in_gap => return Ok(SavedIds::Unknown),
                    _ => {}
                }
            }
        }
        Ok(SavedIds::Equal)
    };
    Ok(index.read_latest(ledger, compare_ids).await?.1)
}
