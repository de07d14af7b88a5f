//! A run: an immutable file of sorted entries for a range of heights.
//!
//! Entries are delta-encoded in pages of a fixed size, so a binary search needs no table. Each page
//! starts with the sum of all earlier changes in the file, so the net change of an account over any
//! heights costs two searches, however busy the account is.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::encode;

use super::entry::Entry;
use crate::Result;
use crate::codec::{put_varint, take_varint};
use crate::disk::{Directory, format_range_name};
use crate::frame::{FILE_HEADER_BYTES, FRAME_HEADER_BYTES, FrameReader, FrameWriter};

pub(super) const EXTENSION: &str = "run";
pub(super) const PAGE_BYTES: u64 = 4096;
const PAYLOAD_BYTES: usize = (PAGE_BYTES - FRAME_HEADER_BYTES) as usize;
/// A page starts with its entry count (`u16`) and the sum of earlier changes (`i64`).
const PAGE_HEADER_BYTES: usize = 10;
const MAX_ENTRY_BYTES: usize = 30;
const TRAILER_BYTES: u64 = FRAME_HEADER_BYTES + 32;
/// The first ten steps of a search are answered from memory.
const MAX_CACHED_PROBES: u64 = 1024;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Trailer {
    pub heights: Range<u64>,
    pub first_timestamp_ms: u64,
    pub page_count: u64,
}

pub(super) struct Run {
    directory: Directory,
    name: String,
    pub trailer: Trailer,
    /// The first key and height of the page at each node of the search tree, in heap order.
    probes: Box<[OnceLock<(u64, u64)>]>,
    /// Whether to delete the file once the last reader is done.
    is_obsolete: AtomicBool,
}

/// Iterates over a run from the start of a page.
pub(super) struct Cursor {
    reader: FrameReader,
    first_height: u64,
    pages: Range<u64>,
    payload: Vec<u8>,
    payload_offset: usize,
    remaining_count: u16,
    previous: Entry,
    /// The sum of the changes of all entries before the next one.
    sum: i64,
}

impl Run {
    pub fn open(directory: &Directory, name: &str) -> Result<Self> {
        let reader = FrameReader::open(directory, name)?;
        let offset = reader.get_length()?.saturating_sub(TRAILER_BYTES);
        let (trailer, _) = reader.read_value::<Trailer>(offset)?;
        let probe_count = trailer.page_count.next_power_of_two().min(MAX_CACHED_PROBES);
        Ok(Self {
            directory: directory.clone(),
            name: name.to_owned(),
            trailer,
            probes: (0..probe_count).map(|_| OnceLock::new()).collect(),
            is_obsolete: AtomicBool::new(false),
        })
    }

    /// Writes the sorted `entries`. Returns `None` if `is_stopping` is set meanwhile.
    pub fn write(
        directory: &Directory,
        heights: Range<u64>,
        first_timestamp_ms: u64,
        entries: impl Iterator<Item = Result<Entry>>,
        is_stopping: &AtomicBool,
    ) -> Result<Option<Self>> {
        let mut writer = FrameWriter::create(directory)?;
        let mut entries = entries.peekable();
        let (mut sum, mut page_count) = (0i64, 0);
        let mut payload = Vec::with_capacity(PAYLOAD_BYTES);
        while entries.peek().is_some() {
            if is_stopping.load(Ordering::Relaxed) {
                return Ok(None);
            }
            payload.clear();
            payload.resize(PAGE_HEADER_BYTES, 0);
            let (mut entry_count, page_sum) = (0u16, sum);
            let mut previous = Entry { height: heights.start, ..Entry::default() };
            while payload.len() + MAX_ENTRY_BYTES <= PAYLOAD_BYTES
                && let Some(entry) = entries.next().transpose()?
            {
                let base = if entry.key == previous.key { previous.height } else { heights.start };
                put_varint(&mut payload, entry.key - previous.key);
                put_varint(&mut payload, entry.height - base);
                put_varint(&mut payload, entry.change);
                (previous, entry_count) = (entry, entry_count + 1);
                sum = sum.wrapping_add(entry.change);
            }
            payload[..PAGE_HEADER_BYTES].copy_from_slice(&encode(&(entry_count, page_sum)));
            payload.resize(PAYLOAD_BYTES, 0);
            writer.append_frame(&payload)?;
            page_count += 1;
        }
        // A random suffix keeps a rebuilt run apart from a damaged one that is still being read.
        let name =
            format!("{}.{:08x}", format_range_name(&heights, EXTENSION), rand::random::<u32>());
        writer.append_frame(&encode(&Trailer { heights, first_timestamp_ms, page_count }))?;
        writer.publish(&name)?;
        Self::open(directory, &name).map(Some)
    }

    pub fn mark_obsolete(&self) {
        self.is_obsolete.store(true, Ordering::Relaxed);
    }

    pub fn scan(&self) -> Result<Cursor> {
        Ok(Cursor {
            reader: FrameReader::open(&self.directory, &self.name)?,
            first_height: self.trailer.heights.start,
            pages: 0..self.trailer.page_count,
            payload: Vec::new(),
            payload_offset: 0,
            remaining_count: 0,
            previous: Entry::default(),
            sum: 0,
        })
    }

    /// The first `limit` of `heights` that have an entry for `key`.
    pub fn find_heights(&self, key: u64, heights: &Range<u64>, limit: usize) -> Result<Vec<u64>> {
        let mut cursor = self.scan()?;
        let mut next = self.seek(&mut cursor, (key, heights.start))?.1;
        let mut found = Vec::new();
        while let Some(entry) = next.filter(|entry| (entry.key, entry.height) < (key, heights.end))
            && found.len() < limit
        {
            found.push(entry.height);
            next = cursor.next().transpose()?;
        }
        Ok(found)
    }

    /// The wrapping sum of the changes of `key` in `heights`.
    pub fn sum_changes(&self, key: u64, heights: &Range<u64>) -> Result<i64> {
        let mut cursor = self.scan()?;
        let (start_sum, _) = self.seek(&mut cursor, (key, heights.start))?;
        Ok(self.seek(&mut cursor, (key, heights.end))?.0.wrapping_sub(start_sum))
    }

    /// Returns the sum of the changes of all entries before `target`, and the first entry that is
    /// not before it. `cursor` then points after that entry.
    fn seek(&self, cursor: &mut Cursor, target: (u64, u64)) -> Result<(i64, Option<Entry>)> {
        let (mut pages, mut node) = (0..self.trailer.page_count, 1);
        while pages.end - pages.start > 1 {
            let middle = pages.start.midpoint(pages.end);
            let probe = self.probes.get(node);
            let first = match probe.and_then(OnceLock::get) {
                Some(&first) => first,
                None => {
                    cursor.move_to_page(middle);
                    let entry = cursor.read_entry()?;
                    let first = (entry.key, entry.height);
                    probe.map_or(first, |probe| *probe.get_or_init(|| first))
                }
            };
            let is_before = first < target;
            pages = if is_before { middle..pages.end } else { pages.start..middle };
            node = 2 * node + usize::from(is_before);
        }
        cursor.move_to_page(pages.start);
        while let Some(entry) = cursor.next().transpose()? {
            if (entry.key, entry.height) >= target {
                return Ok((cursor.sum.wrapping_sub(entry.change), Some(entry)));
            }
        }
        Ok((cursor.sum, None))
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if *self.is_obsolete.get_mut()
            && let Err(error) = self.directory.remove(&self.name)
        {
            tracing::warn!(%error, "an obsolete index file stays until the next start");
        }
    }
}

impl Cursor {
    fn move_to_page(&mut self, page_index: u64) {
        (self.pages.start, self.remaining_count) = (page_index, 0);
    }

    fn read_entry(&mut self) -> Result<Entry> {
        if self.remaining_count == 0 {
            self.read_page()?;
        }
        let offset = FILE_HEADER_BYTES + (self.pages.start - 1) * PAGE_BYTES;
        self.decode_entry().ok_or_else(|| self.reader.report_damage(offset))
    }

    fn read_page(&mut self) -> Result<()> {
        let offset = FILE_HEADER_BYTES + self.pages.start * PAGE_BYTES;
        self.payload = self.reader.read_frame(offset)?.0;
        let header = self.payload.get(..PAGE_HEADER_BYTES).unwrap_or_default();
        (self.remaining_count, self.sum) = self.reader.decode(header, offset)?;
        self.payload_offset = PAGE_HEADER_BYTES;
        self.previous = Entry { height: self.first_height, ..Entry::default() };
        self.pages.start += 1;
        Ok(())
    }

    fn decode_entry(&mut self) -> Option<Entry> {
        let input = &mut &self.payload[self.payload_offset..];
        let key = self.previous.key.checked_add(take_varint(input)?)?;
        let base = if key == self.previous.key { self.previous.height } else { self.first_height };
        let height = base.checked_add(take_varint(input)?)?;
        self.previous = Entry { key, height, change: take_varint(input)? };
        self.payload_offset = self.payload.len() - input.len();
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        self.sum = self.sum.wrapping_add(self.previous.change);
        Some(self.previous)
    }
}

impl Iterator for Cursor {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        (self.remaining_count > 0 || !self.pages.is_empty()).then(|| self.read_entry())
    }
}
