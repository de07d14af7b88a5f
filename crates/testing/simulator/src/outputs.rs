//! What the node does with a replica's outputs: the network, storage, the workers and the prover.

use std::rc::Rc;

use rand::RngExt;
use silverbrook_replica::{HistoryResponse, Job, Message, Output};
use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use silverbrook_types::{BatchProof, Record, ValidatorIndex, encode};

use crate::machine::Input;
use crate::simulation::{Event, ProcessEvent, Simulation};
use crate::{PlantedBug, Property, Violation};

const STATE_SYNC_MS: u64 = 500;
/// With `PlantedBug::SkippedFsync`, writes stay in the page cache for this long.
const WRITEBACK_MS: u64 = 2000;

impl Simulation<'_> {
    pub fn handle_output(&mut self, index: usize, output: Output) -> Result<(), Violation> {
        if self.machines[index].is_honest {
            self.check_output(index, &output)?;
        }
        match output {
            Output::Send { to, message } => self.send_message(index, &to, &message)?,
            Output::Store { sequence, record } => self.store_record(index, sequence, record),
            Output::Job(job) => self.run_job(index, job),
            Output::Prove(task) => {
                self.machines[index].process_mut().prove_queue.push_back(task);
                self.start_proof(index);
            }
            Output::WarmUpProver => drop(self.warm_up_prover(index)),
            Output::ExecuteAhead(_) | Output::Complaint(_) => {}
            Output::Mute { peer, duration_ms } => {
                let times_ms = &mut self.machines[index].process_mut().muted_until_ms;
                let until_ms = times_ms.entry(peer).or_default();
                *until_ms = (*until_ms).max(self.now_ms + duration_ms);
            }
            Output::CancelProof(id) => {
                let queue = &mut self.machines[index].process_mut().prove_queue;
                queue.retain(|task| task.chain.last().is_some_and(|last| last.id != id));
            }
            Output::Finalized(finalized) => {
                self.machines[index].process_mut().height = finalized.header().height;
                self.answer_clients(index);
            }
            Output::ServeHistory { to, height } => {
                let disk = &self.machines[index].disk;
                let is_retained = height + self.scenario.proof_retention > disk.get_height();
                let entry = disk.get_entry(height).filter(|_| is_retained).cloned();
                let message = Message::History(HistoryResponse { height, entry });
                self.send_message(index, &[to], &message)?;
            }
            Output::NeedStateSync => {
                self.schedule_for_process(index, STATE_SYNC_MS, ProcessEvent::StateSync);
            }
            Output::Evidence(_) => self.report.evidence_count += 1,
            Output::Halt(_) => {}
        }
        Ok(())
    }

    pub fn finish_sync(&mut self, index: usize, lane: usize, record_count: usize) {
        let write_lane = &mut self.machines[index].process_mut().lanes[lane];
        write_lane.is_syncing = false;
        let records: Vec<_> = write_lane.unsynced.drain(..record_count).collect();
        if let Some((sequence, record)) = records.last() {
            self.push_input(index, create_acknowledgement(*sequence, record));
        }
        for (_, record) in records {
            let record = self.safety.share_record(record);
            self.machines[index].disk.apply_record(record);
        }
        self.start_sync(index, lane);
    }

    pub fn finish_proof(&mut self, index: usize, proof: Option<Box<BatchProof>>) {
        self.machines[index].process_mut().is_proving = false;
        if let Some(proof) = proof {
            self.push_input(index, Input::Proof(proof));
        }
        self.start_proof(index);
    }

    /// Installs the longest history of a linked honest machine, and rebuilds the replica.
    pub fn sync_state(&mut self, index: usize) -> Result<(), Violation> {
        let own = &self.machines[index];
        let linked = self.machines.iter().zip(&own.links).filter(|(_, link)| link.is_some());
        let disks = linked.filter(|(peer, _)| peer.is_honest).map(|(peer, _)| &peer.disk);
        let source = disks.max_by_key(|disk| disk.get_height());
        let Some(source) = source.filter(|disk| disk.get_height() > own.disk.get_height()) else {
            return Ok(());
        };
        let history = source.history.clone();
        self.report.state_sync_count += 1;
        self.stop_process(index, |_, unsynced_count| unsynced_count)?;
        for (batch, proof) in history {
            self.machines[index].disk.apply_record(Record::Finalized { batch, proof });
        }
        self.start_process(index);
        for peer in 0..self.machines.len() {
            if self.machines[index].links[peer].is_some() {
                self.report_link(index, peer);
            }
        }
        Ok(())
    }

    fn send_message(
        &mut self,
        from: usize,
        recipients: &[ValidatorIndex],
        message: &Message,
    ) -> Result<(), Violation> {
        let frame: Rc<[u8]> = encode(message).into();
        if frame.len() > MAX_MESSAGE_BYTES {
            let detail =
                format!("machine {from} sent {} bytes of {}", frame.len(), message.get_name());
            return Property::Bounds.require(!self.machines[from].is_honest, || detail);
        }
        tracing::debug!(kind = message.get_name(), to = ?recipients.iter().map(|it| it.0).collect::<Vec<_>>());
        if self.is_measuring() && self.machines[from].is_honest {
            self.report.count_messages(message.get_name(), recipients.len(), frame.len());
        }
        self.report.sample_frames.entry(message.get_name()).or_insert_with(|| frame.to_vec());
        let cpu_us = self.apply_contention(from, self.scenario.contention.send_cpu_us);
        for &recipient in recipients {
            for to in self.find_machines(recipient) {
                let Some(link_id) = self.machines[from].links[to] else { continue };
                let (now_ms, is_bulk) = (self.now_ms, message.is_bulk());
                let sent_ms =
                    self.network.transmit_frame(now_ms, from, frame.len(), is_bulk, cpu_us);
                for delay_ms in
                    self.network.draw_delays(&mut self.rng, from, to).into_iter().flatten()
                {
                    let event = Event::Frame { from, to, link_id, frame: frame.clone() };
                    self.schedule(sent_ms - now_ms + delay_ms, event);
                }
            }
        }
        Ok(())
    }

    fn store_record(&mut self, index: usize, sequence: u64, record: Record) {
        if self.scenario.planted_bug == Some(PlantedBug::SkippedFsync) {
            self.push_input(index, create_acknowledgement(sequence, &record));
        }
        let lane = usize::from(matches!(record, Record::Finalized { .. }));
        self.machines[index].process_mut().lanes[lane].unsynced.push_back((sequence, record));
        self.start_sync(index, lane);
    }

    fn start_sync(&mut self, index: usize, lane: usize) {
        let write_lane = &mut self.machines[index].process_mut().lanes[lane];
        let record_count = write_lane.unsynced.len();
        if record_count > 0 && !std::mem::replace(&mut write_lane.is_syncing, true) {
            let duration_ms = match self.scenario.planted_bug {
                Some(PlantedBug::SkippedFsync) => WRITEBACK_MS,
                _ if self.rng.random_ratio(1, 200) => self.rng.random_range(10..=60),
                _ => self.rng.random_range(1..=5),
            } + 10 * u64::from(self.scenario.slow_disks.contains(&index))
                + u64::from(lane == 1 && self.machines[index].is_honest)
                    * self.scenario.history_sync_ms;
            self.schedule_for_process(
                index,
                duration_ms,
                ProcessEvent::Sync { lane, record_count },
            );
        }
    }

    fn run_job(&mut self, index: usize, job: Job) {
        let machine = &mut self.machines[index];
        let start_us = machine.meter.get_total_us();
        let result = job.run(&machine.context);
        let duration_us = machine.meter.get_total_us() - start_us;
        let duration_us = self.apply_contention(index, duration_us);
        let workers = &mut self.machines[index].process_mut().workers_free_us;
        workers.sort_unstable();
        workers[0] = workers[0].max(self.now_ms * 1000) + duration_us;
        let delay_ms = workers[0].div_ceil(1000) - self.now_ms;
        self.schedule_for_process(index, delay_ms, ProcessEvent::Input(Input::Job(result.into())));
    }

    fn start_proof(&mut self, index: usize) {
        let process = self.machines[index].process_mut();
        process
            .prove_queue
            .retain(|task| task.chain.last().is_some_and(|it| it.height > process.height));
        let Some(task) = process.prove_queue.pop_front_if(|_| !process.is_proving) else { return };
        process.is_proving = true;
        let proof = self.oracle.prove_task(&task);
        let operation_count = proof.as_ref().map_or(0, |proof| proof.outcomes.len());
        let thread_count = self.machines[index].context.prover_thread_count;
        let duration_ms = self.scenario.prover.compute_duration_ms(operation_count, thread_count);
        let duration_ms = match self.scenario.contention.max_proof_slowdown_percent {
            0 => duration_ms,
            max_percent => duration_ms * (100 + self.rng.random_range(0..=max_percent)) / 100,
        };
        let duration_ms =
            duration_ms + self.warm_up_prover(index) + self.rng.random_range(0..=duration_ms / 10);
        self.report.proof_count += u64::from(self.is_measuring());
        self.schedule_for_process(index, duration_ms, ProcessEvent::Proved(proof.map(Box::new)));
    }

    /// Returns the time until the prover is warm.
    fn warm_up_prover(&mut self, index: usize) -> u64 {
        let process = self.machines[index].process_mut();
        process.last_warm_up_ms = self.now_ms;
        process
            .warm_at_ms
            .get_or_insert(self.now_ms + self.scenario.prover.cold_start_ms)
            .saturating_sub(self.now_ms)
    }

    /// The time that work of `cpu_us` takes on machine `index` now.
    pub fn apply_contention(&self, index: usize, cpu_us: u64) -> u64 {
        let is_proving = self.machines[index].process.as_ref().is_some_and(|it| it.is_proving);
        let percent = u64::from(is_proving) * self.scenario.contention.proving_slowdown_percent;
        cpu_us * (100 + percent) / 100
    }

    pub fn is_measuring(&self) -> bool {
        let workload = &self.scenario.workload;
        (workload.measure_from_ms..workload.end_ms).contains(&self.now_ms)
    }
}

fn create_acknowledgement(sequence: u64, record: &Record) -> Input {
    match record {
        Record::Finalized { batch, .. } => Input::FinalizedSynced(batch.header().height),
        _ => Input::Synced(sequence),
    }
}
