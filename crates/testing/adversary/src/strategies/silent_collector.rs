//! Orders batches normally, but discards finality votes and complaints.

use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::Message;
use silverbrook_types::ValidatorIndex;

use super::Strategy;
use crate::attacker::Attacker;

pub struct SilentCollector;

impl Strategy for SilentCollector {
    fn filter_message(
        &mut self,
        _: &mut Attacker,
        _: ValidatorIndex,
        message: Message,
    ) -> Option<Message> {
        match message {
            Message::FinalityVote(_) | Message::Consensus(ConsensusMessage::Complaint { .. }) => {
                None
            }
            message => Some(message),
        }
    }
}
