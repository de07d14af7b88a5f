//! Limits the concurrent calls of one class, in all and from one address.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;

use parking_lot::Mutex;
use silverbrook_api::Problem;

use crate::call::create_overload_problem;
use crate::get_address_prefix;

pub(crate) struct CallPermits {
    /// Names the class in a refusal.
    description: &'static str,
    limit: usize,
    address_limit: usize,
    /// The permits in use, in all and by address prefix.
    counts: Mutex<(usize, HashMap<IpAddr, usize>)>,
}

pub(crate) struct CallPermit<'a> {
    permits: &'a CallPermits,
    prefix: IpAddr,
    count: usize,
}

impl CallPermits {
    pub fn new(description: &'static str, limit: usize, address_limit: usize) -> Self {
        Self { description, limit, address_limit, counts: Mutex::default() }
    }

    pub fn try_acquire(&self, address: IpAddr, count: usize) -> Result<CallPermit<'_>, Problem> {
        let Self { description, limit, address_limit, .. } = *self;
        let prefix = get_address_prefix(address);
        let (total_count, address_counts) = &mut *self.counts.lock();
        let address_count = address_counts.get(&prefix).unwrap_or(&0) + count;
        let detail = if *total_count + count > limit {
            format!("the limit of {limit} concurrent {description} is reached")
        } else if address_count > address_limit {
            format!("{prefix} has reached the limit of {address_limit} concurrent {description}")
        } else {
            *total_count += count;
            address_counts.insert(prefix, address_count);
            return Ok(CallPermit { permits: self, prefix, count });
        };
        Err(create_overload_problem(detail))
    }
}

impl Drop for CallPermit<'_> {
    fn drop(&mut self) {
        let (total_count, address_counts) = &mut *self.permits.counts.lock();
        *total_count -= self.count;
        if let Entry::Occupied(mut entry) = address_counts.entry(self.prefix) {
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
    fn one_address_leaves_permits_for_another() {
        let permits = CallPermits::new("calls", 3, 2);
        let acquire =
            |host, count| permits.try_acquire(IpAddr::from([192, 0, 2, host]), count).ok();
        let held = [acquire(1, 2), acquire(1, 1), acquire(2, 1), acquire(3, 1)];
        assert_eq!(held.each_ref().map(Option::is_some), [true, false, true, false]);
        drop(held);
        assert_eq!(*permits.counts.lock(), (0, HashMap::new()));
    }
}
