//! Receives nothing, while its links stay open. The node also stops reading its sockets, so that
//! the queues of its peers fill.

use silverbrook_replica::Message;
use silverbrook_types::ValidatorIndex;

use super::Strategy;
use crate::attacker::Attacker;

pub struct StopReading;

impl Strategy for StopReading {
    fn filter_message(
        &mut self,
        _: &mut Attacker,
        _: ValidatorIndex,
        _: Message,
    ) -> Option<Message> {
        None
    }
}
