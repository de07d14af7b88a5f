//! The model. A state holds only what the rules' decisions depend on. Each transition rebuilds the
//! real rules from the stored record, as after a restart, and calls them with real blocks and verified
//! certificates. A validator sends every early finality vote as soon as the rules permit it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use silverbrook_consensus::safety::SafetyRules;
use silverbrook_simulator::mocks::{
    MockSignatureScheme, MockSigner, certify_by_all, create_committee,
};
use silverbrook_types::{
    BatchId, Certificate, Committee, FinalityCertificate, Round, SafetyRecord, Seal,
    TimeoutCertificate, TimeoutStatement, ValidatorIndex, Verified,
};
use stateright::{Model, Property};

use crate::model_check::batches::BatchIndex;
use crate::model_check::blocks::{BlockIndex, BlockTree, ModelBlock, Tips};

/// The production rules, or a planted bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Variant {
    Production,
    /// Two signatures of four make a certificate.
    SmallQuorum,
    /// An empty disk counts as a first start, and a rolled-back one as intact.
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
    /// O3 does not require valid batches, and S6 allows a batch after a seal.
    AnyDescendantTip,
    /// F2 ignores the round that a batch names.
    EarlyVoteInAnyRound,
    /// F2 accepts the lock of any round from the one that a batch names.
    EarlyVoteInLaterRound,
    /// F2 ignores whether the locked block orders the batch.
    EarlyVoteOnAnyBranch,
    /// An early vote leaves before its lock is durable.
    LockNotStored,
    /// A restart forgets the last timeout, so S3 locks in spite of it.
    TimeoutNotStored,
    /// S6 takes a rejoined validator's record as complete.
    CrossAfterRejoin,
    /// S5 skips two rounds, although votes are pipelined.
    RejoinAsIfSerial,
    /// S4 lets a pipelined block commit its parent.
    CommitByPipelinedBlock,
    /// S8 does not compare the parent's tip with that of the previous vote.
    PipelineAfterAnyVote,
}

/// What may happen to the first validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    None,
    /// It loses its disk once.
    Loss,
    /// It is restored once from any earlier record, and a certificate exposes that.
    Rollback,
    /// A second instance runs with its key. That includes every rollback that nothing exposes.
    Twin,
}

pub struct Ordering {
    pub variant: Variant,
    pub tips: Tips,
    pub disk_fault: DiskFault,
    /// The number of validators that sign anything. They are not part of the state.
    pub faulty_count: usize,
    /// Whether a round may have votes for several blocks.
    pub may_equivocate: bool,
    /// `P` of rule S8.
    pub pipeline_depth: u64,
    /// The rounds by which a timeout may lead the current one. Production uses `P`, and the lower
    /// values add executions that fork in fewer rounds.
    pub timeout_leads: Range<u64>,
    pub ends_at_disk_loss: bool,
    /// Whether [`Validator::stored_certificates`] is filled.
    pub records_logs: bool,
    is_in_round_order: bool,
    pub committee: Committee,
    pub tree: BlockTree,
    round_count: u64,
    /// The committees that the rules are given.
    rules_committee: Committee,
    next_committee: Committee,
    /// By round and highest reported round.
    timeouts: BTreeMap<(u64, u64), Verified<TimeoutCertificate>>,
}

/// A [`SafetyRecord`], with the rounds of its certificates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ModelRecord {
    last_voted_round: u64,
    last_voted_tip: Option<BatchId>,
    last_timeout_round: u64,
    pub high_round: u64,
    timeout_round: u64,
    may_have_lost_later_epoch: bool,
    /// Present while the validator recovers.
    pub rejoin_round: Option<u64>,
}

/// A record, and what the validator has sent, which a disk loss does not undo.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Validator {
    pub record: ModelRecord,
    pub votes: BTreeSet<BlockIndex>,
    /// The blocks for whose batches it has sent early finality votes.
    pub locks: BTreeSet<BlockIndex>,
    /// Its highest certified block at each of those votes. It has stored that block's batches.
    pub stored_certificates: BTreeSet<BlockIndex>,
    /// The lowest `high_round` that it reported in each round.
    pub timeouts: BTreeMap<u64, u64>,
    /// With [`Ordering::in_round_order`]: its last vote has no use unless a pipelined one follows.
    owes_vote: bool,
}

/// The fields after `validators`, which are the honest ones, refer to the first of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// With [`Ordering::in_round_order`], the round of the last vote or timeout.
    round: u64,
    pub validators: Vec<Validator>,
    /// The tips that the blocks of past rounds commit, if [`Ordering::reduce_history`] has replaced those.
    pub committed_tips: BTreeSet<BatchIndex>,
    /// The highest round that a peer had reached when the disk was lost.
    pub loss_round: Option<u64>,
    backup: Option<ModelRecord>,
    is_in_next_epoch: bool,
    /// Whether it has started the next epoch with an empty record: before its disk loss, and after.
    pub has_crossed: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Vote(BlockIndex),
    /// Vote for the first block while the second is the highest certified one.
    PipelinedVote(BlockIndex, BlockIndex),
    Observe(BlockIndex),
    /// Time out after this certified block, or after this timed-out round, as with this pipeline depth.
    TimeOutAfterBlock(BlockIndex, u64),
    TimeOutAfterRound(u64, u64),
    TakeBackup,
    /// The reports come at once, which is the worst case, since certificates only rise.
    LoseDisk,
    Rejoin(BlockIndex),
    CrossSeal,
}

impl Ordering {
    pub fn new(variant: Variant, tips: Tips, validator_count: u16, round_count: u64) -> Self {
        Self::with_pipeline_depth(variant, tips, validator_count, round_count, 0)
    }

    /// Unless `pipeline_depth` is 0, the tips must be those of a tree.
    pub fn with_pipeline_depth(
        variant: Variant,
        tips: Tips,
        validator_count: u16,
        round_count: u64,
        pipeline_depth: u64,
    ) -> Self {
        assert!(pipeline_depth == 0 || matches!(tips, Tips::Tree(_)));
        let committee = create_committee(0, validator_count, Arc::default());
        let rules_committee = match variant {
            Variant::RejoinAsIfUnanimous => create_committee(0, 3, Arc::default()),
            _ => committee.clone(),
        };
        let create_timeout = |(round, high_round)| {
            let statement = TimeoutStatement { round: Round(round), high_round: Round(high_round) };
            let Certificate { signers, signature, .. } = certify_by_all(&committee, statement);
            let groups = vec![(statement.high_round, signers)];
            let certificate = TimeoutCertificate { round: statement.round, groups, signature };
            ((round, high_round), certificate.verify(&committee).unwrap())
        };
        let rounds = (1..=round_count).flat_map(|round| (0..round).map(move |high| (round, high)));
        let scheme = Arc::new(MockSignatureScheme::new(validator_count, Arc::default()));
        let start = FinalityCertificate::genesis(&committee);
        Self {
            variant,
            tips,
            disk_fault: DiskFault::Loss,
            faulty_count: committee.max_faulty(),
            may_equivocate: true,
            pipeline_depth,
            timeout_leads: 0..pipeline_depth + 1,
            ends_at_disk_loss: false,
            records_logs: false,
            is_in_round_order: false,
            tree: BlockTree::new(&committee, variant, tips, round_count, pipeline_depth > 0),
            round_count,
            rules_committee,
            next_committee: committee.create_successor(
                start,
                &Seal::default(),
                committee.validators(),
                scheme,
            ),
            timeouts: rounds.map(create_timeout).collect(),
            committee,
        }
    }

    pub fn with_disk_fault(self, disk_fault: DiskFault) -> Self {
        Self { disk_fault, ..self }
    }

    /// A round has at most one certified block, and a vote for another only restricts its voter. So
    /// leaders that do not equivocate reach the same commits, in far fewer states.
    pub fn without_equivocation(self) -> Self {
        Self { may_equivocate: false, ..self }
    }

    /// An intact instance votes and times out in order of rounds, and needs no certificate of a later
    /// round for that. So sorting an execution by rounds gives the same signatures, and a state can
    /// forget the details of past rounds. That does not hold for a disk loss.
    pub fn in_round_order(self) -> Self {
        assert!(matches!(self.disk_fault, DiskFault::None | DiskFault::Twin));
        Self { is_in_round_order: true, ..self }
    }

    /// The lowest value that the honest signers of one certificate can all stay at or below.
    /// `get_value` returns `None` for a validator that has not signed.
    pub fn find_certificate<T: Ord>(
        &self,
        state: &State,
        get_value: impl Fn(&Validator) -> Option<T>,
    ) -> Option<T> {
        let (instances, others) = state.validators.split_at(self.count_instances());
        let first = instances.iter().filter_map(&get_value).min();
        let mut values: Vec<_> = others.iter().filter_map(&get_value).chain(first).collect();
        values.sort();
        let quorum = self.committee.quorum() - usize::from(self.variant == Variant::SmallQuorum);
        values.into_iter().nth(quorum - self.faulty_count - 1)
    }

    pub fn list_certified(&self, state: &State) -> BTreeSet<BlockIndex> {
        let is_certified = |block: &&BlockIndex| {
            self.find_certificate(state, |validator| validator.votes.contains(block).then_some(()))
                .is_some()
        };
        let voted = state.validators.iter().flat_map(|validator| &validator.votes);
        voted.filter(is_certified).copied().chain([0]).collect()
    }

    /// `None` only for a pipelined block, or one that has no vote.
    pub fn find_certified_parent(&self, state: &State, block: BlockIndex) -> Option<BlockIndex> {
        let block = self.tree.get_block(block);
        if self.pipeline_depth == 0 {
            return Some(block.parents[0]);
        }
        self.list_certified(state).into_iter().find(|parent| block.parents.contains(parent))
    }

    /// The number of instances of the first validator.
    fn count_instances(&self) -> usize {
        1 + usize::from(self.disk_fault == DiskFault::Twin)
    }

    /// The certificate with the lowest reports, which permits the most.
    fn find_timeout(&self, state: &State, round: u64) -> Option<&Verified<TimeoutCertificate>> {
        let high_round =
            self.find_certificate(state, |validator| validator.timeouts.get(&round).copied())?;
        Some(&self.timeouts[&(round, high_round)])
    }

    /// The validator has sent the early votes of its lock, so the record needs none. The rules then
    /// read only the round of the highest certificate, and any block of that round will do. A vote
    /// reads more, so its action names the block.
    fn load_record(&self, record: ModelRecord) -> SafetyRecord {
        let high_timeout = self.timeouts.get(&(record.timeout_round, 0));
        SafetyRecord {
            last_voted_round: Round(record.last_voted_round),
            last_voted_tip: record.last_voted_tip,
            last_timeout_round: Round(record.last_timeout_round),
            high_certificate: Some(
                (*self.tree.get_any_block(record.high_round).certificate).clone(),
            ),
            high_timeout: high_timeout.map(|certificate| (**certificate).clone()),
            is_recovering: record.rejoin_round.is_some(),
            may_have_lost_later_epoch: record.may_have_lost_later_epoch,
            ..SafetyRecord::default()
        }
    }

    fn create_rules(&self, record: Option<SafetyRecord>) -> SafetyRules {
        create_rules(&self.rules_committee, self.pipeline_depth, record)
    }

    /// The rules after they have observed the certificate of `block`.
    fn load_rules(&self, record: ModelRecord, block: BlockIndex, depth: u64) -> SafetyRules {
        let (mut stored, block) = (self.load_record(record), self.tree.get_block(block));
        if block.round == record.high_round {
            stored.high_certificate = Some((*block.certificate).clone());
        }
        let mut rules = create_rules(&self.rules_committee, depth, Some(stored));
        rules.observe_quorum(block.certificate.clone());
        rules
    }

    fn save_rules(&self, rules: &SafetyRules, rejoin_round: Option<u64>) -> ModelRecord {
        let (record, high_round) = (rules.record(), rules.high_certificate().statement.round.0);
        // A round up to that of the highest certificate has no effect on any rule.
        let normalize = |Round(round)| if round > high_round { round } else { 0 };
        // A timeout also excludes the locks of late certificates.
        let is_timeout_stored = self.variant != Variant::TimeoutNotStored
            && record.last_timeout_round.0 + 2 * self.pipeline_depth > high_round;
        ModelRecord {
            last_voted_round: record.last_voted_round.0,
            last_voted_tip: record.last_voted_tip,
            last_timeout_round: if is_timeout_stored { record.last_timeout_round.0 } else { 0 },
            high_round,
            timeout_round: normalize(rules.get_timeout_round()),
            may_have_lost_later_epoch: record.may_have_lost_later_epoch
                && self.variant != Variant::CrossAfterRejoin,
            rejoin_round: rejoin_round.filter(|_| record.is_recovering),
        }
    }

    fn lose_disk(&self, state: &mut State) -> SafetyRules {
        let stored = state.backup.map(|backup| self.load_record(backup));
        let mut rules = self.create_rules(stored.clone());
        if stored.is_some() {
            rules.start_recovery();
        }
        for Validator { record, .. } in &state.validators[1..] {
            rules.observe_quorum(self.tree.get_any_block(record.high_round).certificate.clone());
            let timeout = self.timeouts.get(&(record.timeout_round, 0)).cloned();
            timeout.into_iter().for_each(|timeout| rules.observe_timeout(timeout));
        }
        // Only the search for a double vote reads the round, and only without a fault budget.
        state.loss_round =
            Some(if self.committee.max_faulty() == 0 { rules.get_round().0 } else { u64::MAX });
        (state.backup, state.is_in_next_epoch) = (None, false);
        if self.variant == Variant::RejoinAtOnce {
            return self.create_rules(Some(stored.unwrap_or_default()));
        }
        let shortfall = match self.variant {
            Variant::RejoinEarly => 1,
            Variant::RejoinAsIfSerial => 2 * self.pipeline_depth,
            _ => 0,
        };
        state.validators[0].record.rejoin_round = Some(rules.get_rejoin_round().0 - shortfall);
        rules
    }

    /// A copy of `state` in which a validator may sign in `round`.
    fn enter_round(&self, state: &State, round: u64) -> Option<State> {
        let mut state = (round >= state.round).then(|| state.clone())?;
        if self.is_in_round_order && std::mem::replace(&mut state.round, round) < round {
            let mut certified =
                BTreeSet::from_iter(self.list_certified(&state).into_iter().skip(1));
            if self.pipeline_depth > 0 {
                certified = self.reduce_history(&mut state, certified)?;
            }
            for Validator { record, votes, timeouts, .. } in &mut state.validators {
                if record.last_voted_tip.is_none() || record.last_voted_round + 1 < round {
                    (record.last_voted_round, record.last_voted_tip) = (0, None);
                }
                (record.timeout_round, *votes) = (0, certified.clone());
                timeouts
                    .retain(|&timeout_round, _| timeout_round + 1 + self.pipeline_depth >= round);
            }
        }
        Some(state)
    }

    /// Ends a pipelined round. `None` if it has a signature that only restricts its signer: a timeout
    /// that no certificate needs, or a vote that neither a certificate nor a later vote needs.
    /// Otherwise returns one block for each round and tip of `certified`: no rule reads more of them.
    fn reduce_history(
        &self,
        state: &mut State,
        certified: BTreeSet<BlockIndex>,
    ) -> Option<BTreeSet<BlockIndex>> {
        let count_timeouts = |round| {
            state.validators.iter().filter(|other| other.timeouts.contains_key(round)).count()
        };
        let mut rounds = state.validators.iter().flat_map(|validator| validator.timeouts.keys());
        if rounds.any(|round| count_timeouts(round) + self.faulty_count != self.committee.quorum())
            || state.validators.iter().any(|validator| validator.owes_vote)
        {
            return None;
        }
        state.committed_tips = self.list_committed_tips(state);
        let replace_block = |&index: &BlockIndex| {
            let ModelBlock { round, tip, .. } = *self.tree.get_block(index);
            let is_equivalent = |block: &ModelBlock| block.tip == tip && block.is_pipelined();
            self.tree
                .get_blocks(round)
                .find(|&other| is_equivalent(self.tree.get_block(other)))
                .unwrap()
        };
        for validator in &mut state.validators {
            validator.owes_vote = !validator.votes.is_subset(&certified);
            validator.locks = validator.locks.iter().map(replace_block).collect();
        }
        Some(certified.iter().map(replace_block).collect())
    }

    /// Whether the validator `index` only ever votes and times out.
    fn is_interchangeable(&self, index: usize) -> bool {
        index >= self.count_instances()
            || self.disk_fault == DiskFault::None && !self.tree.batches.has_seal()
    }

    fn list_votes(&self, state: &State, certified: &BTreeSet<BlockIndex>) -> Vec<Action> {
        let voted =
            BTreeSet::from_iter(state.validators.iter().flat_map(|validator| &validator.votes));
        let is_proposed = |index: &BlockIndex| {
            let block = self.tree.get_block(*index);
            let is_first =
                || voted.iter().all(|&&other| self.tree.get_block(other).round != block.round);
            // The second of two interchangeable blocks is proposed only once the first has a vote.
            block.equivalent.is_none_or(|first| voted.contains(&first))
                && (self.may_equivocate || voted.contains(index) || is_first())
        };
        let is_pipelined = |index: &BlockIndex| self.tree.get_block(*index).is_pipelined();
        let children = certified.iter().flat_map(|&block| &self.tree.get_block(block).children);
        let serial = children.copied().filter(|index| !is_pipelined(index) && is_proposed(index));
        let mut actions: Vec<_> = serial.map(Action::Vote).collect();
        for &high in certified.iter().filter(|_| self.pipeline_depth > 0) {
            // The last of these rounds is beyond the limit of S8, which the rules have to enforce.
            let rounds =
                (1..=self.pipeline_depth + 2).map(|lead| self.tree.get_block(high).round + lead);
            let blocks = rounds.flat_map(|round| self.tree.get_blocks(round));
            let blocks = blocks.filter(|index| is_pipelined(index) && is_proposed(index));
            actions.extend(blocks.map(|block| Action::PipelinedVote(block, high)));
        }
        actions
    }
}

impl Model for Ordering {
    type State = State;
    /// With the index of the validator.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let count = self.committee.size() - self.faulty_count + self.count_instances() - 1;
        vec![State { validators: vec![Validator::default(); count], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        if self.ends_at_disk_loss && state.loss_round.is_some() {
            return;
        }
        let certified = self.list_certified(state);
        let leads = || self.timeout_leads.clone();
        let observations = certified.iter().flat_map(|&block| {
            let timeouts = leads().map(move |lead| Action::TimeOutAfterBlock(block, lead));
            std::iter::once(Action::Observe(block)).chain(timeouts)
        });
        let timeouts = (1..self.round_count)
            .flat_map(|round| leads().map(move |lead| Action::TimeOutAfterRound(round, lead)));
        let votes = self.list_votes(state, &certified).into_iter();
        for action in votes.chain(observations).chain(timeouts) {
            let indexes = usize::from(state.is_in_next_epoch)..state.validators.len();
            // A vote for a certified block only restricts its voter, unless a pipelined one may follow.
            let is_surplus = self.pipeline_depth == 0
                && matches!(action, Action::Vote(block) if certified.contains(&block));
            let indexes = indexes.filter(|&index| !is_surplus || !self.is_interchangeable(index));
            actions.extend(indexes.map(|index| (index, action)));
        }
        match (self.disk_fault, state.backup, state.loss_round) {
            (DiskFault::Rollback, None, None) => actions.push((0, Action::TakeBackup)),
            (DiskFault::Loss | DiskFault::Rollback, _, None) => actions.push((0, Action::LoseDisk)),
            _ => {}
        }
        if !state.is_in_next_epoch && state.validators[0].record.rejoin_round.is_some() {
            actions.extend(certified.iter().map(|&block| (0, Action::Rejoin(block))));
        }
        if !state.is_in_next_epoch && self.has_final_seal(state) {
            actions.push((0, Action::CrossSeal));
        }
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut record = previous.validators[index].record;
        let get_round = |block| self.tree.get_block(block).round;
        let observed = match action {
            Action::Vote(block) | Action::PipelinedVote(block, _)
                if get_round(block) < previous.round =>
            {
                return None;
            }
            Action::Vote(block) => self.find_certified_parent(previous, block)?,
            Action::PipelinedVote(block, high) => {
                if self.variant == Variant::PipelineAfterAnyVote {
                    let parent_tip = self.tree.get_block(block).certificate.statement.parent_tip;
                    record.last_voted_tip = record.last_voted_tip.and(Some(parent_tip));
                }
                // A higher certificate than the vote needs only restricts its voter.
                let is_needed = get_round(high) + 1 == get_round(block)
                    || record.high_round + self.pipeline_depth + 1 < get_round(block);
                let is_usable = get_round(high) > record.high_round && is_needed;
                (is_usable || get_round(high) == record.high_round).then_some(high)?
            }
            Action::Observe(block)
                if self.pipeline_depth == 0 && get_round(block) <= record.high_round =>
            {
                return None;
            }
            Action::Observe(block)
            | Action::TimeOutAfterBlock(block, _)
            | Action::Rejoin(block) => block,
            _ => 0,
        };
        let depth = match action {
            Action::TimeOutAfterBlock(_, lead) | Action::TimeOutAfterRound(_, lead) => lead,
            _ => self.pipeline_depth,
        };
        let mut rules = self.load_rules(record, observed, depth);
        let time_out = |rules: &mut SafetyRules| {
            let TimeoutStatement { round, high_round } = rules.sign_timeout().ok()?.value.statement;
            let mut state =
                (round.0 < self.round_count).then(|| self.enter_round(previous, round.0))??;
            let reported = state.validators[index].timeouts.entry(round.0).or_insert(u64::MAX);
            *reported = high_round.0.min(*reported);
            Some(state)
        };
        let mut state = match action {
            Action::Vote(block_index) | Action::PipelinedVote(block_index, _) => {
                let block = self.tree.get_block(block_index);
                let parent = if block.is_pipelined() { block.parents[0] } else { observed };
                let timeout = self.find_timeout(previous, block.round - 1);
                let timeout = timeout.filter(|_| get_round(parent) + 1 < block.round);
                timeout.into_iter().for_each(|timeout| rules.observe_timeout(timeout.clone()));
                let proposal =
                    self.tree.create_proposal(block.round, parent, block.tip, block.is_pipelined());
                let _vote = rules.sign_vote(&proposal, timeout).ok()?;
                let mut state = self.enter_round(previous, block.round)?;
                state.validators[index].votes.insert(block_index);
                state.validators[index].owes_vote &= !block.is_pipelined();
                state
            }
            Action::Observe(_) => previous.clone(),
            Action::TimeOutAfterBlock(..) => time_out(&mut rules)?,
            Action::TimeOutAfterRound(round, _) => {
                rules.observe_timeout(self.find_timeout(previous, round)?.clone());
                time_out(&mut rules)?
            }
            Action::TakeBackup => State { backup: Some(record), ..previous.clone() },
            Action::LoseDisk => {
                let mut state = previous.clone();
                rules = self.lose_disk(&mut state);
                state
            }
            Action::Rejoin(_) => {
                rules.try_finish_recovery(Round(record.rejoin_round?)).then(|| previous.clone())?
            }
            Action::CrossSeal => {
                let next_rules = create_rules(
                    &self.next_committee,
                    self.pipeline_depth,
                    Some(rules.record().clone()),
                );
                let mut state = State { is_in_next_epoch: true, ..previous.clone() };
                state.has_crossed[usize::from(state.loss_round.is_some())] =
                    !next_rules.record().is_recovering;
                state
            }
        };
        let mut may_vote_early = !self.tree.get_block(observed).early_batches.is_empty()
            && rules.iterate_locks().any(|lock| lock.round.0 == get_round(observed));
        if may_vote_early && self.records_logs {
            let high_round = rules.high_certificate().statement.round.0;
            let mut certified = self.list_certified(previous).into_iter();
            let high = certified.find(|&block| get_round(block) == high_round)?;
            let [lock_tip, high_tip] = [observed, high].map(|block| self.tree.get_block(block).tip);
            may_vote_early = self.tree.batches.is_ancestor(lock_tip, high_tip);
            state.validators[index].stored_certificates.extend(may_vote_early.then_some(high));
        }
        let validator = &mut state.validators[index];
        if may_vote_early {
            validator.locks.insert(observed);
        } else if matches!(action, Action::Observe(_)) && self.is_interchangeable(index) {
            // A certificate that permits no early vote only restricts its holder.
            return None;
        }
        if !matches!((self.variant, action), (Variant::LockNotStored, Action::Observe(_))) {
            validator.record = self.save_rules(&rules, validator.record.rejoin_round);
        }
        let first_index = if self.is_interchangeable(0) { 0 } else { self.count_instances() };
        state.validators[first_index..].sort();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        self.list_properties()
    }
}

pub fn create_rules(
    committee: &Committee,
    pipeline_depth: u64,
    record: Option<SafetyRecord>,
) -> SafetyRules {
    let signer = MockSigner { index: ValidatorIndex(0), meter: Arc::default() };
    SafetyRules::new(committee, pipeline_depth, Arc::new(signer), record)
}
