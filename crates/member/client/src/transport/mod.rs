//! HTTP calls to one validator. Nothing that they return is verified.

mod activity;
mod credentials;
mod pool;
mod proxy;
mod uplink;
mod url;

use std::error::Error;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ::url::Url;
use borsh::BorshDeserialize;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper::http::request::Builder;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use silverbrook_access::{AccessKey, ExpectedServer};
use silverbrook_api::{BORSH_CONTENT_TYPE, Problem};
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{
    AddressRecord, Ed25519PublicKey, Epoch, EpochHistory, EpochState, Timeline, ValidatorIndex,
};
use tokio::time::Instant;

use self::credentials::Credentials;
use self::pool::ConnectionPool;
use self::uplink::RequestBody;
pub(crate) use self::uplink::{Uplink, UploadProgress};
use self::url::upgrade_url;
pub use self::url::{is_proxy_url, parse_api_url};
use crate::confirmation::AddressKind;
use crate::downloads::record_received;
use crate::{CallError, Client, ClientError, ProofError, get_unix_time_ms};

/// Bound on a receipt, an account proof or a problem. A receipt of 1,024 outcomes has under 7 kB.
pub(crate) const MAX_SMALL_BODY_BYTES: usize = 64 << 10;
const MAX_JSON_BYTES: usize = 16 << 20;
const MAX_DETAIL_CHARACTERS: usize = 400;

/// One validator's API. Cheap to clone.
///
/// A call has no timeout of its own, and follows no redirect.
#[derive(Clone)]
pub struct Endpoint(Arc<EndpointState>);

struct EndpointState {
    urls: Mutex<Urls>,
    /// Applies while the validator publishes no URL.
    configured_url: Option<Url>,
    /// `None` for an anonymous endpoint.
    identity: Option<(ValidatorIndex, Arc<Credentials>)>,
    /// Created on first use, and again when the identity key that it checks is replaced.
    pool: Mutex<Option<(ExpectedServer, Arc<ConnectionPool>)>>,
    last_received_at: Mutex<Instant>,
    reconnection_count: AtomicU64,
    uplink: Arc<Uplink>,
}

/// Each is `None` if the client has no such URL for the validator.
struct Urls {
    called: Option<Url>,
    confirmed: Option<Url>,
    unconfirmed: Option<Url>,
}

impl Client {
    /// Authenticates all later calls of this client and its clones with `key`: a member's transfer
    /// key, or the key of a reader. [`RequestSigner::new`](crate::RequestSigner::new) calls it.
    pub fn set_access_key(&self, key: AccessKey) {
        self.get_credentials().set_key(key);
    }

    pub(crate) fn replace_access_key(&self, old_key: Ed25519PublicKey, key: AccessKey) {
        if self.get_credentials().get_public_key() == Some(old_key) {
            self.set_access_key(key);
        }
    }

    /// Whether the access key was a member's transfer key, and no longer is.
    pub(crate) fn is_access_key_retired(&self) -> bool {
        let Some(key) = self.get_credentials().get_public_key() else { return false };
        let has_key = |state: Arc<EpochState>| {
            state.descriptor.find_member(|record| record.transfer_key == Some(key)).is_some()
        };
        let mut epochs = (0..).map_while(|epoch| self.epochs().get_epoch(Epoch(epoch)).ok());
        !has_key(self.epochs().get_latest()) && epochs.any(has_key)
    }

    fn get_credentials(&self) -> &Credentials {
        let identity = self.endpoints()[0].0.identity.as_ref();
        &identity.expect("the endpoints of a client share its credentials").1
    }
}

impl Endpoint {
    /// An anonymous endpoint, for the routes that need no credential. It knows no genesis, so it
    /// accepts the TLS certificate of any validator.
    pub fn new(url: &str) -> Result<Self, ClientError> {
        Ok(Self::from_parts(Some(parse_api_url(url)?), None))
    }

    /// One endpoint for each possible validator, which checks that validator's identity key. An empty URL
    /// gives an endpoint whose calls fail.
    pub(crate) fn create_all(
        urls: &[String],
        epochs: &EpochHistory,
    ) -> Result<Vec<Self>, ClientError> {
        let credentials = Arc::new(Credentials::new(epochs));
        let create_endpoint = |(url, index): (&str, u16)| {
            let url = (!url.is_empty()).then(|| parse_api_url(url).map(upgrade_url)).transpose()?;
            Ok(Self::from_parts(url, Some((ValidatorIndex(index), credentials.clone()))))
        };
        let urls = urls.iter().map(String::as_str).chain(std::iter::repeat(""));
        urls.zip(0..MAX_MEMBERS as u16).map(create_endpoint).collect()
    }

    fn from_parts(url: Option<Url>, identity: Option<(ValidatorIndex, Arc<Credentials>)>) -> Self {
        Self(Arc::new(EndpointState {
            urls: Mutex::new(Urls {
                called: url.clone(),
                confirmed: url.clone(),
                unconfirmed: None,
            }),
            configured_url: url,
            identity,
            pool: Mutex::default(),
            last_received_at: Mutex::new(Instant::now()),
            reconnection_count: AtomicU64::new(0),
            uplink: Arc::default(),
        }))
    }

    /// The URL that is called, without a trailing slash.
    pub fn url(&self) -> String {
        self.0.urls.lock().called.as_ref().map(format_base_url).unwrap_or_default()
    }

    pub(crate) fn get_url(&self, kind: AddressKind) -> Option<String> {
        let urls = self.0.urls.lock();
        match kind {
            AddressKind::Confirmed => urls.confirmed.as_ref().map(format_base_url),
            AddressKind::Unconfirmed => urls.unconfirmed.as_ref().map(format_base_url),
        }
    }

    /// The configured URL, if the confirmed one differs from it.
    pub(crate) fn get_replaced_url(&self) -> Option<String> {
        let url = format_base_url(self.0.configured_url.as_ref()?);
        (!is_same_address(self.0.urls.lock().confirmed.as_ref()?, &url)).then_some(url)
    }

    pub(crate) fn classify_url(&self, url: &str) -> AddressKind {
        let is_equal = |known: &Url| is_same_address(known, url);
        match self.0.urls.lock().confirmed.iter().chain(&self.0.configured_url).any(is_equal) {
            true => AddressKind::Confirmed,
            false => AddressKind::Unconfirmed,
        }
    }

    /// Whether every TLS connection of the endpoint `anonymous` has led to this endpoint's validator, by its key
    /// in the latest known epoch, or to a proxy that its URL allows.
    pub(crate) fn is_server_of(&self, anonymous: &Self) -> bool {
        let identity = self.0.identity.as_ref();
        let audience = identity.and_then(|(validator, it)| it.directory.get_audience(*validator));
        let (url, urls) = (anonymous.url(), self.0.urls.lock());
        let mut known =
            urls.confirmed.iter().chain(&urls.unconfirmed).chain(&self.0.configured_url);
        let is_proxy = known.any(|known| is_same_address(known, &url) && is_proxy_url(known));
        drop(urls);
        anonymous.get_pool(None).list_endorsers().into_iter().all(|endorser| match endorser {
            Some(key) => audience.is_some_and(|audience| audience.identity_key == key),
            None => is_proxy,
        })
    }

    pub(crate) fn is_anonymous(&self) -> bool {
        self.0.identity.is_none()
    }

    /// Takes the URLs of the validator's published records, and calls that of `called_kind`.
    pub(crate) fn set_urls(
        &self,
        confirmed: Option<&AddressRecord>,
        latest: Option<&AddressRecord>,
        called_kind: AddressKind,
    ) {
        let mut urls = self.0.urls.lock();
        let [confirmed, latest] = [confirmed, latest].map(|record| self.resolve_url(record?));
        let confirmed = confirmed.or(urls.confirmed.take());
        let unconfirmed = latest.filter(|url| Some(url) != confirmed.as_ref());
        let called = unconfirmed.clone().filter(|_| called_kind == AddressKind::Unconfirmed);
        *urls = Urls { called: called.or(confirmed.clone()), confirmed, unconfirmed };
    }

    /// Only TLS shows that the server at a published URL is the validator's own.
    fn resolve_url(&self, record: &AddressRecord) -> Option<Url> {
        let Some(url) = &record.api_url else { return self.0.configured_url.clone() };
        let mut url = parse_api_url(url)
            .inspect_err(|error| tracing::debug!(%error, "ignoring a published address"))
            .ok()?;
        let port = url.port_or_known_default();
        url.set_scheme("https").and_then(|()| url.set_port(port)).expect("the URL has a host");
        Some(url)
    }

    pub fn has_url(&self) -> bool {
        self.0.urls.lock().called.is_some()
    }

    /// `path` may include a query.
    pub async fn get_bytes(&self, path: &str, max_bytes: usize) -> Result<Vec<u8>, CallError> {
        self.send_call(
            Request::get(format!("{}{path}", self.url())),
            (Bytes::new(), None),
            max_bytes,
        )
        .await
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, CallError> {
        let body = self.get_bytes(path, MAX_JSON_BYTES).await?;
        Ok(serde_json::from_slice(&body).map_err(|e| ProofError::Malformed(e.to_string()))?)
    }

    pub async fn get_borsh<T: BorshDeserialize>(
        &self,
        path: &str,
        max_bytes: usize,
    ) -> Result<T, CallError> {
        Ok(decode_borsh(&self.get_bytes(path, max_bytes).await?)?)
    }

    pub async fn post_borsh<T: BorshDeserialize>(
        &self,
        path: &str,
        body: Bytes,
    ) -> Result<T, CallError> {
        Ok(decode_borsh(&self.post_bytes(path, body).await?)?)
    }

    pub async fn post_bytes(&self, path: &str, body: Bytes) -> Result<Vec<u8>, CallError> {
        self.send_call(self.create_post(path), (body, None), MAX_SMALL_BODY_BYTES).await
    }

    /// For a read whose query is too large for a URL.
    pub async fn post_read<T: BorshDeserialize>(
        &self,
        path: &str,
        body: Bytes,
        max_bytes: usize,
    ) -> Result<T, CallError> {
        Ok(decode_borsh(&self.send_call(self.create_post(path), (body, None), max_bytes).await?)?)
    }

    fn create_post(&self, path: &str) -> Builder {
        Request::post(format!("{}{path}", self.url())).header(CONTENT_TYPE, BORSH_CONTENT_TYPE)
    }

    /// `first_upload` is `None` if `body` has been sent before, to any validator.
    pub(crate) async fn post_attempt<T: BorshDeserialize>(
        &self,
        path: &str,
        body: Bytes,
        first_upload: Option<&UploadProgress>,
    ) -> Result<T, CallError> {
        let call = self.create_post(path);
        let call = match first_upload {
            Some(_) => call,
            None => call.header(silverbrook_api::RETRY_HEADER, "1"),
        };
        Ok(decode_borsh(&self.send_call(call, (body, first_upload), MAX_SMALL_BODY_BYTES).await?)?)
    }

    pub(crate) fn uplink(&self) -> &Uplink {
        &self.0.uplink
    }

    /// When the last part of any response arrived or a slow upload progressed, or else when the endpoint
    /// was created.
    pub(crate) fn get_last_received_at(&self) -> Instant {
        let received_at = *self.0.last_received_at.lock();
        self.0.uplink.get_progressed_at().map_or(received_at, |time| time.max(received_at))
    }

    /// Grows with each call that fails because a new connection has replaced its dead one.
    pub(crate) fn count_reconnections(&self) -> u64 {
        self.0.reconnection_count.load(Ordering::Relaxed)
    }

    async fn send_call(
        &self,
        mut call: Builder,
        (body, progress): (Bytes, Option<&UploadProgress>),
        max_bytes: usize,
    ) -> Result<Vec<u8>, CallError> {
        let (body, _upload_guard) = self.0.uplink.create_body(body, progress).await;
        let mut identity_key = None;
        if let Some((validator, credentials)) = &self.0.identity {
            let audience = credentials.directory.get_audience(*validator).ok_or_else(|| {
                CallError::Transport(format!("validator {validator} is not in the committee"))
            })?;
            identity_key = Some(audience.identity_key);
            if !self.has_url() {
                return Err(CallError::Transport(format!(
                    "no URL is given for validator {validator}"
                )));
            }
            if let Some(header) = credentials.get_header(audience, get_unix_time_ms()) {
                call = call.header(AUTHORIZATION, header);
            }
            let timeline = credentials.epochs.get_timeline();
            if timeline != Timeline::default() {
                call = call.header(silverbrook_api::TIMELINE_HEADER, timeline.to_string());
            }
        }
        let request = call.body(body).map_err(|error| self.convert_error(&error))?;
        let pool = self.get_pool(identity_key);
        tokio::select! {
            biased;
            result = self.exchange_messages(&pool, request, max_bytes) => result,
            () = pool.wait_for_replacement(|| self.url()) => {
                self.0.reconnection_count.fetch_add(1, Ordering::Relaxed);
                Err(CallError::Transport(format!("the connection to {} was dropped", self.url())))
            }
        }
    }

    async fn exchange_messages(
        &self,
        pool: &ConnectionPool,
        request: Request<RequestBody>,
        max_bytes: usize,
    ) -> Result<Vec<u8>, CallError> {
        let response = pool.send_request(request).await;
        let mut response = response.map_err(|error| self.convert_error(&error))?;
        *self.0.last_received_at.lock() = Instant::now();
        let status = response.status();
        let max_bytes = if status.is_success() { max_bytes } else { MAX_SMALL_BODY_BYTES };
        let mut body = Vec::new();
        while let Some(frame) = response.frame().await {
            let chunk = frame.map_err(|e| self.convert_error(&e))?.into_data().unwrap_or_default();
            *self.0.last_received_at.lock() = Instant::now();
            if body.len() + chunk.len() > max_bytes {
                return Err(ProofError::TooLarge(max_bytes).into());
            }
            if status.is_success() {
                record_received(chunk.len());
            }
            body.extend_from_slice(&chunk);
        }
        if status.is_success() {
            return Ok(body);
        }
        let problem: Problem = serde_json::from_slice(&body).map_err(|_| {
            CallError::Transport(format!("{} returned HTTP status {status}", self.url()))
        })?;
        // The text reaches terminals and logs.
        let detail = problem.detail.chars().filter(|character| !character.is_control());
        Err(Problem { detail: detail.take(MAX_DETAIL_CHARACTERS).collect(), ..problem }.into())
    }

    fn get_pool(&self, identity_key: Option<Ed25519PublicKey>) -> Arc<ConnectionPool> {
        let is_proxy = self.0.urls.lock().called.as_ref().is_some_and(is_proxy_url);
        let server = match identity_key {
            Some(key) if is_proxy => ExpectedServer::ValidatorOrProxy(key),
            Some(key) => ExpectedServer::Validator(key),
            None => ExpectedServer::Any,
        };
        let mut pool = self.0.pool.lock();
        pool.take_if(|(previous, _)| *previous != server);
        let (_, pool) = pool.get_or_insert_with(|| (server, Arc::new(ConnectionPool::new(server))));
        if let Some(replacement) = pool.get_replacement() {
            *pool = replacement;
        }
        pool.clone()
    }

    fn convert_error(&self, error: &dyn Error) -> CallError {
        let root_cause = std::iter::successors(Some(error), |&error| error.source()).last();
        CallError::Transport(format!(
            "cannot reach {}: {}",
            self.url(),
            root_cause.unwrap_or(error)
        ))
    }
}

impl fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Endpoint").field(&self.url()).finish()
    }
}

/// The scheme makes no difference, because a published URL is always called over TLS.
fn is_same_address(known: &Url, url: &str) -> bool {
    format_base_url(known).split(':').skip(1).eq(url.split(':').skip(1))
}

fn format_base_url(url: &Url) -> String {
    url[..::url::Position::AfterPath].trim_end_matches('/').to_owned()
}

pub(crate) fn decode_borsh<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, ProofError> {
    borsh::from_slice(bytes).map_err(|error| ProofError::Malformed(error.to_string()))
}
