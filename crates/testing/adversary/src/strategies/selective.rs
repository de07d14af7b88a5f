//! Sends nothing to the lowest-numbered validators. As many as can be left out of a quorum are too
//! few to replace a leader by themselves.

use silverbrook_replica::Message;
use silverbrook_types::ValidatorIndex;

use super::Strategy;
use crate::attacker::Attacker;

pub struct Selective;

impl Strategy for Selective {
    fn send_message(
        &mut self,
        attacker: &mut Attacker,
        mut to: Vec<ValidatorIndex>,
        message: Message,
    ) {
        to.retain(|peer| peer.as_usize() >= attacker.context.committee.max_faulty());
        attacker.send(to, message);
    }
}
