//! How a follower gets the leader's batches and proofs: it relays and collects shards, reports their
//! loss, and pulls what is missing (rules B1 to B3).

use std::collections::VecDeque;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_broadcast::{
    BroadcastError, BroadcastMessage, BroadcastOutput, Broadcaster, Delegation, IncomingPayload,
    Redundancy, Topic,
};
use silverbrook_consensus::ConsensusMessage;
use silverbrook_memo::memoize;
use silverbrook_mempool::sum_costs;
use silverbrook_peers::TokenBucket;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_UNFINALIZED_BATCHES};
use silverbrook_types::{
    BatchError, BatchId, Block, ChainBatch, Height, MemberRegistry, Recipients, Signed,
    SignedProof, SignerSet, Term, Time, ValidatorIndex, encode,
};

use crate::batch_payload::BatchPayload;
use crate::budgets::PeerBudgets;
use crate::job::Task;
use crate::loss_detector::LossDetector;
use crate::missed_shards::MissedShards;
use crate::outbox::Outbox;
use crate::puller::Puller;
use crate::view::View;
use crate::{Context, Item, Message};

/// What a validator relays, of the 125 MB/s of the reference link.
const RELAY_BYTES_PER_SECOND: u64 = 80_000_000;
/// Decoding a payload of up to this size takes less time than a job's waits for a core.
const MAX_INLINE_BYTES: usize = 256 << 10;
/// In a larger committee, each peer's part of that fits its budget until gossip has spread the term.
const MAX_ANNOUNCING_SIZE: usize = 128;
/// A replica that a state sync has built starts with a certified height that is up to this much too low.
const MAX_BOOTING_DISTANCE: u64 = 16 * MAX_UNFINALIZED_BATCHES;

pub struct Dissemination {
    broadcaster: Broadcaster,
    relay_budget: TokenBucket,
    /// The term of the last relayed shard.
    relayed_term: Term,
    /// The term of the last own proof that was broadcast.
    proved_term: Term,
    /// The leader's last delegation to this validator, and the peers that are not to relay.
    delegation: Option<(Signed<Delegation>, SignerSet)>,
    missed_shards: MissedShards,
    batch_puller: Puller,
    proof_puller: Puller,
    /// The parent of the last pulled batch.
    pulled_parent: Option<BatchId>,
    /// The highest proved height that a peer has claimed in this term.
    claimed_proved_height: Height,
    /// The last peer that has claimed more proofs than this validator holds.
    proof_holder: Option<ValidatorIndex>,
    loss_detector: LossDetector,
    /// The last time at which this validator reported a loss, or a leader used the full code.
    loss_ms: Option<u64>,
    events: VecDeque<DisseminationEvent>,
    rng: StdRng,
}

#[derive(Clone, Debug)]
pub enum DisseminationEvent {
    /// `term` is present if that term's leader broadcast the batch, and `block` if it proposed
    /// the batch with that. The batch's form is checked.
    Batch {
        batch: Arc<ChainBatch>,
        term: Option<Term>,
        block: Option<Box<Block>>,
    },
    Proof {
        origin: ValidatorIndex,
        proof: Arc<SignedProof>,
    },
    Misbehaved {
        validator: ValidatorIndex,
        error: PayloadError,
    },
}

/// The fault of the validator that sent or signed the payload.
#[derive(Clone, Debug, thiserror::Error)]
pub enum PayloadError {
    #[error("malformed payload: {0}")]
    Encoding(#[from] Arc<std::io::Error>),
    #[error(transparent)]
    Broadcast(#[from] BroadcastError),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("a payload of height {actual} under a topic of height {expected}")]
    Height { actual: Height, expected: Height },
}

impl Dissemination {
    pub fn new(context: &Context, seed: u64) -> Self {
        let Context { committee, index, signer, .. } = context.clone();
        let mut rng = StdRng::seed_from_u64(seed);
        Self {
            broadcaster: Broadcaster::new(committee, index, signer, rng.random()),
            relay_budget: TokenBucket::new(RELAY_BYTES_PER_SECOND, RELAY_BYTES_PER_SECOND / 4),
            relayed_term: Term(0),
            proved_term: Term(0),
            delegation: None,
            missed_shards: MissedShards::default(),
            batch_puller: Puller::default(),
            proof_puller: Puller::default(),
            pulled_parent: None,
            claimed_proved_height: Height(0),
            proof_holder: None,
            loss_detector: LossDetector::default(),
            loss_ms: None,
            events: VecDeque::new(),
            rng,
        }
    }

    /// The least number of further shards that can complete a batch or a proof.
    pub fn count_missing_shards(&self) -> usize {
        self.broadcaster.count_missing_shards()
    }

    /// The code that the broadcasts of the last `period_ms` have needed.
    pub fn get_recent_redundancy(&self, now: Time, period_ms: u64) -> Redundancy {
        let is_recent = self.loss_ms.is_some_and(|loss_ms| now.since(loss_ms) < period_ms);
        if is_recent { Redundancy::Full } else { Redundancy::Low }
    }

    /// Returns whether the message is one that an honest peer of this term would send. While
    /// `is_booting`, the certified height is not yet confirmed by the peers' reports.
    pub fn handle_broadcast(
        &mut self,
        view: &View,
        from: ValidatorIndex,
        message: BroadcastMessage,
        is_booting: bool,
        outbox: &mut Outbox,
    ) -> bool {
        let (origin, owner) = (message.origin(from), message.get_owner(from));
        let is_admissible = owner == view.get_leader() && is_current(view, message.topic());
        // Of the discarded messages, only shards are sampled for forgeries.
        let is_early = is_booting
            && matches!(message, BroadcastMessage::Shard(_))
            && owner == view.get_leader()
            && is_within(view, message.topic(), MAX_BOOTING_DISTANCE);
        // A ban is local, so an honest relay may not share it.
        let is_expected =
            (is_admissible || is_early) && self.broadcaster.record_sender(from, message.topic());
        if is_admissible && !view.peers.is_banned(origin) && !view.peers.is_banned(owner) {
            if message.topic().redundancy == Redundancy::Full {
                self.loss_ms = Some(view.now.monotonic_ms);
            }
            self.broadcaster.handle_message(from, message);
        } else {
            self.broadcaster.discard_message(from, &message);
        }
        while let Some(output) = self.broadcaster.poll_output() {
            match output {
                BroadcastOutput::Send { to, message } => {
                    self.relay_shard(view, to, message, outbox)
                }
                BroadcastOutput::Deliver { origin, topic, payload }
                    if payload.count_bytes() <= MAX_INLINE_BYTES =>
                {
                    let members = &view.context.members;
                    self.events.push_back(decode_delivery(members, origin, topic, payload))
                }
                BroadcastOutput::Deliver { origin, topic, payload } => {
                    outbox.start_job(Task::Decode { origin, topic, payload })
                }
                BroadcastOutput::Misbehaved { validator, error } => {
                    self.push_event(validator, Err(error.into()))
                }
            }
        }
        is_expected
    }

    /// `delegation` has the leader's valid signature.
    pub fn handle_delegation(&mut self, delegation: Signed<Delegation>, spared: SignerSet) {
        self.delegation = Some((delegation, spared));
    }

    /// Broadcasts this validator's `proof` if the leader has delegated that (rule B6), and returns whether it has.
    pub fn broadcast_proof(
        &mut self,
        view: &View,
        proof: &SignedProof,
        outbox: &mut Outbox,
    ) -> bool {
        let is_matching = |(delegation, _): &mut (Signed<Delegation>, _)| {
            delegation.value.height == proof.value.transition.height
                && is_current(view, delegation.value.get_topic())
        };
        let Some((delegation, spared)) = self.delegation.take_if(is_matching) else {
            return false;
        };
        let describe_peer = |index| view.describe_receiver(index, &spared);
        let outgoing = self.broadcaster.route_delegated(delegation, encode(proof), describe_peer);
        let Some(outgoing) = outgoing else { return false };
        announce_term(view, &mut self.proved_term, view.peers.usable().as_slice(), outbox);
        outbox.start_job(Task::Encode(outgoing));
        true
    }

    /// Takes the answer to a pull, as far as it is a branch below a missing batch.
    pub fn handle_batches(
        &mut self,
        view: &View,
        from: ValidatorIndex,
        branch: Vec<Arc<ChainBatch>>,
    ) {
        let mut expected =
            branch.first().map(|tip| tip.id).filter(|&id| self.batch_puller.is_pulling(id));
        for batch in branch.into_iter().take(MAX_UNFINALIZED_BATCHES as usize) {
            if expected.replace(batch.parent) != Some(batch.id) {
                return;
            }
            self.pulled_parent = expected;
            self.batch_puller.expedite(batch.parent);
            let result = batch.batch.check_form(&view.context.members).map_err(PayloadError::from);
            self.push_event(
                from,
                result.map(|()| DisseminationEvent::Batch { batch, term: None, block: None }),
            );
        }
    }

    /// `peer` claims to hold the proofs up to `height`. A proof is pulled only once it is said to exist.
    pub fn handle_proved_height(&mut self, view: &View, peer: ValidatorIndex, height: Height) {
        if height > view.finality.get_proved_height() {
            self.proof_holder = Some(peer);
        }
        self.claimed_proved_height = self.claimed_proved_height.max(height);
    }

    /// The link to `peer` has opened.
    pub fn relay_missed_shards(&mut self, view: &View, peer: ValidatorIndex, outbox: &mut Outbox) {
        for shard in self.missed_shards.take_shards(view.now, peer) {
            if is_current(view, shard.topic()) {
                self.relay_shard(view, vec![peer], shard, outbox);
            }
        }
    }

    pub fn start_term(&mut self, view: &View) {
        self.claimed_proved_height = Height(0);
        self.prune_topics(view);
    }

    pub fn prune_topics(&mut self, view: &View) {
        self.broadcaster.abandon_through(view.finality.tip().height);
        self.broadcaster.retain(|topic| is_current(view, topic));
    }

    /// `missing_batch` is the newest batch that the chain needs and the store lacks. While `is_fetching`,
    /// the proofs of certified heights come with those heights.
    pub fn handle_tick(
        &mut self,
        view: &View,
        (missing_batch, is_fetching): (Option<BatchId>, bool),
        budgets: &mut PeerBudgets,
        outbox: &mut Outbox,
    ) {
        if self.loss_detector.detect_loss(view.now, self.broadcaster.get_oldest_unfinished()) {
            self.loss_ms = Some(view.now.monotonic_ms);
            outbox.send(view.get_leader(), Message::LossReport);
        }
        let mut pulls = Vec::new();
        for (tip, target_count) in self.batch_puller.take_due(view.now, missing_batch.as_slice()) {
            // A branch that did not reach the chain's tip has left the chain below it.
            let is_fork = self.pulled_parent == Some(tip);
            let base = if is_fork { view.batches.get_committed() } else { view.batches.get_tip() };
            pulls.push((Item::Batches { tip, base_height: base.height }, target_count));
        }
        let certified_height = view.certificates.get_certified_height();
        let min_height = if is_fetching { certified_height.next() } else { Height(0) };
        let heights = min_height..=self.claimed_proved_height.max(certified_height);
        let unproved = view.finality.list_unproved().into_iter().map(|(batch, _)| batch);
        let missing: Vec<_> = unproved
            .filter(|batch| heights.contains(&batch.height) && !view.finality.has_proof(*batch))
            .map(|batch| batch.id)
            .collect();
        let due = self.proof_puller.take_due(view.now, &missing).into_iter();
        pulls.extend(due.map(|(id, target_count)| (Item::Proof(id), target_count)));
        for (item, target_count) in pulls {
            let mut peers = view.peers.usable().sample(&mut self.rng, target_count);
            let holder = self.proof_holder.filter(|holder| !peers.contains(holder));
            // After a loss, few random peers hold the proof. The claim may be false, so one of them stays.
            if let (Item::Proof(_), Some(holder), [_, .., last]) = (&item, holder, &mut peers[..]) {
                *last = holder;
            }
            let is_urgent = !matches!(item, Item::Proof(id) if Some(&id) != missing.first());
            peers.retain(|&peer| budgets.try_acquire_pull(view.now, peer, is_urgent));
            outbox.send_request(peers, Message::Pull(item));
        }
        // A false claim causes pulls only for the batches that exist now.
        self.claimed_proved_height = self.claimed_proved_height.min(view.batches.get_tip().height);
    }

    pub fn poll_event(&mut self) -> Option<DisseminationEvent> {
        self.events.pop_front()
    }

    fn push_event(
        &mut self,
        validator: ValidatorIndex,
        result: Result<DisseminationEvent, PayloadError>,
    ) {
        let event =
            result.unwrap_or_else(|error| DisseminationEvent::Misbehaved { validator, error });
        self.events.push_back(event);
    }

    fn relay_shard(
        &mut self,
        view: &View,
        mut to: Vec<ValidatorIndex>,
        message: BroadcastMessage,
        outbox: &mut Outbox,
    ) {
        let unlinked = to.iter().copied().filter(|&peer| !view.peers.is_connected(peer)).collect();
        self.missed_shards.insert_shard(view.now, unlinked, &message);
        to.retain(|&peer| view.peers.is_usable(peer));
        announce_term(view, &mut self.relayed_term, &to, outbox);
        let distance =
            message.topic().height.0.abs_diff(view.certificates.get_certified_height().0);
        let (budget, now_ms) = (&mut self.relay_budget, view.now.monotonic_ms);
        if distance <= MAX_UNFINALIZED_BATCHES && budget.has_tokens(now_ms) {
            let byte_count = to.len() * borsh::object_length(&message).unwrap_or(0);
            budget.charge(now_ms, byte_count as u64);
            outbox.send(Recipients::Listed(to), Message::Broadcast(message));
        }
    }
}

/// The leader may have shown its term to this validator alone, and a broadcast of an unknown term is charged.
fn announce_term(view: &View, announced: &mut Term, to: &[ValidatorIndex], outbox: &mut Outbox) {
    let term = view.consensus.get_term();
    if std::mem::replace(announced, term) != term
        && view.context.committee.size() <= MAX_ANNOUNCING_SIZE
    {
        let sync = ConsensusMessage::Sync(view.consensus.get_certificates());
        outbox.send(Recipients::Listed(to.to_vec()), Message::Consensus(sync));
    }
}

/// The answer to a pull of batches: `tip`, and as many ancestors above `base_height` as one batch holds.
pub fn collect_branch(view: &View, tip: BatchId, base_height: Height) -> Vec<Arc<ChainBatch>> {
    let mut cost = 0;
    let branch = view.batches.iterate_branch(tip).take_while(|batch| {
        cost += sum_costs(&batch.batch.requests);
        batch.id == tip || batch.height > base_height && cost <= MAX_BATCH_OPERATIONS
    });
    branch.take(MAX_UNFINALIZED_BATCHES as usize).cloned().collect()
}

/// Restores what `origin` has broadcast under `topic`, and checks its form. Runs on a worker.
pub fn decode_delivery(
    members: &MemberRegistry,
    origin: ValidatorIndex,
    topic: Topic,
    payload: IncomingPayload,
) -> DisseminationEvent {
    (payload.decode(topic).map_err(PayloadError::from))
        .and_then(|payload| parse_payload(members, origin, topic, &payload))
        .unwrap_or_else(|error| DisseminationEvent::Misbehaved { validator: origin, error })
}

fn parse_payload(
    members: &MemberRegistry,
    origin: ValidatorIndex,
    Topic { term, height: expected, kind, .. }: Topic,
    payload: &Arc<Vec<u8>>,
) -> Result<DisseminationEvent, PayloadError> {
    let (actual, event) = if kind.is_proof() {
        let proof: Arc<SignedProof> = decode_payload(expected, payload)?;
        (proof.value.transition.height, DisseminationEvent::Proof { origin, proof })
    } else {
        let payload: Arc<BatchPayload> = decode_payload(expected, payload)?;
        let (batch, block) = (payload.batch.clone(), payload.get_block(term).map(Box::new));
        batch.batch.check_form(members)?;
        (batch.height, DisseminationEvent::Batch { batch, term: Some(term), block })
    };
    (actual == expected).then_some(event).ok_or(PayloadError::Height { actual, expected })
}

fn decode_payload<T: borsh::BorshDeserialize + 'static>(
    height: Height,
    payload: &Arc<Vec<u8>>,
) -> Result<Arc<T>, Arc<std::io::Error>> {
    memoize(height.0, payload, || borsh::from_slice(payload).map(Arc::new).map_err(Arc::new))
}

/// The range of heights is twice as wide as that of `relay_shard`, so that a relay whose certified
/// height differs from the receiver's is not charged.
fn is_current(view: &View, topic: Topic) -> bool {
    is_within(view, topic, 2 * MAX_UNFINALIZED_BATCHES)
}

/// Whether `topic` is of the current term, and at most `max_distance` from the certified height.
fn is_within(view: &View, topic: Topic, max_distance: u64) -> bool {
    let distance = topic.height.0.abs_diff(view.certificates.get_certified_height().0);
    topic.term == view.consensus.get_term() && distance <= max_distance
}
