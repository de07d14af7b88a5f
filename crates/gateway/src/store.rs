//! The durable record of idempotency keys, signed requests and their results.

use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use silverbrook_types::limits::FORMAT_VERSION;
use silverbrook_types::{
    Digest, GenesisRoot, Height, MemberIndex, Outcome, RequestId, SignedRequest, encode,
};

use crate::GatewayError;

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
        let database = Database::builder(directory).open()?;
        let open = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let store = Self {
            locations: open("locations")?,
            requests: open("requests")?,
            resolutions: open("resolutions")?,
            pending: open("pending")?,
            metadata: open("metadata")?,
            database,
        };
        let identity = encode(&(FORMAT_VERSION, genesis_root, member));
        match store.metadata.get(IDENTITY_KEY)? {
            Some(stored) if *stored == *identity => {}
            Some(_) => return Err(GatewayError::ForeignStore),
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

fn read_value<T: BorshDeserialize>(keyspace: &Keyspace, key: &[u8]) -> Result<Option<T>> {
    let value = keyspace.get(key)?.map(|bytes| borsh::from_slice(&bytes)).transpose();
    value.map_err(|error| GatewayError::Io("cannot decode gateway data".into(), error))
}
