//! Copies the own log to and from backups, and truncates it for a restart. A directory that was
//! restored from another member's backup has that member's segments too.

use std::collections::HashMap;
use std::path::Path;

use itertools::Itertools;
use rangemap::RangeSet;
use silverbrook_types::{EpochHistory, Height, MemberIndex};

use super::filling::list_required_heights;
use super::segment::{Segment, SegmentName};
use super::{OWN_LOG_NAME, read_member};
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::history::History;
use crate::{BackupDefect, Result};

/// The state of the own log in a backup, or in a directory that is restored from one.
pub(crate) struct OwnLogCopy {
    directory: Directory,
    member: Option<MemberIndex>,
    /// The heights of each member's intact segments.
    covered: HashMap<MemberIndex, RangeSet<u64>>,
    damaged: Vec<SegmentName>,
}

/// Copies the intact pages through `last_height` of each segment that `target` lacks or has damaged.
/// A segment of `target` for which `is_checked` holds counts as intact. Returns the number of bytes written.
pub(crate) fn merge_own_log(
    source: &Directory,
    target: &Directory,
    last_height: Height,
    is_checked: &dyn Fn(&Path) -> bool,
) -> Result<u64> {
    let member = read_member(source)?;
    let [source, target] = [source, target].map(|root| root.get_child(OWN_LOG_NAME));
    target.prepare()?;
    let mut copied_bytes = 0;
    for name in SegmentName::list(&source)? {
        if member.is_none_or(|member| member == name.member)
            && !is_segment_intact(&target, &name, is_checked)?
            && let Some(segment) = tolerate_loss(Segment::open(&source, &name))?
        {
            copied_bytes += segment.copy_pages(&target, name.member, last_height.next().0)?;
        }
    }
    Ok(copied_bytes)
}

impl OwnLogCopy {
    /// Reads every page in `root`, except those of the segments for which `is_checked` holds. `backup`
    /// names the member.
    pub fn read(
        root: &Directory,
        backup: &Directory,
        is_checked: &dyn Fn(&Path) -> bool,
    ) -> Result<Self> {
        let (directory, member) = (root.get_child(OWN_LOG_NAME), read_member(backup)?);
        let (mut covered, mut damaged) = (HashMap::<_, RangeSet<_>>::new(), Vec::new());
        for name in SegmentName::list(&directory)? {
            let heights = covered.entry(name.member).or_default();
            match is_segment_intact(&directory, &name, is_checked)? {
                true => heights.insert(name.heights),
                false => damaged.push(name),
            }
        }
        Ok(Self { directory, member, covered, damaged })
    }

    /// Counts the members of the segments `names` among those whose log the copy may have to hold.
    pub fn add_listed_members<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        for name in names.filter_map(SegmentName::parse) {
            self.covered.entry(name.member).or_default();
        }
    }

    /// Copies the intact pages of each damaged segment, and quarantines those that hold no height which
    /// the copy still needs.
    pub fn repair_segments(&mut self, history: &History, epochs: &EpochHistory) -> Result<()> {
        if self.damaged.is_empty() {
            return Ok(());
        }
        let mut damaged_paths = Vec::new();
        for name in &self.damaged {
            if let Some(segment) = tolerate_loss(Segment::open(&self.directory, name))? {
                segment.copy_pages(&self.directory, name.member, u64::MAX)?;
            }
            damaged_paths.push(self.directory.path.join(name.to_string()));
        }
        *self = Self::read(&history.root, &history.root, &|path| {
            damaged_paths.iter().all(|damaged| damaged != path)
        })?;
        let missing = self.list_missing_heights(history, epochs)?;
        let is_replaced = |name: &mut SegmentName| {
            self.member.is_some_and(|member| member != name.member)
                || !missing.overlaps(&name.heights)
        };
        let replaced = self.damaged.extract_if(.., is_replaced).collect_vec();
        replaced.iter().try_for_each(|name| name.quarantine_file(&self.directory))
    }

    /// `history` is that of the same directory.
    pub fn list_defects(
        &self,
        history: &History,
        epochs: &EpochHistory,
    ) -> Result<Vec<BackupDefect>> {
        let missing = self.list_missing_heights(history, epochs)?.into_iter();
        let paths = self.damaged.iter().map(|name| self.directory.path.join(name.to_string()));
        let damaged = paths.map(BackupDefect::DamagedFile);
        Ok(missing.map(BackupDefect::MissingOwnHeights).chain(damaged).collect())
    }

    /// A backup of format 5 does not name its member, so any member's complete log suffices. One of an
    /// earlier format has no own log.
    fn list_missing_heights(
        &self,
        history: &History,
        epochs: &EpochHistory,
    ) -> Result<RangeSet<u64>> {
        let members =
            self.member.map_or_else(|| self.covered.keys().copied().collect(), |own| vec![own]);
        let mut candidates = Vec::new();
        for member in members {
            let mut missing = list_required_heights(history, epochs, member)?;
            let covered = self.covered.get(&member).into_iter().flat_map(RangeSet::iter);
            covered.for_each(|heights| missing.remove(heights.clone()));
            candidates.push(missing);
        }
        Ok(candidates.into_iter().min_by_key(RangeSet::len).unwrap_or_default())
    }
}

fn is_segment_intact(
    directory: &Directory,
    name: &SegmentName,
    is_checked: &dyn Fn(&Path) -> bool,
) -> Result<bool> {
    let verify = || Segment::open(directory, name)?.verify_pages(|_| Ok(()));
    Ok(is_checked(&directory.path.join(name.to_string())) || tolerate_loss(verify())?.is_some())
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
