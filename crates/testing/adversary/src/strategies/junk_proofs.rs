//! Corrupts the end of each own proof, so that the verifier does nearly all of its work first. Also
//! fills its links with a junk proof for the newest batch.

use silverbrook_replica::Message;
use silverbrook_types::{BatchId, BatchProof, RowOutcome};

use super::Strategy;
use crate::attacker::Attacker;

#[derive(Default)]
pub struct JunkProofs {
    last_id: BatchId,
    junk: Option<Message>,
}

impl Strategy for JunkProofs {
    fn filter_proof(&mut self, _: &mut Attacker, mut proof: BatchProof) -> Option<BatchProof> {
        // The low bit of the last field element, which stays canonical.
        let index = proof.stark.len().checked_sub(4)?;
        proof.stark[index] ^= 1;
        Some(proof)
    }

    fn handle_tick(&mut self, attacker: &mut Attacker) {
        self.update_junk(attacker);
        if let Some(junk) = &self.junk {
            attacker.flood_peers(attacker.junk_proof_count, junk);
        }
    }
}

impl JunkProofs {
    fn update_junk(&mut self, attacker: &Attacker) {
        let (Some(batch), Some((_, template))) = (&attacker.last_batch, &attacker.last_finalized)
        else {
            return;
        };
        if std::mem::replace(&mut self.last_id, batch.id) == batch.id {
            return;
        }
        let mut proof = BatchProof {
            batch_id: batch.id,
            batch_digest: batch.batch_digest,
            outcomes: vec![RowOutcome::Applied; batch.batch.count_operations()],
            ..template.value.clone()
        };
        proof.transition.height = batch.height;
        self.junk = Some(Message::Proof(attacker.sign_value(proof).into()));
    }
}
