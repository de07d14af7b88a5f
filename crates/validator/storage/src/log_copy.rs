//! Adds entries to a height log from another source, in new sealed segments.

use crate::Result;
use crate::height_log::HeightLog;
use crate::segment::SegmentWriter;

const SEGMENT_BYTES: u64 = 64 << 20;

pub(crate) struct LogCopier<'a> {
    log: &'a HeightLog,
    segment: Option<SegmentWriter>,
}

impl HeightLog {
    pub fn start_copy(&self) -> LogCopier<'_> {
        LogCopier { log: self, segment: None }
    }

    /// Reads this whole log, and copies from `source` each entry that is absent or damaged here.
    /// Returns the number of bytes copied.
    pub fn merge_from(&self, source: &Self) -> Result<u64> {
        let damaged_segments = self.find_damaged_segments()?;
        let (stored, mut copier, mut copied_bytes) = (self.get_stored(), self.start_copy(), 0);
        for height in source.get_stored().iter().flat_map(|heights| stored.gaps(heights)).flatten()
        {
            if let Some(payload) = source.read(height)? {
                copier.append(height, &payload)?;
                copied_bytes += payload.len() as u64;
            }
        }
        copier.finish()?;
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
