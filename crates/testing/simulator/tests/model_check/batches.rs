//! The tree of batches whose tips the model's blocks name, and rule O3 as the real `BatchStore` decides it.

use std::sync::Arc;

use silverbrook_chain::{Anchors, BatchStore, VoteLimits};
use silverbrook_types::{
    BatchId, BatchRef, ChainBatch, Committee, FinalityCertificate, FinalityHeader, Height, Term,
};

/// An index into a [`BatchTree`]. Genesis is 0.
pub type BatchIndex = usize;

pub struct BatchTree {
    genesis: FinalityHeader,
    /// From index 1 on.
    nodes: Vec<Node>,
}

struct Node {
    batch: Arc<ChainBatch>,
    parent: BatchIndex,
    /// The result of rule O2.
    is_valid: bool,
}

/// What a store has done with a batch before a proposal arrives.
#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Followed,
    Committed,
    Finalized,
}

impl BatchTree {
    pub fn new(committee: &Committee) -> Self {
        Self { genesis: FinalityCertificate::genesis(committee).statement, nodes: Vec::new() }
    }

    pub fn add_batch(&mut self, parent: BatchIndex, is_valid: bool) -> BatchIndex {
        let index = self.nodes.len() + 1;
        let batch = Arc::new(ChainBatch::new(self.get_ref(parent), index as u64, Arc::default()));
        self.nodes.push(Node { batch, parent, is_valid });
        index
    }

    pub fn get_id(&self, index: BatchIndex) -> BatchId {
        self.get_ref(index).id
    }

    pub fn get_height(&self, index: BatchIndex) -> u64 {
        self.get_ref(index).height.0
    }

    pub fn is_ancestor(&self, ancestor: BatchIndex, tip: BatchIndex) -> bool {
        self.iterate_path(tip).any(|index| index == ancestor)
    }

    pub fn is_path_valid(&self, tip: BatchIndex) -> bool {
        self.iterate_path(tip).filter_map(|index| self.get_node(index)).all(|node| node.is_valid)
    }

    /// Whether a store permits a vote for `tip` after `parent_tip`, in any of the states in which the
    /// adversary can have left it. So the model's states need not hold a store.
    pub fn may_extend(&self, parent_tip: BatchIndex, tip: BatchIndex) -> bool {
        let known: Vec<_> = self.iterate_path(parent_tip).chain(self.iterate_path(tip)).collect();
        let may_vote = |earlier, progress, term| {
            let mut store = self.create_store(&known, earlier, progress, term);
            let (certified, tip) = (self.get_id(parent_tip), self.get_id(tip));
            store.follow_branch(Anchors { certified, proposed: Some(tip) }, Term(0));
            while store.poll_event(|_| false).is_some() {}
            let limits = VoteLimits { max_height: Height(u64::MAX), timestamps_ms: 0..=u64::MAX };
            store.may_order(certified, tip, &limits)
        };
        known.iter().any(|&earlier| {
            [Progress::Followed, Progress::Committed, Progress::Finalized]
                .into_iter()
                .any(|it| may_vote(earlier, it, None) || may_vote(earlier, it, Some(Term(0))))
        })
    }

    /// A store that has received `known` in `term`, and has made `progress` with `earlier`.
    fn create_store(
        &self,
        known: &[BatchIndex],
        earlier: BatchIndex,
        progress: Progress,
        term: Option<Term>,
    ) -> BatchStore {
        let root = self.get_ref(if progress == Progress::Finalized { earlier } else { 0 });
        let header = FinalityHeader { height: root.height, batch_id: root.id, ..self.genesis };
        let mut store = BatchStore::new(header, &[]);
        for node in known.iter().filter_map(|&index| self.get_node(index)) {
            store.insert_batch(node.batch.clone(), term);
            if node.is_valid {
                store.mark_checked(node.batch.id);
            }
        }
        store.follow_branch(
            Anchors { certified: root.id, proposed: Some(self.get_id(earlier)) },
            Term(0),
        );
        if progress == Progress::Committed {
            store.commit_through(self.get_id(earlier));
        }
        store
    }

    fn get_node(&self, index: BatchIndex) -> Option<&Node> {
        Some(&self.nodes[index.checked_sub(1)?])
    }

    fn get_ref(&self, index: BatchIndex) -> BatchRef {
        self.get_node(index).map_or(self.genesis.get_batch_ref(), |node| node.batch.get_ref())
    }

    /// From `tip` down to genesis.
    fn iterate_path(&self, tip: BatchIndex) -> impl Iterator<Item = BatchIndex> {
        std::iter::successors(Some(tip), |&index| Some(self.get_node(index)?.parent))
    }
}
