//! Misleads validators that start or catch up. The node also forges its state-sync answers.

use silverbrook_consensus::Certificates;
use silverbrook_replica::{HistoryResponse, Message};
use silverbrook_types::{FinalityCertificate, Height, QuorumCertificate, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lie {
    /// Claims that nothing has happened since genesis, and that it holds no history.
    Understate,
    /// Alters the height of a real certificate, and answers with another height's history.
    Overstate,
}

const LIES: [Lie; 2] = [Lie::Understate, Lie::Overstate];

pub struct FalseHeights;

impl Strategy for FalseHeights {
    fn send_message(
        &mut self,
        attacker: &mut Attacker,
        to: Vec<ValidatorIndex>,
        mut message: Message,
    ) {
        let (certificates, finalized) = match &mut message {
            Message::Status { status, .. } => {
                (&mut status.certificates, &mut status.highest_finality)
            }
            Message::RejoinReply { report, finalized, .. } => {
                report.witness = None;
                (&mut report.certificates, finalized)
            }
            _ => return attacker.send(to, message),
        };
        if attacker.select_variant(&LIES) == Lie::Understate {
            let committee = &attacker.context.committee;
            let quorum = QuorumCertificate::genesis(committee).into_inner();
            *certificates = Certificates { quorum, timeout: None, term: None };
            *finalized = FinalityCertificate::genesis(committee).into_inner();
        } else {
            finalized.statement.height = finalized.statement.height + 1_000_000;
        }
        attacker.send(to, message);
    }

    fn serve_history(&mut self, attacker: &mut Attacker, to: ValidatorIndex, height: Height) {
        let is_answered = attacker.select_variant(&LIES) == Lie::Overstate;
        let entry = attacker.last_finalized.clone().filter(|_| is_answered);
        attacker.send(vec![to], Message::History(HistoryResponse { height, entry }));
    }
}
