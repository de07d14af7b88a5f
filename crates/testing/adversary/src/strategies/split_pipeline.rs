//! As the leader, gives some validators a second branch of batches, each with a pipelined block.

use std::sync::Arc;

use rand::RngExt;
use silverbrook_broadcast::PayloadKind;
use silverbrook_replica::{Item, Message};
use silverbrook_types::{BatchRef, Block, ChainBatch, ValidatorIndex, encode};

use super::Strategy;
use crate::attacker::Attacker;

const MAX_BRANCH_LENGTH: usize = 6;

#[derive(Default)]
pub struct SplitPipeline {
    deceived: Vec<ValidatorIndex>,
    /// Lowest first.
    branch: Vec<Arc<ChainBatch>>,
}

impl Strategy for SplitPipeline {
    fn filter_message(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: Message,
    ) -> Option<Message> {
        if let Message::Pull(Item::Batches { tip, .. }) = message
            && let Some(batch) = self.branch.iter().find(|batch| batch.id == tip)
        {
            attacker.send(vec![from], Message::Batches(vec![batch.clone()]));
        }
        Some(message)
    }

    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        if attacker.get_own_topic(&message).is_some_and(|topic| topic.kind == PayloadKind::Batch)
            && let Some(batch) = attacker.last_batch.clone()
            && self.branch.last().is_none_or(|last| last.height != batch.height)
        {
            self.send_sibling(attacker, &batch);
        }
        attacker.send(to, message);
    }
}

impl SplitPipeline {
    /// The sibling arrives first, so that its receivers ignore `batch`.
    fn send_sibling(&mut self, attacker: &mut Attacker, batch: &ChainBatch) {
        let height = batch.height.previous();
        if self.branch.len() == MAX_BRANCH_LENGTH
            || self.branch.last().is_none_or(|last| last.height != height)
        {
            let count = attacker.rng.random_range(1..attacker.context.committee.size());
            (self.deceived, self.branch) = (attacker.sample_peers(count), Vec::new());
        }
        let parent = BatchRef { height, id: self.branch.last().map_or(batch.parent, |it| it.id) };
        let sibling = ChainBatch::with_round(
            parent,
            batch.round,
            batch.timestamp_ms + 1,
            batch.batch.clone(),
        );
        let block =
            Block::create_pipelined(batch.round, attacker.status.term, parent.id, sibling.id);
        attacker.collect_forgery(block.get_statement());
        let payload = encode(&(&sibling, parent.id));
        let message = attacker.create_broadcast(PayloadKind::Batch, batch.height, payload);
        attacker.send(self.deceived.clone(), message);
        self.branch.push(Arc::new(sibling));
    }
}
