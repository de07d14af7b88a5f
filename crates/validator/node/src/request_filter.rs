//! Shows without a look-up in storage that a request id was not finalized recently.
//!
//! A look-up searches hundreds of index parts, and nearly every submitted id is new
//! (journal/overload.md). A false positive, or a period that the filter did not see, costs only
//! that look-up.

use fastbloom::BloomFilter;
use silverbrook_types::RequestKey;

use crate::finalized::FinalizedHead;

/// 4 MiB. At 8,000 requests a second, a generation of 10 minutes has 4% false positives.
const GENERATION_BITS: usize = 1 << 25;
const HASH_COUNT: u32 = 4;

pub(crate) struct RequestFilter {
    current: BloomFilter,
    previous: BloomFilter,
    /// The timestamp of the newest batch in `previous`.
    rotated_at_ms: u64,
    /// The filter holds every batch up to `head` whose timestamp is above this.
    covered_after_ms: u64,
    head: FinalizedHead,
    retention_ms: u64,
}

impl RequestFilter {
    /// Covers the batches after `head`, each for at least `retention_ms`.
    pub fn new(head: FinalizedHead, retention_ms: u64) -> Self {
        let create_generation = || BloomFilter::with_num_bits(GENERATION_BITS).hashes(HASH_COUNT);
        Self {
            current: create_generation(),
            previous: create_generation(),
            rotated_at_ms: head.timestamp_ms,
            covered_after_ms: head.timestamp_ms,
            head,
            retention_ms,
        }
    }

    /// Adds the `keys` of the batch at `head`. Heights may be skipped.
    pub fn insert_batch(&mut self, head: FinalizedHead, keys: impl Iterator<Item = RequestKey>) {
        if head.height <= self.head.height {
            return;
        }
        if head.height != self.head.height.next() {
            self.covered_after_ms = head.timestamp_ms;
        }
        if head.timestamp_ms.saturating_sub(self.rotated_at_ms) > self.retention_ms {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.covered_after_ms = self.covered_after_ms.max(self.rotated_at_ms);
            self.rotated_at_ms = self.head.timestamp_ms;
        }
        keys.for_each(|key| _ = self.current.insert(&key));
        self.head = head;
    }

    /// Whether it is certain that no batch from the time `since_ms` up to `head` holds `key`.
    pub fn is_absent(&self, key: RequestKey, since_ms: u64, head: FinalizedHead) -> bool {
        self.head.height >= head.height
            && since_ms > self.covered_after_ms
            && !self.current.contains(&key)
            && !self.previous.contains(&key)
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::{Height, MemberIndex, RequestId};

    use super::*;

    const RETENTION_MS: u64 = 10_000;

    fn create_key(id: u8) -> RequestKey {
        RequestKey { member: MemberIndex(0), id: RequestId([id; 16]) }
    }

    /// One batch a second.
    fn create_head(height: u8) -> FinalizedHead {
        FinalizedHead { height: Height(height.into()), timestamp_ms: 1000 * u64::from(height) }
    }

    fn insert_height(filter: &mut RequestFilter, height: u8) {
        filter.insert_batch(create_head(height), std::iter::once(create_key(height)));
    }

    #[test]
    fn finalized_key_is_never_absent_and_new_key_is_absent_across_rotations() {
        let mut filter = RequestFilter::new(FinalizedHead::default(), RETENTION_MS);
        for height in 1..=60 {
            insert_height(&mut filter, height);
            let head = create_head(height);
            for earlier in 1..=height {
                let since_ms = create_head(earlier).timestamp_ms;
                assert!(!filter.is_absent(create_key(earlier), since_ms, head));
            }
            let since_ms = head.timestamp_ms.saturating_sub(RETENTION_MS).max(1);
            assert!(filter.is_absent(create_key(0), since_ms, head));
        }
    }

    #[test]
    fn heights_that_the_filter_missed_need_a_look_up() {
        let mut filter = RequestFilter::new(create_head(2), RETENTION_MS);
        insert_height(&mut filter, 3);
        assert!(!filter.is_absent(create_key(2), 2000, create_head(3)), "before the start");
        assert!(!filter.is_absent(create_key(4), 3000, create_head(4)), "not yet inserted");
        insert_height(&mut filter, 5);
        assert!(!filter.is_absent(create_key(4), 3000, create_head(5)), "skipped");
        assert!(filter.is_absent(create_key(4), 5001, create_head(5)));
    }
}
