//! Routes that submit operations and return their results.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use axum::extract::rejection::JsonRejection;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::{Extension, Json};
use silverbrook_api::server::{Path, ProblemResponse, Query};
use silverbrook_api::{ErrorCode, Problem, WaitQuery, convert_wait};
use silverbrook_client::{Rfc3339Time, UnpaidProof, UnpaidScope};
use silverbrook_runs::format_time;
use silverbrook_submitter::{
    CallRecord, IdempotencyKey, RefusalCause, Resolution, UnsentReason, ZeroLegs,
};
use silverbrook_types::{Amount, Call, Operation};
use utoipa::{IntoParams, ToSchema};

use crate::RETRY_AFTER_MS;
use crate::bodies::{EmptyBody, SavedSubmission, TransferList};
use crate::call_log::{CallEvent, CallLog};
use crate::keys::{KeyAccess, KeyStatus};
use crate::late_results::log_result_later;
use crate::reads::{READ_TIMEOUT, describe_client_error};
use crate::settlement::insert_zero_results;
use crate::state::{Gateway, GatewayState};
use crate::tokens::Token;

#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Idempotency-Key"))]
pub struct KeyHeader(
    /// Chosen by the caller, once per submission, preferably as a UUIDv7. Retries repeat it.
    #[expect(dead_code, reason = "it only describes the parameter")]
    #[param(pattern = "^([!-~]{1,255}|\"[ -~]{1,255}\")$")]
    String,
);

/// Without a schema, a generated client discards the body.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct BinaryFile(#[expect(dead_code, reason = "it only describes the schema")] Vec<u8>);

/// The token and the idempotency key of a submission.
pub struct Caller {
    pub token: Arc<Token>,
    pub key: IdempotencyKey,
    /// Whether this call has taken over the logging of an earlier call's result.
    has_earlier_call: AtomicBool,
}

pub type Saved = Result<Json<SavedSubmission>, Problem>;

/// Submit transfers
///
/// Executes at most once per token and key, through any of the member's gateways.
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
    if let Err(problem) = list.check_references() {
        // An earlier release may have saved this call.
        let timeout = convert_wait(query.wait_ms);
        let access = KeyAccess::new(&gateway, &caller.token, &caller.key, timeout);
        let status = Box::pin(access.find_status(&list.clone().into())).await?;
        if matches!(status, KeyStatus::Unused(_) | KeyStatus::Resolved(Resolution::Expired(_))) {
            return Err(problem);
        }
    }
    let has_zero = list.transfers.iter().any(|transfer| transfer.amount == Amount(0));
    let posted_call = has_zero.then(|| Call::from(list.clone()));
    caller.log_call(&gateway, CallEvent::Transfers { transfers: &list.transfers }).await?;
    let (deadline, mut call) = (list.deadline, Call::from(list));
    let zero_legs = ZeroLegs::remove_from(&mut call);
    match (caller.submit_call(&gateway, call, deadline, query).await, posted_call) {
        // Files and earlier releases send the legs of zero. The key is used, so this pays nothing.
        (Err(problem), Some(call)) if problem.code == ErrorCode::RequestConflict => {
            Box::pin(caller.submit_call(&gateway, call, deadline, query)).await
        }
        (result, _) => result.map(|mut saved| {
            insert_zero_results(&zero_legs, &mut saved.results);
            saved
        }),
    }
}

/// Open an account
///
/// The body is empty, or `{}`.
#[utoipa::path(post, path = "/v1/accounts", params(KeyHeader, WaitQuery),
    responses((status = OK, description = "Saved", body = SavedSubmission), ProblemResponse))]
pub async fn open_account(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(query): Query<WaitQuery>,
    _: EmptyBody,
) -> Saved {
    let call = Call { operations: vec![Operation::OpenAccount], ..Call::default() };
    if caller.token.check_call(&call).is_ok() {
        Box::pin(skip_retired_accounts(&gateway, &caller, &call)).await?;
    }
    caller.log_call(&gateway, CallEvent::OpenAccount).await?;
    caller.submit_call(&gateway, call, None, query).await
}

/// The retry of a saved or pending key opens no retired number.
async fn skip_retired_accounts(
    gateway: &Gateway,
    caller: &Caller,
    call: &Call,
) -> Result<(), Problem> {
    let has_unopened = gateway.client.has_unopened_accounts(READ_TIMEOUT).await;
    let access = KeyAccess::new(gateway, &caller.token, &caller.key, Duration::ZERO);
    if matches!(has_unopened, Ok(false)) || access.find_status(call).await?.is_in_use() {
        return Ok(());
    }
    gateway.submitter.skip_retired_accounts(READ_TIMEOUT).await.map_err(describe_client_error)
}

/// Look up the result of an idempotency key
#[utoipa::path(get, path = "/v1/submissions/{key}", params(("key" = String, Path), WaitQuery),
    responses((status = OK, description = "Saved", body = SavedSubmission), ProblemResponse))]
pub async fn get_submission(
    State(gateway): State<Gateway>,
    Extension(token): Extension<Arc<Token>>,
    Path(key): Path<String>,
    Query(query): Query<WaitQuery>,
) -> Saved {
    let key = parse_path_key(&key)?;
    let access = KeyAccess::new(&gateway, &token, &key, convert_wait(query.wait_ms));
    Ok(Json(access.find_record().await?.as_ref().into()))
}

/// Download a receipt that `silverbrook verify` checks offline
///
/// It shows only the operations of this key.
#[utoipa::path(get, path = "/v1/submissions/{key}/receipt", params(("key" = String, Path), WaitQuery),
    responses((status = OK, description = "The receipt file", body = inline(BinaryFile), content_type = "application/octet-stream"), ProblemResponse))]
pub async fn get_receipt(
    State(gateway): State<Gateway>,
    Extension(token): Extension<Arc<Token>>,
    Path(key): Path<String>,
    Query(query): Query<WaitQuery>,
) -> Result<Vec<u8>, Problem> {
    let key = parse_path_key(&key)?;
    let access = KeyAccess::new(&gateway, &token, &key, convert_wait(query.wait_ms));
    let record = access.find_record().await?;
    Ok(access.fetch_receipt(&record).await?.encode())
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        // Several lines of a header mean the same as one list, which is no valid key.
        let lines = parts.headers.get_all("idempotency-key").iter();
        let lines: Vec<_> = lines.map(|value| value.to_str().unwrap_or_default()).collect();
        let key = parse_key(&lines.join(", "))?;
        let token = parts.extensions.remove().expect("`admit_call` has inserted the token");
        Ok(Self { token, key, has_earlier_call: AtomicBool::new(false) })
    }
}

impl Caller {
    pub async fn submit_call(
        &self,
        gateway: &Gateway,
        call: Call,
        deadline: Option<Rfc3339Time>,
        query: WaitQuery,
    ) -> Saved {
        let start = Instant::now();
        let mut access =
            KeyAccess::new(gateway, &self.token, &self.key, convert_wait(query.wait_ms));
        access.deadline = deadline;
        let status = access.submit_call(call).await;
        let record = match status.and_then(|status| convert_status(gateway, status)) {
            Err(problem) if problem.refused_until_ms.is_some() => {
                Box::pin(access.check_name_unused()).await.and(Err(problem))
            }
            record => record,
        };
        let result = record.map(|record| SavedSubmission::from(&*record));
        self.record_result(gateway, result.as_ref(), start).await;
        result.map(Json)
    }

    /// Writes the result of a call that began at `start` to the metrics and the call log.
    pub async fn record_result(
        &self,
        gateway: &Gateway,
        result: Result<&SavedSubmission, &Problem>,
        start: Instant,
    ) {
        gateway.metrics.record_submission(result.err(), start.elapsed());
        self.log_result(gateway, result).await;
        // A refusal of this call says nothing about an earlier one with its key.
        let is_unresolved = |problem: &Problem| match problem.code {
            ErrorCode::ResultPending => true,
            ErrorCode::RequestExpired | ErrorCode::DeadlinePassed => false,
            _ => self.has_earlier_call.load(Ordering::Relaxed),
        };
        if self.get_call_log(gateway).is_some() && result.is_err_and(is_unresolved) {
            log_result_later(gateway, &self.token.name, self.key.clone());
        }
    }

    pub async fn log_result(&self, gateway: &Gateway, result: Result<&SavedSubmission, &Problem>) {
        if let Some(log) = self.get_call_log(gateway) {
            let event = result.map_or_else(CallEvent::Error, CallEvent::Saved);
            log.append_event(&self.token.name, self.key.as_str(), event).await;
        }
    }

    pub async fn log_call(&self, gateway: &Gateway, event: CallEvent<'_>) -> Result<(), Problem> {
        let Some(log) = self.get_call_log(gateway) else { return Ok(()) };
        let result = log
            .append_call(&self.token.name, self.key.as_str(), event)
            .await
            .map_err(Problem::from);
        result
            .map(|()| gateway.late_results.cancel_task(self.token.owner, &self.key))
            .map(|was_waiting| self.has_earlier_call.store(was_waiting, Ordering::Relaxed))
            .inspect_err(|problem| gateway.metrics.record_submission(Some(problem), Duration::ZERO))
    }

    /// `None` for a read-only token. Its calls are never sent, and a log that it had filled would stop
    /// every other token's payments.
    fn get_call_log<'a>(&self, gateway: &'a Gateway) -> Option<&'a CallLog> {
        gateway.call_log.as_ref().filter(|_| !self.token.is_read_only())
    }
}

/// In a path, a key with spaces needs no quotes. For ASCII, `Debug` quotes as RFC 8941 does.
pub fn parse_path_key(text: &str) -> Result<IdempotencyKey, Problem> {
    parse_key(text).or_else(|_| parse_key(&format!("{text:?}")))
}

fn parse_key(text: &str) -> Result<IdempotencyKey, Problem> {
    text.parse()
        .map_err(|error| Problem::new(ErrorCode::Malformed, format!("Idempotency-Key: {error}")))
}

/// Adds the period of a saved refusal to the 403 `problem`.
pub fn describe_refusal(problem: Problem, proof: UnpaidProof) -> Problem {
    let UnpaidScope::Call { until_ms } = proof.get_scope() else { return problem };
    let detail = format!(
        "{}; the key is unpaid, and every gateway refuses this same call until {}",
        problem.detail,
        format_time(until_ms)
    );
    Problem { detail, refused_until_ms: Some(until_ms), ..problem }
}

fn describe_missed_deadline(proof: UnpaidProof) -> Problem {
    let detail = format!(
        "a call with this key has missed its deadline, as height {} records, so no call with this key ever \
         executes; to pay late, use a new key",
        proof.get_height()
    );
    Problem::new(ErrorCode::DeadlinePassed, detail)
}

pub fn convert_status(
    gateway: &GatewayState,
    status: KeyStatus,
) -> Result<Arc<CallRecord>, Problem> {
    Err(match status {
        KeyStatus::Resolved(Resolution::Saved(record)) => return Ok(record),
        KeyStatus::Unused(proof) => {
            let detail = format!(
                "neither this gateway nor the ledger, through height {}, has a submission of this token \
                 with this key",
                proof.get_height()
            );
            Problem::new(ErrorCode::UnknownRequest, detail)
        }
        KeyStatus::Pending => {
            let cause =
                gateway.submitter.check_readiness().err().map(|error| format!(" ({error})"));
            let detail = format!(
                "the submission has no result yet{}, and may still execute; repeat it with the same key",
                cause.unwrap_or_default()
            );
            Problem::new(ErrorCode::ResultPending, detail).with_retry_after(0)
        }
        KeyStatus::Resolved(Resolution::Expired(_)) => {
            let detail =
                "this gateway's attempt ended without executing; post it again with the same key";
            Problem::new(ErrorCode::RequestExpired, detail).with_retry_after(0)
        }
        KeyStatus::Resolved(Resolution::DeadlinePassed(record)) => {
            describe_missed_deadline(UnpaidProof::from_missed_deadline(record.height))
        }
        KeyStatus::Resolved(Resolution::Refused(cause, proof)) => {
            let problem = match cause {
                RefusalCause::Permission => Problem::new(
                    ErrorCode::Forbidden,
                    "a gateway has refused this call, for which the token lacked a permission",
                ),
                RefusalCause::CallLimit => Problem::new(
                    ErrorCode::LimitExceeded,
                    "a gateway has refused this call, which exceeded the token's limit per call",
                ),
                RefusalCause::DailyLimit { spent, limit } => Problem::new(
                    ErrorCode::LimitExceeded,
                    UnsentReason::DailyLimit { spent, limit },
                ),
            };
            describe_refusal(problem, proof)
        }
        KeyStatus::Resolved(Resolution::Unsent(reason)) => match reason {
            UnsentReason::Backslash => Problem::new(ErrorCode::Malformed, reason),
            UnsentReason::DiscardedRejection
            | UnsentReason::DiscardedGrant
            | UnsentReason::UnrepeatedEnd => Problem::new(ErrorCode::RequestConflict, reason),
            UnsentReason::Release1MayPay => Problem::new(ErrorCode::HistoryPruned, reason),
            UnsentReason::TooManyRefusals | UnsentReason::DailyLimit { .. } => {
                Problem::new(ErrorCode::Overloaded, reason).with_retry_after(RETRY_AFTER_MS)
            }
        },
        KeyStatus::Resolved(Resolution::Conflict(record)) => {
            let detail = format!(
                "this Idempotency-Key was saved at height {} with another body, or by another token \
                 under the preview of release 2; look it up before you pay under a new key",
                record.height
            );
            Problem::new(ErrorCode::RequestConflict, detail)
        }
        KeyStatus::Resolved(Resolution::Pruned) => {
            let detail = "nothing is sent, because this key may be paid: before the key retention, by release 1, or \
                in history that no reachable validator has. If keys_pruned is 1 in /metrics, start the \
                member's validator, or run `history refill` on a wiped one, and retry this key. Otherwise \
                check the feed before you pay under a new UUIDv7 key";
            Problem::new(ErrorCode::HistoryPruned, detail)
        }
    })
}
