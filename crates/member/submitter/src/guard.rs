//! Makes a call depend on its caller's check of the ledger, in both lanes.

use std::collections::HashSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_client::{ClientError, LaneReader, VerifiedPage};
use silverbrook_types::limits::MAX_ANNOTATION_BYTES;
use silverbrook_types::{
    Call, Height, KeyDigest, KeyedCall, Lane, LaneStart, ROW_GUARD_ANNOTATION,
};

use crate::{State, Submitter};

/// The first byte of an annotation that holds a part of an attachment. No `Annotation` starts with it.
const ATTACHMENT_TAG: u8 = u8::MAX - 1;
/// The same, in the call of a stripe.
const STRIPE_ATTACHMENT_TAG: u8 = u8::MAX;
/// How long a validator holds a poll of the lane `rows` for a height that it does not have yet.
const POLL_WAIT: Duration = Duration::from_secs(1);

/// A call with a guard executes only if no other call with one of `stripes`, and no call of the lane `rows`
/// with one of `row_keys`, was saved above `checked_height`. It is otherwise
/// [`Resolution::Expired`](crate::Resolution::Expired).
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct CallGuard {
    /// Distinct, and below [`Self::STRIPE_COUNT`].
    pub stripes: Vec<u16>,
    pub checked_height: Height,
    /// Distinct. Each takes one call of a request.
    pub row_keys: Vec<KeyDigest>,
    /// What the ledger keeps about the check. The calls of `stripes` hold 31 bytes each, and further calls
    /// the rest.
    pub attachment: Vec<u8>,
}

impl CallGuard {
    /// Each stripe takes one call of a request.
    pub const STRIPE_COUNT: u16 = 64;

    /// The attachment of the call that precedes `following` in its request.
    pub fn read_attachment(following: &[KeyedCall]) -> Vec<u8> {
        let calls = following.iter().take_while(|call| call.outcomes.is_empty());
        let parts = calls.filter_map(|call| match &call.annotation[..] {
            [ATTACHMENT_TAG | STRIPE_ATTACHMENT_TAG, part @ ..] => Some(part),
            _ => None,
        });
        parts.flatten().copied().collect()
    }

    /// Whether the guard of the call that precedes `following` in its request has stripes.
    pub fn has_stripes(following: &[KeyedCall]) -> bool {
        following.iter().any(|call| call.annotation.first() == Some(&STRIPE_ATTACHMENT_TAG))
    }

    /// The keys of `stripes`.
    pub(crate) fn iterate_keys(&self) -> impl Iterator<Item = KeyDigest> {
        self.stripes.iter().map(|stripe| compute_guard_key("call guard", stripe))
    }

    /// The calls without operations that follow the call with `key`.
    pub fn create_calls(&self, key: KeyDigest) -> Vec<Call> {
        let mut parts = self.attachment.chunks(MAX_ANNOTATION_BYTES - 1);
        let further_keys = (self.stripes.len() as u32..parts.len() as u32)
            .map(|index| (compute_guard_key("call attachment", &(key, index)), ATTACHMENT_TAG));
        let stripe_keys = self.iterate_keys().map(|key| (key, STRIPE_ATTACHMENT_TAG));
        let calls = stripe_keys.chain(further_keys).map(|(key, tag)| {
            let annotation = parts.next().map(|part| [&[tag], part].concat());
            Call { key: Some(key), annotation: annotation.unwrap_or_default(), ..Call::default() }
        });
        calls.chain(self.row_keys.iter().copied().map(Call::create_row_guard)).collect()
    }
}

/// False for the calls of a guard whose keys nothing looks up.
pub(crate) fn is_cached_call(call: &KeyedCall) -> bool {
    !(call.outcomes.is_empty()
        && matches!(&call.annotation[..], ROW_GUARD_ANNOTATION | [ATTACHMENT_TAG, ..]))
}

/// It does not start with a time, so a cache keeps its last use.
pub(crate) fn compute_guard_key(domain: &str, value: &impl BorshSerialize) -> KeyDigest {
    let KeyDigest(mut bytes) = KeyDigest::compute(domain, value);
    bytes[0] = u8::MAX;
    KeyDigest(bytes)
}

impl Submitter {
    /// Whether another call has outdated `guard`, through the height of the cache.
    pub async fn has_guard_conflict(&self, guard: &CallGuard) -> crate::Result<bool> {
        let cursor = self.state.view.borrow().cursor;
        Ok(self.state.is_guard_outdated(guard, cursor)?
            || self.state.has_row_conflict(guard, cursor.height).await?)
    }
}

impl State {
    /// If so, no signature of the call under a height up to `last` can execute.
    pub(crate) async fn has_row_conflict(
        &self,
        guard: &CallGuard,
        last: Height,
    ) -> Result<bool, ClientError> {
        let keys = guard.row_keys.iter().copied().collect();
        Ok(self.find_row_key(keys, guard.checked_height, Some(last)).await?.is_some())
    }

    /// The first height above `after` at which the lane `rows` has one of `keys`. Without `last`, waits
    /// for one.
    pub(crate) async fn find_row_key(
        &self,
        keys: HashSet<KeyDigest>,
        mut after: Height,
        last: Option<Height>,
    ) -> Result<Option<Height>, ClientError> {
        if keys.is_empty() {
            return Ok(None);
        }
        let reader = LaneReader::new(&self.client, self.signer.member(), Lane::Rows);
        let (wait, last) =
            last.map_or((POLL_WAIT, Height(u64::MAX)), |last| (Duration::ZERO, last));
        while after < last {
            let VerifiedPage { page, header } =
                reader.read_page(LaneStart { after, since_ms: 0 }, wait).await?;
            for link in page.links.iter().filter(|link| link.height <= last) {
                let mut calls = link.entries.iter().flat_map(|request| &request.calls);
                if calls
                    .any(|call| keys.contains(&call.key) && call.annotation != ROW_GUARD_ANNOTATION)
                {
                    return Ok(Some(link.height));
                }
            }
            after = header.height;
        }
        Ok(None)
    }
}
