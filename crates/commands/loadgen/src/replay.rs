//! Checks receipts by executing the transfers one after another on a plain array of balances.
//! It shares no code with the validators' executor.

use silverbrook_cli_support::table::receipts::RowStatus;
use silverbrook_cli_support::table::transfers::ScheduledTransfer;
use silverbrook_reference_ledger::ReferenceLedger;
use silverbrook_types::{Account, Amount, Height, MemberIndex, Outcome, Transfer};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    #[error("row {0} has an unknown status, so the order of execution is incomplete")]
    UnknownStatus(usize),
    #[error(
        "row {row_index} is at height {height} index {actual}, expected index {expected}; a \
         position is repeated, or another client wrote to the ledger during the run"
    )]
    Position { row_index: usize, height: Height, actual: u32, expected: u32 },
    #[error("row {row_index} has the outcome {actual}, but the replay gives {expected}")]
    Outcome { row_index: usize, actual: &'static str, expected: &'static str },
    #[error("the ledger has {actual} accounts, but the replay has {expected}")]
    AccountCount { actual: usize, expected: usize },
    #[error("account {account} has the balance {actual}, but the replay gives {expected}")]
    Balance { account: usize, actual: u64, expected: u64 },
}

/// Like [`replay_rows`], and compares each of `final_balances`.
pub fn check_by_replay(
    balances: Vec<u64>,
    schedule: &[ScheduledTransfer],
    statuses: &[RowStatus],
    final_balances: &[u64],
) -> Result<(), ReplayError> {
    let balances = replay_rows(balances, schedule, statuses, false)?;
    if final_balances.len() != balances.len() {
        let (actual, expected) = (final_balances.len(), balances.len());
        return Err(ReplayError::AccountCount { actual, expected });
    }
    for (account, (&actual, expected)) in final_balances.iter().zip(balances).enumerate() {
        if actual != expected {
            return Err(ReplayError::Balance { account, actual, expected });
        }
    }
    Ok(())
}

/// Executes the saved rows in ledger order on `balances`, compares each outcome, and returns the
/// final balances. Every transfer was signed by the owner of `from`. With `allows_gaps`, other
/// clients' operations may stand between the rows.
pub fn replay_rows(
    balances: Vec<u64>,
    schedule: &[ScheduledTransfer],
    statuses: &[RowStatus],
    allows_gaps: bool,
) -> Result<Vec<u64>, ReplayError> {
    let owner = MemberIndex(0);
    let accounts = balances.into_iter().map(|balance| Account { owner, balance: Amount(balance) });
    let mut ledger = ReferenceLedger { accounts: accounts.collect(), quotas: Vec::new() };
    let mut saved_rows = Vec::new();
    for (row_index, &status) in statuses.iter().enumerate() {
        match status {
            RowStatus::Saved { outcome, height, index, .. } => {
                saved_rows.push((height, index, row_index, outcome));
            }
            RowStatus::Unknown => return Err(ReplayError::UnknownStatus(row_index)),
            RowStatus::Refused | RowStatus::Expired => {}
        }
    }
    saved_rows.sort_unstable_by_key(|&(height, index, row_index, _)| (height, index, row_index));

    for batch in saved_rows.chunk_by(|left, right| left.0 == right.0) {
        let mut next_index = 0;
        for &(height, actual, row_index, outcome) in batch {
            let expected = std::mem::replace(&mut next_index, actual.saturating_add(1));
            if actual < expected || actual > expected && !allows_gaps {
                return Err(ReplayError::Position { row_index, height, actual, expected });
            }
            let ScheduledTransfer { from, to, amount, .. } = schedule[row_index];
            let expected = Outcome::from(
                ledger
                    .execute_transfer(owner, Transfer { from, to, amount, ..Transfer::default() }),
            );
            if outcome != expected {
                let (actual, expected) = (outcome.as_str(), expected.as_str());
                return Err(ReplayError::Outcome { row_index, actual, expected });
            }
        }
    }
    Ok(collect_balances(&ledger.accounts))
}

pub fn collect_balances(accounts: &[Account]) -> Vec<u64> {
    accounts.iter().map(|account| account.balance.0).collect()
}

#[cfg(test)]
mod tests {
    use silverbrook_types::{AccountId, Outcome};

    use super::*;

    /// Row 0 spends what row 1 receives, so it applies only if it is ordered second.
    fn replay_pair(statuses: [RowStatus; 2], final_balances: [u64; 3]) -> Result<(), ReplayError> {
        let schedule = [(1, 2), (0, 1)].map(|(from, to)| ScheduledTransfer {
            offset_ms: 0,
            from: AccountId(from),
            to: AccountId(to),
            amount: Amount(5),
        });
        check_by_replay(vec![5, 0, 0], &schedule, &statuses, &final_balances)
    }

    fn create_applied(height: u64, index: u32) -> RowStatus {
        RowStatus::Saved { outcome: Outcome::Applied, height: Height(height), index, latency_us: 0 }
    }

    #[test]
    fn replay_follows_ledger_order() {
        assert_eq!(replay_pair([create_applied(2, 0), create_applied(1, 0)], [0, 0, 5]), Ok(()));
        let result = replay_pair([create_applied(1, 0), create_applied(1, 1)], [0, 0, 5]);
        assert!(matches!(result, Err(ReplayError::Outcome { row_index: 0, .. })));
    }

    #[test]
    fn executed_transfer_that_was_reported_expired_is_detected() {
        let result = replay_pair([RowStatus::Expired, create_applied(1, 0)], [0, 0, 5]);
        assert_eq!(result, Err(ReplayError::Balance { account: 1, actual: 0, expected: 5 }));
    }

    #[test]
    fn allowing_gaps_still_detects_a_repeated_position() {
        let (from, to, amount) = (AccountId(0), AccountId(1), Amount(1));
        let schedule = [0, 1].map(|offset_ms| ScheduledTransfer { offset_ms, from, to, amount });
        let replay_at = |indices: [u32; 2]| {
            replay_rows(vec![2, 0], &schedule, &indices.map(|index| create_applied(1, index)), true)
        };
        assert_eq!(replay_at([3, 7]), Ok(vec![0, 2]));
        assert!(matches!(replay_at([3, 3]), Err(ReplayError::Position { actual: 3, .. })));
    }

    #[test]
    fn position_gap_or_unknown_status_is_detected() {
        let result = replay_pair([create_applied(1, 2), create_applied(1, 0)], [0, 0, 5]);
        assert!(matches!(result, Err(ReplayError::Position { actual: 2, expected: 1, .. })));
        let result = replay_pair([RowStatus::Unknown, create_applied(1, 0)], [0, 5, 0]);
        assert_eq!(result, Err(ReplayError::UnknownStatus(0)));
    }
}
