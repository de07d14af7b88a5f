//! What must hold in every state of the model, and what some state must show.

use std::collections::{BTreeMap, BTreeSet};

use silverbrook_consensus::safety::find_committed_tip;
use stateright::Property;

use crate::model_check::batches::{BatchIndex, BatchKind};
use crate::model_check::blocks::{BlockIndex, ModelBlock, Tips};
use crate::model_check::model::{Ordering, State, Validator, Variant};

pub const NO_FORK: &str = "committed blocks form one chain";
pub const NO_BATCH_FORK: &str = "committed and early finalized batches form one chain";
pub const NO_ABANDONED_BATCH: &str = "every later certified block orders an early finalized batch";
pub const NO_INVALID_BATCH: &str = "no invalid batch is certified";
pub const NO_BATCH_AFTER_SEAL: &str = "no descendant of a seal is certified";
pub const NO_DOUBLE_VOTE: &str = "no honest validator votes twice in a round";
pub const NO_FORGOTTEN_ROUND: &str = "a recovering validator skips every round that it has signed";
pub const ONE_BLOCK_PER_ROUND: &str = "at most one block of a round is certified";
pub const ONE_EMPTY_RECORD: &str = "a validator starts an epoch with an empty record at most once";
pub const COMMIT: &str = "a block commits";
pub const EARLY_FINALITY: &str = "a batch is finalized without a commit";
pub const PIPELINED_FINALITY: &str = "a batch is finalized whose block's parent is not certified";
pub const REJOIN: &str = "the wiped validator rejoins";
pub const COMMIT_OF_SEVERAL: &str = "a block with several batches commits";
pub const COMMIT_OF_NONE: &str = "a block without a batch commits";
pub const CROSSING_AFTER_REJOIN: &str =
    "the rejoined validator needs no recovery in the next epoch";

impl Ordering {
    pub fn list_properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_FORK, |model: &Self, state| {
                is_one_chain(&model.list_committed(state), |left, right| {
                    model.tree.is_ancestor(left, right)
                })
            }),
            Property::always(NO_BATCH_FORK, |model: &Self, state| {
                is_one_chain(&model.list_final(state), |left, right| {
                    model.tree.batches.is_ancestor(left, right)
                })
            }),
            Property::always(NO_ABANDONED_BATCH, |model: &Self, state| {
                model.list_early_finalized(state).into_iter().all(|(batch, round)| {
                    let mut later =
                        model.iterate_certified(state).filter(|block| block.round > round);
                    later.all(|block| model.tree.batches.is_ancestor(batch, block.tip))
                })
            }),
            Property::always(NO_DOUBLE_VOTE, |model: &Self, state: &State| {
                (0..state.validators.len()).all(|index| !model.has_voted_twice(state, index))
            }),
            Property::always(ONE_BLOCK_PER_ROUND, |model: &Self, state| {
                model
                    .iterate_certified(state)
                    .is_sorted_by(|earlier, later| earlier.round < later.round)
            }),
            Property::sometimes(COMMIT, |model: &Self, state| {
                model.list_committed(state).iter().any(|&block| block != 0)
            }),
            Property::sometimes(EARLY_FINALITY, |model: &Self, state| {
                let rounds = model
                    .list_committed(state)
                    .into_iter()
                    .map(|block| model.tree.get_block(block).round);
                model.list_early_finalized(state).into_values().max() > rounds.max()
            }),
            Property::sometimes(REJOIN, |_, state: &State| {
                state.loss_round.is_some() && state.validators[0].record.rejoin_round.is_none()
            }),
        ];
        if self.pipeline_depth > 0 {
            properties.push(Property::always(NO_FORGOTTEN_ROUND, |model: &Self, state: &State| {
                let Validator { record, votes, locks, timeouts, .. } = &state.validators[0];
                let rounds = votes.union(locks).map(|&block| model.tree.get_block(block).round);
                let last_round = rounds.chain(timeouts.keys().copied()).max();
                record.rejoin_round.is_none_or(|round| last_round <= Some(round))
            }));
            properties.push(Property::sometimes(PIPELINED_FINALITY, |model: &Self, state| {
                let certified = model.list_certified(state);
                model.list_early_finalized(state).into_values().any(|round| {
                    certified.iter().any(|&block| {
                        model.tree.get_block(block).round == round
                            && model.find_certified_parent(state, block).is_none()
                    })
                })
            }));
        }
        if let Tips::Tree(_) = self.tips {
            properties.extend([
                Property::always(NO_INVALID_BATCH, |model: &Self, state| {
                    let kinds = model
                        .iterate_certified(state)
                        .map(|block| model.tree.batches.iterate_kinds(block.tip));
                    kinds.flatten().all(|kind| kind != BatchKind::Invalid)
                }),
                Property::always(NO_BATCH_AFTER_SEAL, |model: &Self, state| {
                    let kinds = model
                        .iterate_certified(state)
                        .map(|block| model.tree.batches.iterate_kinds(block.tip));
                    kinds.flat_map(|kinds| kinds.skip(1)).all(|kind| kind != BatchKind::Seal)
                }),
                Property::always(ONE_EMPTY_RECORD, |_, state: &State| {
                    state.has_crossed != [true; 2]
                }),
                Property::sometimes(CROSSING_AFTER_REJOIN, |_, state: &State| state.has_crossed[1]),
                Property::sometimes(COMMIT_OF_SEVERAL, |model: &Self, state| {
                    model.count_committed_batches(state).any(|count| count > 1)
                }),
                Property::sometimes(COMMIT_OF_NONE, |model: &Self, state| {
                    model.count_committed_batches(state).any(|count| count == 0)
                }),
            ]);
        }
        properties
    }

    pub fn has_final_seal(&self, state: &State) -> bool {
        let batches = &self.tree.batches;
        let is_seal = |batch| batches.iterate_kinds(batch).next() == Some(BatchKind::Seal);
        batches.has_seal() && self.list_final(state).into_iter().any(is_seal)
    }

    fn iterate_certified(&self, state: &State) -> impl Iterator<Item = &ModelBlock> {
        self.list_certified(state).into_iter().map(|block| self.tree.get_block(block))
    }

    fn list_committed(&self, state: &State) -> BTreeSet<BlockIndex> {
        let commits_parent = |&block: &BlockIndex| {
            let block = self.tree.get_block(block);
            self.variant == Variant::CommitAcrossGap
                || self.variant == Variant::CommitByPipelinedBlock && block.is_pipelined()
                || find_committed_tip(&block.certificate.statement).is_some()
        };
        let committing = self.list_certified(state).into_iter().filter(commits_parent);
        committing.filter_map(|block| self.find_certified_parent(state, block)).collect()
    }

    /// The batches whose early votes make a certificate, each with the highest round that it needs.
    fn list_early_finalized(&self, state: &State) -> BTreeMap<BatchIndex, u64> {
        let find_round = |&batch: &BatchIndex| {
            let round = self.find_certificate(state, |validator| {
                let mut locks = validator.locks.iter().map(|&block| self.tree.get_block(block));
                locks.find(|block| block.early_batches.contains(&batch)).map(|block| block.round)
            });
            Some((batch, round?))
        };
        let locks =
            BTreeSet::from_iter(state.validators.iter().flat_map(|validator| &validator.locks));
        let batches =
            locks.into_iter().flat_map(|&block| &self.tree.get_block(block).early_batches);
        batches.filter_map(find_round).collect()
    }

    /// Every batch with a finality certificate is one of these or an ancestor, since the certificate
    /// has either only early votes or an honest vote for a committed batch.
    pub fn list_final(&self, state: &State) -> BTreeSet<BatchIndex> {
        let committed = self.list_committed_tips(state).into_iter();
        committed.chain(self.list_early_finalized(state).into_keys()).collect()
    }

    pub fn list_committed_tips(&self, state: &State) -> BTreeSet<BatchIndex> {
        let blocks = self.list_committed(state).into_iter();
        let tips = blocks.map(|block| self.tree.get_block(block).tip).filter(|&tip| tip != 0);
        tips.chain(state.committed_tips.iter().copied()).collect()
    }

    /// The number of batches that each committed block other than genesis adds.
    fn count_committed_batches(&self, state: &State) -> impl Iterator<Item = u64> {
        let get_height = |block| self.tree.batches.get_height(self.tree.get_block(block).tip);
        let committed = self.list_committed(state).into_iter().filter(|&block| block != 0);
        committed.map(move |block| {
            get_height(block).saturating_sub(get_height(self.tree.get_block(block).parents[0]))
        })
    }

    /// With 2 or 3 validators, the wiped one may repeat a round that no peer had reached. A leader
    /// stores its round before it proposes, so the first vote was for its own block.
    fn has_voted_twice(&self, state: &State, index: usize) -> bool {
        let last_round = state.loss_round.filter(|_| index == 0).unwrap_or(u64::MAX);
        let rounds =
            state.validators[index].votes.iter().map(|&block| self.tree.get_block(block).round);
        !rounds.filter(|&round| round <= last_round).is_sorted_by(|earlier, later| earlier < later)
    }
}

/// Whether `is_ancestor` holds in one direction for every two of `nodes`.
fn is_one_chain<T: Copy>(nodes: &BTreeSet<T>, is_ancestor: impl Fn(T, T) -> bool) -> bool {
    nodes.iter().all(|&left| {
        nodes.iter().all(|&right| is_ancestor(left, right) || is_ancestor(right, left))
    })
}
