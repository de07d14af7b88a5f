//! The sums that a collector sends to the other parts' collectors and to the leader.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    BlockStatement, Collectable, Committee, FinalityHeader, PartialVoteSet, SignerSet, Time,
    ValidatorIndex, VoteCollector, VoteSum, read_vector,
};

use crate::view::SharedState;

/// Of each kind in one message. Further ones wait for the next.
const MAX_SUM_COUNT: usize = 4;

/// Each sum is verified, so the sender of an invalid one is faulty.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct VoteSums {
    #[borsh(deserialize_with = "deserialize_sums")]
    pub ordering: Vec<VoteSum<BlockStatement>>,
    #[borsh(deserialize_with = "deserialize_sums")]
    pub finality: Vec<VoteSum<FinalityHeader>>,
}

/// The input of a job that yields [`VoteSums`].
#[derive(Clone, Debug, PartialEq)]
pub struct PartialVoteSets {
    ordering: Vec<PartialVoteSet<BlockStatement>>,
    finality: Vec<PartialVoteSet<FinalityHeader>>,
}

/// Permits one job at a time, and one per interval.
#[derive(Default)]
pub struct SumTimer {
    is_running: bool,
    next_ms: u64,
}

impl VoteSums {
    pub fn is_empty(&self) -> bool {
        self.ordering.is_empty() && self.finality.is_empty()
    }

    pub fn are_signed_within(&self, members: &SignerSet) -> bool {
        let ordering = self.ordering.iter().map(|sum| &sum.signers);
        let mut sets = ordering.chain(self.finality.iter().map(|sum| &sum.signers));
        sets.all(|signers| signers.count_common(members) == signers.count_signers())
    }
}

impl PartialVoteSets {
    /// The votes of `members` for each round and height that has a new one. `None` if there is none.
    pub fn take_new(state: &mut SharedState, members: &SignerSet) -> Option<Self> {
        let own_index = state.context.index;
        let ordering = take_sets(state.consensus.iterate_votes(), own_index, members);
        let finality = take_sets(state.certificates.iterate_votes(), own_index, members);
        (ordering.len() + finality.len() > 0).then_some(Self { ordering, finality })
    }

    /// Also returns the voters of invalid votes.
    pub fn compute_sums(self, committee: &Committee) -> (VoteSums, Vec<ValidatorIndex>) {
        let (Self { ordering, finality }, mut invalid) = (self, Vec::new());
        let sums = VoteSums {
            ordering: (ordering.into_iter())
                .filter_map(|set| set.compute_sum(committee, &mut invalid))
                .collect(),
            finality: (finality.into_iter())
                .filter_map(|set| set.compute_sum(committee, &mut invalid))
                .collect(),
        };
        (sums, invalid)
    }
}

impl SumTimer {
    /// The time until a job may start. `None` while one runs.
    pub fn get_delay_ms(&self, now: Time) -> Option<u64> {
        (!self.is_running).then(|| self.next_ms.saturating_sub(now.monotonic_ms))
    }

    pub fn record_start(&mut self, now: Time, interval_ms: u64) {
        *self = Self { is_running: true, next_ms: now.monotonic_ms + interval_ms };
    }

    pub fn record_end(&mut self) {
        self.is_running = false;
    }
}

fn take_sets<'a, T: Collectable + 'a>(
    votes: impl Iterator<Item = &'a mut VoteCollector<T>>,
    own_index: ValidatorIndex,
    members: &SignerSet,
) -> Vec<PartialVoteSet<T>> {
    let sets = votes.filter_map(|votes| votes.take_partial_set(own_index, members));
    sets.take(MAX_SUM_COUNT).collect()
}

fn deserialize_sums<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    read_vector(reader, "number of vote sums", MAX_SUM_COUNT)
}
