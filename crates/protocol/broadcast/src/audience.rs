//! Divides the receivers of a payload among sets of relays (rule B1).
//!
//! Each part is served by relays of its own. If it is one site, a shard crosses one wide-area link on
//! its way there, and each relay sends a quarter of the copies. The origin sends only to the relays of
//! its own part, and those pass each shard on to the other parts' relays.

use std::cmp::Reverse;

use silverbrook_types::ValidatorIndex;

pub(crate) const MAX_PART_COUNT: usize = 4;

/// A receiver as the origin knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receiver {
    pub index: ValidatorIndex,
    /// An untrusted label, which is equal among validators that are near each other.
    pub site: u32,
    /// Whether it may be chosen as a relay while enough of them exist.
    pub is_usable: bool,
}

/// Returns as many parts as have `shard_count` usable receivers each, or else one. The first has the
/// most receivers in `origin_site`.
pub(crate) fn divide_receivers(
    receivers: &mut [Receiver],
    origin_site: u32,
    shard_count: usize,
) -> Vec<&[Receiver]> {
    receivers.sort_by_key(|receiver| receiver.site);
    let receivers = &*receivers;
    let has_relays = |part: &&[Receiver]| {
        part.iter().filter(|receiver| receiver.is_usable).count() >= shard_count
    };
    let mut divisions = (2..=MAX_PART_COUNT).rev().map(|count| cut_at_sites(receivers, count));
    let division = divisions.find(|parts| parts.iter().all(has_relays));
    let mut parts = division.unwrap_or_else(|| vec![receivers]);
    parts.sort_by_cached_key(|part| {
        Reverse(part.iter().filter(|receiver| receiver.site == origin_site).count())
    });
    parts
}

/// Cuts `receivers` into `count` parts of about equal length, between two sites where that is near.
fn cut_at_sites(receivers: &[Receiver], count: usize) -> Vec<&[Receiver]> {
    let max_shift = receivers.len() / count / 4;
    let find_cut = |part_index: usize| {
        let even_index = part_index * receivers.len() / count;
        let is_boundary = |&index: &usize| match receivers.split_at_checked(index) {
            Some(([.., last], [first, ..])) => last.site != first.site,
            _ => index == even_index,
        };
        let nearby = even_index.saturating_sub(max_shift)..=even_index + max_shift;
        let boundaries = nearby.filter(is_boundary);
        boundaries.min_by_key(|index| index.abs_diff(even_index)).unwrap_or(even_index)
    };
    (0..count).map(|index| &receivers[find_cut(index)..find_cut(index + 1)]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The parts' sizes for 16 shards from site 1. Only the first `usable_count` of each site are usable.
    fn list_sizes(site_sizes: &[u16], usable_count: u16) -> Vec<usize> {
        let mut receivers = Vec::new();
        for (site, &size) in (0..).zip(site_sizes) {
            receivers.extend((0..size).map(|position| Receiver {
                index: ValidatorIndex(position * 8 + site as u16),
                site,
                is_usable: position < usable_count,
            }));
        }
        receivers.sort_by_key(|receiver| receiver.index);
        divide_receivers(&mut receivers, 1, 16).iter().map(|part| part.len()).collect()
    }

    #[test]
    fn b1_parts_are_the_sites_unless_those_are_very_unequal() {
        assert_eq!(list_sizes(&[90, 115, 99, 95], 400), [115, 90, 99, 95]);
        assert_eq!(list_sizes(&[400], 400), [100; 4]);
        assert_eq!(list_sizes(&[10, 340, 50], 400), [100; 4]);
    }

    #[test]
    fn b1_each_part_has_a_usable_relay_for_every_shard() {
        assert_eq!(list_sizes(&[100; 4], 8), [200; 2]);
        assert_eq!(list_sizes(&[2; 4], 400), [8]);
    }
}
