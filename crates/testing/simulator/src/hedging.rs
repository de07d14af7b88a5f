//! The clients that follow the client library. `silverbrook-hedging` has the rules, which the library
//! runs too. This file has the calls that they lead to.

use std::time::Duration;

use silverbrook_hedging::{
    CopyBudget, FAN_OUT, FinalityDelay, MIN_POLL_INTERVAL, OmissionAction, OmissionDetector,
    SILENCE_GRACE_PERIOD, Secondary, compute_hedge_interval,
};
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{FinalityCertificate, Request, SignerSet, ValidatorIndex};

use crate::cpu::Thread;
use crate::machine::{Input, START_UNIX_MS};
use crate::network::get_site_delay_ms;
use crate::simulation::{Event, Simulation};

/// The CPU time of a read of the API.
const READ_US: u64 = 100;

/// The state of one member's client.
#[derive(Clone, Default)]
pub struct MemberClient {
    /// The cost of all its requests, and of those with a result.
    sent_cost: usize,
    completed_cost: usize,
    completed_ms: u64,
    pub finality_delay: FinalityDelay,
    /// Of the highest certificate that it has seen.
    pub signers: SignerSet,
    batch_ms: u64,
    polled_ms: u64,
    secondary: Secondary<usize>,
    copy_budget: CopyBudget,
}

/// Each concerns the request at an index.
pub enum HedgingEvent {
    /// The receipt from this machine reaches the client.
    SecondaryReceipt(usize),
    /// The request reaches this machine, which is the secondary.
    SecondaryRequest(usize),
    SecondaryTimeout,
    CheckProgress(Box<OmissionDetector>),
}

impl MemberClient {
    /// Returns the request's position in the member's backlog.
    pub fn record_request(&mut self, request: &Request) -> usize {
        self.sent_cost += request.compute_cost();
        self.sent_cost - request.compute_cost()
    }

    pub fn record_result(&mut self, request: &Request, now_ms: u64) {
        self.completed_cost += request.compute_cost();
        self.completed_ms = now_ms;
        self.copy_budget.record_result(request.operations.len());
    }

    /// Whether the first hedge of a request goes to `FAN_OUT` machines.
    pub fn try_fan_out(&mut self, operation_count: usize, now_ms: u64) -> bool {
        let result_age = Duration::from_millis(now_ms - self.completed_ms);
        self.copy_budget.try_spend(operation_count, result_age)
    }

    pub fn record_certificate(&mut self, certificate: &FinalityCertificate) {
        self.signers.clone_from(&certificate.signers);
        self.batch_ms = certificate.statement.timestamp_ms.saturating_sub(START_UNIX_MS);
    }

    /// A request behind a full one is not hedged, unless its member has moved to another validator.
    pub fn is_queued(&self, position: usize) -> bool {
        position >= self.completed_cost + MAX_REQUEST_OPERATIONS
    }

    /// The time until the next hedge of a request that has had `hedge_count`.
    pub fn get_delay_ms(&self, hedge_count: u32) -> u64 {
        compute_hedge_interval(self.finality_delay.get_hedge_delay(), hedge_count).as_millis()
            as u64
    }
}

impl Simulation<'_> {
    /// The next signer in the member's own order that has not had the request at `index`.
    pub fn select_hedge_machine(&mut self, index: usize) -> usize {
        let (request, machine_count) = (&mut self.clients.requests[index], self.machines.len());
        let member = request.key.member.as_usize();
        let signers = &self.clients.members[member].signers;
        // The faulty machines are drawn at random, so a rotation serves as a random order.
        let start = match self.clients.preferred_machines[member] {
            preferred if preferred == member => member * 7919,
            preferred => preferred,
        };
        let order = (0..machine_count).map(|offset| (start + offset) % machine_count);
        let machine = (order.filter(|machine| !request.called_machines.contains(machine)))
            .min_by_key(|&machine| !signers.contains(ValidatorIndex(machine as u16)));
        let machine = machine.unwrap_or_else(|| request.called_machines.remove(0));
        request.called_machines.push(machine);
        machine
    }

    /// Sends the request at `index` to `count` further machines.
    pub fn fan_out_request(&mut self, index: usize, count: usize) {
        for _ in 0..count {
            let Some(signed) = self.clients.requests[index].unresolved.clone() else { return };
            let machine = self.select_hedge_machine(index);
            self.record_delivery(index, machine);
            self.push_input(machine, Input::Request(signed));
        }
    }

    /// Asks the member's secondary for the receipt of the new request at `index`.
    pub fn call_secondary(&mut self, index: usize) {
        let request = &mut self.clients.requests[index];
        let client = &mut self.clients.members[request.key.member.as_usize()];
        request.secondary_machine = client.secondary.select_validator(
            Duration::from_millis(self.now_ms),
            |machine| !request.called_machines.contains(&machine),
            || client.signers.iterate_signers().map(ValidatorIndex::as_usize),
            &mut self.rng,
        );
        if let (Some(machine), Some(signed)) = (request.secondary_machine, &request.unresolved)
            && request.backlog_position.is_none()
            && client.secondary.needs_request(
                Duration::from_millis(self.now_ms),
                client.finality_delay,
                signed.request.operations.len(),
            )
        {
            let delay_ms = get_site_delay_ms(machine, request.key.member.as_usize());
            self.schedule(delay_ms, Event::Hedging(index, HedgingEvent::SecondaryRequest(machine)));
        }
        // A faulty machine gives no receipt.
        if let Some(machine) = self.clients.requests[index].secondary_machine
            && self.machines[machine].is_honest
            && let Some(process) = &mut self.machines[machine].process
        {
            process.receipt_reads.push(index);
            self.run_thread(machine, Thread::Services, READ_US);
        }
    }

    /// Answers the reads of the receipts that `machine` has finalized.
    pub fn answer_receipt_reads(&mut self, machine: usize) {
        let process = self.machines[machine].process_mut();
        let (mut reads, height) = (std::mem::take(&mut process.receipt_reads), process.height);
        reads.retain(|&index| {
            let request = &self.clients.requests[index];
            if self.safety.get_request_height(request.key).is_none_or(|saved| saved > height) {
                return !request.is_expired(self.now_ms);
            }
            let delay_ms = get_site_delay_ms(machine, request.key.member.as_usize());
            self.schedule(delay_ms, Event::Hedging(index, HedgingEvent::SecondaryReceipt(machine)));
            false
        });
        self.machines[machine].process_mut().receipt_reads = reads;
    }

    /// `machine` gives a receipt for the request at `index`, which may have one already.
    pub fn record_entry_lag(&mut self, index: usize, machine: usize) {
        let request = &self.clients.requests[index];
        if let Some(resolved_ms) =
            request.resolved_ms.filter(|_| request.called_machines == [machine])
        {
            let [now, lag] = [self.now_ms, self.now_ms - resolved_ms].map(Duration::from_millis);
            self.clients.members[request.key.member.as_usize()]
                .secondary
                .record_entry_lag(now, lag);
        }
    }

    /// The request at `index` has its result.
    pub fn start_secondary_timeout(&mut self, index: usize) {
        if self.clients.requests[index].secondary_machine.is_some() {
            let event = Event::Hedging(index, HedgingEvent::SecondaryTimeout);
            self.schedule(SILENCE_GRACE_PERIOD.as_millis() as u64, event);
        }
    }

    /// The request at `index` has had its first hedge.
    pub fn start_omission_detector(&mut self, index: usize, operation_count: usize) {
        let request = &self.clients.requests[index];
        let client = &self.clients.members[request.key.member.as_usize()];
        let hedge_delay = client.finality_delay.get_hedge_delay();
        if let Some(detector) = OmissionDetector::new(request.sent_ms, hedge_delay, operation_count)
        {
            self.schedule(0, Event::Hedging(index, HedgingEvent::CheckProgress(detector.into())));
        }
    }

    pub fn handle_hedging_event(&mut self, index: usize, event: HedgingEvent) {
        let lag_ms = match event {
            HedgingEvent::CheckProgress(detector) => return self.check_progress(index, detector),
            HedgingEvent::SecondaryRequest(machine) => {
                let signed = self.clients.requests[index].unresolved.clone();
                return signed
                    .into_iter()
                    .for_each(|it| self.push_input(machine, Input::Request(it)));
            }
            HedgingEvent::SecondaryTimeout => None,
            HedgingEvent::SecondaryReceipt(machine) => {
                let height = self.machines[machine].disk.get_height();
                self.try_answer(index, machine, height);
                self.clients.requests[index].resolved_ms.map(|time_ms| self.now_ms - time_ms)
            }
        };
        let request = &mut self.clients.requests[index];
        if let Some(machine) = request.secondary_machine.take() {
            let secondary = &mut self.clients.members[request.key.member.as_usize()].secondary;
            secondary.record_lag(machine, lag_ms.map(Duration::from_millis));
        }
    }

    fn check_progress(&mut self, index: usize, mut detector: Box<OmissionDetector>) {
        let request = &self.clients.requests[index];
        let member = request.key.member.as_usize();
        let MemberClient { completed_ms, batch_ms, .. } = self.clients.members[member];
        let delay = match detector.check_progress(self.now_ms, completed_ms, batch_ms) {
            _ if request.unresolved.is_none() => return,
            OmissionAction::Stop => return,
            OmissionAction::Wait(delay) => delay,
            OmissionAction::PollLedger(delay) => {
                self.poll_height(member);
                delay
            }
            OmissionAction::FanOut => {
                self.fan_out_request(index, FAN_OUT);
                let request = &mut self.clients.requests[index];
                let delay_ms = self.clients.members[member].get_delay_ms(request.attempt_count);
                request.attempt_count += 1;
                self.schedule_attempt(index, delay_ms);
                Duration::ZERO
            }
        };
        let event = Event::Hedging(index, HedgingEvent::CheckProgress(detector));
        self.schedule(delay.as_millis() as u64, event);
    }

    fn poll_height(&mut self, member: usize) {
        let client = &mut self.clients.members[member];
        if self.now_ms < client.polled_ms + MIN_POLL_INTERVAL.as_millis() as u64 {
            return;
        }
        client.polled_ms = self.now_ms;
        let index = rand::RngExt::random_range(&mut self.rng, 0..self.machines.len());
        let machine = &self.machines[index];
        if let Some(process) = machine.process.as_ref().filter(|_| machine.is_honest) {
            if let Some((batch, _)) = machine.disk.get_entry(process.height)
                && batch.header().timestamp_ms > START_UNIX_MS + client.batch_ms
            {
                client.record_certificate(&batch.certificate);
            }
            self.run_thread(index, Thread::Services, READ_US);
        }
    }
}
