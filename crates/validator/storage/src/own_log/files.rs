//! Copies the own log to and from backups, and truncates it for a restart. A directory that was
//! restored from another member's backup has that member's segments too.

use std::collections::HashMap;

use itertools::Itertools;
use rangemap::RangeSet;
use silverbrook_types::Height;

use super::OWN_LOG_NAME;
use super::segment::{Segment, SegmentName};
use crate::Result;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::snapshot::DAMAGED_SUFFIX;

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

/// The heights of `pruned` whose pages are or were damaged in `source`, and that `target` lacks.
pub(crate) fn list_lost_heights(
    source: &Directory,
    target: &Directory,
    pruned: &RangeSet<u64>,
) -> Result<RangeSet<u64>> {
    let (copies, mut lost) = (SegmentName::list(&target.get_child(OWN_LOG_NAME))?, RangeSet::new());
    let copied = copies.iter().map(|copy| (copy.member, copy.heights.clone()));
    let copied: HashMap<_, RangeSet<_>> = copied.into_grouping_map().collect();
    for file_name in source.get_child(OWN_LOG_NAME).list()? {
        let salvaged_name = file_name.strip_suffix(DAMAGED_SUFFIX);
        let Some(name) = SegmentName::parse(salvaged_name.unwrap_or(&file_name)) else { continue };
        let absent: RangeSet<_> = match copied.get(&name.member) {
            Some(copied) => copied.gaps(&name.heights).collect(),
            None => RangeSet::from_iter([name.heights]),
        };
        // An intact segment is absent if it was sealed during the update.
        if !absent.is_empty()
            && (salvaged_name.is_some()
                || is_damaged_segment(source, &format!("{OWN_LOG_NAME}/{file_name}"))?)
        {
            lost.extend(absent.intersection(pruned));
        }
    }
    Ok(lost)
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
