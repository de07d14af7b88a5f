//! An ordered list of requests: the unit that is ordered, proved and finalized.

use std::collections::HashSet;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_BATCH_EXTENSION_BYTES, MAX_BATCH_OPERATIONS};
use crate::request::verify_signatures;
use crate::{
    BatchSalt, Digest, GrantDecisions, Height, LaneKey, MemberOperation, MemberRegistry, Operation,
    Outcome, QuotaChange, Request, RequestError, RequestKey, RowOutcome, RulesError, Seal,
    SealError, SignedRequest, TaggedField, TaggedList, Verdict, deserialize_requests, read_vector,
};

/// Stands before the request count of a batch with a seal, and is followed by the seal.
pub(crate) const SEAL_MARKER: u32 = u32::MAX;
/// Set in the request count if a list of [`BatchField`]s ends the batch.
pub(crate) const BATCH_FIELDS_MARKER: u32 = 1 << 30;

/// A batch with neither requests nor a seal only advances the ledger's timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub requests: Vec<SignedRequest>,
    /// Makes the batch its epoch's last. Such a batch has no requests and no fields.
    pub seal: Option<Arc<Seal>>,
    pub fields: TaggedList<BatchField>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BatchField {
    Grants(GrantDecisions),
    Salt(BatchSalt),
}

impl TaggedField for BatchField {
    fn get_tag(&self) -> u8 {
        match self {
            Self::Grants(_) => 0,
            Self::Salt(_) => 1,
        }
    }

    fn get_rules_version(&self) -> u16 {
        match self {
            Self::Grants(decisions) => decisions.get_rules_version(),
            Self::Salt(_) => 2,
        }
    }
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
    #[error(
        "batch has {0} operations and salt rows, which exceeds the limit of {MAX_BATCH_OPERATIONS}"
    )]
    OperationCount(usize),
    #[error("batch has {0} bytes of request extensions; the limit is {MAX_BATCH_EXTENSION_BYTES}")]
    ExtensionBytes(usize),
    #[error("request {} of member {} is repeated", .0.id, .0.member)]
    Duplicate(RequestKey),
    #[error("the verdicts of the grant rules are out of order, or not those that the rules give")]
    Verdicts,
    #[error("batch has a row guard but no salt, so the lane `rows` would omit that request")]
    UnsaltedRowGuard,
    #[error(transparent)]
    Rules(#[from] RulesError),
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error(transparent)]
    Seal(#[from] SealError),
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.seal.iter().try_for_each(|seal| (SEAL_MARKER, seal).serialize(writer))?;
        self.encode_request_count().serialize(writer)?;
        self.requests.iter().try_for_each(|signed| signed.serialize(writer))?;
        self.fields.serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = u32::deserialize_reader(reader)?;
        if prefix != SEAL_MARKER {
            let request_count = (prefix & !BATCH_FIELDS_MARKER).to_le_bytes();
            let requests = deserialize_requests(&mut request_count.chain(&mut *reader))?;
            let fields = TaggedList::read_if_marked(reader, prefix & BATCH_FIELDS_MARKER != 0)?;
            return Ok(Self { requests, seal: None, fields });
        }
        let seal = Seal::deserialize_reader(reader)?;
        read_vector::<SignedRequest>(reader, "request count of a seal", 0)?;
        Ok(Self::from_seal(seal))
    }
}

impl Batch {
    pub fn new(requests: Vec<SignedRequest>) -> Self {
        Self { requests, ..Self::default() }
    }

    pub fn from_seal(seal: impl Into<Arc<Seal>>) -> Self {
        Self { seal: Some(seal.into()), ..Self::default() }
    }

    /// `decisions` come from [`GrantTable::decide_batch`](crate::GrantTable::decide_batch).
    pub fn set_grant_decisions(&mut self, decisions: Option<GrantDecisions>) {
        decisions
            .into_iter()
            .for_each(|decisions| self.fields.insert(BatchField::Grants(decisions)));
    }

    pub fn get_grant_decisions(&self) -> Option<&GrantDecisions> {
        self.fields.iter().find_map(|field| match field {
            BatchField::Grants(decisions) => Some(decisions),
            BatchField::Salt(_) => None,
        })
    }

    pub fn get_verdicts(&self) -> &[(u32, Verdict)] {
        self.get_grant_decisions().map_or(&[], |decisions| &decisions.verdicts)
    }

    /// What the batch's proof applies to the quotas before its first operation, in order.
    pub(crate) fn list_quota_changes(&self) -> Vec<QuotaChange> {
        match &self.seal {
            Some(seal) => seal.list_quota_changes(),
            None => (self.get_grant_decisions().iter())
                .flat_map(|decisions| decisions.waived_openings.iter().map(|it| it.change))
                .collect(),
        }
    }

    pub(crate) fn encode_request_count(&self) -> u32 {
        self.requests.len() as u32 | if self.fields.is_empty() { 0 } else { BATCH_FIELDS_MARKER }
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::compute("batch", self)
    }

    pub fn count_operations(&self) -> usize {
        self.requests.iter().map(|signed| signed.request.operations.len()).sum()
    }

    /// The row of each operation, in execution order. It accepts any verdicts.
    pub fn collect_operations(&self) -> Vec<MemberOperation> {
        let mut rows = Vec::with_capacity(self.count_operations());
        let mut verdicts = self.get_verdicts().iter().peekable();
        for SignedRequest { request, .. } in &self.requests {
            for operation in &request.operations {
                let verdict = verdicts.next_if(|entry| entry.0 as usize == rows.len());
                let verdict = verdict.map(|entry| &entry.1);
                let is_placeholder = operation.get_grant_terms().is_some()
                    && !matches!(verdict, Some(Verdict::GrantedIfOwner(_)));
                let operation = if is_placeholder { &Operation::PLACEHOLDER } else { operation };
                let mut row = operation.create_row(request.key.member);
                if let Some(Verdict::Denied(_)) = verdict {
                    row.deny_operation();
                }
                rows.push(row);
            }
        }
        rows
    }

    /// The outcome of each operation, given that of each row. A verdict explains one outcome of
    /// its row, so a prover has no choice between two results.
    pub fn derive_outcomes(&self, row_outcomes: &[RowOutcome]) -> Vec<Outcome> {
        let mut outcomes: Vec<_> = row_outcomes.iter().copied().map(Outcome::from).collect();
        for (index, verdict) in self.get_verdicts() {
            if row_outcomes.get(*index as usize).is_some_and(|&row| verdict.explains_outcome(row)) {
                outcomes[*index as usize] = verdict.into();
            }
        }
        outcomes
    }

    /// Pairs each request with its part of `outcomes`, which come from [`Self::derive_outcomes`].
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
            (self.requests.is_empty() && self.fields.is_empty())
                .then_some(())
                .ok_or(SealError::Form)?;
            seal.check_form(members.epoch(), members.member_count())?;
        }
        let waived = self.get_grant_decisions().map_or(&[][..], |it| &it.waived_openings);
        if waived.iter().any(|openings| {
            members.quota_waivers.ranges.is_empty()
                || openings.change.check(members.member_count()).is_err()
        }) {
            return Err(BatchError::Verdicts);
        }
        let salt_row_count = self.get_salt().map_or(0, |_| BatchSalt::ROW_COUNT);
        let row_count = waived.len() + self.count_operations() + salt_row_count;
        if row_count > MAX_BATCH_OPERATIONS {
            return Err(BatchError::OperationCount(row_count));
        }
        let byte_count =
            self.requests.iter().map(|signed| signed.request.count_extension_bytes()).sum();
        if byte_count > MAX_BATCH_EXTENSION_BYTES {
            return Err(BatchError::ExtensionBytes(byte_count));
        }
        self.requests.iter().try_for_each(|signed| signed.request.check_form(members))?;
        // The restart that retires accounts brings the verdicts for them, also on circuit 1.
        let is_exempt = |field: &BatchField| {
            matches!(field, BatchField::Grants(_)) && members.has_retired_accounts()
        };
        let versions =
            self.fields.iter().filter(|field| !is_exempt(field)).map(BatchField::get_rules_version);
        members.get_rules()?.check_active(versions.fold(1, u16::max))?;
        if members.salts_batches()
            && self.get_salt().is_none()
            && self.requests.iter().any(|signed| signed.request.has_row_guard())
        {
            return Err(BatchError::UnsaltedRowGuard);
        }
        self.check_verdict_form(members.member_count())
    }

    /// A row can be proved only if its member exists, and a grant id may name any.
    fn check_verdict_form(&self, member_count: usize) -> Result<(), BatchError> {
        let mut verdicts = self.get_verdicts().iter().peekable();
        let rows = self.requests.iter().flat_map(|signed| signed.request.iterate_operations());
        for (row, index) in rows.zip(0..) {
            let verdict = verdicts.next_if(|entry| entry.0 == index);
            if row.member.as_usize() >= member_count
                && !matches!(verdict, Some((_, Verdict::Denied(_))))
            {
                return Err(BatchError::Verdicts);
            }
        }
        verdicts.next().map_or(Ok(()), |_| Err(BatchError::Verdicts))
    }

    /// Checks all that depends only on the batch and its timestamp.
    pub fn check(&self, members: &MemberRegistry, timestamp_ms: u64) -> Result<(), BatchError> {
        self.check_form(members)?;
        self.seal.iter().try_for_each(|seal| members.check_seal(seal, timestamp_ms))?;
        let mut keys = HashSet::with_capacity(self.requests.len());
        for SignedRequest { request, .. } in &self.requests {
            request.check_expiry(timestamp_ms)?;
            request.check_bindings(members)?;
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
