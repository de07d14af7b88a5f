//! Broadcasts among in-memory validators, with silent and dishonest origins and relays.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use silverbrook_broadcast::*;
use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use silverbrook_types::merkle::MerkleTree;
use silverbrook_types::*;

const TOPIC: Topic = Topic {
    term: Term(0),
    height: Height(1),
    kind: PayloadKind::Batch,
    redundancy: Redundancy::Full,
};
const ORIGIN: ValidatorIndex = ValidatorIndex(0);
const ALTERATIONS: [fn(&mut Shard); 9] = [
    |shard| Arc::make_mut(&mut shard.data)[0] ^= 1,
    |shard| shard.data = Arc::default(),
    |shard| shard.path.index = 1,
    |shard| shard.path.index = u32::MAX,
    |shard| shard.path.siblings.clear(),
    |shard| shard.header.value.root.0[0] ^= 1,
    |shard| shard.header.value.payload_length = u32::MAX,
    |shard| shard.header.value.relays.truncate(1),
    |shard| shard.header.signer = ValidatorIndex(u16::MAX),
];

struct Cluster {
    committee: Committee,
    keys: Vec<Arc<ValidatorKeys>>,
    nodes: Vec<Broadcaster>,
    is_silent: fn(usize) -> bool,
    delivered: BTreeMap<usize, Vec<u8>>,
    blamed: Vec<ValidatorIndex>,
    /// The sender and the receiver of each message.
    links: Vec<(ValidatorIndex, ValidatorIndex)>,
}

impl Cluster {
    fn new(size: usize) -> Self {
        let create_keys = |index| ValidatorKeys::from_seed(&Digest::compute("seed", &index).0);
        let keys: Vec<_> = (0..size).map(create_keys).map(Arc::new).collect();
        let members =
            keys.iter().map(|keys| Member::new("", 0, keys, &TransferKey::from_seed(&[0; 32])));
        let committee =
            Committee::new(&GenesisDescriptor::from_members(members.collect())).unwrap();
        let create_node = |index: ValidatorIndex| {
            Broadcaster::new(committee.clone(), index, keys[index.as_usize()].clone(), 7)
        };
        let nodes = committee.validators().map(create_node).collect();
        let (delivered, blamed, links) = Default::default();
        Self { committee, keys, nodes, is_silent: |_| false, delivered, blamed, links }
    }

    /// Returns what `origin` sends for `payload`, without delivering it.
    fn encode(&mut self, origin: usize, topic: Topic, payload: &[u8]) -> Vec<BroadcastOutput> {
        let candidates: Vec<_> = self.committee.validators().collect();
        self.nodes[origin].broadcast(topic, payload, &candidates);
        std::iter::from_fn(|| self.nodes[origin].poll_output()).collect()
    }

    fn encode_shards(&mut self, origin: usize, topic: Topic, payload: &[u8]) -> Vec<Shard> {
        self.encode(origin, topic, payload).into_iter().map(get_shard).collect()
    }

    /// `ORIGIN` delegates the topic of height 1 to `prover`.
    fn sign_delegation(&self, prover: ValidatorIndex) -> Signed<Delegation> {
        let delegation = Delegation { term: Term(0), height: Height(1), prover };
        Signed::new(delegation, self.committee.domain(), ORIGIN, &*self.keys[0])
    }

    /// Returns what `prover` sends for `payload` under `delegation`, without delivering it.
    fn encode_delegated(
        &mut self,
        prover: ValidatorIndex,
        delegation: Signed<Delegation>,
        payload: &[u8],
    ) -> Vec<BroadcastOutput> {
        let describe_peer = |index| Receiver { index, site: 0, is_usable: true };
        let node = &mut self.nodes[prover.as_usize()];
        let outgoing = node.route_delegated(delegation, payload.to_vec(), describe_peer);
        let signer = &*self.keys[prover.as_usize()];
        let messages = outgoing
            .into_iter()
            .flat_map(|outgoing| outgoing.create_messages(&self.committee, prover, signer));
        messages.map(|(to, message)| BroadcastOutput::Send { to, message }).collect()
    }

    /// Processes `outputs` of `sender` and everything that follows from them.
    fn run(&mut self, sender: ValidatorIndex, outputs: Vec<BroadcastOutput>) {
        let mut queue: VecDeque<_> = outputs.into_iter().map(|output| (sender, output)).collect();
        while let Some((from, output)) = queue.pop_front() {
            match output {
                BroadcastOutput::Send { to, message } => {
                    for peer in to.into_iter().filter(|peer| !(self.is_silent)(peer.as_usize())) {
                        assert_ne!(peer, from);
                        self.links.push((from, peer));
                        let node = &mut self.nodes[peer.as_usize()];
                        node.record_sender(from, message.topic());
                        node.handle_message(from, message.clone());
                        queue.extend(std::iter::from_fn(|| Some((peer, node.poll_output()?))));
                    }
                }
                BroadcastOutput::Deliver { topic, payload, .. } => {
                    let payload = payload.decode(topic).unwrap();
                    assert!(self.delivered.insert(from.as_usize(), payload.to_vec()).is_none());
                }
                BroadcastOutput::Misbehaved { validator, .. } => self.blamed.push(validator),
            }
        }
    }
}

fn create_payload(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

fn get_shard(output: BroadcastOutput) -> Shard {
    match output {
        BroadcastOutput::Send { message: BroadcastMessage::Shard(shard), .. } => shard,
        other => panic!("expected a shard, got {other:?}"),
    }
}

fn get_relay(shard: &Shard) -> ValidatorIndex {
    shard.header.value.relays[shard.path.index as usize]
}

fn send_shard(to: ValidatorIndex, shard: Shard) -> BroadcastOutput {
    BroadcastOutput::Send { to: vec![to], message: BroadcastMessage::Shard(shard) }
}

#[test]
fn honest_validators_deliver_once_with_a_third_silent() {
    let cases = [(1, 9), (4, 0), (4, 900_001), (8, 400_001), (16, 150_003), (65, 40_000)];
    for (size, length) in cases.into_iter().chain([(66, 40_001), (400, 100), (400, 30_001)]) {
        let mut cluster = Cluster::new(size);
        cluster.is_silent = |index| index % 3 == 0 && index > 0;
        let payload = create_payload(length);
        let outputs = cluster.encode(0, TOPIC, &payload);
        cluster.run(ORIGIN, [outputs.clone(), outputs].concat());
        assert_eq!(cluster.delivered.len(), cluster.committee.quorum() - 1, "size {size}");
        assert!(cluster.delivered.values().all(|delivered| *delivered == payload));
        assert_eq!(cluster.blamed, []);
    }
}

#[test]
fn delegated_payload_reaches_all_but_the_owner_and_a_second_delegate_adds_no_delivery() {
    for size in [4, 100] {
        let (mut cluster, payload) = (Cluster::new(size), create_payload(130_000));
        let [first, second] = [1, 2].map(ValidatorIndex);
        let outputs = cluster.encode_delegated(first, cluster.sign_delegation(first), &payload);
        cluster.run(first, outputs);
        assert!(cluster.delivered.keys().copied().eq(2..size));
        assert!(cluster.links.iter().all(|&(_, receiver)| receiver != ORIGIN));
        assert_eq!(cluster.encode_delegated(first, cluster.sign_delegation(first), &payload), []);
        let outputs =
            cluster.encode_delegated(second, cluster.sign_delegation(second), &[0; 130_000]);
        cluster.run(second, outputs);
        assert!((2..size).all(|index| cluster.delivered[&index] == payload));
        assert_eq!(cluster.blamed, []);
    }
}

#[test]
fn origin_with_a_forged_or_foreign_delegation_is_blamed_and_delivers_nothing() {
    let [prover, other] = [1, 2].map(ValidatorIndex);
    for (size, is_forged) in [(4, false), (4, true), (100, false), (100, true)] {
        let mut cluster = Cluster::new(size);
        let mut delegation = cluster.sign_delegation(other);
        delegation.value.prover = if is_forged { prover } else { other };
        let outputs = cluster.encode_delegated(prover, delegation, &create_payload(130_000));
        cluster.run(prover, outputs);
        assert!(cluster.delivered.is_empty() && !cluster.blamed.is_empty());
        assert!(cluster.blamed.iter().all(|&blamed| blamed == prover));
    }
}

#[test]
fn low_redundancy_tolerates_a_quarter_of_the_relays_and_shows_a_loss_beyond_that() {
    let topic = Topic { redundancy: Redundancy::Low, ..TOPIC };
    let silent_sets: [fn(usize) -> bool; 2] = [|index| index > 48, |index| index > 47];
    for (is_silent, expected_count) in silent_sets.into_iter().zip([48, 0]) {
        let mut cluster = Cluster { is_silent, ..Cluster::new(65) };
        let outputs = cluster.encode(0, topic, &create_payload(650_000));
        cluster.run(ORIGIN, outputs);
        assert_eq!(cluster.delivered.len(), expected_count);
        assert_eq!(
            cluster.nodes[1].get_oldest_unfinished(),
            (expected_count == 0).then_some((topic, 47))
        );
        let missing_count = if expected_count == 0 { 1 } else { 6 };
        assert_eq!(cluster.nodes[1].count_missing_shards(), missing_count);
    }
}

/// The shards of a payload for 100 validators in four sites, with each one's index modulo 4 as its site.
fn encode_for_sites(cluster: &mut Cluster) -> Vec<BroadcastOutput> {
    let topic = Topic { redundancy: Redundancy::Low, ..TOPIC };
    let describe_peer =
        |index: ValidatorIndex| Receiver { index, site: u32::from(index.0 % 4), is_usable: true };
    let outgoing = cluster.nodes[0].route_payload(topic, create_payload(150_000), describe_peer);
    let messages = outgoing.create_messages(&cluster.committee, ORIGIN, &*cluster.keys[0]);
    messages.into_iter().map(|(to, message)| BroadcastOutput::Send { to, message }).collect()
}

#[test]
fn each_shard_leaves_the_origin_once_and_enters_each_other_site_once() {
    let mut cluster = Cluster::new(100);
    let outputs = encode_for_sites(&mut cluster);
    assert_eq!(outputs.len(), 16);
    cluster.run(ORIGIN, outputs);
    assert_eq!((cluster.delivered.len(), &cluster.blamed[..]), (99, &[][..]));
    let crossings = cluster.links.iter().filter(|(from, to)| from.0 % 4 != to.0 % 4);
    assert_eq!((crossings.count(), cluster.links.len()), (3 * 16, 99 * 16));
}

#[test]
fn silent_site_does_not_affect_the_others() {
    let mut cluster = Cluster { is_silent: |index| index % 4 == 1, ..Cluster::new(100) };
    let outputs = encode_for_sites(&mut cluster);
    cluster.run(ORIGIN, outputs);
    assert_eq!((cluster.delivered.len(), cluster.blamed), (74, vec![]));
}

#[test]
fn relay_that_bypasses_the_relay_of_an_audience_is_blamed() {
    let mut cluster = Cluster::new(100);
    let outputs = encode_for_sites(&mut cluster);
    let shard = get_shard(outputs[0].clone());
    let (relay, member) = (get_relay(&shard), shard.header.value.audiences[0].relays[1]);
    cluster.run(relay, vec![send_shard(member, shard)]);
    cluster.run(ORIGIN, outputs);
    assert_eq!((cluster.blamed, cluster.delivered.len()), (vec![relay], 99));
}

#[test]
fn relays_come_from_the_candidates_and_depend_only_on_the_seed() {
    let candidates: Vec<_> = (30..100).map(ValidatorIndex).collect();
    let sample_relays = || {
        let node = &mut Cluster::new(100).nodes[0];
        node.broadcast(TOPIC, &create_payload(50_000), &candidates);
        get_shard(node.poll_output().unwrap()).header.value.relays
    };
    assert!(sample_relays().iter().all(|relay| candidates.contains(relay)));
    assert_eq!(sample_relays(), sample_relays());
}

#[test]
fn only_the_first_shard_of_a_sender_and_topic_is_expected_whatever_its_header() {
    let mut cluster = Cluster::new(10);
    let [first, second] =
        [300_000, 300_001].map(|length| cluster.encode_shards(0, TOPIC, &create_payload(length)));
    let results = [&first[0], &second[1], &first[0], &first[1]].map(|shard| {
        cluster.nodes[9].handle_message(get_relay(shard), BroadcastMessage::Shard(shard.clone()));
        cluster.nodes[9].record_sender(get_relay(shard), TOPIC)
    });
    assert_eq!(results, [true, true, false, false]);
}

#[test]
fn relay_forwards_its_shard_once_even_after_delivery() {
    let mut cluster = Cluster::new(10);
    let mut outputs = cluster.encode(0, TOPIC, &create_payload(300_000));
    let late_shard = get_shard(outputs.remove(0));
    cluster.run(ORIGIN, outputs);
    assert!(cluster.delivered.contains_key(&1));
    let node = &mut cluster.nodes[1];
    for _ in 0..2 {
        node.handle_message(ORIGIN, BroadcastMessage::Shard(late_shard.clone()));
    }
    assert_eq!(get_shard(node.poll_output().unwrap()), late_shard);
    assert_eq!(node.poll_output(), None);
}

#[test]
fn altered_shard_blames_its_sender_and_does_not_block_delivery() {
    for alter_shard in ALTERATIONS {
        let mut cluster = Cluster::new(10);
        let outputs = cluster.encode(0, TOPIC, &create_payload(300_000));
        let mut shard = get_shard(outputs[0].clone());
        let relay = get_relay(&shard);
        alter_shard(&mut shard);
        cluster.run(relay, vec![send_shard(ValidatorIndex(5), shard)]);
        cluster.run(ORIGIN, outputs);
        assert_eq!((cluster.blamed, cluster.delivered.len()), (vec![relay], 9));
    }
}

#[test]
fn flood_of_unneeded_shards_blames_its_sender_only_if_they_are_altered() {
    let alterations = ALTERATIONS.map(Some).into_iter().chain([None]);
    for (alter_shard, is_admissible) in alterations.flat_map(|it| [(it, true), (it, false)]) {
        let mut cluster = Cluster::new(10);
        let outputs = cluster.encode(0, TOPIC, &create_payload(300_000));
        let mut shard = get_shard(outputs[0].clone());
        let relay = get_relay(&shard);
        cluster.run(ORIGIN, outputs);
        alter_shard.inspect(|alter_shard| alter_shard(&mut shard));
        let (node, message) = (&mut cluster.nodes[5], BroadcastMessage::Shard(shard));
        for _ in 0..1000 {
            match is_admissible {
                true => {
                    assert!(!node.record_sender(relay, TOPIC));
                    node.handle_message(relay, message.clone());
                }
                false => node.discard_message(relay, &message),
            }
        }
        let blamed = node.poll_output().map(|output| match output {
            BroadcastOutput::Misbehaved { validator, .. } => validator,
            other => panic!("expected a blame, got {other:?}"),
        });
        assert_eq!(blamed, alter_shard.map(|_| relay));
    }
}

#[test]
fn inconsistent_encoding_gets_no_relay_blamed() {
    let mut cluster = Cluster::new(10);
    let mut shards = cluster.encode_shards(0, TOPIC, &create_payload(300_000));
    Arc::make_mut(&mut shards[8].data)[0] ^= 1;
    let leaves = shards.iter().map(|shard| Digest::compute("shard", &shard.data));
    let tree = MerkleTree::new(leaves.collect());
    let header = ShardHeader { root: tree.root(), ..shards[0].header.value.clone() };
    let header = Signed::new(header, cluster.committee.domain(), ORIGIN, &*cluster.keys[0]);
    let outputs = shards.into_iter().enumerate().map(|(index, shard)| {
        let shard = Shard { header: header.clone(), path: tree.get_path(index), ..shard };
        send_shard(get_relay(&shard), shard)
    });
    cluster.run(ORIGIN, outputs.collect());
    assert_eq!((cluster.blamed, cluster.delivered.len()), (vec![], 9));
}

#[test]
fn equivocating_origin_gets_no_relay_blamed() {
    let mut cluster = Cluster::new(10);
    let first = cluster.encode(0, TOPIC, &create_payload(300_000));
    let second = cluster.encode(0, TOPIC, &create_payload(300_001));
    cluster.run(ORIGIN, [&first[..7], &second[..]].concat());
    assert_eq!((cluster.blamed, cluster.delivered.len()), (vec![], 7));
}

#[test]
fn unfinished_instances_use_bounded_memory_and_do_not_block_a_later_one() {
    let mut cluster = Cluster::new(10);
    let payload = create_payload(MAX_MESSAGE_BYTES);
    for height in (2..20).map(Height) {
        let shards = cluster.encode_shards(0, Topic { height, ..TOPIC }, &payload);
        for shard in shards.into_iter().take(5) {
            cluster.nodes[9].handle_message(get_relay(&shard), BroadcastMessage::Shard(shard));
        }
    }
    assert!((8 << 20..=16 << 20).contains(&cluster.nodes[9].get_buffered_bytes()));
    let outputs = cluster.encode(0, TOPIC, &payload);
    cluster.run(ORIGIN, outputs);
    assert!(cluster.delivered[&9] == payload);
    cluster.nodes[9].retain(|_| false);
    assert_eq!(cluster.nodes[9].get_buffered_bytes(), 0);
}
