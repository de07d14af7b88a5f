//! Hides the requests of every fourth member from its replica, which otherwise leads well.

use silverbrook_replica::Message;
use silverbrook_types::{SignedRequest, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

pub struct Censor;

impl Strategy for Censor {
    fn filter_message(
        &mut self,
        _: &mut Attacker,
        _: ValidatorIndex,
        mut message: Message,
    ) -> Option<Message> {
        let is_censored = |signed: &SignedRequest| signed.request.key.member.0.is_multiple_of(4);
        match &mut message {
            Message::Forward(requests) => requests.retain(|signed| !is_censored(signed)),
            Message::Overdue(signed) if is_censored(signed) => return None,
            _ => {}
        }
        Some(message)
    }
}
