//! The validators that sum the finality votes for a leader with little CPU (rule F5).
//!
//! Votes go to an incumbent and a challenger. Whichever certifies more heights first stays, so a faulty
//! collector keeps its role only by being faster than the honest ones.

use rand::Rng;
use rand::seq::IteratorRandom;
use silverbrook_types::{Height, SignerSet, ValidatorIndex};

/// The heights over which two collectors are compared.
const HEIGHTS_PER_TRIAL: u32 = 40;
/// The heights that the leader collects before it delegates. Each failed trial multiplies them by
/// `BACKOFF_FACTOR`, and each other trial halves them.
const MIN_OWN_HEIGHT_COUNT: u32 = 5;
const MAX_OWN_HEIGHT_COUNT: u32 = 1280;
const BACKOFF_FACTOR: u32 = 4;

pub struct CollectorSelector {
    own_index: ValidatorIndex,
    /// More voters than this could replace the leader, together with the faulty ones.
    max_unserved_count: usize,
    incumbent: ValidatorIndex,
    challenger: Option<ValidatorIndex>,
    own_height_count: u32,
    /// First votes up to this height may have been sent to the leader.
    last_own_height: Height,
    trial: Trial,
}

#[derive(Default)]
struct Trial {
    height_count: u32,
    /// The heights that the challenger certified first.
    challenger_count: u32,

    unserved: SignerSet,
}

impl CollectorSelector {
    pub fn new(own_index: ValidatorIndex, max_faulty: usize) -> Self {
        Self {
            own_index,
            max_unserved_count: max_faulty / 2,
            incumbent: own_index,
            challenger: None,
            own_height_count: MIN_OWN_HEIGHT_COUNT,
            last_own_height: Height(0),
            trial: Trial::default(),
        }
    }

    /// The two are equal while the leader collects alone.
    pub fn get_collectors(&self) -> [ValidatorIndex; 2] {
        [self.incumbent, self.challenger.unwrap_or(self.incumbent)]
    }

    /// `voter` gets its certificates from other peers than `collectors`.
    pub fn record_unserved(&mut self, voter: ValidatorIndex, collectors: [ValidatorIndex; 2]) {
        if collectors == self.get_collectors() {
            self.trial.unserved.insert(voter);
        }
    }

    /// `source` was the first to supply the certificate of `height`. Returns whether the collectors changed.
    pub fn record_certificate(
        &mut self,
        (source, height): (ValidatorIndex, Height),
        proved_height: Height,
        candidates: impl Iterator<Item = ValidatorIndex> + Clone,
        rng: &mut impl Rng,
    ) -> bool {
        let (previous, trial) = (self.get_collectors(), &mut self.trial);
        trial.height_count += 1;
        trial.challenger_count += u32::from(Some(source) == self.challenger);
        let is_delegating = self.incumbent != self.own_index;
        // Only repeated votes reach a leader that delegates.
        let have_both_failed = is_delegating
            && (source == self.own_index && height > self.last_own_height
                || trial.unserved.count_signers() > self.max_unserved_count);
        let trial_length = if is_delegating { HEIGHTS_PER_TRIAL } else { self.own_height_count };
        if have_both_failed {
            self.incumbent = self.own_index;
            self.own_height_count =
                (BACKOFF_FACTOR * self.own_height_count).min(MAX_OWN_HEIGHT_COUNT);
        } else if trial.height_count < trial_length {
            return false;
        } else if is_delegating {
            let winner =
                self.challenger.filter(|_| 2 * trial.challenger_count > trial.height_count);
            self.incumbent = winner.unwrap_or(self.incumbent);
            self.own_height_count = (self.own_height_count / 2).max(MIN_OWN_HEIGHT_COUNT);
        } else {
            self.incumbent = candidates.clone().choose(rng).unwrap_or(self.own_index);
            self.last_own_height = proved_height;
        }
        // A leader that collects has no challenger, who could keep it from sending out a certificate.
        let is_eligible =
            |&candidate: &ValidatorIndex| ![candidate, self.own_index].contains(&self.incumbent);
        self.challenger = candidates.filter(is_eligible).choose(rng);
        self.trial = Trial::default();
        self.get_collectors() != previous
    }
}
