//! A limit on concurrent calls that a few callers cannot use up.
//!
//! One caller may hold half of the permits. The last quarter is only for callers that hold less than
//! an equal share of it, or nothing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use silverbrook_api::Problem;

use crate::call::create_overload_problem;

/// More than a third of the largest committee.
const RESERVE_SHARE_COUNT: usize = 342;

/// Whose share a call takes. [`Application::admit_call`](crate::Application::admit_call) may add it to
/// an authenticated call as an extension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CallerId {
    /// The public key of a credential, or a digest of its name.
    Key([u8; 32]),
    Address(IpAddr),
    /// All callers without a credential together.
    Anonymous,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct CallPermits(Arc<Limit>);

struct Limit {
    /// Names the limit in a refusal.
    name: &'static str,
    max_count: usize,
    /// The permits in use, in all and by caller.
    counts: Mutex<(usize, HashMap<CallerId, usize>)>,
}

pub struct CallPermit {
    limit: Arc<Limit>,
    caller: Option<CallerId>,
    count: usize,
}

impl CallPermits {
    pub fn new(name: &'static str, max_count: usize) -> Self {
        Self(Arc::new(Limit { name, max_count, counts: Mutex::default() }))
    }

    /// Without a `caller`, only the whole limit applies.
    pub fn try_acquire(
        &self,
        caller: Option<CallerId>,
        count: usize,
    ) -> Result<CallPermit, Problem> {
        let Limit { name, max_count, ref counts } = *self.0;
        let (total_count, caller_counts) = &mut *counts.lock();
        if *total_count + count > max_count {
            return Err(create_overload_problem(format!(
                "{name} is {max_count}, and all are in use"
            )));
        }
        if let Some(caller) = caller {
            let (own_count, reserve) = (*caller_counts.get(&caller).unwrap_or(&0), max_count / 4);
            let share = match *total_count + count > max_count - reserve {
                true => (reserve / RESERVE_SHARE_COUNT).max(1),
                false => max_count.div_ceil(2),
            };
            if own_count > 0 && own_count + count > share {
                let detail =
                    format!("{name} is {max_count}, and this caller's share of {share} is in use");
                return Err(create_overload_problem(detail));
            }
            caller_counts.insert(caller, own_count + count);
        }
        *total_count += count;
        Ok(CallPermit { limit: self.0.clone(), caller, count })
    }

    pub fn count_in_use(&self) -> usize {
        self.0.counts.lock().0
    }
}

impl Drop for CallPermit {
    fn drop(&mut self) {
        let (total_count, caller_counts) = &mut *self.limit.counts.lock();
        *total_count -= self.count;
        if let Some(Entry::Occupied(mut entry)) = self.caller.map(|id| caller_counts.entry(id)) {
            *entry.get_mut() -= self.count;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_callers_leave_room_for_one_large_call_of_each_other_caller() {
        let permits = CallPermits::new("max_open_body_bytes", 65_536);
        let acquire = |caller, count| permits.try_acquire(Some(CallerId::Key([caller; 32])), count);
        let _held = [acquire(0, 32_768).unwrap(), acquire(1, 16_384).unwrap()];
        // The largest request has 244 KiB.
        let _large = Vec::from_iter((2..=133).map(|caller| acquire(caller, 122).unwrap()));
        assert!(acquire(2, 1).is_err());
    }

    #[test]
    fn third_of_400_callers_leaves_a_permit_for_another() {
        for max_count in [1_024, 8_192, 65_536] {
            let permits = CallPermits::new("max_calls", max_count);
            let acquire_all = |caller| {
                let acquire = || permits.try_acquire(Some(CallerId::Key([caller; 32])), 1).ok();
                Vec::from_iter(std::iter::from_fn(acquire))
            };
            let held = Vec::from_iter((0..133).map(acquire_all));
            assert_eq!([held[0].len(), held[1].len()], [max_count / 2, max_count / 4]);
            assert!(!acquire_all(133).is_empty(), "{max_count}");
            drop(held);
            assert_eq!(*permits.0.counts.lock(), (0, HashMap::new()));
        }
    }
}
