//! Finds the invoices that a command and a payment with an idempotency key have both paid.
//!
//! The two are in different lanes, so the ledger orders both if they are in flight together. A
//! command that is ordered second finds the other here, once it has indexed its own result.

use std::collections::HashMap;
use std::ops::ControlFlow;

use itertools::Itertools;
use silverbrook_types::{Call, Height, Reference, Transfer};

use crate::doubt::{MAX_LISTED_ROWS, describe_transfer};
use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::record::Namespace;
use crate::{Index, Payer, PaymentFile, RunResult};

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
    /// For the rows that this command has paid. Follows [`finish_run`](crate::finish_run).
    pub fn find_for_run(
        index: &Index,
        file: &PaymentFile,
        result: &RunResult,
    ) -> Result<Option<Self>> {
        let paid = (file.rows.iter().zip(&result.rows))
            .filter(|(_, state)| matches!(state.get_payer(), Some(Payer::ThisCommand { .. })))
            .map(|(row, _)| (row.transfer, row.reference.clone()));
        Self::find(index, paid, false, result.start_height)
    }

    /// For a call that was checked at `start_height` or later, and then applied. Follows
    /// [`finish_call`](crate::finish_call).
    pub fn find_for_call(
        index: &Index,
        call: &Call,
        has_key: bool,
        start_height: Height,
    ) -> Result<Option<Self>> {
        let paid = call.operations.iter().enumerate().filter_map(|(offset, operation)| {
            Some((*operation.as_transfer()?, call.get_reference(offset)?))
        });
        Self::find(index, paid, has_key, start_height)
    }

    fn find(
        index: &Index,
        paid: impl Iterator<Item = (Transfer, Reference)>,
        has_key: bool,
        start_height: Height,
    ) -> Result<Option<Self>> {
        let mut others = HashMap::new();
        index.visit_transfers_above(start_height, |saved| {
            if saved.outcome.is_payment()
                && (saved.get_namespace() == Namespace::IdempotencyKey) != has_key
                && let Some(key) =
                    Fingerprint::from_reference(&saved.transfer, &saved.get_reference())
            {
                others.insert(key, saved);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        let found = (paid.take_while(|_| !others.is_empty()))
            .filter_map(|(transfer, reference)| {
                others.get(&Fingerprint::from_reference(&transfer, &reference)?)
            })
            .collect_vec();
        let listed = found.iter().take(MAX_LISTED_ROWS);
        let details = listed.map(|saved| describe_transfer(index, saved)).try_collect()?;
        Ok((!found.is_empty()).then_some(Self { count: found.len(), details }))
    }
}
