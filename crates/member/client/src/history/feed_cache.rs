//! A proof holds a member's whole part of a batch, which may fill many pages of its feed.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use silverbrook_api::Cursor;
use silverbrook_types::{FinalityHeader, Height, MemberIndex, Timeline, TransferPage};

/// This many readers can page through different batches at once.
const MAX_CACHED_PROOFS: usize = 4;

/// The verified feed of `member` above the height `after`.
pub(super) struct ProvedFeed {
    pub member: MemberIndex,
    /// The latest one when the read began.
    pub timeline: Timeline,
    pub after: Height,
    pub page: TransferPage,
    pub header: FinalityHeader,
}

/// The last proofs that had entries left after a page, oldest first.
#[derive(Default)]
pub(super) struct FeedCache(Mutex<VecDeque<Arc<ProvedFeed>>>);

impl ProvedFeed {
    /// Whether an entry follows the first `limit` from `cursor` on. Such a page is not the feed's last.
    pub fn exceeds_page(&self, cursor: Cursor, limit: usize) -> bool {
        let mut entries = self.page.links.iter().flat_map(|link| {
            link.entries.iter().filter(move |transfer| {
                Cursor { height: link.height, index: transfer.index } >= cursor
                    && !transfer.is_placeholder()
            })
        });
        self.after < cursor.height && entries.nth(limit).is_some()
    }
}

impl FeedCache {
    pub fn find_proof(&self, is_usable: impl Fn(&ProvedFeed) -> bool) -> Option<Arc<ProvedFeed>> {
        self.0.lock().iter().rfind(|proved| is_usable(proved)).cloned()
    }

    pub fn insert_proof(&self, proved: Arc<ProvedFeed>) {
        let mut proofs = self.0.lock();
        if proofs.len() == MAX_CACHED_PROOFS {
            proofs.pop_front();
        }
        proofs.push_back(proved);
    }
}
