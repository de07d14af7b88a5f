//! Divides the receivers of a payload among sets of relays (rule B1).
//!
//! An *audience* is served by relays of its own. If it is one site, the second hop crosses no wide-area
//! link, and each relay sends a quarter of the copies. The origin pays with one set of shards for each.

use silverbrook_types::ValidatorIndex;

const MAX_AUDIENCE_COUNT: usize = 4;
/// The shards of one payload that an origin sends to several audiences: 10 ms at 1 Gbit/s.
const MAX_ORIGIN_BYTES: usize = 1_250_000;

/// A receiver as the origin knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receiver {
    pub index: ValidatorIndex,
    /// An untrusted label, which is equal among validators that are near each other.
    pub site: u32,
    /// Whether it may be chosen as a relay while enough of them exist.
    pub is_usable: bool,
}

/// Returns as many audiences as the origin can afford, each with at least `shard_count` usable
/// receivers, or else one. `coded_bytes` is the length of one set of shards.
pub(crate) fn divide_receivers(
    receivers: &mut [Receiver],
    shard_count: usize,
    coded_bytes: usize,
) -> Vec<&[Receiver]> {
    receivers.sort_by_key(|receiver| receiver.site);
    let receivers = &*receivers;
    let has_relays = |audience: &&[Receiver]| {
        audience.iter().filter(|receiver| receiver.is_usable).count() >= shard_count
    };
    let max_count = (MAX_ORIGIN_BYTES / coded_bytes).min(MAX_AUDIENCE_COUNT);
    let mut divisions = (2..=max_count).rev().map(|count| cut_at_sites(receivers, count));
    divisions.find(|audiences| audiences.iter().all(has_relays)).unwrap_or_else(|| vec![receivers])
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

    /// The audiences' sizes for 16 shards. Only the first `usable_count` of each site are usable.
    fn list_sizes(site_sizes: &[u16], usable_count: u16, coded_bytes: usize) -> Vec<usize> {
        let mut receivers = Vec::new();
        for (site, &size) in (0..).zip(site_sizes) {
            receivers.extend((0..size).map(|position| Receiver {
                index: ValidatorIndex(position * 8 + site as u16),
                site,
                is_usable: position < usable_count,
            }));
        }
        receivers.sort_by_key(|receiver| receiver.index);
        let audiences = divide_receivers(&mut receivers, 16, coded_bytes);
        audiences.iter().map(|audience| audience.len()).collect()
    }

    #[test]
    fn b1_audiences_are_the_sites_unless_those_are_very_unequal() {
        assert_eq!(list_sizes(&[90, 115, 99, 95], 400, 200_000), [90, 115, 99, 95]);
        assert_eq!(list_sizes(&[400], 400, 200_000), [100; 4]);
        assert_eq!(list_sizes(&[10, 340, 50], 400, 200_000), [100; 4]);
    }

    #[test]
    fn b1_large_payloads_and_few_relays_get_fewer_audiences() {
        assert_eq!(list_sizes(&[100; 4], 400, 600_000), [200; 2]);
        assert_eq!(list_sizes(&[100; 4], 400, 2_000_000), [400]);
        assert_eq!(list_sizes(&[100; 4], 8, 200_000), [200; 2]);
        assert_eq!(list_sizes(&[2; 4], 400, 200_000), [8]);
    }
}
