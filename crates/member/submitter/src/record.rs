//! What a submitter takes, and what it returns.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_client::get_unix_time_ms;
use silverbrook_types::{
    Amount, Call, ContentDigest, Height, KeyDigest, Operation, Outcome, RequestId, encode,
};

use crate::IdempotencyKey;

const DAY_MS: u64 = 86_400_000;

/// Operations that execute at most once for their key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub(crate) key: KeyDigest,
    pub(crate) call: Call,
    pub(crate) content_digest: ContentDigest,
    /// The creation time that the key itself shows.
    pub(crate) key_time_ms: Option<u64>,
    /// The latest expiry of the key's earlier attempts, or zero. Format version 2 stored a height
    /// here, which reads as a time in the past.
    pub(crate) earlier_expiry_ms: u64,
    pub(crate) limit: Option<(Budget, Amount)>,
}

/// The ledger's record of the latest use of a key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallRecord {
    pub height: Height,
    pub timestamp_ms: u64,
    pub request_id: RequestId,
    /// The index within the batch of the call's first operation.
    pub first_index: u32,
    pub content_digest: ContentDigest,
    pub outcomes: Vec<Outcome>,
    pub annotation: Option<Annotation>,
}

/// What a writer stores on the ledger with a call, for the other writers of its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Annotation {
    /// On the ledger, the sum of the call's amounts. In a [`KeyCache`](crate::KeyCache), the sum
    /// that counts against the budget.
    Spending(Budget, Amount) = 0,
    Owner(Owner) = 2,
}

/// A digest of the name of one of a member's callers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Owner([u8; 8]);

/// One owner's allowance for one day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Budget {
    owner: Owner,
    /// Days since 1970-01-01, in UTC.
    day: u32,
}

/// The final answer for a submission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// Finalized. An outcome may be a rejection.
    Saved(Arc<CallRecord>),
    /// No request of this submitter executes it. Submitting it again is safe.
    Expired,
    /// The ledger has the key with other contents.
    Conflict(Arc<CallRecord>),
    /// An earlier use of the key would be in history that is no longer available.
    Pruned,
    /// The ledger shows that the owner has spent too much of the day's `limit` for this call.
    LimitExceeded { spent: Amount, limit: Amount },
}

impl Submission {
    pub fn new(key: &IdempotencyKey, call: Call) -> Self {
        let (key, key_time_ms) = (key.compute_digest(), key.get_time_ms());
        let (content_digest, call) =
            (call.compute_content_digest(), Call { key: Some(key), ..call });
        Self { key, call, content_digest, key_time_ms, earlier_expiry_ms: 0, limit: None }
    }

    /// Records `owner` with the key. With `daily_limit`, the call executes only if the owner's
    /// transfers in this UTC day, through any writer of the lane, then sum to at most that.
    #[must_use]
    pub fn with_owner(mut self, owner: Owner, daily_limit: Option<Amount>) -> Self {
        self.limit = daily_limit.map(|limit| (Budget::for_today(owner), limit));
        self.call.annotation = encode(&match self.limit {
            Some((budget, _)) => Annotation::Spending(budget, sum_amounts(&self.call.operations)),
            None => Annotation::Owner(owner),
        });
        self
    }
}

/// Saturates at the largest amount.
pub fn sum_amounts<'a>(operations: impl IntoIterator<Item = &'a Operation>) -> Amount {
    let transfers = operations.into_iter().filter_map(|operation| operation.as_transfer());
    Amount(transfers.fold(0, |sum: u64, transfer| sum.saturating_add(transfer.amount.0)))
}

impl Owner {
    pub fn from_name(name: &str) -> Self {
        let KeyDigest(digest) = KeyDigest::compute("spender", &name);
        Self(std::array::from_fn(|index| digest[index]))
    }
}

impl Annotation {
    pub(crate) fn get_owner(self) -> Owner {
        match self {
            Self::Spending(Budget { owner, .. }, _) | Self::Owner(owner) => owner,
        }
    }

    /// `None` also for the annotation of another program.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() { None } else { borsh::from_slice(bytes).ok() }
    }
}

impl Budget {
    pub(crate) fn for_today(owner: Owner) -> Self {
        Self { owner, day: (get_unix_time_ms() / DAY_MS) as u32 }
    }

    pub(crate) fn get_period_ms(&self) -> Range<u64> {
        let start_ms = u64::from(self.day) * DAY_MS;
        start_ms..start_ms + DAY_MS
    }

    /// Every request that spends from the budget carries this key, so the ledger orders one only if
    /// its writer has seen all earlier ones.
    pub(crate) fn compute_guard_key(&self) -> KeyDigest {
        let KeyDigest(mut bytes) = KeyDigest::compute("budget guard", self);
        bytes[0] = u8::MAX;
        KeyDigest(bytes)
    }
}

impl CallRecord {
    /// `None` if a command or an earlier release made the call.
    pub fn get_owner(&self) -> Option<Owner> {
        self.annotation.map(Annotation::get_owner)
    }

    /// Whether any transfer of the call applied.
    pub fn is_paid(&self) -> bool {
        self.outcomes.contains(&Outcome::Applied)
    }
}
