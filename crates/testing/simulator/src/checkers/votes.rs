//! Everything that honest validators have signed and sent, across restarts and disk losses.

use std::collections::BTreeMap;

use silverbrook_types::{
    BatchId, Block, BlockStatement, Epoch, FinalityHeader, Height, Round, SignerSet, Term,
    TimeoutStatement, ValidatorIndex, compute_quorum,
};

use crate::{Property, Violation};

pub struct VoteLog {
    signers: Vec<SignerLog>,
    certified: BTreeMap<(Epoch, Round), BlockStatement>,
    /// The header of each batch, with its signers.
    headers: BTreeMap<BatchId, (FinalityHeader, SignerSet)>,
    /// The batches for which `f` more votes would complete a finality certificate.
    certifiable: BTreeMap<Height, BatchId>,
}

#[derive(Clone, Default)]
struct EpochLog {
    votes: BTreeMap<Round, BlockStatement>,
    proposals: BTreeMap<(Round, Term), Block>,
    timeout_round: Round,
    /// The highest certified parent of a block with this validator's vote.
    locked_round: Round,
}

#[derive(Clone, Default)]
struct SignerLog {
    epochs: BTreeMap<Epoch, EpochLog>,
    has_lost_disk: bool,
    /// The disk was rolled back, and the validator has not detected that yet.
    is_stale: bool,
    has_equivocated: bool,
}

impl VoteLog {
    pub fn new(validator_count: usize) -> Self {
        let signers = vec![SignerLog::default(); validator_count];
        let (certified, headers, certifiable) = Default::default();
        Self { signers, certified, headers, certifiable }
    }

    pub fn record_disk_loss(&mut self, validator: ValidatorIndex, is_rollback: bool) {
        let log = &mut self.signers[validator.as_usize()];
        (log.has_lost_disk, log.is_stale) = (true, is_rollback);
    }

    /// A restart voids the votes for the heights above `height`.
    pub fn discard_above(&mut self, height: Height) {
        self.certifiable.split_off(&height.next());
    }

    pub fn is_stale(&self, validator: ValidatorIndex) -> bool {
        self.signers[validator.as_usize()].is_stale
    }

    pub fn check_recovery(&mut self, validator: ValidatorIndex) -> Result<(), Violation> {
        let log = &mut self.signers[validator.as_usize()];
        log.is_stale = false;
        let describe = || format!("validator {validator} recovers with an intact disk");
        Property::NoFalseBlame.require(log.has_lost_disk, describe)
    }

    /// Whether `validator` sent two blocks for one round. Only a rollback that no peer witnessed
    /// excuses that, and it counts as a Byzantine fault.
    pub fn has_equivocated(&self, validator: ValidatorIndex) -> bool {
        self.signers[validator.as_usize()].has_equivocated
    }

    pub fn check_vote(
        &mut self,
        epoch: Epoch,
        voter: ValidatorIndex,
        vote: BlockStatement,
    ) -> Result<(), Violation> {
        let log = &mut self.signers[voter.as_usize()];
        let signed = log.epochs.entry(epoch).or_default();
        let is_consistent = match signed.votes.insert(vote.round, vote) {
            Some(earlier) => earlier == vote,
            None => vote.round > signed.timeout_round,
        };
        if !vote.is_pipelined() {
            signed.locked_round = signed.locked_round.max(vote.parent_round);
        }
        let describe = || format!("validator {voter} contradicts itself with {vote:?}");
        Property::NoDoubleVote.require(is_consistent || log.is_stale, describe)
    }

    pub fn check_timeout(
        &mut self,
        epoch: Epoch,
        voter: ValidatorIndex,
        timeout: TimeoutStatement,
    ) -> Result<(), Violation> {
        let log = &mut self.signers[voter.as_usize()];
        let signed = log.epochs.entry(epoch).or_default();
        signed.timeout_round = signed.timeout_round.max(timeout.round);
        let locked_round = signed.locked_round;
        let describe = || format!("validator {voter} forgot round {locked_round} in {timeout:?}");
        Property::NoDoubleVote.require(timeout.high_round >= locked_round || log.is_stale, describe)
    }

    pub fn check_proposal(
        &mut self,
        epoch: Epoch,
        leader: ValidatorIndex,
        block: Block,
    ) -> Result<(), Violation> {
        let log = &mut self.signers[leader.as_usize()];
        let signed = log.epochs.entry(epoch).or_default();
        let first = *signed.proposals.entry((block.round, block.term)).or_insert(block);
        let describe = || format!("validator {leader} proposed twice in round {}", block.round);
        log.has_equivocated |= first != block;
        let mut of_round =
            signed.proposals.range((block.round, Term(0))..(block.round.next(), Term(0)));
        let is_unique = of_round.all(|(_, other)| *other == block);
        Property::NoDoubleVote.require(is_unique || log.is_stale, describe)
    }

    pub fn check_certified(
        &mut self,
        epoch: Epoch,
        block: BlockStatement,
    ) -> Result<(), Violation> {
        let first = *self.certified.entry((epoch, block.round)).or_insert(block);
        let describe = || format!("two blocks of round {} are certified", block.round);
        Property::Agreement.require(first == block, describe)
    }

    /// All signers agree on the header of a batch. Too few sign that of a batch that loses its height.
    pub fn check_header(
        &mut self,
        voter: ValidatorIndex,
        header: FinalityHeader,
        validator_count: usize,
    ) -> Result<(), Violation> {
        let (first, signers) =
            self.headers.entry(header.batch_id).or_insert((header, SignerSet::default()));
        Property::ProvedState
            .require(*first == header, || format!("votes for {first:?} and {header:?}"))?;
        signers.insert(voter);
        let quorum = compute_quorum(validator_count);
        if signers.count_signers() + (validator_count - quorum) < quorum {
            return Ok(());
        }
        let first_id = *self.certifiable.entry(header.height).or_insert(header.batch_id);
        let describe = || format!("two batches of height {} can be finalized", header.height);
        Property::Agreement.require(first_id == header.batch_id, describe)
    }
}
