//! The highest height that a data directory has finalized. A history that has lost its end is otherwise
//! indistinguishable from a shorter one.
//!
//! The file is overwritten after the batches are synced, and is not synced itself, so it may lag after a
//! power loss but is never ahead. Only a restart of the ledger lowers it.
//!
//! Without the file, which formats 1 to 3 lack, the highest height of the other files replaces it. That
//! height is finalized too, but its batch may not have been written: the proof precedes it.

use silverbrook_types::{Height, encode};

use crate::Result;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{FrameWriter, read_value, write_value};
use crate::history::HISTORY_NAME;

const WATERMARK_NAME: &str = "watermark";

pub(crate) struct HistoryWatermark {
    file: FrameWriter,
    height: Height,
}

impl HistoryWatermark {
    /// Atomically replaces the file in `directory`, which holds the history's segments.
    pub fn create(directory: &Directory, height: Height) -> Result<Self> {
        Ok(Self { file: write_value(directory, WATERMARK_NAME, &height)?, height })
    }

    pub fn raise_height(&mut self, height: Height) -> Result<()> {
        if height > self.height {
            self.file.overwrite_first_frame(&encode(&height))?;
            self.height = height;
        }
        Ok(())
    }
}

/// Returns 0 if the file is absent or damaged.
pub(crate) fn read_watermark(directory: &Directory) -> Result<Height> {
    Ok(tolerate_loss(read_value(directory, WATERMARK_NAME))?.unwrap_or_default())
}

/// Whether the data directory `root` has no readable watermark.
pub(crate) fn is_watermark_lost(root: &Directory) -> Result<bool> {
    let watermark = read_value::<Height>(&root.get_child(HISTORY_NAME), WATERMARK_NAME);
    Ok(tolerate_loss(watermark)?.is_none())
}
