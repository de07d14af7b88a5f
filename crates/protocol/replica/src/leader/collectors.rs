//! The validators that sum the finality votes for a leader with little CPU (rule F5).
//!
//! Votes go to an incumbent and a challenger. Whichever certifies more heights first stays, so a faulty
//! collector keeps its role only by being faster than the honest ones.

use rand::Rng;
use rand::seq::IteratorRandom;
use silverbrook_types::ValidatorIndex;

/// The heights over which two collectors are compared.
const HEIGHTS_PER_TRIAL: u32 = 40;

pub struct CollectorSelector {
    own_index: ValidatorIndex,
    incumbent: ValidatorIndex,
    challenger: Option<ValidatorIndex>,
    height_count: u32,
    /// The heights that the challenger certified first.
    challenger_count: u32,
}

impl CollectorSelector {
    pub fn new(own_index: ValidatorIndex) -> Self {
        let (height_count, challenger_count) = (0, 0);
        Self { own_index, incumbent: own_index, challenger: None, height_count, challenger_count }
    }

    /// The two are equal while the leader collects alone.
    pub fn get_collectors(&self) -> [ValidatorIndex; 2] {
        [self.incumbent, self.challenger.unwrap_or(self.incumbent)]
    }

    /// `source` was the first to supply a height's certificate. Returns whether the collectors changed.
    pub fn record_certificate(
        &mut self,
        source: ValidatorIndex,
        candidates: impl Iterator<Item = ValidatorIndex>,
        rng: &mut impl Rng,
    ) -> bool {
        let previous = self.get_collectors();
        self.height_count += 1;
        self.challenger_count += u32::from(Some(source) == self.challenger);
        let is_delegating = self.incumbent != self.own_index;
        // Only repeated votes reach a leader that delegates, so both collectors were late.
        let have_both_failed = is_delegating && source == self.own_index;
        let trial_length = if is_delegating { HEIGHTS_PER_TRIAL } else { HEIGHTS_PER_TRIAL / 8 };
        if !have_both_failed && self.challenger.is_some() && self.height_count < trial_length {
            return false;
        }
        self.incumbent = match self.challenger {
            _ if have_both_failed => self.own_index,
            Some(challenger) if !is_delegating || 2 * self.challenger_count > self.height_count => {
                challenger
            }
            _ => self.incumbent,
        };
        self.challenger = candidates.filter(|&candidate| candidate != self.incumbent).choose(rng);
        (self.height_count, self.challenger_count) = (0, 0);
        self.get_collectors() != previous
    }
}
