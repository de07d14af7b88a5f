//! As a leader, a prover or a relay, keeps proofs from one validator. It withholds its finality votes, so that
//! the victim's vote is needed, and complains of every leader, so that the victim's complaint suffices.

use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::Message;
use silverbrook_types::{Complaint, Term, Throttle, ValidatorIndex};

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
    fn send_message(
        &mut self,
        attacker: &mut Attacker,
        mut to: Vec<ValidatorIndex>,
        message: Message,
    ) {
        if matches!(&message, Message::Broadcast(shard) if shard.topic().kind.is_proof()) {
            let victim = ValidatorIndex(u16::from(attacker.status.leader.0 == 0));
            to.retain(|&peer| peer != victim);
        }
        // An honest prover would send its proof to the victim.
        if !matches!(message, Message::FinalityVote(_) | Message::Delegation { .. }) {
            attacker.send(to, message);
        }
    }

    fn handle_tick(&mut self, attacker: &mut Attacker) {
        let term = attacker.status.term;
        let is_due = self.resend.try_acquire(attacker.now, RESEND_INTERVAL_MS);
        if self.complained_term.replace(term) != Some(term) || is_due {
            let vote = attacker.sign_vote(Complaint::new(term, attacker.now.unix_ms));
            attacker.send_after(
                100,
                attacker.context.committee.validators().collect(),
                Message::Consensus(ConsensusMessage::Complaint { vote, term_certificate: None }),
            );
        }
    }
}
