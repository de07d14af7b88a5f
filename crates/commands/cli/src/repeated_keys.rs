//! Finds the idempotency keys and request ids that took effect more than once.
//!
//! The ledger's rules refuse a repeat only for seconds. All keys of a history may exceed the memory, so
//! they are partitioned into temporary files, which are sorted one at a time.

use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{Digest, FinalizedBatch, Height, Lane, MemberIndex, Outcome};

const PARTITION_COUNT: usize = 128;

pub struct KeyLog(Vec<BufWriter<File>>);

/// The first use of a key, and a later one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RepeatedKey {
    pub height: Height,
    /// Of the first operation under the key, in the batch of `height`.
    pub index: u32,
    pub member: MemberIndex,
    pub first_height: Height,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct KeyUse {
    digest: Digest,
    height: Height,
    index: u32,
    member: MemberIndex,
}

impl KeyLog {
    pub fn new() -> io::Result<Self> {
        let partitions = (0..PARTITION_COUNT).map(|_| tempfile::tempfile().map(BufWriter::new));
        partitions.collect::<io::Result<_>>().map(Self)
    }

    /// Skips the requests and calls whose operations were all rejected.
    pub fn append_batch(&mut self, finalized: &FinalizedBatch) -> io::Result<()> {
        let height = finalized.header().height;
        for executed in finalized.batch.iterate_executed(&finalized.derive_outcomes()) {
            let member = executed.request.key.member;
            let mut append_use = |digest: Digest, index, outcomes: &[Outcome]| {
                let has_effect = |outcome| Outcome::as_str(outcome) == Outcome::Applied.as_str();
                if !outcomes.iter().copied().any(has_effect) {
                    return Ok(());
                }
                let partition = &mut self.0[usize::from(digest.0[0]) % PARTITION_COUNT];
                borsh::to_writer(partition, &KeyUse { digest, height, index, member })
            };
            let digest = Digest::compute("audited request id", &executed.request.key);
            append_use(digest, executed.first_index, executed.outcomes)?;
            // Keys of the other lane derive from contents, so an intended equal payment repeats them.
            let Some((Lane::Keys, keyed)) = executed.collect_keyed_calls() else { continue };
            for call in keyed.calls {
                let digest = Digest::compute("audited key", &(member, call.key));
                append_use(digest, call.first_index, &call.outcomes)?;
            }
        }
        Ok(())
    }

    /// Returns the number of repeats, and the earliest.
    pub fn find_repeats(self) -> io::Result<(u64, Option<RepeatedKey>)> {
        let (mut repeat_count, mut earliest) = (0, None::<RepeatedKey>);
        for mut partition in self.0 {
            let mut bytes = Vec::new();
            partition.flush()?;
            partition.rewind()?;
            partition.get_ref().read_to_end(&mut bytes)?;
            let (mut remaining, mut uses) = (bytes.as_slice(), Vec::new());
            while !remaining.is_empty() {
                uses.push(KeyUse::deserialize(&mut remaining)?);
            }
            uses.sort_unstable();
            for group in uses.chunk_by(|left, right| left.digest == right.digest) {
                if let [first, KeyUse { height, index, member, .. }, ..] = group {
                    let (height, index, member) = (*height, *index, *member);
                    let repeat = RepeatedKey { height, index, member, first_height: first.height };
                    earliest = Some(earliest.map_or(repeat, |earlier| earlier.min(repeat)));
                    repeat_count += group.len() as u64 - 1;
                }
            }
        }
        Ok((repeat_count, earliest))
    }
}
