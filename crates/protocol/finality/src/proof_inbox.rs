//! Proofs that await their batch or their verification.

use std::collections::BTreeMap;
use std::sync::Arc;

use silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;
use silverbrook_types::{BatchRef, Height, SignedProof, ValidatorIndex};

/// Beyond this, the proofs of the highest batches are dropped, and pulled again when they are needed.
const MAX_PROOF_COUNT: usize = MAX_UNFINALIZED_BATCHES as usize / 2;

/// Unsolicited proofs are verified last and dropped first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProofSource {
    /// The leader, or a validator that was asked.
    Expected,
    Unsolicited,
}

#[derive(Default)]
pub struct ProofInbox {
    /// At most one per batch and sender.
    proofs: BTreeMap<(ProofSource, BatchRef, ValidatorIndex), Arc<SignedProof>>,
}

impl ProofInbox {
    pub fn insert_proof(
        &mut self,
        source: ProofSource,
        sender: ValidatorIndex,
        proof: Arc<SignedProof>,
    ) {
        self.proofs.entry((source, proof.value.get_batch_ref(), sender)).or_insert(proof);
        if self.proofs.len() > MAX_PROOF_COUNT {
            self.proofs.pop_last();
        }
    }

    /// Removes one proof of `batch`, and returns it with its sender.
    pub fn take_proof(&mut self, batch: BatchRef) -> Option<(ValidatorIndex, Arc<SignedProof>)> {
        [ProofSource::Expected, ProofSource::Unsolicited].into_iter().find_map(|source| {
            let senders =
                (source, batch, ValidatorIndex(0))..=(source, batch, ValidatorIndex(u16::MAX));
            let ((.., sender), proof) = self.proofs.extract_if(senders, |_, _| true).next()?;
            Some((sender, proof))
        })
    }

    pub fn remove_sender(&mut self, banned: ValidatorIndex) {
        self.proofs.retain(|(.., sender), _| *sender != banned);
    }

    pub fn finalize_height(&mut self, height: Height) {
        self.proofs.retain(|(_, batch, _), _| batch.height > height);
    }
}
