//! Snapshots of all accounts, quotas and grants, in chunks that can be read singly for state sync.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_types::{
    Account, FinalityHeader, Grant, GrantTable, Height, deserialize_or_default, encode,
};

use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{FILE_HEADER_BYTES, FRAME_HEADER_BYTES, FrameReader, FrameWriter};
use crate::{Result, StorageError};

pub const SNAPSHOT_CHUNK_ACCOUNTS: usize = 1 << 16;
pub const SNAPSHOT_CHUNK_GRANTS: usize = 1 << 14;
pub(crate) const SNAPSHOTS_NAME: &str = "snapshots";
const SUFFIX: &str = ".snapshot";
pub(crate) const DAMAGED_SUFFIX: &str = ".damaged";
const ACCOUNT_LIST: ChunkedList =
    ChunkedList { chunk_length: SNAPSHOT_CHUNK_ACCOUNTS, item_bytes: 10 };
const GRANT_LIST: ChunkedList = ChunkedList { chunk_length: SNAPSHOT_CHUNK_GRANTS, item_bytes: 31 };

/// The ledger's state after the batch at `height`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub height: Height,
    pub accounts: Vec<Account>,
    pub quotas: Vec<u32>,
    /// Empty after a rewind, so such a snapshot is never stored.
    pub grants: GrantTable,
}

/// Up to [`SNAPSHOT_CHUNK_ACCOUNTS`] consecutive accounts of a snapshot, and up to
/// [`SNAPSHOT_CHUNK_GRANTS`] consecutive grants.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotChunk {
    /// The number of accounts in the whole snapshot.
    pub account_count: u32,
    pub quotas: Vec<u32>,
    pub accounts: Vec<Account>,
    /// The number of grants in the whole snapshot.
    pub grant_count: u32,
    pub grants: Vec<Grant>,
    /// That of the snapshot's [`GrantTable`].
    pub unopened_count: u32,
}

/// The first frame. The frames of the accounts follow, and then those of the grants.
#[derive(BorshSerialize, BorshDeserialize)]
struct SnapshotHeader {
    height: Height,
    account_count: u32,
    quotas: Vec<u32>,
    #[borsh(deserialize_with = "deserialize_or_default")]
    counts: GrantCounts,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct GrantCounts {
    grant_count: u32,
    #[borsh(deserialize_with = "deserialize_or_default")]
    unopened_count: u32,
}

/// Items of one size, with a frame for each chunk, so that a chunk's offset follows from its index.
struct ChunkedList {
    chunk_length: usize,
    item_bytes: u64,
}

impl ChunkedList {
    /// The bytes of the frames that hold the first `item_count` items. Each has a length prefix.
    fn count_bytes(&self, item_count: u32) -> u64 {
        let chunk_count = u64::from(item_count).div_ceil(self.chunk_length as u64);
        chunk_count * (FRAME_HEADER_BYTES + 4) + u64::from(item_count) * self.item_bytes
    }

    fn write_items(
        &self,
        writer: &mut FrameWriter,
        items: impl Iterator<Item: BorshSerialize>,
    ) -> Result<()> {
        for chunk in &items.chunks(self.chunk_length) {
            writer.append_frame(&encode(&chunk.collect_vec()))?;
        }
        Ok(())
    }

    /// Reads the chunks at `indexes` of the list that starts at `offset` and has `item_count` items.
    fn read_chunks<T: BorshDeserialize>(
        &self,
        reader: &FrameReader,
        (offset, item_count): (u64, u32),
        indexes: Range<u32>,
    ) -> Result<Vec<T>> {
        let chunk_length = self.chunk_length as u32;
        let indexes = indexes.start..indexes.end.min(item_count.div_ceil(chunk_length));
        let mut items =
            Vec::with_capacity((indexes.len() * self.chunk_length).min(item_count as usize));
        for index in indexes {
            let chunk_offset = offset + self.count_bytes(index * chunk_length);
            items.extend(reader.read_value::<Vec<T>>(chunk_offset)?.0);
        }
        Ok(items)
    }
}

/// Whether the `operation_count` operations from the snapshot at `previous` to `current` call for
/// the next. It bounds what a restart replays, and at high rates how often all accounts are written.
pub fn is_snapshot_due(
    previous: &FinalityHeader,
    current: &FinalityHeader,
    operation_count: u64,
    account_count: u32,
    max_height_count: u64,
) -> bool {
    const MIN_INTERVAL_MS: u64 = 30_000;
    let elapsed_ms = current.timestamp_ms.saturating_sub(previous.timestamp_ms);
    (operation_count >= count_snapshot_operations(account_count) && elapsed_ms >= MIN_INTERVAL_MS)
        || current.height.0 - previous.height.0 >= max_height_count
}

/// The operations between two snapshots. Beyond 12 million accounts, their writes per operation stay constant.
pub fn count_snapshot_operations(account_count: u32) -> u64 {
    u64::from(account_count / 4).max(3_000_000)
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
        grants: &GrantTable,
    ) -> Result<()> {
        let mut writer = FrameWriter::create(&self.0)?;
        let (account_count, grant_count) =
            (accounts.len() as u32, grants.iterate_grants().count() as u32);
        let counts = GrantCounts { grant_count, unopened_count: grants.get_unopened_count() };
        let header = SnapshotHeader { height, account_count, quotas: quotas.to_vec(), counts };
        writer.append_frame(&encode(&header))?;
        ACCOUNT_LIST.write_items(&mut writer, accounts)?;
        GRANT_LIST.write_items(&mut writer, grants.iterate_grants())?;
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
        self.read_file(&format_name(height), height)
    }

    fn read_file(&self, name: &str, height: Height) -> Result<Snapshot> {
        let reader = FrameReader::open(&self.0, name)?;
        let SnapshotChunk { accounts, quotas, grants, unopened_count, .. } =
            read_chunks(&reader, height, 0..u32::MAX)?;
        let grants =
            GrantTable::from_grants(&grants).map(|it| it.with_unopened_count(unopened_count));
        let grants = grants.ok_or_else(|| reader.report_damage(FILE_HEADER_BYTES))?;
        Ok(Snapshot { height, accounts, quotas, grants })
    }

    /// A chunk past the last has neither accounts nor grants.
    pub fn read_chunk(&self, height: Height, chunk_index: u32) -> Result<Option<SnapshotChunk>> {
        let indexes = chunk_index..chunk_index.saturating_add(1);
        let result = FrameReader::open(&self.0, &format_name(height))
            .and_then(|reader| read_chunks(&reader, height, indexes));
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

    /// Renames back each quarantined snapshot that is intact, because its read error has ended.
    pub fn restore_quarantined(&self) -> Result<()> {
        for height in self.list_damaged()? {
            let name = format_damaged_name(height);
            if tolerate_loss(self.read_file(&name, height))?.is_some() {
                self.0.rename(&name, &format_name(height))?;
            }
        }
        Ok(())
    }

    pub fn remove_damaged(&self) -> Result<()> {
        self.list_damaged()?.into_iter().try_for_each(|it| self.0.remove(&format_damaged_name(it)))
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

/// Joins the chunks at `indexes` of the snapshot of `height`.
fn read_chunks(reader: &FrameReader, height: Height, indexes: Range<u32>) -> Result<SnapshotChunk> {
    let (header, offset) = reader.read_value::<SnapshotHeader>(FILE_HEADER_BYTES)?;
    let SnapshotHeader { account_count, quotas, counts, .. } = header;
    let GrantCounts { grant_count, unopened_count } = counts;
    if header.height != height {
        return Err(reader.report_damage(FILE_HEADER_BYTES));
    }
    let accounts = ACCOUNT_LIST.read_chunks(reader, (offset, account_count), indexes.clone())?;
    let grants_offset = offset + ACCOUNT_LIST.count_bytes(account_count);
    let grants = GRANT_LIST.read_chunks(reader, (grants_offset, grant_count), indexes)?;
    Ok(SnapshotChunk { account_count, quotas, accounts, grant_count, grants, unopened_count })
}

pub(crate) fn format_name(height: Height) -> String {
    format!("{:013}{SUFFIX}", height.0)
}

fn format_damaged_name(height: Height) -> String {
    format!("{:013}{DAMAGED_SUFFIX}", height.0)
}
