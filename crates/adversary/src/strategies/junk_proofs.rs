//! Corrupts the end of each own proof, so that the verifier does nearly all of its work first. Also
//! fills its links with a junk proof for the newest block that does not name this validator.

use silverbrook_broadcast::{BroadcastMessage, Topic};
use silverbrook_replica::Message;
use silverbrook_types::{BatchProof, Outcome, Round, encode};

use super::Strategy;
use crate::attacker::Attacker;

#[derive(Default)]
pub struct JunkProofs {
    last_round: Round,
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
        let (Some(stored), Some((_, template))) = (&attacker.last_block, &attacker.last_finalized)
        else {
            return;
        };
        let block = &stored.proposal.value;
        let (Some(payload), Some(batch)) = (&block.payload, &stored.batch) else { return };
        if std::mem::replace(&mut self.last_round, block.round) == block.round
            || payload.provers.contains(&attacker.context.index)
        {
            return;
        }
        let mut proof = BatchProof {
            block_id: block.compute_id(),
            batch_digest: payload.batch_digest,
            outcomes: vec![Outcome::Applied; batch.count_operations()],
            ..template.value.clone()
        };
        proof.transition.height = block.height;
        let topic = Topic::Proof(block.height, proof.block_id);
        let payload = encode(&attacker.sign_value(proof));
        self.junk = Some(Message::Broadcast(BroadcastMessage::Direct { topic, payload }));
    }
}
