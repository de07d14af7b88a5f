//! Signed misbehaviour that anyone with the genesis descriptor can check.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_finality::{ProofError, ProofSystem, VerifiedProof};
use silverbrook_types::{Batch, Committee, Proposal, SignedProof, ValidatorIndex};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// Two blocks for one round.
    Equivocation(Box<[Proposal; 2]>),
    /// A proof that fails its own statement.
    UnsoundProof { batch: Arc<Batch>, proof: Arc<SignedProof> },
}

impl Evidence {
    pub fn get_offender(&self) -> ValidatorIndex {
        match self {
            Self::Equivocation(proposals) => proposals[0].signer,
            Self::UnsoundProof { proof, .. } => proof.signer,
        }
    }

    /// Whether the evidence shows that its offender misbehaved.
    pub fn verify(&self, committee: &Committee, system: &dyn ProofSystem) -> bool {
        match self {
            Self::Equivocation(proposals) => {
                let [first, second] = &**proposals;
                (first.signer, first.value.round) == (second.signer, second.value.round)
                    && first.value != second.value
                    && proposals.iter().all(|it| it.verify_signature(committee).is_ok())
            }
            Self::UnsoundProof { batch, proof } => matches!(
                VerifiedProof::verify(committee, system, batch, proof.clone()),
                Err(ProofError::Unsound(_))
            ),
        }
    }
}
