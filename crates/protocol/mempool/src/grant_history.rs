//! The grant table after each valid batch of the chain. Like [`RequestHistory`](crate::RequestHistory),
//! it follows only validated batches, so every answer is a function of the chain alone.

use std::collections::VecDeque;

use silverbrook_types::{ChainBatch, ChainEvent, GrantTable, Height, MemberRegistry};

pub struct GrantHistory {
    finalized: (Height, GrantTable),
    unfinalized: VecDeque<(Height, GrantTable)>,
}

impl GrantHistory {
    /// `table` is that after the last finalized `height`.
    pub fn new(height: Height, table: GrantTable) -> Self {
        Self { finalized: (height, table), unfinalized: VecDeque::new() }
    }

    pub fn handle_chain_event(&mut self, event: &ChainEvent) {
        match event {
            ChainEvent::Validated(validated) => {
                let table = self.get_last().1.apply_batch(validated.timestamp_ms, &validated.batch);
                self.unfinalized.push_back((validated.height, table));
            }
            ChainEvent::Reverted(height) => {
                self.unfinalized.retain(|(own_height, _)| own_height <= height)
            }
            ChainEvent::Finalized(finalized) => {
                let (header, batch) = (finalized.header(), &finalized.batch);
                self.finalized = self.unfinalized.pop_front().unwrap_or_else(|| {
                    (header.height, self.finalized.1.apply_batch(header.timestamp_ms, batch))
                });
            }
            ChainEvent::Appended(_) | ChainEvent::Rejected(_) | ChainEvent::Committed(_) => {}
        }
    }

    /// The table after the chain's batch at `height`, if that is the last valid one.
    pub fn get_table_after(&self, height: Height) -> Option<&GrantTable> {
        let (last_height, table) = self.get_last();
        (*last_height == height).then_some(table)
    }

    /// Rule O2: whether `appended`, as the next batch of the chain, holds the decisions of the grant rules.
    pub fn has_valid_decisions(&self, members: &MemberRegistry, appended: &ChainBatch) -> bool {
        self.get_last().1.has_valid_decisions(
            members,
            appended.height,
            appended.timestamp_ms,
            &appended.batch,
        )
    }

    fn get_last(&self) -> &(Height, GrantTable) {
        self.unfinalized.back().unwrap_or(&self.finalized)
    }
}
