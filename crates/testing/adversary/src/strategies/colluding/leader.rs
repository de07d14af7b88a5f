//! The choices of a colluder while it leads.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use rand::seq::IteratorRandom;
use silverbrook_broadcast::{
    BroadcastMessage, BroadcastOutput, Broadcaster, PayloadKind, Redundancy, Topic,
};
use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::{Context, Message};
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_REQUEST_OPERATIONS};
use silverbrook_types::{
    Batch, BatchRef, ChainBatch, Height, RequestKey, SignedProof, SignedRequest, SignerSet,
    ValidatorIndex,
};

use crate::Coalition;
use crate::attacker::Attacker;

/// Less than the leader timeout by the time that a batch takes from its cut to its finality.
const STAGGER_STEP_MS: u64 = 700;

pub struct ColludingLeader {
    coalition: Coalition,
    excluded: SignerSet,
    /// The monotonic time since which this validator leads and attacks.
    start_ms: Option<u64>,
    /// The victims' requests that each honest validator has forwarded.
    decoy_requests: BTreeMap<ValidatorIndex, Vec<SignedRequest>>,
    /// The true prover of each proof that a colluder was asked to sign.
    provers: BTreeMap<(BatchRef, ValidatorIndex), ValidatorIndex>,
    broadcaster: Broadcaster,
    /// The ordered height at the last tick.
    height: Height,
    /// The monotonic time until which each request of a victim is ignored.
    release_times_ms: BTreeMap<RequestKey, u64>,
    /// The number of staggered requests in the current cycle, and the last one's release time.
    stagger_cycle: (u64, u64),
}

impl ColludingLeader {
    pub fn new(attacker: &mut Attacker, coalition: Coalition, honest: &[ValidatorIndex]) -> Self {
        let Context { committee, index, signer, .. } = attacker.context.clone();
        let excluded_count = honest.len() * coalition.parameters.excluded_percent as usize / 100;
        Self {
            coalition,
            excluded: honest.iter().copied().take(excluded_count).collect(),
            start_ms: None,
            decoy_requests: BTreeMap::new(),
            provers: BTreeMap::new(),
            broadcaster: Broadcaster::new(committee, index, signer, attacker.rng.random()),
            height: Height(0),
            release_times_ms: BTreeMap::new(),
            stagger_cycle: (0, 0),
        }
    }

    pub fn filter_message(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: Message,
    ) -> Option<Message> {
        match message {
            Message::Forward(requests)
            | Message::Report(requests)
            | Message::WatchedReport { requests, .. } => {
                self.delay_requests(attacker, from, requests, Message::Forward)
            }
            Message::MergedForward(requests) => {
                self.delay_requests(attacker, from, requests, Message::MergedForward)
            }
            Message::Proof(proof) if self.coalition.parameters.reassigns_proof_signers > 0 => {
                self.reassign_signer(attacker, from, proof)
            }
            Message::Status { mut status, kind }
                if self.coalition.parameters.batch_interval_ms > 0 =>
            {
                // The replica applies the median of the profiles that it has seen.
                status.profile.batch_interval_ms =
                    self.coalition.parameters.batch_interval_ms as u32;
                status.profile.min_batch_interval_ms = 0;
                return Some(Message::Status { status, kind });
            }
            message => return Some(message),
        }
        None
    }

    pub fn send_message(
        &self,
        attacker: &mut Attacker,
        mut to: Vec<ValidatorIndex>,
        message: Message,
    ) {
        let parameters = self.coalition.parameters;
        let age_ms = self.start_ms.map_or(0, |start_ms| attacker.now.since(start_ms));
        if parameters.assigns_all_validators > 0
            && parameters.branch_batch_count == 0
            && let Message::Broadcast(BroadcastMessage::Direct { topic, payload }) = &message
            && topic.kind == PayloadKind::Batch
            && let Ok(batch) = borsh::from_slice(payload)
        {
            return attacker.send(to, Message::Assignment { term: topic.term, batch });
        }
        let delay_ms = match &message {
            Message::Consensus(ConsensusMessage::TimeoutRequest(_)) => parameters.entry_delay_ms,
            Message::Consensus(ConsensusMessage::Proposal(_)) => parameters.proposal_delay_ms,
            Message::FinalityCertificate(_) | Message::Status { .. } => {
                parameters.certificate_delay_ms
            }
            // An honest prover would not delay its broadcast.
            Message::Delegation { .. }
                if parameters.proof_broadcast_delay_ms > 0 || parameters.stall_after_ms > 0 =>
            {
                return;
            }
            Message::Broadcast(broadcast) if broadcast.topic().kind == PayloadKind::Proof => {
                if (1..=age_ms).contains(&parameters.stall_after_ms) {
                    return;
                }
                parameters.proof_broadcast_delay_ms
            }
            _ => 0,
        };
        to.retain(|&peer| !self.excluded.contains(peer));
        attacker.send_after(delay_ms, to, message);
    }

    pub fn handle_tick(&mut self, attacker: &mut Attacker) {
        if !attacker.is_leader() {
            self.start_ms = None;
            return self.decoy_requests.clear();
        }
        self.start_ms.get_or_insert(attacker.now.monotonic_ms);
        self.provers.retain(|(batch, _), _| batch.height + 64 > attacker.status.finalized_height);
        let height = attacker.status.ordered_height;
        if std::mem::replace(&mut self.height, height) != height {
            // A decoy that repeats an ordered request would have this validator banned.
            let ordered =
                attacker.last_batch.as_ref().map_or(&[][..], |ordered| &ordered.batch.requests);
            for requests in self.decoy_requests.values_mut() {
                requests.retain(|signed| !ordered.contains(signed));
            }
            self.decoy_requests.keys().for_each(|&peer| self.send_decoy(attacker, peer));
            self.send_undecodable_shards(attacker);
        }
    }

    fn delay_requests(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        requests: Vec<SignedRequest>,
        create_message: fn(Vec<SignedRequest>) -> Message,
    ) {
        let Coalition { validators, parameters, .. } = &self.coalition;
        let member_count = attacker.context.committee.size() as u64;
        let mut by_delay = BTreeMap::<_, Vec<_>>::new();
        for signed in requests {
            let member = signed.request.key.member.0;
            let is_victim = 100 * u64::from(member) < parameters.victim_percent * member_count;
            let now_ms = attacker.now.monotonic_ms;
            let compute_release_ms = || {
                let (count, last_release_ms) = &mut self.stagger_cycle;
                let release_ms = now_ms + parameters.victim_delay_ms;
                // The next cycle starts once the complaints of this one have lapsed (rule L5).
                if now_ms > *last_release_ms + 4000 {
                    *count = 0;
                }
                if *count == parameters.staggered_request_count {
                    return release_ms;
                }
                *last_release_ms = release_ms + *count * STAGGER_STEP_MS;
                *count += 1;
                *last_release_ms
            };
            let delay_ms = match validators.contains(ValidatorIndex(member)) {
                true => 0,
                false if is_victim && parameters.staggered_request_count > 0 => {
                    let entry = self.release_times_ms.entry(signed.request.key);
                    entry.or_insert_with(compute_release_ms).saturating_sub(now_ms)
                }
                false => {
                    parameters.request_delay_ms + u64::from(is_victim) * parameters.victim_delay_ms
                }
            };
            if is_victim
                && delay_ms > 0
                && parameters.sends_decoy_batches > 0
                && !validators.contains(from)
            {
                let decoys = self.decoy_requests.entry(from).or_default();
                let count: usize =
                    decoys.iter().map(|signed| signed.request.operations.len()).sum();
                if !decoys.contains(&signed)
                    && count + MAX_REQUEST_OPERATIONS <= MAX_BATCH_OPERATIONS
                {
                    decoys.push(signed.clone());
                }
            }
            by_delay.entry(delay_ms).or_default().push(signed);
        }
        for (delay_ms, requests) in by_delay {
            attacker.receive_after(delay_ms, from, create_message(requests));
        }
        self.send_decoy(attacker, from);
    }

    /// An assignment extends the receiver's chain without using up a topic of the broadcast.
    fn send_decoy(&self, attacker: &mut Attacker, to: ValidatorIndex) {
        if let (Some(requests), Some(parent)) = (self.decoy_requests.get(&to), &attacker.last_batch)
        {
            let batch = Arc::new(Batch::new(requests.clone()));
            let timestamp_ms = attacker.now.unix_ms.max(parent.timestamp_ms + 1);
            let batch = Arc::new(ChainBatch::new(parent.get_ref(), timestamp_ms, batch));
            attacker.send(vec![to], Message::Assignment { term: attacker.status.term, batch });
        }
    }

    fn reassign_signer(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        proof: Arc<SignedProof>,
    ) {
        let (batch, Context { committee, index, .. }) =
            (proof.value.get_batch_ref(), &attacker.context);
        let is_candidate = |peer: &_| peer != index && self.coalition.validators.contains(*peer);
        let signer = committee.validators().filter(is_candidate).choose(&mut attacker.rng);
        match (self.provers.remove(&(batch, from)), signer) {
            (None, Some(signer)) => {
                self.provers.insert((batch, signer), from);
                attacker.send(vec![signer], Message::Proof(proof));
            }
            (prover, _) => attacker.receive_after(0, prover.unwrap_or(from), Message::Proof(proof)),
        }
    }

    /// A quarter of the relays get a shard, under a topic that no real payload needs any more.
    fn send_undecodable_shards(&mut self, attacker: &mut Attacker) {
        let payload = vec![0; 1000 * self.coalition.parameters.undecodable_kilobytes as usize];
        if payload.is_empty() {
            return;
        }
        let (term, height) = (attacker.status.term, attacker.status.finalized_height);
        let topic = Topic { term, height, kind: PayloadKind::Batch, redundancy: Redundancy::Full };
        self.broadcaster.broadcast(topic, &payload, &[]);
        let outputs = std::iter::from_fn(|| self.broadcaster.poll_output());
        for output in outputs.skip(1).step_by(4) {
            if let BroadcastOutput::Send { to, message } = output {
                attacker.send(to, Message::Broadcast(message));
            }
        }
    }
}
