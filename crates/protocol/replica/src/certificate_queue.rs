//! Messages that wait until their certificates are verified, by a worker if there are many.
//!
//! One job runs at a time, so a certificate that many peers send is verified once. It takes those of
//! all waiting messages, so a message waits for at most two jobs, however slowly the machine runs them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use silverbrook_consensus::{CertificateRefs, NewCertificates, VerifiedCertificates};
use silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;
use silverbrook_types::{
    Committee, FinalityCertificate, Height, ValidatorIndex, VerificationError, Verified,
};

use crate::Message;
use crate::view::SharedState;

/// Holds a leader's proposals and certificates of a whole window. Gossip repairs what is dropped.
const MAX_MESSAGES_PER_PEER: usize = 4 * MAX_UNFINALIZED_BATCHES as usize;

#[derive(Default)]
pub struct CertificateQueue {
    messages: VecDeque<(ValidatorIndex, Message)>,
    is_verifying: bool,
}

/// The certificates that would change this validator's state, each with its sender.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct UnverifiedCertificates {
    /// Those of the latest term and round, which usually supersede the other messages'.
    ordering: Option<(ValidatorIndex, NewCertificates)>,
    finality: BTreeMap<Height, (ValidatorIndex, FinalityCertificate)>,
}

#[derive(Clone, Debug, Default)]
pub struct CertificateVerdict {
    pub ordering: Option<(ValidatorIndex, VerifiedCertificates)>,
    pub finality: Vec<(ValidatorIndex, Verified<FinalityCertificate>)>,
    /// The senders of invalid certificates, once each.
    pub offenders: BTreeMap<ValidatorIndex, VerificationError>,
}

impl CertificateQueue {
    /// Queues `message` if it has a certificate that would change `state`, and otherwise returns it.
    pub fn filter_message(
        &mut self,
        state: &SharedState,
        from: ValidatorIndex,
        message: Message,
    ) -> Option<Message> {
        let (ordering, finality) = select_certificates(state, &message);
        if ordering.is_empty() && finality.is_none() {
            return Some(message);
        }
        let queued = self.messages.iter().filter(|(sender, _)| *sender == from);
        if self.messages.len() < MAX_MESSAGES_PER_PEER || queued.count() < MAX_MESSAGES_PER_PEER {
            self.messages.push_back((from, message));
        }
        None
    }

    /// The input of the next job, unless one is running. Answer with [`Self::take_messages`].
    pub fn start_verification(&mut self, state: &SharedState) -> Option<UnverifiedCertificates> {
        if self.messages.is_empty() || std::mem::replace(&mut self.is_verifying, true) {
            return None;
        }
        let mut certificates = UnverifiedCertificates::default();
        for (from, message) in &self.messages {
            let (ordering, finality) = select_certificates(state, message);
            let highest = certificates.ordering.as_ref().map(|(_, it)| it.get_position());
            if !ordering.is_empty() && Some(ordering.get_position()) > highest {
                certificates.ordering = Some((*from, ordering));
            }
            if let Some(finality) = finality {
                let entry = certificates.finality.entry(finality.statement.height);
                entry.or_insert_with(|| (*from, finality.clone()));
            }
        }
        Some(certificates)
    }

    /// The caller has adopted the result of the job, and filters these messages again.
    pub fn take_messages(&mut self) -> VecDeque<(ValidatorIndex, Message)> {
        std::mem::take(self).messages
    }
}

impl UnverifiedCertificates {
    /// The ordering certificates of one message count as one.
    pub fn count_certificates(&self) -> usize {
        usize::from(self.ordering.is_some()) + self.finality.len()
    }

    /// Verifies nothing of a sender after its first invalid certificate.
    pub fn verify(self, committee: &Committee) -> CertificateVerdict {
        let mut verdict = CertificateVerdict::default();
        if let Some((sender, certificates)) = self.ordering {
            match certificates.verify(committee) {
                Ok(verified) => verdict.ordering = Some((sender, verified)),
                Err(error) => drop(verdict.offenders.insert(sender, error)),
            }
        }
        for (sender, certificate) in self.finality.into_values() {
            if let Entry::Vacant(offender) = verdict.offenders.entry(sender) {
                match certificate.verify(committee) {
                    Ok(verified) => verdict.finality.push((sender, verified)),
                    Err(error) => _ = offender.insert(error),
                }
            }
        }
        verdict
    }
}

fn select_certificates<'a>(
    state: &SharedState,
    message: &'a Message,
) -> (NewCertificates, Option<&'a FinalityCertificate>) {
    let (ordering, finality) = match message {
        Message::Consensus(message) => (message.get_certificates(), None),
        Message::FinalityCertificate(finality) => (CertificateRefs::default(), Some(finality)),
        Message::Status { status, .. } => {
            ((&status.certificates).into(), Some(&status.highest_finality))
        }
        Message::RejoinReply { report, finalized, .. } => {
            ((&report.certificates).into(), Some(finalized))
        }
        _ => (CertificateRefs::default(), None),
    };
    let finality = finality.filter(|finality| state.certificates.is_new(finality));
    (state.consensus.select_new(ordering), finality)
}
