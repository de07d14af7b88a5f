//! What a payments run exercised.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use serde::Serialize;
use silverbrook_types::Height;

use super::record::{Interface, PaymentRecord, Response};

#[derive(Serialize)]
pub struct Summary<'a> {
    height: Height,
    ledger_transfers: usize,
    /// By the interface that was called first. A payment of `submit` is one row.
    payments: BTreeMap<&'a str, usize>,
    /// By interface and response.
    calls: BTreeMap<&'a str, BTreeMap<&'a str, usize>>,
    faults: &'a BTreeMap<String, usize>,
    feed_entries: usize,
    statements: usize,
    balance_reads: usize,
    /// Validators and backups whose history was read.
    history_copies: usize,
    pruned_heights: u64,
    /// The longest time from a broken connection to a gateway until that key's result. It includes
    /// any other fault of that time.
    max_failover_ms: Option<u64>,
}

impl<'a> Summary<'a> {
    pub fn new(record: &'a PaymentRecord) -> Self {
        let mut calls = BTreeMap::<_, BTreeMap<_, _>>::new();
        let (mut interrupted_ms, mut max_failover_ms) = (HashMap::new(), None);
        for call in &record.calls {
            let counts = calls.entry(call.interface.get_name()).or_default();
            *counts.entry(call.response.get_name()).or_default() += 1;
            match (call.interface, &call.response) {
                (Interface::Post(_), Response::Interrupted) => {
                    interrupted_ms.entry(call.payment_index).or_insert(Some(call.end_ms));
                }
                (_, response) if response.is_final() => {
                    let start_ms = interrupted_ms.insert(call.payment_index, None).flatten();
                    max_failover_ms = max_failover_ms
                        .max(start_ms.map(|start_ms| call.end_ms.saturating_sub(start_ms)));
                }
                _ => {}
            }
        }
        let payments = record.payments.iter().counts_by(|payment| payment.interface.get_name());
        Self {
            height: record.saved_height,
            ledger_transfers: record.ledger.len(),
            payments: payments.into_iter().collect(),
            calls,
            faults: &record.fault_counts,
            feed_entries: record.feeds.values().map(|feed| feed.entries.len()).sum(),
            statements: record.statements.len(),
            balance_reads: record.balance_reads.len(),
            history_copies: record
                .history_copies
                .iter()
                .filter(|copy| copy.entries.is_ok())
                .count(),
            pruned_heights: record.pruning.map_or(0, |pruning| pruning.pruned_height_count),
            max_failover_ms,
        }
    }
}
