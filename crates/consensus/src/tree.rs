//! The blocks above the last finalized one.

use std::collections::BTreeMap;
use std::sync::Arc;

use silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;
use silverbrook_types::{
    Batch, Block, BlockId, ChainBlock, FinalityHeader, Proposal, QuorumCertificate, Round,
    StoredBlock,
};

/// A validator far behind keeps only this many of the newest blocks that it cannot connect yet.
const MAX_DISTANT_BLOCKS: usize = 64;

pub struct BlockTree {
    root: FinalityHeader,
    entries: BTreeMap<BlockId, Entry>,
}

/// Why a block has no chain to the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    Header(BlockId),
    Batch(BlockId),
    /// The block is at or below the root, on another branch, or too far ahead to connect.
    Unreachable,
}

struct Entry {
    stored: Arc<StoredBlock>,
    is_persisted: bool,
}

impl BlockTree {
    pub fn new(root: FinalityHeader, persisted: Vec<Arc<StoredBlock>>) -> Self {
        let entries = persisted.into_iter().map(|stored| {
            (stored.proposal.value.compute_id(), Entry { stored, is_persisted: true })
        });
        Self { root, entries: entries.collect() }
    }

    pub fn root(&self) -> &FinalityHeader {
        &self.root
    }

    pub fn set_root(&mut self, root: FinalityHeader) {
        self.root = root;
        self.entries.retain(|_, entry| entry.block().round > root.round);
    }

    pub fn get_block(&self, id: BlockId) -> Option<&Block> {
        self.entries.get(&id).map(Entry::block)
    }

    pub fn get_complete(&self, id: BlockId) -> Option<&Arc<StoredBlock>> {
        self.entries.get(&id).filter(|entry| entry.is_complete()).map(|entry| &entry.stored)
    }

    /// A different block that the signer of `proposal` proposed in the same round.
    pub fn find_conflict(&self, proposal: &Proposal) -> Option<&Proposal> {
        self.entries.values().map(|entry| &entry.stored.proposal).find(|other| {
            other.signer == proposal.signer
                && other.value.round == proposal.value.round
                && other.value != proposal.value
        })
    }

    pub fn insert_proposal(&mut self, id: BlockId, proposal: Proposal) {
        let stored = Arc::new(StoredBlock { proposal, batch: None });
        self.entries.entry(id).or_insert(Entry { stored, is_persisted: false });
        let distant = || self.entries.iter().filter(|(_, entry)| self.is_distant(entry.block()));
        if distant().count() > MAX_DISTANT_BLOCKS
            && let Some((&oldest, _)) = distant().min_by_key(|(_, entry)| entry.block().round)
        {
            self.entries.remove(&oldest);
        }
    }

    /// Returns false if the block is known and incomplete, but `batch` is not its payload.
    pub fn insert_batch(&mut self, id: BlockId, batch: Arc<Batch>) -> bool {
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| !entry.is_complete()) else {
            return true;
        };
        let expected = entry.block().payload.as_ref().map(|payload| payload.batch_digest);
        let is_payload = expected == Some(batch.compute_digest());
        if is_payload {
            Arc::make_mut(&mut entry.stored).batch = Some(batch);
        }
        is_payload
    }

    /// Marks the block as persisted. Returns whether it was not.
    pub fn mark_persisted(&mut self, id: BlockId) -> bool {
        let entry = self.entries.get_mut(&id);
        entry.is_some_and(|entry| !std::mem::replace(&mut entry.is_persisted, true))
    }

    /// The blocks after the root, up to the block `id` of `round`. A missing header is reported
    /// before a missing batch, and the oldest missing batch first.
    pub fn get_chain(&self, mut id: BlockId, mut round: Round) -> Result<Vec<ChainBlock>, Gap> {
        let mut chain = Vec::new();
        let mut missing_batch = None;
        while id != self.root.block_id {
            if round <= self.root.round {
                return Err(Gap::Unreachable);
            }
            let entry = self.entries.get(&id).ok_or(Gap::Header(id))?;
            if self.is_distant(entry.block()) {
                return Err(Gap::Unreachable);
            }
            if !entry.is_complete() {
                missing_batch = Some(Gap::Batch(id));
            }
            chain.push(ChainBlock { id, stored: entry.stored.clone() });
            let parent = entry.block().parent;
            (id, round) = (parent.block_id, parent.round);
        }
        chain.reverse();
        missing_batch.map_or(Ok(chain), Err)
    }

    pub fn get_certified_chain(&self, tip: &QuorumCertificate) -> Result<Vec<ChainBlock>, Gap> {
        self.get_chain(tip.statement.block_id, tip.statement.round)
    }

    pub fn is_distant(&self, block: &Block) -> bool {
        block.height > self.root.height + MAX_UNFINALIZED_BATCHES
    }
}

impl Entry {
    fn block(&self) -> &Block {
        &self.stored.proposal.value
    }

    fn is_complete(&self) -> bool {
        self.block().payload.is_some() == self.stored.batch.is_some()
    }
}
