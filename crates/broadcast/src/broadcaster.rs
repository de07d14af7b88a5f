//! Sending, relaying and collecting shards.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use silverbrook_types::{Committee, Signed, ValidatorIndex, ValidatorSigner};

use crate::coding::{Code, hash_shard};
use crate::{BroadcastMessage, Shard, ShardHeader, Topic};

/// A payload goes directly if its copies sum to at most this: 17 ms at 1 Gbit/s, about one hop.
const MAX_DIRECT_BYTES: usize = 2 << 20;
/// Further topics of an origin are ignored until `retain` drops some.
const MAX_INSTANCES_PER_ORIGIN: usize = 256;
const MAX_BUFFERED_BYTES_PER_ORIGIN: usize = 4 * MAX_MESSAGE_BYTES;
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// Of the shards that are not needed, one is verified per this many bytes on average.
const SAMPLE_INTERVAL_BYTES: usize = 256 << 10;
/// A shorter shard counts as this long, which covers the fixed cost of receiving a message.
const MIN_SAMPLED_BYTES: usize = 4 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BroadcastOutput {
    Send { to: Vec<ValidatorIndex>, message: BroadcastMessage },
    Deliver { origin: ValidatorIndex, topic: Topic, payload: Vec<u8> },
    Misbehaved { validator: ValidatorIndex, reason: &'static str },
}

pub struct Broadcaster {
    committee: Committee,
    index: ValidatorIndex,
    signer: Arc<dyn ValidatorSigner>,
    rng: StdRng,
    code: Option<Code>,
    origins: BTreeMap<ValidatorIndex, BTreeMap<Topic, Instance>>,
    /// Shards of unfinished instances, by increasing id and therefore oldest first.
    buffers: BTreeMap<u64, Buffer>,
    next_buffer_id: u64,
    outputs: VecDeque<BroadcastOutput>,
}

#[derive(Default)]
struct Instance {
    is_delivered: bool,
    coded: Option<Coded>,
}

struct Coded {
    header: Signed<ShardHeader>,
    /// Once it has left `buffers`, the instance collects no more shards.
    buffer_id: u64,
    has_relayed: bool,
}

struct Buffer {
    origin: ValidatorIndex,
    shards: BTreeMap<usize, Vec<u8>>,
    byte_count: usize,
}

/// The reason for which the sender of a message is blamed.
type Fault = &'static str;

/// A longer payload travels as shards, except to urgent peers. Receivers ban the sender of a longer
/// direct proof, so all validators of a ledger must agree on this limit.
pub fn get_max_direct_bytes(committee: &Committee) -> usize {
    Code::for_committee(committee).map_or(usize::MAX, |_| MAX_DIRECT_BYTES / (committee.size() - 1))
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
            code: Code::for_committee(&committee),
            committee,
            index,
            signer,
            rng: StdRng::seed_from_u64(seed),
            origins: BTreeMap::new(),
            buffers: BTreeMap::new(),
            next_buffer_id: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Sends `payload` to every other validator. Relays are sampled from `relay_candidates`, the
    /// connected and unbanned peers, and from the other peers only if those are too few.
    /// `urgent_peers` get the whole payload in one hop, whatever its size.
    pub fn broadcast(
        &mut self,
        topic: Topic,
        payload: &[u8],
        relay_candidates: &[ValidatorIndex],
        urgent_peers: &[ValidatorIndex],
    ) {
        let peers = self.list_peers_except(self.index);
        let code = self.code.filter(|_| payload.len() > get_max_direct_bytes(&self.committee));
        let mut to = peers.clone();
        to.retain(|peer| code.is_none() || urgent_peers.contains(peer));
        if !to.is_empty() {
            let message = BroadcastMessage::Direct { topic, payload: payload.to_vec() };
            self.outputs.push_back(BroadcastOutput::Send { to, message });
        }
        let Some(code) = code else { return };
        let mut relays = peers;
        relays.shuffle(&mut self.rng);
        relays.sort_by_cached_key(|peer| !relay_candidates.contains(peer));
        relays.truncate(code.shard_count);
        relays.sort();

        let (shards, tree) = code.encode_payload(payload);
        let payload_length = payload.len() as u32;
        let header = ShardHeader { topic, payload_length, root: tree.root(), relays };
        let header = Signed::new(header, self.committee.genesis_root(), self.index, &*self.signer);
        for (index, data) in shards.into_iter().enumerate() {
            let shard = Shard { header: header.clone(), path: tree.get_path(index), data };
            self.outputs.push_back(BroadcastOutput::Send {
                to: vec![header.value.relays[index]],
                message: BroadcastMessage::Shard(shard),
            });
        }
    }

    /// The caller has already decided that the message's (origin, topic) is admissible.
    pub fn handle_message(&mut self, from: ValidatorIndex, message: BroadcastMessage) {
        let result = match message {
            BroadcastMessage::Direct { topic, payload } => self.handle_direct(from, topic, payload),
            BroadcastMessage::Shard(shard) => self.handle_shard(from, shard),
        };
        if let Err(reason) = result {
            self.outputs.push_back(BroadcastOutput::Misbehaved { validator: from, reason });
        }
    }

    /// Takes a message whose (origin, topic) is not admissible. It is neither relayed nor delivered,
    /// but its sender may be blamed.
    pub fn discard_message(&mut self, from: ValidatorIndex, message: &BroadcastMessage) {
        if let BroadcastMessage::Shard(shard) = message
            && let Err(reason) = self.sample_shard(from, shard)
        {
            self.outputs.push_back(BroadcastOutput::Misbehaved { validator: from, reason });
        }
    }

    /// Drops the state of every (origin, topic) that is not needed. The caller must not admit it
    /// again, or it may be relayed and delivered again.
    pub fn retain(&mut self, mut is_needed: impl FnMut(ValidatorIndex, Topic) -> bool) {
        self.origins.retain(|&origin, instances| {
            for (_, instance) in instances.extract_if(.., |&topic, _| !is_needed(origin, topic)) {
                if let Some(coded) = instance.coded {
                    self.buffers.remove(&coded.buffer_id);
                }
            }
            !instances.is_empty()
        });
    }

    pub fn poll_output(&mut self) -> Option<BroadcastOutput> {
        self.outputs.pop_front()
    }

    /// Bytes of shards held for unfinished instances.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffers.values().map(|buffer| buffer.byte_count).sum()
    }

    fn handle_direct(
        &mut self,
        origin: ValidatorIndex,
        topic: Topic,
        payload: Vec<u8>,
    ) -> Result<(), Fault> {
        if payload.len() > topic.get_max_payload_bytes() {
            return Err("direct payload exceeds its topic's size limit");
        }
        if self.has_capacity(origin, topic) {
            self.deliver_once(origin, topic, payload);
        }
        Ok(())
    }

    fn deliver_once(&mut self, origin: ValidatorIndex, topic: Topic, payload: Vec<u8>) {
        let instance = self.origins.entry(origin).or_default().entry(topic).or_default();
        if let Some(coded) = &instance.coded {
            self.buffers.remove(&coded.buffer_id);
        }
        if !std::mem::replace(&mut instance.is_delivered, true) {
            self.outputs.push_back(BroadcastOutput::Deliver { origin, topic, payload });
        }
    }

    fn has_capacity(&self, origin: ValidatorIndex, topic: Topic) -> bool {
        self.origins.get(&origin).is_none_or(|instances| {
            instances.contains_key(&topic) || instances.len() < MAX_INSTANCES_PER_ORIGIN
        })
    }

    fn handle_shard(&mut self, from: ValidatorIndex, shard: Shard) -> Result<(), Fault> {
        let code = self.check_sender(from, &shard)?;
        let (origin, topic) = (shard.header.signer, shard.header.value.topic);
        self.open_instance(code, &shard.header)?;
        let instance = self.origins.get_mut(&origin).and_then(|topics| topics.get_mut(&topic));
        let coded = instance.and_then(|instance| instance.coded.as_mut());
        // A second header blames no one: an honest origin that restarts may sign one, and an
        // honest relay may have seen it first.
        let Some(Coded { buffer_id, has_relayed, .. }) =
            coded.filter(|coded| coded.header == shard.header)
        else {
            return self.sample_shard(from, &shard);
        };
        let (buffer_id, shard_index) = (*buffer_id, shard.path.index as usize);
        let must_relay = from == origin && !*has_relayed;
        let buffer = self.buffers.get(&buffer_id);
        let must_store = buffer.is_some_and(|buffer| !buffer.shards.contains_key(&shard_index));
        if !must_relay && !must_store {
            return self.sample_shard(from, &shard);
        }
        check_data(code, &shard)?;
        if must_relay {
            *has_relayed = true;
            let message = BroadcastMessage::Shard(shard.clone());
            let to = self.list_peers_except(origin);
            self.outputs.push_back(BroadcastOutput::Send { to, message });
        }
        if must_store {
            self.store_shard(code, buffer_id, shard);
        }
        Ok(())
    }

    /// Verifies a shard that is not needed, with a probability in proportion to its length. An
    /// honest relay has passed the same checks, and none depends on the receiver's state.
    fn sample_shard(&mut self, from: ValidatorIndex, shard: &Shard) -> Result<(), Fault> {
        let code = self.check_sender(from, shard)?;
        let byte_count = borsh::object_length(shard).unwrap_or(0).max(MIN_SAMPLED_BYTES);
        if self.rng.random_range(0..SAMPLE_INTERVAL_BYTES) >= byte_count {
            return Ok(());
        }
        self.check_header(code, &shard.header)?;
        check_data(code, shard)
    }

    /// A shard goes from its origin to its relay, and from there to all but the origin.
    fn check_sender(&self, from: ValidatorIndex, shard: &Shard) -> Result<Code, Fault> {
        let code = self.code.ok_or("shard in a committee that does not use coding")?;
        let origin = shard.header.signer;
        let expected_relay = if from == origin { self.index } else { from };
        let relay = shard.header.value.relays.get(shard.path.index as usize);
        if origin == self.index || relay != Some(&expected_relay) {
            return Err("shard from a validator that is not its relay");
        }
        Ok(code)
    }

    fn check_header(&self, code: Code, header: &Signed<ShardHeader>) -> Result<(), Fault> {
        let ShardHeader { topic, payload_length, relays, .. } = &header.value;
        let is_peer = |relay: &ValidatorIndex| relay.as_usize() < self.committee.size();
        if *payload_length as usize > topic.get_max_payload_bytes()
            || relays.len() != code.shard_count
            || !relays.is_sorted_by(|left, right| left < right)
            || !relays.iter().all(|relay| is_peer(relay) && *relay != header.signer)
        {
            return Err("malformed shard header");
        }
        header.verify_signature(&self.committee).map_err(|_| "invalid shard header signature")
    }

    /// Checks `header` and opens its instance, unless it has a header or the origin has too many.
    fn open_instance(&mut self, code: Code, header: &Signed<ShardHeader>) -> Result<(), Fault> {
        let (origin, topic) = (header.signer, &header.value.topic);
        let instance = self.origins.get(&origin).and_then(|instances| instances.get(topic));
        if instance.is_some_and(|it| it.coded.is_some()) || !self.has_capacity(origin, *topic) {
            return Ok(());
        }
        self.check_header(code, header)?;
        let buffer_id = self.next_buffer_id;
        self.next_buffer_id += 1;
        let instance = self.origins.entry(origin).or_default().entry(*topic).or_default();
        instance.coded = Some(Coded { header: header.clone(), buffer_id, has_relayed: false });
        if !instance.is_delivered {
            self.buffers
                .insert(buffer_id, Buffer { origin, shards: BTreeMap::new(), byte_count: 0 });
        }
        Ok(())
    }

    fn store_shard(&mut self, code: Code, buffer_id: u64, shard: Shard) {
        let Some(mut buffer) = self.buffers.remove(&buffer_id) else { return };
        let origin = buffer.origin;
        buffer.byte_count += shard.data.len();
        buffer.shards.insert(shard.path.index as usize, shard.data);
        if buffer.shards.len() < code.original_count {
            self.buffers.insert(buffer_id, buffer);
            self.evict_buffers(MAX_BUFFERED_BYTES_PER_ORIGIN, |buffer| buffer.origin == origin);
            return self.evict_buffers(MAX_BUFFERED_BYTES, |_| true);
        }
        let ShardHeader { topic, payload_length, root, .. } = shard.header.value;
        match code.decode_payload(buffer.shards, payload_length as usize, root) {
            Some(payload) => self.deliver_once(origin, topic, payload),
            None => self.outputs.push_back(BroadcastOutput::Misbehaved {
                validator: origin,
                reason: "shards are not the encoding of one payload",
            }),
        }
    }

    /// Keeps the newest selected buffers that fit in `max_bytes`. An honest instance completes
    /// within two hops, before a link can carry enough other shards to make it the oldest.
    fn evict_buffers(&mut self, max_bytes: usize, is_selected: impl Fn(&Buffer) -> bool) {
        let selected = self.buffers.values().filter(|buffer| is_selected(buffer));
        let mut byte_count: usize = selected.map(|buffer| buffer.byte_count).sum();
        if byte_count <= max_bytes {
            return;
        }
        self.buffers.retain(|_, buffer| {
            let must_evict = byte_count > max_bytes && is_selected(buffer);
            byte_count -= if must_evict { buffer.byte_count } else { 0 };
            !must_evict
        });
    }

    fn list_peers_except(&self, excluded: ValidatorIndex) -> Vec<ValidatorIndex> {
        self.committee.validators().filter(|&peer| peer != self.index && peer != excluded).collect()
    }
}

fn check_data(code: Code, Shard { header, path, data }: &Shard) -> Result<(), Fault> {
    let is_valid = data.len() == code.get_shard_length(header.value.payload_length as usize)
        && path.siblings.len() == code.shard_count.next_power_of_two().ilog2() as usize
        && path.verify(hash_shard(data), header.value.root);
    if is_valid { Ok(()) } else { Err("shard does not match its header") }
}
