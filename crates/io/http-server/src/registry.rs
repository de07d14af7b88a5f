//! The open connections of a server, and which of them to close at a limit.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use silverbrook_api::Problem;
use tokio::time::Instant;

use crate::call::create_overload_problem;
use crate::usage::ConnectionUsage;
use crate::{CallerId, ServerLimits, get_address_prefix};

pub(crate) type ConnectionId = u64;

pub(crate) struct Registry {
    pub limits: ServerLimits,
    /// The sum over the connections in `table`.
    pub buffered_bytes: AtomicUsize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    next_id: ConnectionId,
    admitted: Pool,
    /// Connections that arrived past a limit.
    overflow: Pool,
}

#[derive(Default)]
struct Pool {
    entries: HashMap<ConnectionId, Entry>,
    counts: HashMap<IpAddr, usize>,
}

struct Entry {
    prefix: IpAddr,
    opened_at: Instant,
    usage: Arc<ConnectionUsage>,
}

impl Registry {
    pub fn new(limits: ServerLimits) -> Self {
        Self { limits, buffered_bytes: AtomicUsize::new(0), table: Mutex::default() }
    }

    pub fn count_admitted(&self) -> usize {
        self.table.lock().admitted.entries.len()
    }

    /// Also returns whether the connection is within the limits. If not, it may displace another
    /// overflow connection.
    pub fn open_connection(self: &Arc<Self>, address: IpAddr) -> (Arc<ConnectionUsage>, bool) {
        let (mut table, prefix) = (self.table.lock(), get_address_prefix(address));
        table.next_id += 1;
        let usage = Arc::new(ConnectionUsage::new(table.next_id, self.clone()));
        let entry = Entry { prefix, opened_at: Instant::now(), usage: usage.clone() };
        if self.check_limits(&table.admitted, prefix).is_ok() {
            table.admitted.insert(entry);
            return (usage, true);
        }
        if table.overflow.entries.len() >= self.limits.get_max_overflow_connections() {
            table.overflow.evict_one(|_| true);
        }
        table.overflow.insert(entry);
        (usage, false)
    }

    /// Admits an overflow connection if the limits now allow it. An authenticated connection
    /// displaces an anonymous one, or else one of an address or a caller that has more.
    pub fn promote_connection(&self, usage: &ConnectionUsage) -> Result<(), Problem> {
        let Table { admitted, overflow, .. } = &mut *self.table.lock();
        let Some(&Entry { prefix, .. }) = overflow.entries.get(&usage.id) else { return Ok(()) };
        if usage.is_authenticated() && self.check_limits(admitted, prefix).is_err() {
            let is_prefix_full = admitted.count(prefix) >= self.limits.max_connections_per_address;
            let now = Instant::now();
            admitted.evict_one(|entry| {
                (entry.prefix == prefix || !is_prefix_full)
                    && now - entry.opened_at >= self.limits.authentication_timeout
                    && !entry.usage.is_authenticated()
            });
            let is_outnumbered =
                admitted.counts.values().any(|&count| count > admitted.count(prefix) + 1);
            if is_outnumbered && self.check_limits(admitted, prefix).is_err() {
                admitted.evict_one(|_| true);
            }
            if self.check_limits(admitted, prefix).is_err() {
                let is_eligible = |entry: &Entry| entry.prefix == prefix || !is_prefix_full;
                admitted.evict_for_caller(usage.get_caller(), is_eligible);
            }
        }
        self.check_limits(admitted, prefix)?;
        if let Some(entry) = overflow.remove(usage.id) {
            admitted.insert(entry);
        }
        Ok(())
    }

    pub fn close_connection(&self, id: ConnectionId) {
        self.table.lock().close_connection(id);
    }

    /// Closes connections until `max_buffered_bytes` holds. Each is the largest of the caller that
    /// holds the most. A caller is a `CallerId` or else an address, and all anonymous connections count as one.
    pub fn enforce_memory_limit(&self) {
        let is_exceeded = || self.buffered_bytes.load(Relaxed) > self.limits.max_buffered_bytes;
        if !is_exceeded() {
            return;
        }
        let mut table = self.table.lock();
        while is_exceeded()
            && let Some((id, address, buffered_bytes)) = table.find_largest_connection()
        {
            tracing::warn!(%address, buffered_bytes, "closing an HTTP connection to free memory");
            table.close_connection(id);
        }
    }

    fn check_limits(&self, admitted: &Pool, prefix: IpAddr) -> Result<(), Problem> {
        let ServerLimits { max_connections, max_connections_per_address: limit, .. } = self.limits;
        let detail = if admitted.entries.len() >= max_connections {
            format!("max_connections is {max_connections}, and all are in use")
        } else if admitted.count(prefix) >= limit {
            format!("{prefix} has reached max_connections_per_address, which is {limit}")
        } else {
            return Ok(());
        };
        Err(create_overload_problem(detail))
    }
}

impl Table {
    fn close_connection(&mut self, id: ConnectionId) {
        if let Some(entry) = self.admitted.remove(id).or_else(|| self.overflow.remove(id)) {
            entry.usage.close();
        }
    }

    fn find_largest_connection(&self) -> Option<(ConnectionId, IpAddr, usize)> {
        let mut callers: HashMap<CallerId, Vec<_>> = HashMap::new();
        for (&id, entry) in self.admitted.entries.iter().chain(&self.overflow.entries) {
            let caller = callers.entry(match entry.usage.is_authenticated() {
                true => entry.usage.get_caller().unwrap_or(CallerId::Address(entry.prefix)),
                false => CallerId::Anonymous,
            });
            caller.or_default().push((id, entry.prefix, entry.usage.get_buffered_bytes()));
        }
        let get_bytes = |&(_, _, bytes): &(ConnectionId, IpAddr, usize)| bytes;
        let largest = callers
            .into_values()
            .max_by_key(|connections| connections.iter().map(get_bytes).sum::<usize>());
        largest?.into_iter().max_by_key(get_bytes)
    }
}

impl Pool {
    fn count(&self, prefix: IpAddr) -> usize {
        self.counts.get(&prefix).copied().unwrap_or_default()
    }

    fn insert(&mut self, entry: Entry) {
        *self.counts.entry(entry.prefix).or_default() += 1;
        self.entries.insert(entry.usage.id, entry);
    }

    fn remove(&mut self, id: ConnectionId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        match self.count(entry.prefix) - 1 {
            0 => self.counts.remove(&entry.prefix),
            count => self.counts.insert(entry.prefix, count),
        };
        Some(entry)
    }

    /// Closes a connection of the caller that has the most eligible ones, if it then still has more than `caller`.
    fn evict_for_caller(&mut self, caller: Option<CallerId>, is_eligible: impl Fn(&Entry) -> bool) {
        let mut counts: HashMap<CallerId, usize> = HashMap::new();
        let eligible = self.entries.values().filter(|entry| is_eligible(entry));
        for id in eligible.filter_map(|entry| entry.usage.get_caller()) {
            *counts.entry(id).or_default() += 1;
        }
        let Some(own_count) = caller.map(|id| counts.get(&id).copied().unwrap_or(0)) else {
            return;
        };
        let largest = counts.into_iter().max_by_key(|&(_, count)| count);
        if let Some((id, _)) = largest.filter(|&(_, count)| count > own_count + 1) {
            self.evict_one(|entry| is_eligible(entry) && entry.usage.get_caller() == Some(id));
        }
    }

    /// Closes the oldest eligible connection of the address that has the most connections.
    fn evict_one(&mut self, is_eligible: impl Fn(&Entry) -> bool) {
        let eligible = self.entries.iter().filter(|(_, entry)| is_eligible(entry));
        let selected = eligible.map(|(&id, entry)| (self.count(entry.prefix), Reverse(id))).max();
        if let Some(entry) = selected.and_then(|(_, Reverse(id))| self.remove(id)) {
            entry.usage.close();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(registry: &Arc<Registry>, address: &str) -> (Arc<ConnectionUsage>, bool) {
        registry.open_connection(address.parse().unwrap())
    }

    #[test]
    fn addresses_of_one_ipv6_prefix_share_a_limit() {
        let limits = ServerLimits { max_connections_per_address: 1, ..Default::default() };
        let registry = Arc::new(Registry::new(limits));
        let addresses = ["2001:db8::1", "2001:db8::2", "2001:db8:0:1::1"];
        assert_eq!(addresses.map(|address| open(&registry, address).1), [true, false, true]);
    }

    #[test]
    fn authenticated_connections_of_one_address_leave_room_for_another() {
        let limits = ServerLimits { max_connections: 4, ..Default::default() };
        let registry = Arc::new(Registry::new(limits));
        let connect = |host| {
            let (usage, _) = open(&registry, &format!("192.0.2.{host}"));
            usage.mark_authenticated(None);
            registry.promote_connection(&usage).is_ok()
        };
        assert_eq!([1, 1, 1, 1, 1].map(connect), [true, true, true, true, false]);
        assert_eq!([2, 2, 2].map(connect), [true, true, false]);
    }

    #[test]
    fn connections_of_one_caller_leave_room_for_another_at_the_same_address() {
        let limits = ServerLimits { max_connections: 4, ..Default::default() };
        let registry = Arc::new(Registry::new(limits));
        let connect = |caller| {
            let (usage, _) = open(&registry, "192.0.2.1");
            usage.mark_authenticated(Some(CallerId::Key([caller; 32])));
            registry.promote_connection(&usage).is_ok()
        };
        assert_eq!([1, 1, 1, 1, 1].map(connect), [true, true, true, true, false]);
        assert_eq!([2, 2, 2, 1].map(connect), [true, true, false, false]);
    }

    #[test]
    fn one_address_cannot_displace_the_overflow_connection_of_another() {
        let limits = ServerLimits { max_connections: 0, ..Default::default() };
        let registry = Arc::new(Registry::new(limits));
        let (monitor, _) = open(&registry, "192.0.2.1");
        let others: Vec<_> = (0..100).map(|_| open(&registry, "192.0.2.2").0).collect();
        assert!(!monitor.is_closed());
        let open_count = others.iter().filter(|usage| !usage.is_closed()).count();
        assert_eq!(open_count, limits.get_max_overflow_connections() - 1);
    }

    #[test]
    fn small_anonymous_connections_cannot_displace_a_larger_authenticated_one() {
        let limits = ServerLimits { max_buffered_bytes: 100 << 20, ..Default::default() };
        let registry = Arc::new(Registry::new(limits));
        let (member, _) = open(&registry, "192.0.2.1");
        member.mark_authenticated(None);
        let mut charges = vec![member.start_call().charge_request(30 << 20)];
        for index in 0..200 {
            let (usage, _) = open(&registry, &format!("198.51.100.{index}"));
            charges.push(usage.start_call().charge_request(1 << 20));
            assert!(registry.buffered_bytes.load(Relaxed) <= limits.max_buffered_bytes);
        }
        assert!(!member.is_closed());
    }
}
