//! Snapshots of all accounts and quotas, in chunks that can be read singly for state sync.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_types::{Account, FinalityHeader, Height, encode};

use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{FILE_HEADER_BYTES, FRAME_HEADER_BYTES, FrameReader, FrameWriter};
use crate::{Result, StorageError};

pub const SNAPSHOT_CHUNK_ACCOUNTS: usize = 1 << 16;
pub(crate) const SNAPSHOTS_NAME: &str = "snapshots";
const SUFFIX: &str = ".snapshot";
pub(crate) const DAMAGED_SUFFIX: &str = ".damaged";
/// A full chunk's frame: a length prefix and 10 bytes per account.
const CHUNK_BYTES: u64 = FRAME_HEADER_BYTES + 4 + 10 * SNAPSHOT_CHUNK_ACCOUNTS as u64;

/// The ledger's state after the batch at `height`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub height: Height,
    pub accounts: Vec<Account>,
    pub quotas: Vec<u32>,
}

/// Up to [`SNAPSHOT_CHUNK_ACCOUNTS`] consecutive accounts of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotChunk {
    /// The number of accounts in the whole snapshot.
    pub account_count: u32,
    pub quotas: Vec<u32>,
    pub accounts: Vec<Account>,
}

/// Whether the `operation_count` operations from the snapshot at `previous` to `current` call for
/// the next. It bounds what a restart replays, and at high rates how often all accounts are written.
pub fn is_snapshot_due(
    previous: &FinalityHeader,
    current: &FinalityHeader,
    operation_count: u64,
    max_height_count: u64,
) -> bool {
    const MIN_INTERVAL_MS: u64 = 30_000;
    let elapsed_ms = current.timestamp_ms.saturating_sub(previous.timestamp_ms);
    (operation_count >= 3_000_000 && elapsed_ms >= MIN_INTERVAL_MS)
        || current.height.0 - previous.height.0 >= max_height_count
}

pub(crate) struct Snapshots(pub Directory);

impl Snapshots {
    /// Heights in increasing order.
    pub fn list(&self) -> Result<Vec<Height>> {
        self.list_with_suffix(SUFFIX)
    }

    /// The heights of the quarantined snapshots, in increasing order.
    pub fn list_damaged(&self) -> Result<Vec<Height>> {
        self.list_with_suffix(DAMAGED_SUFFIX)
    }

    fn list_with_suffix(&self, suffix: &str) -> Result<Vec<Height>> {
        let parse_name = |name: &String| name.strip_suffix(suffix)?.parse().ok();
        Ok(self.0.list()?.iter().filter_map(parse_name).sorted().collect())
    }

    pub fn write(
        &self,
        height: Height,
        quotas: &[u32],
        accounts: impl ExactSizeIterator<Item = Account>,
    ) -> Result<()> {
        let mut writer = FrameWriter::create(&self.0)?;
        writer.append_frame(&encode(&(height, accounts.len() as u32, quotas)))?;
        for chunk in &accounts.chunks(SNAPSHOT_CHUNK_ACCOUNTS) {
            writer.append_frame(&encode(&chunk.collect_vec()))?;
        }
        writer.publish(&format_name(height))
    }

    pub fn read(&self, height: Height) -> Result<Option<Snapshot>> {
        self.quarantine_if_damaged(height, self.read_whole(height))
    }

    /// Unlike [`Self::read`], it changes no file.
    pub fn read_if_intact(&self, height: Height) -> Result<Option<Snapshot>> {
        tolerate_loss(self.read_whole(height))
    }

    fn read_whole(&self, height: Height) -> Result<Snapshot> {
        self.read_with(height, |reader, mut offset, account_count, quotas| {
            let mut accounts = Vec::with_capacity(account_count as usize);
            while accounts.len() < account_count as usize {
                let (chunk, next_offset) = reader.read_value::<Vec<Account>>(offset)?;
                accounts.extend(chunk);
                offset = next_offset;
            }
            Ok(Snapshot { height, accounts, quotas })
        })
    }

    /// A chunk past the last has no accounts.
    pub fn read_chunk(&self, height: Height, chunk_index: u32) -> Result<Option<SnapshotChunk>> {
        let result = self.read_with(height, |reader, offset, account_count, quotas| {
            let mut accounts = Vec::new();
            if chunk_index < account_count.div_ceil(SNAPSHOT_CHUNK_ACCOUNTS as u32) {
                accounts = reader.read_value(offset + u64::from(chunk_index) * CHUNK_BYTES)?.0;
            }
            Ok(SnapshotChunk { account_count, quotas, accounts })
        });
        self.quarantine_if_damaged(height, result)
    }

    /// Of the snapshots in `1..=finalized`, keeps the newest two, the newest at or below `aggregate`,
    /// from which peers sync, and the one after that, which replaces it when the aggregate advances.
    pub fn remove_obsolete(&self, aggregate: Height, finalized: Height) -> Result<()> {
        let mut heights = self.list()?;
        heights.retain(|height| (Height(1)..=finalized).contains(height));
        let covered_count = heights.partition_point(|&height| height <= aggregate);
        for (index, &height) in heights.iter().enumerate().rev().skip(2) {
            if index != covered_count && index + 1 != covered_count {
                self.0.remove(&format_name(height))?;
            }
        }
        let mut replaced = self.list_damaged()?;
        replaced.retain(|damaged| Some(damaged) <= heights.last());
        replaced.into_iter().try_for_each(|height| self.0.remove(&format_damaged_name(height)))
    }

    /// Calls `read` with the file, the first chunk's offset, the account count and the quotas.
    fn read_with<T>(
        &self,
        height: Height,
        read: impl FnOnce(&FrameReader, u64, u32, Vec<u32>) -> Result<T>,
    ) -> Result<T> {
        FrameReader::open(&self.0, &format_name(height)).and_then(|reader| {
            let ((actual, account_count, quotas), offset) =
                reader.read_value::<(Height, _, _)>(FILE_HEADER_BYTES)?;
            if actual != height {
                return Err(reader.report_damage(FILE_HEADER_BYTES));
            }
            read(&reader, offset, account_count, quotas)
        })
    }

    /// Renames a damaged snapshot, so that it does not count among those kept. It is deleted only
    /// once another snapshot replaces it.
    fn quarantine_if_damaged<T>(&self, height: Height, result: Result<T>) -> Result<Option<T>> {
        if let Err(StorageError::Damaged { .. }) = result {
            self.0.rename(&format_name(height), &format_damaged_name(height))?;
        }
        tolerate_loss(result)
    }
}

pub(crate) fn format_name(height: Height) -> String {
    format!("{:013}{SUFFIX}", height.0)
}

fn format_damaged_name(height: Height) -> String {
    format!("{:013}{DAMAGED_SUFFIX}", height.0)
}
