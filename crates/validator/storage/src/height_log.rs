//! A segmented log with one entry per height. Batches and proofs each have one.
//!
//! The entry of a height never changes, so segments may overlap and any good copy will do. Repair,
//! state sync and backfill therefore only ever add a segment. The heights may have gaps.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rangemap::{RangeMap, RangeSet};
use silverbrook_types::Height;

use crate::disk::{Directory, format_range_name, parse_range_name};
use crate::error::{IoContext, tolerate_loss};
use crate::frame::{FILE_HEADER_BYTES, FrameReader, FrameWriter};
use crate::segment::{self, EXTENSION, Layout, SegmentWriter};
use crate::watermark::read_watermark;
use crate::{Result, StorageError};

pub(crate) const ACTIVE_NAME: &str = "active.log";
/// The last active segment whose file header was damaged. It may hold the only copy of its entries.
const DAMAGED_ACTIVE_NAME: &str = "active.damaged";

pub(crate) struct HeightLog {
    pub directory: Directory,
    /// The directory's watermark when the log was opened. Only a validator's history has one.
    pub watermark: Height,
    segment_bytes: u64,
    writer: Mutex<Option<SegmentWriter>>,
    /// Never held during I/O.
    table: RwLock<Table>,
}

#[derive(Default)]
struct Table {
    /// Each sealed segment by its start and end, with the heights known to be damaged in it.
    sealed: BTreeMap<(u64, u64), RangeSet<u64>>,
    /// The sealed segment to read for each height.
    sources: RangeMap<u64, Range<u64>>,
    /// The durable part of the active segment.
    active: Option<(Arc<FrameReader>, Layout)>,
    /// The heights known to be damaged in the active segment.
    active_damage: RangeSet<u64>,
    /// The first height of a damaged end of the active segment. Only a read-only log has one.
    damaged_tail: Option<u64>,
    /// The heights of `sources`, and the undamaged ones of `active`.
    stored: RangeSet<u64>,
}

impl HeightLog {
    /// Opens the log for writing, and seals the segment that was active, without its torn tail.
    pub fn open(directory: Directory, segment_bytes: u64) -> Result<Self> {
        directory.prepare()?;
        match scan_active(&directory)? {
            Some((reader, layout, length)) => {
                let file = FrameWriter::resume(&directory, reader, length)?;
                SegmentWriter { file, layout }.seal()?;
            }
            None if matches!(
                FrameReader::open(&directory, ACTIVE_NAME),
                Err(StorageError::Damaged { .. })
            ) =>
            {
                directory.rename(ACTIVE_NAME, DAMAGED_ACTIVE_NAME)?
            }
            None => directory.remove(ACTIVE_NAME)?,
        }
        Ok(Self { segment_bytes, ..Self::open_read_only(directory)? })
    }

    /// Opens a log that another process may be writing.
    pub fn open_read_only(directory: Directory) -> Result<Self> {
        // The watermark precedes the segments, so that it is not ahead of them.
        let (watermark, mut table) = (read_watermark(&directory)?, Table::default());
        // The active segment comes first: if it is sealed meanwhile, the listing has it.
        let active = scan_active(&directory)?;
        let has_damaged_tail = match &active {
            Some((reader, _, length)) => is_frame_damaged(reader, *length),
            None => FrameReader::open(&directory, ACTIVE_NAME)
                .and_then(|reader| is_frame_damaged(&reader, FILE_HEADER_BYTES)),
        };
        let has_damaged_tail =
            matches!(has_damaged_tail, Ok(true) | Err(StorageError::Damaged { .. }));
        let active_end = active.as_ref().map(|(_, layout, _)| layout.get_heights().end);
        if let Some((reader, layout, _)) = active {
            table.stored.insert(layout.get_heights());
            table.active = Some((Arc::new(reader), layout));
        }
        let names = directory.list()?;
        let segments = names.iter().filter_map(|name| parse_range_name(name, EXTENSION));
        segments.for_each(|heights| table.add_sealed(heights));
        let sealed_end = table.stored.last().map_or(1, |heights| heights.end);
        table.damaged_tail = has_damaged_tail.then_some(active_end.unwrap_or(sealed_end));
        Ok(Self {
            directory,
            watermark,
            segment_bytes: 0,
            writer: Mutex::new(None),
            table: table.into(),
        })
    }

    /// Makes `entries` durable with one fsync, unless a segment fills up. Fails with a loss of data if the
    /// active segment is deleted, and may be repeated after [`Self::repair_active`].
    pub fn append(&self, entries: impl Iterator<Item = (u64, impl AsRef<[u8]>)>) -> Result<()> {
        let mut active = self.writer.lock();
        for (height, payload) in entries {
            let must_seal = |writer: &mut SegmentWriter| {
                !writer.can_append(height, self.segment_bytes)
                    // The damage may be in the file header, without which a restart reads no entry.
                    || !self.table.read().active_damage.is_empty()
            };
            if let Some(writer) = active.take_if(must_seal) {
                let heights = writer.seal()?;
                self.table.write().seal_active(heights);
            }
            let writer = match &mut *active {
                Some(writer) => writer,
                None => active.insert(self.create_active(height)?),
            };
            writer.append(height, payload.as_ref())?;
        }
        let Some(writer) = &mut *active else { return Ok(()) };
        writer.file.sync()?;
        // Writes to a deleted file succeed, but are not durable.
        writer.file.get_path().metadata().context("find", writer.file.get_path())?;
        let mut table = self.table.write();
        if let Some((_, layout)) = &mut table.active {
            layout.offsets.extend_from_slice(&writer.layout.offsets[layout.offsets.len()..]);
        }
        table.add_active();
        Ok(())
    }

    /// Replaces an active segment that was deleted, or has a damaged file header or entry, with a sealed
    /// copy. Only the open file is readable without that header. A damaged file stays until all its
    /// heights are readable.
    pub fn repair_active(&self) -> Result<()> {
        let header = FrameReader::open(&self.directory, ACTIVE_NAME);
        if !header.is_err_and(|error| error.is_data_loss())
            && self.table.read().active_damage.is_empty()
        {
            return Ok(());
        }
        let mut writer = self.writer.lock();
        let active = self.table.read().active.as_ref().map(|(_, layout)| layout.get_heights());
        let Some(heights) = active else { return Ok(()) };
        let is_deleted = !self.directory.path.join(ACTIVE_NAME).exists();
        let mut copy = SegmentWriter::create(&self.directory)?;
        for height in heights.clone() {
            match self.read(height)? {
                Some(payload) => copy.append(height, &payload)?,
                None if is_deleted => self.install(std::mem::replace(
                    &mut copy,
                    SegmentWriter::create(&self.directory)?,
                ))?,
                None => return Ok(()),
            }
        }
        self.install(copy)?;
        *writer = None;
        let mut table = self.table.write();
        (table.active, table.active_damage) = Default::default();
        table.choose_sources(heights);
        drop(table);
        self.directory.remove(ACTIVE_NAME)
    }

    /// Atomically adds a segment that was written in this log's directory.
    pub fn install(&self, segment: SegmentWriter) -> Result<()> {
        if !segment.layout.offsets.is_empty() {
            let heights = segment.seal()?;
            self.table.write().add_sealed(heights);
        }
        Ok(())
    }

    /// Returns `None` if the log holds no good copy of `height`.
    pub fn read(&self, height: u64) -> Result<Option<Vec<u8>>> {
        let active = self.table.read().active.as_ref().and_then(|(reader, layout)| {
            layout.get_offset(height).map(|offset| (reader.clone(), offset))
        });
        if let Some((reader, offset)) = active {
            match segment::read_entry(&reader, offset, height) {
                Err(error) if error.is_data_loss() => self.record_active_damage(height, error)?,
                result => return result.map(Some),
            }
        }
        loop {
            let Some(heights) = self.table.read().sources.get(&height).cloned() else {
                return Ok(None);
            };
            let payload = segment::open_sealed(&self.directory, &heights)
                .and_then(|reader| segment::read_sealed_entry(&reader, &heights, height));
            if let Some(payload) = tolerate_loss(payload)? {
                return Ok(Some(payload));
            }
            let mut damaged = self.find_damage(&heights)?;
            damaged.insert(height..height + 1);
            self.table.write().mark_damaged(heights, damaged);
        }
    }

    /// The heights that are stored and not known to be damaged.
    pub fn get_stored(&self) -> RangeSet<u64> {
        self.table.read().stored.clone()
    }

    /// The heights of all segments, damaged or not, and the later ones through the watermark.
    pub fn list_held(&self) -> RangeSet<u64> {
        let table = self.table.read();
        let active = table.active.iter().map(|(_, layout)| layout.get_heights());
        let sealed = table.sealed.keys().map(|&(start, end)| start..end);
        let tail = table.damaged_tail.map(|height| height..height + 1);
        let segments = sealed.chain(active).chain(tail);
        let end = segments.clone().map(|heights| heights.end).max().unwrap_or(1);
        let lost = std::iter::once(end..self.watermark.next().0);
        segments.chain(lost).filter(|heights| !heights.is_empty()).collect()
    }

    /// Fails if the end of the active segment is damaged, which hides any number of heights.
    pub fn check_tail(&self) -> Result<()> {
        self.table.read().damaged_tail.map_or(Ok(()), |height| {
            Err(StorageError::DamagedTail { path: self.directory.path.join(ACTIVE_NAME), height })
        })
    }

    /// The heights of each sealed segment, sorted by their start.
    pub fn list_segments(&self) -> Vec<Range<u64>> {
        self.table.read().sealed.keys().map(|&(start, end)| start..end).collect()
    }

    /// Reads each sealed segment for which `is_checked` fails, and records its damage.
    pub fn find_damaged_segments(
        &self,
        is_checked: &dyn Fn(&Path) -> bool,
    ) -> Result<Vec<Range<u64>>> {
        let mut segments = Vec::new();
        for heights in self.list_segments() {
            if is_checked(&self.directory.path.join(format_range_name(&heights, EXTENSION))) {
                continue;
            }
            let damaged = self.find_damage(&heights)?;
            if !damaged.is_empty() {
                self.table.write().mark_damaged(heights.clone(), damaged);
                segments.push(heights);
            }
        }
        Ok(segments)
    }

    /// Reads the sealed segments that have the only copy of a damaged height again. Returns the heights
    /// that have become readable.
    pub fn recheck_damaged_segments(&self) -> Result<RangeSet<u64>> {
        let (stored, mut recovered) = (self.get_stored(), RangeSet::new());
        for heights in self.list_segments() {
            if stored.gaps(&heights).next().is_some() {
                let damaged = self.find_damage(&heights)?;
                let mut table = self.table.write();
                if let Some(known) = table.sealed.get_mut(&(heights.start, heights.end)) {
                    damaged.gaps(&heights).for_each(|good| recovered.extend(stored.gaps(&good)));
                    *known = damaged;
                    table.choose_sources(heights);
                }
            }
        }
        Ok(recovered)
    }

    /// Treats `heights` of the sealed segments as damaged. It changes no file.
    pub fn exclude_heights(&self, heights: Range<u64>) {
        let mut table = self.table.write();
        table.sealed.values_mut().for_each(|damaged| damaged.insert(heights.clone()));
        table.choose_sources(heights);
    }

    /// The lowest height from which the segments take at most `max_bytes`, or 0 if all do.
    pub fn find_size_boundary(&self, max_bytes: u64) -> u64 {
        // A file that was deleted meanwhile takes no space.
        let count_bytes =
            |name: &str| self.directory.path.join(name).metadata().map_or(0, |found| found.len());
        let mut total_bytes = count_bytes(ACTIVE_NAME);
        let excess = self.list_segments().into_iter().rfind(|heights| {
            total_bytes += count_bytes(&format_range_name(heights, EXTENSION));
            total_bytes > max_bytes
        });
        excess.map_or(0, |heights| heights.end)
    }

    /// About the size of `heights` in the sealed segments.
    pub fn estimate_bytes(&self, heights: Range<u64>) -> u64 {
        if heights.is_empty() {
            return 0;
        }
        let table = self.table.read();
        let sources = table.sources.overlapping(&heights);
        let sources = Vec::from_iter(sources.map(|(share, all)| (share.clone(), all.clone())));
        drop(table);
        let sizes = sources.into_iter().map(|(share, segment)| {
            let path = self.directory.path.join(format_range_name(&segment, EXTENSION));
            let height_count = share.end.min(heights.end) - share.start.max(heights.start);
            path.metadata().map_or(0, |found| found.len()) * height_count
                / (segment.end - segment.start)
        });
        sizes.sum()
    }

    /// Deletes the sealed segments that hold only heights below `height`.
    pub fn remove_below(&self, height: u64) -> Result<()> {
        let removed: Vec<_> = {
            let mut table = self.table.write();
            let below = table.sealed.extract_if(..(height, 0), |&(_, end), _| end <= height);
            let removed: Vec<_> = below.map(|((start, end), _)| start..end).collect();
            if let Some(end) = removed.iter().map(|heights| heights.end).max() {
                table.choose_sources(0..end);
            }
            removed
        };
        let mut names = removed.iter().map(|heights| format_range_name(heights, EXTENSION));
        names.try_for_each(|name| self.directory.remove(&name))
    }

    fn create_active(&self, first_height: u64) -> Result<SegmentWriter> {
        let mut writer = SegmentWriter::create(&self.directory)?;
        writer.file.publish(ACTIVE_NAME)?;
        let reader = Arc::new(FrameReader::open(&self.directory, ACTIVE_NAME)?);
        self.table.write().active = Some((reader, Layout { first_height, offsets: Vec::new() }));
        Ok(writer)
    }

    /// Checks a whole segment, so that one round of backfill repairs it.
    fn find_damage(&self, heights: &Range<u64>) -> Result<RangeSet<u64>> {
        let Some(reader) = tolerate_loss(segment::open_sealed(&self.directory, heights))? else {
            return Ok(RangeSet::from([heights.clone()]));
        };
        list_damaged(heights.clone(), |height| segment::read_sealed_entry(&reader, heights, height))
    }

    /// Checks the whole active segment, unless the damage at `height` is already known.
    fn record_active_damage(&self, height: u64, error: StorageError) -> Result<()> {
        let table = self.table.read();
        let is_known = table.active_damage.contains(&height);
        let Some((reader, layout)) = table.active.clone().filter(|_| !is_known) else {
            return Ok(());
        };
        drop(table);
        tracing::warn!(%error, "ignoring damaged data");
        let damaged = list_damaged(layout.get_heights(), |height| {
            let offset = layout.offsets[(height - layout.first_height) as usize];
            segment::read_entry(&reader, offset, height)
        })?;
        let mut table = self.table.write();
        // If the segment was sealed meanwhile, the caller finds the damage there.
        if table.active.as_ref().is_some_and(|(current, _)| Arc::ptr_eq(current, &reader)) {
            table.active_damage.extend(damaged);
            table.choose_sources(layout.get_heights());
        }
        Ok(())
    }
}

impl Table {
    fn add_sealed(&mut self, heights: Range<u64>) {
        self.sealed.insert((heights.start, heights.end), RangeSet::new());
        self.sources.insert(heights.clone(), heights.clone());
        self.stored.insert(heights);
    }

    fn mark_damaged(&mut self, heights: Range<u64>, damaged: RangeSet<u64>) {
        if let Some(known) = self.sealed.get_mut(&(heights.start, heights.end)) {
            known.extend(damaged);
            self.choose_sources(heights);
        }
    }

    /// Recomputes `sources` and `stored` for `heights`.
    fn choose_sources(&mut self, heights: Range<u64>) {
        self.sources.remove(heights.clone());
        self.stored.remove(heights.clone());
        let candidates = self.sealed.range(..(heights.end, 0));
        for (&(start, end), damaged) in candidates.filter(|((_, end), _)| *end > heights.start) {
            for good in damaged.gaps(&(start..end)) {
                self.sources.insert(good.clone(), start..end);
                self.stored.insert(good);
            }
        }
        self.add_active();
    }

    fn add_active(&mut self) {
        if let Some((_, layout)) = &self.active {
            self.stored.extend(self.active_damage.gaps(&layout.get_heights()));
        }
    }

    fn seal_active(&mut self, heights: Range<u64>) {
        self.active = None;
        self.add_sealed(heights.clone());
        if !self.active_damage.is_empty() {
            let damaged = std::mem::take(&mut self.active_damage);
            self.mark_damaged(heights, damaged);
        }
    }
}

fn list_damaged(
    heights: Range<u64>,
    read_entry: impl Fn(u64) -> Result<Vec<u8>>,
) -> Result<RangeSet<u64>> {
    let mut damaged = RangeSet::new();
    for height in heights {
        match read_entry(height) {
            Err(error) if error.is_data_loss() => damaged.insert(height..height + 1),
            result => drop(result?),
        }
    }
    Ok(damaged)
}

/// Returns the active segment with its layout and its length up to the last good entry, if it has one.
fn scan_active(directory: &Directory) -> Result<Option<(FrameReader, Layout, u64)>> {
    let Some(reader) = tolerate_loss(FrameReader::open(directory, ACTIVE_NAME))? else {
        return Ok(None);
    };
    let (layout, length) = Layout::scan(&reader)?;
    Ok((!layout.offsets.is_empty()).then_some((reader, layout, length)))
}

/// Whether the frame at `offset` fails its checksums, although it is not a write in progress.
fn is_frame_damaged(reader: &FrameReader, offset: u64) -> Result<bool> {
    // A segment that is being sealed ends with its footer, which starts with the first frame's offset.
    Ok(!reader.is_frame_truncated(offset)?
        && reader.read_bytes(offset, 8)? != FILE_HEADER_BYTES.to_le_bytes()
        && tolerate_loss(reader.read_frame(offset))?.is_none())
}
