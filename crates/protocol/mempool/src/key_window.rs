//! The idempotency keys of the last `KEY_WINDOW_MS` of the chain.
//!
//! A request that has keys may extend a chain only if:
//! 1. every height above its `checked_height` is at most `KEY_WINDOW_MS` older than the chain's
//!    last batch; and
//! 2. no key that conflicts with one of its own is at a height above its `checked_height`, or earlier
//!    in the same batch. [`LaneKey::iterate_conflicts`] has those keys.
//!
//! The signer has checked the heights up to `checked_height`. Both rules depend only on the chain,
//! so all validators agree, and a request that fails on a chain fails on every extension of it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use silverbrook_types::limits::KEY_WINDOW_MS;
use silverbrook_types::{BatchKeys, Height, KeyDigest, Lane, LaneKey, MemberIndex, Request};

/// The fields of a [`LaneKey`] other than its digest.
type TableId = (MemberIndex, Lane, bool);

#[derive(Default)]
pub struct KeyWindow {
    /// Consecutive heights: the window of the finalized height, then the unfinalized chain.
    batches: VecDeque<WindowBatch>,
    /// The last height of each key. A table per lane, so that no rehash delays a vote.
    heights: BTreeMap<TableId, HashMap<KeyDigest, Height>>,
    finalized_height: Height,
}

/// The keys of a batch that is being built or checked.
pub struct KeySelection<'a> {
    window: &'a KeyWindow,
    keys: HashSet<LaneKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error(
        "the idempotency key with digest {key} was used at height {height}, above the request's \
         checked_height; read the lane for its result"
    )]
    Conflict { key: KeyDigest, height: Height },
    #[error(
        "checked_height is {actual}, expected at least {min_height}; read the lane and sign the \
         calls again"
    )]
    StaleCheckedHeight { actual: Height, min_height: Height },
}

struct WindowBatch {
    batch: BatchKeys,
    /// The keys that the batch reused, with their previous heights.
    reused: Vec<(LaneKey, Height)>,
}

impl KeyWindow {
    /// `recent_keys` holds the finalized heights of the window, oldest first.
    pub fn new(recent_keys: impl IntoIterator<Item = BatchKeys>) -> Self {
        let mut window = Self::default();
        for batch in recent_keys {
            window.finalized_height = batch.height;
            window.append_batch(batch);
        }
        window
    }

    pub fn finalized_height(&self) -> Height {
        self.finalized_height
    }

    /// Extends the chain by its next height. Batches without keys count too.
    pub fn append_batch(&mut self, batch: BatchKeys) {
        let mut reused = Vec::new();
        for keys in split_by_lane(&batch) {
            let table = self.get_table(keys[0]);
            let previous =
                keys.iter().filter_map(|&key| Some((key, table.insert(key.digest, batch.height)?)));
            reused.extend(previous.filter(|&(_, height)| height < batch.height));
        }
        self.batches.push_back(WindowBatch { batch, reused });
    }

    /// Removes the unfinalized batches above `height`.
    pub fn revert_above(&mut self, height: Height) {
        while let Some(last) = self.batches.pop_back_if(|last| last.batch.height > height) {
            self.remove_keys(&last.batch);
            let first_height = self.batches.front().map(|first| first.batch.height);
            for (key, previous_height) in last.reused {
                if first_height.is_some_and(|first_height| first_height <= previous_height) {
                    self.get_table(key).insert(key.digest, previous_height);
                }
            }
        }
    }

    /// Marks the appended batches up to `height` as final, and evicts those before its window.
    pub fn finalize_height(&mut self, height: Height) {
        self.finalized_height = height;
        let min_height = self.find_min_checked_height(height);
        while let Some(first) = self.batches.pop_front_if(|entry| entry.batch.height <= min_height)
        {
            self.remove_keys(&first.batch);
        }
    }

    /// Checks that `request` may be in the batch that follows the whole chain.
    pub fn check_request(&self, request: &Request) -> Result<(), KeyError> {
        self.check_prefix(request, Height(u64::MAX))
    }

    /// Checks `request` against the finalized heights alone, so an error is permanent. A request
    /// that is itself finalized fails too.
    pub fn check_finalized(&self, request: &Request) -> Result<(), KeyError> {
        self.check_prefix(request, self.finalized_height)
    }

    /// Whether `request` has keys and a `checked_height` above the chain. Rule 2 would not exclude a
    /// second such request with the same key, so no leader is asked to order one before that height.
    pub fn is_premature(&self, request: &Request) -> bool {
        let last_height = self.batches.back().map_or(Height(0), |last| last.batch.height);
        request.iterate_keys().next().is_some()
            && request
                .extension
                .as_ref()
                .is_some_and(|extension| extension.checked_height > last_height)
    }

    pub fn start_selection(&self) -> KeySelection<'_> {
        KeySelection { window: self, keys: HashSet::new() }
    }

    /// Oldest first.
    pub fn iterate_batches(&self) -> impl Iterator<Item = &BatchKeys> {
        self.batches.iter().map(|entry| &entry.batch)
    }

    pub fn count_keys(&self) -> usize {
        self.heights.values().map(HashMap::len).sum()
    }

    fn check_prefix(&self, request: &Request, last_height: Height) -> Result<(), KeyError> {
        let mut keys = request.iterate_conflicting_keys().peekable();
        let (Some(extension), Some(_)) = (&request.extension, keys.peek()) else { return Ok(()) };
        let min_height = self.find_min_checked_height(last_height);
        let actual = extension.checked_height;
        if actual < min_height {
            return Err(KeyError::StaleCheckedHeight { actual, min_height });
        }
        let find_conflict = |lane_key @ LaneKey { digest: key, .. }| {
            let height = *self.heights.get(&get_table_id(&lane_key))?.get(&key)?;
            (actual < height && height <= last_height).then_some(KeyError::Conflict { key, height })
        };
        keys.find_map(find_conflict).map_or(Ok(()), Err)
    }

    /// The last height before the window of the chain up to `last_height`.
    fn find_min_checked_height(&self, last_height: Height) -> Height {
        let batch_count = self.batches.partition_point(|entry| entry.batch.height <= last_height);
        let Some(last) = self.batches.range(..batch_count).next_back() else { return Height(0) };
        let start_ms = last.batch.timestamp_ms.saturating_sub(KEY_WINDOW_MS);
        let first_index = self.batches.partition_point(|entry| entry.batch.timestamp_ms < start_ms);
        self.batches.get(first_index).unwrap_or(last).batch.height.previous()
    }

    fn get_table(&mut self, key: LaneKey) -> &mut HashMap<KeyDigest, Height> {
        self.heights.entry(get_table_id(&key)).or_default()
    }

    /// Removes the keys of `batch` that no later batch has reused.
    fn remove_keys(&mut self, batch: &BatchKeys) {
        for keys in split_by_lane(batch) {
            let table = self.get_table(keys[0]);
            for key in keys {
                if let Entry::Occupied(entry) = table.entry(key.digest)
                    && *entry.get() == batch.height
                {
                    entry.remove();
                }
            }
            // Otherwise each table would keep the size of its own largest burst.
            if table.len() < table.capacity() / 4 {
                table.shrink_to(2 * table.len());
            }
        }
    }
}

fn get_table_id(key: &LaneKey) -> TableId {
    (key.member, key.lane, key.is_row_guard)
}

/// The runs of consecutive keys of one table.
fn split_by_lane(batch: &BatchKeys) -> impl Iterator<Item = &[LaneKey]> {
    batch.keys.chunk_by(|left, right| get_table_id(left) == get_table_id(right))
}

impl KeySelection<'_> {
    /// Whether `request` may be the batch's next request. If so, its keys are added.
    pub fn try_add(&mut self, request: &Request) -> bool {
        let is_allowed = self.window.check_request(request).is_ok()
            && !request.iterate_conflicting_keys().any(|key| self.keys.contains(&key));
        if is_allowed {
            self.keys.extend(request.iterate_keys());
        }
        is_allowed
    }
}
