//! The voters that the leader's certificates wait for (rule O6). They neither relay nor collect.
//!
//! Only a certificate's signers are timed. A faulty validator can therefore displace a slow honest one
//! from the set only by voting, and a quorum then needs one honest vote fewer.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use silverbrook_types::{Round, SignerSet, Time, ValidatorIndex};

use super::batch_policy::update_delay_average;
use crate::PacingTuning;

pub struct SlowVoters {
    max_count: usize,
    min_delay_ms: u64,
    max_quorum_lag_ms: u64,
    round: Round,
    /// The arrival of each validator's first vote in `round`.
    arrivals_ms: BTreeMap<ValidatorIndex, u64>,
    /// 16 times the moving average of the time by which a validator's vote followed the median signer's.
    delays_ms: BTreeMap<ValidatorIndex, u64>,
    voters: SignerSet,
    quorum_lag_ms: u64,
}

impl SlowVoters {
    pub fn new(tuning: &PacingTuning, validator_count: usize) -> Self {
        Self {
            max_count: validator_count * tuning.slow_voter_percent / 100,
            min_delay_ms: tuning.slow_vote_ms,
            max_quorum_lag_ms: tuning.trailing_delay_ms,
            round: Round(0),
            arrivals_ms: BTreeMap::new(),
            delays_ms: BTreeMap::new(),
            voters: SignerSet::default(),
            quorum_lag_ms: 0,
        }
    }

    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.voters.contains(validator)
    }

    /// Whether QCs wait for their last voter much longer than the distance between sites explains.
    pub fn is_quorum_delayed(&self) -> bool {
        self.quorum_lag_ms > self.max_quorum_lag_ms
    }

    /// The moving average of the time by which a QC's last vote followed its median one.
    pub fn quorum_lag_ms(&self) -> u64 {
        self.quorum_lag_ms
    }

    /// The round of the votes that were last recorded.
    pub fn round(&self) -> Round {
        self.round
    }

    pub fn record_vote(&mut self, now: Time, voter: ValidatorIndex) {
        self.arrivals_ms.entry(voter).or_insert(now.monotonic_ms);
    }

    /// `signers` are those of the QC that ended the previous round, and none after a timeout.
    pub fn start_round(&mut self, round: Round, signers: &SignerSet) {
        self.round = round;
        let mut arrivals_ms = std::mem::take(&mut self.arrivals_ms);
        arrivals_ms.retain(|&voter, _| signers.contains(voter));
        let mut times_ms: Vec<_> = arrivals_ms.values().copied().collect();
        times_ms.sort_unstable();
        let Some(&median_ms) = times_ms.get(times_ms.len() / 2) else { return };
        let sample_ms = times_ms.last().map_or(0, |last_ms| last_ms - median_ms);
        self.quorum_lag_ms = update_delay_average(self.quorum_lag_ms, sample_ms);
        self.delays_ms.values_mut().for_each(|delay_ms| *delay_ms = *delay_ms * 15 / 16);
        for (voter, arrival_ms) in arrivals_ms {
            *self.delays_ms.entry(voter).or_default() += arrival_ms.saturating_sub(median_ms);
        }
        let is_slow = |(_, delay_ms): &(_, &u64)| **delay_ms / 16 >= self.min_delay_ms;
        let mut slow: Vec<_> = self.delays_ms.iter().filter(is_slow).collect();
        slow.sort_by_key(|(_, delay_ms)| Reverse(**delay_ms));
        self.voters = SignerSet::default();
        slow.into_iter().take(self.max_count).for_each(|(&voter, _)| self.voters.insert(voter));
    }
}
