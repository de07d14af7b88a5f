//! Stores the fingerprints of the member's unchecked payments, from the verified feed. They show which heights may
//! hold a match, so a check trusts no validator for the absence of one, and needs none to see it.
//!
//! A payment has up to two entries. They are appended in sorted segments, because a B-tree of millions of random keys
//! is rewritten whole by every large update. The module `buckets` merges the older ones.

use std::cell::LazyCell;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_client::EpochId;
use silverbrook_types::Height;

use super::integrity::encode_value;
use super::{Index, IndexVersion, Progress};
use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::matching::Class;
use crate::programs::UncheckedReader;
use crate::{Ledger, LedgerTime, RunError};

/// A false hit, which costs the reading of one segment's heights, occurs in 1 of 2,600 checks of 1,000 rows with 9
/// million payments.
pub(super) const ENTRY_BYTES: usize = 6;
/// A segment ends with the height in which it reaches one of these. They bound what a hit makes a check read.
const MAX_SEGMENT_ENTRIES: usize = 1 << 17;
const MAX_SEGMENT_SPAN_MS: u64 = 86_400_000;
/// Bounds what an interrupted call has read in vain.
const MAX_BUFFERED_PAGES: usize = 64;

/// The start of a fingerprint, whose last bit says whether the payment has a key.
pub(super) type Entry = [u8; ENTRY_BYTES];

/// A fingerprint, and the class of an unchecked payment.
pub(crate) type ProgramQuery = (Fingerprint, Class);

/// The heights above `after` and through `last` may have payments with `queries`.
pub(crate) struct ProgramHits {
    pub after: Height,
    pub last: LedgerTime,
    pub queries: Vec<ProgramQuery>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Segment {
    /// Of its first and last payment.
    pub first: LedgerTime,
    pub last: LedgerTime,
    /// Its entries, which are sorted and distinct once it is stored. Empty once it is merged.
    pub bytes: Vec<u8>,
}

impl Index {
    /// Brings the unchecked payments up to date too, if a check has read them before.
    pub async fn follow_programs(&self, ledger: &impl Ledger) -> Result<()> {
        if self.read_progress()?.program_height == Height(0) {
            return Ok(());
        }
        self.advance_program_height(ledger, self.synchronize_payments(ledger).await?.height).await
    }

    /// Raises `program_height` to `end`, which the index has. Stops at a gap of the feed.
    pub(crate) async fn advance_program_height(
        &self,
        ledger: &impl Ledger,
        end: Height,
    ) -> Result<()> {
        loop {
            let Progress { program_height: start, deletion_count, .. } = self.read_progress()?;
            let version = IndexVersion { epoch: ledger.get_epoch(), deletion_count };
            let (segments, height) = read_segments(ledger, self, start, end).await?;
            // A restart may have discarded the heights that were read.
            let stored_epoch = self.read_value::<EpochId>("SELECT value FROM epoch", [])?;
            if height == start
                || [stored_epoch, Some(ledger.get_epoch())] != [Some(version.epoch); 2]
            {
                return self.merge_due_segments();
            }
            self.extend_version(version, |update| {
                let progress = &mut update.progress;
                // Otherwise another command has stored them.
                if progress.program_height == start {
                    progress.program_height = height;
                    segments.into_iter().try_for_each(|it| self.append_segment(progress, it))?;
                }
                Ok(())
            })?;
            if height < end {
                tracing::info!(%height, "reading the payments of the member's programs");
            }
        }
    }

    /// The stored heights above `after` that may have one of `queries`, oldest first, and the last stored height.
    pub(crate) fn find_program_hits(
        &self,
        after: Height,
        list_queries: impl FnOnce() -> Vec<ProgramQuery>,
    ) -> Result<(Vec<ProgramHits>, Height)> {
        let searched = LazyCell::new(|| {
            let queries = list_queries().into_iter().map(|query| (create_entry(query), query));
            queries.sorted_unstable().dedup().collect_vec()
        });
        self.read_snapshot(|| {
            let (progress, mut hits) = (self.read_progress()?, Vec::new());
            let mut add_hits = |Segment { first, last, .. }: &Segment, queries: Vec<_>| {
                if last.height > after && !queries.is_empty() {
                    hits.push(ProgramHits {
                        after: first.height.previous().max(after),
                        last: *last,
                        queries,
                    });
                }
            };
            for id in (0..progress.segment_count).rev() {
                let segment = self.read_segment(id)?;
                if segment.last.height <= after {
                    break;
                } else if id < progress.merged_count.into() {
                    let found = self.search_buckets(progress.merged_count, &searched)?;
                    for (id, queries) in found.into_iter().into_group_map() {
                        add_hits(&self.read_segment(id.into())?, queries);
                    }
                    break;
                }
                add_hits(&segment, intersect_entries(segment.bytes.as_chunks().0, &searched));
            }
            hits.sort_by_key(|hit| hit.last.height);
            Ok((hits, progress.program_height))
        })
    }

    /// A segment with a lower height keeps all of its entries, which can only cause a false hit.
    pub(super) fn delete_segments_above(
        &self,
        progress: &mut Progress,
        height: Height,
    ) -> Result<()> {
        while let Some(id) = progress.segment_count.checked_sub(1) {
            let mut segment = self.read_segment(id)?;
            if segment.first.height <= height {
                segment.last.height = segment.last.height.min(height);
                return self.write_segment(id, &segment);
            }
            self.execute_statement("DELETE FROM program_segments WHERE id = ?", [id])?;
            progress.segment_count = id;
            progress.merged_count = progress.merged_count.min(id.try_into().unwrap_or(u16::MAX));
        }
        Ok(())
    }

    pub(super) fn append_segment(
        &self,
        progress: &mut Progress,
        mut segment: Segment,
    ) -> Result<()> {
        if let Some(id) = progress.segment_count.checked_sub(1)
            && id >= progress.merged_count.into()
            && let previous = self.read_segment(id)?
            && previous.has_room(segment.bytes.len(), segment.last)
        {
            segment.bytes.extend(previous.bytes);
            (segment.first, progress.segment_count) = (previous.first, id);
        }
        let entries: &[Entry] = segment.bytes.as_chunks().0;
        segment.bytes = entries.iter().copied().sorted_unstable().dedup().flatten().collect();
        self.write_segment(progress.segment_count, &segment)?;
        progress.segment_count += 1;
        Ok(())
    }

    pub(super) fn read_segment(&self, id: u32) -> Result<Segment> {
        let stored: Option<(u32, Segment)> =
            self.read_value("SELECT value FROM program_segments WHERE id = ?", [id])?;
        let segment = stored.filter(|stored| stored.0 == id).map(|stored| stored.1);
        segment.ok_or(RunError::DamagedIndex("it has lost the payments of a program"))
    }

    pub(super) fn write_segment(&self, id: u32, segment: &Segment) -> Result<()> {
        let columns = (id, encode_value(&(id, segment)));
        self.execute_statement("REPLACE INTO program_segments VALUES (?, ?)", columns)
    }
}

impl Segment {
    fn has_room(&self, byte_count: usize, last: LedgerTime) -> bool {
        self.bytes.len() + byte_count <= MAX_SEGMENT_ENTRIES * ENTRY_BYTES
            && last.timestamp_ms.saturating_sub(self.first.timestamp_ms) <= MAX_SEGMENT_SPAN_MS
    }
}

/// Reads a part of the heights above `after` and through `end`. Also returns the last of those.
async fn read_segments(
    ledger: &impl Ledger,
    index: &Index,
    mut after: Height,
    end: Height,
) -> Result<(Vec<Segment>, Height)> {
    let (mut reader, mut segments) = (UncheckedReader::default(), Vec::<Segment>::new());
    for _ in 0..MAX_BUFFERED_PAGES {
        let byte_count: usize = segments.iter().map(|segment| segment.bytes.len()).sum();
        if after >= end || byte_count >= MAX_SEGMENT_ENTRIES * ENTRY_BYTES {
            break;
        }
        let page = ledger.read_feed(after, None).await?;
        if page.gap.is_some() {
            break;
        }
        after = page.end.height.min(end);
        for link in page.links.into_iter().filter(|link| link.height <= end) {
            let (time, mut bytes) = (LedgerTime::from(&link), Vec::new());
            for saved in reader.list_payments(ledger, index, link).await? {
                let fingerprints = saved.list_fingerprints().into_iter();
                bytes.extend(fingerprints.flat_map(|it| create_entry((it, saved.get_class()))));
            }
            match segments.last_mut().filter(|segment| segment.has_room(0, time)) {
                _ if bytes.is_empty() => {}
                Some(segment) => {
                    segment.bytes.extend(bytes);
                    segment.last = time;
                }
                None => segments.push(Segment { first: time, last: time, bytes }),
            }
        }
    }
    Ok((segments, after))
}

pub(super) fn create_entry((fingerprint, class): ProgramQuery) -> Entry {
    let bytes = fingerprint.0.to_be_bytes();
    let mut entry: Entry = std::array::from_fn(|index| bytes[index]);
    entry[ENTRY_BYTES - 1] = entry[ENTRY_BYTES - 1] & !1 | u8::from(class == Class::Keyed);
    entry
}

/// The queries of `searched` that `stored` has. Both are sorted, and either may be far longer than the other.
fn intersect_entries(stored: &[Entry], searched: &[(Entry, ProgramQuery)]) -> Vec<ProgramQuery> {
    if searched.len() <= stored.len() {
        let found = searched.iter().filter(|(entry, _)| stored.binary_search(entry).is_ok());
        return found.map(|&(_, query)| query).collect();
    }
    let list_queries = |&entry: &Entry| {
        let rest = &searched[searched.partition_point(|other| other.0 < entry)..];
        rest.iter().take_while(move |other| other.0 == entry).map(|&(_, query)| query)
    };
    stored.iter().flat_map(list_queries).collect()
}
