//! All responses about one request agree, and none is saved that must not be.

use std::collections::{BTreeMap, HashMap};

use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{GenesisRoot, Receipt};

use super::{Violations, require};
use crate::record::{Record, Response, SentRequest, Submission};

/// Returns the first receipt of each saved request, by request index.
pub fn check_responses<'a>(
    record: &'a Record,
    genesis_root: GenesisRoot,
    violations: &mut Violations,
) -> BTreeMap<usize, &'a Receipt> {
    let mut receipts = BTreeMap::new();
    let mut indices_by_key = HashMap::new();
    for (&Submission { request_index: index, call, .. }, certified) in record.iterate_receipts() {
        let request = &record.requests[index].signed.request;
        let (receipt, header) = (&certified.value, &certified.certificate.statement);
        let is_proved = receipt.is_included_in(header)
            && receipt.leaf.request_digest == request.get_signing_digest(genesis_root);
        require!(violations, P1, is_proved, "{call}: invalid receipt of request {index}");
        let lifetime_ms = request.expiry_ms.checked_sub(header.timestamp_ms);
        require!(
            violations,
            P7,
            lifetime_ms.is_some_and(|lifetime_ms| lifetime_ms <= MAX_EXPIRY_MS),
            "request {index} expires at {} ms, but executed at {} ms",
            request.expiry_ms,
            header.timestamp_ms
        );
        let first = *receipts.entry(index).or_insert(receipt);
        require!(
            violations,
            P7,
            first == receipt,
            "{call}: request {index} has different receipts, of heights {} and {}",
            first.height,
            receipt.height
        );
        let other = *indices_by_key.entry(request.key).or_insert(index);
        require!(
            violations,
            P7,
            other == index,
            "requests {other} and {index} executed under one id"
        );
    }

    for Submission { request_index: index, call, response } in &record.submissions {
        let (SentRequest { is_forged, .. }, name) = (&record.requests[*index], response.get_name());
        let is_refused = matches!(response, Response::Refused { .. } | Response::Unreachable);
        require!(
            violations,
            P7,
            is_refused || !is_forged,
            "{call}: forged request {index} is {name}"
        );
        match response {
            Response::Absent(_) | Response::Expired => {
                let is_saved = receipts.contains_key(index);
                require!(violations, P1, !is_saved, "{call}: saved request {index} is {name}");
            }
            Response::Unknown(cause) | Response::Malformed(cause) => {
                require!(violations, Recovery, false, "{call}: request {index} is {name}: {cause}");
            }
            _ => {}
        }
    }
    receipts
}

/// Nothing that was created during an outage is saved before its end, and clients are told to wait.
pub fn check_outages(record: &Record, violations: &mut Violations) {
    for outage in &record.outages {
        for (&Submission { request_index: index, call, .. }, _) in record.iterate_receipts() {
            let is_within =
                outage.start_ms < record.requests[index].created_ms && call.end_ms < outage.end_ms;
            require!(violations, P5, !is_within, "{call}: request {index} was saved in {outage:?}");
        }
        for &validator in &outage.reachable {
            require!(
                violations,
                P5,
                record.has_reported_delay(validator, outage),
                "validator {validator} reported neither a delay nor a refusal in {outage:?}"
            );
        }
    }
}
