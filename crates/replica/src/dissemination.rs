//! Batches and proofs on the erasure-coded broadcast: what is admitted, and what a delivery means.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_broadcast::{BroadcastMessage, BroadcastOutput, Topic, get_max_direct_bytes};
use silverbrook_consensus::{ConsensusMessage, Fault, ProposalMessage};
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_PROOF_BYTES, MAX_ROUNDS_AHEAD};
use silverbrook_types::{
    Batch, BatchProof, Payload, Recipients, Round, Signed, SignedProof, Time, ValidatorIndex,
    encode,
};

use crate::{Message, Replica};

/// Shards may overtake the proposals before them, or trail them, by this many rounds.
const ROUND_SLACK: u64 = 3 + MAX_ROUNDS_AHEAD;

/// The payload of `Topic::Batch`. That of `Topic::Proof` is a `SignedProof`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchPayload {
    pub message: ProposalMessage,
    pub batch: Arc<Batch>,
}

#[derive(Debug, thiserror::Error)]
enum PayloadError {
    #[error("malformed payload: {0}")]
    Encoding(#[from] std::io::Error),
    #[error(transparent)]
    Proposal(#[from] Fault),
    #[error("the proof does not match its topic")]
    ProofTopic,
    #[error("the proof exceeds {MAX_PROOF_BYTES} bytes or {MAX_BATCH_OPERATIONS} outcomes")]
    ProofSize,
}

impl Replica {
    /// Signs and broadcasts a proof from the local prover. It is verified like any other.
    pub fn handle_proof(&mut self, now: Time, proof: BatchProof) {
        let topic = Topic::Proof(proof.transition.height, proof.block_id);
        let index = self.context.index;
        let genesis_root = self.context.committee.genesis_root();
        let proof = Signed::new(proof, genesis_root, index, &*self.context.signer);

        for (to, message) in self.encode_broadcast(topic, &proof, &[]) {
            self.outbox.send(to, message);
        }
        self.finality.handle_proof(now, Arc::new(proof));
    }

    /// The header also goes directly, so that its certificate arrives a hop earlier, and so that
    /// a validator that misses the shards knows what to fetch.
    pub(crate) fn publish_proposal(&mut self, message: ProposalMessage, batch: Option<Arc<Batch>>) {
        let header = Message::Consensus(ConsensusMessage::Proposal(message.clone()));
        // The shards have two hops ahead of them, so they leave first.
        if let Some(batch) = batch {
            let topic = Topic::Batch(message.proposal.value.round);
            let payload = message.proposal.value.payload.iter();
            let primaries: Vec<_> = payload.flat_map(Payload::get_primaries).copied().collect();
            let payload = BatchPayload { message, batch };
            for (to, message) in self.encode_broadcast(topic, &payload, &primaries) {
                self.outbox.send_durable(to, message);
            }
        }
        self.outbox.send_durable(Recipients::Peers, header);
    }

    pub(crate) fn handle_broadcast(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        message: BroadcastMessage,
    ) {
        let (origin, topic) = (message.origin(from), message.topic());
        // Unlike eligibility, this does not depend on how far this validator has come.
        if let BroadcastMessage::Direct { topic: Topic::Proof(..), payload } = &message
            && payload.len() > get_max_direct_bytes(&self.context.committee)
        {
            self.ban(now, from, "it sent a whole proof that should have been shards");
        }
        if self.is_admissible(now, origin, topic) {
            self.broadcaster.handle_message(from, message);
        } else {
            self.broadcaster.discard_message(from, &message);
        }
        while let Some(output) = self.broadcaster.poll_output() {
            match output {
                BroadcastOutput::Send { to, message } => {
                    self.outbox.send(Recipients::Listed(to), Message::Broadcast(message));
                }
                BroadcastOutput::Deliver { origin, topic, payload } => {
                    if let Err(reason) = self.handle_delivery(now, origin, topic, &payload) {
                        self.ban(now, origin, reason);
                    }
                }
                BroadcastOutput::Misbehaved { validator, reason } => {
                    self.ban(now, validator, reason);
                }
            }
        }
    }

    pub(crate) fn prune_broadcasts(&mut self) {
        let (round, tip_height) = (self.consensus.get_round(), self.finality.tip().height);
        self.broadcaster.retain(|origin, topic| match topic {
            Topic::Batch(batch_round) => is_near(batch_round, round),
            Topic::Proof(height, id) => {
                height > tip_height || self.finality.is_expected(origin, height, id)
            }
        });
    }

    fn encode_broadcast(
        &mut self,
        topic: Topic,
        payload: &impl BorshSerialize,
        urgent_peers: &[ValidatorIndex],
    ) -> Vec<(Recipients, Message)> {
        let relay_candidates = self.peers.available().as_slice();
        self.broadcaster.broadcast(topic, &encode(payload), relay_candidates, urgent_peers);
        let outputs = std::iter::from_fn(|| self.broadcaster.poll_output());
        let sends = outputs.filter_map(|output| match output {
            BroadcastOutput::Send { to, message } => {
                Some((Recipients::Listed(to), Message::Broadcast(message)))
            }
            BroadcastOutput::Deliver { .. } | BroadcastOutput::Misbehaved { .. } => None,
        });
        sends.collect()
    }

    fn is_admissible(&self, now: Time, origin: ValidatorIndex, topic: Topic) -> bool {
        !self.peers.is_banned(origin)
            && match topic {
                Topic::Batch(round) => {
                    origin == self.consensus.get_leader(0)
                        && is_near(round, self.consensus.get_round())
                }
                Topic::Proof(height, id) => {
                    self.finality.is_expected(origin, height, id)
                        || self.consensus.get_block(id).is_some_and(|block| {
                            block.height == height
                                && self.finality.is_eligible(now, origin, id, block)
                        })
                }
            }
    }

    /// An error is the fault of `origin`, which signed the payload's root.
    fn handle_delivery(
        &mut self,
        now: Time,
        origin: ValidatorIndex,
        topic: Topic,
        payload: &[u8],
    ) -> Result<(), PayloadError> {
        let Topic::Proof(height, block_id) = topic else {
            let BatchPayload { message, batch } = borsh::from_slice(payload)?;
            return Ok(self.consensus.handle_proposal(now, origin, message, Some(batch))?);
        };
        let proof: SignedProof = borsh::from_slice(payload)?;
        let claim = &proof.value;
        if (proof.signer, claim.transition.height, claim.block_id) != (origin, height, block_id) {
            return Err(PayloadError::ProofTopic);
        }
        if claim.stark.len() > MAX_PROOF_BYTES || claim.outcomes.len() > MAX_BATCH_OPERATIONS {
            return Err(PayloadError::ProofSize);
        }
        tracing::debug!(%height, prover = %origin, "received a proof");
        self.finality.handle_proof(now, Arc::new(proof));
        Ok(())
    }
}

fn is_near(round: Round, current_round: Round) -> bool {
    round.0.abs_diff(current_round.0) <= ROUND_SLACK
}
