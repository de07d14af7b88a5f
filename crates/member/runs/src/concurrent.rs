//! Finds the invoices that a command and a program have both paid.
//!
//! A program's payment takes no lock. A command that is ordered second finds it here. So does its retry, since
//! the first attempt may have been interrupted before that. The ledger records the height through which that
//! attempt had checked, and only a later payment was concurrent.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_types::{Height, Lane, Outcome};

use crate::call::{convert_to_file, has_reference};
use crate::doubt::{MAX_LISTED_ROWS, describe_transfer};
use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::guard::CheckedCall;
use crate::matching::{Class, Rule, TransferSet};
use crate::name::RunId;
use crate::programs::ProgramPayments;
use crate::record::{Header, SavedTransfer, compute_position};
use crate::{
    CallChecker, CallEnd, Index, Ledger, Payer, PaymentFile, PaymentRow, RowState, RunEnd,
    RunResult, SavedCall,
};

#[derive(Debug, thiserror::Error)]
#[error(
    "this command has paid, but another payment with the same payee and reference was made at the \
     same time, for {count} of its transfers. Do not repeat it; if they are one invoice, ask the \
     payee to return one:\n  {}",
    details.join("\n  ")
)]
pub struct ConcurrentPayments {
    count: usize,
    details: Vec<String>,
}

impl ConcurrentPayments {
    /// For the rows of `file` that its run has paid. Reads the run into the index.
    pub async fn find_for_run(
        ledger: &impl Ledger,
        index: &Index,
        file: &PaymentFile,
        result: &RunResult,
    ) -> Result<Option<Self>> {
        if matches!(result.end, RunEnd::Unknown(_)) {
            return Ok(None);
        }
        let end = index.synchronize_payments(ledger).await?.height;
        if index.read_run(result.name.id)?.summary.is_repeat {
            return Ok(None);
        }
        let is_retry = result.rows.iter().any(|row| row.get_payer() == Some(Payer::ThisRun));
        let mut programs = ProgramPayments::new(file, &|_| true);
        programs.height = if is_retry { Height(0) } else { result.start_height };
        programs.read_new_payments(ledger, index, end).await?;
        if programs.found.0.is_empty() {
            return Ok(None);
        }
        let plans = read_plan_heights(ledger, index, result.name.id, result.start_height).await?;
        let found = file.rows.iter().zip(&result.rows).filter_map(|(row, state)| {
            let RowState::Saved { outcome: Outcome::Applied, time, index, payer } = *state else {
                return None;
            };
            let position = compute_position(time.height, index);
            let (after, end) = match payer {
                Payer::ThisCommand { .. } => (result.start_height, i64::MAX),
                Payer::ThisRun => (*plans.range(..=position).next_back()?.1, position),
                Payer::Other => return None,
            };
            find_payment(&programs.found, row, Class::Row, compute_position(after.next(), 0)..end)
        });
        Self::describe_payments(index, &found.collect_vec())
    }

    /// For a command that checked its call at `start_height` or later. Reads the call into the index.
    pub async fn find_for_call(
        &CallChecker { ledger, index, call, options, .. }: &CallChecker<'_, impl Ledger>,
        end: &CallEnd,
        start_height: Height,
    ) -> Result<Option<Self>> {
        let (CallEnd::Saved(saved) | CallEnd::SavedEarlier(saved)) = end else { return Ok(None) };
        let last = index.synchronize_payments(ledger).await?.height;
        let file = convert_to_file(call, &options.key).filter(has_reference);
        let Some(file) = file.filter(|_| saved.is_applied() && !options.is_repeat) else {
            return Ok(None);
        };
        let (after, end) = match end {
            CallEnd::Saved(_) => (Some(start_height), i64::MAX),
            _ => {
                let position = compute_position(saved.time.height, saved.first_index);
                (read_call_height(ledger, saved).await?, position)
            }
        };
        let Some((after, class)) = after.zip(file.call_class) else { return Ok(None) };
        let mut programs = ProgramPayments::new(&file, &|_| true);
        programs.height = after;
        programs.read_new_payments(ledger, index, last).await?;
        let found =
            file.rows.iter().filter_map(|row| find_payment(&programs.found, row, class, 0..end));
        Self::describe_payments(index, &found.collect_vec())
    }

    fn describe_payments(index: &Index, found: &[Rc<SavedTransfer>]) -> Result<Option<Self>> {
        let listed = found.iter().take(MAX_LISTED_ROWS);
        let details = listed.map(|saved| describe_transfer(index, saved)).try_collect()?;
        Ok((!found.is_empty()).then_some(Self { count: found.len(), details }))
    }
}

/// The height that each plan of `run` through `last` had seen, by the position of its first row. Omits the
/// plans that are pruned, and those of format version 2, which recorded no height.
async fn read_plan_heights(
    ledger: &impl Ledger,
    index: &Index,
    run: RunId,
    last: Height,
) -> Result<BTreeMap<i64, Height>> {
    let (mut plans, mut read_height) = (BTreeMap::new(), Height(0));
    for height in index.list_rows(run, Height(0))?.iter().map(|saved| saved.time.height) {
        if height <= read_height || height > last {
            continue;
        }
        let page = ledger.read_lane(Lane::Rows, height.previous(), Duration::ZERO).await?;
        for link in &page.links {
            for request in &link.entries {
                if let Some(Header::Opening { name, checkpoint, .. }) = Header::decode(request)
                    && name.id == run
                    && request.calls.iter().any(|call| call.outcomes.is_empty())
                {
                    let position = compute_position(link.height, request.calls[0].first_index);
                    plans.insert(position, checkpoint.height);
                }
            }
        }
        read_height = page.end.height;
    }
    Ok(plans)
}

/// The height through which the command that sent `saved` had checked it. `None` if it made no check or
/// recorded none, or if `saved` is pruned.
async fn read_call_height(ledger: &impl Ledger, saved: &SavedCall) -> Result<Option<Height>> {
    let page = ledger.read_lane(Lane::Keys, saved.time.height.previous(), Duration::ZERO).await?;
    let requests = page.links.iter().take(1).flat_map(|link| &link.entries);
    let mut calls =
        requests.filter(|it| it.id == saved.request_id).flat_map(CheckedCall::decode_all);
    let call = calls.find(|checked| checked.call.first_index == saved.first_index);
    Ok(call.and_then(|checked| checked.attachment.get_checked_height()))
}

/// One of `programs` within `positions` that has the payee and reference of `row`, which is of `class`.
fn find_payment(
    programs: &TransferSet,
    row: &PaymentRow,
    class: Class,
    positions: Range<i64>,
) -> Option<Rc<SavedTransfer>> {
    let fingerprint = Fingerprint::from_reference(&row.transfer, &row.reference)?;
    let classes = Class::ALL.into_iter().filter(|&other| class.is_compared(other, Rule::Reference));
    let mut payments = classes.filter_map(|other| programs.0.get(&(fingerprint, other))).flatten();
    payments.find(|saved| positions.contains(&saved.get_position())).cloned()
}
