//! Index entries: which heights concern an account or a request key.

use silverbrook_types::{AccountId, FinalizedBatch, Operation, Outcome, RequestKey};

/// Request keys are hashed to this many bits. A collision costs a reader one extra batch.
const REQUEST_HASH_BITS: u32 = 48;

/// "The batch at `height` concerns `key`."
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Entry {
    pub key: u64,
    pub height: u64,
    /// The net change of an account's balance in this batch. Zero for a request.
    pub change: i64,
}

impl Entry {
    /// What entries sort by.
    pub fn get_position(&self) -> (u64, u64) {
        (self.key, self.height)
    }
}

pub(crate) fn get_account_key(account: AccountId) -> u64 {
    account.0.into()
}

/// Sorts after every account key.
pub(crate) fn compute_request_key(key: RequestKey) -> u64 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&key.member.0.to_le_bytes()).update(&key.id.0);
    let mut hash = [0; 8];
    hasher.finalize_xof().fill(&mut hash);
    1 << REQUEST_HASH_BITS | u64::from_le_bytes(hash) >> (64 - REQUEST_HASH_BITS)
}

/// Returns one entry per request key and per account of an applied transfer, sorted.
pub(super) fn compute_entries(finalized: &FinalizedBatch) -> Box<[Entry]> {
    let height = finalized.header().height.0;
    let mut entries = Vec::with_capacity(2 * finalized.outcomes.len());
    let mut outcomes = finalized.outcomes.iter();
    for signed in &finalized.batch.requests {
        entries.push(Entry { key: compute_request_key(signed.request.key), height, change: 0 });
        for pair in signed.request.operations.iter().zip(&mut outcomes) {
            if let (Operation::Transfer(transfer), Outcome::Applied) = pair {
                let amount = transfer.amount.0 as i64;
                let changes = [(transfer.from, amount.wrapping_neg()), (transfer.to, amount)];
                entries.extend(changes.map(|(account, change)| Entry {
                    key: get_account_key(account),
                    height,
                    change,
                }));
            }
        }
    }
    entries.sort_unstable_by_key(|entry| entry.key);
    entries.dedup_by(|duplicate, kept| {
        let is_duplicate = duplicate.key == kept.key;
        if is_duplicate {
            kept.change = kept.change.wrapping_add(duplicate.change);
        }
        is_duplicate
    });
    entries.into()
}
