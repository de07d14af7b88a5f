//! One file of the own log: a frame with the offset of the table of contents, the frames of
//! consecutive pages, and that table.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{KeyPage, MemberIndex, TransferPage, encode};

use super::page::{Frame, Frames, Links, PageSummary};
use crate::Result;
use crate::disk::{Directory, format_range_name, parse_range_name};
use crate::error::tolerate_loss;
use crate::frame::{FILE_HEADER_BYTES, FrameReader, FrameWriter};
use crate::snapshot::DAMAGED_SUFFIX;

const EXTENSION_PREFIX: &str = "member-";
/// A segment is durable only once it is sealed, so these bound what a start after a crash rebuilds.
const MAX_SEGMENT_BYTES: u64 = 32 << 20;
pub(super) const MAX_SEGMENT_HEIGHTS: u64 = 1 << 15;

pub(super) struct SegmentName {
    pub heights: Range<u64>,
    pub member: MemberIndex,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredPage {
    pub summary: PageSummary,
    /// Of each [`Frame`].
    offsets: [u64; 4],
}

#[derive(Clone)]
pub(super) struct Segment {
    reader: Arc<FrameReader>,
    /// Consecutive.
    pub pages: Vec<StoredPage>,
}

pub(super) struct SegmentWriter {
    file: FrameWriter,
    pub segment: Segment,
}

impl SegmentName {
    pub fn parse(name: &str) -> Option<Self> {
        let extension = name.split_once('.')?.1;
        let member = MemberIndex(extension.strip_prefix(EXTENSION_PREFIX)?.parse().ok()?);
        Some(Self { heights: parse_range_name(name, extension)?, member })
    }

    /// The segments of all members, sorted by their heights.
    pub fn list(directory: &Directory) -> Result<Vec<Self>> {
        let mut names: Vec<_> = directory.list()?.iter().filter_map(|it| Self::parse(it)).collect();
        names.sort_by_key(|name| (name.heights.start, name.heights.end));
        Ok(names)
    }

    /// The segments of all members that [`Self::quarantine_file`] has renamed.
    pub fn list_quarantined(directory: &Directory) -> Result<Vec<Self>> {
        let names = directory.list()?;
        Ok(names
            .iter()
            .filter_map(|name| Self::parse(name.strip_suffix(DAMAGED_SUFFIX)?))
            .collect())
    }

    /// Call it only once the intact pages are durable in other files.
    pub fn quarantine_file(&self, directory: &Directory) -> Result<()> {
        directory.rename(&self.to_string(), &format!("{self}{DAMAGED_SUFFIX}"))
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let extension = format!("{EXTENSION_PREFIX}{}", self.member.0);
        formatter.write_str(&format_range_name(&self.heights, &extension))
    }
}

impl Segment {
    pub fn open(directory: &Directory, name: &SegmentName) -> Result<Self> {
        Self::from_reader(FrameReader::open(directory, &name.to_string())?, name)
    }

    pub fn open_quarantined(directory: &Directory, name: &SegmentName) -> Result<Self> {
        Self::from_reader(FrameReader::open(directory, &format!("{name}{DAMAGED_SUFFIX}"))?, name)
    }

    fn from_reader(reader: FrameReader, name: &SegmentName) -> Result<Self> {
        let (offset, _) = reader.read_value(FILE_HEADER_BYTES)?;
        let ((member, pages), _): ((MemberIndex, _), _) = reader.read_value(offset)?;
        let segment = Self { reader: Arc::new(reader), pages };
        match member == name.member && segment.get_heights() == name.heights {
            true => Ok(segment),
            false => Err(segment.reader.report_damage(offset)),
        }
    }

    pub fn get_heights(&self) -> Range<u64> {
        let ends = self.pages.first().zip(self.pages.last());
        ends.map_or(0..0, |(first, last)| first.summary.heights.start..last.summary.heights.end)
    }

    /// A handle to the same file, for pages that the caller has copied.
    pub fn clone_without_pages(&self) -> Self {
        Self { reader: self.reader.clone(), pages: Vec::new() }
    }

    /// The page that holds `height`, and the later ones.
    pub fn get_pages_from(&self, height: u64) -> &[StoredPage] {
        &self.pages[self.pages.partition_point(|page| page.summary.heights.end <= height)..]
    }

    /// Returns the value and its encoded size.
    pub fn read_frame<T: BorshDeserialize>(
        &self,
        page: &StoredPage,
        frame: Frame,
    ) -> Result<(T, usize)> {
        let offset = page.offsets[frame as usize];
        let (value, end) = self.reader.read_value(offset)?;
        Ok((value, (end - offset) as usize))
    }

    pub fn read_links(&self, page: &StoredPage) -> Result<Links> {
        Ok(Links {
            feed: self.read_frame::<TransferPage>(page, Frame::Feed)?.0.links,
            keys: self.read_frame::<KeyPage>(page, Frame::Keys)?.0.links,
            rows: self.read_frame::<KeyPage>(page, Frame::Rows)?.0.links,
        })
    }

    pub fn read_frames(&self, page: &StoredPage) -> Result<Frames> {
        let mut frames = Frames::default();
        for (frame, &offset) in frames.iter_mut().zip(&page.offsets) {
            *frame = self.reader.read_frame(offset)?.0;
        }
        Ok(frames)
    }

    /// Checks the checksums of every page. `throttle` gets the byte count of each.
    pub fn verify_pages(&self, mut throttle: impl FnMut(usize) -> Result<()>) -> Result<()> {
        let mut pages = self.pages.iter();
        pages.try_for_each(|page| throttle(self.read_frames(page)?.iter().map(Vec::len).sum()))
    }

    /// Copies the intact pages that hold only heights below `end` to new segments in `target`.
    /// Returns the number of bytes written.
    pub fn copy_pages(&self, target: &Directory, member: MemberIndex, end: u64) -> Result<u64> {
        let (mut writer, mut byte_count) = (None::<SegmentWriter>, 0);
        let pages = self.pages.iter().take_while(|page| page.summary.heights.end <= end);
        for page in pages.map(Some).chain([None]) {
            let frames = page.map(|page| tolerate_loss(self.read_frames(page))).transpose()?;
            if let Some((page, frames)) = page.zip(frames.flatten()) {
                let mut current =
                    writer.take().map_or_else(|| SegmentWriter::create(target), Ok)?;
                current.append_page(page.summary.clone(), &frames)?;
                writer = Some(current);
            } else if let Some(finished) = writer.take() {
                byte_count += finished.file.get_length();
                finished.seal(member)?;
            }
        }
        Ok(byte_count)
    }
}

impl SegmentWriter {
    pub fn create(directory: &Directory) -> Result<Self> {
        directory.create()?;
        let mut file = FrameWriter::create(directory)?;
        file.append_frame(&encode(&0u64))?;
        let name = file.get_path().file_name().unwrap_or_default().to_string_lossy();
        let reader = Arc::new(FrameReader::open(directory, &name)?);
        Ok(Self { file, segment: Segment { reader, pages: Vec::new() } })
    }

    pub fn append_page(&mut self, summary: PageSummary, frames: &Frames) -> Result<()> {
        let mut offsets = [0; 4];
        for (offset, frame) in offsets.iter_mut().zip(frames) {
            *offset = self.file.append_frame(frame)?;
        }
        self.segment.pages.push(StoredPage { summary, offsets });
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        let heights = self.segment.get_heights();
        self.file.get_length() >= MAX_SEGMENT_BYTES
            || heights.end - heights.start >= MAX_SEGMENT_HEIGHTS
    }

    /// Publishes the segment, which must have a page. Returns its heights.
    pub fn seal(mut self, member: MemberIndex) -> Result<Range<u64>> {
        let offset = self.file.append_frame(&encode(&(member, &self.segment.pages)))?;
        self.file.overwrite_first_frame(&encode(&offset))?;
        let name = SegmentName { heights: self.segment.get_heights(), member };
        self.file.publish(&name.to_string()).map(|()| name.heights)
    }
}
