//! Finds the invoices that a command and a payment with an idempotency key have both paid.
//!
//! The two are in different lanes, so the ledger orders both if they are in flight together. A
//! command that is ordered second finds the other here, once it has indexed its own result. So does
//! its retry, since the first attempt may have been interrupted before that.

use std::collections::HashSet;
use std::ops::{ControlFlow, Range};

use itertools::Itertools;
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{Call, Height, Outcome};

use crate::call::{compute_repeat_id, convert_to_file};
use crate::doubt::{MAX_LISTED_ROWS, describe_transfer};
use crate::error::Result;
use crate::record::{Namespace, SavedTransfer, Source, compute_position};
use crate::reference::{compare_references, list_reference_fingerprints};
use crate::{CallEnd, Index, Payer, PaymentFile, PaymentRow, RowState, RunResult};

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
    pub fn find_for_run(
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
        index.read_snapshot(|| {
            let is_repeat = index.read_run(result.name.id)?.summary.is_repeat;
            let mut found = Vec::new();
            for payment in &file.payments {
                for row_index in payment.rows.clone() {
                    let (after, end) = match get_payment(&result.rows[row_index]) {
                        Some((_, Payer::ThisCommand { .. })) => (result.start_height, i64::MAX),
                        // The command that paid the row would have refused it, had it seen the other.
                        Some((position, Payer::ThisRun)) if !is_repeat => {
                            (file.get_checked_height(payment), position)
                        }
                        _ => continue,
                    };
                    let (row, positions) =
                        (&file.rows[row_index], compute_position(after.next(), 0)..end);
                    found.extend(find_payment(index, row, false, positions, is_other)?);
                }
            }
            Self::describe_payments(index, &found)
        })
    }

    /// For a command that checked `call` at `start_height` or later. Follows
    /// [`index_call`](crate::index_call).
    pub fn find_for_call(
        index: &Index,
        call: &Call,
        end: &CallEnd,
        has_key: bool,
        start_height: Height,
    ) -> Result<Option<Self>> {
        let (positions, earliest_ms) = match end {
            CallEnd::Saved(saved) if saved.is_applied() => {
                (compute_position(start_height.next(), 0)..i64::MAX, 0)
            }
            CallEnd::SavedEarlier(saved) => {
                let position = compute_position(saved.time.height, saved.first_index);
                let source = if has_key { Source::Program } else { Source::Command };
                if index.find_transfer(position)?.is_none_or(|own| own.source != source)
                    || index.is_reported(&compute_repeat_id(call).0)?
                {
                    return Ok(None);
                }
                // The earlier command made its check less than a request's lifetime before that.
                (0..position, saved.time.timestamp_ms.saturating_sub(MAX_EXPIRY_MS))
            }
            _ => return Ok(None),
        };
        let is_recent = |saved: &SavedTransfer| saved.time.timestamp_ms >= earliest_ms;
        let mut found = Vec::new();
        for row in convert_to_file(call).iter().flat_map(|file| &file.rows) {
            found.extend(find_payment(index, row, has_key, positions.clone(), is_recent)?);
        }
        Self::describe_payments(index, &found)
    }

    fn describe_payments(index: &Index, found: &[SavedTransfer]) -> Result<Option<Self>> {
        let listed = found.iter().take(MAX_LISTED_ROWS);
        let details = listed.map(|saved| describe_transfer(index, saved)).try_collect()?;
        Ok((!found.is_empty()).then_some(Self { count: found.len(), details }))
    }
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
