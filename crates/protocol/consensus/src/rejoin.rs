//! Start-up: hear from a quorum before signing, and recover from a lost or stale safety record.

use std::sync::Arc;

use rand::{Rng, RngExt};
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::{
    Committee, Height, QuorumCertificate, Round, SignerSet, Term, Throttle, Time, ValidatorIndex,
    VerificationError, Verified,
};

use crate::{Consensus, ConsensusMessage, RecordState, RejoinReport};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Waiting for the reports of a quorum.
    Booting,
    /// The safety record was lost or stale. The validator counts as faulty until it has rejoined.
    Recovering,
    Active,
}

pub struct Rejoin {
    /// Ties reports to this start, so that old ones cannot be replayed.
    nonce: u64,
    reporters: SignerSet,
    intact_reporters: SignerSet,
    /// Those of them whose record is from before a restart of the ledger.
    continuous_reporters: SignerSet,
    rejoin_round: Option<Round>,
    round_request: Throttle,
    /// Whether a height of this epoch is known to be finalized.
    has_finalized_height: bool,
    /// The first term that this validator may lead. Known once a quorum has reported.
    first_own_term: Option<Term>,
    /// For each validator, the newest certificate that carries its vote.
    witnesses: Vec<Option<Arc<QuorumCertificate>>>,
}

impl Rejoin {
    pub fn new(committee: &Committee, rng: &mut impl Rng) -> Self {
        Self {
            nonce: rng.random(),
            reporters: SignerSet::default(),
            intact_reporters: SignerSet::default(),
            continuous_reporters: SignerSet::default(),
            rejoin_round: None,
            round_request: Throttle::default(),
            has_finalized_height: false,
            first_own_term: None,
            witnesses: vec![None; committee.index_count()],
        }
    }

    pub fn skip_reports(&mut self, committee: &Committee) {
        (self.reporters, self.first_own_term) = (committee.validators().collect(), Some(Term(0)));
    }

    pub fn record_witness(&mut self, certificate: &Verified<QuorumCertificate>) {
        let shared = Arc::new((**certificate).clone());
        for (index, witness) in self.witnesses.iter_mut().enumerate() {
            if shared.signers.contains(ValidatorIndex(index as u16))
                && witness.as_ref().is_none_or(|old| old.statement.round < shared.statement.round)
            {
                *witness = Some(shared.clone());
            }
        }
    }
}

impl Consensus {
    pub fn get_phase(&self) -> Phase {
        if self.safety.record().is_recovering {
            Phase::Recovering
        } else if self.needs_reports() {
            Phase::Booting
        } else {
            Phase::Active
        }
    }

    /// Rule L5: a validator does not lead the term in which it starts. Its record may be from a backup
    /// that no certificate exposes, and it has forgotten which heights it has broadcast.
    pub fn may_lead(&self) -> bool {
        self.get_phase() == Phase::Active
            && self.rejoin.first_own_term.is_some_and(|term| term <= self.get_term())
    }

    /// Whether fewer than a quorum have reported. A recovering validator counts neither itself nor
    /// other recovering validators, and needs all the others if a quorum is the whole committee.
    /// After a restart of the ledger, a quorum may not suffice.
    pub fn needs_reports(&self) -> bool {
        let (quorum, peer_count) = (self.committee.quorum(), self.committee.size() - 1);
        match self.safety.record().is_recovering {
            true => self.rejoin.intact_reporters.count_signers() < quorum.min(peer_count).max(1),
            // In a quorum with records, each that had lost its own has confirmed the restart.
            false if self.is_at_restart() => {
                !self.is_restart_confirmed() && !self.has_reports_for_reads()
            }
            false => !self.has_quorum_reported(),
        }
    }

    /// Whether a recovering validator lacks only one report. It then knows as much of the ledger as an
    /// intact validator that has been down, which suffices for reads but not for votes.
    pub fn has_reports_for_reads(&self) -> bool {
        self.rejoin.intact_reporters.count_signers() + 1 >= self.committee.quorum()
    }

    /// Like [`Self::needs_reports`], but after a restart of the ledger also until a quorum has voting
    /// records. Rule D5: until then another restart can replace it, even if this validator may vote.
    pub fn needs_reports_for_readiness(&self) -> bool {
        self.needs_reports() || self.is_at_restart() && !self.has_reports_for_reads()
    }

    /// Call it before [`Self::handle_report`], with the highest height of a verified certificate.
    pub fn observe_finalized_height(&mut self, height: Height) {
        self.rejoin.has_finalized_height |= height > self.committee.start_header().height;
    }

    fn get_record_state(&self) -> RecordState {
        match (self.record().is_recovering, &self.record().restart_permit) {
            (true, _) => RecordState::Recovering,
            (false, Some(_)) => RecordState::IntactSinceRestart,
            (false, None) => RecordState::Intact,
        }
    }

    fn has_quorum_reported(&self) -> bool {
        self.rejoin.reporters.count_signers() + 1 >= self.committee.quorum()
    }

    /// Whether the epoch begins with a restart of the ledger, and no certificate of it is known.
    fn is_at_restart(&self) -> bool {
        self.committee.follows_binding_restart()
            && self.get_round() == Round(1)
            && !self.rejoin.has_finalized_height
    }

    /// Rule D5. A validator reports only if it holds nothing that the restart discards. So no disk has
    /// a later saved height if every quorum includes a continuous reporter, or if all have reported.
    /// A record from a host's image looks continuous, so a permit also waits for every approver: any of
    /// them may already have voted under the restart.
    fn is_restart_confirmed(&self) -> bool {
        let (record, Rejoin { reporters, continuous_reporters, .. }) =
            (self.record(), &self.rejoin);
        let continuous_count = continuous_reporters.count_signers()
            + usize::from(self.get_record_state() == RecordState::Intact);
        let is_accounted_for = |validator| {
            validator == self.index
                || reporters.contains(validator)
                || (record.restart_permit.as_ref())
                    .is_some_and(|permit| permit.absent_validators.contains(validator))
        };
        let awaits_approver = record.restart_permit.is_some()
            && !self.committee.get_restart_approvers().iter().copied().all(is_accounted_for);
        self.has_quorum_reported()
            && (continuous_count > self.committee.max_faulty() && !awaits_approver
                || self.committee.validators().all(is_accounted_for))
    }

    /// The nonce with which to query `peer`, if its report is still needed.
    pub fn get_query_nonce(&self, peer: ValidatorIndex) -> Option<u64> {
        let is_needed =
            self.needs_reports_for_readiness() && !self.rejoin.intact_reporters.contains(peer);
        is_needed.then_some(self.rejoin.nonce)
    }

    pub fn create_report(&self, peer: ValidatorIndex) -> RejoinReport {
        let witness = self.rejoin.witnesses.get(peer.as_usize()).and_then(Option::as_deref);
        RejoinReport {
            record_state: self.get_record_state(),
            certificates: self.get_certificates(),
            witness: witness.cloned(),
        }
    }

    pub fn handle_report(
        &mut self,
        from: ValidatorIndex,
        nonce: u64,
        report: RejoinReport,
    ) -> Result<(), VerificationError> {
        if nonce != self.rejoin.nonce
            || !self.committee.contains(from)
            || self.rejoin.intact_reporters.contains(from)
        {
            return Ok(());
        }
        if let Some(witness) = report.witness
            && self.is_unrecorded_vote(witness.statement.round, &witness.signers)
        {
            self.observe_quorum(witness.verify(&self.committee)?);
        }
        self.apply_certificates(from, &report.certificates)?;
        // Detecting a stale record starts a new query, for which this report is too old.
        if nonce == self.rejoin.nonce {
            self.rejoin.reporters.insert(from);
            if report.record_state != RecordState::Recovering {
                self.rejoin.intact_reporters.insert(from);
            }
            if report.record_state == RecordState::Intact {
                self.rejoin.continuous_reporters.insert(from);
            }
        }
        self.advance_rejoin();
        Ok(())
    }

    pub(crate) fn advance_rejoin(&mut self) {
        if self.is_at_restart()
            && self.is_restart_confirmed()
            && self.safety.try_use_restart_permit()
        {
            self.store_safety_record();
        }
        if self.needs_reports() {
            return;
        }
        // No leader has proposed before round 1 has timed out.
        let first_own_term = self.get_term() + u64::from(self.get_round() > Round(1));
        self.rejoin.first_own_term.get_or_insert(first_own_term);
        if self.get_phase() == Phase::Recovering {
            let round = *self.rejoin.rejoin_round.get_or_insert(self.safety.get_rejoin_round());
            if self.safety.try_finish_recovery(round) {
                self.store_safety_record();
            }
        }
    }

    /// An idle ledger runs one round for each requested empty batch, which is too few to skip a pipeline.
    pub(crate) fn request_rejoin_round(&mut self, now: Time) {
        if let Some(round) = self.rejoin.rejoin_round
            && self.record().is_recovering
            && self.safety.pipeline_depth() > 0
            && self.rejoin.round_request.try_acquire(now, RETRY_INTERVAL_MS)
        {
            self.send(self.get_leader(0), ConsensusMessage::RoundRequest(round));
        }
    }

    /// Starts recovery if a verified certificate holds a vote that the record has forgotten.
    pub(crate) fn check_own_signature(&mut self, round: Round, signers: &SignerSet) {
        if self.is_unrecorded_vote(round, signers) {
            self.start_recovery();
        }
    }

    pub(crate) fn start_recovery(&mut self) {
        if !self.safety.record().is_recovering {
            self.safety.start_recovery();
            self.store_safety_record();
            let witnesses = std::mem::take(&mut self.rejoin.witnesses);
            self.rejoin = Rejoin { witnesses, ..Rejoin::new(&self.committee, &mut self.rng) };
        }
    }

    fn is_unrecorded_vote(&self, round: Round, signers: &SignerSet) -> bool {
        let record = self.safety.record();
        !record.is_recovering && round > record.last_voted_round && signers.contains(self.index)
    }
}
