//! The durable record of idempotency keys, signed requests and their results.

use std::fs::{DirBuilder, File};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use silverbrook_types::{
    Digest, FormatVersion, GenesisRoot, Height, MemberIndex, Outcome, RequestId, SignedRequest,
    encode,
};

use crate::GatewayError;
use crate::watermark::Watermark;

/// The cache has up to four shards per core, and a shard under 1 MB cannot hold the filter blocks
/// that answer most look-ups of a new key. Memory is taken only as blocks are read.
const CACHE_BYTES: u64 = 512 << 20;
const IDENTITY_KEY: &str = "identity";
const REQUEST_COUNT_KEY: &str = "request count";
const HEIGHT_KEY: &str = "verified height";

#[derive(Clone)]
pub struct Store {
    database: Database,
    /// Idempotency key to [`Location`].
    locations: Keyspace,
    /// Request id to `SignedRequest`.
    requests: Keyspace,
    /// Request id to [`Resolution`].
    resolutions: Keyspace,
    /// The ids of requests without a resolution.
    pending: Keyspace,
    metadata: Keyspace,
    watermark: Arc<Watermark>,
}

/// Where the operations of one idempotency key are.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub operations_digest: Digest,
    pub request_id: RequestId,
    pub range: Range<u32>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Resolution {
    Saved { height: Height, timestamp_ms: u64, first_index: u32, outcomes: Vec<Outcome> },
    Expired,
}

type Result<T> = std::result::Result<T, GatewayError>;

impl Store {
    pub fn open(
        directory: &Path,
        may_create: bool,
        genesis_root: GenesisRoot,
        member: MemberIndex,
    ) -> Result<Self> {
        let missing = || GatewayError::MissingStore(directory.to_owned());
        if !may_create && !directory.exists() {
            return Err(missing());
        }
        let mode = create_private_directory(directory).map_err(|error| {
            GatewayError::Io(format!("cannot create {}", directory.display()), error)
        })?;
        if mode & 0o077 != 0 {
            return Err(GatewayError::ExposedStore { path: directory.to_owned(), mode });
        }
        // Recovery fsyncs the journal, so a request whose fsync a crash interrupted is safe to send.
        let builder = Database::builder(directory).cache_size(CACHE_BYTES);
        let database = builder.open().map_err(|error| match error {
            fjall::Error::Locked => GatewayError::LockedStore(directory.to_owned()),
            error => error.into(),
        })?;
        let open = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let metadata = open("metadata")?;
        let store = Self {
            watermark: Arc::new(Watermark::open(directory, read_request_count(&metadata)?)?),
            locations: open("locations")?,
            requests: open("requests")?,
            resolutions: open("resolutions")?,
            pending: open("pending")?,
            metadata,
            database,
        };
        let identity = encode(&(FormatVersion, genesis_root, member));
        match store.metadata.get(IDENTITY_KEY)? {
            Some(stored) if *stored == *identity => {}
            Some(stored) => {
                FormatVersion::deserialize(&mut &*stored).map_err(GatewayError::StoreFormat)?;
                return Err(GatewayError::ForeignStore);
            }
            None if may_create => store.write_metadata(IDENTITY_KEY, identity)?,
            None => return Err(missing()),
        }
        Ok(store)
    }

    pub fn read_location(&self, key: &str) -> Result<Option<Location>> {
        read_value(&self.locations, key.as_bytes())
    }

    pub fn read_request(&self, id: RequestId) -> Result<Option<SignedRequest>> {
        read_value(&self.requests, &id.0)
    }

    pub fn read_resolution(&self, id: RequestId) -> Result<Option<Resolution>> {
        read_value(&self.resolutions, &id.0)
    }

    pub fn read_pending_requests(&self) -> Result<Vec<SignedRequest>> {
        let requests = self.pending.iter().map(|entry| read_value(&self.requests, &entry.key()?));
        requests.filter_map(Result::transpose).collect()
    }

    /// Atomic, and durable on return. Calls must not overlap.
    pub fn write_request(
        &self,
        request: &SignedRequest,
        locations: &[(&str, Location)],
    ) -> Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        batch.insert(&self.requests, request.request.key.id.0, encode(request));
        batch.insert(&self.pending, request.request.key.id.0, []);
        for (key, location) in locations {
            batch.insert(&self.locations, *key, encode(location));
        }
        let request_count = read_request_count(&self.metadata)? + 1;
        batch.insert(&self.metadata, REQUEST_COUNT_KEY, encode(&request_count));
        batch.commit()?;
        self.watermark.write_count(request_count)
    }

    /// Needs no fsync: after a crash the request is pending again, and resolves the same way.
    pub fn write_resolution(&self, id: RequestId, resolution: &Resolution) -> Result<()> {
        let mut batch = self.database.batch();
        batch.insert(&self.resolutions, id.0, encode(resolution));
        batch.remove(&self.pending, id.0);
        Ok(batch.commit()?)
    }

    pub fn read_verified_height(&self) -> Result<Height> {
        Ok(read_value(&self.metadata, HEIGHT_KEY.as_bytes())?.unwrap_or_default())
    }

    pub fn write_verified_height(&self, height: Height) -> Result<()> {
        self.write_metadata(HEIGHT_KEY, encode(&height))
    }

    fn write_metadata(&self, key: &str, value: Vec<u8>) -> Result<()> {
        self.metadata.insert(key, value)?;
        Ok(self.database.persist(PersistMode::SyncData)?)
    }
}

/// Returns the directory's mode. fjall syncs the directory's entries, but not its parent's.
fn create_private_directory(directory: &Path) -> std::io::Result<u32> {
    if !directory.exists() {
        DirBuilder::new().mode(0o700).create(directory)?;
        File::open(directory.join(".."))?.sync_all()?;
    }
    Ok(directory.metadata()?.permissions().mode() & 0o777)
}

fn read_request_count(metadata: &Keyspace) -> Result<u64> {
    Ok(read_value(metadata, REQUEST_COUNT_KEY.as_bytes())?.unwrap_or(0))
}

fn read_value<T: BorshDeserialize>(keyspace: &Keyspace, key: &[u8]) -> Result<Option<T>> {
    let value = keyspace.get(key)?.map(|bytes| borsh::from_slice(&bytes)).transpose();
    value.map_err(|error| GatewayError::Io("cannot decode gateway data".into(), error))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use silverbrook_types::{Operation, Request, RequestKey};

    use super::*;

    fn open_store(parent: &Path) -> Result<Store> {
        Store::open(&parent.join("data"), true, GenesisRoot([1; 32]), MemberIndex(0))
    }

    #[test]
    fn unknown_version_is_refused_by_name() {
        let parent = tempfile::tempdir().unwrap();
        let identity = encode(&(77_u16, "later fields"));
        open_store(parent.path()).unwrap().write_metadata(IDENTITY_KEY, identity).unwrap();
        let message = open_store(parent.path()).err().unwrap().to_string();
        assert!(message.contains("format version 77"), "{message}");
    }

    #[test]
    fn loss_of_acknowledged_requests_stops_the_start() {
        let parent = tempfile::tempdir().unwrap();
        let store = open_store(parent.path()).unwrap();
        for index in 1..=3 {
            let key = RequestKey { member: MemberIndex(0), id: RequestId([0xf0 + index; 16]) };
            let request = Request { key, expiry_ms: 0, operations: vec![Operation::OpenAccount] };
            let signed = SignedRequest { request, signature: Default::default() };
            store.write_request(&signed, &[]).unwrap();
        }
        drop(store);
        assert_eq!(open_store(parent.path()).unwrap().read_pending_requests().unwrap().len(), 3);

        let journal_path = parent.path().join("data/0.jnl");
        let journal = std::fs::read(&journal_path).unwrap();
        let offset = journal.windows(16).position(|bytes| bytes == [0xf2; 16]).unwrap();
        let file = File::options().write(true).open(journal_path).unwrap();
        file.write_all_at(&[0; 256], offset as u64).unwrap();
        let error = open_store(parent.path()).err().unwrap();
        let GatewayError::DamagedStore { path, lost_count: 2 } = error else { panic!("{error}") };
        std::fs::remove_file(path).unwrap();
        assert_eq!(open_store(parent.path()).unwrap().read_pending_requests().unwrap().len(), 1);
    }
}
