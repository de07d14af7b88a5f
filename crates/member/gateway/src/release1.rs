//! The database in which release 1 kept idempotency keys. Those keys are not on the ledger, so it
//! remains their only record. Nothing is added to it but the results of its unresolved requests.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use futures_util::future::try_join_all;
use itertools::Itertools;
use silverbrook_client::{Client, ClientError};
use silverbrook_submitter::{
    CallRecord, IdempotencyKey, MAX_CACHED_FILES, Release1Database, Resolution, convert_to_release1,
};
use silverbrook_types::{
    Call, ContentDigest, Digest, Height, Outcome, RequestId, SignedRequest, encode,
};
use tokio::sync::SetOnce;
use uuid::Uuid;

use crate::GatewayError;

const DATABASE_DIRECTORY: &str = "database";
/// Holds the number of requests that were stored. fjall drops a damaged journal's tail silently.
const WATERMARK_FILE: &str = "requests.watermark";
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(20);

type Result<T> = std::result::Result<T, GatewayError>;

pub struct Release1Store {
    database: Database,
    /// Key text to [`Location`].
    opaque_locations: Keyspace,
    /// UUIDv7 to [`Location`].
    timestamped_locations: Keyspace,
    /// Request id to `SignedRequest`.
    requests: Keyspace,
    /// Request id to [`StoredResolution`].
    resolutions: Keyspace,
    /// The ids of requests without a resolution.
    pending: Keyspace,
    metadata: Keyspace,
    request_count: u64,
    verified_height: Height,
    /// Each is set once its request's resolution is stored, or is known to be pruned.
    completions: HashMap<RequestId, SetOnce<()>>,
}

/// Where the operations of one idempotency key are.
#[derive(BorshDeserialize)]
pub struct Location {
    operations_digest: [u8; 16],
    pub request_id: RequestId,
    range: Range<u32>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum StoredResolution {
    Saved { height: Height, timestamp_ms: u64, first_index: u32, outcomes: Vec<Outcome> },
    Expired,
}

impl Release1Store {
    /// `None` if release 1 never used `directory`.
    pub fn open(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(DATABASE_DIRECTORY);
        if !path.exists() {
            return check_watermark(directory, 0).map(|()| None);
        }
        let database = Database::builder(path)
            .max_cached_files(Some(MAX_CACHED_FILES))
            .open()
            .map_err(|error| match error {
                fjall::Error::Locked => GatewayError::LockedStore(directory.to_owned()),
                error => error.into(),
            })?;
        let open = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let (metadata, pending) = (open("metadata")?, open("pending")?);
        let request_count = read_value(&metadata, b"request count")?.unwrap_or(0);
        check_watermark(directory, request_count)?;
        let completions =
            pending.iter().map(|entry| Ok((decode_value(&entry.key()?)?, SetOnce::new())));
        Ok(Some(Self {
            completions: completions.collect::<Result<_>>()?,
            opaque_locations: open("opaque_locations")?,
            timestamped_locations: open("timestamped_locations")?,
            requests: open("requests")?,
            resolutions: open("resolutions")?,
            request_count,
            verified_height: read_value(&metadata, b"verified height")?.unwrap_or_default(),
            pending,
            metadata,
            database,
        }))
    }

    /// A UUIDv7 key below this time may have been used although it is not stored.
    pub fn read_horizon_ms(&self) -> Result<u64> {
        Ok(read_value(&self.metadata, b"horizon")?.unwrap_or(0))
    }

    /// Release 1 stored any key but a UUIDv7 as it was sent, so this tries the usual spellings.
    pub fn find_location(&self, key: &IdempotencyKey) -> Result<Option<Location>> {
        let canonical = key.get_canonical_text();
        let mut spellings = vec![key.as_str().to_owned(), canonical.to_owned()];
        if let Ok(uuid) = Uuid::try_parse(canonical) {
            if let Some(location) = read_value(&self.timestamped_locations, uuid.as_bytes())? {
                return Ok(Some(location));
            }
            for text in [key.as_str().to_owned(), canonical.to_owned(), uuid.to_string()] {
                spellings.extend([text.to_lowercase(), text.to_uppercase()]);
            }
        }
        // For visible ASCII, `Debug` quotes and escapes as RFC 8941 does.
        let texts = spellings
            .into_iter()
            .flat_map(|text| [format!("{text:?}"), format!("\"{text}\""), text])
            .unique();
        let mut locations = texts.map(|text| read_value(&self.opaque_locations, text.as_bytes()));
        locations.find_map(Result::transpose).transpose()
    }

    pub fn read_request(&self, id: RequestId) -> Result<SignedRequest> {
        read_value(&self.requests, &id.0)?.ok_or_else(|| {
            GatewayError::Io(format!("cannot read request {id}"), ErrorKind::NotFound.into())
        })
    }

    /// `None` if the request is still unresolved after `timeout`.
    pub async fn wait_for_resolution(
        &self,
        location: &Location,
        timeout: Duration,
    ) -> Result<Option<Resolution>> {
        let Location { request_id, ref range, .. } = *location;
        if let Some(completion) = self.completions.get(&request_id)
            && tokio::time::timeout(timeout, completion.wait()).await.is_err()
        {
            return Ok(None);
        }
        Ok(Some(match read_value(&self.resolutions, &request_id.0)? {
            Some(StoredResolution::Saved { height, timestamp_ms, first_index, outcomes }) => {
                Resolution::Saved(Arc::new(CallRecord {
                    height,
                    timestamp_ms,
                    request_id,
                    first_index: first_index + range.start,
                    content_digest: ContentDigest(location.operations_digest),
                    outcomes: outcomes
                        .into_iter()
                        .skip(range.start as usize)
                        .take(range.len())
                        .collect(),
                    annotation: None,
                }))
            }
            Some(StoredResolution::Expired) => Resolution::Expired,
            None => Resolution::Pruned,
        }))
    }

    /// Sends the requests that were in flight again, and stores their results.
    pub async fn resolve_requests(&self, client: &Client) -> Result<()> {
        let resolve = async |(&id, completion): (&RequestId, &SetOnce<()>)| {
            if let Some(resolution) = resolve_request(client, self.read_request(id)?).await {
                let mut batch = self.database.batch();
                batch.insert(&self.resolutions, id.0, encode(&resolution));
                batch.remove(&self.pending, id.0);
                batch.commit()?;
            }
            _ = completion.set(());
            Ok(())
        };
        try_join_all(self.completions.iter().map(resolve)).await.map(drop)
    }
}

impl Release1Database for Release1Store {
    /// A request was stored atomically with its keys.
    fn has_request(&self, id: RequestId) -> bool {
        self.requests.contains_key(id.0).unwrap_or(false)
    }

    fn get_request_count(&self) -> u64 {
        self.request_count
    }

    fn get_verified_height(&self) -> Height {
        self.verified_height
    }
}

impl Location {
    pub fn has_call(&self, call: &Call) -> bool {
        convert_to_release1(call).is_some_and(|operations| {
            Digest::compute("gateway operations", &operations)
                .0
                .starts_with(&self.operations_digest)
        })
    }
}

/// `None` if the validators have pruned the heights that may hold the request.
async fn resolve_request(client: &Client, request: SignedRequest) -> Option<StoredResolution> {
    let request = Arc::new(request);
    loop {
        match client.resolve_request(request.clone(), RESOLUTION_TIMEOUT).await {
            Ok(Some(receipt)) => {
                return Some(StoredResolution::Saved {
                    height: receipt.header().height,
                    timestamp_ms: receipt.header().timestamp_ms,
                    first_index: receipt.first_index(),
                    outcomes: receipt.outcomes().to_vec(),
                });
            }
            Ok(None) => return Some(StoredResolution::Expired),
            Err(ClientError::Pruned(_)) => return None,
            Err(error) => {
                tracing::warn!(id = %request.request.key.id, %error, "a request is still unresolved");
            }
        }
    }
}

/// Fails if the database in `directory` once held more than `stored_count` requests.
fn check_watermark(directory: &Path, stored_count: u64) -> Result<()> {
    let path = directory.join(WATERMARK_FILE);
    let bytes = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        read => read
            .map_err(|error| GatewayError::Io(format!("cannot read {}", path.display()), error))?,
    };
    match bytes.first_chunk().copied().map_or(0, u64::from_le_bytes).saturating_sub(stored_count) {
        0 => Ok(()),
        lost_count => Err(GatewayError::DamagedStore { path, lost_count }),
    }
}

fn read_value<T: BorshDeserialize>(keyspace: &Keyspace, key: &[u8]) -> Result<Option<T>> {
    keyspace.get(key)?.map(|bytes| decode_value(&bytes)).transpose()
}

fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes).map_err(|e| GatewayError::Io("cannot decode gateway data".into(), e))
}
