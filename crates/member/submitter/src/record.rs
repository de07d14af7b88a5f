//! What a submitter takes, and what it returns.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_client::{UnpaidProof, get_unix_time_ms};
use silverbrook_types::limits::EXTENSION_BYTES_PER_COST;
use silverbrook_types::{
    Amount, Call, ContentDigest, Digest, Height, KeyDigest, Operation, Outcome, RequestId, encode,
};

use crate::key::RelatedDigest;
use crate::{CallGuard, IdempotencyKey, RefusalCause};

pub(crate) const DAY_MS: u64 = 86_400_000;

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
    /// The cache stores it after the fields of format version 3.
    #[borsh(skip)]
    pub(crate) extension: SubmissionExtension,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SubmissionExtension {
    /// The digest of the key's canonical form, if that is another.
    pub alias: Option<KeyDigest>,
    origin: Option<CallOrigin>,
    pub guard: CallGuard,
    pub related: Option<RelatedDigest>,
    /// A field of format version 4, which the stored encoding keeps.
    _may_be_hash: bool,
    /// The height of the cache when the call was admitted. `None` until then.
    pub accepted_height: Option<Height>,
    /// With a cause, its request has a placeholder instead of the call. No refusal is stored, and `None` has
    /// the encoding of the flag that format version 5 had here.
    refusal: Option<RefusalCause>,
    /// See [`IdempotencyKey::has_backslash`].
    pub has_backslash: bool,
    /// See [`Submission::with_deadline`].
    pub deadline_ms: Option<u64>,
    /// See [`IdempotencyKey::compute_plain_digest`].
    pub plain_key: Option<KeyDigest>,
    /// See [`Submission::with_alternative_key`].
    pub alternative_key: Option<KeyDigest>,
}

/// Who submitted a call. It is stored with a pending call, and not sent to the ledger.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CallOrigin {
    pub credential: Digest,
    pub name: String,
    /// See [`IdempotencyKey::as_str`].
    pub key_text: String,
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
    /// This call has no operations, and its key is another digest of the preceding call's key.
    Alias = 3,
    /// This call has a placeholder, or is an alias of one that has. It leaves its key unused.
    Refusal = 4,
    /// This call has no operations, and its key is a digest of the refused call's owner, key and contents.
    RefusedCall(RefusalCause) = 5,
}

/// A digest of the name of one of a member's callers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Owner([u8; 8]);

/// One owner's allowance for one day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Budget {
    pub(crate) owner: Owner,
    /// Days since 1970-01-01, in UTC.
    day: u32,
}

/// The final answer for a submission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// Finalized. An outcome may be a rejection.
    Saved(Arc<CallRecord>),
    /// No request of this submitter executes it. Submitting it again is safe.
    Expired(UnpaidProof),
    /// The ledger has a missed deadline as the key's result, so no call with that key ever executes. The record
    /// is that of a placeholder, and may have another owner.
    DeadlinePassed(Arc<CallRecord>),
    /// The ledger has the key with other contents.
    Conflict(Arc<CallRecord>),
    /// The key was used and its result is no longer kept, or an earlier use would be in history that is
    /// not available.
    Pruned,
    /// The ledger has a refusal of this call. Its key is unused, and no writer signs a call with the same owner,
    /// key and contents for [`REFUSAL_PERIOD_MS`](crate::REFUSAL_PERIOD_MS).
    Refused(RefusalCause, UnpaidProof),
    /// The ledger lacks the key, and this attempt changed nothing.
    Unsent(UnsentReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsentReason {
    #[error(
        "a new idempotency key must not have a backslash, because HTTP libraries disagree on its \
         escaping; this key is unpaid, so choose another"
    )]
    Backslash,
    #[error("the token's limits exclude too many of its calls; this call changed nothing")]
    TooManyRefusals,
    #[error(
        "this key cannot be checked, so nothing is sent: release 1 launched this ledger and pays without \
         recording keys, until the member's transfer key is replaced. Run `silverbrook rotate-key --key \
         transfer` once, and then repeat the same key"
    )]
    Release1MayPay,
    #[error(
        "a restart has discarded this key's call, of which the ledger had rejected an operation. A repeat could \
         apply that beside its retry, so nothing is sent. Send what had applied, if anything, under a new key"
    )]
    DiscardedRejection,
    #[error(
        "a restart has discarded this key's call, whose grant has ended or would get another id. No repeated end \
         would remove it, so nothing is sent. If you need that grant, create it under a new key"
    )]
    DiscardedGrant,
    #[error(
        "a restart has discarded this key's call, and its account now has a grant that it did not have then. A \
         repeat would renew that grant, so nothing is sent. Repeat this key once that grant's end has been repeated"
    )]
    UnrepeatedEnd,
    /// A refusal follows, so [`Submitter::wait_for_resolution`](crate::Submitter::wait_for_resolution) never
    /// returns this.
    #[error("the call would exceed the token's daily limit of {limit}, of which {spent} is used")]
    DailyLimit { spent: Amount, limit: Amount },
}

impl Submission {
    pub fn new(key: &IdempotencyKey, call: Call) -> Self {
        let extension = SubmissionExtension {
            alias: key.compute_alias_digest(),
            related: key.compute_related_digest(),
            has_backslash: key.has_backslash(),
            plain_key: key.compute_plain_digest(),
            ..Default::default()
        };
        let (key, key_time_ms) = (key.compute_digest(), key.get_time_ms());
        let (content_digest, call) =
            (call.compute_content_digest(), Call { key: Some(key), ..call });
        Self {
            key,
            call,
            content_digest,
            key_time_ms,
            earlier_expiry_ms: 0,
            limit: None,
            extension,
        }
    }

    /// Records `owner` with the key, and counts the call in the owner's sum of this UTC day, through
    /// any writer of the lane. With `daily_limit`, it executes only if that sum is then at most that.
    #[must_use]
    pub fn with_owner(mut self, owner: Owner, daily_limit: Option<Amount>) -> Self {
        let budget = Budget::for_today(owner);
        self.limit = daily_limit.map(|limit| (budget, limit));
        let amount = sum_amounts(&self.call.operations);
        self.call.annotation = encode(&Annotation::Spending(budget, amount));
        self
    }

    /// Records `owner` with the key, for an owner that can never get a daily limit.
    #[must_use]
    pub fn with_unlimited_owner(mut self, owner: Owner) -> Self {
        self.call.annotation = encode(&Annotation::Owner(owner));
        self
    }

    /// Names the other key under which the owner may have made this call in heights that a restart has discarded:
    /// the plain one, or that of its namespace. The discarded calls of other owners then do not count.
    #[must_use]
    pub fn with_alternative_key(mut self, key: &IdempotencyKey) -> Self {
        self.extension.alternative_key = Some(key.compute_digest());
        self
    }

    #[must_use]
    pub fn with_origin(mut self, origin: CallOrigin) -> Self {
        self.extension.origin = Some(origin);
        self
    }

    #[must_use]
    pub fn with_guard(mut self, guard: CallGuard) -> Self {
        self.extension.guard = guard;
        self
    }

    /// No batch whose timestamp is after the Unix time `deadline_ms` executes the call. Once the
    /// ledger's time has passed it, the miss is saved as the key's result.
    #[must_use]
    pub fn with_deadline(mut self, deadline_ms: Option<u64>) -> Self {
        self.extension.deadline_ms = deadline_ms;
        self
    }

    /// It keeps the call, which decides what an earlier use of the key means.
    pub(crate) fn into_refusal(mut self, cause: RefusalCause) -> Self {
        (self.limit, self.extension.guard) = (None, CallGuard::default());
        (self.extension.refusal, self.extension.deadline_ms) = (Some(cause), None);
        self
    }

    pub(crate) fn is_refusal(&self) -> bool {
        self.extension.refusal.is_some()
    }

    /// `None` also for a call that format version 3 or earlier stored.
    pub fn origin(&self) -> Option<&CallOrigin> {
        self.extension.origin.as_ref()
    }

    /// The operations that its request has.
    pub fn operations(&self) -> &[Operation] {
        if self.is_refusal() { &[Operation::PLACEHOLDER] } else { &self.call.operations }
    }

    /// The call's share of the send window. Calls share a request, so its envelope does not count.
    pub(crate) fn compute_cost(&self) -> usize {
        let references = self.call.references.values();
        let reference_cost = references.map(|it| it.as_str().len() / EXTENSION_BYTES_PER_COST);
        self.operations().len() + reference_cost.sum::<usize>()
    }

    pub fn get_owner(&self) -> Option<Owner> {
        Annotation::decode(&self.call.annotation)?.get_owner()
    }

    pub fn get_daily_limit(&self) -> Option<Amount> {
        self.limit.map(|(_, limit)| limit)
    }

    /// The digest of the key, and then its alias.
    pub(crate) fn iterate_keys(&self) -> impl Iterator<Item = KeyDigest> + Clone + use<> {
        std::iter::once(self.key).chain(self.extension.alias)
    }

    /// The calls that stand for the submission in a request.
    pub(crate) fn create_calls(&self) -> impl Iterator<Item = Call> + use<> {
        let (call, alias_annotation) = match self.is_refusal() {
            true => (
                Call {
                    operations: self.operations().to_vec(),
                    ..create_empty_call(self.key, Annotation::Refusal)
                },
                Annotation::Refusal,
            ),
            false => (self.call.clone(), Annotation::Alias),
        };
        let alias = self.extension.alias.map(|key| create_empty_call(key, alias_annotation));
        let refused_call = self.extension.refusal.map(|cause| {
            create_empty_call(self.compute_refusal_digest(), Annotation::RefusedCall(cause))
        });
        let guards = self.extension.guard.create_calls(self.key);
        std::iter::once(call).chain(alias).chain(refused_call).chain(guards)
    }

    /// The calls that save a missed deadline as the result of the key. Only the contents mark it, because the
    /// caches of earlier releases keep those, and drop an annotation that they do not know.
    pub fn create_missed_deadline_calls(&self) -> impl Iterator<Item = Call> + use<> {
        let annotation = self.get_owner().map(|owner| encode(&Annotation::Owner(owner)));
        let (key, annotation) = (Some(self.key), annotation.unwrap_or_default());
        let call = Call { key, annotation, ..create_placeholder() };
        let alias = self.extension.alias.map(|key| create_empty_call(key, Annotation::Alias));
        std::iter::once(call).chain(alias)
    }
}

fn create_empty_call(key: KeyDigest, annotation: Annotation) -> Call {
    Call { key: Some(key), annotation: encode(&annotation), ..Call::default() }
}

fn create_placeholder() -> Call {
    Call { operations: vec![Operation::PLACEHOLDER], ..Call::default() }
}

/// Whether a use of a caller's key with `content_digest`, other than a refusal, is a missed deadline.
pub fn is_missed_deadline(content_digest: ContentDigest) -> bool {
    static DIGEST: LazyLock<ContentDigest> =
        LazyLock::new(|| create_placeholder().compute_content_digest());
    content_digest == *DIGEST
}

/// Saturates at the largest amount.
pub fn sum_amounts<'a>(operations: impl IntoIterator<Item = &'a Operation>) -> Amount {
    let transfers = operations.into_iter().filter_map(|operation| operation.get_debit());
    Amount(transfers.fold(0, |sum: u64, transfer| sum.saturating_add(transfer.amount.0)))
}

impl Owner {
    pub fn from_name(name: &str) -> Self {
        let KeyDigest(digest) = KeyDigest::compute("spender", &name);
        Self(std::array::from_fn(|index| digest[index]))
    }
}

impl Annotation {
    pub(crate) fn get_owner(self) -> Option<Owner> {
        match self {
            Self::Spending(Budget { owner, .. }, _) | Self::Owner(owner) => Some(owner),
            Self::Alias | Self::Refusal | Self::RefusedCall(_) => None,
        }
    }

    /// `None` also for the annotation of another program.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() { None } else { borsh::from_slice(bytes).ok() }
    }
}

impl Budget {
    pub(crate) fn for_today(owner: Owner) -> Self {
        Self { owner, day: 0 }.with_time(get_unix_time_ms())
    }

    /// The owner's budget of the day that contains `unix_ms`.
    pub(crate) fn with_time(self, unix_ms: u64) -> Self {
        Self { day: (unix_ms / DAY_MS) as u32, ..self }
    }

    pub(crate) fn get_period_ms(&self) -> Range<u64> {
        let start_ms = u64::from(self.day) * DAY_MS;
        start_ms..start_ms + DAY_MS
    }
}

impl CallRecord {
    /// `None` if a command or an earlier release made the call.
    pub fn get_owner(&self) -> Option<Owner> {
        self.annotation?.get_owner()
    }

    /// Whether this is the record of a missed deadline, and not of a caller's operations.
    pub fn is_missed_deadline(&self) -> bool {
        is_missed_deadline(self.content_digest)
    }

    /// What the call adds to a budget.
    pub(crate) fn get_spending(&self) -> Option<(Budget, Amount)> {
        let Some(Annotation::Spending(budget, amount)) = self.annotation else { return None };
        self.is_paid().then_some((budget, amount))
    }

    /// Whether any transfer of the call applied.
    pub fn is_paid(&self) -> bool {
        self.outcomes.contains(&Outcome::Applied)
    }
}
