//! Seals and handovers. A seal can replace validator keys, remove validators and admit them again.

use std::sync::Arc;

use rand::RngExt;
use silverbrook_adversary::Participant;
use silverbrook_replica::{Message, Output};
use silverbrook_types::{
    Action, ApprovedChange, Authority, CertifiedSeal, ChangeProposal, Epoch, MemberIndex, Record,
    ValidatorIndex,
};

use crate::driver::STATE_SYNC_MS;
use crate::machine::{Input, Machine};
use crate::mocks::{MockEpoch, MockSigner, create_committee};
use crate::simulation::{Event, ProcessEvent, Simulation};
use crate::{Fault, Scenario, Violation};

/// A process that has crashed in a handover restarts within this time.
const MAX_RESTART_DELAY_MS: u64 = 500;
/// This long after a message of a later epoch, a node has fetched the seal's certificate.
const CERTIFICATE_DELAY_MS: u64 = 200;
/// Its replica gets this long to reach the last seal by itself, before a state sync starts.
const SEAL_CATCH_UP_TIMEOUT_MS: u64 = 1000;

/// A pending [`Fault::CrashInHandover`].
pub struct HandoverCrash {
    remaining_write_count: usize,
    keeps_writes: bool,
    /// Known from the handover's first write on.
    sealed_epoch: Option<Epoch>,
}

impl HandoverCrash {
    pub fn new(write_index: usize, keeps_writes: bool) -> Self {
        Self { remaining_write_count: write_index + 1, keeps_writes, sealed_epoch: None }
    }
}

impl Machine {
    /// Sets the context to that of the epoch after the disk's last height. Returns the validators
    /// whose key the last seal has changed.
    pub fn load_epoch(&mut self, scenario: &Scenario) -> Vec<ValidatorIndex> {
        let genesis = create_committee(scenario.seed, scenario.validator_count, self.meter.clone());
        let (mut epoch, mut rekeyed) =
            (MockEpoch::new(genesis.clone(), self.meter.clone()), Vec::new());
        let mut seals =
            self.disk.history.iter().filter_map(|(batch, _)| batch.get_certified_seal());
        while let Some(link) = match self.restarts.get(&epoch.committee.epoch()) {
            Some(last) if last.statement.height > self.disk.get_height() => None,
            Some(last) => Some(CertifiedSeal { certificate: last.clone(), seal: Arc::default() }),
            None => seals.next(),
        } {
            let next = epoch.create_successor(&link);
            rekeyed = genesis.validators().collect();
            rekeyed.retain(|&validator| {
                next.get_key_index(validator) != epoch.get_key_index(validator)
            });
            epoch = next;
        }
        if let Some(index) = epoch.get_key_index(self.context.index).map(ValidatorIndex) {
            self.context.signer = Arc::new(MockSigner { index, meter: self.meter.clone() });
        }
        (self.context.members, self.context.committee) = (epoch.members, epoch.committee);
        rekeyed
    }

    /// Returns the pending crash if `output` is its write.
    pub fn take_due_crash(&mut self, output: &Output) -> Option<HandoverCrash> {
        let (crash, epoch) = (self.handover_crash.as_mut()?, self.context.committee.epoch());
        let Output::Store { record, .. } = output else { return None };
        if matches!(record, Record::Batch(stored) if stored.batch.seal.is_some()) {
            crash.sealed_epoch.get_or_insert(epoch);
        }
        let is_last_write =
            crash.sealed_epoch? < epoch && matches!(record, Record::Finalized { .. });
        crash.remaining_write_count -= 1;
        let is_due = crash.remaining_write_count == 0;
        self.handover_crash.take_if(|_| is_due || is_last_write).filter(|_| is_due)
    }
}

impl Simulation<'_> {
    pub fn crash_in_handover(
        &mut self,
        index: usize,
        crash: HandoverCrash,
    ) -> Result<(), Violation> {
        self.report.handover_crash_count += 1;
        self.stop_process(index, if crash.keeps_writes { |_, count| count } else { |_, _| 0 })?;
        let delay_ms = self.rng.random_range(1..=MAX_RESTART_DELAY_MS);
        self.schedule(delay_ms, Event::Fault(Fault::Restart(index).into()));
        self.inject_fault(Fault::Crash(index))
    }

    /// Nobody sends to a validator outside the committee, so it learns of its removal and of its
    /// admission by asking peers for the epoch chain.
    pub fn poll_membership(&mut self) -> Result<(), Violation> {
        let latest = self.safety.get_latest_committee().clone();
        for index in 0..self.machines.len() {
            self.fetch_removal_seal(index);
            let own = &self.machines[index];
            let is_admitted = latest.contains(own.context.index);
            let is_source = |&(peer, machine): &(usize, &Machine)| {
                machine.is_honest
                    && machine.is_responsive(self.now_ms)
                    && machine.context.committee.epoch() == latest.epoch()
                    && self.network.can_reach(peer, index)
            };
            let is_outdated =
                if is_admitted { own.awaits_admission } else { own.process.is_some() };
            if is_outdated
                && let Some((_, source)) = self.machines.iter().enumerate().find(is_source)
            {
                self.report.readmission_count += u64::from(is_admitted);
                self.rebuild_process(index, source.disk.history.clone())?;
                self.open_links(index);
            }
        }
        Ok(())
    }

    /// A removed validator serves the epoch chain on, because it may alone have its seal's certificate.
    fn fetch_removal_seal(&mut self, index: usize) {
        let servers = self.machines.iter().enumerate().filter(|&(peer, machine)| {
            machine.awaits_admission && self.network.can_reach(peer, index)
        });
        let epoch = servers.map(|(_, machine)| machine.context.committee.epoch()).max();
        if let Some(process) = &mut self.machines[index].process
            && Some(process.replica.epoch()) < epoch
        {
            process.later_epoch_seen_ms.get_or_insert(self.now_ms);
        }
    }

    /// Submits a change to every running validator.
    pub fn submit_change(&mut self, removed: &[u16], rekeyed: &[u16]) {
        let removals =
            removed.iter().map(|&index| Action::RemoveMember { member: MemberIndex(index) });
        let rotations = rekeyed.iter().map(|&index| Action::SetValidatorKey {
            member: MemberIndex(index),
            // A mock key follows from the epoch.
            key: borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0))
                .expect("any bytes encode a key"),
        });
        let revocation = (self.scenario.workload.grant_percent > 0).then(|| {
            let member = MemberIndex(self.rng.random_range(0..self.scenario.validator_count));
            Action::RevokeTransferKey { member }
        });
        let proposal = ChangeProposal {
            authority: Authority::Quorum,
            sequence: 0,
            expiry_ms: u64::MAX,
            actions: removals.chain(rotations).chain(revocation).collect(),
        };
        let change = Arc::new(ApprovedChange { proposal, approvals: Vec::new() });
        (0..self.machines.len())
            .for_each(|index| self.push_input(index, Input::Change(change.clone())));
    }

    /// Call it when the replica has no outputs left.
    pub fn follow_epochs(&mut self, index: usize) -> Result<(), Violation> {
        let (machine, now_ms) = (&mut self.machines[index], self.now_ms);
        let now = machine.get_time(now_ms);
        if machine.process_mut().replica.is_sealed() {
            let rekeyed = machine.load_epoch(self.scenario);
            if machine.process_mut().replica.has_later_record()
                || rekeyed.contains(&machine.context.index)
            {
                return self.rebuild_process(index, Vec::new());
            }
            let (context, attack) = (machine.context.clone(), machine.attack.clone());
            let process = machine.process_mut();
            let next = process.replica.start_next_epoch(
                now,
                context.clone(),
                self.scenario.config.clone(),
            );
            process.replica = Participant::new(
                next.expect("the configuration is valid"),
                &context,
                attack,
                self.rng.random(),
            );
            process.later_epoch_seen_ms = None;
            rekeyed.iter().for_each(|peer| self.report_link(index, peer.as_usize()));
            self.wake_at(index, now_ms);
            return Ok(());
        }
        let process = machine.process_mut();
        let delay_ms = process.later_epoch_seen_ms.map_or(0, |seen_ms| now_ms - seen_ms);
        let is_last_seal = process.latest_epoch <= process.replica.epoch().next();
        if delay_ms >= STATE_SYNC_MS + if is_last_seal { SEAL_CATCH_UP_TIMEOUT_MS } else { 0 } {
            process.later_epoch_seen_ms = None;
            self.schedule_for_process(index, 0, ProcessEvent::StateSync);
        } else if delay_ms >= CERTIFICATE_DELAY_MS
            && let Some(certificate) = self.safety.find_seal_certificate(process.replica.epoch())
        {
            let own_index = process.replica.peers().own_index();
            process.replica.handle_message(
                now,
                own_index,
                Message::FinalityCertificate(certificate),
            );
        }
        Ok(())
    }
}
