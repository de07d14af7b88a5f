//! The certificates that peers send: select the new ones, verify them, and adopt them.
//!
//! `Consensus::handle_message` runs all three steps. A caller that first runs them itself, with
//! `NewCertificates::verify` on a worker thread, leaves it nothing to verify.

use silverbrook_types::{
    Committee, QuorumCertificate, Round, Term, TermCertificate, TimeoutCertificate, ValidatorIndex,
    VerificationError, Verified,
};

use crate::{Certificates, Consensus, ConsensusMessage, MAX_RUNNING_ROUNDS};

/// The certificates in one message.
#[derive(Clone, Copy, Default)]
pub struct CertificateRefs<'a> {
    quorum: Option<&'a QuorumCertificate>,
    timeout: Option<&'a TimeoutCertificate>,
    term: Option<&'a TermCertificate>,
}

/// Unverified certificates that would advance a validator's round or term.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NewCertificates {
    quorum: Option<QuorumCertificate>,
    timeout: Option<TimeoutCertificate>,
    term: Option<TermCertificate>,
}

#[derive(Clone, Debug)]
pub struct VerifiedCertificates {
    quorum: Option<Verified<QuorumCertificate>>,
    timeout: Option<Verified<TimeoutCertificate>>,
    term: Option<Verified<TermCertificate>>,
}

impl<'a> From<&'a Certificates> for CertificateRefs<'a> {
    fn from(Certificates { quorum, timeout, term }: &'a Certificates) -> Self {
        Self { quorum: Some(quorum), timeout: timeout.as_ref(), term: term.as_ref() }
    }
}

impl ConsensusMessage {
    pub fn get_certificates(&self) -> CertificateRefs<'_> {
        let none = CertificateRefs::default();
        match self {
            // The vote needs this very timeout certificate, so it is verified with the block.
            Self::Proposal(message) => {
                CertificateRefs { timeout: None, ..(&message.certificates).into() }
            }
            Self::Vote(_) | Self::Resignation(_) | Self::Excluded(_) | Self::RoundRequest(_) => {
                none
            }
            Self::Sync(certificates)
            | Self::TimeoutRequest(certificates)
            | Self::PipelinedBlocks { certificates, .. } => certificates.into(),
            Self::Timeout { high_certificate, .. } => {
                CertificateRefs { quorum: Some(high_certificate), ..none }
            }
            Self::Complaint { term_certificate, .. } => {
                CertificateRefs { term: term_certificate.as_ref(), ..none }
            }
        }
    }
}

impl NewCertificates {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The term that these certificates end, and their highest round.
    pub fn get_position(&self) -> (Option<Term>, Option<Round>) {
        let quorum_round = self.quorum.as_ref().map(|quorum| quorum.statement.round);
        let timeout_round = self.timeout.as_ref().map(|timeout| timeout.round);
        (self.term.as_ref().map(|term| term.statement.term), quorum_round.max(timeout_round))
    }

    pub fn verify(self, committee: &Committee) -> Result<VerifiedCertificates, VerificationError> {
        Ok(VerifiedCertificates {
            term: self.term.map(|term| term.verify(committee)).transpose()?,
            quorum: self.quorum.map(|quorum| quorum.verify(committee)).transpose()?,
            timeout: self.timeout.map(|timeout| timeout.verify(committee)).transpose()?,
        })
    }
}

impl Consensus {
    pub fn select_new(
        &self,
        CertificateRefs { quorum, timeout, term }: CertificateRefs,
    ) -> NewCertificates {
        NewCertificates {
            quorum: quorum
                .filter(|quorum| self.safety.needs_certificate(quorum.statement.round))
                .cloned(),
            timeout: timeout.filter(|timeout| timeout.round >= self.get_round()).cloned(),
            term: term.filter(|term| term.statement.term >= self.get_term()).cloned(),
        }
    }

    pub fn adopt_certificates(&mut self, from: ValidatorIndex, certificates: VerifiedCertificates) {
        let VerifiedCertificates { quorum, timeout, term } = certificates;
        quorum.into_iter().for_each(|quorum| self.observe_quorum(quorum));
        timeout.into_iter().for_each(|timeout| self.observe_timeout(timeout));
        if let Some(term) = term.filter(|term| term.statement.term >= self.get_term()) {
            self.enter_term(term);
            // A faulty collector may have told everyone but the new leader.
            if from != self.get_leader(0) {
                self.send(self.get_leader(0), ConsensusMessage::Sync(self.get_certificates()));
            }
        }
    }

    /// Adopts whichever of `certificates` are higher than this validator's.
    pub fn apply_certificates<'a>(
        &mut self,
        from: ValidatorIndex,
        certificates: impl Into<CertificateRefs<'a>>,
    ) -> Result<(), VerificationError> {
        let verified = self.select_new(certificates.into()).verify(&self.committee)?;
        self.adopt_certificates(from, verified);
        Ok(())
    }

    /// The quorum certificates that were adopted since the last call, other than the highest. Voters
    /// need that of each pipelined round (rule F2).
    pub fn take_overtaken_certificates(&mut self) -> Vec<Certificates> {
        let (high_round, mut quorums) =
            (self.get_certified().round, std::mem::take(&mut self.new_certificates));
        quorums.retain(|quorum| quorum.statement.round < high_round);
        quorums
            .into_iter()
            .map(|quorum| Certificates { quorum, timeout: None, term: None })
            .collect()
    }

    pub(crate) fn observe_quorum(&mut self, certificate: Verified<QuorumCertificate>) {
        self.check_own_signature(certificate.statement.round, &certificate.signers);
        self.rejoin.record_witness(&certificate);
        self.finish_certified_round(certificate.statement);
        if self.safety.pipeline_depth() > 0
            && self.safety.needs_certificate(certificate.statement.round)
        {
            self.new_certificates.truncate(MAX_RUNNING_ROUNDS);
            self.new_certificates.push((*certificate).clone());
        }
        let was_incomplete = self.record().may_have_lost_later_epoch;
        self.safety.observe_quorum(certificate);
        if was_incomplete && !self.record().may_have_lost_later_epoch {
            self.store_safety_record();
        }
    }

    pub(crate) fn observe_timeout(&mut self, certificate: Verified<TimeoutCertificate>) {
        let has_signed = certificate.groups.iter().any(|(_, signers)| signers.contains(self.index));
        if has_signed && certificate.round > self.safety.record().last_timeout_round {
            self.start_recovery();
        }
        self.safety.observe_timeout(certificate);
    }
}
