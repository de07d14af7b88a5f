//! Checksums, without which damage to the file would read as the absence of a payment.
//!
//! Each value ends with its checksum. The fingerprints are divided into ranges, each with the sum of its
//! entries' checksums, so a search can tell that it has missed no entry.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use rusqlite::Row;
use rusqlite::types::FromSqlError;
use silverbrook_types::{KeyDigest, encode};

use super::Index;
use crate::RunError;
use crate::error::Result;
use crate::fingerprint::{Fingerprint, get_prefix};

/// The fingerprints of a range differ only in this many low bits.
const RANGE_BITS: u32 = 48;

/// A fingerprint, a namespace and a position.
pub(super) type Entry = (i64, u8, i64);

impl Index {
    /// Fails if an entry with one of `fingerprints`, which are sorted, is damaged or lost.
    pub(crate) fn check_fingerprints(
        &self,
        fingerprints: impl IntoIterator<Item = Fingerprint>,
    ) -> Result<()> {
        let query = "SELECT * FROM fingerprints WHERE fingerprint BETWEEN ? AND ?";
        let mut statement = self.connection.prepare_cached(query)?;
        let ranges = fingerprints.into_iter().map(|fingerprint| fingerprint.0 >> RANGE_BITS);
        for range in ranges.dedup() {
            let (start, mut sum) = (range << RANGE_BITS, 0u64);
            let bounds = [start, start | ((1 << RANGE_BITS) - 1)];
            for entry in statement.query_map(bounds, |row| Entry::try_from(row))? {
                sum = sum.wrapping_add(compute_checksum(&entry?));
            }
            if sum != self.read_range_sum(range)? {
                return Err(RunError::DamagedIndex("its fingerprints differ from their checksum"));
            }
        }
        Ok(())
    }

    /// Inserts `entries` in order, which visits each page once.
    pub(super) fn insert_fingerprints(&self, mut entries: Vec<Entry>) -> Result<()> {
        entries.sort_unstable();
        let insertion = "INSERT OR IGNORE INTO fingerprints VALUES (?, ?, ?)";
        let (mut statement, mut sums) =
            (self.connection.prepare_cached(insertion)?, HashMap::new());
        for entry in entries {
            if statement.execute(entry)? > 0 {
                let sum: &mut u64 = sums.entry(entry.0 >> RANGE_BITS).or_default();
                *sum = sum.wrapping_add(compute_checksum(&entry));
            }
        }
        self.add_range_sums(sums)
    }

    /// Deletes the entries from the position `start` on. A damaged range still differs from its sum.
    pub(super) fn delete_fingerprints(&self, start: i64) -> Result<()> {
        let deletion = "DELETE FROM fingerprints WHERE position >= ? RETURNING *";
        let (mut statement, mut sums) = (self.connection.prepare(deletion)?, HashMap::new());
        for entry in statement.query_map([start], |row| Entry::try_from(row))? {
            let entry = entry?;
            let sum: &mut u64 = sums.entry(entry.0 >> RANGE_BITS).or_default();
            *sum = sum.wrapping_sub(compute_checksum(&entry));
        }
        self.add_range_sums(sums)
    }

    fn add_range_sums(&self, sums: HashMap<i64, u64>) -> Result<()> {
        sums.into_iter().try_for_each(|(range, added)| {
            let sum = encode_value(&self.read_range_sum(range)?.wrapping_add(added));
            self.execute_statement("REPLACE INTO fingerprint_sums VALUES (?, ?)", (range, sum))
        })
    }

    fn read_range_sum(&self, range: i64) -> Result<u64> {
        Ok(self
            .read_value("SELECT value FROM fingerprint_sums WHERE id = ?", [range])?
            .unwrap_or(0))
    }
}

pub(super) fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(value);
    bytes.extend(compute_checksum(&bytes).to_le_bytes());
    bytes
}

/// A value that format version 3 wrote has no checksum.
pub(super) fn decode_value<T: BorshDeserialize>(row: &Row) -> rusqlite::Result<T> {
    let bytes = row.get_ref(0)?.as_blob()?;
    let mut rest = bytes;
    let value = T::deserialize(&mut rest).map_err(FromSqlError::other)?;
    let contents = &bytes[..bytes.len() - rest.len()];
    if !rest.is_empty() && rest != compute_checksum(&contents).to_le_bytes() {
        return Err(FromSqlError::Other("a value differs from its checksum".into()).into());
    }
    Ok(value)
}

fn compute_checksum(value: &impl BorshSerialize) -> u64 {
    u64::from_le_bytes(get_prefix(KeyDigest::compute("payment index", value)))
}
