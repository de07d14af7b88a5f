//! The model. A state holds only what the rules' decisions depend on. Each transition rebuilds the real rules
//! from it, and calls them with real blocks and verified certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use silverbrook_consensus::safety::{SafetyRules, find_committed_tip};
use silverbrook_simulator::stand_ins::{SignerStandIn, certify_by_all, create_committee};
use silverbrook_types::{
    Block, Certificate, Committee, QuorumCertificate, Round, SafetyRecord, Term,
    TimeoutCertificate, TimeoutStatement, ValidatorIndex, Verified,
};
use stateright::{Model, Property};

use crate::batches::{BatchIndex, BatchTree};

pub const NO_FORK: &str = "committed blocks form one chain";
pub const NO_BATCH_FORK: &str = "committed tips form one chain";
pub const NO_INVALID_BATCH: &str = "no invalid batch is certified";
pub const NO_DOUBLE_VOTE: &str = "no honest validator votes twice in a round";
pub const ONE_BLOCK_PER_ROUND: &str = "at most one block of a round is certified";
pub const COMMIT: &str = "a block commits";
pub const REJOIN: &str = "the wiped validator rejoins";
pub const COMMIT_OF_SEVERAL: &str = "a block with several batches commits";
pub const COMMIT_OF_NONE: &str = "a block without a batch commits";

/// An index into `Ordering::blocks`. Genesis is 0.
type BlockIndex = u16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Variant {
    Production,
    /// Two signatures of four make a certificate.
    SmallQuorum,
    /// An empty disk counts as a first start.
    RejoinAtOnce,
    /// The wiped validator rejoins one round early.
    RejoinEarly,
    /// Any certified child commits its parent.
    CommitAcrossGap,
    /// The rejoin rule of 2 or 3 validators, whatever the size of the committee.
    RejoinAsIfUnanimous,
    /// O3 does not require that the tip extends the parent's tip.
    AnyValidTip,
    /// O3 compares only the heights of the two tips.
    AnyHigherTip,
    /// O3 does not require valid batches.
    AnyDescendantTip,
}

/// The tips that a leader may propose.
#[derive(Clone, Copy)]
pub enum Tips {
    /// Either of two new children of the parent's tip.
    NewChildren,
    /// Genesis, or any batch of a tree. Lists the parent of each batch from index 1 on.
    Tree { parents: &'static [BatchIndex], invalid: Option<BatchIndex> },
}

pub struct Ordering {
    variant: Variant,
    round_count: u64,
    pub may_lose_disk: bool,
    /// Whether a round may have votes for several blocks.
    pub may_equivocate: bool,
    committee: Committee,
    /// The committee that the rules are given.
    rules_committee: Committee,
    tips: Tips,
    batches: BatchTree,
    /// Every block that rule O3 permits, by increasing round.
    blocks: Vec<ModelBlock>,
    /// By round and highest reported round.
    timeouts: BTreeMap<(u64, u64), Verified<TimeoutCertificate>>,
}

struct ModelBlock {
    round: u64,
    parent: BlockIndex,
    children: Vec<BlockIndex>,
    /// An earlier block that is interchangeable with this one.
    twin: Option<BlockIndex>,
    tip: BatchIndex,
    block: Option<Block>,
    certificate: Verified<QuorumCertificate>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    last_voted_round: u64,
    high_round: u64,
    timeout_round: u64,
    /// Present while it recovers.
    rejoin_round: Option<u64>,
    /// What it has sent, which a disk loss does not undo.
    votes: BTreeSet<BlockIndex>,
    /// The lowest `high_round` that it reported in each round.
    timeouts: BTreeMap<u64, u64>,
}

/// The honest validators. Only the first may lose its disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    validators: Vec<Validator>,
    /// The highest round that a peer had reached when the disk was lost.
    loss_round: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Vote(usize, BlockIndex),
    /// Time out in the round after this certified block, or after this timed-out round.
    TimeOutAfterBlock(usize, BlockIndex),
    TimeOutAfterRound(usize, u64),
    /// The reports come at once, which is the worst case, since certificates only rise.
    LoseDisk,
    Rejoin(BlockIndex),
}

impl Ordering {
    pub fn new(variant: Variant, tips: Tips, validator_count: u16, round_count: u64) -> Self {
        let committee = create_committee(0, validator_count, Arc::default());
        let rules_committee = match variant {
            Variant::RejoinAsIfUnanimous => create_committee(0, 3, Arc::default()),
            _ => committee.clone(),
        };
        let certificate = QuorumCertificate::genesis(&committee);
        let (children, twin, block) = (Vec::new(), None, None);
        let blocks =
            vec![ModelBlock { round: 0, parent: 0, children, twin, tip: 0, block, certificate }];
        let mut model = Self {
            variant,
            round_count,
            may_lose_disk: true,
            may_equivocate: true,
            tips,
            batches: BatchTree::new(&committee),
            committee,
            rules_committee,
            blocks,
            timeouts: BTreeMap::new(),
        };
        let extensions = model.add_tree();
        for round in 1..=round_count {
            for parent in 0..model.blocks.len() as BlockIndex {
                let parent_tip = model.get_block(parent).tip;
                match tips {
                    Tips::NewChildren => model.add_twins(round, parent),
                    Tips::Tree { .. } => {
                        for &tip in &extensions[parent_tip] {
                            model.add_block(round, parent, tip, None);
                        }
                    }
                }
            }
            for high_round in 0..round {
                let statement =
                    TimeoutStatement { round: Round(round), high_round: Round(high_round) };
                let Certificate { signers, signature, .. } =
                    certify_by_all(&model.committee, statement);
                let groups = vec![(statement.high_round, signers)];
                let certificate = TimeoutCertificate { round: statement.round, groups, signature };
                model
                    .timeouts
                    .insert((round, high_round), certificate.verify(&model.committee).unwrap());
            }
        }
        model
    }

    /// Returns, for each batch of `Tips::Tree`, the tips that rule O3 permits after it.
    fn add_tree(&mut self) -> Vec<Vec<BatchIndex>> {
        let Tips::Tree { parents, invalid } = self.tips else { return Vec::new() };
        for (index, &parent) in (1..).zip(parents) {
            self.batches.add_batch(parent, invalid != Some(index));
        }
        let list_tips = |parent_tip| {
            (0..=parents.len()).filter(|&tip| self.may_extend(parent_tip, tip)).collect()
        };
        (0..=parents.len()).map(list_tips).collect()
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

    fn add_twins(&mut self, round: u64, parent: BlockIndex) {
        let parent_tip = self.get_block(parent).tip;
        for twin in [None, Some(self.blocks.len() as BlockIndex)] {
            let tip = self.batches.add_batch(parent_tip, true);
            assert!(self.may_extend(parent_tip, tip));
            self.add_block(round, parent, tip, twin);
        }
    }

    fn add_block(
        &mut self,
        round: u64,
        parent: BlockIndex,
        tip: BatchIndex,
        twin: Option<BlockIndex>,
    ) {
        let block = Block {
            round: Round(round),
            term: Term(0),
            parent: self.get_block(parent).certificate.statement,
            tip: self.batches.get_id(tip),
        };
        let certificate =
            certify_by_all(&self.committee, block.get_statement()).verify(&self.committee).unwrap();
        let index = self.blocks.len().try_into().unwrap();
        self.blocks[usize::from(parent)].children.push(index);
        let (children, block) = (Vec::new(), Some(block));
        self.blocks.push(ModelBlock { round, parent, children, twin, tip, block, certificate });
    }

    fn get_block(&self, index: BlockIndex) -> &ModelBlock {
        &self.blocks[usize::from(index)]
    }

    /// The faulty validator, if there is one, supplies one signature of every certificate.
    fn count_honest_signers(&self) -> usize {
        self.committee.quorum()
            - self.committee.max_faulty()
            - usize::from(self.variant == Variant::SmallQuorum)
    }

    fn list_certified(&self, state: &State) -> BTreeSet<BlockIndex> {
        let count_votes =
            |block| state.validators.iter().filter(|it| it.votes.contains(block)).count();
        let voted = state.validators.iter().flat_map(|validator| &validator.votes);
        voted
            .filter(|&it| count_votes(it) >= self.count_honest_signers())
            .copied()
            .chain([0])
            .collect()
    }

    /// The certificate with the lowest reports, which permits the most.
    fn find_timeout(&self, state: &State, round: u64) -> Option<&Verified<TimeoutCertificate>> {
        let mut reports: Vec<_> =
            state.validators.iter().filter_map(|it| it.timeouts.get(&round)).collect();
        reports.sort();
        Some(&self.timeouts[&(round, **reports.get(self.count_honest_signers() - 1)?)])
    }

    fn list_committed(&self, state: &State) -> Vec<BlockIndex> {
        let certified = self.list_certified(state).into_iter().map(|index| self.get_block(index));
        certified
            .filter(|it| {
                self.variant == Variant::CommitAcrossGap
                    || find_committed_tip(&it.certificate.statement).is_some()
            })
            .map(|it| it.parent)
            .collect()
    }

    /// The number of batches that each committed block other than genesis adds.
    fn count_committed_batches(&self, state: &State) -> impl Iterator<Item = u64> {
        let get_height = |block| self.batches.get_height(self.get_block(block).tip);
        let committed = self.list_committed(state).into_iter().filter(|&block| block != 0);
        committed
            .map(move |it| get_height(it).saturating_sub(get_height(self.get_block(it).parent)))
    }

    /// Whether `is_ancestor` holds in one direction for every two committed blocks.
    fn is_one_chain(
        &self,
        state: &State,
        is_ancestor: impl Fn(BlockIndex, BlockIndex) -> bool,
    ) -> bool {
        let committed = self.list_committed(state);
        committed.iter().all(|&a| committed.iter().all(|&b| is_ancestor(a, b) || is_ancestor(b, a)))
    }

    fn is_ancestor(&self, ancestor: BlockIndex, block: BlockIndex) -> bool {
        ancestor == block || block != 0 && self.is_ancestor(ancestor, self.get_block(block).parent)
    }

    fn load_rules(&self, validator: &Validator) -> SafetyRules {
        let record = SafetyRecord {
            last_voted_round: Round(validator.last_voted_round),
            is_recovering: validator.rejoin_round.is_some(),
            ..SafetyRecord::default()
        };
        let mut rules = create_rules(&self.rules_committee, Some(record));
        self.observe_record(&mut rules, validator);
        rules
    }

    fn observe_record(&self, rules: &mut SafetyRules, validator: &Validator) {
        // The rules read only the round of the highest certificate, so any block of it will do.
        let first_index = self.blocks.partition_point(|block| block.round < validator.high_round);
        rules.observe_quorum(self.blocks[first_index].certificate.clone());
        if let Some(certificate) = self.timeouts.get(&(validator.timeout_round, 0)) {
            rules.observe_timeout(certificate.clone());
        }
    }

    fn save_rules(&self, rules: &SafetyRules, validator: &mut Validator) {
        let high = rules.high_certificate().statement;
        validator.high_round = high.round.0;
        // A lower timeout certificate has no effect on any rule.
        validator.timeout_round =
            Some(rules.get_timeout_round()).filter(|it| *it > high.round).unwrap_or_default().0;
        validator.last_voted_round = rules.record().last_voted_round.0;
        validator.rejoin_round.take_if(|_| !rules.record().is_recovering);
    }

    fn lose_disk(&self, state: &mut State) -> SafetyRules {
        let mut rules = create_rules(&self.rules_committee, None);
        state.validators[1..].iter().for_each(|peer| self.observe_record(&mut rules, peer));
        // Only `has_voted_twice` reads the round, and only without a fault budget.
        state.loss_round =
            Some(if self.committee.max_faulty() == 0 { rules.get_round().0 } else { u64::MAX });
        if self.variant == Variant::RejoinAtOnce {
            return create_rules(&self.rules_committee, Some(SafetyRecord::default()));
        }
        let shortfall = u64::from(self.variant == Variant::RejoinEarly);
        state.validators[0].rejoin_round = Some(rules.get_rejoin_round().0 - shortfall);
        rules
    }

    /// With 2 or 3 validators, the wiped one may repeat a round that no peer had reached. A leader
    /// stores its round before it proposes, so the first vote was for its own block.
    fn has_voted_twice(&self, state: &State, index: usize) -> bool {
        let last_round = state.loss_round.filter(|_| index == 0).unwrap_or(u64::MAX);
        let rounds = state.validators[index].votes.iter().map(|&it| self.get_block(it).round);
        !rounds.filter(|&it| it <= last_round).is_sorted_by(|earlier, later| earlier < later)
    }
}

impl Model for Ordering {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let honest_count = self.committee.size() - self.committee.max_faulty();
        vec![State { validators: vec![Validator::default(); honest_count], loss_round: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let certified = self.list_certified(state);
        // The second of two interchangeable blocks is proposed only once the first has a vote.
        let has_vote = |block| state.validators.iter().any(|it| it.votes.contains(&block));
        let children = certified.iter().flat_map(|&block| &self.get_block(block).children);
        let mut proposed: Vec<_> =
            children.copied().filter(|&it| self.get_block(it).twin.is_none_or(has_vote)).collect();
        if !self.may_equivocate {
            let votes = state.validators.iter().flat_map(|validator| &validator.votes);
            let rounds: Vec<_> = votes.map(|&block| self.get_block(block).round).collect();
            proposed.retain(|&it| has_vote(it) || !rounds.contains(&self.get_block(it).round));
        }
        for index in 0..state.validators.len() {
            actions.extend(proposed.iter().map(|&block| Action::Vote(index, block)));
            actions.extend(certified.iter().map(|&block| Action::TimeOutAfterBlock(index, block)));
            actions
                .extend((1..self.round_count).map(|round| Action::TimeOutAfterRound(index, round)));
        }
        actions
            .extend((self.may_lose_disk && state.loss_round.is_none()).then_some(Action::LoseDisk));
        if state.validators[0].rejoin_round.is_some() {
            actions.extend(certified.iter().map(|&block| Action::Rejoin(block)));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let index = match action {
            Action::Vote(index, _)
            | Action::TimeOutAfterBlock(index, _)
            | Action::TimeOutAfterRound(index, _) => index,
            Action::LoseDisk | Action::Rejoin(_) => 0,
        };
        let mut rules = self.load_rules(&previous.validators[index]);
        let time_out = |rules: &mut SafetyRules| {
            let TimeoutStatement { round, high_round } = rules.sign_timeout().ok()?.value.statement;
            let mut state = (round.0 < self.round_count).then(|| previous.clone())?;
            let reported = state.validators[index].timeouts.entry(round.0).or_insert(u64::MAX);
            *reported = high_round.0.min(*reported);
            Some(state)
        };
        let mut state = match action {
            Action::Vote(_, block_index) => {
                let block = self.get_block(block_index);
                let timeout = self.find_timeout(previous, block.round - 1);
                let timeout =
                    timeout.filter(|_| self.get_block(block.parent).round + 1 < block.round);
                rules.observe_quorum(self.get_block(block.parent).certificate.clone());
                timeout.into_iter().for_each(|it| rules.observe_timeout(it.clone()));
                let _vote = rules.sign_vote(block.block.as_ref()?, timeout).ok()?;
                let mut state = previous.clone();
                state.validators[index].votes.insert(block_index);
                state
            }
            Action::TimeOutAfterBlock(_, block) => {
                rules.observe_quorum(self.get_block(block).certificate.clone());
                time_out(&mut rules)?
            }
            Action::TimeOutAfterRound(_, round) => {
                rules.observe_timeout(self.find_timeout(previous, round)?.clone());
                time_out(&mut rules)?
            }
            Action::LoseDisk => {
                let mut state = previous.clone();
                rules = self.lose_disk(&mut state);
                state
            }
            Action::Rejoin(block) => {
                rules.observe_quorum(self.get_block(block).certificate.clone());
                let rejoin_round = Round(previous.validators[0].rejoin_round?);
                rules.try_finish_recovery(rejoin_round).then(|| previous.clone())?
            }
        };
        self.save_rules(&rules, &mut state.validators[index]);
        // The validators that keep their disks are interchangeable.
        state.validators[1..].sort();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_FORK, |model: &Self, state| {
                model.is_one_chain(state, |a, b| model.is_ancestor(a, b))
            }),
            Property::always(NO_BATCH_FORK, |model: &Self, state| {
                let get_tip = |block| model.get_block(block).tip;
                model.is_one_chain(state, |a, b| model.batches.is_ancestor(get_tip(a), get_tip(b)))
            }),
            Property::always(NO_INVALID_BATCH, |model: &Self, state| {
                let is_valid = |block| model.batches.is_path_valid(model.get_block(block).tip);
                model.list_certified(state).into_iter().all(is_valid)
            }),
            Property::always(NO_DOUBLE_VOTE, |model: &Self, state: &State| {
                (0..state.validators.len()).all(|index| !model.has_voted_twice(state, index))
            }),
            Property::always(ONE_BLOCK_PER_ROUND, |model: &Self, state| {
                let rounds =
                    model.list_certified(state).into_iter().map(|it| model.get_block(it).round);
                rounds.is_sorted_by(|earlier, later| earlier < later)
            }),
            Property::sometimes(COMMIT, |model: &Self, state| {
                model.list_committed(state).iter().any(|&it| it != 0)
            }),
            Property::sometimes(REJOIN, |_, state: &State| {
                state.loss_round.is_some() && state.validators[0].rejoin_round.is_none()
            }),
        ];
        if let Tips::Tree { .. } = self.tips {
            properties.push(Property::sometimes(COMMIT_OF_SEVERAL, |model: &Self, state| {
                model.count_committed_batches(state).any(|count| count > 1)
            }));
            properties.push(Property::sometimes(COMMIT_OF_NONE, |model: &Self, state| {
                model.count_committed_batches(state).any(|count| count == 0)
            }));
        }
        properties
    }
}

pub fn create_rules(committee: &Committee, record: Option<SafetyRecord>) -> SafetyRules {
    let signer = SignerStandIn { index: ValidatorIndex(0), meter: Arc::default() };
    SafetyRules::new(committee, Arc::new(signer), record)
}
