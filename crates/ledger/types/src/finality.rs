//! Batch proofs as provers publish them, and the finality header that validators sign.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Batch, BatchId, Certifiable, Certificate, Committee, Digest, Epoch, Height, HistoryEntry,
    LaneCommitment, LaneState, LedgerId, MemberIndex, Outcome, Round, RowOutcome, Signable, Signed,
    StateRoot, TaggedField, TaggedList, Transition, Verified,
};

/// Set in the encoded height of a version 2 header.
const VERSION_2_MARKER: u64 = 1 << 63;
/// Set in the encoded height if `history_root` follows.
const HISTORY_MARKER: u64 = 1 << 62;
/// Set in the encoded height if `epoch` and `is_seal` follow, which is unless both are zero.
const EPOCH_MARKER: u64 = 1 << 61;
/// Set in the encoded height if a list of [`HeaderField`]s ends the header.
const HEADER_FIELDS_MARKER: u64 = 1 << 60;

/// A prover's whole statement about one batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchProof {
    pub batch_id: BatchId,
    pub batch_digest: Digest,
    pub transition: Transition,
    #[borsh(deserialize_with = "crate::deserialize_outcomes")]
    pub outcomes: Vec<RowOutcome>,
    pub stark: Vec<u8>,
}

pub type SignedProof = Signed<BatchProof>;

/// The unique result of one height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FinalityHeader {
    pub height: Height,
    /// Digest of the previous height's header.
    pub parent: Digest,
    pub batch_id: BatchId,
    /// The round that the batch's id binds.
    pub round: Round,
    pub batch_digest: Digest,
    pub timestamp_ms: u64,
    pub state_root: StateRoot,
    pub receipt_root: Digest,
    /// `None` in a version 1 header: that of genesis, or of a batch that release 1 ordered.
    pub lanes: Option<LaneCommitment>,
    /// The root of the history accumulator with this height appended. `None` under circuit 1.
    pub history_root: Option<Digest>,
    /// The epoch whose committee certifies this height.
    pub epoch: Epoch,
    /// Whether the batch is a seal, so that this height is the epoch's last.
    pub is_seal: bool,
    /// The root of the grant table after this height. `None` while that is empty.
    pub grant_root: Option<Digest>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum HeaderField {
    GrantRoot(Digest),
}

impl TaggedField for HeaderField {
    fn get_tag(&self) -> u8 {
        match self {
            Self::GrantRoot(_) => 0,
        }
    }

    fn get_rules_version(&self) -> u16 {
        match self {
            Self::GrantRoot(_) => 2,
        }
    }
}

pub type FinalityCertificate = Certificate<FinalityHeader>;

/// One height of the ledger's history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalizedBatch {
    pub certificate: FinalityCertificate,
    pub batch: Arc<Batch>,
    /// The proved outcome of each row, in execution order.
    #[borsh(deserialize_with = "crate::deserialize_outcomes")]
    pub outcomes: Vec<RowOutcome>,
    /// The state of the previous height, if the header is a checkpoint.
    pub checkpoint: Option<Arc<LaneState>>,
    /// Opens the header's history root, if it has one.
    pub history: Option<Arc<HistoryEntry>>,
}

impl BorshSerialize for FinalityHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let marker = if self.lanes.is_some() { VERSION_2_MARKER } else { 0 };
        let epoch_part =
            Some((self.epoch, self.is_seal)).filter(|part| *part != Default::default());
        let marker = marker | epoch_part.map_or(0, |_| EPOCH_MARKER);
        let marker = marker | self.history_root.map_or(0, |_| HISTORY_MARKER);
        let fields: TaggedList<_> =
            self.grant_root.map(HeaderField::GrantRoot).into_iter().collect();
        let marker = marker | if fields.is_empty() { 0 } else { HEADER_FIELDS_MARKER };
        (self.height.0 | marker, self.parent, self.batch_id, self.round).serialize(writer)?;
        (self.batch_digest, self.timestamp_ms).serialize(writer)?;
        (self.state_root, self.receipt_root).serialize(writer)?;
        self.lanes.iter().try_for_each(|lanes| lanes.serialize(writer))?;
        self.history_root.iter().try_for_each(|root| root.serialize(writer))?;
        epoch_part.iter().try_for_each(|part| part.serialize(writer))?;
        fields.serialize(writer)
    }
}

impl BorshDeserialize for FinalityHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let height = u64::deserialize_reader(reader)?;
        let markers = VERSION_2_MARKER | HISTORY_MARKER | EPOCH_MARKER | HEADER_FIELDS_MARKER;
        let mut header = Self {
            height: Height(height & !markers),
            parent: Digest::deserialize_reader(reader)?,
            batch_id: BatchId::deserialize_reader(reader)?,
            round: Round::deserialize_reader(reader)?,
            batch_digest: Digest::deserialize_reader(reader)?,
            timestamp_ms: u64::deserialize_reader(reader)?,
            state_root: StateRoot::deserialize_reader(reader)?,
            receipt_root: Digest::deserialize_reader(reader)?,
            lanes: match height & VERSION_2_MARKER {
                0 => None,
                _ => Some(LaneCommitment::deserialize_reader(reader)?),
            },
            history_root: match height & HISTORY_MARKER {
                0 => None,
                _ => Some(Digest::deserialize_reader(reader)?),
            },
            epoch: Epoch(0),
            is_seal: false,
            grant_root: None,
        };
        if height & EPOCH_MARKER != 0 {
            (header.epoch, header.is_seal) = BorshDeserialize::deserialize_reader(reader)?;
            if (header.epoch, header.is_seal) == Default::default() {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a header marks epoch 0"));
            }
        }
        let fields = TaggedList::read_if_marked(reader, height & HEADER_FIELDS_MARKER != 0)?;
        header.grant_root = fields.iter().map(|&HeaderField::GrantRoot(root)| root).next();
        Ok(header)
    }
}

impl Signable for BatchProof {
    const NAMESPACE: &'static str = "batch proof";
}

impl Signable for FinalityHeader {
    const NAMESPACE: &'static str = "finality vote";
}

impl Certifiable for FinalityHeader {
    fn get_start_certificate(committee: &Committee) -> Option<Verified<FinalityCertificate>> {
        Some(FinalityCertificate::genesis(committee))
    }

    fn is_in_epoch(&self, committee: &Committee) -> bool {
        self.epoch == committee.epoch() && self.height > committee.start_header().height
    }
}

impl FinalityHeader {
    pub fn genesis(ledger: LedgerId) -> Self {
        Self {
            height: Height(0),
            parent: Digest::default(),
            batch_id: BatchId(ledger.genesis_root.0),
            round: Round(0),
            batch_digest: Digest::default(),
            timestamp_ms: 0,
            state_root: ledger.genesis_state_root,
            receipt_root: Digest::default(),
            lanes: None,
            epoch: Epoch(0),
            is_seal: false,
            history_root: None,
            grant_root: None,
        }
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::compute("finality header", self)
    }
}

impl FinalityCertificate {
    /// The certificate from which the epoch of `committee` starts. That of height 0 has no signers.
    pub fn genesis(committee: &Committee) -> Verified<Self> {
        (*committee.start_certificate).clone()
    }
}

impl FinalizedBatch {
    pub fn header(&self) -> &FinalityHeader {
        &self.certificate.statement
    }

    /// The outcome of each operation, as its receipt has it.
    pub fn derive_outcomes(&self) -> Vec<Outcome> {
        self.batch.derive_outcomes(&self.outcomes)
    }

    /// The indexes of the request and of its call that hold the operation at `index`, if `member`
    /// signed it.
    pub fn find_call(&self, member: MemberIndex, index: u32) -> Option<(usize, usize)> {
        let outcomes = self.derive_outcomes();
        let requests = self.batch.iterate_executed(&outcomes).enumerate();
        let (request_index, executed) =
            requests.take_while(|entry| entry.1.first_index <= index).last()?;
        let offset = (index - executed.first_index) as usize;
        let call_index =
            executed.request.iterate_calls().position(|call| call.0.contains(&offset))?;
        (executed.request.key.member == member).then_some((request_index, call_index))
    }
}
