//! As the leader, sends a second block to some validators, and sometimes both blocks to
//! them. As a voter, signs every proposal unchecked and a conflicting finality header.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::RngExt;
use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::{Item, Message};
use silverbrook_types::{BatchRef, ChainBatch, Digest, FinalityHeader, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

const MAX_SIBLING_COUNT: usize = 4;

#[derive(Default)]
pub struct Equivocate {
    /// The tips of the last second blocks, which the deceived validators pull.
    siblings: VecDeque<Arc<ChainBatch>>,
}

impl Strategy for Equivocate {
    fn needs_signed_proposals(&self) -> bool {
        true
    }

    fn filter_message(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: Message,
    ) -> Option<Message> {
        if let Message::Consensus(ConsensusMessage::Proposal(proposed)) = &message {
            let vote = attacker.sign_vote(proposed.proposal.value.get_statement());
            attacker.send(vec![from], Message::Consensus(ConsensusMessage::Vote(vote)));
        }
        if let Message::Pull(Item::Batches { tip: id, .. }) = message
            && let Some(sibling) = self.siblings.iter().find(|sibling| sibling.id == id)
        {
            attacker.send(vec![from], Message::Batches(vec![sibling.clone()]));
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
                let mut second = proposed.clone();
                let count = attacker.rng.random_range(1..=to.len());
                let deceived = attacker.sample_peers(count);
                if attacker.rng.random() {
                    to.retain(|peer| !deceived.contains(peer));
                }
                let block = &mut second.proposal.value;
                let tip = attacker.last_batch.clone().filter(|batch| batch.id == block.tip);
                block.tip = tip.map_or(block.parent.tip, |tip| {
                    let parent = BatchRef { height: tip.height.previous(), id: tip.parent };
                    let sibling = ChainBatch::with_round(
                        parent,
                        tip.round,
                        tip.timestamp_ms + 1,
                        tip.batch.clone(),
                    );
                    attacker.send_batch(deceived.clone(), &sibling);
                    self.siblings.push_front(Arc::new(sibling));
                    self.siblings.truncate(MAX_SIBLING_COUNT);
                    self.siblings[0].id
                });
                attacker.propose_forgery(deceived, second);
            }
            Message::FinalityVote(vote) => {
                let header = FinalityHeader { receipt_root: Digest::default(), ..vote.statement };
                attacker.send(to.clone(), Message::FinalityVote(attacker.sign_vote(header)));
            }
            _ => {}
        }
        attacker.send(to, message);
    }
}
