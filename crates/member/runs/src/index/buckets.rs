//! Holds the entries of all older segments, divided by their first two bytes. So a check reads one bucket for each
//! query, however many segments there are.
//!
//! A merge rewrites every bucket. It waits until the new segments have a fixed share of the buckets' size, which
//! bounds both how often an entry is rewritten and what a check scans beside the buckets.

use itertools::Itertools;

use super::coverage::{ENTRY_BYTES, Entry, ProgramQuery};
use super::integrity::encode_value;
use super::{Index, Progress};
use crate::RunError;
use crate::error::Result;

/// Fewer bytes are scanned in about the time that the buckets of 1,000 rows take.
const MIN_MERGED_BYTES: u64 = 4 << 20;
/// Bounds the memory of a merge.
const MAX_MERGED_BYTES: usize = 128 << 20;
/// A merge adds at least one part in this many to the buckets.
const GROWTH_DIVISOR: u64 = 32;
const BUCKET_COUNT: u64 = 1 << u16::BITS;
/// The buckets have about equal sizes, so this many give an estimate of all.
const SAMPLE_COUNT: u64 = 64;

/// The id of a segment, followed by an [`Entry`] without the two bytes that select its bucket.
type BucketEntry = [u8; ENTRY_BYTES];

impl Index {
    /// Whether [`Self::merge_segments`] is due.
    pub(super) fn needs_merge(&self, progress: &Progress) -> Result<bool> {
        let sum_lengths = |table: &str, ids: [u64; 2]| -> Result<u64> {
            let query =
                format!("SELECT total(length(value)) FROM {table} WHERE id >= ? AND id < ?");
            let ids = ids.map(|id| id as i64);
            Ok(self.connection.query_one(&query, ids, |row| row.get::<_, f64>(0))? as u64)
        };
        let ids = [progress.merged_count, get_merge_end(progress)].map(u64::from);
        let bucket_bytes =
            sum_lengths("program_buckets", [0, SAMPLE_COUNT])? * BUCKET_COUNT / SAMPLE_COUNT;
        let min_bytes =
            (bucket_bytes / GROWTH_DIVISOR).clamp(MIN_MERGED_BYTES, MAX_MERGED_BYTES as u64);
        Ok(sum_lengths("program_segments", ids)? >= min_bytes)
    }

    /// Moves the entries of the segments from `merged_count` on to the buckets. A segment keeps its heights.
    pub(super) fn merge_segments(&self, progress: &mut Progress) -> Result<()> {
        let (start, mut byte_count) = (progress.merged_count, 0);
        let mut additions = vec![Vec::new(); BUCKET_COUNT as usize];
        while progress.merged_count < get_merge_end(progress) && byte_count < MAX_MERGED_BYTES {
            let id = progress.merged_count;
            let mut segment = self.read_segment(id.into())?;
            byte_count += segment.bytes.len();
            for &entry in std::mem::take(&mut segment.bytes).as_chunks().0 {
                let (bucket, entry) = replace_prefix(entry, id);
                additions[usize::from(bucket)].extend(entry);
            }
            self.write_segment(id.into(), &segment)?;
            progress.merged_count += 1;
        }
        for (bucket, added) in (0..=u16::MAX).zip(additions) {
            let mut entries =
                if start == 0 { Vec::new() } else { self.read_bucket(bucket, start)? };
            entries.extend(added.as_chunks().0);
            let columns = (bucket, encode_value(&(bucket, entries.as_flattened())));
            self.execute_statement("REPLACE INTO program_buckets VALUES (?, ?)", columns)?;
        }
        Ok(())
    }

    /// Each query of `searched`, which is sorted, with each of the first `merged_count` segments that has it.
    pub(super) fn search_buckets(
        &self,
        merged_count: u16,
        searched: &[(Entry, ProgramQuery)],
    ) -> Result<Vec<(u16, ProgramQuery)>> {
        let mut hits = Vec::new();
        for searched in searched.chunk_by(|left, right| left.0[..2] == right.0[..2]) {
            let (bucket, _) = replace_prefix(searched[0].0, 0);
            for stored in self.read_bucket(bucket, merged_count)? {
                let (id, entry) = replace_prefix(stored, bucket);
                let found = searched.iter().filter(|other| other.0 == entry);
                hits.extend(found.map(|&(_, query)| (id, query)));
            }
        }
        Ok(hits)
    }

    /// Omits the entries of segments from `merged_count` on, which were deleted after their merge.
    fn read_bucket(&self, bucket: u16, merged_count: u16) -> Result<Vec<BucketEntry>> {
        let stored: Option<(u16, Vec<u8>)> =
            self.read_value("SELECT value FROM program_buckets WHERE id = ?", [bucket])?;
        let (_, bytes) = (stored.filter(|stored| stored.0 == bucket))
            .ok_or(RunError::DamagedIndex("it has lost the payments of a program"))?;
        let entries = bytes.as_chunks().0.iter().copied();
        Ok(entries.filter(|&entry| replace_prefix(entry, 0).0 < merged_count).collect_vec())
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
    use std::ops::Range;
    use std::path::Path;
    use std::time::Duration;

    use silverbrook_types::Height;

    use super::*;
    use crate::LedgerTime;
    use crate::fingerprint::Fingerprint;
    use crate::index::coverage::{Segment, create_entry};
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
        update.and_then(|()| index.merge_due_segments()).unwrap();
    }

    fn find_heights(index: &Index, after: u64, numbers: &[u64]) -> Result<Vec<u64>> {
        let list_queries = || numbers.iter().copied().map(create_query).collect();
        let (hits, _) = index.find_program_hits(Height(after), list_queries)?;
        Ok(hits.iter().flat_map(|hit| hit.queries.iter().map(|_| hit.last.height.0)).collect())
    }

    fn create_merged_index() -> Index {
        let index = Index::open(Path::new(":memory:"), Duration::ZERO).unwrap();
        append_heights(&index, 1..10, 0);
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
            assert_eq!(index.read_progress().unwrap().merged_count, merged_count);
            let numbers = [350_000, 450_000, 450_000 + offset, 899_999];
            assert_eq!(find_heights(&index, 0, &numbers).unwrap(), [3, 4]);
        }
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
