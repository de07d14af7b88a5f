//! Index entries: which heights concern an account, a request key, a chain or a reference.

use silverbrook_types::{
    AccountId, AccountOwners, ChainIndex, FinalizedBatch, LaneError, MemberIndex, Outcome,
    Reference, RequestKey,
};

/// The bits of a key below those that give its kind. A collision costs a reader one extra batch.
const VALUE_BITS: u32 = 48;

enum KeyKind {
    Account,
    Request,
    Chain,
    Reference,
    AccountCount,
}

/// Its change is the number of accounts that the batch opened.
pub(crate) const ACCOUNT_COUNT_KEY: u64 = create_key(KeyKind::AccountCount, 0);

/// "The batch at `height` concerns `key`."
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Entry {
    pub key: u64,
    pub height: u64,
    /// The batch's net change of an account's balance, or of the account count. Otherwise zero.
    pub change: i64,
}

impl Entry {
    /// What entries sort by.
    pub fn get_position(&self) -> (u64, u64) {
        (self.key, self.height)
    }
}

pub(crate) fn get_account_key(account: AccountId) -> u64 {
    create_key(KeyKind::Account, account.0.into())
}

pub(crate) fn compute_request_key(key: RequestKey) -> u64 {
    create_key(KeyKind::Request, hash_parts(&[&key.member.0.to_le_bytes(), &key.id.0]))
}

pub(crate) fn get_chain_key(chain: ChainIndex) -> u64 {
    create_key(KeyKind::Chain, chain.as_usize() as u64)
}

/// `None` for the default reference, which is not indexed.
pub(crate) fn compute_reference_key(reference: &Reference) -> Option<u64> {
    let value = match reference {
        Reference::Number(0) => return None,
        // Not hashed, so that consecutive numbers take one byte each in a run.
        Reference::Number(number) => number ^ number >> VALUE_BITS,
        Reference::Text(text) => hash_parts(&[text.as_str().as_bytes()]),
    };
    Some(create_key(KeyKind::Reference, value))
}

/// Returns one entry per key that the batch concerns, sorted.
pub(super) fn compute_entries(
    finalized: &FinalizedBatch,
    owners: &AccountOwners,
) -> Result<Box<[Entry]>, LaneError> {
    let height = finalized.header().height.0;
    let mut entries = Vec::with_capacity(3 * finalized.outcomes.len());
    let mut push_entry = |key, change| entries.push(Entry { key, height, change });
    let mut has_transfers = Vec::new();
    for executed in finalized.batch.iterate_executed(&finalized.outcomes) {
        push_entry(compute_request_key(executed.request.key), 0);
        if let Some((member, lane)) = executed.request.get_key_lane() {
            push_entry(get_chain_key(ChainIndex::from_lane(member, lane)), 0);
        }
        for (operation, &outcome) in executed.request.operations.iter().zip(executed.outcomes) {
            for (account, change) in operation.list_balance_changes(outcome) {
                push_entry(get_account_key(account), change);
            }
            if let Outcome::Opened(_) = outcome {
                push_entry(ACCOUNT_COUNT_KEY, 1);
            }
        }
    }
    finalized.batch.visit_transfers(&finalized.outcomes, owners, None, |transfer| {
        if let Some(key) = compute_reference_key(&transfer.get_reference()) {
            push_entry(key, 0);
        }
        for member in transfer.iterate_members().map(MemberIndex::as_usize) {
            has_transfers.resize(has_transfers.len().max(member + 1), false);
            has_transfers[member] = true;
        }
    })?;
    for member in (0..has_transfers.len()).filter(|&member| has_transfers[member]) {
        push_entry(get_chain_key(ChainIndex::from_feed(MemberIndex(member as u16))), 0);
    }
    entries.sort_unstable_by_key(|entry| entry.key);
    entries.dedup_by(|duplicate, kept| {
        let is_duplicate = duplicate.key == kept.key;
        if is_duplicate {
            kept.change = kept.change.wrapping_add(duplicate.change);
        }
        is_duplicate
    });
    Ok(entries.into())
}

const fn create_key(kind: KeyKind, value: u64) -> u64 {
    (kind as u64) << VALUE_BITS | value & ((1 << VALUE_BITS) - 1)
}

fn hash_parts(parts: &[&[u8]]) -> u64 {
    let (mut hasher, mut hash) = (blake3::Hasher::new(), [0; 8]);
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize_xof().fill(&mut hash);
    u64::from_le_bytes(hash)
}
