//! Fuzzes its peers: changes a few bytes of some messages, and signs the result again so that it
//! passes the signature checks and reaches the logic behind them.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng, RngExt};
use silverbrook_broadcast::BroadcastMessage;
use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::Message;
use silverbrook_types::{ValidatorIndex, encode};

use super::Strategy;
use crate::attacker::Attacker;

/// One message in this many is mutated, so that some proposals and proofs precede the first ban.
const MUTATION_PERIOD: u32 = 4;
/// Half of all mutations fall within this prefix, which holds the tags, rounds and lengths.
const PREFIX_BYTES: usize = 200;

pub struct Mutate;

impl Strategy for Mutate {
    fn send_message(
        &mut self,
        attacker: &mut Attacker,
        mut to: Vec<ValidatorIndex>,
        message: Message,
    ) {
        for peer in
            to.extract_if(.., |_| attacker.rng.random_ratio(1, MUTATION_PERIOD)).collect::<Vec<_>>()
        {
            if let Some(mutant) = mutate_value(&mut attacker.rng, &message) {
                send_signed(attacker, peer, mutant);
            }
        }
        attacker.send(to, message);
    }
}

/// Flips a bit, steps a byte, writes an extreme integer, or changes the length.
pub fn mutate_bytes(rng: &mut impl Rng, bytes: &mut Vec<u8>) {
    let limit = if rng.random() { bytes.len().min(PREFIX_BYTES) } else { bytes.len() };
    if limit == 0 {
        return bytes.push(rng.random());
    }
    let index = rng.random_range(0..limit);
    let end = bytes.len().min(index + (1 << rng.random_range(0..4)));
    match rng.random_range(0..7) {
        0 => bytes[index] ^= 1 << rng.random_range(0..8),
        1 => bytes[index] = bytes[index].wrapping_add(1),
        2 => bytes[index] = bytes[index].wrapping_sub(1),
        3 => bytes[index..end].fill(0),
        4 => bytes[index..end].fill(u8::MAX),
        5 => bytes.truncate(index),
        _ => bytes.insert(index, rng.random()),
    }
}

fn mutate_value<T: BorshSerialize + BorshDeserialize>(rng: &mut impl Rng, value: &T) -> Option<T> {
    let mut bytes = encode(value);
    mutate_bytes(rng, &mut bytes);
    T::deserialize(&mut &bytes[..]).ok()
}

fn send_signed(attacker: &mut Attacker, peer: ValidatorIndex, mut message: Message) {
    match &mut message {
        Message::Consensus(ConsensusMessage::Vote(vote)) => {
            *vote = attacker.sign_vote(vote.statement)
        }
        Message::FinalityVote(vote) => *vote = attacker.sign_vote(vote.statement),
        Message::Consensus(ConsensusMessage::Timeout { vote, .. }) => {
            *vote = attacker.sign_vote(vote.statement)
        }
        Message::Consensus(ConsensusMessage::Complaint { vote, .. }) => {
            *vote = attacker.sign_vote(vote.statement)
        }
        Message::Consensus(ConsensusMessage::Proposal(proposed)) => {
            return attacker.propose_forgery(vec![peer], proposed.clone());
        }
        Message::Broadcast(BroadcastMessage::Shard(shard))
            if shard.header.signer == attacker.context.index =>
        {
            shard.header = attacker.sign_value(shard.header.value.clone());
        }
        Message::Proof(proof) => *proof = attacker.sign_value(proof.value.clone()).into(),
        _ => {}
    }
    attacker.send(vec![peer], message);
}
