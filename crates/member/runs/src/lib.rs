//! Pays files of transfers, and single transfers without an idempotency key, exactly once.
//!
//! A run has a name and a row may have an id, and the ledger records both. [`pay_run`] matches a
//! file against the rows that its run has paid, and sends the others. [`pay_call`] sends one call.
//!
//! Invariants:
//! - Identity alone decides that a row is paid. A resemblance to an earlier payment only raises a
//!   [`Doubt`], which the user resolves with a flag.
//! - A request executes only if its plan has seen every earlier request that could change it.
//! - Losing or restoring the local [`Index`] can add a doubt, but not a payment.

mod call;
mod client_ledger;
mod comparison;
mod concurrent;
mod doubt;
mod error;
mod file;
mod fingerprint;
#[cfg(test)]
mod golden;
mod guard;
mod id_variants;
mod identity;
mod index;
mod key_monitor;
mod ledger;
mod misreading;
mod name;
mod output;
mod pairing;
mod payment;
mod plan;
mod plan_cache;
mod prediction;
mod record;
mod reference;
mod replacement;
mod row_id;
mod run;
mod sender;
mod similarity;
mod skipped_rows;
mod spelling;
mod spreadsheet;

pub use call::{
    CallEnd, CallOptions, check_keyed_call, compute_call_key, finish_call, index_call, pay_call,
};
pub use client_ledger::ClientLedger;
pub use concurrent::ConcurrentPayments;
pub use doubt::{Choice, Doubt, Meaning, NEW_NAME, format_flags, format_time};
pub use error::RunError;
pub use file::{PaymentFile, PaymentRow, explain_rejection};
pub use guard::{create_call_guard, create_file_guard};
pub use index::{Index, get_index_directory};
pub use ledger::{Ledger, LedgerTime, Page};
pub use name::RunName;
pub use output::{REJECTED_COLUMNS, RowReport, WOULD_APPLY, list_report_columns};
pub use plan::Intent;
pub use prediction::{PayeeCache, predict_file};
pub use record::{RunSummary, SavedCall};
pub use replacement::{find_replacement, list_signature_keys};
pub use run::{Payer, RowState, RunEnd, RunOptions, RunResult, finish_run, index_run, pay_run};
pub use similarity::{SimilarRows, find_similar_rows};
