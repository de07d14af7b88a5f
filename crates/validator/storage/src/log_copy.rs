//! Adds entries to a height log from another source, in new sealed segments.

use std::ops::Range;
use std::path::Path;

use crate::Result;
use crate::disk::format_range_name;
use crate::height_log::HeightLog;
use crate::segment::{EXTENSION, SegmentWriter};

const SEGMENT_BYTES: u64 = 64 << 20;

pub(crate) struct LogCopier<'a> {
    log: &'a HeightLog,
    segment: Option<SegmentWriter>,
}

impl HeightLog {
    pub fn start_copy(&self) -> LogCopier<'_> {
        LogCopier { log: self, segment: None }
    }

    /// Reads the segments of this log for which `is_checked` fails, and copies from `source` each
    /// entry below `end` that is absent or damaged here. Returns the number of bytes copied.
    pub fn merge_from(
        &self,
        source: &Self,
        end: u64,
        is_checked: &dyn Fn(&Path) -> bool,
    ) -> Result<u64> {
        // The new entries come first, because a running validator may soon delete them.
        let mut copied_bytes = self.copy_absent(source, end)?;
        let damaged_segments = self.find_damaged_segments(is_checked)?;
        copied_bytes += self.copy_absent(source, end)?;
        let stored = self.get_stored();
        for heights in
            damaged_segments.iter().filter(|heights| stored.gaps(heights).next().is_none())
        {
            // It has the same heights, so it replaces the damaged file.
            let mut segment = SegmentWriter::create(&self.directory)?;
            for height in heights.clone() {
                self.read(height)?.map(|payload| segment.append(height, &payload)).transpose()?;
            }
            self.install(segment)?;
        }
        Ok(copied_bytes)
    }

    /// Replaces the sealed segment of `heights` with its readable entries below `end`. Some entry of
    /// it must be unreadable or at least `end`, so that no replacement gets its name.
    pub fn shrink_segment(&self, heights: &Range<u64>, end: u64) -> Result<()> {
        self.copy_entries(self, heights.start..heights.end.min(end))?;
        self.directory.remove(&format_range_name(heights, EXTENSION))
    }

    fn copy_absent(&self, source: &Self, end: u64) -> Result<u64> {
        let (stored, offered) = (self.get_stored(), source.get_stored());
        let absent = offered.iter().flat_map(|heights| stored.gaps(heights)).flatten();
        self.copy_entries(source, absent.take_while(|&height| height < end))
    }

    fn copy_entries(&self, source: &Self, heights: impl Iterator<Item = u64>) -> Result<u64> {
        let (mut copier, mut copied_bytes) = (self.start_copy(), 0);
        for height in heights {
            if let Some(payload) = source.read(height)? {
                copier.append(height, &payload)?;
                copied_bytes += payload.len() as u64;
            }
        }
        copier.finish().map(|()| copied_bytes)
    }
}

impl LogCopier<'_> {
    pub fn append(&mut self, height: u64, payload: &[u8]) -> Result<()> {
        if let Some(full) =
            self.segment.take_if(|segment| !segment.can_append(height, SEGMENT_BYTES))
        {
            self.log.install(full)?;
        }
        let segment = match &mut self.segment {
            Some(segment) => segment,
            None => self.segment.insert(SegmentWriter::create(&self.log.directory)?),
        };
        segment.append(height, payload)
    }

    pub fn finish(self) -> Result<()> {
        self.segment.map_or(Ok(()), |segment| self.log.install(segment))
    }
}
