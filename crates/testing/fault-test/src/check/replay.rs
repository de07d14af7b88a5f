//! Rebuilds each batch from the receipts, executes it on the model, and compares the result with
//! each outcome, state root, read and final state.

use std::collections::BTreeMap;

use itertools::Itertools;
use silverbrook_state::State;
use silverbrook_types::{
    Batch, FinalityHeader, GrantTable, MemberRegistry, Outcome, Receipt, RowOutcome,
};

use super::model::Model;
use super::{Violations, require};
use crate::record::{Read, Record};

/// Bound on the accounts hashed for state roots. Beyond it, only every k-th height's root is compared.
const MAX_HASHED_ACCOUNTS: usize = 200_000_000;

/// `receipts` maps a request's index to its receipt. Stops at the first batch that it cannot rebuild.
pub fn check_by_replay(
    record: &Record,
    headers: &[FinalityHeader],
    receipts: &BTreeMap<usize, &Receipt>,
    violations: &mut Violations,
) {
    let receipts = receipts.iter().sorted_by_key(|(_, receipt)| receipt.leaf.first_index);
    let mut batches = receipts.into_group_map_by(|(_, receipt)| receipt.height);
    let mut reads = record.reads.iter().into_group_map_by(|read| read.certificate.statement.height);
    let mut model = Model::new(&record.initial_state.value);
    model.0.rules_version = record.genesis.rules_version;
    let (members, mut grants) = (MemberRegistry::new(&record.genesis), GrantTable::default());
    let account_count = record.initial_state.value.accounts.len();
    let root_stride = (account_count * headers.len()).div_ceil(MAX_HASHED_ACCOUNTS).max(1);

    for (header_index, header) in headers.iter().enumerate() {
        let height = header.height;
        let link = record.seals.iter().find(|link| header.is_seal && link.header() == header);
        let mut batch = Batch { seal: link.map(|link| link.seal.clone()), ..Batch::default() };
        let mut row_outcomes = Vec::new();
        model.0.start_batch(header.timestamp_ms, batch.seal.as_deref());
        for (&index, receipt) in batches.remove(&height).unwrap_or_default() {
            let signed = &record.requests[index].signed;
            let (actual, expected) = (
                &receipt.leaf.outcomes,
                model.0.execute_request(members.genesis_root(), &signed.request),
            );
            require!(
                violations,
                P6,
                *actual == expected,
                "request {index} has the outcomes {actual:?}, but the replay gives {expected:?}"
            );
            // The table reads only the outcome of the row that proves a grant's owner.
            row_outcomes.extend(expected.iter().map(|outcome| match outcome {
                Outcome::Granted(_) => RowOutcome::InsufficientFunds,
                _ => RowOutcome::Invalid,
            }));
            batch.requests.push(signed.clone());
        }
        // Only the digest needs the verdicts. The model has checked what they mean.
        batch.set_grant_decisions(grants.decide_batch(
            &members,
            height,
            header.timestamp_ms,
            &batch,
        ));
        grants = grants.apply_executed_batch(header.timestamp_ms, &batch, &row_outcomes);
        // An honest leader adds a salt under rules version 2, but a batch without one is valid too.
        if batch.compute_digest() != header.batch_digest {
            batch.add_salt();
        }
        // An equal digest shows that the batch holds no forged, repeated or expired request.
        if header_index > 0 && batch.compute_digest() != header.batch_digest {
            let count = batch.requests.len();
            require!(
                violations,
                P7,
                false,
                "the batch of height {height} is not the {count} requests with a receipt for it: \
                 a request executed without its client's knowledge, or another client wrote"
            );
            return;
        }
        let is_bound = grants.check_root(header).is_ok()
            && grants.iterate_grants().eq(model.0.grants.values());
        require!(
            violations,
            P7,
            header_index == 0 || is_bound,
            "the grants of height {height} differ from the replay"
        );
        for Read { call, id, account, .. } in reads.remove(&height).unwrap_or_default() {
            let expected = Ok(model.get_account(*id));
            require!(
                violations,
                P4,
                *account == expected,
                "{call}: account {id} at height {height} is {account:?}, expected {expected:?}"
            );
        }
        let views = record.final_views.iter();
        let views = views.filter(|view| view.state.certificate.statement.height == height);
        let views = views.collect_vec();
        if header_index % root_stride != 0 && views.is_empty() {
            continue;
        }
        let table = model.build_table();
        for view in views {
            require!(
                violations,
                P1,
                view.state.value == table,
                "the accounts of validator {} at height {height} differ from the replay",
                view.validator
            );
        }
        let root = State::new(table.accounts, table.quotas).map(|state| state.root());
        let is_equal = root.is_ok_and(|root| root == header.state_root);
        require!(
            violations,
            P6,
            is_equal,
            "the state root of height {height} differs from the replay"
        );
    }
}
