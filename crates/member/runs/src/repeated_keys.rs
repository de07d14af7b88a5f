//! Finds the idempotency keys and request ids that took effect twice within a retention period.
//!
//! The ledger's rules refuse a repeat only for seconds. The keys exceed the memory, so they go to files,
//! by period and by digest. A period is compared with itself and the one before, which is then deleted.

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use silverbrook_types::{
    Digest, FinalizedBatch, Height, KeyedCall, KeyedRequest, Lane, MemberIndex, Outcome,
};

use crate::name::RunId;
use crate::record::Header;
use crate::row_id::IdKind;

const PARTITION_COUNT: usize = 64;
/// A larger partition is split again before it is sorted.
const MAX_SORTED_BYTES: u64 = 256 << 20;
const DIGEST_BYTES: usize = 16;
const EXTENSION: &str = "keys";

pub struct KeyLog {
    directory: PathBuf,
    position: LogPosition,
    /// Of the current period.
    partitions: Vec<BufWriter<File>>,
    max_sorted_bytes: u64,
    has_request_ids: bool,
    is_cancelled: Box<dyn Fn() -> bool + Send + Sync>,
}

/// What [`KeyLog::open`] needs in order to continue.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    pub retention_ms: u64,
    period: u64,
    /// Of each partition of the period before `period`, and of `period`.
    lengths: [[u64; PARTITION_COUNT]; 2],
    /// Those whose second use is before `period`.
    earlier_repeats: Repeats,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Repeats {
    pub count: u64,
    pub earliest: Option<RepeatedKey>,
}

/// A use of a key, and the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RepeatedKey {
    pub height: Height,
    /// Of the first operation under the key, in the batch of `height`.
    pub index: u32,
    pub member: MemberIndex,
    pub first_height: Height,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct KeyUse {
    digest: [u8; DIGEST_BYTES],
    height: Height,
    index: u32,
    member: MemberIndex,
    timestamp_ms: u64,
}

impl fmt::Display for RepeatedKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, index, member, first_height } = self;
        write!(
            formatter,
            "operation {index} at height {height} repeats an idempotency key or request id that \
             member {member} used at height {first_height}"
        )
    }
}

impl LogPosition {
    /// That of an empty log. `retention_ms` is positive.
    pub fn new(retention_ms: u64) -> Self {
        let lengths = [[0; PARTITION_COUNT]; 2];
        Self { retention_ms, period: 1, lengths, earlier_repeats: Repeats::default() }
    }

    /// The first period is 1, so that each has one before it.
    fn compute_period(&self, timestamp_ms: u64) -> u64 {
        1 + timestamp_ms / self.retention_ms
    }
}

impl KeyLog {
    /// Drops what was appended after `position`. Fails if a file lacks any of what came before.
    pub fn open(directory: &Path, position: LogPosition) -> io::Result<Self> {
        let (directory, partitions) = (directory.to_owned(), Vec::new());
        let mut log = Self {
            directory,
            position,
            partitions,
            max_sorted_bytes: MAX_SORTED_BYTES,
            has_request_ids: true,
            is_cancelled: Box::new(|| false),
        };
        log.open_partitions().map(|()| log)
    }

    /// Logs only the keys. From rules version 2 on, a replay refuses every repeated request id.
    #[must_use]
    pub fn without_request_ids(self) -> Self {
        Self { has_request_ids: false, ..self }
    }

    /// A search fails soon after `is_cancelled` returns true.
    #[must_use]
    pub fn with_cancellation(
        self,
        is_cancelled: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { is_cancelled: Box::new(is_cancelled), ..self }
    }

    /// Skips the requests and calls whose operations were all rejected.
    pub fn append_batches(&mut self, batches: &[&FinalizedBatch]) -> io::Result<()> {
        let uses: Vec<_> = batches
            .par_iter()
            .map(|finalized| list_uses(finalized, self.has_request_ids))
            .collect();
        uses.into_iter().flatten().try_for_each(|key_use| self.append_use(&key_use))
    }

    /// Makes the log durable up to the returned position.
    pub fn sync_files(&mut self) -> io::Result<LogPosition> {
        self.flush_partitions()?;
        for (period, index) in itertools::iproduct!(self.list_periods(), 0..PARTITION_COUNT) {
            File::open(self.get_path(period, index))?.sync_data()?;
        }
        File::open(&self.directory)?.sync_all()?;
        Ok(self.position.clone())
    }

    /// Deletes the files that only an earlier position needs.
    pub fn remove_expired(&self) -> io::Result<()> {
        for entry in std::fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let parse_period = || path.file_stem()?.to_str()?.split_once('-')?.0.parse().ok();
            if path.extension().is_some_and(|found| found == EXTENSION)
                && parse_period().is_some_and(|period: u64| period < self.position.period - 1)
            {
                std::fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    pub fn find_repeats(&mut self) -> io::Result<Repeats> {
        self.flush_partitions()?;
        let mut repeats = self.position.earlier_repeats;
        for index in 0..PARTITION_COUNT {
            let [earlier, current] =
                self.list_periods().map(|it| File::open(self.get_path(it, index)));
            let length = self.position.lengths.iter().map(|lengths| lengths[index]).sum();
            self.search_uses(&mut earlier?.chain(current?), length, 1, &mut repeats)?;
        }
        Ok(repeats)
    }

    fn append_use(&mut self, key_use: &KeyUse) -> io::Result<()> {
        let period = self.position.compute_period(key_use.timestamp_ms);
        if period > self.position.period {
            let (earlier_repeats, empty) = (self.find_repeats()?, [0; PARTITION_COUNT]);
            let is_next = period == self.position.period + 1;
            let lengths = [if is_next { self.position.lengths[1] } else { empty }, empty];
            self.position = LogPosition { period, lengths, earlier_repeats, ..self.position };
            self.open_partitions()?;
        }
        borsh::to_writer(
            &mut self.partitions[usize::from(key_use.digest[0]) % PARTITION_COUNT],
            key_use,
        )
    }

    /// All of `uses`, which have `length` bytes, were partitioned by the first `depth` bytes of their digests.
    fn search_uses(
        &self,
        uses: &mut dyn Read,
        length: u64,
        depth: usize,
        repeats: &mut Repeats,
    ) -> io::Result<()> {
        if (self.is_cancelled)() {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let mut reader = BufReader::new(uses);
        let mut read_next = || match reader.fill_buf()? {
            [] => Ok(None),
            _ => KeyUse::deserialize_reader(&mut reader).map(Some),
        };
        if length > self.max_sorted_bytes && depth < DIGEST_BYTES {
            let parts = (0..PARTITION_COUNT)
                .map(|_| tempfile::tempfile_in(&self.directory).map(BufWriter::new));
            let mut parts: Vec<_> = parts.collect::<io::Result<_>>()?;
            while let Some(key_use) = read_next()? {
                borsh::to_writer(
                    &mut parts[usize::from(key_use.digest[depth]) % PARTITION_COUNT],
                    &key_use,
                )?;
            }
            return parts.into_iter().try_for_each(|part| {
                let mut file = part.into_inner()?;
                let part_length = file.stream_position()?;
                file.rewind()?;
                // The uses of a single key cannot be split.
                let depth = if part_length == length { DIGEST_BYTES } else { depth + 1 };
                self.search_uses(&mut file, part_length, depth, repeats)
            });
        }
        let mut uses: Vec<_> =
            std::iter::from_fn(|| read_next().transpose()).collect::<io::Result<_>>()?;
        uses.par_sort_unstable();
        for (first, &KeyUse { digest, height, index, member, timestamp_ms }) in
            uses.iter().zip(uses.iter().skip(1))
        {
            if first.digest == digest
                && self.position.compute_period(timestamp_ms) == self.position.period
                && timestamp_ms - first.timestamp_ms <= self.position.retention_ms
            {
                let repeat = RepeatedKey { height, index, member, first_height: first.height };
                repeats.earliest = repeats.earliest.into_iter().chain([repeat]).min();
                repeats.count += 1;
            }
        }
        Ok(())
    }

    fn open_partitions(&mut self) -> io::Result<()> {
        for (period, lengths) in self.list_periods().into_iter().zip(self.position.lengths) {
            self.partitions.clear();
            for (index, expected) in lengths.into_iter().enumerate() {
                let path = self.get_path(period, index);
                let file = File::options().create(true).append(true).open(&path)?;
                let actual = file.metadata()?.len();
                if actual < expected {
                    let message =
                        format!("{} has {actual} bytes, expected {expected}", path.display());
                    return Err(io::Error::other(message));
                }
                file.set_len(expected)?;
                self.partitions.push(BufWriter::new(file));
            }
        }
        Ok(())
    }

    fn flush_partitions(&mut self) -> io::Result<()> {
        for (partition, length) in self.partitions.iter_mut().zip(&mut self.position.lengths[1]) {
            partition.flush()?;
            *length = partition.get_ref().metadata()?.len();
        }
        Ok(())
    }

    fn list_periods(&self) -> [u64; 2] {
        [self.position.period - 1, self.position.period]
    }

    fn get_path(&self, period: u64, index: usize) -> PathBuf {
        self.directory.join(format!("{period}-{index}.{EXTENSION}"))
    }
}

fn list_uses(finalized: &FinalizedBatch, has_request_ids: bool) -> Vec<KeyUse> {
    let (height, timestamp_ms) = (finalized.header().height, finalized.header().timestamp_ms);
    let mut uses = Vec::new();
    for executed in finalized.batch.iterate_executed(&finalized.derive_outcomes()) {
        let member = executed.request.key.member;
        let mut add_use = |digest: Digest, index, outcomes: &[Outcome]| {
            if outcomes.iter().any(|outcome| outcome.as_str() == Outcome::Applied.as_str()) {
                let digest = std::array::from_fn(|offset| digest.0[offset]);
                uses.push(KeyUse { digest, height, index, member, timestamp_ms });
            }
        };
        if has_request_ids {
            let digest = Digest::compute("audited request id", &executed.request.key);
            add_use(digest, executed.first_index, executed.outcomes);
        }
        let Some((lane, keyed)) = executed.collect_keyed_calls() else { continue };
        let run = match lane {
            Lane::Keys => None,
            Lane::Rows => match find_row_scope(&keyed) {
                RowScope::Run(run) => run,
                RowScope::Contents => continue,
            },
        };
        for call in keyed.calls {
            let digest = match lane {
                Lane::Keys => Digest::compute("audited key", &(member, call.key)),
                Lane::Rows => {
                    let run = run.filter(|_| !has_strict_id(&call));
                    Digest::compute("audited row key", &(member, run, call.key))
                }
            };
            add_use(digest, call.first_index, &call.outcomes);
        }
    }
    uses
}

enum RowScope {
    /// The keys are unique in this run, or else in the lane.
    Run(Option<RunId>),
    /// The keys derive from contents alone, so an intended equal payment repeats them.
    Contents,
}

fn find_row_scope(request: &KeyedRequest) -> RowScope {
    // Format version 2 had no such calls, and an unnamed run had no id of its own.
    let has_header_call = request.calls.iter().any(|call| call.outcomes.is_empty());
    match Header::decode(request).map(|header| header.get_run()) {
        Some(Some(run)) if has_header_call => RowScope::Run(Some(run)),
        Some(_) => RowScope::Contents,
        None => RowScope::Run(None),
    }
}

/// Such a row is paid once, in whichever run.
fn has_strict_id(call: &KeyedCall) -> bool {
    matches!(borsh::from_slice(&call.annotation), Ok(IdKind::Exact(id)) if id.is_strict)
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    const RETENTION_MS: u64 = 500;

    fn create_use(timestamp_ms: u64) -> KeyUse {
        let key = Digest::compute(
            "key",
            &(Digest::compute("use", &timestamp_ms).0[0] / 2, timestamp_ms % 7),
        );
        let digest = std::array::from_fn(|offset| key.0[offset]);
        KeyUse {
            digest,
            height: Height(timestamp_ms),
            index: 0,
            member: MemberIndex(0),
            timestamp_ms,
        }
    }

    #[test]
    fn repeats_within_the_retention_are_found_across_periods_crashes_and_splits() {
        let times = Vec::from_iter((1..2200).chain(3100..3400));
        let (mut last_uses, mut expected) = (HashMap::new(), Repeats::default());
        for &time in &times {
            let previous = last_uses.insert(create_use(time).digest, time);
            if let Some(first) = previous.filter(|first| time - first <= RETENTION_MS) {
                let (height, first_height) = (Height(time), Height(first));
                expected.earliest.get_or_insert(RepeatedKey {
                    height,
                    index: 0,
                    member: MemberIndex(0),
                    first_height,
                });
                expected.count += 1;
            }
        }
        let directory = tempfile::tempdir().unwrap();
        let mut position = LogPosition::new(RETENTION_MS);
        for chunk in times.chunks(700) {
            let mut log = KeyLog::open(directory.path(), position).unwrap();
            chunk.iter().for_each(|&time| log.append_use(&create_use(time)).unwrap());
            position = log.sync_files().unwrap();
            log.remove_expired().unwrap();
            // A crash loses the position of these.
            (1..400).for_each(|delay| {
                log.append_use(&create_use(chunk[chunk.len() - 1] + delay)).unwrap()
            });
        }
        let mut log = KeyLog::open(directory.path(), position.clone()).unwrap();
        assert!(expected.count > 100 && log.find_repeats().unwrap() == expected);
        log.max_sorted_bytes = 200;
        assert_eq!(log.find_repeats().unwrap(), expected);
        assert!(!log.get_path(position.period - 2, 0).exists());
        let index = position.lengths[1].iter().position(|&length| length > 0).unwrap();
        std::fs::remove_file(log.get_path(position.period, index)).unwrap();
        assert!(KeyLog::open(directory.path(), position).is_err());
    }
}
