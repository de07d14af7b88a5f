//! The position through which the cache is complete, and the writes that move it.
//!
//! Each write replaces its predecessor's cursor, atomically with its data. So a lost write, whether
//! in a journal or a table, leaves its predecessor's cursor as the first one.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_client::EpochId;
use silverbrook_types::{Digest, Height, LedgerClock, encode};

use super::dropping::StoredKey;
use super::{KeyCache, MIN_INGESTED_RECORDS, Table, Total, decode_extended_value, decode_value};
use crate::release1::KeylessIndex;
use crate::{Budget, CallRecord, Result};

/// A stored key with its new value, or with `None` to delete it.
pub(super) type Update = (Vec<u8>, Option<Vec<u8>>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LaneCursor {
    pub(super) sequence: u64,
    pub height: Height,
    /// The timestamp of `height`.
    pub timestamp_ms: u64,
    pub gap: Option<Gap>,
    /// The epoch of `height`. Format version 3 ends before this field.
    pub epoch: Option<EpochId>,
    /// The height that the cache had in format version 3 or earlier, which could lose keys unnoticed.
    /// Those heights are read again unless they are pruned.
    pub legacy_height: Height,
    /// `None` on a ledger that release 1 did not launch.
    pub keyless_index: Option<KeylessIndex>,
    /// The first height that shows a writer whose owners have namespaces.
    pub namespace_height: Option<Height>,
    /// At most the timestamp of `legacy_height`.
    pub legacy_timestamp_ms: u64,
    /// The height and digest of the last header that was read.
    pub last_header: Option<(Height, Digest)>,
}

/// Links above the height `after` and before the time `end_ms` were not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    pub after: Height,
    pub end_ms: u64,
}

impl LaneCursor {
    /// Records that the cache lacks the heights above `height`, whichever version read past them.
    pub fn limit_legacy_height(&mut self, height: Height) {
        if height < self.legacy_height {
            (self.legacy_height, self.legacy_timestamp_ms) = (height, 0);
        }
    }

    /// Makes the follower read the heights above `height` again.
    pub fn rewind_to(&mut self, height: Height) {
        if height < self.height {
            (self.height, self.timestamp_ms) = (height, 0);
        }
    }
}

impl KeyCache {
    pub(crate) fn recover_cursor(&self) -> Result<LaneCursor> {
        let mut cursors = self.entries.prefix(Table::Cursors.encode_key(&[]));
        let Some(first) = cursors.next() else { return Ok(LaneCursor::default()) };
        let cursor = decode_extended_value(&first.value()?)?;
        let deletions = cursors.map(|later| Ok((later.key()?.to_vec(), None)));
        let mut updates = deletions.collect::<Result<Vec<Update>>>()?;
        if !updates.is_empty() {
            // The totals include lost records, which are counted when they are read again.
            updates.extend(self.truncate_records(Height(u64::MAX))?);
            self.write_batch(updates)?;
        }
        Ok(cursor)
    }

    /// Deletes the records above `height`, and stores `cursor`. Returns how many it deleted.
    pub(crate) fn delete_records_above(
        &self,
        height: Height,
        cursor: &mut LaneCursor,
    ) -> Result<usize> {
        let updates = self.mark_damage(self.truncate_records(height))?;
        let count = updates.iter().filter(|(key, _)| key[0] == Table::Records as u8).count();
        self.write_with_cursor(updates, cursor).map(|()| count)
    }

    /// Moves each call with a daily limit to the day that `clock` gives its timestamp. Durable on return.
    pub(crate) fn assign_days(&self, clock: &LedgerClock) -> Result<()> {
        let updates = self.rewrite_records(Height(u64::MAX), |record| record.assign_day(clock));
        self.write_batch(self.mark_damage(updates)?)?;
        self.sync_database()
    }

    /// The lowest height of a record that `is_match` accepts.
    pub(crate) fn find_first_height(
        &self,
        is_match: impl Fn(&CallRecord) -> bool,
    ) -> Result<Option<Height>> {
        let mut entries = self.entries.prefix(Table::Records.encode_key(&[]));
        self.mark_damage(entries.try_fold(None, |first: Option<Height>, entry| {
            let record = StoredKey::decode(&entry.value()?)?.into_record().filter(&is_match);
            Ok(first.into_iter().chain(record.map(|record| record.height)).min())
        }))
    }

    /// `updates` has no key twice.
    pub(super) fn write_with_cursor(
        &self,
        mut updates: Vec<Update>,
        cursor: &mut LaneCursor,
    ) -> Result<()> {
        updates.push((encode_cursor_key(cursor), None));
        cursor.sequence += 1;
        updates.push((encode_cursor_key(cursor), Some(encode(cursor))));
        if updates.len() < MIN_INGESTED_RECORDS {
            return self.write_batch(updates);
        }
        updates.sort_by(|(left, _), (right, _)| left.cmp(right));
        let mut ingestion = self.entries.start_ingestion()?;
        for (key, value) in updates {
            match value {
                Some(value) => ingestion.write(key, value)?,
                None => ingestion.write_tombstone(key)?,
            }
        }
        Ok(ingestion.finish()?)
    }

    fn write_batch(&self, updates: Vec<Update>) -> Result<()> {
        let mut batch = self.database.batch();
        for (key, value) in updates {
            match value {
                Some(value) => batch.insert(&self.entries, key, value),
                None => batch.remove(&self.entries, key),
            }
        }
        Ok(batch.commit()?)
    }

    fn truncate_records(&self, height: Height) -> Result<Vec<Update>> {
        self.rewrite_records(height, |_| false)
    }

    /// The updates that delete the records above `height`, store the others for which `edit_record` returns
    /// true, and make each total the sum of the records that remain.
    fn rewrite_records(
        &self,
        height: Height,
        edit_record: impl Fn(&mut CallRecord) -> bool,
    ) -> Result<Vec<Update>> {
        let (mut updates, mut totals) = (Vec::new(), HashMap::<Budget, Total>::new());
        for entry in self.entries.prefix(Table::Totals.encode_key(&[])) {
            totals.insert(decode_value(&entry.key()?[1..])?, Total::default());
        }
        for entry in self.entries.prefix(Table::Records.encode_key(&[])) {
            let (key, value) = entry.into_inner()?;
            let stored = StoredKey::decode(&value)?;
            if stored.get_height() > height {
                updates.push((key.to_vec(), None));
                if stored.into_record().is_some_and(|record| record.may_restrict_repeat()) {
                    updates.push((Table::Discarded.encode_key(&key[1..]), Some(value.to_vec())));
                }
            } else if let Some(mut record) = stored.into_record() {
                if edit_record(&mut record) {
                    updates.push((key.to_vec(), Some(encode(&record))));
                }
                if let Some((budget, amount)) = record.get_spending() {
                    totals.entry(budget).or_default().add_amount(amount, record.height);
                }
            }
        }
        updates.extend(totals.into_iter().map(Total::create_update));
        Ok(updates)
    }
}

pub(super) fn encode_cursor_key(cursor: &LaneCursor) -> Vec<u8> {
    Table::Cursors.encode_key(&cursor.sequence.to_be_bytes())
}
