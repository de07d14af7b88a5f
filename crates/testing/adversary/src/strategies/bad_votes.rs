//! Replaces the signature of each vote with a valid curve point that signs something else.

use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::Message;
use silverbrook_types::{Digest, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

pub struct BadVotes;

impl Strategy for BadVotes {
    fn send_message(
        &mut self,
        attacker: &mut Attacker,
        to: Vec<ValidatorIndex>,
        mut message: Message,
    ) {
        let signature = match &mut message {
            Message::Consensus(ConsensusMessage::Vote(vote)) => &mut vote.signature,
            Message::FinalityVote(vote) => &mut vote.signature,
            Message::Consensus(ConsensusMessage::Timeout { vote, .. }) => &mut vote.signature,
            Message::Consensus(ConsensusMessage::Complaint { vote, .. }) => &mut vote.signature,
            _ => return attacker.send(to, message),
        };
        *signature = attacker.context.signer.sign_vote(Digest::default());
        attacker.send(to, message);
    }
}
