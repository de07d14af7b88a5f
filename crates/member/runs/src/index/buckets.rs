//! Holds the entries of all older segments, divided by their first two bytes. So a check reads one bucket for each
//! query, however many segments there are.
//!
//! A merge rewrites every bucket. It waits until the new segments have a fixed share of the buckets' size, which
//! bounds both how often an entry is rewritten and what a check scans beside the buckets.
//!
//! A merge takes several transactions, and only its last raises `merged_count`. Readers ignore the entries of later
//! segments, so it may be interrupted or run twice. The entries of a deleted segment can only cause a false hit.

use std::ops::Range;
use std::time::Duration;

use super::coverage::{ENTRY_BYTES, Entry, ProgramQuery, Segment};
use super::integrity::encode_value;
use super::sync::Update;
use super::{Index, Progress};
use crate::RunError;
use crate::error::Result;

/// Fewer bytes are scanned in about the time that the buckets of 1,000 rows take.
const MIN_MERGED_BYTES: u64 = 4 << 20;
/// Bounds the memory of a merge.
const MAX_MERGED_BYTES: u64 = 128 << 20;
/// A merge adds at least one part in this many to the buckets.
const GROWTH_DIVISOR: u64 = 32;
/// One transaction of a merge rewrites about this much.
const MAX_TRANSACTION_BYTES: u64 = 32 << 20;
/// Longer than the interval at which SQLite retries a lock, so that other commands run between two transactions.
const TRANSACTION_INTERVAL: Duration = Duration::from_millis(110);
const BUCKET_COUNT: u64 = 1 << u16::BITS;
/// The buckets have about equal sizes, so this many give an estimate of all.
const SAMPLE_COUNT: u64 = 64;

/// The id of a segment, followed by an [`Entry`] without the two bytes that select its bucket.
type BucketEntry = [u8; ENTRY_BYTES];

/// The entries of some segments, on their way to the buckets.
struct Merge {
    ids: Range<u16>,
    /// The merge is void after another deletion.
    deletion_count: u64,
    /// For each bucket.
    additions: Vec<Vec<BucketEntry>>,
    /// Of all buckets after the merge.
    byte_count: u64,
}

impl Index {
    pub(super) fn merge_due_segments(&self) -> Result<()> {
        while let Some(merge) = self.read_snapshot(|| self.plan_merge())? {
            let bucket_count =
                (BUCKET_COUNT * MAX_TRANSACTION_BYTES).div_ceil(merge.byte_count) as usize;
            for start in (0..BUCKET_COUNT as usize).step_by(bucket_count) {
                if start > 0 {
                    std::thread::sleep(TRANSACTION_INTERVAL);
                }
                if !self.write_buckets(&merge, start..start + bucket_count)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// `None` if no merge is due.
    fn plan_merge(&self) -> Result<Option<Merge>> {
        let sum_lengths = |table: &str, ids: [u64; 2]| -> Result<u64> {
            let query =
                format!("SELECT total(length(value)) FROM {table} WHERE id >= ? AND id < ?");
            let ids = ids.map(|id| id as i64);
            Ok(self.connection.query_one(&query, ids, |row| row.get::<_, f64>(0))? as u64)
        };
        let progress = self.read_progress()?;
        let (start, end) = (progress.merged_count, get_merge_end(&progress));
        let stored_bytes =
            sum_lengths("program_buckets", [0, SAMPLE_COUNT])? * BUCKET_COUNT / SAMPLE_COUNT;
        let min_bytes = (stored_bytes / GROWTH_DIVISOR).clamp(MIN_MERGED_BYTES, MAX_MERGED_BYTES);
        if sum_lengths("program_segments", [start, end].map(u64::from))? < min_bytes {
            return Ok(None);
        }
        // The file holds these entries twice until the merge ends, and never shrinks.
        let max_bytes = (stored_bytes / 4).clamp(4 * MIN_MERGED_BYTES, MAX_MERGED_BYTES);
        let (mut ids, mut added_bytes) = (start..start, 0);
        let mut additions = vec![Vec::new(); BUCKET_COUNT as usize];
        while ids.end < end && added_bytes < max_bytes {
            let bytes = self.read_segment(ids.end.into())?.bytes;
            for &entry in bytes.as_chunks().0 {
                let (bucket, entry) = replace_prefix(entry, ids.end);
                additions[usize::from(bucket)].push(entry);
            }
            (ids.end, added_bytes) = (ids.end + 1, added_bytes + bytes.len() as u64);
        }
        let (deletion_count, byte_count) = (progress.deletion_count, stored_bytes + added_bytes);
        Ok(Some(Merge { ids, deletion_count, additions, byte_count }))
    }

    /// Does the part of `merge` for `buckets`, and completes it with the last bucket. A merged segment keeps its
    /// heights. Returns false if another command has merged or deleted segments.
    fn write_buckets(&self, merge: &Merge, buckets: Range<usize>) -> Result<bool> {
        let mut is_current = false;
        self.apply_update(|Update { progress, .. }| {
            is_current = (progress.merged_count, progress.deletion_count)
                == (merge.ids.start, merge.deletion_count);
            if !is_current {
                return Ok(());
            } else if buckets.end >= merge.additions.len() {
                for id in merge.ids.clone().map(u32::from) {
                    self.write_segment(
                        id,
                        &Segment { bytes: Vec::new(), ..self.read_segment(id)? },
                    )?;
                }
                progress.merged_count = merge.ids.end;
            }
            let additions = (0..=u16::MAX).zip(&merge.additions);
            for (bucket, added) in additions.skip(buckets.start).take(buckets.len()) {
                let stored = self.read_bucket(bucket, merge.ids.start)?;
                let kept = stored
                    .as_chunks()
                    .0
                    .iter()
                    .filter(|&&entry| !merge.ids.contains(&replace_prefix(entry, 0).0));
                let entries = Vec::from_iter(kept.chain(added).copied());
                let columns = (bucket, encode_value(&(bucket, entries.as_flattened())));
                self.execute_statement("REPLACE INTO program_buckets VALUES (?, ?)", columns)?;
            }
            Ok(())
        })?;
        Ok(is_current)
    }

    /// Each query of `searched`, which is sorted, with each of the first `merged_count` segments that has it.
    pub(super) fn search_buckets(
        &self,
        merged_count: u16,
        searched: &[(Entry, ProgramQuery)],
    ) -> Result<Vec<(u16, ProgramQuery)>> {
        let mut hits = Vec::new();
        for searched in searched.chunk_by(|left, right| left.0[..2] == right.0[..2]) {
            let bytes = self.read_bucket(replace_prefix(searched[0].0, 0).0, merged_count)?;
            let stored: &[BucketEntry] = bytes.as_chunks().0;
            for &([_, _, suffix @ ..], query) in searched {
                let found = stored.iter().filter(|&&[_, _, other @ ..]| other == suffix);
                let ids = found.map(|&entry| replace_prefix(entry, 0).0);
                hits.extend(ids.filter(|&id| id < merged_count).map(|id| (id, query)));
            }
        }
        Ok(hits)
    }

    /// Every bucket exists once a segment is merged.
    fn read_bucket(&self, bucket: u16, merged_count: u16) -> Result<Vec<u8>> {
        match self
            .read_value::<(u16, _)>("SELECT value FROM program_buckets WHERE id = ?", [bucket])?
        {
            Some((id, bytes)) if id == bucket => Ok(bytes),
            None if merged_count == 0 => Ok(Vec::new()),
            _ => Err(RunError::DamagedIndex("it has lost the payments of a program")),
        }
    }
}

/// The last segment may still grow, and an entry of a bucket has two bytes for its segment.
fn get_merge_end(progress: &Progress) -> u16 {
    progress.segment_count.saturating_sub(1).try_into().unwrap_or(u16::MAX)
}

/// Converts between an [`Entry`] and a [`BucketEntry`]. Also returns the replaced value.
fn replace_prefix(mut entry: [u8; ENTRY_BYTES], prefix: u16) -> (u16, [u8; ENTRY_BYTES]) {
    let replaced = u16::from_be_bytes([entry[0], entry[1]]);
    entry[..2].copy_from_slice(&prefix.to_be_bytes());
    (replaced, entry)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use silverbrook_types::Height;

    use super::*;
    use crate::LedgerTime;
    use crate::fingerprint::Fingerprint;
    use crate::index::coverage::create_entry;
    use crate::matching::Class;

    const ENTRY_COUNT: u64 = 100_000;

    fn create_query(number: u64) -> ProgramQuery {
        (Fingerprint(number.wrapping_mul(0x9e37_79b9_7f4a_7c15) as i64 & !3), Class::Keyed)
    }

    /// Stores a segment for each of `heights`, with [`ENTRY_COUNT`] queries from `height * ENTRY_COUNT + offset` on.
    fn append_heights(index: &Index, heights: Range<u64>, offset: u64) {
        let append = |progress: &mut Progress, height: u64| {
            let numbers = (height * ENTRY_COUNT + offset..).take(ENTRY_COUNT as usize);
            let bytes = numbers.flat_map(|number| create_entry(create_query(number))).collect();
            let time = LedgerTime { height: Height(height), timestamp_ms: 0 };
            index.append_segment(progress, Segment { first: time, last: time, bytes })
        };
        let update = index.apply_update(|update| {
            heights.into_iter().try_for_each(|it| append(&mut update.progress, it))
        });
        update.unwrap();
    }

    fn find_heights(index: &Index, after: u64, numbers: &[u64]) -> Result<Vec<u64>> {
        let list_queries = || numbers.iter().copied().map(create_query).collect();
        let (hits, _) = index.find_program_hits(Height(after), list_queries)?;
        Ok(hits.iter().flat_map(|hit| hit.queries.iter().map(|_| hit.last.height.0)).collect())
    }

    fn create_merged_index() -> Index {
        let index = Index::open(Path::new(":memory:"), Duration::ZERO).unwrap();
        append_heights(&index, 1..10, 0);
        index.merge_due_segments().unwrap();
        assert_eq!(index.read_progress().unwrap().merged_count, 8);
        index
    }

    #[test]
    fn merged_entries_are_found_at_their_heights_until_a_restart_discards_those() {
        let index = create_merged_index();
        let numbers = [99_999, 100_000, 350_000, 350_001, 899_999, 900_000, 1_000_000];
        assert_eq!(find_heights(&index, 0, &numbers).unwrap(), [1, 3, 3, 8, 9]);
        assert_eq!(find_heights(&index, 3, &numbers).unwrap(), [8, 9]);

        index
            .apply_update(|update| index.delete_segments_above(&mut update.progress, Height(3)))
            .unwrap();
        assert_eq!(find_heights(&index, 0, &numbers).unwrap(), [1, 3, 3]);
        let offset = 1 << 40;
        for (heights, merged_count) in [(4..6, 3), (6..13, 11)] {
            append_heights(&index, heights, offset);
            index.merge_due_segments().unwrap();
            assert_eq!(index.read_progress().unwrap().merged_count, merged_count);
            let numbers = [350_000, 450_000, 450_000 + offset, 899_999];
            assert_eq!(find_heights(&index, 0, &numbers).unwrap(), [3, 4]);
        }
    }

    #[test]
    fn interleaved_and_interrupted_merges_lose_no_entry() {
        let index = Index::open(Path::new(":memory:"), Duration::ZERO).unwrap();
        let [shorter, longer] = [1..10, 10..11].map(|heights| {
            append_heights(&index, heights, 0);
            index.plan_merge().unwrap().unwrap()
        });
        let numbers = Vec::from_iter((ENTRY_COUNT..11 * ENTRY_COUNT).step_by(1000));
        let expected = Vec::from_iter(numbers.iter().map(|number| number / ENTRY_COUNT));
        let (first, last) = (0..40_000, 40_000..80_000);
        for (merge, buckets, is_current) in [
            (&longer, &first, true),
            (&shorter, &first, true),
            (&longer, &last, true),
            (&shorter, &last, false),
        ] {
            assert_eq!(index.write_buckets(merge, buckets.clone()).unwrap(), is_current);
            assert_eq!(find_heights(&index, 0, &numbers).unwrap(), expected);
        }
        assert_eq!(index.read_progress().unwrap().merged_count, 9);
    }

    #[test]
    fn search_without_a_hit_reads_only_its_buckets_and_the_last_merged_segment() {
        let index = create_merged_index();
        let (bucket, _) = replace_prefix(create_entry(create_query(7)), 0);
        index.execute_statement("DELETE FROM program_segments WHERE id < 7", []).unwrap();
        index.execute_statement("DELETE FROM program_buckets WHERE id != ?", [bucket]).unwrap();
        assert!(find_heights(&index, 0, &[7]).unwrap().is_empty());
        assert!(matches!(find_heights(&index, 0, &[8]), Err(RunError::DamagedIndex(_))));
    }
}
