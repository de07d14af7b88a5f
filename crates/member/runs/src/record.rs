//! What the ledger and the index record about runs and transfers.
//!
//! A request's [`Header`] is split over the annotations of its calls without operations.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_submitter::CallRecord;
use silverbrook_types::limits::MAX_ANNOTATION_BYTES;
use silverbrook_types::{
    Call, FeedTransfer, Height, KeyDigest, KeyedCall, KeyedRequest, Outcome, Reference, RequestId,
    TextReference, Transfer, encode,
};

use crate::fingerprint::Fingerprint;
use crate::id_length::IdLength;
use crate::matching::Class;
use crate::name::RunId;
use crate::row_id::{IdKind, RecordedId, compute_key_fingerprint};
use crate::{LedgerTime, PaymentRow, RunName};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Header {
    /// The first request that follows a plan.
    Opening {
        name: RunName,
        is_repeat: bool,
        checkpoint: Checkpoint,
        /// See [`PaymentFile::compute_digest`](crate::PaymentFile). Formats 3 and 4 end before this field.
        #[borsh(deserialize_with = "deserialize_trailing_field")]
        file_digest: Option<KeyDigest>,
    },
    /// Each further one.
    Continuation(RunId),
    /// A command's single call, in formats 3 and 4.
    Call(Checkpoint),
}

/// Formats 3 and 4 recorded earlier runs again, so that they outlasted the pruning of their own heights. Now
/// only `height` is set, to the height that the plan has seen.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    /// `runs` count the rows through this height.
    pub height: Height,
    /// Every run through this height is in a checkpoint above it.
    pub covered_height: Height,
    pub runs: Vec<RunSummary>,
}

/// What a run has paid.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RunSummary {
    pub name: RunName,
    pub(crate) is_repeat: bool,
    pub first_timestamp_ms: u64,
    pub last_timestamp_ms: u64,
    pub row_count: u64,
    pub amount: u128,
    /// Unused, but part of a checkpoint's encoding.
    _samples: [Vec<Fingerprint>; 3],
}

/// The result of one call.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SavedCall {
    pub time: LedgerTime,
    pub first_index: u32,
    pub request_id: RequestId,
    pub outcomes: Vec<Outcome>,
}

/// A transfer that the member signed, or that debited it under a grant.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedTransfer {
    pub time: LedgerTime,
    pub index: u32,
    pub request_id: RequestId,
    pub transfer: Transfer,
    pub text_reference: Option<TextReference>,
    pub outcome: Outcome,
    pub source: Source,
    /// For a row of a run.
    pub key: Option<KeyDigest>,
    pub id_kind: Option<IdKind>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Source {
    Run(RunId),
    /// `transfer` without a key.
    Command,
    /// Any client of release 1.
    Release1,
    /// A program with a key. In an index of format 4, also the last two variants, and in one of format 3 the
    /// last three.
    Program,
    /// A program without a key, or `transfer` without one in format version 2.
    KeylessProgram,
    KeyedCommand,
    GatewayFile,
    /// Another member, under a grant. Its key is not this member's, and does not count.
    Debit,
}

/// The annotation of a row in format version 2, which had no header.
#[derive(BorshSerialize, BorshDeserialize)]
struct Version2Annotation {
    tag: u8,
    list_digest: [u8; 8],
    call_count: u32,
    scope: Option<RunId>,
    repeat_height: Option<Height>,
}

impl Header {
    /// `None` for the request of another program.
    pub fn decode(request: &KeyedRequest) -> Option<Self> {
        let parts = request.calls.iter().filter(|call| call.outcomes.is_empty());
        let bytes = parts.flat_map(|call| call.annotation.iter().copied()).collect_vec();
        if !bytes.is_empty() {
            return borsh::from_slice(&bytes).ok();
        }
        let run: Version2Annotation = borsh::from_slice(&request.calls.first()?.annotation).ok()?;
        let name = run.scope.unwrap_or_else(|| RunId::compute("version 2 run", &run)).into();
        let is_repeat = run.repeat_height.is_some();
        Some(Self::Opening {
            name,
            is_repeat,
            checkpoint: Checkpoint::default(),
            file_digest: None,
        })
    }

    /// Calls without operations, among whose keys are all of `guard_keys`, which is not empty.
    pub fn encode_calls(&self, guard_keys: &[KeyDigest]) -> Vec<Call> {
        let bytes = encode(self);
        let parts = bytes.chunks(MAX_ANNOTATION_BYTES).pad_using(guard_keys.len(), |_| &[]);
        let create_call = |(index, part): (usize, &[u8])| {
            let derive_key = || KeyDigest::compute("header part", &(guard_keys[0], index as u32));
            let key = guard_keys.get(index).copied().unwrap_or_else(derive_key);
            Call { key: Some(key), annotation: part.to_vec(), ..Call::default() }
        };
        parts.enumerate().map(create_call).collect()
    }

    pub fn get_run(&self) -> Option<RunId> {
        match self {
            Self::Opening { name, .. } => Some(name.id),
            Self::Continuation(id) => Some(*id),
            Self::Call(_) => None,
        }
    }
}

impl RunSummary {
    pub(crate) fn new(name: RunName) -> Self {
        Self {
            name,
            is_repeat: false,
            first_timestamp_ms: u64::MAX,
            last_timestamp_ms: 0,
            row_count: 0,
            amount: 0,
            _samples: Default::default(),
        }
    }

    /// Counts `saved` if it is paid.
    pub(crate) fn add_transfer(&mut self, saved: &SavedTransfer) {
        if !saved.outcome.is_payment() {
            return;
        }
        self.first_timestamp_ms = self.first_timestamp_ms.min(saved.time.timestamp_ms);
        self.last_timestamp_ms = self.last_timestamp_ms.max(saved.time.timestamp_ms);
        self.row_count += 1;
        self.amount += u128::from(saved.transfer.amount.0);
    }
}

impl SavedCall {
    pub(crate) fn new(time: LedgerTime, request_id: RequestId, call: KeyedCall) -> Self {
        Self { time, first_index: call.first_index, request_id, outcomes: call.outcomes }
    }

    /// That of its first operation.
    pub(crate) fn get_position(&self) -> i64 {
        compute_position(self.time.height, self.first_index)
    }

    pub fn is_applied(&self) -> bool {
        matches!(self.outcomes[..], [Outcome::Applied | Outcome::Opened(_), ..])
    }
}

impl From<&CallRecord> for SavedCall {
    fn from(record: &CallRecord) -> Self {
        let CallRecord { height, timestamp_ms, first_index, request_id, .. } = *record;
        let time = LedgerTime { height, timestamp_ms };
        Self { time, first_index, request_id, outcomes: record.outcomes.clone() }
    }
}

impl SavedTransfer {
    pub fn new(time: LedgerTime, entry: FeedTransfer, source: Source) -> Self {
        let FeedTransfer { index, request, transfer, text_reference, outcome, .. } = entry;
        let (request_id, key, id_kind) = (request.id, None, None);
        Self { time, index, request_id, transfer, text_reference, outcome, source, key, id_kind }
    }

    /// Increases with the ledger's total order.
    pub fn get_position(&self) -> i64 {
        compute_position(self.time.height, self.index)
    }

    pub fn get_reference(&self) -> Reference {
        Reference::new(self.transfer.reference, self.text_reference.as_ref())
    }

    /// Whether every field that the ledger keeps of a transfer equals that of `row`.
    pub fn is_identical(&self, row: &PaymentRow) -> bool {
        Transfer { reference: row.transfer.reference, ..self.transfer } == row.transfer
            && self.get_reference() == row.reference
    }

    pub fn get_run(&self) -> Option<RunId> {
        if let Source::Run(id) = self.source { Some(id) } else { None }
    }

    /// A row of its journal is in a run, but has no key.
    pub fn is_from_release_1(&self) -> bool {
        self.source == Source::Release1 || self.get_run().is_some() && self.key.is_none()
    }

    pub fn get_exact_id(&self) -> Option<RecordedId> {
        if let Some(IdKind::Exact(id) | IdKind::Measured(id, _)) = self.id_kind {
            Some(id)
        } else {
            None
        }
    }

    pub fn get_id_length(&self) -> IdLength {
        if let Some(IdKind::Measured(_, length)) = self.id_kind {
            length
        } else {
            IdLength::default()
        }
    }

    /// For the last row of a request. Release 0.5.0 neither records nor stores whether its file ended in its id.
    /// Returns whether that applies.
    pub fn mark_last_row(&mut self) -> bool {
        let Some(IdKind::Exact(id @ RecordedId { is_strict: true, .. })) = self.id_kind else {
            return false;
        };
        self.id_kind = Some(IdKind::Measured(id, IdLength::UNKNOWN_LAST));
        true
    }

    pub fn get_class(&self) -> Class {
        match self.source {
            _ if self.get_exact_id().is_some_and(|id| id.is_strict) => Class::StrictRow,
            Source::Run(_) | Source::GatewayFile => Class::Row,
            Source::KeyedCommand | Source::Program => Class::Keyed,
            Source::Command | Source::Release1 | Source::KeylessProgram | Source::Debit => {
                Class::Keyless
            }
        }
    }

    /// Empty for a rejected transfer.
    pub fn list_fingerprints(&self) -> Vec<Fingerprint> {
        if !self.outcome.is_payment() {
            return Vec::new();
        }
        let by_key = self.key.map(compute_key_fingerprint);
        let by_id = match self.id_kind {
            Some(IdKind::Exact(id) | IdKind::Measured(id, _)) => [Some(id.fingerprint), None],
            Some(IdKind::Spelling(id)) => [Some(id.fingerprint), by_key],
            Some(IdKind::StableKey | IdKind::UnstableKey) => {
                [self.key.map(Fingerprint::from_digest), by_key]
            }
            Some(IdKind::Group) | None => [None; 2],
        };
        let by_reference = Fingerprint::from_reference(&self.transfer, &self.get_reference());
        let by_amount = Fingerprint::from_amount(&self.transfer);
        let by_truncated_id = (self.get_id_length().may_be_truncated())
            .then(|| by_reference.unwrap_or(by_amount).mark_truncated_id());
        by_id
            .into_iter()
            .chain([by_reference, Some(by_amount), by_truncated_id])
            .flatten()
            .collect()
    }
}

fn deserialize_trailing_field<T: BorshDeserialize + Default>(
    reader: &mut impl io::Read,
) -> io::Result<T> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    if bytes.is_empty() { Ok(T::default()) } else { borsh::from_slice(&bytes) }
}

/// A height has at most 40 bits, and an index within a batch fewer than 20.
pub(crate) fn compute_position(height: Height, index: u32) -> i64 {
    (height.0 << 20 | u64::from(index)) as i64
}
