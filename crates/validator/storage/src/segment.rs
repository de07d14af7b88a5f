//! One file of a height log: a frame per consecutive height. A sealed segment ends with the frames'
//! offsets and is named after its heights, so opening a log reads no sealed segment.

use std::ops::Range;

use silverbrook_types::{Height, encode};

use crate::disk::{Directory, format_range_name};
use crate::frame::{FILE_HEADER_BYTES, FrameReader, FrameWriter};
use crate::{Result, StorageError};

pub(crate) const EXTENSION: &str = "log";
const MAX_SEGMENT_ENTRIES: usize = 8192;

/// The offset of each frame of a segment.
#[derive(Clone, Default)]
pub(crate) struct Layout {
    pub first_height: u64,
    pub offsets: Vec<u64>,
}

pub(crate) struct SegmentWriter {
    pub file: FrameWriter,
    pub layout: Layout,
}

impl Layout {
    /// Finds the entries of an unsealed segment, and its length in bytes up to the last good one.
    /// A damaged entry between good ones gets an offset at which a read fails.
    pub fn scan(reader: &FrameReader) -> Result<(Self, u64)> {
        let (mut layout, mut length) = (Self::default(), FILE_HEADER_BYTES);
        let mut next_offset = Some(length);
        while let Some(offset) = next_offset {
            next_offset = match read_any_entry(reader, offset) {
                Ok((height, _, end)) => {
                    // Each skipped entry took at least a byte, which bounds the offsets.
                    let skipped_count =
                        height.saturating_sub(layout.get_heights().end).min(offset - length);
                    if !layout.offsets.is_empty() {
                        layout.offsets.extend(std::iter::repeat_n(length, skipped_count as usize));
                    }
                    layout.push(height, offset).ok().inspect(|()| length = end).map(|()| end)
                }
                Err(error) if error.is_data_loss() => reader.find_readable_frame_after(offset)?,
                Err(error) => return Err(error),
            };
        }
        Ok((layout, length))
    }

    pub fn get_heights(&self) -> Range<u64> {
        self.first_height..self.first_height + self.offsets.len() as u64
    }

    pub fn get_offset(&self, height: u64) -> Option<u64> {
        self.offsets.get(height.checked_sub(self.first_height)? as usize).copied()
    }

    fn push(&mut self, height: u64, offset: u64) -> Result<()> {
        if self.offsets.is_empty() {
            self.first_height = height;
        }
        let (actual, expected) = (Height(height), Height(self.get_heights().end));
        if actual != expected {
            return Err(StorageError::NonConsecutive { actual, expected });
        }
        self.offsets.push(offset);
        Ok(())
    }
}

impl SegmentWriter {
    pub fn create(directory: &Directory) -> Result<Self> {
        Ok(Self { file: FrameWriter::create(directory)?, layout: Layout::default() })
    }

    /// Whether `height` is the next, and the segment is below `max_bytes` and its entry limit.
    pub fn can_append(&self, height: u64, max_bytes: u64) -> bool {
        self.file.get_length() < max_bytes
            && self.layout.offsets.len() < MAX_SEGMENT_ENTRIES
            && self.layout.get_heights().end == height
    }

    pub fn append(&mut self, height: u64, payload: &[u8]) -> Result<()> {
        self.layout.push(height, self.file.get_length())?;
        self.file.append_frame(&[payload, &height.to_le_bytes()].concat()).map(drop)
    }

    /// Publishes the segment, which must not be empty. Returns its heights.
    pub fn seal(mut self) -> Result<Range<u64>> {
        let heights = self.layout.get_heights();
        let footer: Vec<u8> = self.layout.offsets.iter().flat_map(encode).collect();
        self.file.append_bytes(&footer)?;
        self.file.publish(&format_range_name(&heights, EXTENSION))?;
        Ok(heights)
    }
}

pub(crate) fn open_sealed(directory: &Directory, heights: &Range<u64>) -> Result<FrameReader> {
    FrameReader::open(directory, &format_range_name(heights, EXTENSION))
}

/// Reads `height` from the sealed segment that holds `heights`. The footer needs no checksum: a
/// wrong offset does not lead to a valid frame of this height.
pub(crate) fn read_sealed_entry(
    reader: &FrameReader,
    heights: &Range<u64>,
    height: u64,
) -> Result<Vec<u8>> {
    let footer_offset = reader.get_length()?.saturating_sub((heights.end - height) * 8);
    let offset = reader.decode(&reader.read_bytes(footer_offset, 8)?, footer_offset)?;
    read_entry(reader, offset, height)
}

pub(crate) fn read_entry(reader: &FrameReader, offset: u64, height: u64) -> Result<Vec<u8>> {
    let (actual, payload, _) = read_any_entry(reader, offset)?;
    if actual == height { Ok(payload) } else { Err(reader.report_damage(offset)) }
}

/// Returns the height and the payload of the entry at `offset`, and the next entry's offset.
fn read_any_entry(reader: &FrameReader, offset: u64) -> Result<(u64, Vec<u8>, u64)> {
    let (mut payload, next_offset) = reader.read_frame(offset)?;
    let height = *payload.last_chunk().ok_or_else(|| reader.report_damage(offset))?;
    payload.truncate(payload.len() - height.len());
    Ok((u64::from_le_bytes(height), payload, next_offset))
}
