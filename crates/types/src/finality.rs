//! Batch proofs as provers publish them, and the finality header that validators sign.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Batch, BlockId, Certifiable, Certificate, Committee, Digest, Height, Outcome, Round, Signable,
    Signed, StateRoot, Transition, Verified,
};

/// A prover's whole statement about the batch of one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchProof {
    pub block_id: BlockId,
    pub batch_digest: Digest,
    pub transition: Transition,
    #[borsh(deserialize_with = "crate::deserialize_outcomes")]
    pub outcomes: Vec<Outcome>,
    pub stark: Vec<u8>,
}

pub type SignedProof = Signed<BatchProof>;

/// The unique result of one height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityHeader {
    pub height: Height,
    /// Digest of the previous height's header.
    pub parent: Digest,
    /// The block that ordered the batch, and its round.
    pub block_id: BlockId,
    pub round: Round,
    pub batch_digest: Digest,
    pub timestamp_ms: u64,
    pub state_root: StateRoot,
    pub receipt_root: Digest,
}

pub type FinalityCertificate = Certificate<FinalityHeader>;

/// One height of the ledger's history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalizedBatch {
    pub certificate: FinalityCertificate,
    pub batch: Arc<Batch>,
    /// One outcome per operation, in execution order.
    #[borsh(deserialize_with = "crate::deserialize_outcomes")]
    pub outcomes: Vec<Outcome>,
}

impl Signable for BatchProof {
    const NAMESPACE: &'static str = "batch proof";
}

impl Signable for FinalityHeader {
    const NAMESPACE: &'static str = "finality vote";
}

impl Certifiable for FinalityHeader {
    fn is_genesis(&self, committee: &Committee) -> bool {
        *self == FinalityCertificate::genesis(committee).statement
    }
}

impl FinalityHeader {
    pub fn compute_digest(&self) -> Digest {
        Digest::compute("finality header", self)
    }
}

impl FinalityCertificate {
    /// The certificate of height 0, which follows from genesis and has no signers.
    pub fn genesis(committee: &Committee) -> Verified<Self> {
        Self::without_signers(FinalityHeader {
            height: Height(0),
            parent: Digest::default(),
            block_id: BlockId(committee.genesis_root().0),
            round: Round(0),
            batch_digest: Digest::default(),
            timestamp_ms: 0,
            state_root: committee.genesis_state_root(),
            receipt_root: Digest::default(),
        })
    }
}

impl FinalizedBatch {
    pub fn header(&self) -> &FinalityHeader {
        &self.certificate.statement
    }
}
