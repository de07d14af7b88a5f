//! The history of the validator's own member, which is never pruned: its feed and both key lanes.
//!
//! The log is a set of immutable segments of [pages](page). A page holds the member's links of
//! consecutive heights, with the certificate and the lane proofs of the last, so a client verifies it
//! like any other. Segments may overlap or leave gaps, and any process may add one.
//!
//! Invariants:
//! - Pages derive from certified batches in the background. No append waits for them.
//! - A batch is pruned only after its page is durable, or on a full disk after a local archive is verified.
//! - A damaged page becomes a gap, which the history or an archive fills again. Its file is renamed only
//!   after the other pages are durable elsewhere, and is never deleted.

mod checks;
mod files;
mod filling;
mod page;
mod payments;
mod reads;
mod segment;
mod worker;
mod writer;

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::RwLock;
use rangemap::{RangeMap, RangeSet};
use silverbrook_types::{Height, MemberIndex};

pub(crate) use self::files::{OwnLogCopy, keep_pages_through, merge_own_log};
pub(crate) use self::filling::prepare_pruning;
pub use self::filling::{
    RefillSummary, accept_own_log_loss, find_first_member_height, refill_own_log,
};
pub(crate) use self::page::{Links, find_link};
pub(crate) use self::reads::OwnPage;
use self::segment::{Segment, SegmentName};
pub(crate) use self::worker::{LiveLog, extend_own_log};
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{FILE_VERSION, FrameReader, read_value, write_value};
use crate::history::History;
use crate::storage::MARKER_NAME;
use crate::{Result, StorageError};

pub(crate) const OWN_LOG_NAME: &str = "own-log";
/// The index of the member's payments, which derives from the log.
pub(crate) const OWN_INDEX_NAME: &str = "own-index";
/// Holds the member whose validator last ran in the directory, or in the source of a backup.
pub(crate) const MEMBER_NAME: &str = "own-member";
/// Holds a member, and the heights that its operator has accepted as lost from the log.
pub(crate) const LOST_HEIGHTS_NAME: &str = "own-log-lost";

pub(crate) struct OwnLog {
    directory: Directory,
    member: MemberIndex,
    table: RwLock<Table>,
}

#[derive(Default)]
struct Table {
    /// The heights of the segment to read for each height.
    sealed: RangeMap<u64, Range<u64>>,
    /// The heights of `sealed`.
    durable: RangeSet<u64>,
    /// The closed pages of the segment that the running validator is writing.
    active: Option<Arc<Segment>>,
    /// The directory's modification time and the history's first height, when `sealed` was listed.
    listed_at: Option<(Option<SystemTime>, Height)>,
}

impl OwnLog {
    fn new(root: &Directory, member: MemberIndex) -> Self {
        Self { directory: root.get_child(OWN_LOG_NAME), member, table: RwLock::default() }
    }

    /// Returns `None` if no validator of this format has recorded its member in the directory of `history`.
    /// One of an earlier format would refuse each file that a prune or a refill writes.
    fn open(history: &History) -> Result<Option<Self>> {
        let marker = tolerate_loss(FrameReader::open(&history.root, MARKER_NAME))?;
        let is_current = marker.is_none_or(|marker| marker.version == FILE_VERSION);
        let Some(member) = read_member(&history.root)?.filter(|_| is_current) else {
            return Ok(None);
        };
        let log = Self::new(&history.root, member);
        log.reload_segments(history).map(|()| Some(log))
    }

    /// Picks up the segments that another process has added. One that prunes adds them first.
    fn reload_segments(&self, history: &History) -> Result<()> {
        let modified_at = self.directory.path.metadata().and_then(|found| found.modified()).ok();
        let listed_at = Some((modified_at, history.get_first_height()));
        if self.table.read().listed_at != listed_at {
            self.list_segments(listed_at)?;
        }
        Ok(())
    }

    fn list_segments(&self, listed_at: Option<(Option<SystemTime>, Height)>) -> Result<()> {
        // Held during the listing, so that a segment that is sealed meanwhile is added afterwards.
        let mut table = self.table.write();
        let mut names = SegmentName::list(&self.directory)?;
        names.retain(|name| name.member == self.member);
        *table = Table { active: table.active.take(), listed_at, ..Table::default() };
        names.into_iter().for_each(|name| table.add_sealed(name.heights));
        Ok(())
    }

    /// The heights that have a page.
    fn list_covered(&self) -> RangeSet<u64> {
        let table = self.table.read();
        let mut covered = table.durable.clone();
        covered.extend(table.active.iter().map(|segment| segment.get_heights()));
        covered
    }

    /// Calls `read` with the segment that holds `height`. Returns `None` if there is none. After an
    /// error, the damaged pages of that segment are a gap.
    fn read_segment<T>(
        &self,
        height: u64,
        read: impl FnOnce(&Segment) -> Result<T>,
    ) -> Result<Option<T>> {
        let table = self.table.read();
        let active = table.active.clone().filter(|active| active.get_heights().contains(&height));
        let sealed = table.sealed.get(&height).cloned();
        drop(table);
        let (name, result) = match (sealed, active) {
            (Some(heights), _) => {
                let name = SegmentName { heights, member: self.member };
                let result = Segment::open(&self.directory, &name).and_then(|found| read(&found));
                (Some(name), result)
            }
            (None, Some(active)) => (None, read(&active)),
            (None, None) => return Ok(None),
        };
        match result {
            Err(error) if error.is_data_loss() => {
                tracing::warn!(%error, "a page of the own log is lost");
                match name {
                    Some(name) => self.salvage_segment(&name)?,
                    None => self.table.write().active = None,
                }
                Err(StorageError::Indexing { height: Height(height) })
            }
            result => result.map(Some),
        }
    }

    /// Reads every page of the segments that hold one of `heights`, and salvages the damaged segments.
    /// `throttle` gets the byte count of each page.
    fn verify_segments(
        &self,
        heights: Range<u64>,
        mut throttle: impl FnMut(usize) -> Result<()>,
    ) -> Result<()> {
        for name in SegmentName::list(&self.directory)? {
            if name.member != self.member
                || name.heights.end <= heights.start
                || heights.end <= name.heights.start
            {
                continue;
            }
            let verified = Segment::open(&self.directory, &name)
                .and_then(|segment| segment.verify_pages(&mut throttle));
            if tolerate_loss(verified)?.is_none() {
                self.salvage_segment(&name)?;
            }
        }
        Ok(())
    }

    /// Replaces a damaged segment with its intact pages. The file stays under another name.
    fn salvage_segment(&self, name: &SegmentName) -> Result<()> {
        let open_segment = || Segment::open(&self.directory, name);
        if let Some(segment) = tolerate_loss(open_segment())? {
            segment.copy_pages(&self.directory, name.member, u64::MAX)?;
        }
        // After a transient read error, the copy has every page and has replaced the file.
        if tolerate_loss(open_segment().and_then(|it| it.verify_pages(|_| Ok(()))))?.is_none() {
            name.quarantine_file(&self.directory)?;
        }
        self.list_segments(None)
    }

    /// Copies the pages that the log lacks from the quarantined segments. A read error may have ended.
    fn salvage_quarantined(&self) -> Result<()> {
        for name in SegmentName::list_quarantined(&self.directory)? {
            if name.member == self.member
                && self.list_covered().gaps(&name.heights).next().is_some()
                && let Some(segment) =
                    tolerate_loss(Segment::open_quarantined(&self.directory, &name))?
            {
                // The pages of a file are consecutive, so each gap gets its own.
                for gap in Vec::from_iter(self.list_covered().gaps(&name.heights)) {
                    let mut part = segment.clone();
                    part.pages.retain(|page| {
                        page.summary.heights.start < gap.end && gap.start < page.summary.heights.end
                    });
                    if part.copy_pages(&self.directory, name.member, u64::MAX)? > 0 {
                        self.list_segments(None)?;
                    }
                }
            }
        }
        Ok(())
    }
}

impl Table {
    fn add_sealed(&mut self, heights: Range<u64>) {
        self.sealed.insert(heights.clone(), heights.clone());
        self.durable.insert(heights);
    }
}

pub(crate) fn read_member(root: &Directory) -> Result<Option<MemberIndex>> {
    tolerate_loss(read_value(root, MEMBER_NAME))
}

/// Records the member whose log a process that prunes `root` must complete first.
pub(crate) fn write_member(root: &Directory, member: MemberIndex) -> Result<()> {
    if read_member(root)? == Some(member) {
        return Ok(());
    }
    // The directory may be restored from the backup of another member.
    let index = root.get_child(OWN_INDEX_NAME);
    index.list()?.iter().try_for_each(|name| index.remove(name))?;
    write_value(root, MEMBER_NAME, &member).map(drop)
}
