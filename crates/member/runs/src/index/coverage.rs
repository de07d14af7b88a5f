//! Records the height through which the member has made no payment that the index lacks. A check needs no
//! validator for those heights, so it still succeeds after they are pruned and the own log is lost.

use silverbrook_client::EpochId;
use silverbrook_types::{FeedTransfer, Height, LaneLink, MemberIndex};

use super::Index;
use crate::Ledger;
use crate::error::Result;
use crate::record::compute_position;

const PAGE_ENTRY_LIMIT: usize = 1024;
/// Bounds the cost of one call. The next call continues from the stored height.
const MAX_PAGE_COUNT: usize = 16;

impl Index {
    /// Raises `program_height` to at most `end`, which the index has. Stops below the first unchecked
    /// payment, and at a gap or a failed read of the feed.
    pub(crate) async fn advance_program_height(
        &self,
        ledger: &impl Ledger,
        end: Height,
    ) -> Result<()> {
        let (epoch, start) = (ledger.get_epoch(), self.read_progress()?.program_height);
        let mut height = start;
        for _ in 0..MAX_PAGE_COUNT {
            if height >= end {
                break;
            }
            let page = ledger.read_feed(height, Some(PAGE_ENTRY_LIMIT)).await;
            let Some(page) = page.ok().filter(|page| page.gap.is_none()) else { break };
            height = page.end.height.min(end);
            if let Some(unchecked) = self.find_unchecked_height(ledger.member(), &page.links)? {
                height = height.min(unchecked.previous());
                break;
            }
        }
        if height <= start {
            return Ok(());
        }
        self.apply_update(|update| {
            // A restart may have discarded the heights that were read.
            let stored_epoch = self.read_value::<EpochId>("SELECT value FROM epoch", [])?;
            let program_height = &mut update.progress.program_height;
            if (stored_epoch, ledger.get_epoch()) == (Some(epoch), epoch)
                && *program_height >= start
            {
                *program_height = height.max(*program_height);
            }
            Ok(())
        })
    }

    /// The first height in `links` with a payment by or from `member` that the index lacks.
    fn find_unchecked_height(
        &self,
        member: MemberIndex,
        links: &[LaneLink<FeedTransfer>],
    ) -> Result<Option<Height>> {
        self.read_snapshot(|| {
            for link in links {
                for entry in &link.entries {
                    let position = compute_position(link.height, entry.index);
                    if (entry.request.member == member || entry.get_payer() == Some(member))
                        && entry.outcome.is_payment()
                        && self.find_transfer(position)?.is_none()
                    {
                        return Ok(Some(link.height));
                    }
                }
            }
            Ok(None)
        })
    }
}
