//! A run: an immutable file of sorted entries for a range of heights.
//!
//! Entries are delta-encoded in pages of a fixed size, so a binary search needs no table. Each page
//! starts with the sum of all earlier changes in the file, so the net change of an account over any
//! heights costs two searches, however busy the account is.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use integer_encoding::VarInt;
use silverbrook_types::compact::take_varint;
use silverbrook_types::encode;

use super::entry::Entry;
use crate::Result;
use crate::disk::{Directory, format_range_name};
use crate::frame::{FILE_HEADER_BYTES, FRAME_HEADER_BYTES, FrameReader, FrameWriter};

/// Changes with the kinds of key that are indexed. A run with another extension is rebuilt.
pub(super) const RUN_EXTENSION: &str = "run2";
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

pub(super) struct RunWriter {
    directory: Directory,
    file: FrameWriter,
    trailer: Trailer,
    /// The wrapping sum of the changes in the pages that are written.
    sum: i64,
    /// The entries that do not fill a page yet.
    pending: Vec<Entry>,
}

/// A page, decoded up to some entry.
pub(super) struct Page {
    /// The wrapping sum of the changes in all earlier pages.
    sum: i64,
    pub entries: Vec<Entry>,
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

    pub fn mark_obsolete(&self) {
        self.is_obsolete.store(true, Ordering::Relaxed);
    }

    pub fn open_reader(&self) -> Result<FrameReader> {
        FrameReader::open(&self.directory, &self.name)
    }

    /// Decodes a page up to and including its first entry that is not before `end`.
    pub fn read_page(&self, reader: &FrameReader, index: u64, end: (u64, u64)) -> Result<Page> {
        let offset = FILE_HEADER_BYTES + index * PAGE_BYTES;
        let (payload, _) = reader.read_frame(offset)?;
        let page = decode_page(&payload, self.trailer.heights.start, end);
        page.filter(|page| !page.entries.is_empty()).ok_or_else(|| reader.report_damage(offset))
    }

    /// The first `limit` of `heights` that have an entry for `key`.
    pub fn find_heights(&self, key: u64, heights: &Range<u64>, limit: usize) -> Result<Vec<u64>> {
        let (reader, range) = (self.open_reader()?, (key, heights.start)..(key, heights.end));
        let mut found = Vec::new();
        for index in self.find_page(&reader, range.start)?..self.trailer.page_count {
            let entries = self.read_page(&reader, index, range.end)?.entries;
            let matching = entries.iter().filter(|entry| range.contains(&entry.get_position()));
            found.extend(matching.map(|entry| entry.height).take(limit - found.len()));
            if found.len() == limit || entries[entries.len() - 1].get_position() >= range.end {
                break;
            }
        }
        Ok(found)
    }

    /// The wrapping sum of the changes of `key` in `heights`.
    pub fn sum_changes(&self, key: u64, heights: &Range<u64>) -> Result<i64> {
        if self.trailer.page_count == 0 {
            return Ok(0);
        }
        let reader = self.open_reader()?;
        let sum_before = |target| -> Result<i64> {
            let page = self.read_page(&reader, self.find_page(&reader, target)?, target)?;
            let before = page.entries.iter().filter(|entry| entry.get_position() < target);
            Ok(before.fold(page.sum, |sum, entry| sum.wrapping_add(entry.change)))
        };
        Ok(sum_before((key, heights.end))?.wrapping_sub(sum_before((key, heights.start))?))
    }

    /// Calls `visit` with the entries of each page, up to the first that reaches `end_key`.
    pub fn visit_pages(&self, end_key: u64, mut visit: impl FnMut(&[Entry])) -> Result<()> {
        let reader = self.open_reader()?;
        let page_count = self.trailer.page_count.min(self.find_page(&reader, (end_key, 0))? + 1);
        for index in 0..page_count {
            visit(&self.read_page(&reader, index, (end_key, 0))?.entries);
        }
        Ok(())
    }

    /// The last page whose first entry is before `target`, or else the first page.
    fn find_page(&self, reader: &FrameReader, target: (u64, u64)) -> Result<u64> {
        let (mut pages, mut node) = (0..self.trailer.page_count, 1);
        while pages.end - pages.start > 1 {
            let middle = pages.start.midpoint(pages.end);
            let probe = self.probes.get(node);
            let first = match probe.and_then(OnceLock::get) {
                Some(&first) => first,
                None => {
                    let first = self.read_page(reader, middle, (0, 0))?.entries[0].get_position();
                    probe.map_or(first, |probe| *probe.get_or_init(|| first))
                }
            };
            let is_before = first < target;
            pages = if is_before { middle..pages.end } else { pages.start..middle };
            node = 2 * node + usize::from(is_before);
        }
        Ok(pages.start)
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

impl RunWriter {
    pub fn create(
        directory: &Directory,
        heights: Range<u64>,
        first_timestamp_ms: u64,
    ) -> Result<Self> {
        directory.recreate()?;
        Ok(Self {
            directory: directory.clone(),
            file: FrameWriter::create(directory)?,
            trailer: Trailer { heights, first_timestamp_ms, page_count: 0 },
            sum: 0,
            pending: Vec::new(),
        })
    }

    /// Adds sorted `entries` that follow all earlier ones.
    pub fn append(&mut self, entries: &[Entry]) -> Result<()> {
        self.pending.extend_from_slice(entries);
        // An entry takes at least three bytes, so this many fill a page.
        self.write_pages(PAYLOAD_BYTES / 3)
    }

    pub fn finish(mut self, extension: &str) -> Result<Run> {
        self.write_pages(0)?;
        self.file.append_frame(&encode(&self.trailer))?;
        // A random suffix keeps a rebuilt run apart from a damaged one that is still being read.
        let extension = format!("{extension}.{:08x}", rand::random::<u32>());
        let name = format_range_name(&self.trailer.heights, &extension);
        self.file.publish(&name)?;
        Run::open(&self.directory, &name)
    }

    /// Writes pages until at most `max_pending_count` entries are pending.
    fn write_pages(&mut self, max_pending_count: usize) -> Result<()> {
        let mut pending = &self.pending[..];
        while pending.len() > max_pending_count {
            let (payload, entry_count) = encode_page(pending, self.trailer.heights.start, self.sum);
            self.file.append_frame(&payload)?;
            self.trailer.page_count += 1;
            let written = pending[..entry_count].iter();
            self.sum = written.fold(self.sum, |sum, entry| sum.wrapping_add(entry.change));
            pending = &pending[entry_count..];
        }
        self.pending.drain(..self.pending.len() - pending.len());
        Ok(())
    }
}

/// Encodes as many of `entries` as fit, and returns their number.
fn encode_page(entries: &[Entry], first_height: u64, sum: i64) -> ([u8; PAYLOAD_BYTES], usize) {
    let (mut payload, mut length, mut entry_count) = ([0; PAYLOAD_BYTES], PAGE_HEADER_BYTES, 0);
    let mut previous = Entry { height: first_height, ..Entry::default() };
    while length + MAX_ENTRY_BYTES <= PAYLOAD_BYTES
        && let Some(&entry) = entries.get(entry_count)
    {
        let base = if entry.key == previous.key { previous.height } else { first_height };
        length += (entry.key - previous.key).encode_var(&mut payload[length..]);
        length += (entry.height - base).encode_var(&mut payload[length..]);
        length += entry.change.encode_var(&mut payload[length..]);
        (previous, entry_count) = (entry, entry_count + 1);
    }
    payload[..PAGE_HEADER_BYTES].copy_from_slice(&encode(&(entry_count as u16, sum)));
    (payload, entry_count)
}

fn decode_page(mut payload: &[u8], first_height: u64, end: (u64, u64)) -> Option<Page> {
    let input = &mut payload;
    let (entry_count, sum): (u16, i64) = BorshDeserialize::deserialize(input).ok()?;
    let mut entries = Vec::with_capacity(entry_count.into());
    let mut previous = Entry { height: first_height, ..Entry::default() };
    for _ in 0..entry_count {
        let key = previous.key.checked_add(take_varint(input)?)?;
        let base = if key == previous.key { previous.height } else { first_height };
        let height = base.checked_add(take_varint(input)?)?;
        previous = Entry { key, height, change: take_varint(input)? };
        entries.push(previous);
        if (key, height) >= end {
            break;
        }
    }
    Some(Page { sum, entries })
}
