//! What a run exercised, and how long its faults delayed clients.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::Serialize;
use silverbrook_types::{Height, Operation};

use super::reads::find_height_regressions;
use crate::record::{Outage, Record};

/// A shorter interval without a receipt is not listed.
const MIN_STALL_MS: u64 = 2_000;
const MAX_LISTED_REGRESSIONS: usize = 20;

#[derive(Serialize)]
pub struct Summary {
    height: Height,
    requests: usize,
    forged_requests: usize,
    /// Verdicts of the client library.
    verdicts: BTreeMap<String, usize>,
    /// Responses of single honest validators.
    responses: BTreeMap<String, usize>,
    outcomes: BTreeMap<&'static str, usize>,
    /// Applied debits under a grant.
    delegated_payments: usize,
    seals: usize,
    reads: usize,
    /// Reads in which one validator returned less than a height that it had returned before. Only a
    /// read without a minimum height may do so.
    validator_height_regressions: Vec<String>,
    audits: usize,
    /// For each outage, the time from its end to the first receipt of a request created after its start.
    recovery_ms: Vec<Option<u64>>,
    /// The Unix time and length of each long interval without a receipt.
    stalls_ms: Vec<(u64, u64)>,
}

impl Summary {
    pub fn new(record: &Record) -> Self {
        let count_responses = |is_direct: bool| {
            let calls = record.submissions.iter();
            let calls = calls.filter(|submission| submission.call.validator.is_some() == is_direct);
            calls.counts_by(|call| call.response.get_name().to_owned()).into_iter().collect()
        };
        let receipts = record.iterate_receipts().filter(|(s, _)| s.call.validator.is_none());
        let receipts = receipts.collect_vec();
        let outcomes = receipts.iter().flat_map(|(_, receipt)| &receipt.value.leaf.outcomes);
        let operations = receipts.iter().flat_map(|(submission, receipt)| {
            let request = &record.requests[submission.request_index].signed.request;
            request.operations.iter().zip(&receipt.value.leaf.outcomes)
        });
        let delegated_payments = operations.filter(|(operation, outcome)| {
            matches!(operation, Operation::DelegatedTransfer { .. }) && outcome.is_payment()
        });
        let measure_recovery = |outage: &Outage| {
            let is_new = |index: usize| record.requests[index].created_ms > outage.start_ms;
            let new_receipts = receipts.iter().filter(|(s, _)| is_new(s.request_index));
            new_receipts.map(|(s, _)| s.call.end_ms.saturating_sub(outage.end_ms)).min()
        };
        let times_ms = receipts.iter().map(|(submission, _)| submission.call.end_ms).sorted();
        let gaps_ms =
            times_ms.tuple_windows().map(|(start_ms, end_ms)| (start_ms, end_ms - start_ms));
        let validators = record.list_honest_validators().into_iter();
        let regressions = validators.flat_map(|v| find_height_regressions(record, Some(v)));
        Self {
            height: receipts.iter().map(|(_, r)| r.value.height).max().unwrap_or_default(),
            requests: record.requests.len(),
            forged_requests: record.requests.iter().filter(|request| request.is_forged).count(),
            verdicts: count_responses(false),
            responses: count_responses(true),
            outcomes: outcomes.counts_by(|outcome| outcome.as_str()).into_iter().collect(),
            delegated_payments: delegated_payments.count(),
            seals: record.seals.len(),
            reads: record.reads.len(),
            validator_height_regressions: regressions
                .map(|(read, earlier_height)| {
                    format!(
                        "{}: {} after {earlier_height}",
                        read.call, read.certificate.statement.height
                    )
                })
                .take(MAX_LISTED_REGRESSIONS)
                .collect(),
            audits: record.final_views.iter().filter(|view| view.audit.is_ok()).count(),
            recovery_ms: record.outages.iter().map(measure_recovery).collect(),
            stalls_ms: gaps_ms.filter(|&(_, length_ms)| length_ms >= MIN_STALL_MS).collect(),
        }
    }
}
