//! Validators that know each other and follow one set of [`Parameters`](crate::Parameters). They
//! support a leader of their own, and obstruct every other. This file has their choices as voters,
//! provers and relays.

mod branch;
mod leader;
mod member;
mod requester;

use std::collections::BTreeMap;
use std::sync::Arc;

use silverbrook_consensus::{Certificates, ConsensusMessage};
use silverbrook_replica::{CollectorPlan, Message, Output, Part, Profile};
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::{
    BatchProof, Complaint, Digest, FinalityCertificate, Height, SignedRequest, Throttle, Time,
    Transition, ValidatorIndex, Vote,
};

use self::branch::BranchLeader;
use self::leader::ColludingLeader;
use self::member::ColludingMember;
use self::requester::ColludingRequester;
use super::Strategy;
use crate::Coalition;
use crate::attacker::Attacker;

pub struct Colluding {
    coalition: Coalition,
    leader: ColludingLeader,
    member: ColludingMember,
    requester: ColludingRequester,
    leader_order: Vec<ValidatorIndex>,
    /// The proofs sent to honest leaders.
    proof_count: u64,
    /// The height that the last mismatched proof named.
    mismatched_height: Height,
    complaint_timer: Throttle,
    has_published_profile: bool,
    branch: BranchLeader,
    is_draining: bool,
    /// The Unix time at which this validator first led and attacked.
    frozen_unix_ms: Option<u64>,
    /// The last complaint that each peer sent to this validator.
    complaints: BTreeMap<ValidatorIndex, Vote<Complaint>>,
    old_certificates: Option<Certificates>,
    /// The last finality certificate that `shown_certificate_period` has let a status show.
    shown_finality: Option<FinalityCertificate>,
}

impl Colluding {
    pub fn new(attacker: &mut Attacker, coalition: Coalition) -> Self {
        let committee = &attacker.context.committee;
        let honest: Vec<_> = committee
            .validators()
            .filter(|&validator| !coalition.validators.contains(validator))
            .collect();
        Self {
            leader_order: committee.compute_leader_order(),
            leader: ColludingLeader::new(attacker, coalition.clone(), &honest),
            requester: ColludingRequester::new(coalition.parameters, honest.clone()),
            member: ColludingMember::new(coalition.clone(), honest),
            branch: BranchLeader::new(attacker, coalition.clone()),
            is_draining: false,
            frozen_unix_ms: None,
            complaints: BTreeMap::new(),
            old_certificates: None,
            shown_finality: None,
            coalition,
            proof_count: 0,
            mismatched_height: Height(0),
            complaint_timer: Throttle::default(),
            has_published_profile: false,
        }
    }

    fn is_leader_honest(&self, attacker: &Attacker) -> bool {
        !self.coalition.validators.contains(attacker.status.leader)
    }

    /// One honest validator collects all votes, and all other collectors are copies of the next leader.
    fn create_repeating_plan(&self, attacker: &Attacker) -> CollectorPlan {
        let term = attacker.status.term.next();
        let successor = self.leader_order[term.0 as usize % self.leader_order.len()];
        let validators = self.leader_order.iter().copied();
        let is_honest =
            |&index: &_| index != successor && !self.coalition.validators.contains(index);
        let collectors = validators.clone().filter(is_honest).take(1).collect();
        let mut parts = vec![Part { members: validators.collect(), collectors }];
        let members = [successor].into_iter().collect();
        parts.resize(24, Part { members, collectors: vec![successor; 3] });
        CollectorPlan { parts, mergers: Default::default() }
    }

    fn send_mismatched_proof(&mut self, attacker: &mut Attacker) {
        let height = attacker.status.ordered_height.next();
        if let (Some((_, proof)), Some(batch)) = (&attacker.last_finalized, &attacker.last_batch)
            && std::mem::replace(&mut self.mismatched_height, height) != height
        {
            let proof = attacker.sign_value(BatchProof {
                batch_id: batch.id,
                batch_digest: batch.batch_digest,
                transition: Transition { height, ..proof.value.transition },
                outcomes: Vec::new(),
                stark: Vec::new(),
            });
            attacker.send(vec![attacker.status.leader], Message::Proof(Arc::new(proof)));
        }
    }
}

impl Strategy for Colluding {
    fn needs_signed_proposals(&self) -> bool {
        self.coalition.parameters.proposal_delay_ms + self.coalition.parameters.branch_batch_count
            > 0
    }

    fn filter_message(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: Message,
    ) -> Option<Message> {
        if self.branch.has_proposed() {
            self.branch.handle_message(attacker, from, message);
            return None;
        }
        if self.is_draining
            && matches!(
                message,
                Message::Forward(_)
                    | Message::MergedForward(_)
                    | Message::Report(_)
                    | Message::Notice(_)
            )
        {
            return None;
        }
        if let Message::Consensus(ConsensusMessage::Complaint { vote, .. }) = &message
            && self.coalition.parameters.retains_complaints > 0
        {
            self.complaints.insert(from, vote.clone());
        }
        if attacker.is_leader() {
            return self.leader.filter_message(attacker, from, message);
        }
        let period = self.coalition.parameters.omitted_voter_period;
        if matches!(
            message,
            Message::FinalityVote(_) | Message::Consensus(ConsensusMessage::Vote(_))
        ) && u64::from(from.0).checked_rem(period) == Some(0)
        {
            return None;
        }
        if let Message::Withdrawal(id) = message
            && self.coalition.parameters.sends_false_completions > 0
        {
            attacker.send(vec![from], Message::Completion(id));
        }
        if let Message::Proof(proof) = &message
            && self.coalition.parameters.reassigns_proof_signers > 0
            && from == attacker.status.leader
            && !self.is_leader_honest(attacker)
        {
            let proof = Arc::new(attacker.sign_value(proof.value.clone()));
            attacker.send(vec![from], Message::Proof(proof));
            return None;
        }
        Some(message)
    }

    fn admits_request(&self, _: &SignedRequest) -> bool {
        !self.is_draining
    }

    fn get_time(&self, attacker: &Attacker) -> Time {
        let frozen_ms = self.frozen_unix_ms.filter(|_| attacker.is_leader());
        Time { unix_ms: frozen_ms.unwrap_or(attacker.now.unix_ms), ..attacker.now }
    }

    fn send_message(
        &mut self,
        attacker: &mut Attacker,
        mut to: Vec<ValidatorIndex>,
        mut message: Message,
    ) {
        if self.branch.has_proposed() {
            return;
        }
        self.branch.record_sent_message(&message);
        self.requester.record_sent_message(&message);
        let parameters = self.coalition.parameters;
        if let Message::Status { status, .. } = &mut message
            && let Ok(claimed_ms) = (parameters.claimed_check_ms as u32).try_into()
        {
            status.check_delay_ms = Some(claimed_ms);
        }
        if let Message::Status { status, .. } = &mut message
            && parameters.claimed_timeout_ms > 0
        {
            let claimed_ms = parameters.claimed_timeout_ms as u32;
            status.response_delay_ms = claimed_ms;
            status.profile = Profile {
                prover_thread_count: u16::MAX,
                is_prover_warm: true,
                leader_timeout_ms: claimed_ms,
                batch_interval_ms: claimed_ms,
                min_batch_interval_ms: claimed_ms,
                is_trailing: false,
            };
            if !std::mem::replace(&mut self.has_published_profile, true) {
                to = attacker.context.committee.validators().collect();
            }
        }
        if let Message::Status { status, .. } = &mut message
            && let Some(remainder) = (status.highest_finality.statement.height.0)
                .checked_rem(parameters.shown_certificate_period)
        {
            self.shown_finality.take_if(|_| remainder == 0);
            let shown = self.shown_finality.get_or_insert_with(|| status.highest_finality.clone());
            status.highest_finality = shown.clone();
        }
        let is_leader_honest = self.is_leader_honest(attacker);
        if let Message::VoteSums(sums) = &mut message
            && is_leader_honest
            && parameters.sends_invalid_sums > 0
        {
            let signature = attacker.context.signer.sign_vote(Digest::default());
            sums.ordering.iter_mut().for_each(|sum| sum.signature = signature);
            sums.finality.iter_mut().for_each(|sum| sum.signature = signature);
        }
        match &mut message {
            Message::Status { status, .. } if self.old_certificates.is_none() => {
                self.old_certificates = Some(status.certificates.clone())
            }
            Message::VoteSums(_) if is_leader_honest && parameters.repeats_certificates > 0 => {
                if let Some(certificates) = self.old_certificates.clone() {
                    let sync = Message::Consensus(ConsensusMessage::Sync(certificates));
                    attacker.send(vec![attacker.status.leader], sync);
                }
            }
            Message::Collectors(plan) if parameters.repeats_collectors > 0 => {
                *plan = self.create_repeating_plan(attacker)
            }
            _ => {}
        }
        if is_leader_honest
            && parameters.sum_delay_ms > 0
            && matches!(
                message,
                Message::VoteSums(_)
                    | Message::FinalityCertificate(_)
                    | Message::Consensus(ConsensusMessage::Sync(_))
            )
        {
            return attacker.send_after(parameters.sum_delay_ms, to, message);
        }
        if is_leader_honest && matches!(message, Message::MergedForward(_)) {
            return attacker.send_after(parameters.merge_delay_ms, to, message);
        }
        let is_withheld = match &message {
            Message::Consensus(ConsensusMessage::Complaint { .. }) if !is_leader_honest => return,
            Message::Consensus(ConsensusMessage::Resignation(_))
                if !is_leader_honest && parameters.withholds_resignation > 0 =>
            {
                return;
            }
            Message::Proof(_) | Message::Completion(_)
                if is_leader_honest && to == [attacker.status.leader] =>
            {
                self.proof_count += 1;
                let is_late = self.proof_count > parameters.undelayed_proof_count;
                let delay_ms = u64::from(is_late) * parameters.prover_delay_ms;
                return attacker.send_after(delay_ms, to, message);
            }
            // A delegated broadcast follows its proof, and must not overtake a delayed one.
            Message::Broadcast(_)
                if is_leader_honest
                    && attacker.get_own_topic(&message).is_some()
                    && parameters.prover_delay_ms > 0
                    && self.proof_count > parameters.undelayed_proof_count =>
            {
                return;
            }
            Message::Report(_) => !is_leader_honest,
            Message::Notice(_) => parameters.sends_equal_reports > 0,
            Message::Proof(_) | Message::Batches(_) | Message::WatchedReport { .. } => {
                parameters.withholds_answers > 0
            }
            Message::Broadcast(_) => parameters.withholds_shards > 0 && !attacker.is_leader(),
            Message::FinalityCertificate(_)
            | Message::Consensus(ConsensusMessage::Proposal(_) | ConsensusMessage::Sync(_)) => {
                if is_leader_honest && parameters.certifies_only_to_leader > 0 {
                    attacker.send(vec![attacker.status.leader], message.clone());
                }
                is_leader_honest
                    && parameters.withholds_votes + parameters.certifies_only_to_leader > 0
            }
            Message::VoteSums(_) => is_leader_honest && parameters.withholds_votes > 0,
            _ => {
                message.is_vote()
                    && is_leader_honest
                    && parameters.withholds_votes
                        + parameters.omitted_voter_period
                        + parameters.sends_invalid_sums
                        + parameters.sum_delay_ms
                        > 0
            }
        };
        to.retain(|&peer| !is_withheld || self.coalition.validators.contains(peer));
        match attacker.is_leader() {
            true => self.leader.send_message(attacker, to, message),
            false => attacker.send(to, message),
        }
    }

    fn serve_history(&mut self, attacker: &mut Attacker, to: ValidatorIndex, height: Height) {
        if self.coalition.parameters.withholds_answers == 0
            || self.coalition.validators.contains(to)
        {
            attacker.push_output(0, Output::ServeHistory { to, height });
        }
    }

    fn handle_tick(&mut self, attacker: &mut Attacker) {
        let (parameters, term) = (self.coalition.parameters, attacker.status.term);
        self.is_draining = self.branch.is_draining(attacker);
        if parameters.freezes_timestamps > 0 && attacker.is_leader() {
            self.frozen_unix_ms.get_or_insert(attacker.now.unix_ms);
        }
        self.branch.handle_tick(attacker);
        self.leader.handle_tick(attacker);
        self.member.handle_tick(attacker);
        if !self.is_leader_honest(attacker) {
            return;
        }
        self.requester.handle_tick(attacker);
        if parameters.sends_mismatched_proofs > 0 {
            self.send_mismatched_proof(attacker);
        }
        if !self.complaint_timer.try_acquire(attacker.now, RETRY_INTERVAL_MS) {
            return;
        }
        if parameters.reports_loss > 0 {
            attacker.send(vec![attacker.status.leader], Message::LossReport);
        }
        if parameters.retains_complaints > 0 {
            let create_message = |vote| {
                Message::Consensus(ConsensusMessage::Complaint { vote, term_certificate: None })
            };
            self.complaints.retain(|_, vote| vote.statement.term == term);
            for (&voter, vote) in &self.complaints {
                attacker.receive_after(0, voter, create_message(vote.clone()));
            }
            let own_complaint =
                create_message(attacker.sign_vote(Complaint::new(term, attacker.now.unix_ms)));
            for &peer in self.leader_order.iter() {
                if self.coalition.validators.contains(peer) {
                    attacker.deliver_message(peer, own_complaint.clone());
                }
            }
        }
        if parameters.complains > 0 {
            let successor = self.leader_order[term.next().0 as usize % self.leader_order.len()];
            let vote = attacker.sign_vote(Complaint::new(term, attacker.now.unix_ms));
            let complaint = ConsensusMessage::Complaint { vote, term_certificate: None };
            attacker.deliver_message(successor, Message::Consensus(complaint));
        }
    }
}
