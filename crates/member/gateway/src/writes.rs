//! Routes that submit operations and return their results.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::rejection::JsonRejection;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::{Extension, Json};
use silverbrook_api::server::{Path, ProblemResponse, Query};
use silverbrook_api::{Cursor, ErrorCode, Problem, WaitQuery, convert_wait};
use silverbrook_client::{ProofFile, describe_clock_error};
use silverbrook_submitter::{IdempotencyKey, Resolution, Submission};
use silverbrook_types::{Call, Operation};
use utoipa::{IntoParams, ToSchema};

use crate::bodies::{SavedSubmission, TransferList};
use crate::call_log::CallEvent;
use crate::reads::{READ_TIMEOUT, describe_client_error};
use crate::state::{Gateway, KeyStatus};
use crate::tokens::Token;

const CLOCK_ERROR_RETRY_MS: u64 = 10_000;

#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Idempotency-Key"))]
struct KeyHeader(
    /// Chosen by the caller, once per submission, preferably as a UUIDv7. Retries repeat it.
    #[expect(dead_code, reason = "it only describes the parameter")]
    #[param(pattern = "^[!-~]{1,255}$")]
    String,
);

/// Without a schema, a generated client discards the body.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
struct ReceiptFile(#[expect(dead_code, reason = "it only describes the schema")] Vec<u8>);

/// The token and the idempotency key of a submission.
pub struct Caller {
    token: Arc<Token>,
    key: IdempotencyKey,
}

type Saved = Result<Json<SavedSubmission>, Problem>;

/// Submit transfers
///
/// Executes at most once per key, through any of the member's gateways.
/// After any 5xx response or a lost connection, repeat the call with
/// the same key and body.
#[utoipa::path(post, path = "/v1/transfers", params(KeyHeader, WaitQuery), request_body = TransferList,
    responses((status = OK, description = "Saved", body = SavedSubmission), ProblemResponse))]
pub async fn submit_transfers(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(query): Query<WaitQuery>,
    body: Result<Json<TransferList>, JsonRejection>,
) -> Saved {
    let Json(list) =
        body.map_err(|rejection| Problem::new(ErrorCode::Malformed, rejection.body_text()))?;
    caller.log_event(&gateway, CallEvent::Transfers { transfers: &list.transfers })?;
    caller.submit_call(&gateway, list.into(), query).await
}

/// Open an account
#[utoipa::path(post, path = "/v1/accounts", params(KeyHeader, WaitQuery),
    responses((status = OK, description = "Saved", body = SavedSubmission), ProblemResponse))]
pub async fn open_account(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(query): Query<WaitQuery>,
) -> Saved {
    caller.log_event(&gateway, CallEvent::OpenAccount)?;
    let call = Call { operations: vec![Operation::OpenAccount], ..Call::default() };
    caller.submit_call(&gateway, call, query).await
}

/// Look up the result of an idempotency key
#[utoipa::path(get, path = "/v1/submissions/{key}", params(("key" = String, Path), WaitQuery),
    responses((status = OK, description = "Saved", body = SavedSubmission), ProblemResponse))]
pub async fn get_submission(
    State(gateway): State<Gateway>,
    Path(key): Path<String>,
    Query(query): Query<WaitQuery>,
) -> Saved {
    let status = gateway.find_call(&parse_key(&key)?, convert_wait(query.wait_ms)).await?;
    describe_status(&gateway, status).map(Json)
}

/// Download a receipt that `silverbrook verify` checks offline
///
/// It shows only the operations of this key.
#[utoipa::path(get, path = "/v1/submissions/{key}/receipt", params(("key" = String, Path), WaitQuery),
    responses((status = OK, description = "The receipt file", body = inline(ReceiptFile), content_type = "application/octet-stream"), ProblemResponse))]
pub async fn get_receipt(
    State(gateway): State<Gateway>,
    Extension(token): Extension<Arc<Token>>,
    Path(key): Path<String>,
    Query(query): Query<WaitQuery>,
) -> Result<Vec<u8>, Problem> {
    let (key, client) = (parse_key(&key)?, &gateway.client);
    let saved =
        describe_status(&gateway, gateway.find_call(&key, convert_wait(query.wait_ms)).await?)?;
    let release1_call = gateway.find_release1_call(&key)?;
    let file = match release1_call.filter(|(_, location)| location.request_id == saved.request_id) {
        // The certificate of such a request commits only to the whole request.
        Some((store, _)) => {
            let request = store.read_request(saved.request_id)?.request;
            token.check_debits(&request.operations)?;
            let receipt = client.get_receipt(request, READ_TIMEOUT).await;
            ProofFile::from_receipt(client.epochs(), &receipt.map_err(describe_client_error)?)
        }
        None => {
            let index = saved.results.first().map_or(0, |result| result.index);
            let position = Cursor { height: saved.height, index };
            let call = client.get_call_receipt(gateway.member, position, READ_TIMEOUT).await;
            let call = call.map_err(describe_client_error)?;
            token.check_debits(&call.receipt().leaf.call.operations)?;
            ProofFile::from_call(client.epochs(), &call)
        }
    };
    Ok(file.encode())
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let header = parts.headers.get("idempotency-key").and_then(|value| value.to_str().ok());
        let key = parse_key(header.unwrap_or_default())?;
        let token = parts.extensions.remove().expect("`admit_call` has inserted the token");
        Ok(Self { token, key })
    }
}

impl Caller {
    async fn submit_call(&self, gateway: &Gateway, call: Call, query: WaitQuery) -> Saved {
        let start = Instant::now();
        let result = async {
            let submission = self.token.authorize_submission(Submission::new(&self.key, call))?;
            let status =
                gateway.submit_call(&self.key, submission, convert_wait(query.wait_ms)).await?;
            describe_status(gateway, status)
        };
        let result = result.await;
        gateway.metrics.record_submission(result.as_ref().err(), start.elapsed());
        // The caller gets its result even if the log fails now.
        _ = self
            .log_event(gateway, result.as_ref().map_or_else(CallEvent::Error, CallEvent::Saved));
        result.map(Json)
    }

    fn log_event(&self, gateway: &Gateway, event: CallEvent<'_>) -> Result<(), Problem> {
        let Some(log) = &gateway.call_log else { return Ok(()) };
        log.append_event(&self.token.name, self.key.as_str(), event).map_err(|error| {
            let detail =
                format!("cannot write the call log, so this call changed nothing: {error}");
            Problem::new(ErrorCode::NotReady, detail)
        })
    }
}

fn parse_key(text: &str) -> Result<IdempotencyKey, Problem> {
    text.parse()
        .map_err(|error| Problem::new(ErrorCode::Malformed, format!("Idempotency-Key: {error}")))
}

fn describe_status(gateway: &Gateway, status: KeyStatus) -> Result<SavedSubmission, Problem> {
    Err(match status {
        KeyStatus::Resolved(Resolution::Saved(record)) => return Ok((&*record).into()),
        KeyStatus::Unused => {
            let detail = "neither the ledger nor this gateway has a submission with this key";
            Problem::new(ErrorCode::UnknownRequest, detail)
        }
        KeyStatus::Pending => {
            let detail =
                "the submission is stored and may still execute; ask again with the same key";
            Problem::new(ErrorCode::ResultPending, detail).with_retry_after(0)
        }
        KeyStatus::Resolved(Resolution::Expired) => {
            let (advice, delay_ms) =
                match describe_clock_error(gateway.submitter.get_status().timestamp_ms) {
                    Some(clock_error) => (clock_error, CLOCK_ERROR_RETRY_MS),
                    None => ("post it again with the same key".to_owned(), 0),
                };
            let detail = format!("the submission expired without executing; {advice}");
            Problem::new(ErrorCode::RequestExpired, detail).with_retry_after(delay_ms)
        }
        KeyStatus::Resolved(Resolution::Conflict) => {
            let detail = "this Idempotency-Key was used with another body; use a new key";
            Problem::new(ErrorCode::RequestConflict, detail)
        }
        KeyStatus::Resolved(Resolution::Pruned) => {
            let detail = "a call with this key may have executed before the key retention, or in \
                history that the validators have pruned, so it is not sent. Check the feed or an \
                archive before you pay under a new UUIDv7 key";
            Problem::new(ErrorCode::HistoryPruned, detail)
        }
        KeyStatus::Resolved(Resolution::LimitExceeded { spent, limit }) => {
            let detail = format!(
                "the call would exceed the token's daily limit of {limit}, of which {spent} is \
                 used; this call changed nothing"
            );
            Problem::new(ErrorCode::LimitExceeded, detail)
        }
    })
}
