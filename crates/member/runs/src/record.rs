//! What the ledger and the index record about runs and transfers.
//!
//! A request's [`Header`] is split over the annotations of its calls without operations.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_submitter::CallRecord;
use silverbrook_types::limits::MAX_ANNOTATION_BYTES;
use silverbrook_types::{
    Call, Height, KeyDigest, KeyedCall, KeyedRequest, Outcome, Reference, RequestId, TextReference,
    Transfer, encode,
};

use crate::fingerprint::{Fingerprint, ReferenceClass, classify_reference};
use crate::name::RunId;
use crate::reference::list_reference_fingerprints;
use crate::row_id::{IdKind, RecordedId, RowId, compute_text_checksum, get_text_checksum};
use crate::spreadsheet::round_long_integer;
use crate::{LedgerTime, RunName};

/// A run's summary keeps this many fingerprints of each kind.
const SAMPLES_PER_KIND: usize = 4;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Header {
    /// The first request that follows a plan.
    Opening { name: RunName, is_repeat: bool, checkpoint: Checkpoint },
    /// Each further one.
    Continuation(RunId),
    /// A command's single call.
    Call(Checkpoint),
}

/// Records earlier runs again, so that they outlast the pruning of their own heights.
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
    /// The lowest fingerprints of each kind, by which a file of a pruned run is recognized.
    pub(crate) samples: [Vec<Fingerprint>; 3],
}

/// The result of one call.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SavedCall {
    pub time: LedgerTime,
    pub first_index: u32,
    pub request_id: RequestId,
    pub outcomes: Vec<Outcome>,
}

/// A transfer that the member signed.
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
    /// A gateway, `transfer --key` or another program with a key. In an index that format version 3
    /// wrote, also the next variant.
    Program,
    /// A program without a key, or `transfer` without one in format version 2.
    KeylessProgram,
}

/// The kind of identifier that the user gave a transfer. Two different identifiers of one kind
/// declare two payments, however alike.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Namespace {
    Anonymous,
    StableId,
    IdempotencyKey,
    /// No transfer has it. The fingerprint is the key of a call of `transfer` or `open-account`.
    CallKey,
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
        Some(Self::Opening { name, is_repeat, checkpoint: Checkpoint::default() })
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
            samples: Default::default(),
        }
    }

    /// Counts `saved`, whose fingerprints are `fingerprints`, if it is paid.
    pub(crate) fn add_transfer(&mut self, saved: &SavedTransfer, fingerprints: &[Fingerprint]) {
        if !saved.outcome.is_payment() {
            return;
        }
        self.first_timestamp_ms = self.first_timestamp_ms.min(saved.time.timestamp_ms);
        self.last_timestamp_ms = self.last_timestamp_ms.max(saved.time.timestamp_ms);
        self.row_count += 1;
        self.amount += u128::from(saved.transfer.amount.0);
        let partial = saved.list_partial_fingerprints();
        for &fingerprint in fingerprints {
            let fingerprint = if partial.contains(&fingerprint) {
                fingerprint.mark_partial()
            } else {
                fingerprint
            };
            let samples = &mut self.samples[fingerprint.kind() as usize];
            if let Err(index) = samples.binary_search(&fingerprint) {
                samples.insert(index, fingerprint);
                samples.truncate(SAMPLES_PER_KIND);
            }
        }
    }
}

impl SavedCall {
    pub(crate) fn new(time: LedgerTime, request_id: RequestId, call: KeyedCall) -> Self {
        Self { time, first_index: call.first_index, request_id, outcomes: call.outcomes }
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
    /// Increases with the ledger's total order.
    pub fn get_position(&self) -> i64 {
        compute_position(self.time.height, self.index)
    }

    pub fn get_reference(&self) -> Reference {
        Reference::new(self.transfer.reference, self.text_reference.as_ref())
    }

    pub fn get_run(&self) -> Option<RunId> {
        if let Source::Run(id) = self.source { Some(id) } else { None }
    }

    pub fn has_stable_id(&self) -> bool {
        self.id_kind == Some(IdKind::Stable)
            || self.get_recorded_id().is_some_and(|id| id.is_stable)
    }

    /// Whether its id has the spelling of `id`.
    pub fn has_id(&self, id: &RowId) -> bool {
        match (self.get_recorded_id(), self.id_kind.and(self.key)) {
            (Some(recorded), _) => recorded.fingerprint == id.recorded.fingerprint,
            (None, Some(key)) => {
                key == id.key || Fingerprint::from_id(key) == id.recorded.fingerprint
            }
            (None, None) => false,
        }
    }

    /// Whether the key of its call is that of the id `text`.
    pub fn has_exact_id(&self, text: &str) -> bool {
        self.key.map(get_text_checksum) == Some(compute_text_checksum(text))
            && self.has_id(&RowId::new(text))
    }

    pub fn get_recorded_id(&self) -> Option<RecordedId> {
        if let Some(IdKind::Recorded(id)) = self.id_kind { Some(id) } else { None }
    }

    pub fn get_namespace(&self) -> Namespace {
        match self.source {
            Source::Program => Namespace::IdempotencyKey,
            _ if self.has_stable_id() => Namespace::StableId,
            _ => Namespace::Anonymous,
        }
    }

    /// Empty for a rejected transfer. Programs pay so many equal amounts that the amount relates one
    /// of their transfers to a row only if its reference is a text, or a number that may be rounded,
    /// or if it has neither a reference nor a key.
    pub fn list_fingerprints(&self) -> Vec<Fingerprint> {
        if !self.outcome.is_payment() {
            return Vec::new();
        }
        let reference = self.get_reference();
        let by_key = (self.id_kind.and(self.key).into_iter())
            .flat_map(|key| [Fingerprint::from_id(key), Fingerprint::from_exact_id(key)]);
        let by_id = by_key.chain(self.get_recorded_id().map(|id| id.fingerprint));
        let by_reference = list_reference_fingerprints(&self.transfer, &reference);
        let is_found_by_amount = self.text_reference.is_some()
            || match self.source {
                Source::Program => false,
                Source::KeylessProgram => reference == Reference::default(),
                Source::Run(_) | Source::Command | Source::Release1 => true,
            };
        let classes = classify_reference(&reference)
            .filter(|class| is_found_by_amount || class.leading_digits.is_some());
        let is_roundable =
            !is_found_by_amount && round_long_integer(&reference.to_string()).is_some();
        let classes = classes.chain(is_roundable.then_some(ReferenceClass::ROUNDABLE));
        let by_amount = classes.map(|class| Fingerprint::from_amount(&self.transfer, class));
        let by_reference = by_reference.into_iter().map(|(fingerprint, _)| fingerprint);
        by_id.chain(by_reference).chain(by_amount).collect()
    }

    /// The fingerprints that omit letters which another of its fingerprints has.
    fn list_partial_fingerprints(&self) -> Vec<Fingerprint> {
        let by_id = (self.key.map(Fingerprint::from_id))
            .filter(|&by_key| self.get_recorded_id().is_some_and(|id| id.fingerprint != by_key));
        let reference = Some(self.get_reference()).filter(|it| !it.to_string().is_ascii());
        let by_reference = (reference.iter())
            .flat_map(|reference| list_reference_fingerprints(&self.transfer, reference))
            .filter_map(|(fingerprint, omits_letters)| omits_letters.then_some(fingerprint));
        by_id.into_iter().chain(by_reference).collect()
    }
}

/// Identifies the transfer at `index` of a batch among the reported results.
pub(crate) fn compute_transfer_id(request_id: RequestId, index: u32) -> KeyDigest {
    KeyDigest::compute("reported transfer", &(request_id, index))
}

/// A height has at most 40 bits, and an index within a batch fewer than 20.
pub(crate) fn compute_position(height: Height, index: u32) -> i64 {
    (height.0 << 20 | u64::from(index)) as i64
}
