//! Messages of the finality protocol, and tasks for the local prover. Votes travel as `AnyVote`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    Batch, BlockId, Digest, FinalityCertificate, FinalizedBatch, Height, SignedProof, StateRoot,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FinalityMessage {
    Certificate(Box<FinalityCertificate>),
    CertificateRequest(Height),
    ProofRequest(BlockId),
    ProofResponse(Arc<SignedProof>),
}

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
    pub chain: Vec<ChainEntry>,
}

#[derive(Clone, Debug)]
pub struct ChainEntry {
    pub block_id: BlockId,
    pub height: Height,
    pub batch_digest: Digest,
    pub batch: Arc<Batch>,
}
