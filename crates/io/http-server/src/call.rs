//! One call: its admission, its request body, its handler and the accounting of its response.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{DefaultBodyLimit, Request};
use axum::http::header::CONTENT_LENGTH;
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, Version};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use silverbrook_api::{ErrorCode, Problem};
use tokio::time::{sleep, timeout};
use tower_service::Service;

use crate::permits::CallPermit;
use crate::server::Context;
use crate::usage::{Charge, ConnectionUsage, OpenCall};
use crate::{CallClass, CallerId, CredentialCheck, Peer, get_address_prefix};

const RETRY_AFTER_MS: u64 = 250;
/// The future and header map of a request or response.
const MESSAGE_OVERHEAD_BYTES: usize = 2 << 10;
pub(crate) const BYTES_PER_PERMIT: usize = 2 << 10;
/// A shorter response to a read is never replaced by a refusal.
const MIN_REFUSABLE_BYTES: u64 = 8 << 10;
/// All connections of HTTP/1.1 together discard this much of refused bodies in each `DISCARD_INTERVAL`.
const DISCARD_BYTES: usize = 128 << 10;
const DISCARD_INTERVAL: Duration = Duration::from_millis(2);

/// Bytes that stay charged until hyper has written or dropped them.
struct ChargedBytes {
    bytes: Bytes,
    _charge: Charge,
}

pub(crate) fn create_overload_problem(detail: String) -> Problem {
    Problem::new(ErrorCode::Overloaded, detail).with_retry_after(RETRY_AFTER_MS)
}

impl Context {
    /// `admission` is the result of the application's and the connection's checks.
    pub(crate) fn start_call(
        self: Arc<Self>,
        usage: &Arc<ConnectionUsage>,
        peer: Peer,
        admission: Result<CallClass, Problem>,
        mut head: Parts,
        body: Incoming,
    ) -> impl Future<Output = Response> + use<> {
        let (call, head_bytes) = (usage.start_call(), count_head_bytes(&head));
        let charge = call.charge_request(MESSAGE_OVERHEAD_BYTES + head_bytes);
        async move {
            // A refused call's body is read too. Otherwise its HTTP/1.1 connection would be reset,
            // which can discard the refusal, and h2 would retain its stream.
            let is_read = head.method.is_safe();
            // A body that exceeds its caller's share is refused before it takes any memory.
            let declared_bytes = body.size_hint().exact().map(|length| length as usize);
            let declared_bytes =
                declared_bytes.filter(|&it| !is_read && it <= self.registry.limits.max_body_bytes);
            let admission = admission.and_then(|class| {
                Ok((class, self.acquire_body_permit(class, &head, declared_bytes.unwrap_or(0))?))
            });
            let is_retained = admission.is_ok() && !is_read;
            let body = self.read_body(body, charge, is_retained, head.version).await;
            let credential_check = head.extensions.remove::<CredentialCheck>();
            let start_handler = || {
                let ((class, body_permit), body) = (admission?, body?);
                if is_read {
                    self.check_unsent_bytes(&call.0)?;
                }
                let permit = (
                    self.acquire_permit(class, peer, &head, head_bytes)?,
                    match declared_bytes {
                        Some(_) => body_permit,
                        None => self.acquire_body_permit(class, &head, body.capacity())?,
                    },
                );
                let mut request = Request::from_parts(head, Body::from(body));
                DefaultBodyLimit::disable().apply(&mut request);
                // A router is always ready, so it needs no `poll_ready`.
                Ok((permit, Box::pin(self.router.clone().call(request))))
            };
            let result = match start_handler() {
                Ok((_permit, handler)) => Ok(handler.await.into_response()),
                Err(problem) => Err::<_, Problem>(problem),
            };
            // `overloaded` says that a call changed nothing, so only a read's response is replaced.
            // `max_buffered_bytes` bounds the others, by closing the connection.
            let result = result.and_then(|response| {
                credential_check.map_or(Ok(()), |CredentialCheck(check)| check())?;
                if is_read && response.body().size_hint().lower() >= MIN_REFUSABLE_BYTES {
                    self.check_unsent_bytes(&call.0)?;
                }
                Ok(response)
            });
            let response = result.into_response();
            self.application.record_response(response.status());
            charge_response(response, call)
        }
    }

    /// Returns no bytes unless `is_retained`.
    async fn read_body(
        &self,
        mut body: Incoming,
        mut charge: Charge,
        is_retained: bool,
        version: Version,
    ) -> Result<Vec<u8>, Problem> {
        let limits = &self.registry.limits;
        let read_frames = async {
            let (mut bytes, mut length) = (Vec::new(), 0);
            while let Some(frame) = body.frame().await {
                let frame = frame.map_err(|error| {
                    Problem::new(ErrorCode::Malformed, format!("cannot read the body: {error}"))
                })?;
                let data = frame.into_data().unwrap_or_default();
                length += data.len();
                if length > limits.max_body_bytes {
                    let limit = limits.max_body_bytes;
                    let detail = format!("the body exceeds {limit} bytes; split the request");
                    return Err(Problem::new(ErrorCode::BodyTooLarge, detail));
                }
                if is_retained {
                    let old_capacity = bytes.capacity();
                    bytes.extend_from_slice(&data);
                    charge.add_bytes(bytes.capacity() - old_capacity);
                } else if version < Version::HTTP_2 {
                    // Otherwise a caller that repeats large calls at once takes the processor. In HTTP/2, the
                    // pause would also stop the other calls of a load balancer's connection.
                    for _ in (length - data.len()) / DISCARD_BYTES..length / DISCARD_BYTES {
                        let _turn = self.discard_lock.lock().await;
                        sleep(DISCARD_INTERVAL).await;
                    }
                }
            }
            bytes.shrink_to_fit();
            Ok(bytes)
        };
        timeout(limits.body_timeout, read_frames).await.map_err(|_| {
            let detail = format!("the body did not arrive within {:?}", limits.body_timeout);
            Problem::new(ErrorCode::BodyTimeout, detail)
        })?
    }

    fn acquire_permit(
        &self,
        class: CallClass,
        peer: Peer,
        head: &Parts,
        head_bytes: usize,
    ) -> Result<Option<CallPermit>, Problem> {
        let address = Some(CallerId::Address(get_address_prefix(peer.address)));
        let (permits, caller) = match class {
            CallClass::Monitoring => return Ok(None),
            CallClass::Anonymous => (&self.anonymous_permits, address),
            CallClass::Reserved => (&self.reserved_permits, address),
            CallClass::Authenticated => {
                (&self.authenticated_permits, head.extensions.get().copied())
            }
        };
        permits.try_acquire(caller, 1 + head_bytes / BYTES_PER_PERMIT).map(Some)
    }

    /// A handler may keep its body, or what it decodes from it, while it waits. The few anonymous calls
    /// are bounded by `max_body_bytes`.
    fn acquire_body_permit(
        &self,
        class: CallClass,
        head: &Parts,
        body_bytes: usize,
    ) -> Result<Option<CallPermit>, Problem> {
        let (caller, count) = (head.extensions.get().copied(), body_bytes / BYTES_PER_PERMIT);
        let is_counted = class == CallClass::Authenticated && count > 0;
        is_counted.then(|| self.body_permits.try_acquire(caller, count)).transpose()
    }

    fn check_unsent_bytes(&self, usage: &ConnectionUsage) -> Result<(), Problem> {
        let limit = self.registry.limits.max_unsent_bytes;
        if usage.get_unsent_bytes() > limit {
            let detail = format!("this connection has over {limit} bytes of unread responses");
            return Err(create_overload_problem(detail));
        }
        Ok(())
    }
}

fn count_head_bytes(head: &Parts) -> usize {
    let count_field_bytes = |(name, value): (&HeaderName, &HeaderValue)| {
        size_of::<(HeaderName, HeaderValue)>() + name.as_str().len() + value.len()
    };
    let target = [
        Some(head.method.as_str()),
        head.uri.authority().map(|authority| authority.as_str()),
        head.uri.path_and_query().map(|path| path.as_str()),
    ];
    let target_lengths = target.into_iter().flatten().map(str::len);
    head.headers.iter().map(count_field_bytes).chain(target_lengths).sum()
}

fn charge_response(response: Response, call: Arc<OpenCall>) -> Response {
    let attach_charge = move |bytes: Bytes| {
        let charge = call.charge_response(MESSAGE_OVERHEAD_BYTES + bytes.len());
        Bytes::from_owner(ChargedBytes { bytes, _charge: charge })
    };
    let (mut head, body) = response.into_parts();
    if let Some(length) = body.size_hint().exact() {
        let value = head.headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
        // A response without a body frame is charged through a header that HPACK never retains.
        if length == 0 {
            let digits = attach_charge(Bytes::copy_from_slice(value.as_bytes()));
            *value = HeaderValue::from_maybe_shared(digits).expect("the bytes are a header value");
            return Response::from_parts(head, body);
        }
    }
    let body = body.map_frame(move |frame| frame.map_data(&attach_charge));
    Response::from_parts(head, Body::new(body))
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
