//! Group commit of the replica's records, in two lanes, so that no vote waits for a proof's fsync.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use silverbrook_storage::Storage;
use silverbrook_types::Record;
use silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;

use crate::NodeError;
use crate::driver_handle::{DriverHandle, Input, Watermark};
use crate::metrics::Metrics;
use crate::supervisor::{Priority, Supervisor};
use crate::write_monitor::WriteMonitor;

pub(crate) struct Handles {
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub driver: DriverHandle,
    pub write_monitor: Arc<WriteMonitor>,
}

/// A write never blocks. The replica thread bounds the queues: it handles no peer message while
/// [`Self::is_backlogged`] holds.
pub(crate) struct StorageWriter {
    voting: Sender<Write>,
    history: Sender<Write>,
}

/// Records that the replica outputs together. Its drop hands those of the voting log to their lane at
/// once: the first alone would start an fsync, and the vote that needs all would wait for two.
pub(crate) struct RecordGroup<'a> {
    writer: &'a StorageWriter,
    generation: u64,
    voting_records: Vec<Record>,
    last_sequence: u64,
}

enum Write {
    Records {
        generation: u64,
        watermark: Watermark,
        records: Vec<Record>,
    },
    /// Dropped once all earlier records are durable.
    Barrier {
        _sender: Sender<()>,
    },
}

/// What the replica thread does with its peers' frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FramePolicy {
    Handle,
    Postpone,
    Discard,
}

/// The start of the writer's current backlog.
#[derive(Default)]
pub(crate) struct BacklogTimer(Option<Instant>);

impl BacklogTimer {
    /// The frames of a longer time, handled at once, would overdraw an honest peer's budget (rule B4).
    const MAX_POSTPONEMENT: Duration = Duration::from_secs(1);

    pub fn select_policy(&mut self, now: Instant, is_backlogged: bool) -> FramePolicy {
        self.0 = is_backlogged.then(|| self.0.unwrap_or(now));
        match self.0 {
            None => FramePolicy::Handle,
            Some(start) if now - start <= Self::MAX_POSTPONEMENT => FramePolicy::Postpone,
            Some(_) => FramePolicy::Discard,
        }
    }
}

impl StorageWriter {
    pub fn start(handles: &Arc<Handles>) -> Result<Self, NodeError> {
        let start_lane = |name| {
            let (shared, (sender, writes)) = (handles.clone(), crossbeam_channel::unbounded());
            let run = move || run_lane(&shared, name, &writes);
            handles.supervisor.spawn_thread(name, Priority::Voting, run).map(|()| sender)
        };
        Ok(Self { voting: start_lane("fsync")?, history: start_lane("fsync_history")? })
    }

    /// Once its records are durable, the replica thread gets an [`Input::Synced`] with `generation`.
    pub fn start_group(&self, generation: u64) -> RecordGroup<'_> {
        RecordGroup { writer: self, generation, voting_records: Vec::new(), last_sequence: 0 }
    }

    /// Whether a whole window of finalized heights waits for the write in progress.
    pub fn is_backlogged(&self) -> bool {
        self.history.len() as u64 >= MAX_UNFINALIZED_BATCHES
    }

    /// Blocks until all earlier records are durable, or the node stops.
    pub fn flush(&self, supervisor: &Supervisor) {
        let (sender, barriers) = crossbeam_channel::bounded(0);
        self.voting.send(Write::Barrier { _sender: sender.clone() }).ok();
        self.history.send(Write::Barrier { _sender: sender }).ok();
        supervisor.receive(&barriers);
    }
}

impl RecordGroup<'_> {
    pub fn push(&mut self, sequence: u64, record: Record) {
        if let Record::Finalized { batch, .. } = &record {
            self.send_records(Watermark::History(batch.header().height), vec![record]);
        } else {
            self.voting_records.push(record);
            self.last_sequence = sequence;
        }
    }

    fn send_records(&self, watermark: Watermark, records: Vec<Record>) {
        let lane = match watermark {
            Watermark::Voting { .. } => &self.writer.voting,
            Watermark::History(_) => &self.writer.history,
        };
        // A lane ends only when the node stops.
        lane.send(Write::Records { generation: self.generation, watermark, records }).ok();
    }
}

impl Drop for RecordGroup<'_> {
    fn drop(&mut self) {
        let records = std::mem::take(&mut self.voting_records);
        if !records.is_empty() {
            self.send_records(Watermark::Voting { sequence: self.last_sequence }, records);
        }
    }
}

/// Writes all that queued up during the previous fsync with the next one.
fn run_lane(
    handles: &Handles,
    stage: &'static str,
    writes: &Receiver<Write>,
) -> Result<(), NodeError> {
    while let Some(first) = handles.supervisor.receive(writes) {
        let (mut records, mut barriers, mut synced) = (Vec::new(), Vec::new(), None);
        for write in std::iter::once(first).chain(writes.try_iter().take(writes.len())) {
            match write {
                Write::Records { generation, watermark, records: group } => {
                    records.extend(group);
                    synced = Some(Input::Synced { generation, watermark });
                }
                barrier => barriers.push(barrier),
            }
        }
        if let Some(synced) = synced {
            let append = || handles.storage.append(&records);
            handles
                .metrics
                .measure_stage(stage, || handles.write_monitor.monitor_write(stage, append))?;
            handles.driver.send(synced);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_postponed_for_a_second_of_each_backlog_and_then_discarded() {
        use FramePolicy::*;
        let (mut timer, start) = (BacklogTimer::default(), Instant::now());
        for (seconds, is_backlogged, expected) in [
            (0, false, Handle),
            (5, true, Postpone),
            (7, true, Discard),
            (8, false, Handle),
            (9, true, Postpone),
        ] {
            let now = start + Duration::from_secs(seconds);
            assert_eq!(timer.select_policy(now, is_backlogged), expected, "after {seconds} s");
        }
    }

    #[test]
    fn voting_records_of_a_group_reach_their_lane_in_one_write() {
        let [(voting, writes), (history, _)] = [(); 2].map(|()| crossbeam_channel::unbounded());
        let writer = StorageWriter { voting, history };
        drop(writer.start_group(0));
        let mut group = writer.start_group(0);
        (1..=2).for_each(|sequence| group.push(sequence, Record::Safety(Box::default())));
        assert!(writes.is_empty());
        drop(group);
        assert!(matches!(
            writes.try_iter().collect::<Vec<_>>().as_slice(),
            [Write::Records { watermark: Watermark::Voting { sequence: 2 }, records, .. }] if records.len() == 2
        ));
    }

    #[test]
    fn writer_is_backlogged_while_a_window_of_writes_waits() {
        let [(voting, _), (history, writes)] = [(); 2].map(|()| crossbeam_channel::unbounded());
        let writer = StorageWriter { voting, history };
        for _ in 0..MAX_UNFINALIZED_BATCHES {
            assert!(!writer.is_backlogged());
            writer
                .history
                .send(Write::Barrier { _sender: crossbeam_channel::bounded(0).0 })
                .unwrap();
        }
        assert!(writer.is_backlogged());
        writes.recv().unwrap();
        assert!(!writer.is_backlogged());
    }
}
