//! The database in which release 1 kept idempotency keys. Those keys are not on the ledger, so it
//! remains their only record. Nothing is added to it but the results of its unresolved requests.

use std::collections::{HashMap, HashSet};
use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use futures_util::future::try_join_all;
use itertools::Itertools;
use silverbrook_atomic_file::replace_file;
use silverbrook_client::{Client, ClientError, UnpaidProof, find_fork_height};
use silverbrook_submitter::{
    CallRecord, IdempotencyKey, MAX_CACHED_FILES, Release1Database, Resolution, convert_to_release1,
};
use silverbrook_types::{
    AccountId, Call, ContentDigest, Digest, Height, Outcome, RequestId, SignedRequest, encode,
};
use tokio::sync::SetOnce;
use uuid::Uuid;

use super::release1_journals::SealedJournals;
use crate::GatewayError;
use crate::reads::MIN_READ_TIMEOUT;

const DATABASE_DIRECTORY: &str = "database";
/// Holds the number of requests that were stored. fjall drops a damaged journal's tail silently.
const WATERMARK_FILE: &str = "requests.watermark";
/// Exists once an older journal was found damaged.
const DAMAGE_FILE: &str = "database.damaged";
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(20);
/// Covers the difference between this host's clock and a batch's timestamp.
const EXPIRY_MARGIN_MS: u64 = 10_000;
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(250);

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
    /// If so, it may lack whole requests, or the keys of recent ones.
    is_damaged: bool,
    /// The stored requests that may have executed, and lack the key of an operation.
    incomplete_ids: HashSet<RequestId>,
    /// By the other requests.
    opened_accounts: Vec<AccountId>,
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
        let describe_error =
            |error| GatewayError::Io(format!("cannot use {}", directory.display()), error);
        let journals = SealedJournals::open(&path).map_err(describe_error)?;
        let database = Database::builder(path)
            .max_cached_files(Some(MAX_CACHED_FILES))
            .open()
            .map_err(|error| match error {
                fjall::Error::Locked => GatewayError::LockedStore(directory.to_owned()),
                error => error.into(),
            })?;
        let damage_path = directory.join(DAMAGE_FILE);
        if journals.is_truncated() {
            tracing::warn!(
                "release 1's database has lost keys, so a call that it may have paid gets 410"
            );
            replace_file(&damage_path, &[]).map_err(describe_error)?;
        }
        let open = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let (metadata, pending) = (open("metadata")?, open("pending")?);
        let request_count = read_value(&metadata, b"request count")?.unwrap_or(0);
        check_watermark(directory, request_count)?;
        let completions =
            pending.iter().map(|entry| Ok((decode_value(&entry.key()?)?, SetOnce::new())));
        let mut store = Self {
            incomplete_ids: HashSet::new(),
            opened_accounts: Vec::new(),
            completions: completions.collect::<Result<_>>()?,
            opaque_locations: open("opaque_locations")?,
            timestamped_locations: open("timestamped_locations")?,
            requests: open("requests")?,
            resolutions: open("resolutions")?,
            is_damaged: damage_path.exists(),
            request_count,
            verified_height: read_value(&metadata, b"verified height")?.unwrap_or_default(),
            pending,
            metadata,
            database,
        };
        store.check_requests()?;
        Ok(Some(store))
    }

    /// Each keyspace is flushed on its own, so a lost journal can take a request's keys and leave the request.
    fn check_requests(&mut self) -> Result<()> {
        let mut keyed_counts = HashMap::<RequestId, usize>::new();
        for entry in self.opaque_locations.iter().chain(self.timestamped_locations.iter()) {
            let Location { request_id, range, .. } = decode_value(&entry.value()?)?;
            *keyed_counts.entry(request_id).or_default() += range.len();
        }
        // Release 1 itself deleted the keys and requests below its horizon.
        let (horizon_ms, mut stored_count) = (self.read_horizon_ms()?, 0);
        for entry in self.requests.iter() {
            let SignedRequest { request, .. } = decode_value(&entry.value()?)?;
            let id = request.key.id;
            let is_complete = keyed_counts.get(&id) == Some(&request.operations.len());
            match read_value(&self.resolutions, &id.0)? {
                // A retry has moved its keys to another request.
                Some(StoredResolution::Expired) => {}
                _ if !is_complete => {
                    self.incomplete_ids.insert(id);
                    self.is_damaged |= horizon_ms == 0;
                }
                Some(StoredResolution::Saved { outcomes, .. }) => {
                    self.opened_accounts.extend(outcomes.into_iter().filter_map(|outcome| {
                        if let Outcome::Opened(account) = outcome { Some(account) } else { None }
                    }));
                }
                None => {}
            }
            stored_count += 1;
        }
        self.is_damaged |= horizon_ms == 0 && stored_count < self.request_count;
        Ok(())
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
        client: &Client,
        location: &Location,
        timeout: Duration,
    ) -> Result<Option<Resolution>> {
        let Location { request_id, ref range, .. } = *location;
        if let Some(completion) = self.completions.get(&request_id)
            && tokio::time::timeout(timeout, completion.wait()).await.is_err()
        {
            return Ok(None);
        }
        let mut stored = read_value(&self.resolutions, &request_id.0)?;
        // A restart may have discarded the result, or certified it again. Only the ledger shows which.
        if let Some(StoredResolution::Saved { height, .. }) = stored
            && find_fork_height(client.epochs(), None)
                .is_some_and(|fork_height| height > fork_height)
        {
            let lookup = Box::pin(resolve_request(client, self.read_request(request_id)?));
            match tokio::time::timeout(timeout.max(MIN_READ_TIMEOUT), lookup).await {
                Ok(resolution) => stored = resolution,
                Err(_) => return Ok(None),
            }
        }
        Ok(Some(match stored {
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
            // This process never signs the request of release 1 again, and a quorum has stated its absence.
            Some(StoredResolution::Expired) => Resolution::Expired(UnpaidProof::from_unsent_call()),
            None => Resolution::Pruned,
        }))
    }

    /// Stores the results of the requests that were in flight, once they have expired.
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
    fn has_request(&self, id: RequestId) -> bool {
        !self.incomplete_ids.contains(&id) && self.requests.contains_key(id.0).unwrap_or(false)
    }

    fn get_opened_accounts(&self) -> &[AccountId] {
        &self.opened_accounts
    }

    fn get_request_count(&self) -> u64 {
        if self.is_damaged {
            0
        } else {
            self.request_count.saturating_sub(self.incomplete_ids.len() as u64)
        }
    }

    fn get_verified_height(&self) -> Height {
        if self.is_damaged { Height(0) } else { self.verified_height }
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
    // The look-up sends the request. It has no key, so before its expiry it would execute even if
    // another gateway has since paid a retry of one of its calls.
    while client.get_timestamp_ms() <= request.request.expiry_ms.saturating_add(EXPIRY_MARGIN_MS) {
        tokio::time::sleep(EXPIRY_POLL_INTERVAL).await;
    }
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

#[cfg(test)]
mod tests {
    use silverbrook_mock_ledger::{Behaviour, create_transfer, start_ledger};

    use super::*;

    /// Stores a request in a table, its key only in the older of two journals, and its count in the newer.
    fn create_database(directory: &Path, request: &SignedRequest) {
        let id = request.request.key.id;
        let database = Database::builder(directory.join(DATABASE_DIRECTORY)).open().unwrap();
        let open = |name| database.keyspace(name, KeyspaceCreateOptions::default).unwrap();
        let requests = open("requests");
        requests.insert(id.0, encode(request)).unwrap();
        open("opaque_locations").insert("trade", encode(&([0_u8; 16], id, 0_u32..1))).unwrap();
        let filler = open("filler");
        (0..16_000_u32).for_each(|index| filler.insert(index.to_be_bytes(), [1; 4_000]).unwrap());
        filler.rotate_memtable_and_wait().unwrap();
        requests.rotate_memtable_and_wait().unwrap();
        open("metadata").insert("request count", encode(&1_u64)).unwrap();
        std::fs::write(directory.join(WATERMARK_FILE), encode(&1_u64)).unwrap();
        assert_eq!(database.journal_count(), 2);
    }

    #[tokio::test]
    async fn database_does_not_vouch_for_a_request_whose_key_was_in_a_damaged_or_deleted_journal() {
        let (.., signer) = start_ledger([Behaviour::Honest; 4]).await;
        let request =
            signer.sign_request(vec![create_transfer(5, false)], Duration::from_secs(3)).unwrap();
        for (is_damaged, is_deleted) in [(false, false), (true, false), (true, true)] {
            let (directory, id) = (tempfile::tempdir().unwrap(), request.request.key.id);
            create_database(directory.path(), &request);
            let path = directory.path().join("database/0.jnl");
            if is_deleted {
                std::fs::remove_file(path).unwrap();
            } else if is_damaged {
                let mut journal = std::fs::File::options().write(true).open(path).unwrap();
                std::io::Write::write_all(&mut journal, &[0; 64]).unwrap();
            }
            for _ in 0..2 {
                let store = Release1Store::open(directory.path()).unwrap().unwrap();
                let location = store.find_location(&"trade".parse().unwrap()).unwrap();
                assert_eq!(location.is_none(), is_damaged);
                assert_eq!(store.has_request(id), !is_damaged);
                // Another count makes the key cache index the ledger's keyless transfers again.
                assert_eq!(store.get_request_count() != 1, is_damaged);
            }
        }
    }

    #[tokio::test]
    async fn unsent_request_does_not_execute_after_the_upgrade() {
        let (ledger, client, signer) = start_ledger([Behaviour::Honest; 4]).await;
        let request = signer.sign_request(vec![create_transfer(5, false)], Duration::from_secs(3));
        let resolution = resolve_request(&client, request.unwrap()).await;
        assert!(matches!(resolution, Some(StoredResolution::Expired)));
        assert!(ledger.records.lock().executed.is_empty());
    }
}
