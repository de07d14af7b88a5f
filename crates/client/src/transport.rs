//! HTTP calls to one validator. Nothing that they return is verified.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use reqwest::{RequestBuilder, Url, redirect};
use serde::de::DeserializeOwned;
use silverbrook_api::{BORSH_CONTENT_TYPE, Problem};
use tokio::time::Instant;

use crate::{CallError, ClientError, ProofError};

/// Bound on a receipt, an account proof or a problem. A receipt of 1,024 outcomes has under 7 kB.
pub(crate) const MAX_SMALL_BODY_BYTES: usize = 64 << 10;
const MAX_JSON_BYTES: usize = 16 << 20;
const MAX_DETAIL_CHARACTERS: usize = 400;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Pings detect a connection whose peer lost power, so that later calls open a new one.
const PING_INTERVAL: Duration = Duration::from_secs(3);
const PING_TIMEOUT: Duration = Duration::from_secs(10);

/// One validator's API. All calls share one HTTP/2 connection. Cheap to clone.
///
/// A call has no timeout of its own.
#[derive(Clone, Debug)]
pub struct Endpoint {
    http: reqwest::Client,
    base_url: String,
    last_received_at: Arc<Mutex<Instant>>,
}

impl Endpoint {
    /// An `http` URL must be the validator itself, or a proxy that accepts cleartext HTTP/2. An
    /// `https` URL is checked against the system's root certificates, and may serve HTTP/1.1.
    pub fn new(url: &str) -> Result<Self, ClientError> {
        Ok(Self::create_all(&[url.to_owned()])?.remove(0))
    }

    /// Endpoints of one scheme share an HTTP client, so the root certificates are loaded once.
    pub(crate) fn create_all(urls: &[String]) -> Result<Vec<Self>, ClientError> {
        let mut clients = [None, None];
        let create_endpoint = |url: &String| {
            let parsed = parse_api_url(url)?;
            let is_tls = parsed.scheme() == "https";
            let http = match &mut clients[usize::from(is_tls)] {
                Some(http) => http,
                empty => empty.insert(build_http_client(is_tls)?),
            };
            Ok(Self {
                http: http.clone(),
                base_url: parsed.as_str().trim_end_matches('/').to_owned(),
                last_received_at: Arc::new(Mutex::new(Instant::now())),
            })
        };
        urls.iter().map(create_endpoint).collect()
    }

    /// `path` may include a query.
    pub async fn get_bytes(&self, path: &str, max_bytes: usize) -> Result<Vec<u8>, CallError> {
        self.send_call(self.http.get(format!("{}{path}", self.base_url)), max_bytes).await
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
        let call = self.http.post(format!("{}{path}", self.base_url));
        let call = call.header(CONTENT_TYPE, BORSH_CONTENT_TYPE).body(body);
        Ok(decode_borsh(&self.send_call(call, MAX_SMALL_BODY_BYTES).await?)?)
    }

    /// When the last part of any response arrived, or else when the endpoint was created.
    pub(crate) fn get_last_received_at(&self) -> Instant {
        *self.last_received_at.lock()
    }

    async fn send_call(
        &self,
        call: RequestBuilder,
        max_bytes: usize,
    ) -> Result<Vec<u8>, CallError> {
        let mut response = call.send().await.map_err(|error| self.convert_error(&error))?;
        *self.last_received_at.lock() = Instant::now();
        let status = response.status();
        let max_bytes = if status.is_success() { max_bytes } else { MAX_SMALL_BODY_BYTES };
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(|e| self.convert_error(&e))? {
            *self.last_received_at.lock() = Instant::now();
            if body.len() + chunk.len() > max_bytes {
                return Err(ProofError::TooLarge(max_bytes).into());
            }
            body.extend_from_slice(&chunk);
        }
        if status.is_success() {
            return Ok(body);
        }
        let problem: Problem = serde_json::from_slice(&body).map_err(|_| {
            CallError::Transport(format!("{} returned HTTP status {status}", self.base_url))
        })?;
        // The text reaches terminals and logs.
        let detail = problem.detail.chars().filter(|character| !character.is_control());
        Err(Problem { detail: detail.take(MAX_DETAIL_CHARACTERS).collect(), ..problem }.into())
    }

    fn convert_error(&self, error: &reqwest::Error) -> CallError {
        CallError::Transport(format!("cannot reach {}: {}", self.base_url, find_root_cause(error)))
    }
}

pub fn parse_api_url(url: &str) -> Result<Url, ClientError> {
    let parsed = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    parsed.ok_or_else(|| ClientError::Url(url.to_owned()))
}

fn build_http_client(is_tls: bool) -> Result<reqwest::Client, ClientError> {
    let builder = reqwest::Client::builder()
        .http2_keep_alive_interval(PING_INTERVAL)
        .http2_keep_alive_timeout(PING_TIMEOUT)
        .connect_timeout(CONNECT_TIMEOUT)
        // A faulty validator must not be able to direct the client at another host.
        .redirect(redirect::Policy::none())
        .no_proxy();
    let builder = if is_tls { builder } else { builder.http2_prior_knowledge().tls_certs_only([]) };
    builder.build().map_err(|error| ClientError::Tls(find_root_cause(&error)))
}

fn find_root_cause(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    causes.last().unwrap_or(error).to_string()
}

pub(crate) fn decode_borsh<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, ProofError> {
    borsh::from_slice(bytes).map_err(|error| ProofError::Malformed(error.to_string()))
}
