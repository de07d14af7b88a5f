//! Admission and verification of proofs: one per prover and block, oldest height first.

use std::collections::BTreeMap;
use std::sync::Arc;

use silverbrook_types::{Block, BlockId, Height, SignedProof, Time, ValidatorIndex};

use crate::state::Slot;
use crate::{Finality, Output, VerifiedProof};

const MAX_CONCURRENT_VERIFICATIONS: usize = 3;

#[derive(Default)]
pub struct ProofInbox {
    /// By height, block and sender. A proof becomes `None` when its verification starts.
    entries: BTreeMap<(Height, BlockId, ValidatorIndex), Option<Arc<SignedProof>>>,
    verification_count: usize,
}

impl ProofInbox {
    pub fn remove_finalized(&mut self, height: Height) {
        self.entries.retain(|(entry_height, _, _), _| *entry_height > height);
    }

    /// An abandoned block may yet be certified, and its prover does not send the proof twice.
    pub fn requeue_proof(&mut self, slot: &Slot) {
        let (height, block_id) = (slot.entry.height, slot.entry.block_id);
        self.entries.retain(|(_, id, _), proof| *id != block_id || proof.is_some());
        if let Some(proof) = slot.proof.as_ref().map(VerifiedProof::signed) {
            self.entries.insert((height, block_id, proof.signer), Some(proof.clone()));
        }
    }

    pub fn has_unverified(&self, block_id: BlockId) -> bool {
        self.entries.iter().any(|((_, id, _), proof)| *id == block_id && proof.is_some())
    }
}

impl Finality {
    /// Whether `prover` may send a proof for `block` now. Decided before any work on the proof.
    pub fn is_eligible(
        &self,
        now: Time,
        prover: ValidatorIndex,
        id: BlockId,
        block: &Block,
    ) -> bool {
        let is_named = block.payload.as_ref().is_some_and(|it| it.provers.contains(&prover));
        // Half a stage of slack covers provers that saw the block earlier.
        let is_due = |slot: &Slot| {
            let elapsed_ms = now.since(slot.start_ms) + slot.deadline_ms / 2;
            slot.proof.is_none() && elapsed_ms / slot.deadline_ms >= self.get_stage(slot, prover)
        };
        self.is_in_window(block.height) && (is_named || self.find_slot(id).is_some_and(is_due))
    }

    /// Whether `prover` is a primary of the block and has not sent its proof, needed or not.
    pub fn is_expected(&self, prover: ValidatorIndex, height: Height, block_id: BlockId) -> bool {
        self.provers.is_expected(prover, height, block_id)
    }

    /// Takes a proof that its eligible or expected signer broadcast.
    pub fn handle_proof(&mut self, now: Time, proof: Arc<SignedProof>) {
        self.provers.record_delivery(now, proof.signer, proof.value.block_id);
        self.queue_proof(proof.signer, proof);
    }

    fn queue_proof(&mut self, sender: ValidatorIndex, proof: Arc<SignedProof>) {
        let (height, block_id) = (proof.value.transition.height, proof.value.block_id);
        if self.is_in_window(height) {
            self.inbox.entries.entry((height, block_id, sender)).or_insert(Some(proof));
        }
    }

    /// `verified` is `None` if the proof failed; the caller deals with the offender.
    pub fn handle_proof_verdict(&mut self, block_id: BlockId, verified: Option<VerifiedProof>) {
        self.inbox.verification_count = self.inbox.verification_count.saturating_sub(1);
        let Some(index) = self.slots.iter().position(|it| it.entry.block_id == block_id) else {
            return;
        };
        self.slots[index].is_verifying = false;
        let Some(proof) = verified.filter(|_| self.slots[index].proof.is_none()) else { return };
        let slot = &self.slots[index];
        // A primary finishes regardless, since its silence would count as a miss.
        if slot.is_proving && self.get_stage(slot, self.index) > 0 {
            self.outputs.push_back(Output::CancelProof(block_id));
            self.slots[index].is_proving = false;
        }
        self.slots[index].proof = Some(proof);
    }

    pub(crate) fn handle_pulled_proof(&mut self, from: ValidatorIndex, proof: Arc<SignedProof>) {
        let slot = self.slots.iter_mut().find(|slot| {
            (slot.entry.block_id, slot.entry.height)
                == (proof.value.block_id, proof.value.transition.height)
        });
        if slot.is_some_and(|slot| slot.pull_targets.contains(from)) {
            self.queue_proof(from, proof);
        }
    }

    pub(crate) fn start_verification(&mut self) {
        for slot in self.slots.iter_mut().filter(|slot| slot.proof.is_none() && !slot.is_verifying)
        {
            if self.inbox.verification_count >= MAX_CONCURRENT_VERIFICATIONS {
                return;
            }
            let key = |sender| (slot.entry.height, slot.entry.block_id, ValidatorIndex(sender));
            let mut queued = self.inbox.entries.range_mut(key(0)..=key(u16::MAX));
            if let Some((sender, proof)) =
                queued.find_map(|(key, proof)| Some((key.2, proof.take()?)))
            {
                slot.is_verifying = true;
                self.inbox.verification_count += 1;
                let batch = slot.entry.batch.clone();
                self.outputs.push_back(Output::VerifyProof { sender, batch, proof });
            }
        }
    }

    /// Drops the queued proofs of a banned `sender`.
    pub fn discard_proofs(&mut self, sender: ValidatorIndex) {
        self.inbox.entries.retain(|(_, _, entry_sender), _| *entry_sender != sender);
    }
}
