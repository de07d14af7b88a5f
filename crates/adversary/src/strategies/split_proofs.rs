//! Sends its proofs on time to everyone but one validator, so that the leader sees no fault. It
//! withholds its finality votes, so that the victim's vote is needed, and complains of every
//! leader, so that the victim's complaint suffices.

use silverbrook_broadcast::{BroadcastMessage, Topic};
use silverbrook_replica::Message;
use silverbrook_types::{AnyVote, BatchProof, Complaint, Term, Throttle, ValidatorIndex, encode};

use super::Strategy;
use crate::attacker::Attacker;

const RESEND_INTERVAL_MS: u64 = 1000;

#[derive(Default)]
pub struct SplitProofs {
    complained_term: Option<Term>,
    /// Collectors drop a complaint that is not repeated.
    resend: Throttle,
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
        let is_due = self.resend.try_acquire(attacker.now, RESEND_INTERVAL_MS);
        if self.complained_term.replace(term) != Some(term) || is_due {
            let vote = AnyVote::Complaint(attacker.sign_vote(Complaint { term }));
            attacker.send_after(
                100,
                attacker.context.committee.validators().collect(),
                Message::Vote(vote),
            );
        }
    }
}
