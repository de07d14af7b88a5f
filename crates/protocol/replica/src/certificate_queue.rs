//! Messages that wait for a worker to verify their certificates.
//!
//! One message is verified at a time, so a certificate that many peers send is verified once.

use std::collections::VecDeque;

use silverbrook_consensus::{CertificateRefs, NewCertificates, VerifiedCertificates};
use silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;
use silverbrook_types::{
    Committee, FinalityCertificate, ValidatorIndex, VerificationError, Verified,
};

use crate::Message;
use crate::view::SharedState;

/// Holds a leader's proposals and certificates of a whole window. Gossip repairs what is dropped.
const MAX_MESSAGES_PER_PEER: usize = 4 * MAX_UNFINALIZED_BATCHES as usize;

#[derive(Default)]
pub struct CertificateQueue {
    /// The first is being verified.
    messages: VecDeque<(ValidatorIndex, Message)>,
}

/// The certificates of one message that would change this validator's state.
#[derive(Clone, Debug, PartialEq)]
pub struct UnverifiedCertificates {
    ordering: NewCertificates,
    finality: Option<FinalityCertificate>,
}

pub type CertificateVerdict =
    Result<(VerifiedCertificates, Option<Verified<FinalityCertificate>>), VerificationError>;

impl CertificateQueue {
    /// Returns whether `message` is the only one, so that the caller has to start its verification.
    pub fn push_message(&mut self, from: ValidatorIndex, message: Message) -> bool {
        let is_idle = self.messages.is_empty();
        let queued = self.messages.iter().filter(|(sender, _)| *sender == from);
        if self.messages.len() < MAX_MESSAGES_PER_PEER || queued.count() < MAX_MESSAGES_PER_PEER {
            self.messages.push_back((from, message));
        }
        is_idle
    }

    /// The verified message, and then those that waited for it.
    pub fn take_messages(&mut self) -> VecDeque<(ValidatorIndex, Message)> {
        std::mem::take(&mut self.messages)
    }
}

impl UnverifiedCertificates {
    /// `None` if `message` has no such certificate.
    pub fn select(state: &SharedState, message: &Message) -> Option<Self> {
        let (ordering, finality) = match message {
            Message::Consensus(message) => (message.get_certificates(), None),
            Message::FinalityCertificate(finality) => (CertificateRefs::default(), Some(finality)),
            Message::Status { status, .. } => {
                ((&status.certificates).into(), Some(&status.highest_finality))
            }
            Message::RejoinReply { report, finalized, .. } => {
                ((&report.certificates).into(), Some(finalized))
            }
            _ => return None,
        };
        let ordering = state.consensus.select_new(ordering);
        let finality = finality.filter(|finality| state.certificates.is_new(finality)).cloned();
        (finality.is_some() || !ordering.is_empty()).then_some(Self { ordering, finality })
    }

    pub fn verify(self, committee: &Committee) -> CertificateVerdict {
        let finality = self.finality.map(|certificate| certificate.verify(committee));
        Ok((self.ordering.verify(committee)?, finality.transpose()?))
    }
}
