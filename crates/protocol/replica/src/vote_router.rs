//! Where a finality vote goes (rule F5).

use silverbrook_types::{Height, Recipients, ValidatorIndex};

pub struct VoteRouter {
    leader: ValidatorIndex,
    collectors: Vec<ValidatorIndex>,
    /// The highest height with a vote in this term.
    voted_height: Height,
}

impl VoteRouter {
    pub fn new(leader: ValidatorIndex) -> Self {
        Self { leader, collectors: vec![leader], voted_height: Height(0) }
    }

    pub fn set_collectors(&mut self, collectors: [ValidatorIndex; 2]) {
        self.collectors = collectors.into();
        self.collectors.dedup();
    }

    /// A first vote goes to the collectors, and a repeated one to the leader.
    pub fn route_vote(&mut self, height: Height) -> Recipients {
        if height <= self.voted_height {
            return self.leader.into();
        }
        self.voted_height = height;
        Recipients::Listed(self.collectors.clone())
    }
}
