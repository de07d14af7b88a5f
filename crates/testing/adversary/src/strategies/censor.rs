//! Hides the requests of every fourth member from its replica, which otherwise leads well.

use silverbrook_replica::Message;
use silverbrook_types::{SignedRequest, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

pub struct Censor;

impl Strategy for Censor {
    fn admits_request(&self, signed: &SignedRequest) -> bool {
        !signed.request.key.member.0.is_multiple_of(4)
    }

    fn filter_message(
        &mut self,
        _: &mut Attacker,
        _: ValidatorIndex,
        mut message: Message,
    ) -> Option<Message> {
        if let Message::Report(requests) | Message::WatchedReport { requests, .. } = &mut message {
            requests.retain(|signed| self.admits_request(signed));
        }
        Some(message)
    }
}
