//! Where a finality vote goes (rule F5).

use silverbrook_types::{Height, Recipients, ValidatorIndex};

/// The collectors have failed once this many more certificates came from other peers than from them.
const MAX_MISS_COUNT: u32 = 6;

pub struct VoteRouter {
    leader: ValidatorIndex,
    collectors: [ValidatorIndex; 2],
    miss_count: u32,
    /// The highest height with a vote in this term.
    voted_height: Height,
}

impl VoteRouter {
    pub fn new(leader: ValidatorIndex) -> Self {
        Self { leader, collectors: [leader; 2], miss_count: 0, voted_height: Height(0) }
    }

    pub fn set_collectors(&mut self, collectors: [ValidatorIndex; 2]) {
        (self.collectors, self.miss_count) = (collectors, 0);
    }

    /// `source` was the first to supply a certificate. Returns the collectors if they have failed.
    pub fn record_certificate(&mut self, source: ValidatorIndex) -> Option<[ValidatorIndex; 2]> {
        let is_served = [source, self.leader].iter().any(|sender| self.collectors.contains(sender));
        self.miss_count =
            if is_served { self.miss_count.saturating_sub(1) } else { self.miss_count + 1 };
        (!is_served && self.miss_count == MAX_MISS_COUNT).then_some(self.collectors)
    }

    /// A first vote goes to the collectors, and a repeated one to the leader.
    pub fn route_vote(&mut self, height: Height) -> Recipients {
        if height <= self.voted_height {
            return self.leader.into();
        }
        self.voted_height = height;
        let mut collectors = self.collectors.to_vec();
        collectors.dedup();
        Recipients::Listed(collectors)
    }
}
