//! A restart by a quorum of admin keys, and the repair of a ledger time that ran ahead.

use rand::RngExt;
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{FinalityCertificate, SafetyRecord, TimeRepair};

use crate::machine::START_UNIX_MS;
use crate::simulation::{Event, Simulation};
use crate::{Fault, Violation};

/// The members start their validators within this time.
const MAX_START_DELAY_MS: u64 = 1000;

impl Simulation<'_> {
    pub fn skew_all_clocks(&mut self, offset_ms: i64) {
        self.clients.clock_offset_ms = offset_ms;
        self.machines.iter_mut().for_each(|machine| machine.clock_offset_ms = offset_ms);
    }

    /// Every member approves, and every validator fetches the restart's height before it starts.
    pub fn restart_ledger(&mut self) -> Result<(), Violation> {
        for index in 0..self.machines.len() {
            self.stop_process(index, |_, unsynced_count| unsynced_count)?;
            self.inject_fault(Fault::Crash(index))?;
        }
        self.skew_all_clocks(0);
        let history = self.safety.list_entries().to_vec();
        let ended_epoch = self.safety.get_latest_committee().epoch();
        let committee = self.safety.record_restart().clone();
        let certificate = FinalityCertificate::genesis(&committee).into_inner();
        let (unix_ms, timestamp_ms) =
            (START_UNIX_MS + self.now_ms, certificate.statement.timestamp_ms);
        if timestamp_ms > self.clients.clock.to_timestamp_ms(unix_ms) + MAX_CLOCK_DRIFT_MS {
            self.clients.clock.add_repair(TimeRepair { unix_ms, timestamp_ms });
        }
        for index in 0..self.machines.len() {
            let machine = &mut self.machines[index];
            machine.restarts.insert(ended_epoch, certificate.clone());
            machine.clock.clone_from(&self.clients.clock);
            machine.disk.history.clone_from(&history);
            machine.disk.safety =
                Some(SafetyRecord { epoch: committee.epoch(), ..SafetyRecord::default() });
            let delay_ms = self.rng.random_range(1..=MAX_START_DELAY_MS);
            self.schedule(delay_ms, Event::Fault(Fault::Restart(index).into()));
        }
        Ok(())
    }
}
