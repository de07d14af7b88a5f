//! Tries to have a finalized request executed again: it forwards the request, reports it as
//! overdue, and adds it to its own batches.

use std::sync::Arc;

use silverbrook_broadcast::PayloadKind;
use silverbrook_replica::Message;
use silverbrook_types::{BatchRef, ChainBatch, SignedRequest, Throttle, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

const RESEND_INTERVAL_MS: u64 = 200;

#[derive(Default)]
pub struct Replay {
    finalized_request: Option<SignedRequest>,
    resend: Throttle,
}

impl Strategy for Replay {
    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        let Some(signed) = &self.finalized_request else { return attacker.send(to, message) };
        let topic =
            attacker.get_own_topic(&message).filter(|topic| topic.kind == PayloadKind::Batch);
        let Some(original) = topic.and(attacker.last_batch.clone()) else {
            return attacker.send(to, message);
        };
        let mut batch = original.batch.clone();
        Arc::make_mut(&mut batch).requests.push(signed.clone());
        let parent = BatchRef { height: original.height.previous(), id: original.parent };
        attacker.send_batch(to, &ChainBatch::new(parent, original.timestamp_ms, batch));
    }

    fn handle_tick(&mut self, attacker: &mut Attacker) {
        if !self.resend.try_acquire(attacker.now, RESEND_INTERVAL_MS) {
            return;
        }
        let newest = attacker
            .last_finalized
            .as_ref()
            .and_then(|finalized| finalized.0.batch.requests.first());
        let Some(signed) = newest.or(self.finalized_request.as_ref()).cloned() else { return };
        let to = attacker.sample_peers(8);
        attacker.send(to, Message::Report(vec![signed.clone()]));
        attacker.send(vec![attacker.status.leader], Message::Forward(vec![signed.clone()]));
        self.finalized_request = Some(signed);
    }
}
