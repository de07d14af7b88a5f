//! The validators that this validator can use: connected and not banned.

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::ValidatorIndex;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AvailablePeers {
    own_index: ValidatorIndex,
    /// Sorted. Excludes `own_index`.
    peers: Vec<ValidatorIndex>,
}

impl AvailablePeers {
    pub fn new(own_index: ValidatorIndex) -> Self {
        Self { own_index, peers: Vec::new() }
    }

    pub fn set_available(&mut self, peer: ValidatorIndex, is_available: bool) {
        match (self.peers.binary_search(&peer), is_available && peer != self.own_index) {
            (Err(position), true) => self.peers.insert(position, peer),
            (Ok(position), false) => drop(self.peers.remove(position)),
            _ => {}
        }
    }

    /// True also for this validator itself.
    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        validator == self.own_index || self.peers.binary_search(&validator).is_ok()
    }

    pub fn as_slice(&self) -> &[ValidatorIndex] {
        &self.peers
    }

    pub fn sample(&self, rng: &mut impl Rng, count: usize) -> Vec<ValidatorIndex> {
        self.peers.sample(rng, count).copied().collect()
    }
}

/// The recipients of a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recipients {
    /// Every other validator.
    Peers,
    /// May include the sender, which then receives the message too.
    Listed(Vec<ValidatorIndex>),
}

impl From<ValidatorIndex> for Recipients {
    fn from(validator: ValidatorIndex) -> Self {
        Self::Listed(vec![validator])
    }
}
