//! Derives each finality header, and its lane table, from those of the previous height.
//!
//! Some heights are checkpoints, whose stored batch carries the previous height's [`LaneState`].
//! History alone therefore yields the table at any later height, and no snapshot holds it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::MAX_EXPIRY_MS;
use crate::{
    AccountOwners, Batch, BatchId, Digest, Epoch, FinalityCertificate, FinalityHeader,
    FinalizedBatch, Height, LaneError, LaneTable, Round, RowOutcome, StateRoot,
};

/// The first batch in each period of this length is a checkpoint.
const CHECKPOINT_PERIOD_MS: u64 = 60_000;
/// So is the batch at which the cost of a replay would reach this value, in operations.
const MAX_REPLAY_COST: u32 = 1 << 17;
const BATCH_REPLAY_COST: u32 = 64;
/// A version 2 header is at most this many heights above a checkpoint.
pub const MAX_CHECKPOINT_DISTANCE: u64 = (MAX_REPLAY_COST / BATCH_REPLAY_COST) as u64;

const _: () = assert!(
    CHECKPOINT_PERIOD_MS <= MAX_EXPIRY_MS,
    "the deduplication window, which every validator stores, must hold a checkpoint"
);

/// What version 2 adds to the finality header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneCommitment {
    /// The root of the lane table after this height.
    pub root: Digest,
    /// The ledger's first height with a version 2 header. The chains cover no earlier one.
    pub first_height: Height,
    /// The cost of the batches after the last checkpoint. It is 0 exactly at a checkpoint.
    pub replay_cost: u32,
}

/// A header with the lane table that it binds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneState {
    pub header: FinalityHeader,
    pub table: LaneTable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeaderVersion {
    /// Without a lane table, for a batch that release 1 ordered.
    V1,
    V2,
}

/// An ordered batch with its proved result.
#[derive(Clone, Copy, Debug)]
pub struct ProvedBatch<'a> {
    pub epoch: Epoch,
    pub batch_id: BatchId,
    pub round: Round,
    pub timestamp_ms: u64,
    pub batch: &'a Batch,
    pub batch_digest: Digest,
    pub outcomes: &'a [RowOutcome],
    pub state_root: StateRoot,
    pub receipt_root: Digest,
    pub history_root: Option<Digest>,
    /// The root of the grant table after the batch.
    pub grant_root: Option<Digest>,
}

impl LaneState {
    /// The state at the finalized `header`. `batches` are the heights from the last checkpoint
    /// through `header`. A version 1 header, such as that of genesis, needs none.
    pub fn recover(
        header: FinalityHeader,
        batches: &[Arc<FinalizedBatch>],
        owners: &AccountOwners,
    ) -> Result<Self, LaneError> {
        if header.lanes.is_none() {
            return Ok(Self { header, table: LaneTable::default() });
        }
        let checkpoint = batches.first().and_then(|first| first.checkpoint.as_deref());
        let mut state = checkpoint.ok_or(LaneError::MissingCheckpoint(header.height))?.clone();
        for finalized in batches {
            let FinalizedBatch { batch, outcomes, .. } = &**finalized;
            state = state.replay_batch(finalized.header(), batch, outcomes, owners)?;
        }
        (state.header == header).then_some(state).ok_or(LaneError::Root(header.height))
    }

    /// The state of the next height. Records in `owners` the accounts that the batch opened.
    ///
    /// `HeaderVersion::V1` applies only after a version 1 header, to a batch without extensions.
    pub fn derive_next(
        &self,
        version: HeaderVersion,
        proved: ProvedBatch,
        owners: &mut AccountOwners,
    ) -> Result<Self, LaneError> {
        let (parent, mut table) = (&self.header, self.table.clone());
        let mut header = FinalityHeader {
            height: parent.height.next(),
            parent: parent.compute_digest(),
            batch_id: proved.batch_id,
            round: proved.round,
            batch_digest: proved.batch_digest,
            timestamp_ms: proved.timestamp_ms,
            state_root: proved.state_root,
            receipt_root: proved.receipt_root,
            lanes: None,
            history_root: proved.history_root,
            epoch: proved.epoch,
            is_seal: proved.batch.seal.is_some(),
            grant_root: proved.grant_root,
        };
        owners.record_opened(proved.batch, proved.outcomes);
        if version == HeaderVersion::V2
            || parent.lanes.is_some()
            || proved.history_root.is_some()
            || proved.batch.requests.iter().any(|signed| signed.request.extension.is_some())
        {
            table.apply_batch(&header, proved.batch, proved.outcomes, owners)?;
            let get_period = |header: &FinalityHeader| header.timestamp_ms / CHECKPOINT_PERIOD_MS;
            let replay_cost = (parent.lanes)
                .map(|lanes| lanes.replay_cost + BATCH_REPLAY_COST + proved.outcomes.len() as u32)
                .filter(|&cost| {
                    cost < MAX_REPLAY_COST && get_period(parent) == get_period(&header)
                });
            header.lanes = Some(LaneCommitment {
                root: table.compute_root(),
                first_height: parent.lanes.map_or(header.height, |lanes| lanes.first_height),
                replay_cost: replay_cost.unwrap_or(0),
            });
        }
        Ok(Self { header, table })
    }

    /// The state of the next height, whose certified header is `header`.
    pub fn replay_batch(
        mut self,
        header: &FinalityHeader,
        batch: &Batch,
        outcomes: &[RowOutcome],
        owners: &AccountOwners,
    ) -> Result<Self, LaneError> {
        self.header = *header;
        if header.lanes.is_some() {
            self.table.apply_batch(header, batch, outcomes, owners)?;
        }
        self.is_consistent().then_some(self).ok_or(LaneError::Root(header.height))
    }

    fn is_consistent(&self) -> bool {
        self.table.compute_root() == self.header.get_lane_root()
    }
}

impl FinalityHeader {
    /// A version 1 header stands for the empty table.
    pub fn get_lane_root(&self) -> Digest {
        self.lanes.map_or_else(|| LaneTable::default().compute_root(), |lanes| lanes.root)
    }

    pub fn is_checkpoint(&self) -> bool {
        self.lanes.is_some_and(|lanes| lanes.replay_cost == 0)
    }
}

impl FinalizedBatch {
    /// `parent` is the state of the previous height.
    pub fn new(
        certificate: FinalityCertificate,
        batch: Arc<Batch>,
        outcomes: Vec<RowOutcome>,
        parent: &Arc<LaneState>,
    ) -> Self {
        let checkpoint = certificate.statement.is_checkpoint().then(|| parent.clone());
        Self { certificate, batch, outcomes, checkpoint, history: None }
    }

    /// Whether `checkpoint` is what the header requires.
    pub fn has_valid_checkpoint(&self) -> bool {
        let is_parent = |state: &LaneState| {
            state.is_consistent() && state.header.compute_digest() == self.header().parent
        };
        self.checkpoint.is_some() == self.header().is_checkpoint()
            && self.checkpoint.as_deref().is_none_or(is_parent)
    }
}
