//! As the leader, gives voters and provers false verdicts for each batch that has a denied debit.
//! The amount of the first such debit selects the forgery.

use std::sync::Arc;

use silverbrook_broadcast::PayloadKind;
use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::Message;
use silverbrook_types::{BatchRef, ChainBatch, ValidatorIndex, Verdict};

use super::Strategy;
use crate::attacker::Attacker;

pub struct FalseVerdicts;

impl Strategy for FalseVerdicts {
    fn needs_signed_proposals(&self) -> bool {
        true
    }

    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        if let Message::Assignment { term, batch } = &message
            && let Some(forged) = forge_batch(batch)
        {
            return attacker.send(to, Message::Assignment { term: *term, batch: forged.into() });
        }
        let Some(forged) = attacker.last_batch.as_deref().and_then(forge_batch) else {
            return attacker.send(to, message);
        };
        let topic = attacker.get_own_topic(&message);
        match message {
            Message::Consensus(ConsensusMessage::Proposal(mut proposed)) => {
                proposed.proposal.value.tip = forged.id;
                attacker.send_batch(to.clone(), &forged);
                attacker.propose_forgery(to, proposed);
            }
            _ if topic.is_some_and(|topic| topic.kind == PayloadKind::Batch) => {}
            message => attacker.send(to, message),
        }
    }
}

fn forge_batch(original: &ChainBatch) -> Option<ChainBatch> {
    let mut decisions = original.batch.get_grant_decisions()?.clone();
    let verdicts = &mut decisions.verdicts;
    let position = verdicts.iter().position(|entry| matches!(entry.1, Verdict::Denied(_)))?;
    let (index, denial) = verdicts[position];
    let requests = original.batch.requests.iter();
    let operation = requests.flat_map(|signed| &signed.request.operations).nth(index as usize)?;
    match operation.get_debit()?.amount.0 % 4 {
        0 => _ = verdicts.remove(position),
        1 => verdicts.insert(position + 1, (index + 1, denial)),
        2 => verdicts[position].0 = index + 1,
        _ => verdicts[position].0 = u32::MAX,
    }
    let mut batch = original.batch.clone();
    Arc::make_mut(&mut batch).set_grant_decisions(Some(decisions));
    let parent = BatchRef { height: original.height.previous(), id: original.parent };
    Some(ChainBatch::with_round(parent, original.round, original.timestamp_ms, batch))
}
