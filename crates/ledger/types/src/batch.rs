//! An ordered list of requests: the unit that is ordered, proved and finalized.

use std::collections::HashSet;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_BATCH_EXTENSION_BYTES, MAX_BATCH_OPERATIONS};
use crate::request::verify_signatures;
use crate::{
    Digest, Height, LaneKey, MemberOperation, MemberRegistry, Outcome, Request, RequestError,
    RequestKey, Seal, SealError, SignedRequest, deserialize_requests, read_vector,
};

/// Stands before the request count of a batch with a seal, and is followed by the seal.
pub(crate) const SEAL_MARKER: u32 = u32::MAX;

/// A batch with neither requests nor a seal only advances the ledger's timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub requests: Vec<SignedRequest>,
    /// Makes the batch its epoch's last. Such a batch has no requests.
    pub seal: Option<Arc<Seal>>,
}

/// A request of a batch, with its outcomes.
#[derive(Clone, Copy, Debug)]
pub struct ExecutedRequest<'a> {
    pub request: &'a Request,
    /// Index within the batch of the request's first operation.
    pub first_index: u32,
    pub outcomes: &'a [Outcome],
}

/// The idempotency keys of one height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchKeys {
    pub height: Height,
    pub timestamp_ms: u64,
    pub keys: Vec<LaneKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("batch has {0} operations, which exceeds the limit of {MAX_BATCH_OPERATIONS}")]
    OperationCount(usize),
    #[error("batch has {0} bytes of request extensions; the limit is {MAX_BATCH_EXTENSION_BYTES}")]
    ExtensionBytes(usize),
    #[error("request {} of member {} is repeated", .0.id, .0.member)]
    Duplicate(RequestKey),
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error(transparent)]
    Seal(#[from] SealError),
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.seal.iter().try_for_each(|seal| (SEAL_MARKER, seal).serialize(writer))?;
        self.requests.serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 4]>::deserialize_reader(reader)?;
        if u32::from_le_bytes(prefix) != SEAL_MARKER {
            return deserialize_requests(&mut prefix.as_slice().chain(reader)).map(Self::new);
        }
        let seal = Seal::deserialize_reader(reader)?;
        read_vector::<SignedRequest>(reader, "request count of a seal", 0)?;
        Ok(Self::from_seal(seal))
    }
}

impl Batch {
    pub fn new(requests: Vec<SignedRequest>) -> Self {
        Self { requests, seal: None }
    }

    pub fn from_seal(seal: Seal) -> Self {
        Self { requests: Vec::new(), seal: Some(Arc::new(seal)) }
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::compute("batch", self)
    }

    pub fn count_operations(&self) -> usize {
        self.requests.iter().map(|signed| signed.request.operations.len()).sum()
    }

    /// All operations, in execution order.
    pub fn collect_operations(&self) -> Vec<MemberOperation> {
        self.requests.iter().flat_map(|signed| signed.request.iterate_operations()).collect()
    }

    /// Pairs each request with its part of `outcomes`, which has one item per operation.
    pub fn iterate_executed<'a>(
        &'a self,
        outcomes: &'a [Outcome],
    ) -> impl Iterator<Item = ExecutedRequest<'a>> {
        let mut remaining = outcomes;
        self.requests.iter().map_while(move |SignedRequest { request, .. }| {
            let first_index = (outcomes.len() - remaining.len()) as u32;
            let outcomes = remaining.split_off(..request.operations.len())?;
            Some(ExecutedRequest { request, first_index, outcomes })
        })
    }

    /// Checks the size and each request's form. A batch that passes is provable.
    pub fn check_form(&self, members: &MemberRegistry) -> Result<(), BatchError> {
        if let Some(seal) = &self.seal {
            self.requests.is_empty().then_some(()).ok_or(SealError::Form)?;
            seal.check_form(members.epoch(), members.member_count())?;
        }
        if self.count_operations() > MAX_BATCH_OPERATIONS {
            return Err(BatchError::OperationCount(self.count_operations()));
        }
        let byte_count =
            self.requests.iter().map(|signed| signed.request.count_extension_bytes()).sum();
        if byte_count > MAX_BATCH_EXTENSION_BYTES {
            return Err(BatchError::ExtensionBytes(byte_count));
        }
        Ok(self.requests.iter().try_for_each(|signed| signed.request.check_form(members))?)
    }

    /// Checks all that depends only on the batch and its timestamp.
    pub fn check(&self, members: &MemberRegistry, timestamp_ms: u64) -> Result<(), BatchError> {
        self.check_form(members)?;
        self.seal.iter().try_for_each(|seal| members.check_seal(seal, timestamp_ms))?;
        let mut keys = HashSet::with_capacity(self.requests.len());
        for SignedRequest { request, .. } in &self.requests {
            request.check_expiry(timestamp_ms)?;
            request.check_timeline(members)?;
            if !keys.insert(request.key) {
                return Err(BatchError::Duplicate(request.key));
            }
        }
        Ok(verify_signatures(&self.requests, members)?)
    }

    /// [`Self::check`], and the rules that finalized seals of earlier releases may break.
    pub fn check_for_vote(
        &self,
        members: &MemberRegistry,
        timestamp_ms: u64,
    ) -> Result<(), BatchError> {
        self.check(members, timestamp_ms)?;
        for change in self.seal.iter().flat_map(|seal| &seal.changes) {
            members.scheme().check_new_proposal(&change.proposal).map_err(SealError::from)?;
        }
        Ok(())
    }
}

impl BatchKeys {
    pub fn new(height: Height, timestamp_ms: u64, batch: &Batch) -> Self {
        let keys = batch.requests.iter().flat_map(|signed| signed.request.iterate_keys());
        Self { height, timestamp_ms, keys: keys.collect() }
    }
}
