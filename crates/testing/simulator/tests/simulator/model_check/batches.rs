//! The tree of batches whose tips the model's blocks name, and rule O3 as the real `BatchStore` decides it.

use std::sync::Arc;

use silverbrook_chain::{Anchors, BatchStore, VoteLimits};
use silverbrook_types::{
    Batch, BatchId, BatchRef, ChainBatch, Committee, Epoch, FinalityCertificate, FinalityHeader,
    Height, Round, Seal, Term,
};

/// An index into a [`BatchTree`]. Genesis is 0.
pub type BatchIndex = usize;

pub struct BatchTree {
    genesis: FinalityHeader,
    /// From index 1 on.
    nodes: Vec<Node>,
    has_seal: bool,
}

struct Node {
    batch: Arc<ChainBatch>,
    parent: BatchIndex,
    kind: BatchKind,
}

#[derive(Clone, Copy, PartialEq)]
pub enum BatchKind {
    Valid,
    /// It fails rule O2.
    Invalid,
    Seal,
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
        Self {
            genesis: FinalityCertificate::genesis(committee).statement,
            nodes: Vec::new(),
            has_seal: false,
        }
    }

    pub fn add_batch(&mut self, parent: BatchIndex, round: u64, kind: BatchKind) -> BatchIndex {
        let index = self.nodes.len() + 1;
        let seal = (kind == BatchKind::Seal).then(Seal::default);
        let body = Arc::new(seal.map(Batch::from_seal).unwrap_or_default());
        let batch = ChainBatch::with_round(self.get_ref(parent), Round(round), index as u64, body);
        self.nodes.push(Node { batch: Arc::new(batch), parent, kind });
        self.has_seal |= kind == BatchKind::Seal;
        index
    }

    pub fn count_batches(&self) -> usize {
        self.nodes.len()
    }

    pub fn has_seal(&self) -> bool {
        self.has_seal
    }

    /// `index` must not be that of genesis.
    pub fn get_batch(&self, index: BatchIndex) -> &ChainBatch {
        &self.nodes[index - 1].batch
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

    /// The kinds of `tip` and of its ancestors, newest first.
    pub fn iterate_kinds(&self, tip: BatchIndex) -> impl Iterator<Item = BatchKind> {
        self.iterate_path(tip).filter_map(|index| self.get_node(index)).map(|node| node.kind)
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
            // By induction: no other batch has been certified, so no other is committed.
            let may_commit = self.iterate_kinds(earlier).enumerate().all(|(depth, kind)| {
                kind == BatchKind::Valid || kind == BatchKind::Seal && depth == 0
            });
            [Progress::Followed, Progress::Committed, Progress::Finalized]
                .into_iter()
                .filter(|&progress| may_commit || progress == Progress::Followed)
                .any(|progress| {
                    may_vote(earlier, progress, None) || may_vote(earlier, progress, Some(Term(0)))
                })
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
        let root_index = if progress == Progress::Finalized { earlier } else { 0 };
        let (root, is_seal) = (
            self.get_ref(root_index),
            self.iterate_kinds(root_index).any(|kind| kind == BatchKind::Seal),
        );
        let header =
            FinalityHeader { height: root.height, batch_id: root.id, is_seal, ..self.genesis };
        let mut store = BatchStore::new(Epoch(0), header, &[]);
        for node in known.iter().filter_map(|&index| self.get_node(index)) {
            store.insert_batch(node.batch.clone(), term);
            if node.kind != BatchKind::Invalid {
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
    pub fn iterate_path(&self, tip: BatchIndex) -> impl Iterator<Item = BatchIndex> {
        std::iter::successors(Some(tip), |&index| Some(self.get_node(index)?.parent))
    }
}
