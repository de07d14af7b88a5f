//! Signed misbehaviour that anyone with the genesis descriptor can check.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_finality::{ProofError, ProofSystem, VerifiedProof};
use silverbrook_types::limits::MAX_PROOF_BYTES;
use silverbrook_types::{
    Batch, Committee, MemberRegistry, Proposal, Signable, Signed, SignedProof, ValidatorIndex,
    version_1,
};

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// Two blocks for one round, as release 1 recorded them.
    Version1Equivocation(Box<[Signed<version_1::Block>; 2]>),
    /// A proof that fails its own statement.
    UnsoundProof { batch: Arc<Batch>, proof: Arc<SignedProof> },
    /// Two blocks for one round and term.
    Equivocation(Box<[Proposal; 2]>),
}

impl Evidence {
    pub fn get_offender(&self) -> ValidatorIndex {
        match self {
            Self::Version1Equivocation(proposals) => proposals[0].signer,
            Self::Equivocation(proposals) => proposals[0].signer,
            Self::UnsoundProof { proof, .. } => proof.signer,
        }
    }

    /// Whether it is within the limits of what a validator verifies.
    pub(crate) fn is_well_formed(&self, members: &MemberRegistry) -> bool {
        match self {
            Self::Version1Equivocation(_) => false,
            Self::Equivocation(_) => true,
            Self::UnsoundProof { batch, proof } => {
                proof.value.stark.len() <= MAX_PROOF_BYTES && batch.check_form(members).is_ok()
            }
        }
    }

    /// Whether the evidence shows that its offender misbehaved.
    pub fn verify(&self, committee: &Committee, system: &dyn ProofSystem) -> bool {
        match self {
            Self::Version1Equivocation(blocks) => {
                is_conflict(committee, blocks, |block| block.round)
            }
            Self::Equivocation(blocks) => {
                is_conflict(committee, blocks, |block| (block.round, block.term))
            }
            Self::UnsoundProof { batch, proof } => matches!(
                VerifiedProof::verify(committee, system, batch, proof.clone()),
                Err(ProofError::Unsound(_))
            ),
        }
    }
}

/// Whether one validator signed two different values with the same position.
fn is_conflict<T: Signable + Eq, P: Eq>(
    committee: &Committee,
    pair @ [first, second]: &[Signed<T>; 2],
    get_position: fn(&T) -> P,
) -> bool {
    (first.signer, get_position(&first.value)) == (second.signer, get_position(&second.value))
        && first.value != second.value
        && pair.iter().all(|signed| signed.verify_signature(committee).is_ok())
}
