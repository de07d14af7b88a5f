//! Compares what the clients intended and were told with the ledger.

mod balance_reads;
mod refusals;
#[cfg(test)]
mod tests;

use std::collections::HashMap;

use itertools::{EitherOrBoth, Itertools};
use silverbrook_types::{AccountId, Height};
use uuid::Uuid;

use super::record::{
    Balances, Call, Constraint, HistoryCopy, LedgerEntry, Payment, PaymentRecord, Response,
    Statement,
};
use crate::violation::{Violation, Violations, require};

pub fn check_record(record: &PaymentRecord) -> Vec<Violation> {
    let mut violations = Violations::default();
    for failure in &record.failures {
        require!(violations, Recovery, false, "{failure}");
    }
    require!(violations, Recovery, !record.ledger.is_empty(), "the ledger has no transfer");
    check_executions(record, &mut violations);
    check_saved_results(record, &mut violations);
    check_other_responses(record, &mut violations);
    refusals::check_refusals(record, &mut violations);
    balance_reads::check_balance_reads(record, &mut violations);
    check_feeds(record, &mut violations);
    check_statements(record, &mut violations);
    check_stored_history(record, &mut violations);
    violations.0
}

/// A transfer applies at most once for each payment that holds it. A rejection is final for a key,
/// but a file's rejected row may be tried again. None executes after its deadline.
fn check_executions(record: &PaymentRecord, violations: &mut Violations) {
    let payments = record
        .payments
        .iter()
        .flat_map(|payment| payment.transfers.iter().map(move |&transfer| (transfer, payment)));
    let payments = payments.into_group_map();
    let executions = record.ledger.iter().into_group_map_by(|entry| entry.get_transfer());
    for (&index, &constraint) in &record.constraints {
        let (Constraint::Deadline(deadline_ms), payment) = (constraint, &record.payments[index])
        else {
            continue;
        };
        let entries = payment.transfers.iter().filter_map(|transfer| executions.get(transfer));
        for LedgerEntry { timestamp_ms, .. } in entries.flatten() {
            require!(
                violations,
                DeadlineKept,
                *timestamp_ms <= deadline_ms,
                "{} has the deadline {deadline_ms} ms, but executed at {timestamp_ms} ms",
                describe_payment(payment)
            );
        }
    }
    for (transfer, entries) in
        executions.iter().sorted_by_key(|(_, entries)| entries[0].get_position())
    {
        let payments = payments.get(transfer).map_or(&[][..], Vec::as_slice);
        let is_retryable = payments.first().is_some_and(|payment| payment.key.is_none());
        let count = entries.iter().filter(|entry| entry.is_applied() || !is_retryable).count();
        require!(
            violations,
            PaidOnce,
            count <= payments.len(),
            "reference {} executed {count} times, at {}, for {}",
            transfer.reference,
            entries.iter().map(|entry| format!("{}-{}", entry.height, entry.index)).join(" and "),
            payments.first().map_or("no payment".to_owned(), |payment| describe_payment(payment))
        );
    }
}

/// Each reported position holds that transfer with that status, and belongs to one payment.
fn check_saved_results(record: &PaymentRecord, violations: &mut Violations) {
    let entries: HashMap<_, _> =
        record.ledger.iter().map(|entry| (entry.get_position(), entry)).collect();
    let mut payment_indices = HashMap::new();
    for call in &record.calls {
        let Response::Saved(results) = &call.response else { continue };
        let payment = &record.payments[call.payment_index];
        let is_in_ledger = results.len() == payment.transfers.len()
            && results.iter().zip(&payment.transfers).all(|(result, &transfer)| {
                entries.get(&(result.height, result.index)).is_some_and(|entry| {
                    (entry.get_transfer(), entry.member, &entry.status)
                        == (transfer, payment.member, &result.status)
                })
            });
        require!(
            violations,
            TrueResult,
            is_in_ledger,
            "{}, which the ledger lacks",
            describe_call(record, call)
        );
        for result in results {
            let other =
                *payment_indices.entry((result.height, result.index)).or_insert(call.payment_index);
            require!(
                violations,
                TrueResult,
                other == call.payment_index,
                "{}, which is the result of payment {other}",
                describe_call(record, call)
            );
        }
    }
}

/// No saved payment is later called unpaid, each refusal has a cause, and each payment gets a result.
fn check_other_responses(record: &PaymentRecord, violations: &mut Violations) {
    let saved_calls = record.calls.iter().filter(|call| call.response.is_saved());
    let saved_calls = saved_calls.into_group_map_by(|call| call.payment_index);
    let mut has_result = vec![false; record.payments.len()];
    for call in &record.calls {
        has_result[call.payment_index] |= call.response.is_final();
        let payment = &record.payments[call.payment_index];
        let describe = || describe_call(record, call);
        match &call.response {
            Response::Unpaid(_) => {
                let mut saved_calls = saved_calls.get(&call.payment_index).into_iter().flatten();
                if let Some(Call { end_ms, .. }) =
                    saved_calls.find(|saved| call.start_ms > saved.end_ms)
                {
                    require!(
                        violations,
                        TrueResult,
                        false,
                        "{}, but it was reported saved at {end_ms} ms",
                        describe()
                    );
                }
            }
            Response::Pruned => {
                let is_uuid =
                    payment.key.as_deref().is_some_and(|key| Uuid::try_parse(key).is_ok());
                let may_be_pruned = record.pruning.is_some_and(|pruning| {
                    pruning.start_ms <= call.end_ms
                        && (!is_uuid || payment.created_ms <= pruning.start_ms)
                });
                require!(
                    violations,
                    Recovery,
                    may_be_pruned,
                    "{}, but no pruned height can hold it",
                    describe()
                );
            }
            Response::Unexpected(_) => require!(violations, TrueResult, false, "{}", describe()),
            Response::Saved(_)
            | Response::Refused(_)
            | Response::Pending(_)
            | Response::Interrupted => {}
        }
    }
    for (payment, has_result) in record.payments.iter().zip(has_result) {
        require!(violations, Recovery, has_result, "{} has no result", describe_payment(payment));
    }
}

fn check_feeds(record: &PaymentRecord, violations: &mut Violations) {
    for (&member, feed) in &record.feeds {
        let is_own =
            |account: AccountId| account.0 as usize % record.feeds.len() == member.as_usize();
        let last_height = feed.entries.last().map_or(Height(0), |entry| entry.height);
        let entries = record.get_entries(Height(0)..=feed.complete_height.max(last_height)).iter();
        let expected = entries
            .filter(|entry| entry.member == member || (entry.is_applied() && is_own(entry.to)));
        if let Some(difference) = find_difference(&feed.entries, expected) {
            require!(violations, TrueHistory, false, "the feed of member {member} {difference}");
        }
    }
}

fn check_statements(record: &PaymentRecord, violations: &mut Violations) {
    let by_account = group_applied_entries(record);
    for statement in &record.statements {
        let &Statement { account, from_height, to_height, .. } = statement;
        let subject =
            format!("the statement of account {account} for heights {from_height} to {to_height}");
        let entries = by_account.get(&account).into_iter().flatten().copied();
        let entries = entries.filter(|entry| entry.height <= to_height);
        let earlier = entries.clone().filter(|entry| entry.height < from_height);
        let expected = [apply_entries(record, earlier), apply_entries(record, entries.clone())];
        let expected = expected.map(|balances| balances[account.0 as usize]);
        let actual = [statement.opening_balance.0, statement.closing_balance.0];
        require!(
            violations,
            TrueHistory,
            actual == expected,
            "{subject} has the balances {actual:?}, expected {expected:?}"
        );
        if let Some(difference) =
            find_difference(&statement.lines, entries.filter(|entry| entry.height >= from_height))
        {
            require!(violations, TrueHistory, false, "{subject} {difference}");
        }
    }
}

/// The certified balances show that the exported ledger is complete.
fn check_stored_history(record: &PaymentRecord, violations: &mut Violations) {
    for Balances { validator, height, balances } in &record.final_balances {
        require!(
            violations,
            HistoryKept,
            *height >= record.saved_height,
            "validator {validator} ends at height {height}, but a client saw height {}",
            record.saved_height
        );
        let expected = apply_entries(record, record.get_entries(Height(0)..=*height).iter());
        require!(
            violations,
            HistoryKept,
            *balances == expected,
            "the balances of validator {validator} at height {height} are not the sum of the history"
        );
    }
    for HistoryCopy { source, heights, entries } in &record.history_copies {
        let difference = match entries {
            Ok(entries) => find_difference(entries, record.get_entries(heights.clone()).iter()),
            Err(error) => Some(format!(
                "lacks a height from {} to {}: {error}",
                heights.start(),
                heights.end()
            )),
        };
        if let Some(difference) = difference {
            require!(violations, HistoryKept, false, "{source} {difference}");
        }
    }
}

fn group_applied_entries(record: &PaymentRecord) -> HashMap<AccountId, Vec<&LedgerEntry>> {
    let applied = record.ledger.iter().filter(|entry| entry.is_applied());
    applied.flat_map(|entry| [(entry.from, entry), (entry.to, entry)]).into_group_map()
}

/// The initial balances after the applied transfers of `entries`.
fn apply_entries<'a>(
    record: &PaymentRecord,
    entries: impl Iterator<Item = &'a LedgerEntry>,
) -> Vec<u64> {
    let mut balances = record.initial_balances.clone();
    for LedgerEntry { from, to, amount, .. } in entries.filter(|entry| entry.is_applied()) {
        for (account, change) in [(from, amount.0.wrapping_neg()), (to, amount.0)] {
            if let Some(balance) = balances.get_mut(account.0 as usize) {
                *balance = balance.wrapping_add(change);
            }
        }
    }
    balances
}

fn find_difference<'a>(
    actual: &[LedgerEntry],
    expected: impl Iterator<Item = &'a LedgerEntry>,
) -> Option<String> {
    actual.iter().zip_longest(expected).find_map(|pair| match pair {
        EitherOrBoth::Both(actual, expected) if actual == expected => None,
        EitherOrBoth::Both(actual, expected) => {
            Some(format!("has {actual:?}, expected {expected:?}"))
        }
        EitherOrBoth::Left(actual) => Some(format!("has the extra {actual:?}")),
        EitherOrBoth::Right(expected) => Some(format!("ends before {expected:?}")),
    })
}

fn describe_payment(Payment { member, interface, key, transfers, .. }: &Payment) -> String {
    let name = key.clone().unwrap_or_else(|| format!("with reference {}", transfers[0].reference));
    format!("member {member}'s {} payment {name}", interface.get_name())
}

fn describe_call(record: &PaymentRecord, call: &Call) -> String {
    let Call { payment_index, interface, start_ms, end_ms, response } = call;
    let payment = describe_payment(&record.payments[*payment_index]);
    format!("{payment}: {interface:?} from {start_ms} to {end_ms} ms got {response}")
}
