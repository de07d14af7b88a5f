//! Sending, relaying and collecting shards.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_memo::memoize;
use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use silverbrook_types::{Committee, Height, Signed, SignerSet, ValidatorIndex, ValidatorSigner};

use crate::audience::{MAX_PART_COUNT, Receiver, divide_receivers};
use crate::coding::{Code, hash_shard};
use crate::engine::SmallCodeEngine;
use crate::payload::{IncomingPayload, OutgoingPayload, Parts, Route};
use crate::relay_rotation::RelayRotation;
use crate::{
    Audience, BroadcastMessage, Delegation, PayloadKind, Redundancy, Shard, ShardHeader, Topic,
};

/// A payload goes directly if its copies sum to at most this: 17 ms at 1 Gbit/s, about one hop.
const MAX_DIRECT_BYTES: usize = 2 << 20;
const MAX_BUFFERED_BYTES: usize = 4 * MAX_MESSAGE_BYTES;
/// Of the shards that are not needed, one is verified per this many bytes on average.
const SAMPLE_INTERVAL_BYTES: usize = 256 << 10;
/// A shorter shard counts as this long, which covers the fixed cost of receiving a message.
const MIN_SAMPLED_BYTES: usize = 4 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "an output is moved once; boxing would allocate")]
pub enum BroadcastOutput {
    Send { to: Vec<ValidatorIndex>, message: BroadcastMessage },
    Deliver { origin: ValidatorIndex, topic: Topic, payload: IncomingPayload },
    Misbehaved { validator: ValidatorIndex, error: BroadcastError },
}

/// Something that no honest validator sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BroadcastError {
    #[error("a payload of {actual} bytes exceeds its topic's limit of {limit}")]
    PayloadLength { actual: usize, limit: usize },
    #[error("the sender is not the relay or the origin of shard {0} for this validator")]
    NotRelay(u32),
    #[error("the shard header does not list {0} different peers of its origin in order")]
    Relays(usize),
    #[error("invalid signature on a shard header")]
    Signature,
    #[error("the delegation has an invalid signature, or names another topic or origin")]
    Delegation,
    #[error("shard {0} does not match its header")]
    ShardData(u32),
    #[error("the shards do not decode")]
    Encoding,
}

pub struct Broadcaster {
    committee: Committee,
    index: ValidatorIndex,
    signer: Arc<dyn ValidatorSigner>,
    rng: StdRng,
    rotation: RelayRotation,
    code: Option<Code>,
    instances: BTreeMap<Topic, Instance>,
    /// Shards of unfinished instances, by increasing id and therefore oldest first.
    buffers: BTreeMap<u64, Buffer>,
    next_buffer_id: u64,
    outputs: VecDeque<BroadcastOutput>,
}

#[derive(Default)]
struct Instance {
    is_delivered: bool,
    /// Whether this validator is an origin of the topic, and so relays no other's shard of it.
    is_own: bool,
    /// The validators that have sent a shard, under any header.
    senders: SignerSet,
    coded: Option<Coded>,
}

struct Coded {
    header: Signed<ShardHeader>,
    /// Once it has left `buffers`, the instance collects no more shards.
    buffer_id: u64,
    has_relayed: bool,
}

struct Buffer {
    topic: Topic,
    original_count: usize,
    shards: BTreeMap<usize, Arc<Vec<u8>>>,
    byte_count: usize,
}

impl Broadcaster {
    /// The outputs are a function of `seed` and the inputs.
    pub fn new(
        committee: Committee,
        index: ValidatorIndex,
        signer: Arc<dyn ValidatorSigner>,
        seed: u64,
    ) -> Self {
        Self {
            // The first engine builds 8 MB of tables, which the first broadcast would wait for.
            code: Code::for_committee(&committee).inspect(|_| drop(SmallCodeEngine::default())),
            committee,
            index,
            signer,
            rng: StdRng::seed_from_u64(seed),
            rotation: RelayRotation::default(),
            instances: BTreeMap::new(),
            buffers: BTreeMap::new(),
            next_buffer_id: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Chooses how `payload` reaches every other validator, each of which `describe_peer` describes.
    pub fn route_payload(
        &mut self,
        topic: Topic,
        payload: Vec<u8>,
        describe_peer: impl Fn(ValidatorIndex) -> Receiver,
    ) -> OutgoingPayload {
        self.route_to(self.list_peers_except(self.index), topic, payload, describe_peer)
    }

    fn route_to(
        &mut self,
        peers: Vec<ValidatorIndex>,
        topic: Topic,
        payload: Vec<u8>,
        describe_peer: impl Fn(ValidatorIndex) -> Receiver,
    ) -> OutgoingPayload {
        let is_large = payload.len() * (self.committee.size() - 1) > MAX_DIRECT_BYTES;
        let Some(code) = self.get_code(topic, payload.len()).filter(|_| is_large) else {
            return OutgoingPayload {
                topic,
                payload,
                route: Route::Direct(peers),
                delegation: None,
            };
        };
        let mut receivers: Vec<_> = peers.into_iter().map(&describe_peer).collect();
        let parts = match topic.redundancy {
            // It needs relays from the whole committee, because the faulty may fill a site.
            Redundancy::Full => vec![&receivers[..]],
            Redundancy::Low => {
                divide_receivers(&mut receivers, describe_peer(self.index).site, code.shard_count)
            }
        };
        let mut choose_relays =
            |part| self.rotation.choose_relays(&mut self.rng, part, code.shard_count);
        let relays = choose_relays(parts[0]);
        let audiences = parts[1..].iter().map(|&part| Audience {
            members: part.iter().map(|receiver| receiver.index).collect(),
            relays: choose_relays(part),
        });
        let route = Route::Coded { code, relays, audiences: audiences.collect() };
        OutgoingPayload { topic, payload, route, delegation: None }
    }

    /// Like [`Self::route_payload`], for every validator but the signer of `delegation`, which the caller
    /// has verified. `None` if this validator may have sent a message of the topic: a second is charged.
    pub fn route_delegated(
        &mut self,
        delegation: Signed<Delegation>,
        payload: Vec<u8>,
        describe_peer: impl Fn(ValidatorIndex) -> Receiver,
    ) -> Option<OutgoingPayload> {
        let topic = delegation.value.get_topic();
        let instance = self.instances.entry(topic).or_default();
        if instance.coded.is_some() || std::mem::replace(&mut instance.is_own, true) {
            return None;
        }
        let peers = self.list_peers_except(delegation.signer);
        let outgoing = self.route_to(peers, topic, payload, describe_peer);
        Some(OutgoingPayload { delegation: Some(delegation), ..outgoing })
    }

    /// Routes `payload` as in one site, codes it on this thread, and outputs its messages.
    pub fn broadcast(&mut self, topic: Topic, payload: &[u8], usable_peers: &[ValidatorIndex]) {
        let describe_peer =
            |index| Receiver { index, site: 0, is_usable: usable_peers.contains(&index) };
        let outgoing = self.route_payload(topic, payload.to_vec(), describe_peer);
        for (to, message) in outgoing.create_messages(&self.committee, self.index, &*self.signer) {
            self.outputs.push_back(BroadcastOutput::Send { to, message });
        }
    }

    /// Returns false for a second message of one sender and admissible `topic`, which no honest relay sends.
    pub fn record_sender(&mut self, from: ValidatorIndex, topic: Topic) -> bool {
        let senders = &mut self.instances.entry(topic).or_default().senders;
        let is_first = !senders.contains(from);
        senders.insert(from);
        is_first
    }

    /// The caller has checked that the topic is admissible and that the message names its owner.
    pub fn handle_message(&mut self, from: ValidatorIndex, message: BroadcastMessage) {
        let result = match message {
            BroadcastMessage::Direct { topic, payload } => check_length(topic, payload.len())
                .map(|()| self.deliver_once(from, topic, Parts::Whole(payload.into()))),
            BroadcastMessage::Shard(shard) => self.handle_shard(from, shard),
            BroadcastMessage::Delegated { delegation, payload } => {
                let topic = delegation.value.get_topic();
                check_length(topic, payload.len())
                    .and_then(|()| self.check_delegation(&delegation, topic, from))
                    .map(|()| self.deliver_once(from, topic, Parts::Whole(payload.into())))
            }
        };
        self.report_error(from, result);
    }

    /// Takes a message whose topic is not admissible. It is neither relayed nor delivered, but its
    /// sender may be blamed.
    pub fn discard_message(&mut self, from: ValidatorIndex, message: &BroadcastMessage) {
        if let BroadcastMessage::Shard(shard) = message {
            let result =
                self.check_sender(from, shard).and_then(|code| self.sample_shard(code, shard));
            self.report_error(from, result);
        }
    }

    /// Drops the state of every topic that is not needed. The caller must not admit it again, or it
    /// may be relayed and delivered again.
    pub fn retain(&mut self, mut is_needed: impl FnMut(Topic) -> bool) {
        for (_, instance) in self.instances.extract_if(.., |&topic, _| !is_needed(topic)) {
            if let Some(coded) = instance.coded {
                self.buffers.remove(&coded.buffer_id);
            }
        }
    }

    pub fn poll_output(&mut self) -> Option<BroadcastOutput> {
        self.outputs.pop_front()
    }

    /// Bytes of shards held for unfinished instances.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffers.values().map(|buffer| buffer.byte_count).sum()
    }

    /// The oldest topic of which some shards have arrived, but too few, and their number.
    pub fn get_oldest_unfinished(&self) -> Option<(Topic, usize)> {
        self.buffers.values().next().map(|buffer| (buffer.topic, buffer.shards.len()))
    }

    /// The least number of further shards that can complete a payload.
    pub fn count_missing_shards(&self) -> usize {
        let counts =
            self.buffers.values().map(|buffer| buffer.original_count - buffer.shards.len());
        counts.fold(self.code.map_or(0, Code::get_min_original_count), usize::min)
    }

    /// Stops collecting the shards of topics up to `height`. They are still relayed.
    pub fn abandon_through(&mut self, height: Height) {
        self.buffers.retain(|_, buffer| buffer.topic.height > height);
    }

    /// The number of relays that a broadcast uses.
    pub fn count_relays(&self) -> usize {
        self.code.map_or(0, |code| code.shard_count)
    }

    fn get_code(&self, topic: Topic, payload_length: usize) -> Option<Code> {
        let mut code = self.code?;
        if (topic.kind, topic.redundancy) == (PayloadKind::DelegatedProof, Redundancy::Low) {
            // Neither the origin nor the owner relays.
            code.shard_count = code.shard_count.min(self.committee.size() - 2);
        }
        Some(code.with_redundancy(topic.redundancy, payload_length))
    }

    fn report_error(&mut self, validator: ValidatorIndex, result: Result<(), BroadcastError>) {
        self.outputs
            .extend(result.err().map(|error| BroadcastOutput::Misbehaved { validator, error }));
    }

    fn deliver_once(&mut self, origin: ValidatorIndex, topic: Topic, parts: Parts) {
        let instance = self.instances.entry(topic).or_default();
        if let Some(coded) = &instance.coded {
            self.buffers.remove(&coded.buffer_id);
        }
        if !std::mem::replace(&mut instance.is_delivered, true) {
            let payload = IncomingPayload(parts);
            self.outputs.push_back(BroadcastOutput::Deliver { origin, topic, payload });
        }
    }

    fn handle_shard(&mut self, from: ValidatorIndex, shard: Shard) -> Result<(), BroadcastError> {
        let code = self.check_sender(from, &shard)?;
        let (origin, topic) = (shard.header.signer, shard.header.value.topic);
        if self.instances.get(&topic).is_some_and(|instance| instance.is_own) {
            return self.sample_shard(code, &shard);
        }
        self.open_instance(code, &shard.header)?;
        let coded = self.instances.get_mut(&topic).and_then(|instance| instance.coded.as_mut());
        // A second header is not the fault of a relay, which may have seen it first.
        let Some(Coded { buffer_id, has_relayed, .. }) =
            coded.filter(|coded| coded.header == shard.header)
        else {
            return self.sample_shard(code, &shard);
        };
        let (buffer_id, shard_index) = (*buffer_id, shard.path.index as usize);
        let must_relay = !*has_relayed && shard.is_relayed_by(self.index);
        let buffer = self.buffers.get(&buffer_id);
        let must_store = buffer.is_some_and(|buffer| !buffer.shards.contains_key(&shard_index));
        if !must_relay && !must_store {
            return self.sample_shard(code, &shard);
        }
        check_data(code, &shard)?;
        if must_relay {
            *has_relayed = true;
            let message = BroadcastMessage::Shard(shard.clone());
            let mut to = self.list_peers_except(origin);
            let owner = message.get_owner(from);
            to.retain(|&peer| peer != owner && shard.find_sender(peer) == Some(self.index));
            // Other relays come first, because their audiences wait for them.
            to.sort_by_key(|&peer| !shard.is_relayed_by(peer));
            self.outputs.push_back(BroadcastOutput::Send { to, message });
        }
        if must_store {
            self.store_shard(code, buffer_id, shard);
        }
        Ok(())
    }

    /// Verifies a shard that is not needed, with a probability in proportion to its length. An
    /// honest relay has passed the same checks, and none depends on the receiver's state.
    fn sample_shard(&mut self, code: Code, shard: &Shard) -> Result<(), BroadcastError> {
        let byte_count = borsh::object_length(shard).unwrap_or(0).max(MIN_SAMPLED_BYTES);
        if self.rng.random_range(0..SAMPLE_INTERVAL_BYTES) >= byte_count {
            return Ok(());
        }
        self.check_header(code, &shard.header)?;
        check_data(code, shard)
    }

    fn check_sender(&self, from: ValidatorIndex, shard: &Shard) -> Result<Code, BroadcastError> {
        let is_expected =
            shard.header.signer != self.index && shard.find_sender(self.index) == Some(from);
        self.get_code(shard.header.value.topic, shard.header.value.payload_length as usize)
            .filter(|_| is_expected)
            .ok_or(BroadcastError::NotRelay(shard.path.index))
    }

    fn check_header(&self, code: Code, header: &Signed<ShardHeader>) -> Result<(), BroadcastError> {
        let ShardHeader { topic, payload_length, audiences, delegation, .. } = &header.value;
        check_length(*topic, *payload_length as usize)?;
        let is_valid = |relays: &Vec<ValidatorIndex>| {
            relays.len() == code.shard_count
                && relays.is_sorted_by(|left, right| left < right)
                && relays
                    .iter()
                    .all(|&relay| self.committee.contains(relay) && relay != header.signer)
        };
        if audiences.len() >= MAX_PART_COUNT || !header.value.iterate_relay_lists().all(is_valid) {
            return Err(BroadcastError::Relays(code.shard_count));
        }
        if let Some(delegation) = delegation {
            self.check_delegation(delegation, *topic, header.signer)?;
        }
        header.verify_signature(&self.committee).map_err(|_| BroadcastError::Signature)
    }

    fn check_delegation(
        &self,
        delegation: &Signed<Delegation>,
        topic: Topic,
        origin: ValidatorIndex,
    ) -> Result<(), BroadcastError> {
        let is_valid = (delegation.value.get_topic(), delegation.value.prover) == (topic, origin)
            && delegation.verify_signature(&self.committee).is_ok();
        is_valid.then_some(()).ok_or(BroadcastError::Delegation)
    }

    /// Checks `header` and opens its instance, unless that has a header.
    fn open_instance(
        &mut self,
        code: Code,
        header: &Signed<ShardHeader>,
    ) -> Result<(), BroadcastError> {
        let topic = header.value.topic;
        if self.instances.get(&topic).is_some_and(|instance| instance.coded.is_some()) {
            return Ok(());
        }
        self.check_header(code, header)?;
        let buffer_id = self.next_buffer_id;
        self.next_buffer_id += 1;
        let instance = self.instances.entry(topic).or_default();
        instance.coded = Some(Coded { header: header.clone(), buffer_id, has_relayed: false });
        if !instance.is_delivered {
            self.buffers.insert(
                buffer_id,
                Buffer {
                    topic,
                    original_count: code.original_count,
                    shards: BTreeMap::new(),
                    byte_count: 0,
                },
            );
        }
        Ok(())
    }

    fn store_shard(&mut self, code: Code, buffer_id: u64, shard: Shard) {
        let Some(mut buffer) = self.buffers.remove(&buffer_id) else { return };
        buffer.byte_count += shard.data.len();
        buffer.shards.insert(shard.path.index as usize, shard.data);
        if buffer.shards.len() < code.original_count {
            self.buffers.insert(buffer_id, buffer);
            // An honest instance completes within two hops, before it can become the oldest.
            while self.get_buffered_bytes() > MAX_BUFFERED_BYTES {
                self.buffers.pop_first();
            }
            return;
        }
        let (origin, ShardHeader { topic, payload_length, root, .. }) =
            (shard.header.signer, shard.header.value);
        let (length, shards) = (payload_length as usize, buffer.shards);
        self.deliver_once(origin, topic, Parts::Shards { root, length, code, shards });
    }

    /// The list starts after this validator. A relay's interface sends the copies in that order, so
    /// with one order for all, the same validators would get every shard last.
    fn list_peers_except(&self, excluded: ValidatorIndex) -> Vec<ValidatorIndex> {
        let mut peers: Vec<_> = self.committee.validators().collect();
        peers.rotate_left(self.committee.get_position(self.index).unwrap_or(0));
        peers.retain(|&peer| peer != self.index && peer != excluded);
        peers
    }
}

fn check_length(topic: Topic, actual: usize) -> Result<(), BroadcastError> {
    let limit = topic.get_max_payload_bytes();
    (actual <= limit).then_some(()).ok_or(BroadcastError::PayloadLength { actual, limit })
}

fn check_data(code: Code, shard: &Shard) -> Result<(), BroadcastError> {
    let Shard { header, path, data } = shard;
    let bucket = header.value.topic.height.0 << u32::BITS | u64::from(path.index);
    let is_valid = data.len() == code.get_shard_length(header.value.payload_length as usize)
        && path.siblings.len() == code.shard_count.next_power_of_two().ilog2() as usize
        && memoize(bucket, shard, || path.verify(hash_shard(data), header.value.root));
    is_valid.then_some(()).ok_or(BroadcastError::ShardData(path.index))
}
