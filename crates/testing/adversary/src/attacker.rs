//! What strategies share: the validator's keys, what it has seen, and its queue of outputs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use silverbrook_broadcast::{BroadcastMessage, PayloadKind, Redundancy, Topic};
use silverbrook_consensus::{Certificates, ConsensusMessage, ProposalMessage};
use silverbrook_replica::{Context, Message, Output, Status};
use silverbrook_types::{
    BlockStatement, ChainBatch, FinalizedBatch, Height, Record, Signable, Signed, SignedProof,
    Throttle, Time, ValidatorIndex, Vote, VoteCollector, encode,
};

pub struct Attacker {
    pub context: Context,
    /// Junk proofs per tick.
    pub junk_proof_count: usize,
    pub now: Time,
    pub rng: StdRng,
    /// The replica's status at the last tick.
    pub status: Status,
    pub tick: Throttle,
    /// The newest batch of the replica's chain.
    pub last_batch: Option<Arc<ChainBatch>>,
    pub last_finalized: Option<(Arc<FinalizedBatch>, Arc<SignedProof>)>,
    peers: Vec<ValidatorIndex>,
    /// The last forged block and its votes, which the honest replica would ignore.
    forged: Option<(BlockStatement, VoteCollector<BlockStatement>)>,
    /// By the monotonic time at which they are due.
    outputs: BTreeMap<u64, VecDeque<Output>>,
    inputs: BTreeMap<u64, Vec<(ValidatorIndex, Message)>>,
}

impl Attacker {
    pub fn new(context: Context, junk_proof_count: usize, seed: u64) -> Self {
        Self {
            peers: context.committee.validators().filter(|&peer| peer != context.index).collect(),
            context,
            junk_proof_count,
            now: Time::default(),
            rng: StdRng::seed_from_u64(seed),
            status: Status::default(),
            tick: Throttle::default(),
            last_batch: None,
            last_finalized: None,
            forged: None,
            outputs: BTreeMap::new(),
            inputs: BTreeMap::new(),
        }
    }

    pub fn is_leader(&self) -> bool {
        self.status.leader == self.context.index
    }

    /// The same one of `variants` at every call. Neighbouring validators get different ones.
    pub fn select_variant<T: Copy>(&self, variants: &[T]) -> T {
        variants[self.context.index.as_usize() % variants.len()]
    }

    pub fn sample_peers(&mut self, count: usize) -> Vec<ValidatorIndex> {
        self.peers.sample(&mut self.rng, count).copied().collect()
    }

    /// The topic of `message`, if it is a broadcast that this validator originates.
    pub fn get_own_topic(&self, message: &Message) -> Option<Topic> {
        let Message::Broadcast(message) = message else { return None };
        (message.origin(self.context.index) == self.context.index).then(|| message.topic())
    }

    pub fn sign_vote<T: Signable>(&self, statement: T) -> Vote<T> {
        let message = statement.get_signing_digest(self.context.committee.domain());
        Vote { signature: self.context.signer.sign_vote(message), statement }
    }

    pub fn sign_value<T: Signable>(&self, value: T) -> Signed<T> {
        let Context { committee, index, signer, .. } = &self.context;
        Signed::new(value, committee.domain(), *index, &**signer)
    }

    pub fn send(&mut self, to: Vec<ValidatorIndex>, message: Message) {
        self.send_after(0, to, message);
    }

    /// Sends `copy_count` copies of `message`, spread evenly over the peers.
    pub fn flood_peers(&mut self, mut copy_count: usize, message: &Message) {
        while let to = self.sample_peers(copy_count)
            && !to.is_empty()
        {
            copy_count -= to.len();
            self.send(to, message.clone());
        }
    }

    pub fn send_after(&mut self, delay_ms: u64, mut to: Vec<ValidatorIndex>, message: Message) {
        to.retain(|&peer| peer != self.context.index);
        self.push_output(delay_ms, Output::Send { to, message });
    }

    /// Sends `message` to `to`, which may be this validator.
    pub fn deliver_message(&mut self, to: ValidatorIndex, message: Message) {
        match to == self.context.index {
            true => self.receive_after(0, to, message),
            false => self.send(vec![to], message),
        }
    }

    /// Has the replica receive `message` at its first tick after `delay_ms`.
    pub fn receive_after(&mut self, delay_ms: u64, from: ValidatorIndex, message: Message) {
        self.inputs.entry(self.now.monotonic_ms + delay_ms).or_default().push((from, message));
    }

    pub(crate) fn take_due_inputs(&mut self) -> Vec<(ValidatorIndex, Message)> {
        let due = self.inputs.extract_if(..=self.now.monotonic_ms, |_, _| true);
        due.flat_map(|(_, inputs)| inputs).collect()
    }

    /// Signs the altered block of `message`, sends it to `to`, and certifies it if a quorum votes for it.
    pub fn propose_forgery(&mut self, to: Vec<ValidatorIndex>, mut message: ProposalMessage) {
        self.collect_forgery(message.proposal.value.get_statement());
        message.proposal = self.sign_value(message.proposal.value);
        self.send(to, Message::Consensus(ConsensusMessage::Proposal(message)));
    }

    /// Votes for `statement`, and certifies it if a quorum does.
    pub fn collect_forgery(&mut self, statement: BlockStatement) {
        self.forged = Some((statement, VoteCollector::default()));
        let own_vote = Message::Consensus(ConsensusMessage::Vote(self.sign_vote(statement)));
        self.collect_vote(self.context.index, &own_vote);
    }

    /// `payload` whole, as a broadcast of this term.
    pub fn create_broadcast(&self, kind: PayloadKind, height: Height, payload: Vec<u8>) -> Message {
        let topic = Topic { term: self.status.term, height, kind, redundancy: Redundancy::Low };
        Message::Broadcast(BroadcastMessage::Direct { topic, payload })
    }

    pub fn send_batch(&mut self, to: Vec<ValidatorIndex>, batch: &ChainBatch) {
        self.send(to, self.create_broadcast(PayloadKind::Batch, batch.height, encode(batch)));
    }

    pub(crate) fn collect_vote(&mut self, voter: ValidatorIndex, message: &Message) {
        if let Message::Consensus(ConsensusMessage::Vote(vote)) = message
            && let Some((_, votes)) =
                self.forged.as_mut().filter(|forged| forged.0 == vote.statement)
            && let Some(set) = votes.add_vote(&self.context.committee, voter, vote.clone())
            && let Ok(quorum) = set.aggregate(&self.context.committee).result
        {
            let certificates =
                Certificates { quorum: quorum.into_inner(), timeout: None, term: None };
            self.send(self.peers.clone(), Message::Consensus(ConsensusMessage::Sync(certificates)));
            self.forged = None;
        }
    }

    pub(crate) fn observe_output(&mut self, output: &Output) {
        match output {
            Output::ExecuteAhead(batch) => self.last_batch = Some(batch.clone()),
            Output::Store { record: Record::Finalized { batch, proof }, .. } => {
                self.last_finalized = Some((batch.clone(), proof.clone()));
            }
            _ => {}
        }
    }

    pub(crate) fn push_output(&mut self, delay_ms: u64, output: Output) {
        self.outputs.entry(self.now.monotonic_ms + delay_ms).or_default().push_back(output);
    }

    pub(crate) fn poll_output(&mut self) -> Option<Output> {
        let mut entry =
            self.outputs.first_entry().filter(|entry| *entry.key() <= self.now.monotonic_ms)?;
        let output = entry.get_mut().pop_front();
        if entry.get().is_empty() {
            entry.remove();
        }
        output
    }
}
