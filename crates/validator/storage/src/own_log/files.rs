//! Copies the own log to and from backups, and truncates it for a restart. A directory that was
//! restored from another member's backup has that member's segments too.

use silverbrook_types::Height;

use super::OWN_LOG_NAME;
use super::segment::{Segment, SegmentName};
use crate::Result;
use crate::disk::Directory;
use crate::error::tolerate_loss;

/// Copies the intact pages through `last_height` of each segment that `target` lacks. Returns the
/// number of bytes written.
pub(crate) fn merge_own_log(
    source: &Directory,
    target: &Directory,
    last_height: Height,
) -> Result<u64> {
    let [source, target] = [source, target].map(|root| root.get_child(OWN_LOG_NAME));
    target.prepare()?;
    let mut copied_bytes = 0;
    for name in SegmentName::list(&source)? {
        if tolerate_loss(Segment::open(&target, &name))?.is_none()
            && let Some(segment) = tolerate_loss(Segment::open(&source, &name))?
        {
            copied_bytes += segment.copy_pages(&target, name.member, last_height.next().0)?;
        }
    }
    Ok(copied_bytes)
}

/// Whether `path`, which is relative to `root`, names a segment that cannot be read in full.
pub(crate) fn is_damaged_segment(root: &Directory, path: &str) -> Result<bool> {
    let file_name = path.strip_prefix(OWN_LOG_NAME).and_then(|rest| rest.strip_prefix('/'));
    let Some(name) = file_name.and_then(SegmentName::parse) else { return Ok(false) };
    let result = Segment::open(&root.get_child(OWN_LOG_NAME), &name).and_then(|segment| {
        segment.pages.iter().try_for_each(|page| segment.read_frames(page).map(drop))
    });
    Ok(tolerate_loss(result)?.is_none())
}

/// Rule D7: before the segments with a height above `height` are moved away, copies their pages that
/// have none.
pub(crate) fn keep_pages_through(root: &Directory, height: Height) -> Result<()> {
    let (directory, end) = (root.get_child(OWN_LOG_NAME), height.next().0);
    for name in SegmentName::list(&directory)?.iter().filter(|name| name.heights.end > end) {
        if let Some(segment) = tolerate_loss(Segment::open(&directory, name))? {
            segment.copy_pages(&directory, name.member, end)?;
        }
    }
    Ok(())
}
