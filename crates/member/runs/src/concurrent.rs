//! Finds the invoices that a command and a payment with an idempotency key have both paid.
//!
//! Row guards exclude that, but a program's payment has none. A command that is ordered second finds the
//! other here, once it has indexed its own result. So does its retry, since the first attempt may have been
//! interrupted before that. The ledger records the height through which that attempt had checked, and only
//! a later payment was concurrent.

use std::collections::{BTreeMap, HashSet};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use itertools::Itertools;
use silverbrook_types::{Call, Height, Outcome};

use crate::call::{convert_to_file, has_reference};
use crate::doubt::{MAX_LISTED_ROWS, describe_transfer};
use crate::error::Result;
use crate::guard::KeyedCheck;
use crate::name::RunId;
use crate::record::{Header, Namespace, SavedTransfer, compute_position};
use crate::reference::{compare_references, list_reference_fingerprints};
use crate::{
    CallEnd, Index, Ledger, Payer, PaymentFile, PaymentRow, RowState, RunResult, SavedCall,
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
    /// For the rows of `file` that its run has paid. Follows [`index_run`](crate::index_run).
    pub async fn find_for_run(
        ledger: &impl Ledger,
        index: &Index,
        file: &PaymentFile,
        result: &RunResult,
    ) -> Result<Option<Self>> {
        let get_payment = |state: &RowState| match *state {
            RowState::Saved { outcome: Outcome::Applied, time, index, payer } => {
                Some((compute_position(time.height, index), payer))
            }
            _ => None,
        };
        let skipped = result.rows.iter().filter_map(get_payment).filter(|it| it.1 == Payer::Other);
        let skipped_positions: HashSet<_> = skipped.map(|(position, _)| position).collect();
        let is_other = |saved: &SavedTransfer| !skipped_positions.contains(&saved.get_position());
        // `get_checked_height` is given the position of a row that an earlier command paid.
        let search_rows = |get_checked_height: &dyn Fn(i64) -> Option<Height>| {
            let is_repeat = index.read_run(result.name.id)?.summary.is_repeat;
            let mut found = Vec::new();
            for (row, state) in file.rows.iter().zip(&result.rows) {
                let (after, end) = match get_payment(state) {
                    Some((_, Payer::ThisCommand { .. })) => (result.start_height, i64::MAX),
                    Some((position, Payer::ThisRun))
                        if !is_repeat && let Some(height) = get_checked_height(position) =>
                    {
                        (height, position)
                    }
                    _ => continue,
                };
                let positions = compute_position(after.next(), 0)..end;
                found.extend(find_payment(index, row, false, positions, is_other)?);
            }
            Self::describe_payments(index, &found)
        };
        if index.read_snapshot(|| search_rows(&|_| Some(Height(0))))?.is_none() {
            return Ok(None);
        }
        let plans = read_plan_heights(ledger, index, result.name.id, result.start_height).await?;
        let get_checked_height = |position| Some(*plans.range(..=position).next_back()?.1);
        index.read_snapshot(|| search_rows(&get_checked_height))
    }

    /// For a command that checked `call` at `start_height` or later. Follows
    /// [`index_call`](crate::index_call).
    pub async fn find_for_call(
        ledger: &impl Ledger,
        index: &Index,
        call: &Call,
        end: &CallEnd,
        has_key: bool,
        start_height: Height,
    ) -> Result<Option<Self>> {
        let Some(file) = convert_to_file(call).filter(has_reference) else { return Ok(None) };
        let (after, end) = match end {
            CallEnd::Saved(saved) if saved.is_applied() => (start_height, i64::MAX),
            CallEnd::SavedEarlier(saved) if saved.is_applied() => {
                let Some(height) = read_call_height(ledger, saved, has_key).await? else {
                    return Ok(None);
                };
                (height, compute_position(saved.time.height, saved.first_index))
            }
            _ => return Ok(None),
        };
        let (positions, mut found) = (compute_position(after.next(), 0)..end, Vec::new());
        for row in &file.rows {
            found.extend(find_payment(index, row, has_key, positions.clone(), |_| true)?);
        }
        Self::describe_payments(index, &found)
    }

    fn describe_payments(index: &Index, found: &[SavedTransfer]) -> Result<Option<Self>> {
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
        let page = ledger.read_lane(height.previous(), Duration::ZERO).await?;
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
/// recorded none, or if `saved` is pruned or in the other lane.
async fn read_call_height(
    ledger: &impl Ledger,
    saved: &SavedCall,
    has_key: bool,
) -> Result<Option<Height>> {
    let after = saved.time.height.previous();
    let page = match has_key {
        true => ledger.read_keys(after).await?,
        false => ledger.read_lane(after, Duration::ZERO).await?,
    };
    let mut requests = page.links.iter().take(1).flat_map(|link| &link.entries);
    Ok(requests.find(|request| request.id == saved.request_id).and_then(|request| {
        if let Some(Header::Call(checkpoint)) = Header::decode(request).filter(|_| !has_key) {
            return Some(checkpoint.height);
        }
        let mut checks = KeyedCheck::decode_all(request);
        checks.find(|(call, _)| call.first_index == saved.first_index)?.1.height
    }))
}

/// A payment of the other lane within `positions` that has the payee and reference of `row`.
fn find_payment(
    index: &Index,
    row: &PaymentRow,
    has_key: bool,
    positions: Range<i64>,
    is_included: impl Fn(&SavedTransfer) -> bool,
) -> Result<Option<SavedTransfer>> {
    let namespaces: &[_] = match has_key {
        true => &[Namespace::Anonymous, Namespace::StableId],
        false => &[Namespace::IdempotencyKey],
    };
    let (fingerprints, mut found) =
        (list_reference_fingerprints(&row.transfer, &row.reference), None);
    for ((fingerprint, _), &namespace) in fingerprints.into_iter().cartesian_product(namespaces) {
        index.visit_transfers(fingerprint, namespace, positions.clone(), |saved| {
            let is_amount_equal = row.transfer.amount == saved.transfer.amount;
            if is_included(&saved)
                && compare_references(&row.reference, &saved.get_reference(), is_amount_equal)
                    .is_some()
            {
                found = Some(saved);
            }
            Ok(if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
    }
    Ok(found)
}
