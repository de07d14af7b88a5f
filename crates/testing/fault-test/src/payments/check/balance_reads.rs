//! A gateway's balance is the ledger's, at a height no lower than any gateway has returned before.

use super::{apply_entries, group_applied_entries};
use crate::high_water_mark::HighWaterMark;
use crate::payments::record::{Interface, PaymentRecord, Response};
use crate::violation::{Violations, require};

pub fn check_balance_reads(record: &PaymentRecord, violations: &mut Violations) {
    let results = record.calls.iter().filter_map(|call| match (call.interface, &call.response) {
        (Interface::Post(_) | Interface::Lookup(_), Response::Saved(results)) => {
            Some((call.end_ms, results.first()?.height))
        }
        _ => None,
    });
    let reads = record.balance_reads.iter().map(|read| (read.end_ms, read.height));
    let (mark, by_account) =
        (HighWaterMark::new(results.chain(reads)), group_applied_entries(record));
    for read in &record.balance_reads {
        let floor = mark.get_height_before(read.start_ms);
        require!(violations, P4, read.height >= floor, "{read:?} follows height {floor}");
        let entries = by_account.get(&read.account).into_iter().flatten().copied();
        let balances =
            apply_entries(record, entries.take_while(|entry| entry.height <= read.height));
        let expected = balances.get(read.account.0 as usize);
        require!(
            violations,
            P4,
            expected == Some(&read.balance.0),
            "{read:?}, expected {expected:?}"
        );
    }
}
