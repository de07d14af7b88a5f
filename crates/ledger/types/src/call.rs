//! The extension of a request: its calls, their idempotency keys, and text references.
//!
//! None of it enters the batch circuit. The member's signature and the finality header cover it.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use silverbrook_crypto::define_bytes;

use crate::limits::{
    EXTENSION_BYTES_PER_COST, MAX_ANNOTATION_BYTES, MAX_REQUEST_CALLS, REQUEST_COST,
};
use crate::{
    Digest, Height, MemberIndex, Operation, Reference, Request, RequestError, RequestKey,
    TextReference, Transfer,
};

const CONTENT_DOMAIN: &str = "call content";
/// Makes a call of the lane `keys` that has no operations a row guard. Its key and the same key in the lane
/// `rows` exclude each other, but two row guards do not.
pub const ROW_GUARD_ANNOTATION: &[u8] = b"row guard";

define_bytes!(
    /// Digest of a caller's idempotency key.
    KeyDigest[16]
);
define_bytes!(
    /// Digest of a call's operations and text references.
    ContentDigest[16]
);
define_bytes!(
    /// Random bytes that keep the input of a digest from being guessed.
    Salt[16]
);

/// A member's namespace of idempotency keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(BorshSerialize, BorshDeserialize, derive_more::Display, derive_more::FromStr)]
pub enum Lane {
    /// Keys that callers choose.
    #[display("keys")]
    Keys,
    /// Keys that are derived from the rows of files.
    #[display("rows")]
    Rows,
}

/// An idempotency key with its namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LaneKey {
    pub member: MemberIndex,
    pub lane: Lane,
    pub is_row_guard: bool,
    pub digest: KeyDigest,
}

impl LaneKey {
    /// The keys whose use above a request's `checked_height` excludes a request with this one.
    pub fn iterate_conflicts(self) -> impl Iterator<Item = Self> {
        let (first, second) = match (self.lane, self.is_row_guard) {
            (Lane::Keys, false) => (self, None),
            (Lane::Keys, true) => (Self { lane: Lane::Rows, is_row_guard: false, ..self }, None),
            (Lane::Rows, _) => (self, Some(Self { lane: Lane::Keys, is_row_guard: true, ..self })),
        };
        std::iter::once(first).chain(second)
    }
}

/// The operations that one caller submitted together. A call with a key may have none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    pub key: Option<KeyDigest>,
    #[borsh(deserialize_with = "crate::deserialize_operations")]
    pub operations: Vec<Operation>,
    /// By index in `operations`. Such a transfer has the numeric reference 0.
    pub references: BTreeMap<u16, TextReference>,
    /// At most `MAX_ANNOTATION_BYTES` that the signer keeps with the key. Only [`ROW_GUARD_ANNOTATION`]
    /// means anything to a validator.
    pub annotation: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestExtension {
    pub lane: Lane,
    /// The signer knows the lane's history through this height. The request executes only if none
    /// of its keys is in the lane at a later height.
    pub checked_height: Height,
    /// Hides the other calls in the receipt of one call.
    pub salt: Salt,
    /// Partitions the request's operations, in order.
    #[borsh(deserialize_with = "crate::deserialize_calls")]
    pub calls: Vec<CallHeader>,
    /// In increasing order of the index in the request's operations.
    #[borsh(deserialize_with = "crate::deserialize_references")]
    pub references: Vec<(u16, TextReference)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallHeader {
    pub operation_count: u16,
    pub key: Option<KeyDigest>,
    pub annotation: Vec<u8>,
}

/// A call inside its request. It has the encoding of [`Call`].
#[derive(Clone, Copy, BorshSerialize)]
pub(crate) struct CallView<'a> {
    pub key: Option<KeyDigest>,
    operations: &'a [Operation],
    references: ReferenceView<'a>,
    pub annotation: &'a [u8],
}

/// The text references of the call whose first operation is at `offset` in its request.
#[derive(Clone, Copy)]
struct ReferenceView<'a> {
    offset: u16,
    references: &'a [(u16, TextReference)],
}

impl ReferenceView<'_> {
    fn iterate_entries(&self) -> impl Iterator<Item = (u16, &TextReference)> {
        self.references.iter().map(|(index, text)| (index - self.offset, text))
    }
}

impl BorshSerialize for ReferenceView<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.references.len() as u32), writer)?;
        self.iterate_entries().try_for_each(|entry| BorshSerialize::serialize(&entry, writer))
    }
}

impl CallView<'_> {
    /// [`Call::compute_content_digest`] for each of `calls`.
    pub fn compute_content_digests(
        calls: impl Iterator<Item = Self>,
    ) -> impl Iterator<Item = ContentDigest> {
        let contents = calls.map(|call| (call.operations, call.references));
        let digests = Digest::compute_each(CONTENT_DOMAIN, contents);
        digests.into_iter().map(|digest| ContentDigest(digest.truncate()))
    }

    pub fn to_call(self) -> Call {
        let references = self.references.iterate_entries();
        Call {
            key: self.key,
            operations: self.operations.to_vec(),
            references: references.map(|(index, text)| (index, text.clone())).collect(),
            annotation: self.annotation.to_vec(),
        }
    }
}

impl KeyDigest {
    pub fn compute(domain: &str, value: &impl BorshSerialize) -> Self {
        Self(Digest::compute(domain, value).truncate())
    }
}

impl Call {
    /// For the lane `keys`. See [`ROW_GUARD_ANNOTATION`].
    pub fn create_row_guard(key: KeyDigest) -> Self {
        Self { key: Some(key), annotation: ROW_GUARD_ANNOTATION.to_vec(), ..Self::default() }
    }

    /// Appends `transfer`, with `reference` instead of its own.
    pub fn push_transfer(&mut self, transfer: Transfer, reference: Reference) {
        self.push_operation(Operation::Transfer(transfer), reference);
    }

    /// Appends `operation`, with `reference` instead of its own if it can have one.
    pub fn push_operation(&mut self, mut operation: Operation, reference: Reference) {
        if let Some(number) = operation.get_reference_mut() {
            *number = match reference {
                Reference::Number(number) => number,
                Reference::Text(text) => {
                    self.references.insert(self.operations.len() as u16, text);
                    0
                }
            };
        }
        self.operations.push(operation);
    }

    /// `None` unless the operation at `index` can have a reference.
    pub fn get_reference(&self, index: usize) -> Option<Reference> {
        let number = self.operations.get(index)?.get_numeric_reference()?;
        Some(Reference::new(number, self.references.get(&(index as u16))))
    }

    /// The first rules version that accepts the call.
    pub fn get_rules_version(&self) -> u16 {
        let references = self.references.values().map(TextReference::get_rules_version);
        self.operations.iter().map(Operation::get_rules_version).chain(references).fold(1, u16::max)
    }

    pub fn compute_content_digest(&self) -> ContentDigest {
        let content = (&self.operations, &self.references);
        ContentDigest(Digest::compute(CONTENT_DOMAIN, &content).truncate())
    }
}

impl Request {
    /// `salt` must be random, and unknown to the callers.
    pub fn from_calls(
        key: RequestKey,
        expiry_ms: u64,
        lane: Lane,
        checked_height: Height,
        salt: Salt,
        calls: impl IntoIterator<Item = Call>,
    ) -> Self {
        let (mut operations, mut headers, mut references) = (Vec::new(), Vec::new(), Vec::new());
        for call in calls {
            // A count that does not fit fails `check_form`.
            let (offset, operation_count) = (operations.len() as u16, call.operations.len() as u16);
            let add_offset = |(index, text)| (offset.saturating_add(index), text);
            references.extend(call.references.into_iter().map(add_offset));
            headers.push(CallHeader {
                operation_count,
                key: call.key,
                annotation: call.annotation,
            });
            operations.extend(call.operations);
        }
        let extension = RequestExtension { lane, checked_height, salt, calls: headers, references };
        Self { extension: Some(Box::new(extension)), ..Self::new(key, expiry_ms, operations) }
    }

    /// Each call with the range of its operations. A request without an extension has no calls.
    pub fn iterate_calls(&self) -> impl Iterator<Item = (Range<usize>, Call)> {
        self.iterate_call_views().map(|(range, view)| (range, view.to_call()))
    }

    pub(crate) fn iterate_call_views(&self) -> impl Iterator<Item = (Range<usize>, CallView<'_>)> {
        self.extension.iter().flat_map(move |extension| {
            let mut remaining = &extension.references[..];
            extension.iterate_ranges().map_while(move |(range, header)| {
                let count = remaining
                    .iter()
                    .take_while(|(index, _)| range.contains(&usize::from(*index)))
                    .count();
                let references = remaining.split_off(..count)?;
                let view = CallView {
                    key: header.key,
                    operations: self.operations.get(range.clone())?,
                    references: ReferenceView { offset: range.start as u16, references },
                    annotation: &header.annotation,
                };
                Some((range, view))
            })
        })
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = LaneKey> {
        self.extension.iter().flat_map(|extension| {
            let (member, lane) = (self.key.member, extension.lane);
            extension.calls.iter().filter_map(move |call| {
                let is_row_guard = lane == Lane::Keys
                    && call.operation_count == 0
                    && call.annotation == ROW_GUARD_ANNOTATION;
                Some(LaneKey { member, lane, is_row_guard, digest: call.key? })
            })
        })
    }

    /// The keys whose use above its `checked_height`, or earlier in its batch, excludes the request.
    pub fn iterate_conflicting_keys(&self) -> impl Iterator<Item = LaneKey> {
        self.iterate_keys().flat_map(LaneKey::iterate_conflicts)
    }

    /// The lane to which the request adds keys, if it has any.
    pub fn get_key_lane(&self) -> Option<(MemberIndex, Lane)> {
        self.iterate_keys().next().map(|key| (key.member, key.lane))
    }

    pub(crate) fn has_row_guard(&self) -> bool {
        self.iterate_keys().any(|key| key.is_row_guard)
    }

    /// The text reference of the operation at `index`.
    pub fn get_text_reference(&self, index: usize) -> Option<&TextReference> {
        let references = &self.extension.as_ref()?.references;
        let found = references.binary_search_by_key(&index, |reference| reference.0.into());
        found.ok().map(|reference_index| &references[reference_index].1)
    }

    /// The encoded length of the extension, the fields and what grants add, which counts towards
    /// `MAX_BATCH_EXTENSION_BYTES`.
    pub fn count_extension_bytes(&self) -> usize {
        let extension_bytes = self.extension.as_ref().map_or(Ok(0), borsh::object_length);
        extension_bytes.unwrap_or(0)
            + borsh::object_length(&self.fields).unwrap_or(0)
            + self.operations.iter().map(Operation::count_extension_bytes).sum::<usize>()
    }

    /// The share of a batch's capacity that the request takes, in operations.
    pub fn compute_cost(&self) -> usize {
        REQUEST_COST
            + self.operations.len()
            + self.count_extension_bytes() / EXTENSION_BYTES_PER_COST
    }
}

impl RequestExtension {
    pub(crate) fn check_form(&self, operations: &[Operation]) -> Result<(), RequestError> {
        let actual = self.calls.iter().map(|call| usize::from(call.operation_count)).sum();
        if self.calls.len() > MAX_REQUEST_CALLS {
            return Err(RequestError::CallCount(self.calls.len()));
        } else if actual != operations.len() {
            return Err(RequestError::CallPartition { actual, expected: operations.len() });
        }
        let mut keys = HashSet::with_capacity(self.calls.iter().flat_map(|call| call.key).count());
        for (call_index, (range, call)) in self.iterate_ranges().enumerate() {
            if range.is_empty() && call.key.is_none() {
                return Err(RequestError::EmptyCall(call_index));
            } else if call.annotation.len() > MAX_ANNOTATION_BYTES {
                return Err(RequestError::AnnotationLength(call.annotation.len()));
            } else if operations[range.clone()].last().is_some_and(Operation::is_linked) {
                return Err(RequestError::LinkAcrossCalls(range.end - 1));
            } else if let Some(key) = call.key.filter(|&key| !keys.insert(key)) {
                return Err(RequestError::DuplicateKey(key));
            }
        }
        let mut min_index = 0;
        for index in self.references.iter().map(|reference| usize::from(reference.0)) {
            match operations.get(index).and_then(Operation::get_numeric_reference) {
                Some(0) if index >= min_index => {
                    min_index = index + 1;
                }
                _ => return Err(RequestError::TextReference(index)),
            }
        }
        Ok(())
    }

    fn iterate_ranges(&self) -> impl Iterator<Item = (Range<usize>, &CallHeader)> {
        self.calls.iter().scan(0, |start, call| {
            let range = *start..*start + usize::from(call.operation_count);
            *start = range.end;
            Some((range, call))
        })
    }
}
