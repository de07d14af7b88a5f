//! The promises, and the violations that the checks collect.

use serde::Serialize;

/// The promises of `docs/concepts/guarantees.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// A saved transfer has a certificate, and survives.
    P1,
    /// One state per height.
    P2,
    /// Credits are conserved, and an auditor can verify it.
    P3,
    /// A read is a finalized prefix, and heights never decrease for a client.
    P4,
    /// Without a quorum, submissions are delayed or refused.
    P5,
    /// Each finalized state is the result of its batch.
    P6,
    /// Only an owner debits, and at most once per request.
    P7,
    /// An idempotency key or a file's row is paid at most once.
    PaidOnce,
    /// Each result that a gateway or command reported is the ledger's.
    TrueResult,
    /// A call that a gateway refuses for good never executes, and the ledger shows the cause.
    FinalRefusal,
    /// A token pays no more than its daily limit, over all gateways.
    LimitKept,
    /// No batch with a timestamp after a call's deadline executes it.
    DeadlineKept,
    /// Feeds and statements equal the ledger.
    TrueHistory,
    /// Each validator keeps every unpruned height, and its backup every height.
    HistoryKept,
    /// After the faults, every validator serves and every request has a verdict.
    Recovery,
}

#[derive(Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

#[derive(Default)]
pub struct Violations(pub Vec<Violation>);

/// Records a violation of `$promise` unless `$condition` holds.
macro_rules! require {
    ($violations:expr, $promise:ident, $condition:expr, $($detail:tt)+) => {
        if !$condition {
            let (promise, detail) = ($crate::violation::Promise::$promise, format!($($detail)+));
            $violations.0.push($crate::violation::Violation { promise, detail });
        }
    };
}
pub(crate) use require;

#[cfg(test)]
#[track_caller]
pub fn assert_violation(violations: &[Violation], promise: Promise, text: &str) {
    let is_found = violations.iter().any(|v| v.promise == promise && v.detail.contains(text));
    assert!(is_found, "expected {promise:?} with {text:?} in {violations:#?}");
}
