//! Batches and proofs between validators: the leader's broadcast, assignments and pulls.

use std::sync::Arc;

use silverbrook_broadcast::{BroadcastMessage, BroadcastOutput, PayloadKind, Topic};
use silverbrook_consensus::ConsensusMessage;
use silverbrook_finality::ProofSource;
use silverbrook_memo::memoize;
use silverbrook_peers::TokenBucket;
use silverbrook_types::limits::{MAX_PROOF_BYTES, MAX_UNFINALIZED_BATCHES, RETRY_INTERVAL_MS};
use silverbrook_types::{
    BatchError, BatchId, BatchProof, ChainBatch, Height, Recipients, Signed, SignedProof, Term,
    Time, ValidatorIndex,
};

use super::Replica;
use crate::puller::{PULL_DELAY_MS, Puller};
use crate::redundancy::LossDetector;
use crate::{Item, Message, Output};

/// Rule B2: what a validator relays, of the 125 MB/s of the reference link.
const RELAY_BYTES_PER_SECOND: u64 = 80_000_000;

pub struct Dissemination {
    relay_budget: TokenBucket,
    puller: Puller,
    loss_detector: LossDetector,
    missing_batch: Option<BatchId>,
    /// The term of the last shard that this validator relayed.
    relayed_term: Term,
    /// Whether this term's leader has broadcast a batch with a timestamp far from this clock.
    has_skewed_timestamp: bool,
}

/// The fault of the validator that sent or signed the payload.
#[derive(Debug, thiserror::Error)]
pub enum PayloadError {
    #[error("malformed payload: {0}")]
    Encoding(#[from] Arc<std::io::Error>),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("a payload of height {actual} under a topic of height {expected}")]
    Height { actual: Height, expected: Height },
    #[error("a proof of {0} bytes exceeds the limit of {MAX_PROOF_BYTES}")]
    ProofLength(usize),
}

impl Default for Dissemination {
    fn default() -> Self {
        Self {
            relay_budget: TokenBucket::new(RELAY_BYTES_PER_SECOND, RELAY_BYTES_PER_SECOND / 4),
            puller: Puller::default(),
            loss_detector: LossDetector::default(),
            missing_batch: None,
            relayed_term: Term(0),
            has_skewed_timestamp: false,
        }
    }
}

impl Dissemination {
    pub fn start_term(&mut self) {
        self.has_skewed_timestamp = false;
    }

    pub fn has_skewed_timestamp(&self) -> bool {
        self.has_skewed_timestamp
    }

    pub fn set_missing_batch(&mut self, id: Option<BatchId>) {
        self.missing_batch = id;
    }
}

impl Replica {
    /// Signs a proof from the local prover, and sends it to the leader.
    pub fn handle_proof(&mut self, _now: Time, proof: BatchProof) {
        let (index, domain) = (self.context.index, self.context.committee.domain());
        let proof = Arc::new(Signed::new(proof, domain, index, &*self.context.signer));
        let message = match self.assignments.insert_proof(proof.clone()) {
            true => Message::Proof(proof),
            false => Message::Completion(proof.value.batch_id),
        };
        self.outbox.send(self.consensus.get_leader(0), message);
    }

    /// Rule V6. The caller has checked that the current leader sent `batch`.
    pub(super) fn accept_assignment(&mut self, batch: Arc<ChainBatch>) -> Result<(), PayloadError> {
        batch.batch.check_form(&self.context.members)?;
        let proof =
            self.assignments.iterate_proofs().find(|proof| proof.value.batch_id == batch.id);
        if let Some(proof) = proof {
            self.outbox.send(self.consensus.get_leader(0), Message::Proof(proof.clone()));
        } else if batch.height > self.finality.tip().height {
            if let Some(cancelled) = self.assignments.insert_assignment(batch.get_ref()) {
                self.outbox.push_after_finalized(Output::CancelProof(cancelled));
            }
            self.batches.insert_batch(batch, Some(self.term));
        }
        Ok(())
    }

    pub(super) fn start_assigned_proofs(&mut self) {
        self.assignments.start_waiting(|id| {
            let task = self.finality.create_prove_task(id);
            task.map(|task| self.outbox.push_after_finalized(Output::Prove(task))).is_some()
        });
    }

    pub(super) fn accept_proof(
        &mut self,
        source: ProofSource,
        sender: ValidatorIndex,
        proof: Arc<SignedProof>,
    ) -> Result<(), PayloadError> {
        let (height, length) = (proof.value.transition.height, proof.value.stark.len());
        if length > MAX_PROOF_BYTES {
            return Err(PayloadError::ProofLength(length));
        }
        tracing::debug!(%height, %sender, "received a proof");
        self.finality.handle_proof(source, sender, proof);
        Ok(())
    }

    pub(super) fn accept_pulled_batch(
        &mut self,
        batch: Arc<ChainBatch>,
    ) -> Result<(), PayloadError> {
        if self.dissemination.puller.is_pulling(Item::Batch(batch.id)) {
            batch.batch.check_form(&self.context.members)?;
            self.dissemination.puller.expedite(Item::Batch(batch.parent));
            self.batches.insert_batch(batch, None);
        }
        Ok(())
    }

    /// The answer to a pull of `item`.
    pub(super) fn find_item(&self, item: Item) -> Option<Message> {
        match item {
            Item::Batch(id) => self.batches.get_batch(id).cloned().map(Message::Batch),
            Item::Proof(id) => {
                let mut proofs = self.finality.iterate_linked_proofs();
                proofs.find(|proof| proof.value.batch_id == id).cloned().map(Message::Proof)
            }
        }
    }

    /// Rules B3 and B7.
    pub(super) fn pull_missing_items(&mut self, now: Time) {
        if self
            .dissemination
            .loss_detector
            .detect_loss(now, self.broadcaster.get_oldest_unfinished())
        {
            self.outbox.send(self.consensus.get_leader(0), Message::LossReport);
            self.redundancy.record_own_loss(now);
        }
        let in_flight_ms = if self.gossip.is_repairing(now) { 0 } else { PULL_DELAY_MS };
        let batch = self.dissemination.missing_batch.map(|id| (Item::Batch(id), in_flight_ms));
        let mut missing = Vec::from_iter(batch);
        for (index, (batch, work_ms)) in self.finality.list_unproved().into_iter().enumerate() {
            let is_certified = batch.height <= self.certificates.get_certified_height();
            if (is_certified || index == 0) && !self.finality.is_verifying(batch.id) {
                let delay_ms =
                    if is_certified { in_flight_ms / 4 } else { RETRY_INTERVAL_MS + work_ms };
                missing.push((Item::Proof(batch.id), delay_ms));
            }
        }
        for (item, target_count) in self.dissemination.puller.take_due(now, &missing) {
            for peer in self.peers.usable().sample(&mut self.rng, target_count) {
                self.send_request(peer, Message::Pull(item));
            }
        }
    }

    /// Rule B1. Returns whether the message is one that an honest peer of this term would send.
    pub(super) fn handle_broadcast(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        message: BroadcastMessage,
    ) -> bool {
        let (origin, topic) = (message.origin(from), message.topic());
        let is_from_leader = origin == self.consensus.get_term_leader(topic.term);
        let is_admissible = is_from_leader
            && !self.peers.is_banned(origin)
            && is_current(topic, self.term, self.certificates.get_certified_height());
        let is_expected = if is_admissible {
            self.broadcaster.handle_message(from, message)
        } else {
            self.broadcaster.discard_message(from, &message);
            let is_recent = topic.term < self.term && self.is_term_new(now);
            is_from_leader && (is_recent || topic.term == self.term && self.peers.is_banned(origin))
        };
        while let Some(output) = self.broadcaster.poll_output() {
            match output {
                BroadcastOutput::Send { to, message } => self.relay_shard(now, to, message),
                BroadcastOutput::Deliver { origin, topic, payload } => {
                    if let Err(error) = self.handle_delivery(now, origin, topic, &payload) {
                        self.ban_peer(now, origin, error);
                    }
                }
                BroadcastOutput::Misbehaved { validator, error } => {
                    self.ban_peer(now, validator, error);
                }
            }
        }
        is_expected
    }

    pub(super) fn prune_broadcasts(&mut self) {
        let (term, certified_height) = (self.term, self.certificates.get_certified_height());
        self.broadcaster.abandon_through(self.finality.tip().height);
        self.broadcaster.retain(|topic| is_current(topic, term, certified_height));
    }

    /// Whether messages for or from an earlier leader may still be in flight.
    pub(super) fn is_term_new(&self, now: Time) -> bool {
        self.monitor.get_term_age_ms(now) < self.monitor.get_timeout_ms(now)
    }

    fn relay_shard(&mut self, now: Time, to: Vec<ValidatorIndex>, message: BroadcastMessage) {
        // The leader may have shown its term to this relay alone, and a peer charges a shard of an
        // unknown term to the relay.
        if std::mem::replace(&mut self.dissemination.relayed_term, self.term) != self.term {
            let message = ConsensusMessage::Sync(self.consensus.get_certificates());
            self.outbox.send(Recipients::Listed(to.clone()), Message::Consensus(message));
        }
        let distance =
            message.topic().height.0.abs_diff(self.certificates.get_certified_height().0);
        let budget = &mut self.dissemination.relay_budget;
        if distance <= MAX_UNFINALIZED_BATCHES && budget.has_tokens(now.monotonic_ms) {
            let byte_count = to.len() * borsh::object_length(&message).unwrap_or(0);
            budget.charge(now.monotonic_ms, byte_count as u64);
            self.outbox.send(Recipients::Listed(to), Message::Broadcast(message));
        }
    }

    fn handle_delivery(
        &mut self,
        now: Time,
        leader: ValidatorIndex,
        Topic { term, height: expected, kind, .. }: Topic,
        payload: &Arc<Vec<u8>>,
    ) -> Result<(), PayloadError> {
        let check_height = |actual| {
            (actual == expected).then_some(()).ok_or(PayloadError::Height { actual, expected })
        };
        if kind == PayloadKind::Proof {
            let proof: Arc<SignedProof> = decode_payload(expected, payload)?;
            check_height(proof.value.transition.height)?;
            return self.accept_proof(ProofSource::Expected, leader, proof);
        }
        let batch: Arc<ChainBatch> = decode_payload(expected, payload)?;
        check_height(batch.height)?;
        batch.batch.check_form(&self.context.members)?;
        let tolerated_ms = self.get_vote_limits(now).timestamps_ms;
        self.dissemination.has_skewed_timestamp = !tolerated_ms.contains(&batch.timestamp_ms);
        self.batches.insert_batch(batch, Some(term));
        Ok(())
    }
}

fn decode_payload<T: borsh::BorshDeserialize + 'static>(
    height: Height,
    payload: &Arc<Vec<u8>>,
) -> Result<Arc<T>, Arc<std::io::Error>> {
    memoize(height.0, payload, || borsh::from_slice(payload).map(Arc::new).map_err(Arc::new))
}

/// The range of heights is twice as wide as that of `relay_shard`, so that a relay whose certified
/// height differs from the receiver's is not charged.
fn is_current(topic: Topic, term: Term, certified_height: Height) -> bool {
    topic.term == term && topic.height.0.abs_diff(certified_height.0) <= 2 * MAX_UNFINALIZED_BATCHES
}
