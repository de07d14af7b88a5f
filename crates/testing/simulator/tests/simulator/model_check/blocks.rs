//! Every block that a leader can get a vote for, with its certificate.

use silverbrook_simulator::mocks::certify_by_all;
use silverbrook_types::{Block, Committee, Lock, QuorumCertificate, Round, Term, Verified};

use crate::model_check::batches::{BatchIndex, BatchKind, BatchTree};
use crate::model_check::model::Variant;

/// An index into a [`BlockTree`]. Genesis is 0.
pub type BlockIndex = u16;

/// The tips that a leader may propose.
#[derive(Clone, Copy)]
pub enum Tips {
    /// Either of two new children of the parent's tip, which name the block's round.
    NewChildren,
    /// Genesis, or any batch of a tree. Lists the parent, the round and the kind of each batch from
    /// index 1 on.
    Tree(&'static [(BatchIndex, u64, BatchKind)]),
}

pub struct BlockTree {
    pub batches: BatchTree,
    /// By increasing round.
    blocks: Vec<ModelBlock>,
    committee: Committee,
    variant: Variant,
}

pub struct ModelBlock {
    pub round: u64,
    pub parent: BlockIndex,
    pub children: Vec<BlockIndex>,
    /// An earlier block that is interchangeable with this one.
    pub equivalent: Option<BlockIndex>,
    pub tip: BatchIndex,
    /// The batches whose headers a validator signs once it is locked on this block.
    pub early_batches: Vec<BatchIndex>,
    pub certificate: Verified<QuorumCertificate>,
}

impl BlockTree {
    pub fn new(committee: &Committee, variant: Variant, tips: Tips, round_count: u64) -> Self {
        let (round, parent, children, equivalent, tip, early_batches) = Default::default();
        let certificate = QuorumCertificate::genesis(committee);
        let blocks = vec![ModelBlock {
            round,
            parent,
            children,
            equivalent,
            tip,
            early_batches,
            certificate,
        }];
        let mut tree = Self {
            batches: BatchTree::new(committee),
            blocks,
            committee: committee.clone(),
            variant,
        };
        let extensions = tree.add_batches(tips);
        for round in 1..=round_count {
            for parent in 0..tree.blocks.len() as BlockIndex {
                match tips {
                    Tips::NewChildren => tree.add_new_children(round, parent),
                    Tips::Tree(_) => {
                        for &tip in &extensions[tree.get_block(parent).tip] {
                            tree.add_block(round, parent, tip, None);
                        }
                    }
                }
            }
        }
        tree
    }

    pub fn get_block(&self, index: BlockIndex) -> &ModelBlock {
        &self.blocks[usize::from(index)]
    }

    pub fn get_any_block(&self, round: u64) -> &ModelBlock {
        &self.blocks[self.blocks.partition_point(|block| block.round < round)]
    }

    pub fn create_proposal(&self, round: u64, parent: BlockIndex, tip: BatchIndex) -> Block {
        let (parent, tip) =
            (self.get_block(parent).certificate.statement, self.batches.get_id(tip));
        Block { round: Round(round), term: Term(0), parent, tip }
    }

    pub fn is_ancestor(&self, ancestor: BlockIndex, block: BlockIndex) -> bool {
        ancestor == block || block != 0 && self.is_ancestor(ancestor, self.get_block(block).parent)
    }

    /// Returns, for each batch of `Tips::Tree`, the tips that rule O3 permits after it.
    fn add_batches(&mut self, tips: Tips) -> Vec<Vec<BatchIndex>> {
        let Tips::Tree(batches) = tips else { return Vec::new() };
        for &(parent, round, kind) in batches {
            self.batches.add_batch(parent, round, kind);
        }
        let list_tips = |parent_tip| {
            (0..=batches.len()).filter(|&tip| self.may_extend(parent_tip, tip)).collect()
        };
        (0..=batches.len()).map(list_tips).collect()
    }

    fn may_extend(&self, parent_tip: BatchIndex, tip: BatchIndex) -> bool {
        let batches = &self.batches;
        let is_higher = batches.get_height(tip) > batches.get_height(parent_tip);
        match self.variant {
            Variant::AnyValidTip => batches.may_extend(0, tip),
            Variant::AnyHigherTip if is_higher => batches.may_extend(0, tip),
            Variant::AnyDescendantTip => batches.is_ancestor(parent_tip, tip),
            _ => batches.may_extend(parent_tip, tip),
        }
    }

    fn add_new_children(&mut self, round: u64, parent: BlockIndex) {
        let parent_tip = self.get_block(parent).tip;
        for equivalent in [None, Some(self.blocks.len() as BlockIndex)] {
            let tip = self.batches.add_batch(parent_tip, round, BatchKind::Valid);
            assert!(self.may_extend(parent_tip, tip));
            self.add_block(round, parent, tip, equivalent);
        }
    }

    fn add_block(
        &mut self,
        round: u64,
        parent: BlockIndex,
        tip: BatchIndex,
        equivalent: Option<BlockIndex>,
    ) {
        let statement = self.create_proposal(round, parent, tip).get_statement();
        let certificate =
            certify_by_all(&self.committee, statement).verify(&self.committee).unwrap();
        let is_early = |&index: &BatchIndex| {
            let batch = self.batches.get_batch(index);
            let round = if self.variant == Variant::EarlyVoteInAnyRound {
                batch.round
            } else {
                statement.round
            };
            let is_ancestor = self.variant == Variant::EarlyVoteOnAnyBranch
                || self.batches.is_ancestor(index, tip);
            Lock { round, tip: statement.tip }.covers_batch(batch, |_| is_ancestor)
        };
        let early_batches = (1..=self.batches.count_batches()).filter(is_early).collect();
        let (index, children) = (self.blocks.len().try_into().unwrap(), Vec::new());
        self.blocks[usize::from(parent)].children.push(index);
        self.blocks.push(ModelBlock {
            round,
            parent,
            children,
            equivalent,
            tip,
            early_batches,
            certificate,
        });
    }
}
