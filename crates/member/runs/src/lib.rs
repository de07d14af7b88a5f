//! Pays files of transfers, and the single calls of commands, exactly once.
//!
//! A run has a name and a row may have an id, and the ledger records both. [`pay_run`] matches a
//! file against the rows that its run has paid, and sends the others. [`CallChecker`] and
//! [`check_keyed_file`] check a payment that has an idempotency key. All three decide in the module `check`.
//!
//! Invariants:
//! - Identity alone decides that a row is paid. No text is interpreted. Any other match with an earlier
//!   payment only raises a [`Doubt`], which the user resolves with a flag.
//! - A checked payment executes only if its check has seen every earlier one that could change it.
//! - Losing or restoring the local [`Index`] can add a doubt, but not a payment.

mod call;
mod check;
mod client_ledger;
mod concurrent;
mod doubt;
mod error;
mod file;
mod fingerprint;
#[cfg(test)]
mod golden;
mod guard;
mod id_length;
mod identity;
mod index;
mod keyed_file;
mod ledger;
mod matching;
mod name;
mod output;
mod payment;
mod plan;
mod prediction;
mod programs;
mod record;
mod repeated_keys;
mod replacement;
mod row_id;
mod run;
mod sender;
mod spelling;
mod total_row;
mod turn;

pub use call::{CallChecker, CallEnd, CallOptions, compute_call_key, generate_key};
pub use check::Waivers;
pub use client_ledger::ClientLedger;
pub use concurrent::ConcurrentPayments;
pub use doubt::{
    Choice, Doubt, Meaning, NEW_NAME, TRUNCATED_ID_ADVICE, format_flags, format_key_flag,
    format_time,
};
pub use error::RunError;
pub use file::{ControlTotals, PaymentFile, PaymentRow, explain_rejection};
pub use index::{Index, RunList, get_index_directory};
pub use keyed_file::{
    FileCheck, FileRefusal, RowMatch, SavedIds, check_keyed_file, check_unpaid_keys,
    compare_saved_ids,
};
pub use ledger::{AccountRead, Ledger, LedgerTime, Page};
pub use name::RunName;
pub use output::{
    POSSIBLE_DUPLICATE, REJECTED_COLUMNS, RowReport, WOULD_APPLY, list_report_columns,
};
pub use plan::Intent;
pub use prediction::{PayeeCache, predict_file};
pub use record::{RunSummary, SavedCall};
pub use repeated_keys::{KeyLog, LogPosition, Repeats};
pub use replacement::{find_replacement, list_signature_keys};
pub use run::{Payer, RowState, RunEnd, RunOptions, RunResult, finish_run, pay_run};
pub use turn::Turn;
