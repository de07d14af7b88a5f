//! The only module that signs ordering votes, timeouts and proposals.
//!
//! 1. Vote only in a round above every round with an earlier vote or timeout.
//! 2. Vote only for a block whose parent is certified and from the previous round, or, given a timeout
//!    certificate of the previous round, is at least as high as every block reported in it.
//! 3. A timeout reports the highest certified block known, and voting raises that to the parent.
//! 4. Propose at most once per round.
//! 5. After losing the record, sign nothing up to two rounds past the highest certified round that
//!    a quorum reports, and nothing at all before holding a quorum certificate of that round.
//! 6. A block is committed once its child of the very next round is certified.
//! 7. With 2 or 3 validators, rule 5 would wait for a certificate that needs this validator's own
//!    vote. There, every intact validator is in every quorum and alone prevents a fork. So once all
//!    the others have reported, only skip the vote of the current round, the last that they voted in.

use std::sync::Arc;

use silverbrook_types::limits::MAX_ROUNDS_AHEAD;
use silverbrook_types::{
    Block, BlockStatement, Committee, GenesisRoot, Proposal, QuorumCertificate, Round,
    SafetyRecord, Signable, Signed, Term, TermCertificate, TimeoutCertificate, TimeoutStatement,
    ValidatorIndex, ValidatorSigner, Verified, Vote,
};

#[derive(Clone)]
pub struct SafetyRules {
    record: SafetyRecord,
    genesis_certificate: QuorumCertificate,
    genesis_root: GenesisRoot,
    /// Whether every certificate needs every validator.
    is_quorum_unanimous: bool,
    signer: Arc<dyn ValidatorSigner>,
}

/// A signed value that may leave the validator only after `record` is durable.
#[must_use]
pub struct Guarded<T> {
    pub record: SafetyRecord,
    pub value: T,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SafetyError {
    #[error("the validator is recovering")]
    Recovering,
    #[error("round {0} is not above the last signed round")]
    AlreadySigned(Round),
    #[error("the block of round {0} does not safely extend its parent")]
    UnsafeExtension(Round),
}

/// Rule 6: the round of the block that a certificate for `statement` commits.
pub fn find_committed_round(statement: &BlockStatement) -> Option<Round> {
    (statement.parent_round.next() == statement.round).then_some(statement.parent_round)
}

impl SafetyRules {
    /// Without a `record`, the rules start in recovery.
    pub fn new(
        committee: &Committee,
        signer: Arc<dyn ValidatorSigner>,
        record: Option<SafetyRecord>,
    ) -> Self {
        Self {
            record: record.unwrap_or(SafetyRecord { is_recovering: true, ..Default::default() }),
            genesis_certificate: QuorumCertificate::genesis(committee).into_inner(),
            genesis_root: committee.genesis_root(),
            is_quorum_unanimous: committee.max_faulty() == 0,
            signer,
        }
    }

    pub fn record(&self) -> &SafetyRecord {
        &self.record
    }

    pub fn high_certificate(&self) -> &QuorumCertificate {
        self.record.high_certificate.as_ref().unwrap_or(&self.genesis_certificate)
    }

    pub fn get_timeout_round(&self) -> Round {
        self.record.high_timeout.as_ref().map_or(Round(0), |timeout| timeout.round)
    }

    /// The round after the highest certified one.
    pub fn get_round(&self) -> Round {
        self.high_certificate().statement.round.max(self.get_timeout_round()).next()
    }

    pub fn get_term(&self) -> Term {
        let certificate = self.record.term_certificate.as_ref();
        certificate.map_or(Term(0), |certificate| certificate.statement.term.next())
    }

    pub fn observe_quorum(&mut self, certificate: Verified<QuorumCertificate>) {
        if certificate.statement.round > self.high_certificate().statement.round {
            self.record.high_certificate = Some(certificate.into_inner());
        }
    }

    pub fn observe_timeout(&mut self, certificate: Verified<TimeoutCertificate>) {
        if certificate.round > self.get_timeout_round() {
            self.record.high_timeout = Some(certificate.into_inner());
        }
    }

    pub fn observe_term(&mut self, certificate: Verified<TermCertificate>) {
        if certificate.statement.term >= self.get_term() {
            self.record.term_certificate = Some(certificate.into_inner());
        }
    }

    /// Rules 1 and 2, without signing.
    pub fn check_vote(
        &self,
        block: &Block,
        timeout: Option<&Verified<TimeoutCertificate>>,
    ) -> Result<(), SafetyError> {
        self.check_round(block.round, self.record.last_voted_round)?;
        let parent_round = block.parent.round;
        let follows_parent =
            parent_round.next() == block.round && block.parent == self.high_certificate().statement;
        let follows_timeout = timeout.is_some_and(|timeout| {
            timeout.round.next() == block.round
                && (timeout.get_high_round()..block.round).contains(&parent_round)
        });
        // Rule 3: with a timeout, the caller has verified the parent's certificate and observed it.
        let is_parent_observed = parent_round <= self.high_certificate().statement.round;
        if (follows_parent || follows_timeout) && is_parent_observed {
            Ok(())
        } else {
            Err(SafetyError::UnsafeExtension(block.round))
        }
    }

    pub fn sign_vote(
        &mut self,
        block: &Block,
        timeout: Option<&Verified<TimeoutCertificate>>,
    ) -> Result<Guarded<Vote<BlockStatement>>, SafetyError> {
        self.check_vote(block, timeout)?;
        self.record.last_voted_round = block.round;
        Ok(self.sign_statement(block.compute_statement()))
    }

    /// Signs a timeout of the current round. Repeating it is safe.
    pub fn sign_timeout(&mut self) -> Result<Guarded<Vote<TimeoutStatement>>, SafetyError> {
        let round = self.get_round();
        self.check_round(round, self.record.last_voted_round.previous())?;
        self.record.last_voted_round = round;
        let high_round = self.high_certificate().statement.round;
        Ok(self.sign_statement(TimeoutStatement { round, high_round }))
    }

    pub fn sign_proposal(
        &mut self,
        block: Block,
        own_index: ValidatorIndex,
    ) -> Result<Guarded<Proposal>, SafetyError> {
        self.check_round(block.round, self.record.last_proposed_round)?;
        self.record.last_proposed_round = block.round;
        let value = Signed::new(block, self.genesis_root, own_index, &*self.signer);
        Ok(Guarded { record: self.record.clone(), value })
    }

    /// Stops all signing, because the record is provably stale.
    pub fn start_recovery(&mut self) {
        self.record.is_recovering = true;
    }

    /// Rule 5: the last round in which this validator may have signed before it lost its record.
    /// Valid once the certificates of a quorum of other, intact validators have been observed.
    pub fn get_rejoin_round(&self) -> Round {
        self.get_round().next()
    }

    /// Rules 5 and 7. Returns whether recovery has ended.
    pub fn try_finish_recovery(&mut self, rejoin_round: Round) -> bool {
        let skipped_round = if self.high_certificate().statement.round >= rejoin_round {
            rejoin_round
        } else if self.is_quorum_unanimous {
            self.get_round()
        } else {
            return false;
        };
        self.record.last_voted_round = self.record.last_voted_round.max(skipped_round);
        self.skip_proposals(rejoin_round);
        self.record.is_recovering = false;
        true
    }

    /// Rule 4 after a lost or possibly stale record: as a leader, this validator may have proposed ahead of `rejoin_round`.
    pub(crate) fn skip_proposals(&mut self, rejoin_round: Round) {
        let last_round = rejoin_round + MAX_ROUNDS_AHEAD;
        self.record.last_proposed_round = self.record.last_proposed_round.max(last_round);
    }

    fn check_round(&self, round: Round, last_signed_round: Round) -> Result<(), SafetyError> {
        if self.record.is_recovering {
            Err(SafetyError::Recovering)
        } else if round <= last_signed_round {
            Err(SafetyError::AlreadySigned(round))
        } else {
            Ok(())
        }
    }

    fn sign_statement<T: Signable>(&self, statement: T) -> Guarded<Vote<T>> {
        let signature = self.signer.sign_vote(statement.get_signing_digest(self.genesis_root));
        Guarded { record: self.record.clone(), value: Vote { statement, signature } }
    }
}
