//! Every block that a leader can get a vote for, with its certificate.

use std::collections::HashMap;

use silverbrook_simulator::mocks::certify_by_all;
use silverbrook_types::{Block, Committee, Lock, QuorumCertificate, Round, Term, Verified, encode};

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
    /// With pipelined rounds, the index of each statement's block.
    indices: Option<HashMap<Vec<u8>, BlockIndex>>,
}

pub struct ModelBlock {
    pub round: u64,
    /// They have one round and one tip, which is all that this block's statement says of them.
    pub parents: Vec<BlockIndex>,
    pub children: Vec<BlockIndex>,
    /// An earlier block that is interchangeable with this one.
    pub equivalent: Option<BlockIndex>,
    pub tip: BatchIndex,
    /// The batches whose headers a validator signs once it is locked on this block.
    pub early_batches: Vec<BatchIndex>,
    pub certificate: Verified<QuorumCertificate>,
}

impl ModelBlock {
    pub fn is_pipelined(&self) -> bool {
        self.certificate.statement.is_pipelined()
    }
}

impl BlockTree {
    pub fn new(
        committee: &Committee,
        variant: Variant,
        tips: Tips,
        round_count: u64,
        is_pipelined: bool,
    ) -> Self {
        let (round, children, equivalent, tip, early_batches) = Default::default();
        let certificate = QuorumCertificate::genesis(committee);
        let blocks = vec![ModelBlock {
            round,
            parents: vec![0],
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
            indices: is_pipelined.then(HashMap::new),
        };
        let extensions = tree.add_batches(tips);
        for round in 1..=round_count {
            for parent in 0..tree.blocks.len() as BlockIndex {
                match tips {
                    Tips::NewChildren => tree.add_new_children(round, parent),
                    Tips::Tree(_) => {
                        for &tip in &extensions[tree.get_block(parent).tip] {
                            tree.add_block(round, parent, tip, None, false);
                            if is_pipelined && tree.get_block(parent).round + 1 == round {
                                tree.add_block(round, parent, tip, None, true);
                            }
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

    pub fn get_blocks(&self, round: u64) -> std::ops::Range<BlockIndex> {
        let find_first = |round| self.blocks.partition_point(|block| block.round < round);
        find_first(round) as BlockIndex..find_first(round + 1) as BlockIndex
    }

    pub fn create_proposal(
        &self,
        round: u64,
        parent: BlockIndex,
        tip: BatchIndex,
        is_pipelined: bool,
    ) -> Block {
        let (parent, tip) =
            (self.get_block(parent).certificate.statement, self.batches.get_id(tip));
        match is_pipelined {
            true => Block::create_pipelined(Round(round), Term(0), parent.tip, tip),
            false => Block { round: Round(round), term: Term(0), parent, tip },
        }
    }

    pub fn is_ancestor(&self, ancestor: BlockIndex, block: BlockIndex) -> bool {
        let mut parents = self.get_block(block).parents.iter();
        ancestor == block
            || ancestor < block && parents.any(|&parent| self.is_ancestor(ancestor, parent))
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
            self.add_block(round, parent, tip, equivalent, false);
        }
    }

    fn add_block(
        &mut self,
        round: u64,
        parent: BlockIndex,
        tip: BatchIndex,
        equivalent: Option<BlockIndex>,
        is_pipelined: bool,
    ) {
        let statement = self.create_proposal(round, parent, tip, is_pipelined).get_statement();
        let new_index = self.blocks.len().try_into().unwrap();
        let indices = self.indices.as_mut();
        let index =
            indices.map_or(new_index, |it| *it.entry(encode(&statement)).or_insert(new_index));
        self.blocks[usize::from(parent)].children.push(index);
        if let Some(block) = self.blocks.get_mut(usize::from(index)) {
            return block.parents.push(parent);
        }
        let certificate =
            certify_by_all(&self.committee, statement).verify(&self.committee).unwrap();
        let is_early = |&index: &BatchIndex| {
            let batch = self.batches.get_batch(index);
            let round = match self.variant {
                Variant::EarlyVoteInAnyRound => batch.round,
                Variant::EarlyVoteInLaterRound => batch.round.min(statement.round),
                _ => statement.round,
            };
            let is_ancestor = self.variant == Variant::EarlyVoteOnAnyBranch
                || self.batches.is_ancestor(index, tip);
            Lock { round, tip: statement.tip }.covers_batch(batch, |_| is_ancestor)
        };
        let early_batches = (1..=self.batches.count_batches()).filter(is_early).collect();
        self.blocks.push(ModelBlock {
            round,
            parents: vec![parent],
            children: Vec::new(),
            equivalent,
            tip,
            early_batches,
            certificate,
        });
    }
}
