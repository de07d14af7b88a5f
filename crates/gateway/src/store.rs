//! The durable record of idempotency keys, signed requests and their results.

use std::fs::{DirBuilder, File};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use silverbrook_types::{
    Digest, FormatVersion, GenesisRoot, Height, MemberIndex, Outcome, RequestId, SignedRequest,
    encode,
};

use crate::GatewayError;

/// The cache has up to four shards per core, and a shard under 1 MB cannot hold the filter blocks
/// that answer most look-ups of a new key. Memory is taken only as blocks are read.
const CACHE_BYTES: u64 = 512 << 20;
const IDENTITY_KEY: &str = "identity";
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
        let store = Self {
            locations: open("locations")?,
            requests: open("requests")?,
            resolutions: open("resolutions")?,
            pending: open("pending")?,
            metadata: open("metadata")?,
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

    /// Atomic, and durable on return.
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
        Ok(batch.commit()?)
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

fn read_value<T: BorshDeserialize>(keyspace: &Keyspace, key: &[u8]) -> Result<Option<T>> {
    let value = keyspace.get(key)?.map(|bytes| borsh::from_slice(&bytes)).transpose();
    value.map_err(|error| GatewayError::Io("cannot decode gateway data".into(), error))
}
