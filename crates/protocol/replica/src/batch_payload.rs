//! What a leader broadcasts for a batch. It includes the batch's pipelined block (rule S8), so a voter
//! needs no other message, and the broadcast's signature covers both.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{BatchId, Block, ChainBatch, Term};

use crate::view::SharedState;

pub struct BatchPayload {
    pub batch: Arc<ChainBatch>,
    /// If present, the batch is the tip of the round that it names, and this is the previous round's tip.
    pub parent_tip: Option<BatchId>,
}

impl BatchPayload {
    pub(crate) fn new(state: &SharedState, batch: &Arc<ChainBatch>) -> Self {
        Self { batch: batch.clone(), parent_tip: state.consensus.find_pipelined_parent(batch.id) }
    }

    pub fn get_block(&self, term: Term) -> Option<Block> {
        Some(Block::create_pipelined(self.batch.round, term, self.parent_tip?, self.batch.id))
    }
}

impl BorshSerialize for BatchPayload {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.batch.serialize(writer)?;
        self.parent_tip.iter().try_for_each(|parent_tip| parent_tip.serialize(writer))
    }
}

/// Reads to the end of the payload.
impl BorshDeserialize for BatchPayload {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (batch, mut suffix) = (BorshDeserialize::deserialize_reader(reader)?, Vec::new());
        reader.read_to_end(&mut suffix)?;
        let parent_tip = (!suffix.is_empty()).then(|| borsh::from_slice(&suffix)).transpose()?;
        Ok(Self { batch, parent_tip })
    }
}
