//! Which absent heights were pruned deliberately. Every other absent height is missing.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use itertools::Itertools;
use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use rangemap::RangeSet;
use silverbrook_types::{GenesisRoot, Height};

use crate::Result;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{FILE_HEADER_BYTES, FrameReader, is_value_intact, read_value, write_value};
use crate::height_log::HeightLog;
use crate::history::History;

/// Holds the first height that was not pruned.
pub(crate) const RETENTION_NAME: &str = "retention";
/// Holds the later heights that were pruned elsewhere before this directory had a copy, or here
/// before an import of earlier ones.
pub(crate) const PRUNED_GAPS_NAME: &str = "pruned-gaps";

pub(crate) struct Retention {
    first_height: AtomicU64,
    /// A height leaves this set when it is stored, so that later damage to it is a gap.
    pruned_gaps: RwLock<RangeSet<u64>>,
}

impl Retention {
    pub fn load(root: &Directory, log: &HeightLog) -> Result<Self> {
        let mut pruned_gaps = tolerate_loss(read_pruned_gaps(root))?.unwrap_or_default();
        log.list_held().into_iter().for_each(|heights| pruned_gaps.remove(heights));
        Ok(Self { first_height: read_first_height(root)?.into(), pruned_gaps: pruned_gaps.into() })
    }
}

impl History {
    pub fn get_first_height(&self) -> Height {
        Height(self.retention.first_height.load(Ordering::Relaxed))
    }

    /// Picks up a prune that another process made.
    pub fn reload_retention(&self) -> Result<()> {
        self.retention.first_height.fetch_max(read_first_height(&self.root)?, Ordering::Relaxed);
        Ok(())
    }

    /// For a directory that no validator has open. What was pruned and is still absent stays pruned.
    pub fn set_first_height(&self, height: Height) -> Result<()> {
        self.mark_gaps_pruned(self.get_first_height())?;
        write_value(&self.root, RETENTION_NAME, &height)?;
        self.retention.first_height.store(height.0, Ordering::Relaxed);
        Ok(())
    }

    /// Makes the absent heights below `end` count as pruned. It deletes and hides no batch.
    pub fn mark_gaps_pruned(&self, end: Height) -> Result<()> {
        self.update_pruned_gaps(|gaps| gaps.extend(self.log.get_stored().gaps(&(1..end.0))))
    }

    /// Makes the absent ones of `heights` count as missing.
    pub fn mark_unpruned(&self, heights: Range<u64>) -> Result<()> {
        if !heights.is_empty() && self.get_pruned_gaps().overlaps(&heights) {
            self.update_pruned_gaps(|gaps| gaps.remove(heights))?;
        }
        Ok(())
    }

    /// Writes each of both files again that has contents in memory, and is damaged or deleted.
    pub fn repair_retention(&self) -> Result<()> {
        if self.get_first_height() > Height(1) && !is_value_intact(&self.root, RETENTION_NAME)? {
            write_value(&self.root, RETENTION_NAME, &self.get_first_height())?;
        }
        if !self.get_pruned_gaps().is_empty() && !is_value_intact(&self.root, PRUNED_GAPS_NAME)? {
            self.update_pruned_gaps(|_| {})?;
        }
        Ok(())
    }

    /// Writes the file in the current format, if it exists.
    pub fn rewrite_pruned_gaps(&self) -> Result<()> {
        match self.root.path.join(PRUNED_GAPS_NAME).exists() {
            true => self.update_pruned_gaps(|_| {}),
            false => Ok(()),
        }
    }

    pub fn get_pruned_gaps(&self) -> RangeSet<u64> {
        self.retention.pruned_gaps.read().clone()
    }

    /// The pruned gaps, and all heights below the first retained one.
    pub fn list_pruned(&self) -> RangeSet<u64> {
        let mut pruned = self.get_pruned_gaps();
        pruned.extend(Some(1..self.get_first_height().0).filter(|heights| !heights.is_empty()));
        pruned
    }

    /// The height after the last that is pruned.
    pub fn find_first_unpruned(&self) -> Height {
        Height(self.list_pruned().last().map_or(1, |heights| heights.end))
    }

    fn update_pruned_gaps(&self, update: impl FnOnce(&mut RangeSet<u64>)) -> Result<()> {
        // This guard excludes other updates, and does not block readers during the write.
        let current = self.retention.pruned_gaps.upgradable_read();
        let mut updated = current.clone();
        update(&mut updated);
        self.log.get_stored().into_iter().for_each(|heights| updated.remove(heights));
        write_pruned_gaps(&self.root, &updated)?;
        *RwLockUpgradableReadGuard::upgrade(current) = updated;
        Ok(())
    }
}

/// Whether `data_directory` has pruned any height.
pub fn is_pruned(data_directory: &Path, genesis_root: GenesisRoot) -> Result<bool> {
    Ok(read_first_height(&Directory::new(data_directory, genesis_root))? > 1)
}

/// Records that exactly the heights of `pruned` are pruned, in a directory that no validator has open.
pub(crate) fn write_pruned_heights(root: &Directory, pruned: &RangeSet<u64>) -> Result<()> {
    write_pruned_gaps(root, pruned)?;
    write_value(root, RETENTION_NAME, &pruned.get(&1).map_or(1, |heights| heights.end)).map(drop)
}

fn write_pruned_gaps(root: &Directory, gaps: &RangeSet<u64>) -> Result<()> {
    write_value(root, PRUNED_GAPS_NAME, &gaps.iter().collect_vec()).map(drop)
}

fn read_first_height(root: &Directory) -> Result<u64> {
    Ok(tolerate_loss(read_value(root, RETENTION_NAME))?.unwrap_or(1).max(1))
}

fn read_pruned_gaps(root: &Directory) -> Result<RangeSet<u64>> {
    let reader = FrameReader::open(root, PRUNED_GAPS_NAME)?;
    let (payload, _) = reader.read_frame(FILE_HEADER_BYTES)?;
    let gaps: Vec<Range<u64>> = match borsh::from_slice(&payload) {
        // Up to format version 3, the file holds one height below which every absent one is pruned.
        Ok(end) => std::iter::once(1..end).collect(),
        Err(_) => reader.decode(&payload, FILE_HEADER_BYTES)?,
    };
    Ok(gaps.into_iter().filter(|heights| !heights.is_empty()).collect())
}
