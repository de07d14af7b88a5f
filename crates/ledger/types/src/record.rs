//! What a validator persists, and what it reads back at start.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::KEY_WINDOW_MS;
use crate::{
    AccountOwners, BatchId, BatchKeys, ChainBatch, Epoch, FinalityCertificate, FinalityHeader,
    FinalizedBatch, GrantTable, QuorumCertificate, RequestKey, Round, RowOutcome, SignedProof,
    SignerSet, TermCertificate, TimeoutCertificate,
};

/// Stands where formats 1 and 2 end with `is_recovering`, and precedes the fields of format 3.
const VERSION_3_TAG: u8 = 3;
/// The same, if a [`RestartPermit`] follows those fields.
const PERMIT_TAG: u8 = 4;
/// The same, if an optional permit and the tip of the last vote follow them.
const VOTED_TIP_TAG: u8 = 5;

/// The state that keeps a validator from contradicting its own ordering votes and timeouts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SafetyRecord {
    /// The epoch to which the rounds and certificates belong.
    pub epoch: Epoch,
    /// The validator votes only in later rounds.
    pub last_voted_round: Round,
    /// The tip of its vote in that round, if a pipelined vote may follow (rule S8).
    pub last_voted_tip: Option<BatchId>,
    /// The validator proposes only in later rounds.
    pub last_proposed_round: Round,
    /// The validator has signed no timeout of a later round.
    pub last_timeout_round: Round,
    /// Whether the validator held `high_certificate` before any timeout of that round or a later one.
    pub is_locked: bool,
    /// `None` stands for the genesis certificate.
    pub high_certificate: Option<QuorumCertificate>,
    pub high_timeout: Option<TimeoutCertificate>,
    pub term_certificate: Option<TermCertificate>,
    /// The validator lost an earlier record, and signs nothing until it has rejoined.
    pub is_recovering: bool,
    /// The validator has rejoined, but the record that it lost may have been of a later epoch.
    pub may_have_lost_later_epoch: bool,
    /// Only before the first quorum certificate of the epoch.
    pub restart_permit: Option<RestartPermit>,
}

/// Rule D5: the member has approved the restart that begins the epoch, so its validator may end its
/// recovery once enough peers confirm that nobody has voted yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestartPermit {
    /// The member accepts the loss of the heights that only these validators hold.
    pub absent_validators: SignerSet,
}

/// One write. Writes take effect in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "few records exist at a time")]
pub enum Record {
    /// Replaces the previous safety record.
    Safety(Box<SafetyRecord>),
    /// A batch that a vote promises. Needed until its height is finalized.
    Batch(Arc<ChainBatch>),
    /// A header that the validator is about to sign. Needed until its height is finalized.
    Proved { header: FinalityHeader, outcomes: Vec<RowOutcome> },
    /// The next height of the history, with the verified proof of its batch.
    Finalized { batch: Arc<FinalizedBatch>, proof: Arc<SignedProof> },
}

/// The durable state from which a validator starts.
#[derive(Clone, Debug, Default)]
pub struct RecoveredState {
    /// `None` if the record is missing or damaged.
    pub safety: Option<SafetyRecord>,
    /// The certificate of the last finalized height. `None` at genesis.
    pub finalized: Option<FinalityCertificate>,
    /// Batches of `Record::Batch` above the last finalized height, in any order.
    pub batches: Vec<Arc<ChainBatch>>,
    /// Headers of `Record::Proved` above the last finalized height.
    pub proved: Vec<FinalityHeader>,
    /// Every finalized request whose expiry is not before the last finalized timestamp, with that
    /// expiry.
    pub recent_requests: Vec<(RequestKey, u64)>,
    /// The keys of the finalized heights in the key window, oldest first.
    pub recent_keys: VecDeque<BatchKeys>,
    /// The finalized heights from the last checkpoint on, oldest first.
    pub lane_batches: VecDeque<Arc<FinalizedBatch>>,
    /// The owners of all accounts that exist at the last finalized height.
    pub owners: AccountOwners,
    /// The grants that are live after the last finalized height.
    pub grants: GrantTable,
}

impl SafetyRecord {
    /// Rule S6: whether the record shows that the validator has signed nothing in a later epoch.
    pub fn is_complete(&self) -> bool {
        !self.is_recovering && !self.may_have_lost_later_epoch
    }
}

impl BorshSerialize for SafetyRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.last_voted_round, self.last_proposed_round).serialize(writer)?;
        (&self.high_certificate, &self.high_timeout, &self.term_certificate).serialize(writer)?;
        let tag = match (self.last_voted_tip, &self.restart_permit) {
            (Some(_), _) => VOTED_TIP_TAG,
            (None, Some(_)) => PERMIT_TAG,
            (None, None) => VERSION_3_TAG,
        };
        (tag, self.epoch, self.last_timeout_round).serialize(writer)?;
        [self.is_locked, self.is_recovering, self.may_have_lost_later_epoch].serialize(writer)?;
        match self.last_voted_tip {
            Some(tip) => (&self.restart_permit, tip).serialize(writer),
            None => self.restart_permit.iter().try_for_each(|permit| permit.serialize(writer)),
        }
    }
}

impl BorshDeserialize for SafetyRecord {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (last_voted_round, last_proposed_round) = BorshDeserialize::deserialize_reader(reader)?;
        let (high_certificate, high_timeout, term_certificate) =
            BorshDeserialize::deserialize_reader(reader)?;
        let tag = u8::deserialize_reader(reader)?;
        let (epoch, last_timeout_round, [is_locked, is_recovering, may_have_lost_later_epoch]) =
            match tag {
                VERSION_3_TAG..=VOTED_TIP_TAG => BorshDeserialize::deserialize_reader(reader)?,
                // The earlier formats do not say whether the last vote was a timeout.
                byte => (Epoch(0), last_voted_round, [false, borsh::from_slice(&[byte])?, false]),
            };
        let restart_permit = match tag {
            PERMIT_TAG => Some(RestartPermit::deserialize_reader(reader)?),
            VOTED_TIP_TAG => BorshDeserialize::deserialize_reader(reader)?,
            _ => None,
        };
        let last_voted_tip =
            (tag == VOTED_TIP_TAG).then(|| BatchId::deserialize_reader(reader)).transpose()?;
        Ok(Self {
            epoch,
            last_voted_round,
            last_voted_tip,
            last_proposed_round,
            last_timeout_round,
            is_locked,
            high_certificate,
            high_timeout,
            term_certificate,
            is_recovering,
            may_have_lost_later_epoch,
            restart_permit,
        })
    }
}

impl RecoveredState {
    /// Takes what is needed of a finalized height. Call it for each height of the deduplication
    /// window, newest first.
    pub fn add_earlier_batch(&mut self, finalized: &Arc<FinalizedBatch>) {
        let last = self.finalized.get_or_insert_with(|| finalized.certificate.clone());
        let (header, now_ms) = (finalized.header(), last.statement.timestamp_ms);
        let requests = finalized.batch.requests.iter().map(|signed| &signed.request);
        let unexpired = requests.filter(|request| request.expiry_ms >= now_ms);
        self.recent_requests.extend(unexpired.map(|request| (request.key, request.expiry_ms)));
        if header.timestamp_ms >= now_ms.saturating_sub(KEY_WINDOW_MS) {
            let keys = BatchKeys::new(header.height, header.timestamp_ms, &finalized.batch);
            self.recent_keys.push_front(keys);
        }
        let has_checkpoint =
            self.lane_batches.front().is_some_and(|finalized| finalized.checkpoint.is_some());
        if header.lanes.is_some() && !has_checkpoint {
            self.lane_batches.push_front(finalized.clone());
        }
    }
}
