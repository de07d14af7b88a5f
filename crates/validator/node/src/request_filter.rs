//! Shows without a look-up in storage that a request id was not finalized recently.
//!
//! A look-up searches hundreds of index parts, and nearly every submitted id is new
//! (journal/overload.md). A false positive, or a period that the filter has yet to get, costs only
//! that look-up.

use std::collections::VecDeque;
use std::ops::Range;

use fastbloom::BloomFilter;
use silverbrook_types::{Height, RequestKey};

use crate::finalized::FinalizedHead;

/// The keys that one generation is sized for: 1 to 32 MiB.
const MIN_CAPACITY: usize = 1 << 19;
const MAX_CAPACITY: usize = 1 << 24;
/// A full generation has 0.25% false positives.
const BITS_PER_KEY: usize = 16;
const HASH_COUNT: u32 = 4;
/// At a steady rate, the retention period spans about this many generations.
const GENERATION_COUNT: u64 = 4;

pub(crate) struct RequestFilter {
    current: Generation,
    /// Oldest first, each with the timestamp of its newest batch.
    previous: VecDeque<(Generation, u64)>,
    /// The newest timestamp in a dropped generation.
    dropped_ms: u64,
    /// The heights up to `head` that were not inserted, oldest first, each range with an upper bound
    /// of its timestamps.
    gaps: Vec<(Range<Height>, u64)>,
    is_head_outdated: bool,
    head: FinalizedHead,
    retention_ms: u64,
}

struct Generation {
    filter: BloomFilter,
    key_count: usize,
    start_ms: u64,
}

impl Generation {
    fn new(capacity: usize, start_ms: u64) -> Self {
        let bit_count = capacity.clamp(MIN_CAPACITY, MAX_CAPACITY) * BITS_PER_KEY;
        Self {
            filter: BloomFilter::with_num_bits(bit_count).hashes(HASH_COUNT),
            key_count: 0,
            start_ms,
        }
    }

    fn is_full(&self) -> bool {
        self.key_count * BITS_PER_KEY >= self.filter.num_bits()
    }
}

impl RequestFilter {
    /// Covers the batches after `head`, each for at least `retention_ms`.
    pub fn new(head: FinalizedHead, retention_ms: u64) -> Self {
        Self {
            current: Generation::new(0, head.timestamp_ms),
            previous: VecDeque::new(),
            dropped_ms: 0,
            gaps: Vec::from_iter(
                (head.height > Height(0))
                    .then(|| (Height(1)..head.height.next(), head.timestamp_ms)),
            ),
            is_head_outdated: false,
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
            self.gaps.push((self.head.height.next()..head.height, head.timestamp_ms));
        }
        self.is_head_outdated = false;
        let age_ms = head.timestamp_ms.saturating_sub(self.current.start_ms);
        if self.current.is_full() || age_ms > self.retention_ms / GENERATION_COUNT {
            self.start_generation(head.timestamp_ms);
        }
        self.insert_keys(keys);
        self.head = head;
    }

    /// The newest skipped height that may have the timestamp `since_ms` or a later one.
    pub fn find_skipped_height(&self, since_ms: u64) -> Option<Height> {
        let (heights, _) = self.gaps.last().filter(|(_, end_ms)| *end_ms >= since_ms)?;
        Some(heights.end.previous())
    }

    /// Adds the `keys` of the batch at `skipped`, if that is still the newest skipped height.
    pub fn insert_skipped_batch(
        &mut self,
        skipped: FinalizedHead,
        keys: impl Iterator<Item = RequestKey>,
    ) {
        let gap = self.gaps.pop_if(|(heights, _)| heights.end == skipped.height.next());
        let Some((heights, _)) = gap else { return };
        if heights.start < skipped.height {
            self.gaps.push((heights.start..skipped.height, skipped.timestamp_ms));
        }
        if self.current.is_full() {
            self.start_generation(self.head.timestamp_ms);
        }
        self.insert_keys(keys);
    }

    fn insert_keys(&mut self, keys: impl Iterator<Item = RequestKey>) {
        for key in keys {
            self.current.filter.insert(&key);
            self.current.key_count += 1;
        }
    }

    /// Heights after the last inserted one may be finalized, and will be skipped.
    pub fn record_gap(&mut self) {
        self.is_head_outdated = true;
    }

    /// Whether it is certain that no batch from the time `since_ms` up to the last inserted one holds `key`.
    pub fn is_absent(&self, key: RequestKey, since_ms: u64) -> bool {
        since_ms > self.dropped_ms
            && !self.is_head_outdated
            && self.find_skipped_height(since_ms).is_none()
            && !self.may_contain(key)
    }

    /// True for every retained key, and rarely for another.
    pub fn may_contain(&self, key: RequestKey) -> bool {
        self.current.filter.contains(&key)
            || self.previous.iter().any(|(generation, _)| generation.filter.contains(&key))
    }

    /// Sizes the next generation by the rate of the current one, and drops those past the retention.
    fn start_generation(&mut self, now_ms: u64) {
        let duration_ms = now_ms.saturating_sub(self.current.start_ms).max(1);
        let capacity =
            self.current.key_count as u64 * self.retention_ms / GENERATION_COUNT / duration_ms;
        let finished =
            std::mem::replace(&mut self.current, Generation::new(capacity as usize, now_ms));
        self.previous.push_back((finished, self.head.timestamp_ms));
        let min_end_ms = now_ms.saturating_sub(self.retention_ms);
        while let Some((_, end_ms)) = self.previous.pop_front_if(|(_, end_ms)| *end_ms < min_end_ms)
        {
            self.dropped_ms = self.dropped_ms.max(end_ms);
        }
        self.gaps.retain(|(_, end_ms)| *end_ms > self.dropped_ms);
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::{MemberIndex, RequestId};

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
                assert!(!filter.is_absent(create_key(earlier), since_ms));
            }
            let since_ms = head.timestamp_ms.saturating_sub(RETENTION_MS).max(1);
            assert!(filter.is_absent(create_key(0), since_ms));
        }
    }

    #[test]
    fn new_keys_rarely_need_a_look_up_at_100_000_requests_a_second() {
        let create_keys = || {
            let create_key =
                |_| RequestKey { member: MemberIndex(0), id: RequestId(rand::random()) };
            (0..100_000).map(create_key)
        };
        let mut filter = RequestFilter::new(FinalizedHead::default(), 600_000);
        (1..=60).for_each(|height| filter.insert_batch(create_head(height), create_keys()));
        let look_up_count = create_keys().filter(|&key| !filter.is_absent(key, 1)).count();
        assert!(look_up_count < 1000, "{look_up_count} false positives");
    }

    #[test]
    fn heights_that_the_filter_missed_need_a_look_up() {
        let mut filter = RequestFilter::new(create_head(2), RETENTION_MS);
        insert_height(&mut filter, 3);
        assert!(!filter.is_absent(create_key(2), 2000), "before the start");
        insert_height(&mut filter, 5);
        assert!(!filter.is_absent(create_key(4), 3000), "skipped");
        assert!(filter.is_absent(create_key(4), 5001));
        filter.record_gap();
        assert!(!filter.is_absent(create_key(6), 5001), "never inserted");
        insert_height(&mut filter, 7);
        assert!(filter.is_absent(create_key(6), 7001));
    }

    #[test]
    fn skipped_heights_need_no_look_up_once_they_are_inserted() {
        let mut filter = RequestFilter::new(create_head(5), RETENTION_MS);
        insert_height(&mut filter, 6);
        insert_height(&mut filter, 9);
        for height in [8, 7, 5, 4, 3] {
            assert!(!filter.is_absent(create_key(0), 4000));
            assert_eq!(filter.find_skipped_height(4000), Some(Height(height.into())));
            filter.insert_skipped_batch(create_head(height), std::iter::once(create_key(height)));
        }
        assert!(filter.is_absent(create_key(0), 4000));
        assert!((4..=9).all(|height| !filter.is_absent(create_key(height), 4000)));
        assert!(!filter.is_absent(create_key(2), 2000));
    }
}
