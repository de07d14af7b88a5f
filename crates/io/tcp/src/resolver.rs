//! Resolves host names with the system's resolver, without a thread that anything else needs.
//!
//! A name's owner decides how long `getaddrinfo` blocks, and nothing cancels that call. So each name
//! has at most one lookup in flight, on a thread of its own. A name that has resolved once keeps its
//! addresses until a later lookup succeeds.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::create_timeout_error;

/// Lets the resolver time out on one name server, after 5 s, and ask the next.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
/// A lookup that has run this long no longer delays a name that has earlier addresses.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(200);
/// Above what the callers' retry rates can start while one lookup lasts.
const MAX_LOOKUPS: usize = 4096;
const MAX_CACHED_NAMES: usize = 16_384;
/// Each address costs a socket in every attempt to connect.
const MAX_ADDRESSES_PER_NAME: usize = 32;

pub(crate) static SYSTEM_RESOLVER: LazyLock<Arc<Resolver>> =
    LazyLock::new(|| Resolver::new(|name| Ok((name, 0).to_socket_addrs()?.collect())));

/// Blocks until it has the addresses of a name. Their ports are ignored.
type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;
type LookupResult = Result<Arc<[SocketAddr]>, Arc<io::Error>>;

pub(crate) struct Resolver {
    look_up: Box<LookupFunction>,
    lookups: Mutex<HashMap<String, Lookup>>,
    cache: Cache<String, CachedAddresses>,
}

#[derive(Clone)]
struct Lookup {
    started_at: Instant,
    result: watch::Receiver<Option<LookupResult>>,
}

#[derive(Clone)]
struct CachedAddresses {
    addresses: Arc<[SocketAddr]>,
    /// Whether the last lookup of the name has failed.
    is_stale: bool,
}

impl Resolver {
    fn new(
        look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (lookups, cache) = (Mutex::default(), Cache::new(MAX_CACHED_NAMES));
        Arc::new(Self { look_up: Box::new(look_up), lookups, cache })
    }

    /// Returns the addresses of `address`, which is `host:port`, in the order in which to try them.
    pub async fn resolve_address(self: &Arc<Self>, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let parts =
            address.rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)));
        let (name, port) = parts.ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidInput, format!("{address} is not HOST:PORT"))
        })?;
        let cached = self.cache.get(name).map(|cached| cached.addresses);
        let result = self.wait_for_lookup(name, cached.is_some()).await;
        let mut addresses = result.or_else(|error| cached.ok_or(error))?.to_vec();
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }

    async fn wait_for_lookup(
        self: &Arc<Self>,
        name: &str,
        is_cached: bool,
    ) -> io::Result<Arc<[SocketAddr]>> {
        let Lookup { started_at, mut result } = self.get_or_start_lookup(name)?;
        let deadline =
            if is_cached { started_at + REFRESH_TIMEOUT } else { Instant::now() + LOOKUP_TIMEOUT };
        let received = timeout_at(deadline, result.wait_for(Option::is_some)).await;
        match received.ok().and_then(|result| result.ok()?.clone()) {
            Some(result) => result.map_err(|error| io::Error::new(error.kind(), error)),
            None => Err(create_timeout_error("the name server", LOOKUP_TIMEOUT)),
        }
    }

    fn get_or_start_lookup(self: &Arc<Self>, name: &str) -> io::Result<Lookup> {
        let mut lookups = self.lookups.lock();
        let lookup_count = lookups.len();
        let entry = match lookups.entry(name.to_owned()) {
            Entry::Occupied(entry) => return Ok(entry.get().clone()),
            Entry::Vacant(entry) => entry,
        };
        if lookup_count >= MAX_LOOKUPS {
            return Err(io::Error::other(format!("{MAX_LOOKUPS} other names are being resolved")));
        }
        let ((sender, result), resolver, name) =
            (watch::channel(None), self.clone(), name.to_owned());
        std::thread::Builder::new().name("name_lookup".into()).spawn(move || {
            let result = resolver.refresh_addresses(&name);
            resolver.lookups.lock().remove(&name);
            sender.send_replace(Some(result.map_err(Arc::new)));
        })?;
        Ok(entry.insert(Lookup { started_at: Instant::now(), result }).clone())
    }

    /// Also runs to its end if no caller waits any more, so a slow answer serves the next attempt.
    fn refresh_addresses(&self, name: &str) -> io::Result<Arc<[SocketAddr]>> {
        let result = (self.look_up)(name).and_then(select_addresses);
        let cached = match (&result, self.cache.get(name)) {
            (Ok(addresses), _) => CachedAddresses { addresses: addresses.clone(), is_stale: false },
            (Err(error), Some(CachedAddresses { addresses, is_stale: false })) => {
                tracing::warn!(name, %error, "cannot resolve a name; using its last addresses");
                CachedAddresses { addresses, is_stale: true }
            }
            (Err(_), _) => return result,
        };
        self.cache.insert(name.to_owned(), cached);
        result
    }
}

/// Alternates the address families, starting with that of the first address (RFC 8305).
fn select_addresses(addresses: Vec<SocketAddr>) -> io::Result<Arc<[SocketAddr]>> {
    let first = *addresses.first().ok_or_else(|| io::Error::other("the name has no address"))?;
    let (preferred, others): (Vec<_>, Vec<_>) =
        addresses.into_iter().partition(|address| address.is_ipv4() == first.is_ipv4());
    Ok(preferred.into_iter().interleave(others).take(MAX_ADDRESSES_PER_NAME).collect())
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use futures_util::FutureExt;
    use parking_lot::Condvar;

    use super::*;

    /// A lookup blocks until its name has a record. A record without addresses is a failure.
    #[derive(Default)]
    struct MockNameServer {
        records: Mutex<HashMap<String, Vec<SocketAddr>>>,
        record_added: Condvar,
        query_count: watch::Sender<usize>,
    }

    impl MockNameServer {
        fn create_resolver() -> (Arc<Self>, Arc<Resolver>) {
            let server = Arc::<Self>::default();
            (server.clone(), Resolver::new(move |name| server.answer_query(name)))
        }

        fn answer_query(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
            let mut records = self.records.lock();
            self.query_count.send_modify(|count| *count += 1);
            self.record_added.wait_while(&mut records, |records| !records.contains_key(name));
            Ok(records[name].clone())
        }

        fn set_record(&self, name: &str, addresses: &[SocketAddr]) {
            self.records.lock().insert(name.into(), addresses.into());
            self.record_added.notify_all();
        }
    }

    fn create_address(last_octet: u8, port: u16) -> SocketAddr {
        (Ipv4Addr::new(127, 0, 0, last_octet), port).into()
    }

    #[test]
    fn unanswered_names_take_one_lookup_each_and_delay_nothing_else() {
        const DEAD_NAME_COUNT: usize = 133;
        let (server, resolver) = MockNameServer::create_resolver();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(1).enable_all().build().unwrap();
        let check = async {
            for (port, index) in (1..=5).cartesian_product(0..DEAD_NAME_COUNT) {
                let address = format!("dead-{index}.test:{port}");
                assert!(resolver.resolve_address(&address).now_or_never().is_none());
            }
            server.set_record("live.test", &[create_address(1, 0)]);
            let addresses = resolver.resolve_address("live.test:7").await.unwrap();
            assert_eq!(addresses, [create_address(1, 7)]);
            tokio::task::spawn_blocking(|| ()).await.unwrap();
            let mut query_count = server.query_count.subscribe();
            let count = *query_count.wait_for(|&count| count > DEAD_NAME_COUNT).await.unwrap();
            assert_eq!(count, DEAD_NAME_COUNT + 1);
        };
        runtime.block_on(async { tokio::time::timeout(LOOKUP_TIMEOUT, check).await }).unwrap();
    }

    #[tokio::test]
    async fn last_addresses_are_used_until_a_lookup_succeeds() {
        let (server, resolver) = MockNameServer::create_resolver();
        let resolve = async || resolver.resolve_address("peer.test:7").await.unwrap();
        server.set_record("peer.test", &[]);
        assert!(resolver.resolve_address("peer.test:7").await.is_err());
        server.set_record("peer.test", &[create_address(1, 0)]);
        assert_eq!(resolve().await, [create_address(1, 7)]);

        server.set_record("peer.test", &[]);
        assert_eq!(resolve().await, [create_address(1, 7)]);
        server.records.lock().clear();
        while resolver.lookups.lock().is_empty() {
            assert_eq!(resolve().await, [create_address(1, 7)]);
        }
        // The unanswered lookup has used up `REFRESH_TIMEOUT`, so it delays no further caller.
        assert_eq!(resolve().now_or_never(), Some(vec![create_address(1, 7)]));

        // The late answer has no waiting caller, and the next lookup gets no answer.
        let mut late_result = resolver.lookups.lock()["peer.test"].result.clone();
        server.set_record("peer.test", &[create_address(2, 0)]);
        late_result.wait_for(Option::is_some).await.unwrap();
        server.records.lock().clear();
        assert_eq!(resolve().await, [create_address(2, 7)]);
    }

    #[tokio::test(start_paused = true)]
    async fn name_that_never_resolved_times_out() {
        let (_, resolver) = MockNameServer::create_resolver();
        let error = resolver.resolve_address("dead.test:7").await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn literal_and_malformed_addresses_start_no_lookup() {
        let (_, resolver) = MockNameServer::create_resolver();
        for literal in ["127.0.0.1:7", "[::1]:7"] {
            let addresses = resolver.resolve_address(literal).await.unwrap();
            assert_eq!(addresses, [literal.parse().unwrap()]);
        }
        for malformed in ["peer.test", "peer.test:", "peer.test:65536"] {
            let error = resolver.resolve_address(malformed).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidInput);
        }
        assert!(resolver.lookups.lock().is_empty());
    }

    #[test]
    fn long_answer_is_cut_and_keeps_both_families() {
        let ipv6 = SocketAddr::from((Ipv6Addr::LOCALHOST, 0));
        let addresses = (1..=200).map(|octet| create_address(octet, 0)).chain([ipv6]).collect();
        let selected = select_addresses(addresses).unwrap();
        assert_eq!((selected.len(), selected[1]), (MAX_ADDRESSES_PER_NAME, ipv6));
    }
}
