//! Sends well-formed messages that ask for memory or work, and that never justify a ban.

use rand::RngExt;
use silverbrook_broadcast::PayloadKind;
use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::{Item, Message};
use silverbrook_types::{
    BatchId, BlockStatement, Complaint, FinalityHeader, Height, QuorumCertificate, TimeoutStatement,
};

use super::Strategy;
use crate::attacker::Attacker;

const TARGETS_PER_TICK: usize = 4;
const JUNK_BYTES: usize = 16 << 10;

pub struct Flood;

impl Strategy for Flood {
    fn handle_tick(&mut self, attacker: &mut Attacker) {
        let (Some(batch), Some((finalized, _))) =
            (attacker.last_batch.clone(), &attacker.last_finalized)
        else {
            return;
        };
        let (header, term, parent_round) =
            (*finalized.header(), attacker.status.term, attacker.status.round);
        // Near offsets fall inside the windows that replicas keep, and far ones are always new.
        let offset = attacker.rng.random::<u64>() >> attacker.rng.random_range(32..64);
        let (round, height) = (parent_round + 8 + offset, header.height + offset);
        let tip = BatchId(attacker.rng.random());
        let create_junk = |kind| attacker.create_broadcast(kind, height, vec![0; JUNK_BYTES]);
        let votes = [
            ConsensusMessage::Vote(attacker.sign_vote(BlockStatement {
                tip,
                round,
                parent_tip: batch.id,
                parent_round,
            })),
            ConsensusMessage::Timeout {
                vote: attacker.sign_vote(TimeoutStatement { round, high_round: parent_round }),
                high_certificate: QuorumCertificate::genesis(&attacker.context.committee)
                    .into_inner(),
            },
            ConsensusMessage::Complaint {
                vote: attacker.sign_vote(Complaint::new(term + offset / 2, attacker.now.unix_ms)),
                term_certificate: None,
            },
        ];
        let others = [
            Message::FinalityVote(attacker.sign_vote(FinalityHeader {
                height,
                batch_id: tip,
                ..header
            })),
            create_junk(PayloadKind::Batch),
            create_junk(PayloadKind::Proof),
            Message::Pull(Item::Batches { tip: batch.id, base_height: Height(0) }),
            Message::Pull(Item::Proof(batch.parent)),
            Message::HistoryRequest(Height(header.height.0.saturating_sub(offset % 4))),
            Message::RejoinQuery { nonce: offset },
            Message::HeartbeatRequest,
        ];
        let mut to = attacker.sample_peers(TARGETS_PER_TICK);
        to.push(attacker.status.leader);
        for message in votes.map(Message::Consensus).into_iter().chain(others) {
            attacker.send(to.clone(), message);
        }
    }
}
