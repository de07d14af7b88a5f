//! Seals and handovers. The validators and their keys are the same in every simulated epoch.

use std::sync::Arc;

use rand::RngExt;
use silverbrook_adversary::Participant;
use silverbrook_replica::Message;
use silverbrook_types::{ApprovedChange, Authority, ChangeProposal};

use crate::Violation;
use crate::driver::STATE_SYNC_MS;
use crate::machine::{Input, Machine};
use crate::mocks::{create_committee, create_members, create_successors};
use crate::simulation::{ProcessEvent, Simulation};

/// This long after a message of a later epoch, a node has fetched the seal's certificate.
const CERTIFICATE_DELAY_MS: u64 = 200;
/// Its replica gets this long to reach the last seal by itself, before a state sync starts.
const SEAL_CATCH_UP_TIMEOUT_MS: u64 = 1000;

impl Machine {
    /// Sets the context to that of the epoch after the disk's last height.
    pub fn load_epoch(&mut self, seed: u64) {
        let committee =
            create_committee(seed, self.context.committee.size() as u16, self.meter.clone());
        let mut verifiers = (create_members(&committee, self.meter.clone()), committee);
        for (seal, _) in self.disk.history.iter().filter(|(batch, _)| batch.header().is_seal) {
            verifiers = create_successors(&verifiers, &seal.certificate, self.meter.clone());
        }
        (self.context.members, self.context.committee) = verifiers;
    }
}

impl Simulation<'_> {
    /// Submits a change to every running validator.
    pub fn submit_change(&mut self) {
        let proposal = ChangeProposal {
            authority: Authority::Quorum,
            sequence: 0,
            expiry_ms: u64::MAX,
            actions: Vec::new(),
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
            if machine.process_mut().replica.has_later_record() {
                return self.rebuild_process(index, Vec::new());
            }
            machine.load_epoch(self.scenario.seed);
            let (context, attack) = (machine.context.clone(), machine.attack.clone());
            let process = machine.process_mut();
            let next = process.replica.start_next_epoch(
                now,
                context.clone(),
                self.scenario.config.clone(),
                &[],
            );
            process.replica = Participant::new(
                next.expect("the configuration is valid"),
                &context,
                attack,
                self.rng.random(),
            );
            process.later_epoch_seen_ms = None;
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
