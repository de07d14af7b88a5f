//! A small valid record passes, and each planted bug breaks the expected promise.

use silverbrook_types::{AccountId, Amount, Height, MemberIndex, ValidatorIndex};

use super::check_record;
use crate::payments::record::*;
use crate::violation::Promise::{self, *};

const UUID_KEY: &str = "01a2f3c4-0000-7000-8000-000000000000";

/// Member 0 pays 10 credits to member 1 under a key at height 1, and from a file at heights 2 and
/// 3, where the last is a deliberate repeat. Height `h` is reported at `1000 h` ms.
fn create_record() -> PaymentRecord {
    let mut record = PaymentRecord { initial_balances: vec![100, 100], ..Default::default() };
    let payments = [
        (Interface::Post(0), Some(UUID_KEY), 1),
        (Interface::Submit, None, 2),
        (Interface::Submit, None, 2),
    ];
    for (height, (interface, key, reference)) in (1..).map(Height).zip(payments) {
        let (member, status) = (MemberIndex(0), APPLIED.to_owned());
        let (from, to, amount, reference) =
            (AccountId(0), AccountId(1), Amount(10), Amount(reference));
        let entry = LedgerEntry {
            height,
            index: 0,
            timestamp_ms: 1000 * height.0,
            member,
            status: status.clone(),
            from,
            to,
            amount,
            reference,
        };
        let (key, transfers) = (key.map(str::to_owned), vec![entry.get_transfer()]);
        let index =
            record.add_payment(Payment { member, interface, key, transfers, created_ms: 500 });
        let response = Response::Saved(vec![SavedTransfer { status, height, index: 0 }]);
        add_call(&mut record, index, 1000 * height.0, response);
        record.ledger.push(entry);
    }
    let (entries, height) = (record.ledger.clone(), Height(3));
    for member in [0, 1].map(MemberIndex) {
        record.feeds.insert(member, Feed { entries: entries.clone(), complete_height: height });
    }
    record.statements.push(Statement {
        account: AccountId(1),
        from_height: Height(2),
        to_height: Height(2),
        opening_balance: Amount(110),
        closing_balance: Amount(120),
        lines: entries[1..2].to_vec(),
    });
    record.final_balances.push(Balances {
        validator: ValidatorIndex(0),
        height,
        balances: vec![70, 130],
    });
    let (source, heights) = ("validator 0".to_owned(), Height(2)..=height);
    record.history_copies.push(HistoryCopy { source, heights, entries: Ok(entries[1..].to_vec()) });
    record
}

fn add_call(record: &mut PaymentRecord, payment_index: usize, time_ms: u64, response: Response) {
    let interface = record.payments[payment_index].interface;
    record.add_call(Call {
        payment_index,
        interface,
        start_ms: time_ms,
        end_ms: time_ms,
        response,
    });
}

fn execute_again(record: &mut PaymentRecord, index: usize) -> &mut LedgerEntry {
    record.ledger.push(LedgerEntry { height: Height(4), ..record.ledger[index].clone() });
    record.ledger.last_mut().unwrap()
}

fn add_balance_read(record: &mut PaymentRecord, time_ms: u64, height: u64, balance: u64) {
    let (account, balance, height) = (AccountId(1), Amount(balance), Height(height));
    record.add_balance_read(BalanceRead {
        account,
        balance,
        height,
        start_ms: time_ms,
        end_ms: time_ms + 1,
    });
}

/// Removes height 3 from the ledger, and from all that is read at the end.
fn lose_last_height(record: &mut PaymentRecord) {
    record.ledger.pop();
    for feed in record.feeds.values_mut() {
        *feed = Feed { entries: record.ledger.clone(), complete_height: Height(2) };
    }
    (record.final_balances[0].height, record.final_balances[0].balances) =
        (Height(2), vec![80, 120]);
    record.history_copies[0].entries.as_mut().unwrap().pop();
}

fn start_pruning(record: &mut PaymentRecord, start_ms: u64) {
    record.pruning = Some(Pruning { start_ms, last_height: Height(1), pruned_height_count: 1 });
}

#[track_caller]
fn expect_violation(promise: Promise, text: &str, plant_bug: impl FnOnce(&mut PaymentRecord)) {
    let mut record = create_record();
    plant_bug(&mut record);
    crate::violation::assert_violation(&check_record(&record), promise, text);
}

#[test]
fn valid_record_passes() {
    let mut record = create_record();
    add_call(&mut record, 0, 900, Response::Unpaid("unknown_request".to_owned()));
    record.constraints.insert(0, Constraint::Deadline(1000));
    add_balance_read(&mut record, 1000, 0, 100);
    // No gateway has reported height 2.
    add_balance_read(&mut record, 2500, 1, 110);
    start_pruning(&mut record, 4000);
    add_call(&mut record, 0, 5000, Response::Pruned);
    execute_again(&mut record, 1).status = "insufficient_funds".to_owned();
    let violations = check_record(&record);
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn extra_execution_is_detected_even_if_no_client_sees_it() {
    expect_violation(PaidOnce, "executed 2 times", |record| _ = execute_again(record, 0));
    expect_violation(PaidOnce, "executed 3 times", |record| _ = execute_again(record, 1));
    expect_violation(PaidOnce, "executed 2 times", |record| {
        execute_again(record, 0).status = "insufficient_funds".to_owned();
    });
    expect_violation(PaidOnce, "for no payment", |record| execute_again(record, 0).amount.0 += 1);
}

#[test]
fn reported_payment_that_was_not_made_is_detected() {
    expect_violation(TrueResult, "the ledger lacks", |record| _ = record.ledger.remove(0));
    expect_violation(TrueResult, "the ledger lacks", |record| record.ledger[0].status.clear());
    expect_violation(TrueResult, "the ledger lacks", |record| record.ledger[0].amount.0 = 1);
    expect_violation(TrueResult, "the result of payment 1", |record| {
        record.calls[2].response = record.calls[1].response.clone();
    });
}

#[test]
fn loss_of_the_newest_height_on_every_validator_is_detected() {
    expect_violation(TrueResult, "the ledger lacks", lose_last_height);
    expect_violation(HistoryKept, "a client saw height 3", |record| {
        record.calls[2].response = Response::Interrupted;
        record.saved_height = Height(2);
        add_balance_read(record, 3500, 3, 130);
        lose_last_height(record);
    });
}

#[test]
fn execution_after_a_deadline_or_false_refusal_for_one_is_detected() {
    expect_violation(DeadlineKept, "deadline 999 ms, but executed at 1000 ms", |record| {
        record.constraints.insert(0, Constraint::Deadline(999));
    });
    let refusal = Response::Refused(Refusal::DeadlinePassed);
    expect_violation(FinalRefusal, "but it executed", |record| {
        record.constraints.insert(0, Constraint::Deadline(1000));
        add_call(record, 0, 1500, refusal.clone());
    });
    // Payment 3 never executes.
    let refuse_payment = |record: &mut PaymentRecord, time_ms| {
        let mut payment = record.payments[0].clone();
        payment.transfers[0].amount = Amount(1);
        let index = record.add_payment(payment);
        record.constraints.insert(index, Constraint::Deadline(9000));
        add_call(record, index, time_ms, refusal.clone());
    };
    let mut record = create_record();
    refuse_payment(&mut record, 9001);
    assert!(check_record(&record).is_empty());
    expect_violation(FinalRefusal, "no cause", |record| refuse_payment(record, 5000));
}

#[test]
fn wrong_balance_or_height_below_that_of_any_gateway_is_detected() {
    expect_violation(P4, "expected Some(120)", |record| add_balance_read(record, 2500, 2, 110));
    expect_violation(P4, "follows height 1", |record| add_balance_read(record, 1001, 0, 100));
    expect_violation(P4, "follows height 3", |record| {
        add_balance_read(record, 3500, 3, 130);
        add_balance_read(record, 3600, 2, 120);
    });
}

#[test]
fn denial_of_a_saved_payment_or_undocumented_response_is_detected() {
    expect_violation(TrueResult, "reported saved at 1000 ms", |record| {
        add_call(record, 0, 1001, Response::Unpaid("unknown_request".to_owned()));
    });
    expect_violation(TrueResult, "internal", |record| {
        add_call(record, 0, 0, Response::Unexpected("internal".to_owned()));
    });
}

#[test]
fn no_gateway_may_deny_a_saved_key() {
    for (gateway, code) in [(0, "unknown_request"), (1, "unknown_request"), (1, "request_expired")]
    {
        expect_violation(TrueResult, "reported saved at 1000 ms", |record| {
            add_call(record, 0, 1001, Response::Unpaid(code.to_owned()));
            record.calls.last_mut().unwrap().interface = Interface::Lookup(gateway);
        });
    }
}

#[test]
fn refusal_of_a_call_that_executes_or_without_cause_is_detected() {
    // Payment 3 never executes. Payment 0 has spent 10 of the limit.
    let refuse_payment = |record: &mut PaymentRecord, amount, constraint, refusal| {
        let mut payment = record.payments[0].clone();
        payment.transfers[0].amount = Amount(amount);
        let index = record.add_payment(payment);
        record.constraints.extend([(0, Constraint::DailyLimit(0)), (index, constraint)]);
        add_call(record, index, 0, Response::Refused(refusal));
    };
    for (refusal, cause, no_cause) in [
        (Refusal::LimitExceeded, Constraint::DailyLimit(0), Constraint::DailyLimit(1)),
        (Refusal::Conflict, Constraint::SharedKey(0), Constraint::SharedKey(3)),
    ] {
        let mut record = create_record();
        refuse_payment(&mut record, DAILY_LIMIT - 9, cause, refusal);
        assert!(check_record(&record).is_empty());
        expect_violation(FinalRefusal, "no cause", |record| {
            refuse_payment(record, DAILY_LIMIT, no_cause, refusal)
        });
        expect_violation(FinalRefusal, "but it executed", |record| {
            add_call(record, 0, 600, Response::Refused(refusal))
        });
    }
    expect_violation(LimitKept, "paid 401", |record| {
        record.constraints.insert(0, Constraint::DailyLimit(0));
        record.payments[0].transfers[0].amount = Amount(DAILY_LIMIT + 1);
        record.ledger[0].amount = Amount(DAILY_LIMIT + 1);
    });
}

#[test]
fn gap_or_repeat_in_a_feed_or_statement_is_detected() {
    let mutations: [fn(&mut Vec<LedgerEntry>); 3] = [
        |entries| _ = entries.remove(0),
        |entries| _ = entries.pop(),
        |entries| entries.push(entries[0].clone()),
    ];
    for mutate in mutations {
        expect_violation(TrueHistory, "feed of member 1", |record| {
            mutate(&mut record.feeds.get_mut(&MemberIndex(1)).unwrap().entries);
        });
        expect_violation(TrueHistory, "statement", |record| {
            mutate(&mut record.statements[0].lines)
        });
    }
    expect_violation(TrueHistory, "expected [110, 120]", |record| {
        record.statements[0].opening_balance.0 = 100;
    });
}

#[test]
fn lost_height_is_detected() {
    expect_violation(HistoryKept, "validator 0 lacks a height from 2 to 3", |record| {
        record.history_copies[0].entries = Err(String::new());
    });
    expect_violation(HistoryKept, "validator 0 ends before", |record| {
        record.history_copies[0].entries.as_mut().unwrap().pop();
    });
    expect_violation(HistoryKept, "not the sum of the history", |record| _ = record.ledger.pop());
}

#[test]
fn unresolved_payment_or_refusal_without_cause_is_detected() {
    expect_violation(Recovery, "has no result", |record| {
        record.calls[0].response = Response::Interrupted
    });
    expect_violation(Recovery, "no pruned height", |record| {
        add_call(record, 1, 5000, Response::Pruned)
    });
    expect_violation(Recovery, "no pruned height", |record| {
        start_pruning(record, 400);
        add_call(record, 0, 600, Response::Pruned);
    });
    expect_violation(Recovery, "exited", |record| record.failures.push("exited".to_owned()));
}
