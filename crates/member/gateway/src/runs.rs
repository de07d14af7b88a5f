//! The route that pays a CSV file as one keyed call, after checking it.
//!
//! Invariant: a check refuses a run only if its key is still unused after that check. An attempt on
//! another gateway may have made the payments, or spent the balances, that the check read.
//!
//! Invariant: a run executes only if its check has seen every earlier checked payment. Otherwise its
//! guard expires it, and it is checked again, also after its caller's `wait_ms` has passed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::extract::rejection::BytesRejection;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{ErrorCode, Problem, convert_wait};
use silverbrook_client::Rfc3339Time;
use silverbrook_runs::{
    ControlTotals, FileRefusal, LedgerTime, PayeeCache, PaymentFile, RowMatch, RowReport, RunError,
    SavedCall, SavedIds, TRUNCATED_ID_ADVICE, Turn, WOULD_APPLY, format_time, predict_file,
};
use silverbrook_submitter::{CallGuard, CallRecord, Resolution};
use silverbrook_table::LineErrors;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{Amount, Call, Height, Outcome, Reference};
use tokio::sync::Mutex;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};
use utoipa::{IntoParams, ToSchema};

use crate::bodies::{SavedSubmission, TransferList};
use crate::call_log::CallEvent;
use crate::keys::{KeyAccess, KeyStatus};
use crate::open_calls::Reservation;
use crate::open_runs::RunRegistration;
use crate::paid_rows::FileQuery;
use crate::reads::{READ_TIMEOUT, TABLE_TIMEOUT, describe_client_error};
use crate::run_names::describe_used_name;
use crate::state::Gateway;
use crate::writes::{BinaryFile, Caller, KeyHeader, convert_status};
use crate::{GatewayError, RETRY_AFTER_MS};

/// After a transient failure of a run for which no caller waits.
const RETRY_DELAY: Duration = Duration::from_secs(1);

type Result<T> = std::result::Result<T, Problem>;

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct RunQuery {
    /// Pay nothing unless the amounts sum to this control total.
    #[param(value_type = Option<String>, pattern = "^[0-9]+$")]
    expect_total: Option<Amount>,
    /// Pay nothing unless the file has this many rows.
    expect_rows: Option<usize>,
    /// Pay the other rows although some would be rejected.
    allow_partial: bool,
    /// Rows with the payee and the reference or amount of an earlier payment are new payments. A paid `id` is
    /// still refused.
    repeat: bool,
    /// No row was paid in history that was pruned before this gateway read it.
    ignore_pruned: bool,
    /// No batch with a later timestamp pays the file, which then gets `deadline_passed`.
    #[param(value_type = Option<String>, format = DateTime)]
    deadline: Option<Rfc3339Time>,
    /// Send nothing. Unless the key is saved, the response has the outcomes at the current balances.
    dry_run: bool,
    /// `report` has every row with its status and position. `rejected` has the rejected rows with
    /// their reasons, ready to correct and submit.
    #[param(inline)]
    output: RunOutput,
    /// How long to wait for the result. Default 10,000, at most 60,000.
    wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum RunOutput {
    #[default]
    Report,
    Rejected,
}

enum RunOutcomes {
    Saved(Arc<CallRecord>),
    Predicted(Vec<Outcome>),
}

/// One HTTP call's attempt at a run.
struct Run {
    gateway: Gateway,
    caller: Caller,
    query: RunQuery,
    file: Arc<PaymentFile>,
    call: Call,
    payees: Mutex<PayeeCache>,
    turn: parking_lot::Mutex<Turn>,
    _reservation: Arc<Reservation>,
}

/// Pay a CSV file
///
/// The body is a file as `silverbrook submit` reads it, with at most 1,024 rows and 1 MiB, under
/// any content type. Every row needs a `reference`. It executes at most once per token and key, like
/// a list of transfers. A wrong total or row count, a row that would be rejected, or a row that
/// matches an applied transfer gives `invalid_request` and sends nothing.
#[utoipa::path(post, path = "/v1/runs", params(KeyHeader, RunQuery),
    request_body(content = inline(BinaryFile), content_type = "application/octet-stream"),
    responses((status = OK, description = "Saved, or predicted in a dry run", body = String, content_type = "text/csv",
        headers(("paid-amount" = String, description = "The sum of the rows that the key has paid"),
            ("rejected-rows" = usize, description = "How many rows were or would be rejected"))),
        ProblemResponse))]
pub async fn submit_run(
    State(gateway): State<Gateway>,
    caller: Caller,
    Extension(reservation): Extension<Arc<Reservation>>,
    Query(query): Query<RunQuery>,
    body: std::result::Result<Bytes, BytesRejection>,
) -> Result<Response> {
    let body = body.map_err(|error| Problem::new(ErrorCode::Malformed, error.body_text()))?;
    let file = block_in_place(|| parse_file(&body, &query).map(Arc::new))
        .map_err(|detail| Problem::new(ErrorCode::Malformed, detail))?;
    let list =
        TransferList { transfers: file.rows().iter().map(Into::into).collect(), deadline: None };
    if !query.dry_run {
        caller.log_call(&gateway, CallEvent::Transfers { transfers: &list.transfers }).await?;
    }
    let start = Instant::now();
    let run = Arc::new(Run {
        gateway,
        caller,
        query,
        file,
        call: list.into(),
        payees: Mutex::default(),
        turn: Default::default(),
        _reservation: reservation,
    });
    let outcomes = match run.resolve_call().await {
        Ok(outcomes) => run.check_saved_ids(outcomes).await,
        Err(problem)
            if problem.code == ErrorCode::DeadlinePassed || problem.refused_until_ms.is_some() =>
        {
            run.create_access(Duration::ZERO).check_name_unused().await.and(Err(problem))
        }
        result => result,
    };
    let Run { gateway, caller, query, .. } = &*run;
    match &outcomes {
        Ok(RunOutcomes::Saved(record)) if !query.dry_run => {
            caller.record_result(gateway, Ok(&SavedSubmission::from(&**record)), start).await;
        }
        Err(problem) if !query.dry_run => caller.record_result(gateway, Err(problem), start).await,
        _ => {}
    }
    Ok(run.create_response(&outcomes?))
}

impl RunQuery {
    fn get_totals(&self) -> ControlTotals {
        let amount = self.expect_total.map(|total| total.0.into());
        ControlTotals { amount, row_count: self.expect_rows }
    }
}

impl Run {
    async fn resolve_call(self: &Arc<Self>) -> Result<RunOutcomes> {
        let mut access = self.create_access(convert_wait(self.query.wait_ms));
        // First, because the checks reveal balances and payments. `submit_call` makes the refusal final.
        if self.caller.token.check_call(&self.call).is_err() && !self.query.dry_run {
            return self.convert_status(access.submit_call(self.call.clone()).await?);
        }
        let status = access.find_status(&self.call).await?;
        if status.is_in_use() {
            return self.convert_status(status);
        }
        if self.query.dry_run {
            access.check_dry_run(&self.call).await?;
        }
        // The look-up of an unused key has confirmed the height already.
        if !matches!(status, KeyStatus::Unused(_)) {
            self.gateway
                .submitter
                .confirm_height(READ_TIMEOUT)
                .await
                .map_err(GatewayError::from)?;
        }
        if let Some(outcomes) = self.renew_guard(&mut access).await? {
            return Ok(outcomes);
        }
        let registration = self.gateway.open_runs.register_run(&self.caller.key);
        let deadline = Instant::now() + self.gateway.expiry;
        let result = self.send_attempts(&mut access).await;
        let is_unfinished = result.as_ref().is_err_and(|problem| {
            matches!(problem.code, ErrorCode::ResultPending | ErrorCode::RequestExpired)
        });
        if !is_unfinished || Instant::now() >= deadline {
            return result;
        }
        tokio::spawn(self.clone().finish_detached(access.guard, deadline, registration));
        self.convert_status(KeyStatus::Pending)
    }

    /// Continues after the response `result_pending`, and starts no check after `deadline`.
    async fn finish_detached(
        self: Arc<Self>,
        guard: CallGuard,
        deadline: Instant,
        _registration: RunRegistration,
    ) {
        let Self { gateway, caller, .. } = &*self;
        let mut access = self.create_access(deadline.saturating_duration_since(Instant::now()));
        access.guard = guard;
        while let Err(problem) = self.send_attempts(&mut access).await {
            match problem.code {
                ErrorCode::Overloaded | ErrorCode::NotReady
                    if access.get_timeout() > RETRY_DELAY =>
                {
                    sleep(RETRY_DELAY).await;
                }
                // `log_result_later` finds these results, like a saved one, by the key.
                ErrorCode::ResultPending | ErrorCode::RequestConflict => return,
                _ => {
                    gateway.late_results.cancel_task(caller.token.owner, &caller.key);
                    return caller.log_result(gateway, Err(&problem)).await;
                }
            }
        }
    }

    /// Sends the run under the guard of `access`. Until the timeout of `access`, an expired attempt is
    /// followed by another check and attempt.
    async fn send_attempts(&self, access: &mut KeyAccess<'_>) -> Result<RunOutcomes> {
        access.is_open_run = true;
        loop {
            match access.submit_call(self.call.clone()).await? {
                KeyStatus::Resolved(Resolution::Expired(_)) if !access.get_timeout().is_zero() => {}
                status => return self.convert_status(status),
            }
            self.turn.lock().record_loss();
            if let Some(outcomes) = self.renew_guard(access).await? {
                return Ok(outcomes);
            }
        }
    }

    /// Checks the file at the current height. Returns `None` if `access` may now send it.
    async fn renew_guard(&self, access: &mut KeyAccess<'_>) -> Result<Option<RunOutcomes>> {
        let height = self.gateway.submitter.get_status().height;
        let status = match self.check_file(height, &mut access.guard).await {
            Ok(None) => return Ok(None),
            Ok(Some(outcomes)) => match access.find_status(&self.call).await? {
                status @ KeyStatus::Resolved(Resolution::Pruned) => status,
                status if status.is_in_use() => status,
                _ => return Ok(Some(RunOutcomes::Predicted(outcomes))),
            },
            Err(problem) => access.confirm_refusal(&self.call, problem).await?,
        };
        self.convert_status(status).map(Some)
    }

    fn create_access(&self, timeout: Duration) -> KeyAccess<'_> {
        let mut access =
            KeyAccess::new(&self.gateway, &self.caller.token, &self.caller.key, timeout);
        access.deadline = self.query.deadline;
        access
    }

    fn convert_status(&self, status: KeyStatus) -> Result<RunOutcomes> {
        convert_status(&self.gateway, status).map(RunOutcomes::Saved)
    }

    /// Fails if the run must not be sent. Returns the predicted outcomes in a dry run, and else renews `guard`.
    async fn check_file(
        &self,
        height: Height,
        guard: &mut CallGuard,
    ) -> Result<Option<Vec<Outcome>>> {
        let Self { query, file, .. } = self;
        self.gateway.submitter.check_rules(&self.call).map_err(GatewayError::from)?;
        (file.check_row_count(query.expect_rows, "expect_rows"))
            .and_then(|()| file.check_total(query.get_totals().amount, "expect_total"))
            .map_err(|cause| refuse_run(&cause))?;
        *guard = self.check_rows_unpaid(height).await?;
        if query.dry_run {
            return self.predict_outcomes().await.map(Some);
        }
        if !query.allow_partial {
            let (outcomes, mut errors) = (self.predict_outcomes().await?, LineErrors::default());
            for (row, outcome) in file.rows().iter().zip(outcomes) {
                if let Some(rejection) = row.describe_rejection(outcome) {
                    errors.push(row.line_number, rejection);
                }
            }
            errors.into_result().map_err(|errors| {
                refuse_run(&format!("rows would be rejected, and allow_partial is false: {errors}"))
            })?;
        }
        Ok(None)
    }

    /// The search includes every payment through `height`.
    async fn check_rows_unpaid(&self, height: Height) -> Result<CallGuard> {
        let Self { gateway, caller, query, file, .. } = self;
        let file_query = FileQuery {
            key: caller.key.clone(),
            token: caller.token.clone(),
            is_repeat: query.repeat,
            ignores_pruned: query.ignore_pruned,
            turn: *self.turn.lock(),
        };
        let check = gateway.paid_rows.check_file(file, file_query, height).await?;
        *self.turn.lock() = check.turn;
        check.verdict.map_err(describe_refusal)
    }

    /// A saved key has its result only for the ids that it has paid, which its content digest omits.
    async fn check_saved_ids(&self, outcomes: RunOutcomes) -> Result<RunOutcomes> {
        let Self { gateway, query, file, .. } = self;
        let RunOutcomes::Saved(record) = &outcomes else { return Ok(outcomes) };
        if file.rows().iter().all(|row| row.id.is_none()) {
            return Ok(outcomes);
        }
        let cause = match gateway
            .paid_rows
            .compare_ids(file, SavedCall::from(&**record), query.ignore_pruned)
            .await
        {
            Ok(SavedIds::Equal) => return Ok(outcomes),
            Ok(SavedIds::Changed) => {
                return self
                    .convert_status(KeyStatus::Resolved(Resolution::Conflict(record.clone())));
            }
            Ok(SavedIds::Unknown) => {
                "the validators have pruned them; start the member's validator, or give ignore_pruned=true if \
                 they are unchanged"
            }
            Err(_) => "the payment index is not up to date; repeat this call",
        };
        let detail = format!(
            "the key is saved with these transfers, but its ids cannot be compared: {cause}"
        );
        Err(Problem::new(ErrorCode::ResultPending, detail).with_retry_after(RETRY_AFTER_MS))
    }

    /// The balances include every keyed call that was saved before the look-up of the key.
    async fn predict_outcomes(&self) -> Result<Vec<Outcome>> {
        let Self { gateway, file, .. } = self;
        let _lock = timeout(READ_TIMEOUT, gateway.prediction_lock.acquire(self.caller.token.owner))
            .await
            .map_err(|_| {
                let detail = "other runs are being checked; this call changed nothing";
                Problem::new(ErrorCode::Overloaded, detail).with_retry_after(RETRY_AFTER_MS)
            })?;
        let height = gateway.submitter.get_status().height;
        let payees = &mut *self.payees.lock().await;
        let prediction =
            predict_file(&gateway.client, gateway.member, file, payees, height, TABLE_TIMEOUT);
        prediction.await.map_err(|error| match error {
            RunError::Client(error) => describe_client_error(error),
            error => Problem::new(ErrorCode::Internal, error),
        })
    }

    fn create_response(&self, outcomes: &RunOutcomes) -> Response {
        let (outcomes, record) = match outcomes {
            RunOutcomes::Saved(record) => (&record.outcomes, Some(record)),
            RunOutcomes::Predicted(outcomes) => (outcomes, None),
        };
        let is_paid = |outcome: Outcome| record.is_some() && outcome.is_payment();
        let reports = outcomes.iter().zip(0..).map(|(&outcome, row_index)| RowReport {
            status: match (outcome, record) {
                (Outcome::Applied, None) => WOULD_APPLY,
                _ => outcome.as_str(),
            },
            outcome: Some(outcome),
            is_payment: is_paid(outcome),
            position: record.map(|record| {
                let time = LedgerTime { height: record.height, timestamp_ms: record.timestamp_ms };
                (time, record.first_index + row_index)
            }),
        });
        let mut body = Vec::new();
        let written = match self.query.output {
            RunOutput::Report => self.file.write_report(
                "paid",
                &self.gateway.client.epochs().get_clock(),
                reports,
                &mut body,
            ),
            RunOutput::Rejected => self.file.write_rejected_outcomes(outcomes, &mut body),
        };
        written.expect("a write to memory succeeds");
        let paid_rows = self.file.rows().iter().zip(outcomes).filter(|row| is_paid(*row.1));
        let paid_amount: u128 = paid_rows.map(|(row, _)| u128::from(row.transfer.amount.0)).sum();
        let rejected_count = outcomes.iter().filter(|outcome| !outcome.is_payment()).count();
        let headers = [
            ("content-type", "text/csv; charset=utf-8".to_owned()),
            ("paid-amount", paid_amount.to_string()),
            ("rejected-rows", rejected_count.to_string()),
        ];
        (headers, body).into_response()
    }
}

fn parse_file(bytes: &[u8], query: &RunQuery) -> std::result::Result<PaymentFile, String> {
    // The reader logs a warning for each unknown column, and one body can have 500,000 of them.
    let file = tracing::dispatcher::with_default(&tracing::Dispatch::none(), || {
        PaymentFile::parse_rows(bytes, query.get_totals(), MAX_REQUEST_OPERATIONS)
    })?;
    if let Some(run) = file.get_source_run() {
        return Err(format!(
            "these are rejected rows of the run {run}, which may have paid them since; only \
             `silverbrook submit` can check that"
        ));
    }
    let mut errors = LineErrors::default();
    for row in file.rows().iter().filter(|row| row.reference == Reference::default()) {
        errors.push(row.line_number, "`reference` is empty or 0");
    }
    errors.into_result().map_err(|errors| {
        format!("every row needs a reference, which identifies it as paid in a later run: {errors}")
    })?;
    Ok(file)
}

fn describe_refusal(refusal: FileRefusal) -> Problem {
    match refusal {
        FileRefusal::Matches(matches) => {
            let mut errors = LineErrors::default();
            for RowMatch { line_number, height, may_have_truncated_id } in matches {
                let advice = may_have_truncated_id.then(|| format!("; {TRUNCATED_ID_ADVICE}"));
                errors.push(
                    line_number,
                    format_args!("paid at height {height}{}", advice.unwrap_or_default()),
                );
            }
            let errors = errors.into_result().expect_err("there is a match");
            refuse_run(&format!(
                "rows resemble earlier payments, by the id, or the payee and the reference or amount; \
                 remove them, or give repeat=true and no paid id if they are new payments: {errors}"
            ))
        }
        FileRefusal::UsedName => describe_used_name(),
        FileRefusal::Uncovered { end_ms } => refuse_run(&format!(
            "the validators pruned the member's payments up to {} before this gateway read them, so a \
             row may repeat one; give ignore_pruned=true if none was paid by then",
            format_time(end_ms)
        )),
    }
}

fn refuse_run(cause: &str) -> Problem {
    let detail = format!("this call sent nothing, so correct it and keep its key; {cause}");
    Problem::new(ErrorCode::InvalidRequest, detail)
}
