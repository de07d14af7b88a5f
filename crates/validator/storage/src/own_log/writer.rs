//! Turns certified batches, from the history or from archives, into segments of the own log.

use std::sync::Arc;

use silverbrook_types::{AccountOwners, FinalizedBatch, Height, LaneTable};

use super::OwnLog;
use super::page::{Links, OpenPage};
use super::segment::SegmentWriter;
use crate::Result;

pub(super) struct LogWriter {
    /// Earlier batches only advance `table`.
    pub first_height: u64,
    /// The height after the last batch.
    pub next_height: u64,
    /// Whether readers see the closed pages before their segment is sealed.
    is_active: bool,
    /// A copy, so that no append waits for the history's lock.
    owners: AccountOwners,
    /// Of the last batch. `None` until a checkpoint.
    table: Option<Arc<LaneTable>>,
    /// Of the height before the last page that was opened.
    page_start: Option<(Height, Arc<LaneTable>)>,
    page: Option<OpenPage>,
    segment: Option<SegmentWriter>,
}

impl LogWriter {
    /// `owners` has the accounts that were opened before the first batch.
    pub fn new(first_height: u64, owners: AccountOwners) -> Self {
        let (table, page_start, page, segment) = Default::default();
        Self {
            first_height,
            next_height: 0,
            is_active: false,
            owners,
            table,
            page_start,
            page,
            segment,
        }
    }

    /// The writer of a running validator's newest heights, whose first batch is at `next_height`.
    pub fn new_active(first_height: u64, next_height: u64, owners: AccountOwners) -> Self {
        Self { next_height, is_active: true, ..Self::new(first_height, owners) }
    }

    /// Whether readers no longer see this writer's segment, because one has found it damaged.
    pub fn is_discarded(&self, log: &OwnLog) -> bool {
        self.segment.is_some() && log.table.read().active.is_none()
    }

    /// After a gap between batches, pages resume at the next checkpoint.
    pub fn append_batch(&mut self, log: &OwnLog, finalized: &FinalizedBatch) -> Result<()> {
        let header = finalized.header();
        let was_chained = self.page.as_ref().map(|page| page.certificate.statement.lanes.is_some());
        if header.height.0 != self.next_height {
            self.seal_segment(log)?;
            self.table = None;
        } else if was_chained == Some(header.lanes.is_none()) {
            self.close_page(log)?;
        }
        self.next_height = header.height.next().0;
        self.owners.record_opened(&finalized.batch, &finalized.outcomes);
        if self.table.is_none() {
            let checkpoint = finalized.checkpoint.as_ref().map(|state| state.table.clone().into());
            self.table = checkpoint.or_else(|| header.lanes.is_none().then(Arc::default));
        }
        let Some(table) = &mut self.table else { return Ok(()) };
        if header.height.0 >= self.first_height {
            let page = self.page.get_or_insert_with(|| {
                self.page_start = Some((header.height.previous(), table.clone()));
                OpenPage::new(log.member, finalized, table)
            });
            page.append_batch(finalized, &self.owners)?;
        }
        if header.lanes.is_some() {
            Arc::make_mut(table).apply_batch(
                header,
                &finalized.batch,
                &finalized.outcomes,
                &self.owners,
            )?;
        }
        if self.page.as_ref().is_some_and(OpenPage::is_full) {
            self.close_page(log)?;
        }
        match self.segment.as_ref().is_some_and(SegmentWriter::is_full) {
            true => self.seal_segment(log),
            false => Ok(()),
        }
    }

    /// The links that have no closed page yet.
    pub fn copy_open_links(&self) -> Links {
        self.page.as_ref().map(|page| page.links.clone()).unwrap_or_default()
    }

    /// The lane tables before and after those links.
    pub fn list_open_tables(&self) -> Vec<(Height, Arc<LaneTable>)> {
        let newest = self.table.clone().map(|table| (Height(self.next_height).previous(), table));
        self.page_start.iter().cloned().chain(newest).collect()
    }

    /// Makes all appended batches durable.
    pub fn seal_segment(&mut self, log: &OwnLog) -> Result<()> {
        self.close_page(log)?;
        let Some(segment) = self.segment.take() else { return Ok(()) };
        let heights = segment.seal(log.member)?;
        let mut table = log.table.write();
        table.add_sealed(heights);
        table.active.take_if(|_| self.is_active);
        Ok(())
    }

    fn close_page(&mut self, log: &OwnLog) -> Result<()> {
        let (Some(page), Some(table)) = (self.page.take(), &self.table) else { return Ok(()) };
        let (summary, frames) = page.close(table)?;
        let writer = match &mut self.segment {
            Some(writer) => writer,
            None => self.segment.insert(SegmentWriter::create(&log.directory)?),
        };
        writer.append_page(summary, &frames)?;
        if self.is_active {
            log.table.write().active = Some(Arc::new(writer.segment.clone()));
        }
        Ok(())
    }
}
