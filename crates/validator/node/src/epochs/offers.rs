//! The seals that callers have offered, until they are verified. Anyone can make an offer, so address prefixes
//! take turns.

use std::collections::VecDeque;
use std::net::IpAddr;

use silverbrook_types::limits::MAX_MESSAGE_BYTES;

const MAX_OFFERS: usize = 64;
const MAX_OFFERED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// The last offer of each prefix, in the order of its first.
#[derive(Default)]
pub(super) struct OfferQueue(VecDeque<(IpAddr, Vec<u8>)>);

impl OfferQueue {
    pub fn push_offer(&mut self, prefix: IpAddr, bytes: &[u8]) {
        match self.0.iter().position(|(other, _)| *other == prefix) {
            Some(index) => self.0[index].1 = bytes.to_vec(),
            None if self.0.len() < MAX_OFFERS => self.0.push_back((prefix, bytes.to_vec())),
            None => {}
        }
        while self.0.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > MAX_OFFERED_BYTES {
            let largest = (0..self.0.len()).max_by_key(|&index| self.0[index].1.len());
            self.0.remove(largest.unwrap_or_default());
        }
    }

    pub fn pop_offer(&mut self) -> Option<Vec<u8>> {
        self.0.pop_front().map(|(_, bytes)| bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_offers_of_many_prefixes_stay_bounded_and_displace_no_small_one() {
        let (mut queue, large) = (OfferQueue::default(), vec![0; MAX_MESSAGE_BYTES]);
        queue.push_offer([192, 0, 2, 0].into(), b"seal");
        (1..10).for_each(|host| queue.push_offer([192, 0, 2, host].into(), &large));
        let lengths = Vec::from_iter(std::iter::from_fn(|| queue.pop_offer()).map(|it| it.len()));
        assert_eq!(lengths, [4, MAX_MESSAGE_BYTES]);
    }
}
