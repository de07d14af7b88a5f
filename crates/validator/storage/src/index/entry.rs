//! Index entries: which heights concern an account, a request key, a chain or a reference.

use silverbrook_types::{
    AccountId, AccountOwners, ChainIndex, FinalizedBatch, LaneError, MemberIndex, Reference,
    RequestKey, RowOutcome,
};

/// The bits of a key below those that give its kind. A collision costs a reader one extra batch.
const VALUE_BITS: u32 = 48;

enum KeyKind {
    Account,
    Request,
    Chain,
    Reference,
    AccountCount,
    /// Only in the index of the own log.
    Payment,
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

pub(crate) fn compute_payment_key(term: &[u8]) -> u64 {
    create_key(KeyKind::Payment, hash_parts(&[term]))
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
    // Each kind of key is sorted separately, which is faster, and appended in `KeyKind` order.
    let mut changes = Vec::with_capacity(2 * finalized.outcomes.len());
    let (mut request_keys, mut chain_keys, mut reference_keys) =
        (Vec::new(), Vec::new(), Vec::new());
    let mut opened_count = 0;
    let mut has_transfers = Vec::new();
    let outcomes = finalized.derive_outcomes();
    for executed in finalized.batch.iterate_executed(&outcomes) {
        request_keys.push(compute_request_key(executed.request.key));
        for (member, lane) in finalized.batch.iterate_lanes(executed.request) {
            chain_keys.push(get_chain_key(ChainIndex::from_lane(member, lane)));
        }
        let row_outcomes = &finalized.outcomes[executed.first_index as usize..];
        for (row, &outcome) in executed.request.iterate_operations().zip(row_outcomes) {
            changes.extend(row.operation.list_balance_changes(outcome));
            opened_count += i64::from(matches!(outcome, RowOutcome::Opened(_)));
        }
    }
    finalized.batch.visit_transfers(&outcomes, owners, None, |transfer| {
        reference_keys.extend(compute_reference_key(&transfer.get_reference()));
        for member in transfer.iterate_members().map(MemberIndex::as_usize) {
            has_transfers.resize(has_transfers.len().max(member + 1), false);
            has_transfers[member] = true;
        }
    })?;
    for member in (0..has_transfers.len()).filter(|&member| has_transfers[member]) {
        chain_keys.push(get_chain_key(ChainIndex::from_feed(MemberIndex(member as u16))));
    }
    radsort::sort_by_key(&mut changes, |(account, _)| account.0);
    let key_lists = [request_keys, chain_keys, reference_keys];
    let mut entries =
        Vec::with_capacity(changes.len() + key_lists.iter().map(Vec::len).sum::<usize>() + 1);
    for group in changes.chunk_by(|left, right| left.0 == right.0) {
        let change = group.iter().map(|&(_, change)| change).fold(0, i64::wrapping_add);
        entries.push(Entry { key: get_account_key(group[0].0), height, change });
    }
    for mut keys in key_lists {
        keys.sort_unstable();
        keys.dedup();
        entries.extend(keys.into_iter().map(|key| Entry { key, height, change: 0 }));
    }
    if opened_count > 0 {
        entries.push(Entry { key: ACCOUNT_COUNT_KEY, height, change: opened_count });
    }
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
