//! A member's signed request, and the checks on it that need no balances.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_crypto::define_bytes;

use crate::limits::{
    MAX_ANNOTATION_BYTES, MAX_EXPIRY_MS, MAX_REQUEST_CALLS, MAX_REQUEST_OPERATIONS,
};
use crate::{
    Digest, Ed25519Signature, GenesisRoot, KeyDigest, MemberIndex, MemberOperation, MemberRegistry,
    Operation, RequestExtension, RulesError, SigningDomain, TaggedField, TaggedList, TimelineId,
    TransferKey, Verified, deserialize_operations,
};

/// Set in the encoded member index if an extension follows the operations.
pub const EXTENSION_MARKER: u16 = 1 << 15;
/// Set in the encoded member index if a list of [`RequestField`]s ends the request.
pub const FIELDS_MARKER: u16 = 1 << 14;

const SIGNING_NAMESPACE: &str = "request";
/// The year 2527. One random id in a million starts with a lower number.
const MAX_PLAUSIBLE_EXPIRY_MS: u64 = 1 << 44;

define_bytes!(
    /// The request's expiry and a nonce. A ledger executes at most one unexpired request per
    /// [`RequestKey`], so such an id executes once. Rules version 1 also accepts any other 16 bytes.
    RequestId[16]
);

impl RequestId {
    /// The id of a request that expires at `expiry_ms`.
    pub fn new(expiry_ms: u64, nonce: u64) -> Self {
        Self((u128::from(nonce) << 64 | u128::from(expiry_ms)).to_le_bytes())
    }

    pub fn get_expiry_ms(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }

    pub fn get_nonce(self) -> u64 {
        (u128::from_le_bytes(self.0) >> 64) as u64
    }

    /// The id under which a writer signs this request's calls again, so that a look-up can follow them.
    #[must_use]
    pub fn compute_successor(self) -> Self {
        let hashed = Self(Digest::compute("next request id", &self).truncate());
        match self.get_expiry_ms() {
            expiry_ms @ ..MAX_PLAUSIBLE_EXPIRY_MS => Self::new(expiry_ms, hashed.get_nonce()),
            // A random id of an earlier release.
            _ => hashed,
        }
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RequestKey {
    pub member: MemberIndex,
    pub id: RequestId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub key: RequestKey,
    /// Unix time after which no batch may include the request.
    pub expiry_ms: u64,
    pub operations: Vec<Operation>,
    pub extension: Option<Box<RequestExtension>>,
    pub fields: TaggedList<RequestField>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestField {
    /// The timeline of the request's `checked_height`. See [`MemberRegistry::get_timeline_id`].
    Timeline(TimelineId),
    /// The request's openings get only retired account numbers, and use no quota.
    SkipRetiredAccounts,
}

impl TaggedField for RequestField {
    fn get_tag(&self) -> u8 {
        match self {
            Self::Timeline(_) => 0,
            Self::SkipRetiredAccounts => 1,
        }
    }

    fn get_rules_version(&self) -> u16 {
        match self {
            Self::Timeline(_) => 2,
            Self::SkipRetiredAccounts => 3,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRequest {
    pub request: Request,
    pub signature: Ed25519Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("request has {0} operations, expected 1 to {MAX_REQUEST_OPERATIONS}")]
    OperationCount(usize),
    #[error("operation {0} is linked, but the next operation is not a transfer")]
    DanglingLink(usize),
    #[error("the calls have {actual} operations, but the request has {expected}")]
    CallPartition { actual: usize, expected: usize },
    #[error("call {0} has neither an operation nor a key")]
    EmptyCall(usize),
    #[error("request has {0} calls, which exceeds the limit of {MAX_REQUEST_CALLS}")]
    CallCount(usize),
    #[error("an annotation has {0} bytes, which exceeds the limit of {MAX_ANNOTATION_BYTES}")]
    AnnotationLength(usize),
    #[error("operation {0} is linked, but it is the last of its call")]
    LinkAcrossCalls(usize),
    #[error("two calls have the idempotency key with digest {0}")]
    DuplicateKey(KeyDigest),
    #[error(
        "the text reference of operation {0} is out of order, or the operation is not a transfer \
         with the numeric reference 0"
    )]
    TextReference(usize),
    #[error("operation {0} names its signer as the grantee")]
    OwnGrant(usize),
    #[error("member {0} does not exist")]
    UnknownMember(MemberIndex),
    #[error(
        "the signature does not match the transfer key of member {0} and this genesis root; the key \
         may have been rotated or revoked, or the member frozen"
    )]
    Signature(MemberIndex),
    #[error(
        "no approval of the ledger's restart by member {0} is known, and the discarded heights may have \
         revoked its transfer key; validators refuse its requests until `rotate-key --key transfer`"
    )]
    UnconfirmedKey(MemberIndex),
    #[error("request expired at {expiry_ms}; the time is {now_ms}")]
    Expired { expiry_ms: u64, now_ms: u64 },
    #[error("expiry {expiry_ms} is more than {MAX_EXPIRY_MS} ms after the time {now_ms}")]
    ExpiryTooLate { expiry_ms: u64, now_ms: u64 },
    #[error(
        "the request does not name the ledger's timeline, which a restart has changed; read the \
         epoch chain, check the request's keys again, and sign a new request"
    )]
    WrongTimeline,
    #[error(
        "the request expires at {expiry_ms}, but its id names the expiry {id_expiry_ms}; an id starts \
         with the 8 bytes of its request's expiry, so it cannot be reused with another"
    )]
    IdExpiry { expiry_ms: u64, id_expiry_ms: u64 },
    #[error(transparent)]
    Rules(#[from] RulesError),
}

impl BorshSerialize for Request {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { key: RequestKey { member, id }, expiry_ms, operations, extension, fields } =
            self;
        let marker = extension.as_ref().map_or(0, |_| EXTENSION_MARKER) | self.get_fields_marker();
        (member.0 | marker, id, expiry_ms, operations).serialize(writer)?;
        extension.iter().try_for_each(|extension| extension.serialize(writer))?;
        fields.serialize(writer)
    }
}

impl BorshDeserialize for Request {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (member, id, expiry_ms) = <(u16, _, _)>::deserialize_reader(reader)?;
        let key =
            RequestKey { member: MemberIndex(member & !(EXTENSION_MARKER | FIELDS_MARKER)), id };
        let operations = deserialize_operations(reader)?;
        let extension = (member & EXTENSION_MARKER != 0).then(|| Box::deserialize_reader(reader));
        let extension = extension.transpose()?;
        let fields = TaggedList::read_if_marked(reader, member & FIELDS_MARKER != 0)?;
        Ok(Self { key, expiry_ms, operations, extension, fields })
    }
}

impl Request {
    /// A request without an extension.
    pub fn new(key: RequestKey, expiry_ms: u64, operations: Vec<Operation>) -> Self {
        Self { key, expiry_ms, operations, extension: None, fields: TaggedList::default() }
    }

    pub(crate) fn get_fields_marker(&self) -> u16 {
        if self.fields.is_empty() { 0 } else { FIELDS_MARKER }
    }

    pub fn get_timeline_id(&self) -> Option<TimelineId> {
        self.fields.iter().find_map(|field| match *field {
            RequestField::Timeline(id) => Some(id),
            RequestField::SkipRetiredAccounts => None,
        })
    }

    pub(crate) fn skips_retired_accounts(&self) -> bool {
        self.fields.iter().any(|field| *field == RequestField::SkipRetiredAccounts)
    }

    /// Names the timeline of `members`, if the request needs that. Its keys must have been checked on
    /// that timeline.
    #[must_use]
    pub fn on_timeline(mut self, members: &MemberRegistry) -> Self {
        if let Some(id) = members.get_timeline_id().filter(|_| self.get_key_lane().is_some()) {
            self.fields.insert(RequestField::Timeline(id));
        }
        self
    }

    /// The rows, as if the grant rules denied none. See [`Batch::collect_operations`](crate::Batch::collect_operations).
    pub fn iterate_operations(&self) -> impl Iterator<Item = MemberOperation> {
        self.operations.iter().map(|operation| operation.create_row(self.key.member))
    }

    /// The digest that the member signs. It is the same in every epoch.
    pub fn get_signing_digest(&self, genesis_root: GenesisRoot) -> Digest {
        SigningDomain::from_genesis(genesis_root).compute_digest(SIGNING_NAMESPACE, self)
    }

    pub fn sign(self, genesis_root: GenesisRoot, key: &TransferKey) -> SignedRequest {
        let signature = key.sign_digest(self.get_signing_digest(genesis_root));
        SignedRequest { request: self, signature }
    }

    /// Checks the rules version, the size, the member, the links and the extension.
    pub fn check_form(&self, members: &MemberRegistry) -> Result<(), RequestError> {
        let rules = members.get_rules()?;
        let references = self.extension.iter().flat_map(|extension| &extension.references);
        let versions = (self.operations.iter().map(Operation::get_rules_version))
            .chain(references.map(|(_, text)| text.get_rules_version()));
        // A restart that may discard heights binds requests to its timeline, also on circuit 1.
        let is_exempt = |field: &RequestField| {
            matches!(field, RequestField::Timeline(_)) && members.get_timeline_id().is_some()
        };
        let fields = self.fields.iter().filter(|field| !is_exempt(field));
        let versions = versions.chain(fields.map(RequestField::get_rules_version));
        rules.check_active(versions.fold(1, u16::max))?;
        if !(1..=rules.max_request_operations).contains(&self.operations.len()) {
            return Err(RequestError::OperationCount(self.operations.len()));
        }
        if self.key.member.as_usize() >= members.member_count() {
            return Err(RequestError::UnknownMember(self.key.member));
        }
        for (index, operation) in self.operations.iter().enumerate() {
            if operation.is_linked()
                && self.operations.get(index + 1).and_then(Operation::get_debit).is_none()
            {
                return Err(RequestError::DanglingLink(index));
            } else if let Some(terms) = operation.get_grant_terms() {
                if terms.grantee == self.key.member {
                    return Err(RequestError::OwnGrant(index));
                } else if terms.grantee.as_usize() >= members.member_count() {
                    return Err(RequestError::UnknownMember(terms.grantee));
                }
            }
        }
        self.extension.iter().try_for_each(|extension| extension.check_form(&self.operations))
    }

    /// The checks that a seal can make a waiting request fail. Unlike one of invalid form, such a
    /// request still gets its receipt or a statement of absence.
    pub fn check_bindings(&self, members: &MemberRegistry) -> Result<(), RequestError> {
        let (expiry_ms, id_expiry_ms) = (self.expiry_ms, self.key.id.get_expiry_ms());
        if id_expiry_ms != expiry_ms && members.get_rules()?.binds_request_id {
            return Err(RequestError::IdExpiry { expiry_ms, id_expiry_ms });
        }
        self.check_timeline(members)
    }

    /// A restart reuses heights, so a `checked_height` of another timeline says nothing of the keys.
    fn check_timeline(&self, members: &MemberRegistry) -> Result<(), RequestError> {
        let actual = self.get_timeline_id();
        let is_valid = actual == members.get_timeline_id()
            || actual.is_none() && self.get_key_lane().is_none();
        is_valid.then_some(()).ok_or(RequestError::WrongTimeline)
    }

    /// Checks that a batch with the timestamp `now_ms` may include the request.
    pub fn check_expiry(&self, now_ms: u64) -> Result<(), RequestError> {
        let expiry_ms = self.expiry_ms;
        match expiry_ms.checked_sub(now_ms) {
            None => Err(RequestError::Expired { expiry_ms, now_ms }),
            Some(..=MAX_EXPIRY_MS) => Ok(()),
            Some(_) => Err(RequestError::ExpiryTooLate { expiry_ms, now_ms }),
        }
    }
}

impl SignedRequest {
    /// Checks the form, the signature and the bindings.
    pub fn verify(self, members: &MemberRegistry) -> Result<Verified<Self>, RequestError> {
        Self::verify_all(std::slice::from_ref(&self), members)?;
        Ok(Verified(self))
    }

    /// Checks that [`Self::verify`] accepts all of `requests`, at a fraction of its cost per signature.
    pub fn verify_all(requests: &[Self], members: &MemberRegistry) -> Result<(), RequestError> {
        requests.iter().try_for_each(|signed| signed.request.check_form(members))?;
        // First, because a validator searches its history for a request that fails only the next check.
        verify_signatures(requests, members)?;
        requests.iter().try_for_each(|signed| signed.request.check_bindings(members))
    }

    /// [`Self::verify`] for each of `requests`. It checks them separately only if one is invalid.
    pub fn verify_each(
        requests: Vec<Self>,
        members: &MemberRegistry,
    ) -> Vec<Result<Verified<Self>, RequestError>> {
        let are_valid = Self::verify_all(&requests, members).is_ok();
        let verify_request =
            |signed: Self| if are_valid { Ok(Verified(signed)) } else { signed.verify(members) };
        requests.into_iter().map(verify_request).collect()
    }
}

/// The signing digest of each of `requests`.
pub(crate) fn compute_signing_digests(
    requests: &[SignedRequest],
    genesis_root: GenesisRoot,
) -> Vec<Digest> {
    let requests = requests.iter().map(|signed| &signed.request);
    SigningDomain::from_genesis(genesis_root).compute_digests(SIGNING_NAMESPACE, requests)
}

pub(crate) fn verify_signatures(
    requests: &[SignedRequest],
    members: &MemberRegistry,
) -> Result<(), RequestError> {
    let digests = compute_signing_digests(requests, members.genesis_root());
    let items: Vec<_> = std::iter::zip(requests, digests)
        .map(|(signed, digest)| (signed.request.key.member, digest, signed.signature))
        .collect();
    let mut suspects = &items[..];
    if suspects.is_empty() || members.scheme().verify_requests(suspects) {
        return Ok(());
    }
    while suspects.len() > 1 {
        let (left, right) = suspects.split_at(suspects.len() / 2);
        suspects = if members.scheme().verify_requests(left) { right } else { left };
    }
    Err(RequestError::Signature(suspects[0].0))
}
