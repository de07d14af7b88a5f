//! Sends its proofs on time to everyone but one validator, so that the leader sees no fault. It
//! withholds its finality votes, so that the victim's vote is needed, and complains of every
//! leader, so that the victim's complaint suffices.

use silverbrook_broadcast::{BroadcastMessage, Topic};
use silverbrook_replica::Message;
use silverbrook_types::{AnyVote, BatchProof, Complaint, Term, ValidatorIndex, encode};

use super::Strategy;
use crate::attacker::Attacker;

#[derive(Default)]
pub struct SplitProofs {
    complained_term: Option<Term>,
}

impl Strategy for SplitProofs {
    fn filter_proof(&mut self, attacker: &mut Attacker, proof: BatchProof) -> Option<BatchProof> {
        let topic = Topic::Proof(proof.transition.height, proof.block_id);
        let payload = encode(&attacker.sign_value(proof));
        let victim = ValidatorIndex(u16::from(attacker.status.leader.0 == 0));
        let to = attacker.context.committee.validators().filter(|&it| it != victim).collect();
        attacker.send(to, Message::Broadcast(BroadcastMessage::Direct { topic, payload }));
        None
    }

    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        if !matches!(message, Message::Vote(AnyVote::Finality(_))) {
            attacker.send(to, message);
        }
    }

    fn handle_tick(&mut self, attacker: &mut Attacker) {
        let term = attacker.status.term;
        if self.complained_term.replace(term) != Some(term) {
            let vote = AnyVote::Complaint(attacker.sign_vote(Complaint { term }));
            attacker.send_after(
                100,
                attacker.context.committee.validators().collect(),
                Message::Vote(vote),
            );
        }
    }
}
