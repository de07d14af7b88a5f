//! The log on the voting path: safety records, batches and proved headers.
//!
//! The file starts with a checkpoint of all that is still needed, and each group commit adds one
//! frame with one fsync. A new checkpoint atomically replaces a file that has grown.
//!
//! A bad frame is either a torn write, which is trimmed, or damage to an acknowledged one, which
//! voids the safety record. Two facts show that it was acknowledged: a frame follows it, or the
//! watermark file points past it. The watermark is written after the fsync and is not synced itself,
//! so it may lag after a power loss but is never ahead.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    BatchId, ChainBatch, FinalityHeader, Height, Outcome, Record, SafetyRecord, encode,
};

use crate::Result;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{FILE_HEADER_BYTES, FrameReader, FrameWriter, read_value, write_value};

pub(crate) const LOG_NAME: &str = "voting.log";
pub(crate) const WATERMARK_NAME: &str = "voting.watermark";

/// The effect of all records so far.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct VotingState {
    pub safety: Option<SafetyRecord>,
    /// The number only orders the entries: it is the height, or the round in a log of version 1.
    pub batches: BTreeMap<(u64, BatchId), Arc<ChainBatch>>,
    pub proved: BTreeMap<(Height, BatchId), (FinalityHeader, Vec<Outcome>)>,
}

#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
struct Watermark {
    /// The number of checkpoints so far.
    generation: u64,
    length: u64,
}

pub(crate) struct VotingLog {
    directory: Directory,
    pub state: VotingState,
    generation: u64,
    log: FrameWriter,
    watermark: FrameWriter,
    checkpoint_bytes: u64,
    max_growth_bytes: u64,
}

impl VotingLog {
    /// Writes the log of a validator that has never voted.
    pub fn init(directory: &Directory) -> Result<()> {
        let state = VotingState { safety: Some(SafetyRecord::default()), ..Default::default() };
        write_value(directory, LOG_NAME, &(0u64, state)).map(drop)
    }

    /// Replays the log and replaces it with a checkpoint, so that a repair is atomic.
    pub fn open(directory: &Directory, max_growth_bytes: u64) -> Result<Self> {
        let acknowledged: Watermark =
            tolerate_loss(read_value(directory, WATERMARK_NAME))?.unwrap_or_default();
        let (state, generation) =
            tolerate_loss(replay_log(directory, acknowledged))?.unwrap_or_default();
        let generation = generation.max(acknowledged.generation) + 1;
        let log = write_value(directory, LOG_NAME, &(generation, &state))?;
        let length = log.get_length();
        Ok(Self {
            directory: directory.clone(),
            state,
            generation,
            log,
            watermark: write_value(directory, WATERMARK_NAME, &Watermark { generation, length })?,
            checkpoint_bytes: length,
            max_growth_bytes,
        })
    }

    /// Makes `records` durable. `finalized` is the last durable header, which bounds what is kept.
    pub fn append(&mut self, records: &[&Record], finalized: Option<FinalityHeader>) -> Result<()> {
        records.iter().for_each(|record| self.state.apply(record));
        self.state.evict_finalized(finalized);
        let growth_bytes = self.log.get_length() - self.checkpoint_bytes;
        if growth_bytes > self.max_growth_bytes.max(self.checkpoint_bytes) {
            self.generation += 1;
            self.log = write_value(&self.directory, LOG_NAME, &(self.generation, &self.state))?;
            self.checkpoint_bytes = self.log.get_length();
        } else {
            self.log.append_frame(&encode(&records))?;
            self.log.sync()?;
        }
        let watermark = Watermark { generation: self.generation, length: self.log.get_length() };
        self.watermark.overwrite_first_frame(&encode(&watermark))
    }
}

impl VotingState {
    pub fn evict_finalized(&mut self, finalized: Option<FinalityHeader>) {
        if let Some(header) = finalized {
            self.batches.retain(|_, batch| batch.is_above(header.height));
            self.proved.retain(|&(height, _), _| height > header.height);
        }
    }

    fn apply(&mut self, record: &Record) {
        match record {
            Record::Safety(safety) => self.safety = Some((**safety).clone()),
            Record::Batch(batch) => {
                self.batches.insert((batch.height.0, batch.id), batch.clone());
            }
            Record::Proved { header, outcomes } => {
                self.proved.insert((header.height, header.batch_id), (*header, outcomes.clone()));
            }
            Record::Finalized { .. } => {}
        }
    }
}

/// Returns the state after the last good frame, and the log's generation.
fn replay_log(directory: &Directory, acknowledged: Watermark) -> Result<(VotingState, u64)> {
    let reader = FrameReader::open(directory, LOG_NAME)?;
    let ((generation, mut state), mut length) =
        reader.read_value::<(u64, VotingState)>(FILE_HEADER_BYTES)?;
    loop {
        match reader.read_value::<Vec<Record>>(length) {
            Ok((records, next_offset)) => {
                records.iter().for_each(|record| state.apply(record));
                length = next_offset;
            }
            Err(error) if error.is_data_loss() => break,
            Err(error) => return Err(error),
        }
    }
    if (Watermark { generation, length }) < acknowledged
        || reader.find_frame_after(length)?.is_some()
    {
        tracing::warn!(offset = length, "the voting log lost acknowledged records; rejoining");
        state.safety = None;
    }
    Ok((state, generation))
}
