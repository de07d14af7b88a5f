//! The requests that a colluder signs for its own member. No operation in them changes a balance.

use rand::RngExt;
use rand::seq::IndexedRandom;
use silverbrook_replica::Message;
use silverbrook_types::limits::{MAX_EXPIRY_MS, MAX_REQUEST_OPERATIONS};
use silverbrook_types::{
    AccountId, Amount, MemberIndex, Operation, Request, RequestId, RequestKey, SignedRequest,
    Throttle, Transfer, ValidatorIndex,
};

use crate::Coalition;
use crate::attacker::Attacker;

const FILLER_INTERVAL_MS: u64 = 100;
/// Reports of the largest size then stay within the budget of rule B4.
const REPORT_INTERVAL_MS: u64 = 1000;
const VALID_LIFETIME_MS: i64 = MAX_EXPIRY_MS as i64 / 2;

pub struct ColludingMember {
    coalition: Coalition,
    honest: Vec<ValidatorIndex>,
    filler_timer: Throttle,
    report_timer: Throttle,
}

impl ColludingMember {
    pub fn new(coalition: Coalition, honest: Vec<ValidatorIndex>) -> Self {
        let (filler_timer, report_timer) = Default::default();
        Self { coalition, honest, filler_timer, report_timer }
    }

    pub fn handle_tick(&mut self, attacker: &mut Attacker) {
        if attacker.now.unix_ms >= self.coalition.last_request_unix_ms {
            return;
        }
        let parameters = self.coalition.parameters;
        let is_leader_honest = !self.coalition.validators.contains(attacker.status.leader);
        if self.filler_timer.try_acquire(attacker.now, FILLER_INTERVAL_MS) {
            let rate =
                if is_leader_honest { parameters.filler_rate } else { parameters.own_filler_rate };
            self.forward_filler(attacker, rate);
        }
        if !self.report_timer.try_acquire(attacker.now, REPORT_INTERVAL_MS) {
            return;
        }
        for _ in 0..parameters.expired_forward_rate {
            let expired = self.create_request(attacker, MAX_REQUEST_OPERATIONS, -VALID_LIFETIME_MS);
            attacker.send(self.honest.clone(), Message::Forward(vec![expired]));
        }
        if is_leader_honest {
            self.forward_premature_requests(attacker);
            self.send_reports(attacker);
        }
    }

    fn forward_filler(&self, attacker: &mut Attacker, total_rate: u64) {
        let total_count = (total_rate * FILLER_INTERVAL_MS / 1000) as usize;
        let mut remaining_count = total_count / self.coalition.validators.count_signers();
        while remaining_count > 0 {
            let count = remaining_count.min(MAX_REQUEST_OPERATIONS);
            let filler = self.create_request(attacker, count, VALID_LIFETIME_MS);
            attacker.deliver_message(attacker.status.leader, Message::Forward(vec![filler]));
            remaining_count -= count;
        }
    }

    fn forward_premature_requests(&self, attacker: &mut Attacker) {
        for index in 0..self.coalition.parameters.premature_request_count {
            let large =
                self.create_request(attacker, MAX_REQUEST_OPERATIONS, 10 * VALID_LIFETIME_MS);
            let operations = large.request.operations[..1].to_vec();
            let small =
                self.sign_request(attacker, Request { operations, ..large.request.clone() });
            let requests = if index == 0 { vec![large] } else { vec![small, large] };
            attacker.send(vec![attacker.status.leader], Message::Forward(requests));
        }
    }

    fn send_reports(&self, attacker: &mut Attacker) {
        let Coalition { validators, parameters, .. } = &self.coalition;
        let higher =
            attacker.context.committee.validators().skip(attacker.context.index.as_usize());
        let rank = higher.filter(|&validator| validators.contains(validator)).count();
        let is_small =
            100 * rank <= parameters.small_report_percent as usize * validators.count_signers();
        let max_count = if is_small { 1 } else { MAX_REQUEST_OPERATIONS };
        let (count, leader) =
            (max_count.min(parameters.report_operation_count as usize), attacker.status.leader);
        let shared = self.create_request(attacker, count, VALID_LIFETIME_MS);
        if count > 0 && parameters.sends_equal_reports > 0 {
            // Every colluder's replica then complains, and this one's collects the complaints.
            for colluder in attacker
                .context
                .committee
                .clone()
                .validators()
                .filter(|&peer| validators.contains(peer))
            {
                attacker.deliver_message(colluder, Message::Report(vec![shared.clone()]));
            }
        }
        // The large reports arrive first.
        let delay_ms = if is_small { 60 } else { 0 };
        let recipient_count = match parameters.report_recipient_count {
            0 => self.honest.len(),
            count => count as usize,
        };
        for &follower in self
            .honest
            .sample(&mut attacker.rng, recipient_count)
            .filter(|&&validator| count > 0 && validator != leader)
        {
            let request = match parameters.sends_equal_reports {
                0 => self.create_request(attacker, count, VALID_LIFETIME_MS),
                _ => shared.clone(),
            };
            attacker.send_after(delay_ms, vec![follower], Message::Report(vec![request]));
        }
    }

    fn create_request(
        &self,
        attacker: &mut Attacker,
        operation_count: usize,
        lifetime_ms: i64,
    ) -> SignedRequest {
        let member = MemberIndex(attacker.context.index.0);
        let expiry_ms = attacker.now.unix_ms.saturating_add_signed(lifetime_ms);
        let key = RequestKey { member, id: RequestId::new(expiry_ms, attacker.rng.random()) };
        let (from, to, amount) = (AccountId(0), AccountId(0), Amount(0));
        let create_transfer = |_| {
            let reference = attacker.rng.random();
            Operation::Transfer(Transfer { from, to, amount, reference, linked: false })
        };
        let operations = (0..operation_count).map(create_transfer).collect();
        self.sign_request(attacker, Request::new(key, expiry_ms, operations))
    }

    fn sign_request(&self, attacker: &Attacker, request: Request) -> SignedRequest {
        (self.coalition.sign_request)(request, attacker.context.committee.genesis_root())
    }
}
