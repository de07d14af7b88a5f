//! The answer to a validator that catches up, and tasks for the local prover.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{ChainBatch, FinalizedBatch, Height, SignedProof, StateRoot};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryResponse {
    pub height: Height,
    /// `None` if the sender no longer holds the batch or its proof.
    pub entry: Option<(Arc<FinalizedBatch>, Arc<SignedProof>)>,
}

/// Asks for a proof of the last batch of `chain`, which lists every batch after `base_height`.
#[derive(Clone, Debug)]
pub struct ProveTask {
    pub base_height: Height,
    pub base_root: StateRoot,
    pub chain: Vec<Arc<ChainBatch>>,
}
