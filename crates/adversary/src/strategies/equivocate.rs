//! As the leader, sends a second block to some validators, and sometimes both blocks to
//! them. As a voter, signs every proposal unchecked and a conflicting finality header.

use rand::RngExt;
use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::Message;
use silverbrook_types::{AnyVote, Digest, FinalityHeader, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

pub struct Equivocate;

impl Strategy for Equivocate {
    fn filter_message(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: Message,
    ) -> Option<Message> {
        if let Message::Consensus(ConsensusMessage::Proposal(proposed)) = &message {
            let vote = attacker.sign_vote(proposed.proposal.value.compute_statement());
            attacker.send(vec![from], Message::Vote(AnyVote::Ordering(vote)));
        }
        Some(message)
    }

    fn send_message(
        &mut self,
        attacker: &mut Attacker,
        mut to: Vec<ValidatorIndex>,
        message: Message,
    ) {
        match &message {
            Message::Consensus(ConsensusMessage::Proposal(proposed)) => {
                let (mut second, batch) = (proposed.clone(), attacker.find_batch(proposed));
                second.proposal.value.timestamp_ms += 1;
                let count = attacker.rng.random_range(1..=to.len());
                let deceived = attacker.sample_peers(count);
                if attacker.rng.random() {
                    to.retain(|peer| !deceived.contains(peer));
                }
                attacker.propose_forgery(deceived, second, batch);
            }
            Message::Vote(AnyVote::Finality(vote)) => {
                let header = FinalityHeader { receipt_root: Digest::default(), ..vote.statement };
                attacker
                    .send(to.clone(), Message::Vote(AnyVote::Finality(attacker.sign_vote(header))));
            }
            _ => {}
        }
        attacker.send(to, message);
    }
}
