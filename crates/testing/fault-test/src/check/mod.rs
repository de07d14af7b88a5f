//! Checks a record against each promise.

mod chain;
mod model;
mod reads;
mod replay;
mod requests;
mod summary;
#[cfg(test)]
mod tests;

use silverbrook_types::EpochHistory;
pub use summary::Summary;

use crate::record::Record;
use crate::violation::{Violation, Violations, require};

/// Fails only if the record is not well formed.
pub fn check_record(record: &Record) -> anyhow::Result<Vec<Violation>> {
    let epochs = EpochHistory::new(record.genesis.clone())?;
    epochs.append_seals(&record.seals)?;
    anyhow::ensure!(
        record.submissions.iter().all(|call| call.request_index < record.requests.len()),
        "the record has a submission of a request that it does not hold"
    );
    let mut violations = Violations::default();
    chain::check_completeness(record, &mut violations);
    chain::check_certificates(record, &epochs, &mut violations);
    let headers = chain::check_headers(record, &mut violations);
    let receipts = requests::check_responses(record, epochs.genesis_root(), &mut violations);
    requests::check_outages(record, &mut violations);
    reads::check_read_heights(record, &mut violations);
    reads::check_reads_after_receipts(record, &mut violations);
    replay::check_by_replay(record, headers, &receipts, &mut violations);
    chain::check_audits(record, headers, &mut violations);
    Ok(violations.0)
}
