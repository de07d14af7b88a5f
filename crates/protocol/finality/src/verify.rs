//! The only source of [`VerifiedProof`] and [`VerifiedHistory`]. Runs off the state machine's thread.

use std::sync::Arc;

use silverbrook_types::{
    Batch, BatchProof, ChainBatch, Committee, Digest, Epoch, FinalityCertificate, FinalizedBatch,
    GrantTable, HistoryLeaf, MemberOperation, ProvedBatch, ReceiptTree, SignedProof, Transition,
    VerificationError, Verified,
};

/// The batch circuit, as the protocol sees it. The simulator substitutes a cheap one.
pub trait ProofSystem: Send + Sync {
    /// Checks `claim` under the circuit and the members of `epoch`. Returns the batch's leaf if that
    /// circuit has a history accumulator.
    fn verify_batch(
        &self,
        epoch: Epoch,
        batch: &Batch,
        claim: &BatchProof,
    ) -> Result<Option<HistoryLeaf>, String>;

    /// What a proof of `operations` and a salt costs under the current circuit.
    fn estimate_cost(&self, operations: &[MemberOperation]) -> BatchCost;

    /// The cost of the largest class that [`Self::choose_batch_length`] fills.
    fn get_max_cost(&self) -> BatchCost;

    /// The cost of the class that a leader fills while the quorum keeps up (rule O5).
    fn get_preferred_cost(&self) -> BatchCost {
        self.get_max_cost()
    }

    /// How many of a backlog's `operations` the leader should put in one batch, so that it fills a
    /// size class whose work is at most `max_work_ms`, and leaves room for the salt.
    fn choose_batch_length(&self, operations: &[MemberOperation], max_work_ms: u64) -> usize;
}

/// The cost and the capacity of a size class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchCost {
    /// A class with a higher index costs more.
    pub size_class: u8,
    /// The *work*: the time that the reference prover needs, beyond the fixed cost of any proof.
    pub work_ms: u64,
    /// Operations on scattered accounts fill the class earlier.
    pub max_operation_count: usize,
}

/// A proof that holds for the batch and the roots that it names.
#[derive(Clone, Debug)]
pub struct VerifiedProof {
    proof: Arc<SignedProof>,
    receipts: Arc<ReceiptTree>,
    history_leaf: Option<Arc<HistoryLeaf>>,
}

/// A height whose certificate, batch, outcomes and proof all verify and agree.
#[derive(Clone, Debug)]
pub struct VerifiedHistory {
    pub(crate) certificate: Verified<FinalityCertificate>,
    pub(crate) batch: Arc<Batch>,
    pub(crate) proof: VerifiedProof,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The fault of whoever sent the bytes.
    #[error(transparent)]
    Signature(#[from] VerificationError),
    /// The fault of whoever paired the proof with the batch or the certificate.
    #[error("the proof is for another {0}")]
    Mismatch(&'static str),
    /// The fault of the proof's signer, which anyone who holds the batch can check.
    #[error("the proof fails its own statement: {0}")]
    Unsound(String),
}

impl VerifiedProof {
    pub fn verify(
        committee: &Committee,
        system: &dyn ProofSystem,
        batch: &Batch,
        proof: Arc<SignedProof>,
    ) -> Result<Self, ProofError> {
        proof.verify_signature(committee)?;
        Self::verify_claim(committee, system, batch, proof)
    }

    /// Ignores the signature, which only shows whom to blame. So an error is no evidence.
    pub fn verify_claim(
        committee: &Committee,
        system: &dyn ProofSystem,
        batch: &Batch,
        proof: Arc<SignedProof>,
    ) -> Result<Self, ProofError> {
        let claim = &proof.value;
        if claim.batch_digest != batch.compute_digest() {
            return Err(ProofError::Mismatch("batch"));
        }
        if claim.transition.genesis_root != committee.genesis_root() {
            return Err(ProofError::Unsound("it names another genesis root".into()));
        }
        let receipts = ReceiptTree::new(committee.genesis_root(), batch, &claim.outcomes)
            .ok_or_else(|| ProofError::Unsound("it needs one outcome per operation".into()))?;
        let history_leaf =
            system.verify_batch(committee.epoch(), batch, claim).map_err(ProofError::Unsound)?;
        Ok(Self { receipts: Arc::new(receipts), proof, history_leaf: history_leaf.map(Arc::new) })
    }

    pub fn signed(&self) -> &Arc<SignedProof> {
        &self.proof
    }

    pub fn transition(&self) -> &Transition {
        &self.proof.value.transition
    }

    pub fn history_leaf(&self) -> Option<HistoryLeaf> {
        self.history_leaf.as_deref().copied()
    }

    /// What the header of `batch`, which this proof is for, derives from. `grants` is the table after it.
    pub fn create_proved_batch<'a>(
        &'a self,
        epoch: Epoch,
        batch: &'a ChainBatch,
        history_root: Option<Digest>,
        grants: &GrantTable,
    ) -> ProvedBatch<'a> {
        ProvedBatch {
            epoch,
            batch_id: batch.id,
            round: batch.round,
            timestamp_ms: batch.timestamp_ms,
            batch: &batch.batch,
            batch_digest: batch.batch_digest,
            outcomes: &self.proof.value.outcomes,
            state_root: self.transition().new_root,
            receipt_root: self.receipt_root(),
            history_root,
            grant_root: grants.compute_root(),
        }
    }

    pub fn receipt_root(&self) -> Digest {
        self.receipts.root()
    }

    pub fn receipts(&self) -> &Arc<ReceiptTree> {
        &self.receipts
    }
}

impl VerifiedHistory {
    pub fn verify(
        committee: &Committee,
        system: &dyn ProofSystem,
        finalized: &FinalizedBatch,
        proof: Arc<SignedProof>,
    ) -> Result<Self, ProofError> {
        let certificate = finalized.certificate.clone().verify(committee)?;
        let (header, claim) = (&certificate.statement, &proof.value);
        if (claim.batch_id, claim.batch_digest) != (header.batch_id, header.batch_digest) {
            return Err(ProofError::Mismatch("block"));
        }
        if (claim.transition.height, claim.transition.new_root)
            != (header.height, header.state_root)
        {
            return Err(ProofError::Mismatch("state"));
        }
        // A validator that proves a past height again may have no key of that epoch.
        let proof = match proof.verify_signature(committee) {
            Ok(()) => proof,
            Err(_) => Arc::new(SignedProof::without_signer(claim.clone())),
        };
        let proof = VerifiedProof::verify_claim(committee, system, &finalized.batch, proof)?;
        if proof.receipt_root() != header.receipt_root {
            return Err(ProofError::Mismatch("list of outcomes"));
        }
        Ok(Self { certificate, batch: finalized.batch.clone(), proof })
    }
}
