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
    BatchId, ChainBatch, Ed25519PublicKey, Epoch, FinalityHeader, Height, QuorumCertificate,
    Record, RowOutcome, SafetyRecord, VotingEvidence, deserialize_or_default, encode,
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
    pub proved: BTreeMap<(Height, BatchId), (FinalityHeader, Vec<RowOutcome>)>,
    #[borsh(deserialize_with = "deserialize_or_default")]
    pub extension: VotingExtension,
}

/// The fields that version 4 has added to a checkpoint.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct VotingExtension {
    /// The identity key of the validator whose votes the log records.
    pub owner: Option<Ed25519PublicKey>,
    /// By tip, the certificates of earlier safety records that order one of the stored batches.
    certificates: BTreeMap<BatchId, (Epoch, QuorumCertificate)>,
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
    pub fn init(directory: &Directory, owner: Ed25519PublicKey) -> Result<()> {
        let mut state = VotingState { safety: Some(SafetyRecord::default()), ..Default::default() };
        state.extension.owner = Some(owner);
        write_value(directory, LOG_NAME, &(0u64, state)).map(drop)
    }

    /// Replays the log and replaces it with a checkpoint, so that a repair is atomic.
    pub fn open(directory: &Directory, max_growth_bytes: u64) -> Result<Self> {
        let (state, generation) = VotingState::read(directory)?;
        let generation = generation + 1;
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
            return self.write_checkpoint();
        }
        self.log.append_frame(&encode(&records))?;
        self.log.sync()?;
        self.write_watermark()
    }

    /// Atomically replaces the file with `state`.
    pub fn write_checkpoint(&mut self) -> Result<()> {
        self.generation += 1;
        self.log = write_value(&self.directory, LOG_NAME, &(self.generation, &self.state))?;
        self.checkpoint_bytes = self.log.get_length();
        self.write_watermark()
    }

    fn write_watermark(&mut self) -> Result<()> {
        let watermark = Watermark { generation: self.generation, length: self.log.get_length() };
        self.watermark.overwrite_first_frame(&encode(&watermark))
    }
}

impl VotingState {
    /// Returns the state and the last generation, and changes no file.
    pub fn read(directory: &Directory) -> Result<(Self, u64)> {
        let acknowledged: Watermark =
            tolerate_loss(read_value(directory, WATERMARK_NAME))?.unwrap_or_default();
        let (state, generation) =
            tolerate_loss(replay_log(directory, acknowledged))?.unwrap_or_default();
        Ok((state, generation.max(acknowledged.generation)))
    }

    /// Returns whether it has removed a batch.
    pub fn evict_finalized(&mut self, finalized: Option<FinalityHeader>) -> bool {
        let batch_count = self.batches.len();
        if let Some(header) = finalized {
            self.batches.retain(|_, batch| batch.is_above(header.height));
            self.proved.retain(|&(height, _), _| height > header.height);
        }
        self.extension.certificates.retain(|&tip, (_, certificate)| {
            self.batches.keys().any(|&(_, id)| id == tip || id == certificate.statement.parent_tip)
        });
        self.batches.len() < batch_count
    }

    pub fn collect_evidence(&self) -> VotingEvidence {
        let earlier = self.extension.certificates.values().cloned();
        VotingEvidence {
            certificates: earlier.chain(self.safety.clone().and_then(take_certificate)).collect(),
            batches: self.batches.values().cloned().collect(),
            signed_headers: self.proved.values().map(|(header, _)| *header).collect(),
        }
    }

    pub fn replace_safety(&mut self, safety: Option<SafetyRecord>) {
        if let Some(entry) = std::mem::replace(&mut self.safety, safety).and_then(take_certificate)
        {
            self.extension.certificates.insert(entry.1.statement.tip, entry);
        }
    }

    fn apply(&mut self, record: &Record) {
        match record {
            Record::Safety(safety) => self.replace_safety(Some((**safety).clone())),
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

fn take_certificate(record: SafetyRecord) -> Option<(Epoch, QuorumCertificate)> {
    Some((record.epoch, record.high_certificate?))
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
        state.replace_safety(None);
    }
    Ok((state, generation))
}
