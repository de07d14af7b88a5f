//! Sends well-formed messages that ask for memory or work, and that never justify a ban.

use rand::RngExt;
use silverbrook_broadcast::{BroadcastMessage, Topic, get_max_direct_bytes};
use silverbrook_consensus::ConsensusMessage;
use silverbrook_finality::FinalityMessage;
use silverbrook_replica::Message;
use silverbrook_types::{
    AnyVote, BlockId, BlockStatement, Complaint, FinalityHeader, Height, TimeoutStatement,
};

use super::Strategy;
use crate::attacker::Attacker;

const TARGETS_PER_TICK: usize = 4;
const JUNK_BYTES: usize = 16 << 10;

pub struct Flood;

impl Strategy for Flood {
    fn handle_tick(&mut self, attacker: &mut Attacker) {
        let (Some(stored), Some((finalized, _))) = (&attacker.last_block, &attacker.last_finalized)
        else {
            return;
        };
        let (block, header) = (stored.proposal.value.compute_statement(), *finalized.header());
        // Near offsets fall inside the windows that replicas keep, and far ones are always new.
        let offset = attacker.rng.random::<u64>() >> attacker.rng.random_range(0..64);
        let (round, height) = (block.round + 8 + offset, header.height + offset);
        let block_id = BlockId(attacker.rng.random());
        let term = attacker.status.term;
        let length = JUNK_BYTES.min(get_max_direct_bytes(&attacker.context.committee));
        let create_junk = |topic| {
            Message::Broadcast(BroadcastMessage::Direct { topic, payload: vec![0; length] })
        };
        let votes = [
            AnyVote::Ordering(attacker.sign_vote(BlockStatement { round, block_id, ..block })),
            AnyVote::Timeout(
                attacker.sign_vote(TimeoutStatement { round, high_round: block.round }),
            ),
            AnyVote::Complaint(attacker.sign_vote(Complaint { term: term + offset / 2 })),
            AnyVote::Finality(attacker.sign_vote(FinalityHeader { height, block_id, ..header })),
        ];
        let others = [
            create_junk(Topic::Batch(round)),
            create_junk(Topic::Proof(height, block_id)),
            Message::Consensus(ConsensusMessage::BlockRequest(block.block_id)),
            Message::Finality(FinalityMessage::ProofRequest(block.parent_id)),
            Message::Finality(FinalityMessage::CertificateRequest(header.height)),
            Message::HistoryRequest(Height(header.height.0.saturating_sub(offset % 4))),
            Message::RejoinQuery { nonce: offset },
            Message::HeartbeatRequest,
        ];
        let mut to = attacker.sample_peers(TARGETS_PER_TICK);
        to.push(attacker.status.leader);
        for message in votes.map(Message::Vote).into_iter().chain(others) {
            attacker.send(to.clone(), message);
        }
    }
}
