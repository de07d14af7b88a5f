//! What a validator persists, and what it reads back at start.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::KEY_WINDOW_MS;
use crate::{
    AccountOwners, BatchKeys, ChainBatch, FinalityCertificate, FinalityHeader, FinalizedBatch,
    Outcome, QuorumCertificate, RequestKey, Round, SignedProof, TermCertificate,
    TimeoutCertificate,
};

/// The state that keeps a validator from contradicting its own ordering votes and timeouts.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SafetyRecord {
    /// The validator votes only in later rounds.
    pub last_voted_round: Round,
    /// The validator proposes only in later rounds.
    pub last_proposed_round: Round,
    /// `None` stands for the genesis certificate.
    pub high_certificate: Option<QuorumCertificate>,
    pub high_timeout: Option<TimeoutCertificate>,
    pub term_certificate: Option<TermCertificate>,
    /// The validator lost an earlier record, and signs nothing until it has rejoined.
    pub is_recovering: bool,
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
    Proved { header: FinalityHeader, outcomes: Vec<Outcome> },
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
        let has_checkpoint = self.lane_batches.front().is_some_and(|it| it.checkpoint.is_some());
        if header.lanes.is_some() && !has_checkpoint {
            self.lane_batches.push_front(finalized.clone());
        }
    }
}
