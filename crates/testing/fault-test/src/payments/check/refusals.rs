//! A final refusal names no call that executes, and the ledger shows its cause.

use std::collections::{HashMap, HashSet};

use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;

use super::describe_call;
use crate::payments::record::{Constraint, DAILY_LIMIT, PaymentRecord, Refusal, Response};
use crate::violation::{Violations, require};

pub fn check_refusals(record: &PaymentRecord, violations: &mut Violations) {
    let executed: HashMap<_, _> =
        record.ledger.iter().map(|entry| (entry.get_transfer(), entry.is_applied())).collect();
    let is_executed = |index: usize| {
        record.payments[index].transfers.iter().any(|transfer| executed.contains_key(transfer))
    };
    // A payment that was sent after midnight may count against either day's limit.
    let calls_after_midnight = record
        .calls
        .iter()
        .filter(|call| record.midnight_ms.is_some_and(|time_ms| call.end_ms >= time_ms));
    let after_midnight: HashSet<_> = calls_after_midnight.map(|call| call.payment_index).collect();
    // By member and token: the sum that counts against the first day, and the whole sum.
    let mut spending = HashMap::<_, (u64, u64)>::new();
    for (&index, &constraint) in &record.constraints {
        let (Constraint::DailyLimit(token), payment) = (constraint, &record.payments[index]) else {
            continue;
        };
        let applied =
            payment.transfers.iter().filter(|transfer| executed.get(transfer) == Some(&true));
        let amount: u64 = applied.map(|transfer| transfer.amount.0).sum();
        let (first_day, total) = spending.entry((payment.member, token)).or_default();
        *first_day += if after_midnight.contains(&index) { 0 } else { amount };
        *total += amount;
    }
    for ((member, token), (spent, _)) in &spending {
        require!(
            violations,
            LimitKept,
            *spent <= DAILY_LIMIT,
            "token {token} of member {member} paid {spent}, above its limit of {DAILY_LIMIT}"
        );
    }
    for call in &record.calls {
        let Response::Refused(refusal) = call.response else { continue };
        let (index, payment) = (call.payment_index, &record.payments[call.payment_index]);
        let has_new_limit = refusal == Refusal::LimitExceeded && after_midnight.contains(&index);
        require!(
            violations,
            FinalRefusal,
            has_new_limit || !is_executed(index),
            "{}, but it executed",
            describe_call(record, call)
        );
        let has_cause = match (refusal, record.constraints.get(&index)) {
            (Refusal::Conflict, Some(&Constraint::SharedKey(other))) => is_executed(other),
            (Refusal::LimitExceeded, Some(&Constraint::DailyLimit(token))) => {
                let amount: u64 = payment.transfers.iter().map(|transfer| transfer.amount.0).sum();
                spending[&(payment.member, token)].1 + amount > DAILY_LIMIT
            }
            (Refusal::DeadlinePassed, Some(&Constraint::Deadline(deadline_ms))) => {
                deadline_ms < record.start_unix_ms + call.end_ms + MAX_CLOCK_DRIFT_MS
            }
            _ => false,
        };
        require!(
            violations,
            FinalRefusal,
            has_cause,
            "{}, but the ledger shows no cause",
            describe_call(record, call)
        );
    }
}
