//! Certificates, headers and audits.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use silverbrook_types::{EpochHistory, FinalityHeader, Height, encode};

use super::{Violations, require};
use crate::record::Record;

pub fn check_completeness(record: &Record, violations: &mut Violations) {
    for failure in &record.failures {
        require!(violations, Recovery, failure.is_empty(), "{failure}");
    }
    for validator in record.list_honest_validators() {
        let has_view = record.final_views.iter().any(|view| view.validator == validator);
        require!(violations, Recovery, has_view, "validator {validator} has no final view");
    }
    let has_receipt = record.iterate_receipts().next().is_some();
    require!(violations, Recovery, has_receipt, "no request was saved");
}

/// Each certificate has valid signatures of more than two thirds, and each height has one header.
pub fn check_certificates(record: &Record, epochs: &EpochHistory, violations: &mut Violations) {
    let states = record.final_views.iter().map(|view| &view.state).chain([&record.initial_state]);
    let certificates = record.iterate_certificates().map(|(_, certificate)| certificate);
    let certificates = certificates.chain(states.map(|state| &state.certificate));
    let certificates = certificates.unique_by(encode).collect_vec();
    for &certificate in &certificates {
        let (height, count) = (certificate.statement.height, certificate.signers.count_signers());
        let is_valid = (height == Height(0)
            || 3 * count > 2 * epochs.get_epoch_at(height).committee.size())
            && epochs.verify_certificate(certificate.clone()).is_ok();
        require!(
            violations,
            P1,
            is_valid,
            "invalid certificate of {count} signers at height {height}"
        );
    }
    let served = record.final_views.iter().flat_map(|view| &view.headers);
    let headers = served.chain(certificates.iter().map(|certificate| &certificate.statement));
    let mut digests = HashMap::<_, HashSet<_>>::new();
    for header in headers {
        digests.entry(header.height).or_default().insert(header.compute_digest());
    }
    for (height, digests) in digests.into_iter().sorted_by_key(|&(height, _)| height) {
        require!(violations, P2, digests.len() == 1, "height {height} has the headers {digests:?}");
    }
}

/// Each validator's history is a chain that covers all that clients saw. Returns the longest.
pub fn check_headers<'a>(record: &'a Record, violations: &mut Violations) -> &'a [FinalityHeader] {
    let seen = record.iterate_certificates().map(|(_, certificate)| certificate.statement.height);
    let seen_height = seen.max().unwrap_or_default();
    for view in &record.final_views {
        let (validator, state_height) = (view.validator, view.state.certificate.statement.height);
        let is_linked = |(parent, child): (&FinalityHeader, &FinalityHeader)| {
            child.height == parent.height.next()
                && child.parent == parent.compute_digest()
                && child.timestamp_ms > parent.timestamp_ms
        };
        let is_chain = view.headers.first() == Some(&record.initial_state.certificate.statement)
            && view.headers.iter().tuple_windows().all(is_linked);
        require!(violations, P2, is_chain, "the headers of validator {validator} are not a chain");
        let last_height = view.headers.last().map(|header| header.height).unwrap_or_default();
        require!(
            violations,
            P1,
            seen_height <= state_height && state_height <= last_height,
            "validator {validator} ends with a state at height {state_height} and headers up to \
             {last_height}, but a client saw height {seen_height}"
        );
    }
    let histories = record.final_views.iter().map(|view| &view.headers[..]);
    histories.max_by_key(|headers| headers.len()).unwrap_or_default()
}

/// Each validator's aggregate proof covers every receipt, on the same history and supply.
pub fn check_audits(record: &Record, headers: &[FinalityHeader], violations: &mut Violations) {
    let saved_height = record.iterate_receipts().map(|(_, receipt)| receipt.value.height).max();
    for view in &record.final_views {
        let is_valid = view.audit.as_ref().is_ok_and(|audit| {
            Some(audit.height) >= saved_height
                && audit.total_supply == record.genesis.total_supply
                && headers.iter().any(|header| header.compute_digest() == audit.header_digest)
        });
        let (validator, audit) = (view.validator, &view.audit);
        require!(violations, P3, is_valid, "the audit of validator {validator} gives {audit:?}");
        let accounts = &view.state.value.accounts;
        let sum: u128 = accounts.iter().map(|account| u128::from(account.balance.0)).sum();
        let supply = u128::from(record.genesis.total_supply.0);
        require!(
            violations,
            P3,
            sum == supply,
            "validator {validator} holds {sum} of {supply} credits"
        );
    }
}
