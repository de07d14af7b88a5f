//! Pays the unpaid rows of a file.
//!
//! Each request carries one of the member's run guards, and the first request after a check carries all of
//! them. So the ledger orders that request only if the check has seen every checked payment, and then orders no
//! request of an older check. A command that is preempted reads the new payments, and plans again only if one
//! may match its file. A large file would otherwise plan for longer than a small one takes, and lose each turn.

use std::collections::HashMap;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_client::{DEFAULT_EXPIRY, UnpaidProof, UnpaidScope};
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_REQUEST_CALLS, MAX_REQUEST_OPERATIONS};
use silverbrook_types::{
    Call, Height, KeyDigest, Lane, LedgerClock, Operation, Outcome, RequestId, Timeline,
};
use tokio::time::Instant;

use crate::check::{NameUse, PaymentCheck, ProgramCall, find_program_call};
use crate::error::Result;
use crate::guard::list_run_guards;
use crate::id_length::{IdLength, count_length_calls, encode_lengths};
use crate::ledger::{advance_ledger_time, prove_missed_deadline, select_expiry_ms};
use crate::name::RunId;
use crate::payment::{Payment, create_empty_call};
use crate::plan::{Plan, plan_run};
use crate::prediction::{PayeeCache, predict_outcomes};
use crate::record::{Checkpoint, Header, SavedTransfer};
use crate::sender::{RequestEnd, Sender};
use crate::{
    Doubt, Index, Intent, Ledger, LedgerTime, PaymentFile, RunError, RunName, SavedCall, Turn,
    Waivers,
};

/// Two full batches.
const MAX_ROWS_IN_FLIGHT: usize = 2 * MAX_BATCH_OPERATIONS;
/// Up to this many, waiting for each request in turn takes only seconds.
const MAX_SEQUENTIAL_REQUESTS: usize = 8;

#[derive(Clone, Debug)]
pub struct RunOptions {
    pub intent: Intent,
    /// Random. The name of a run that `intent` gives none is derived from it.
    pub nonce: [u8; 8],
    pub is_dry_run: bool,
    /// Sends the rows although only some of them would apply.
    pub allows_partial: bool,
    /// Requests in flight. The default is 1 unless the order of the rows cannot matter.
    pub concurrency: Option<usize>,
    /// For each request.
    pub timeout: Duration,
    /// No batch whose timestamp is after this Unix time executes a row.
    pub deadline_ms: Option<u64>,
}

pub struct RunResult {
    pub name: RunName,
    /// `rows` shows the ledger at this height.
    pub height: Height,
    pub rows: Vec<RowState>,
    pub end: RunEnd,
    /// For the timestamps of `rows`.
    pub clock: LedgerClock,
    /// The first plan has seen the ledger through this height.
    pub(crate) start_height: Height,
    pub(crate) start_timeline: Timeline,
    /// For each payment.
    pub(crate) keys: Vec<KeyDigest>,
}

#[derive(Debug)]
pub enum RunEnd {
    /// Every row is saved, or in a dry run predicted.
    Finished,
    /// Nothing was sent, because only some rows would apply.
    Partial,
    Expired(UnpaidProof),
    /// The rows that are not saved are unsent or expired, and no command's request with this deadline pays them.
    DeadlinePassed(UnpaidProof),
    /// A request may still execute. With the cause.
    Unknown(String),
    /// After some requests were saved.
    Failed(RunError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowState {
    /// With the predicted outcome.
    Unsent(Outcome),
    Saved {
        outcome: Outcome,
        time: LedgerTime,
        index: u32,
        payer: Payer,
    },
    Expired,
    Unknown,
    /// Not sent, because it matches an earlier payment.
    Held,
}

/// What sent a saved row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payer {
    ThisCommand {
        latency: Duration,
    },
    ThisRun,
    /// A payment that `--skip-paid` counts.
    Other,
}

/// The ledger's result for one row.
#[derive(Clone, Copy)]
pub(crate) struct RowRecord {
    pub outcome: Outcome,
    time: LedgerTime,
    index: u32,
    request_id: RequestId,
    run: Option<RunId>,
}

/// What a plan depends on besides payments.
#[derive(PartialEq)]
struct PlanContext {
    gap: Option<LedgerTime>,
    run: RunId,
    /// Whether a call has the run's name as its key.
    is_name_used: bool,
}

struct RunPayment<'a, L> {
    ledger: &'a L,
    index: &'a Index,
    file: &'a PaymentFile,
    options: &'a RunOptions,
    result: RunResult,
    /// Of this command's saved requests.
    latencies: HashMap<RequestId, Duration>,
    /// With the results that this command has received since.
    plan: Plan,
    /// `None` while there is no current plan.
    context: Option<PlanContext>,
    check: PaymentCheck<'a>,
    payees: PayeeCache,
    turn: Turn,
    /// The ledger's time at the first plan.
    start: Option<LedgerTime>,
    /// For the next saved request.
    deadline: Instant,
    /// No request that was signed before this command began has a later expiry.
    earlier_expiry_ms: u64,
}

impl RunOptions {
    /// Of each request.
    fn get_lifetime(&self) -> Duration {
        DEFAULT_EXPIRY.min(self.timeout / 2)
    }
}

/// Fails only if it has sent nothing that executed or may execute. Calls `report_progress` with
/// the number of rows in each saved request.
pub async fn pay_run(
    ledger: &impl Ledger,
    index: &Index,
    file: &PaymentFile,
    options: &RunOptions,
    report_progress: impl Fn(usize),
) -> Result<RunResult> {
    let name = options.intent.name.clone().unwrap_or(RunId::generate(options.nonce).into());
    let (rows, keys, end) = (Vec::new(), Vec::new(), RunEnd::Finished);
    let result = RunResult {
        name,
        height: Height(0),
        rows,
        end,
        start_height: Height(0),
        start_timeline: Timeline::default(),
        keys,
        clock: ledger.get_clock(),
    };
    let Intent { is_repeat, earliest_payment_ms, .. } = options.intent;
    let mut check = PaymentCheck::new(file, &|_| true, Waivers { is_repeat, earliest_payment_ms });
    if options.intent.name.is_some() && file.origin.is_none() {
        let read_run = || index.read_run(index.resolve_name(&result.name)?.id);
        let (time, run) = index.read_latest(ledger, read_run).await?;
        let paid_count = run.summary.row_count;
        if is_repeat && paid_count == 0 {
            match find_program_call(ledger, index, file, &result.name, time.height).await? {
                ProgramCall::Found(saved) => {
                    return Err(Doubt::from_name_use(index, &NameUse::Call(saved)).into());
                }
                ProgramCall::NotFound(gap) => check.program_key_gap = gap,
            }
        }
        check.expects_paid_rows = paid_count >= file.rows.len() as u64;
    }
    let (latencies, deadline) = (HashMap::new(), Instant::now() + options.timeout);
    let mut payment = RunPayment {
        ledger,
        index,
        file,
        options,
        result,
        latencies,
        plan: Plan::default(),
        context: None,
        check,
        payees: PayeeCache::default(),
        turn: Turn::default(),
        start: None,
        deadline,
        earlier_expiry_ms: ledger.compute_expiry_ms(DEFAULT_EXPIRY),
    };
    let end = loop {
        let end = match payment.plan_and_send(&report_progress).await {
            Ok(Some(end)) => payment.exclude_earlier_attempts(end).await,
            result => result,
        };
        match end.transpose() {
            Some(end) => break end,
            None if Instant::now() > payment.deadline => break Err(RunError::Contended),
            None => tracing::info!("another payment was made; checking the file again"),
        }
    };
    match end {
        Err(error) if payment.latencies.is_empty() => Err(error),
        end => Ok(RunResult { end: end.unwrap_or_else(RunEnd::Failed), ..payment.result }),
    }
}

/// Must be a command's last step, since an unnamed repeat on this host is a new run from then on.
pub fn finish_run(index: &Index, result: &RunResult) -> Result<()> {
    if result.rows.iter().all(|row| row.get_payer().is_some() || *row == RowState::Held) {
        index.mark_reported(&result.name.id.0)?;
    }
    Ok(())
}

impl<L: Ledger> RunPayment<'_, L> {
    /// Returns `None` if the file must be planned again.
    async fn plan_and_send(&mut self, report_progress: impl Fn(usize)) -> Result<Option<RunEnd>> {
        let Self { ledger, index, file, options, .. } = *self;
        if !self.check_new_payments().await? {
            if self.start.is_none() {
                self.result.start_timeline = self.check.timeline;
            }
            let start = *self.start.get_or_insert(self.check.time);
            self.result.start_height = start.height;
            let planned = self.check.read_view(index, || {
                let name = index.resolve_name(&self.result.name)?;
                let plan = plan_run(index, &self.check, file, &name, &options.intent, start)?;
                Ok(plan.zip(Some((name, self.read_context()?))))
            })?;
            let Some((plan, (name, context))) = planned.flatten() else {
                self.check.expects_paid_rows = false;
                return Ok(None);
            };
            (self.plan, self.result.name, self.context) = (plan, name, Some(context));
            self.result.clock = ledger.get_clock();
        }
        let plan = &self.plan;
        // Once a request is saved, a rejection stands, so that the outcomes are those of file order.
        let is_final = |payment: &Payment| {
            plan.records[payment.rows.start].is_some_and(|record| {
                record.outcome.is_payment()
                    || self.latencies.contains_key(&record.request_id)
                    || !self.latencies.is_empty()
                        && matches!(self.result.rows[payment.rows.start], RowState::Saved { .. })
            })
        };
        let unpaid = file.payments.iter().filter(|it| !is_final(it) && !plan.is_held(it));
        let unpaid = unpaid.collect_vec();
        let prediction = predict_outcomes(ledger, file, &unpaid, &mut self.payees).await?;

        let (mut due, mut rows) = (Vec::new(), Vec::with_capacity(file.rows.len()));
        for (payment_index, payment) in file.payments.iter().enumerate() {
            let records = plan.records[payment.rows.clone()].iter().flatten();
            let predicted = prediction.outcomes[payment.rows.clone()].iter().copied();
            if plan.is_held(payment) {
                rows.extend(payment.rows.clone().map(|_| RowState::Held));
            } else if is_final(payment)
                // A row that would only be rejected again keeps its first rejection.
                || records.clone().map(|record| record.outcome).eq(predicted.clone())
            {
                rows.extend(records.map(|record| self.convert_record(record)));
            } else {
                rows.extend(predicted.map(RowState::Unsent));
                due.push(payment_index);
            }
        }
        (self.result.rows, self.result.keys, self.result.height) =
            (rows, plan.keys.clone(), self.check.time.height);
        let unpaid_rows = unpaid.iter().flat_map(|payment| payment.rows.clone());
        let is_partial =
            !unpaid_rows.map(|index| prediction.outcomes[index].is_payment()).all_equal();
        let is_finished = options.is_dry_run || due.is_empty();
        if is_finished || is_partial && !options.allows_partial && self.latencies.is_empty() {
            // The balances are newer than the plan, so rows that it counts as unpaid may be debited.
            let has_rejection = !prediction.outcomes.iter().all(|outcome| outcome.is_payment());
            if has_rejection && !self.check_new_payments().await? {
                return Ok(None);
            }
            return Ok(Some(if is_finished { RunEnd::Finished } else { RunEnd::Partial }));
        }
        let concurrency = options.concurrency.unwrap_or(match prediction.is_order_independent {
            true => select_concurrency(due.iter().map(|&index| &file.payments[index])),
            false => 1,
        });
        tracing::info!("paying the run {}", self.result.name);
        while self.check_new_payments().await? {
            if let Some(end) = self.send_payments(&due, concurrency, &report_progress).await? {
                return Ok(Some(end));
            }
            let rows = &self.result.rows;
            due.retain(|&index| {
                matches!(rows[file.payments[index].rows.start], RowState::Unsent(_))
            });
            // Until a request is saved, the winner may have changed whether all rows apply.
            if self.latencies.is_empty() || Instant::now() > self.deadline {
                break;
            }
        }
        Ok(None)
    }

    /// Until a request of this command is saved, one of an earlier command may pay any row. So before `end` reports
    /// rows as unsent or expired, this saves a placeholder with all guards. Returns `None` if that is preempted.
    async fn exclude_earlier_attempts(&mut self, end: RunEnd) -> Result<Option<RunEnd>> {
        let has_expired_all = |proof: &UnpaidProof| matches!(proof.get_scope(), UnpaidScope::Attempts { expiry_ms } if expiry_ms >= self.earlier_expiry_ms);
        let is_final = match &end {
            RunEnd::Expired(proof) | RunEnd::DeadlinePassed(proof) => has_expired_all(proof),
            RunEnd::Partial => self.options.is_dry_run,
            RunEnd::Finished | RunEnd::Unknown(_) | RunEnd::Failed(_) => true,
        };
        if is_final || self.options.intent.name.is_none() || !self.latencies.is_empty() {
            return Ok(Some(end));
        }
        let mut calls = list_run_guards().map(create_empty_call).to_vec();
        calls[0].operations.push(Operation::PLACEHOLDER);
        let expiry_ms = self.ledger.compute_expiry_ms(self.options.get_lifetime());
        let mut sender = Sender::new(self.ledger, Lane::Rows, self.check.time);
        sender.start_request((), calls, expiry_ms, self.deadline)?;
        let cause = match sender.wait_for_ends().await.remove(0).1 {
            RequestEnd::Saved(..) => return Ok(Some(end)),
            RequestEnd::Expired(proof) if has_expired_all(&proof) => return Ok(Some(end)),
            RequestEnd::Preempted(_) => {
                self.turn.record_loss();
                return Ok(None);
            }
            RequestEnd::Expired(_) => "a request expired".to_owned(),
            RequestEnd::Unknown(cause) => cause,
        };
        for row in &mut self.result.rows {
            if matches!(row, RowState::Unsent(_) | RowState::Expired) {
                *row = RowState::Unknown;
            }
        }
        Ok(Some(RunEnd::Unknown(format!(
            "an earlier attempt of this run may still execute: {cause}"
        ))))
    }

    /// Waits for the run's turn, and reads the ledger. Returns whether the plan is still current.
    async fn check_new_payments(&mut self) -> Result<bool> {
        let (index, after) = (self.index, self.check.time.height);
        let has_changed = self.check.update_view(self.ledger, index, &mut self.turn).await?;
        let is_relevant = |saved: &SavedTransfer| {
            !self.latencies.contains_key(&saved.request_id)
                && (saved.get_run() == Some(self.result.name.id)
                    || self.check.programs.may_match(saved))
        };
        let is_current = || {
            Ok(self.context == Some(self.read_context()?)
                && !index.has_transfer_above(after, is_relevant)?)
        };
        if has_changed || self.check.read_view(index, is_current)? != Some(true) {
            self.context = None;
        }
        Ok(self.context.is_some())
    }

    fn read_context(&self) -> Result<PlanContext> {
        let (gap, run) = (self.index.find_gap()?, self.index.resolve_name(&self.result.name)?.id);
        Ok(PlanContext {
            gap,
            run,
            is_name_used: self.index.find_named_call(&self.result.name)?.is_some(),
        })
    }

    /// `due` holds indices of payments. Returns `None` if some are unsent because of another payment.
    async fn send_payments(
        &mut self,
        mut due: &[usize],
        concurrency: usize,
        report_progress: impl Fn(usize),
    ) -> Result<Option<RunEnd>> {
        let (guard_keys, timeout) = (list_run_guards(), self.options.timeout);
        let (lifetime, deadline_ms) = (self.options.get_lifetime(), self.options.deadline_ms);
        let mut sender = Sender::new(self.ledger, Lane::Rows, self.check.time);
        let mut opening = Some(Header::Opening {
            name: self.result.name.clone(),
            is_repeat: self.options.intent.is_repeat,
            checkpoint: Checkpoint { height: self.check.time.height, ..Checkpoint::default() },
            file_digest: Some(self.file.compute_digest()),
        });
        let (mut free_guards, mut end) = (vec![&guard_keys[..]], Some(RunEnd::Finished));
        let (mut has_lost, mut is_overdue) = (false, false);
        if let Some(proof) = prove_missed_deadline(self.ledger, self.check.time, deadline_ms) {
            return Ok(Some(RunEnd::DeadlinePassed(proof)));
        }
        loop {
            // After a request without a receipt, later ones are not signed: they may depend on it.
            while matches!(end, Some(RunEnd::Finished))
                && !due.is_empty()
                && sender.poll_uplink().await
                && let Some(guards) = free_guards.pop()
            {
                let Some(expiry_ms) = select_expiry_ms(self.ledger, lifetime, deadline_ms) else {
                    (end, is_overdue) = (None, true);
                    break;
                };
                let header = opening.take().unwrap_or(Header::Continuation(self.result.name.id));
                let mut header_calls = header.encode_calls(guards);
                let payments;
                (payments, due) =
                    due.split_at(self.count_fitting_payments(due, header_calls.len() + 1));
                let reservation = self.turn.get_reservation().filter(|_| due.is_empty());
                header_calls.extend(reservation.map(create_empty_call));
                header_calls.extend(self.create_length_calls(payments));
                let calls = payments.iter().flat_map(|&index| self.create_calls(index));
                sender.start_request(
                    (payments, guards),
                    calls.chain(header_calls).collect(),
                    expiry_ms,
                    Instant::now() + timeout,
                )?;
            }
            let request_ends = sender.wait_for_ends().await;
            if request_ends.is_empty() {
                if has_lost {
                    self.turn.record_loss();
                }
                if is_overdue && end.is_none() {
                    let advance = advance_ledger_time(self.ledger, self.deadline).await;
                    end = advance.err().map(RunEnd::Unknown);
                }
                if matches!(end, Some(RunEnd::Unknown(_))) {
                    // Until a request of this command is saved, one of an earlier command may pay any row.
                    let is_new = self.options.intent.name.is_none() && !is_overdue;
                    if !is_new && (self.latencies.is_empty() || sender.has_conflict) {
                        self.set_states(due, RowState::Unknown);
                    }
                }
                return Ok(end);
            }
            let mut is_outdated = sender.has_conflict && !due.is_empty();
            for ((payments, guards), request_end) in request_ends {
                match request_end {
                    RequestEnd::Saved(calls, latency) => {
                        free_guards.extend(guards.chunks(1).take(concurrency));
                        report_progress(calls.iter().map(|call| call.outcomes.len()).sum());
                        self.record_calls(payments, calls, latency);
                    }
                    RequestEnd::Preempted(_) => (is_outdated, has_lost) = (true, true),
                    RequestEnd::Expired(expiry) => {
                        self.set_states(payments, RowState::Expired);
                        let checked = sender.get_checked_time();
                        let proof = prove_missed_deadline(self.ledger, checked, deadline_ms)
                            .filter(|_| !sender.has_conflict);
                        end = Some(proof.map_or(RunEnd::Expired(expiry), RunEnd::DeadlinePassed));
                    }
                    RequestEnd::Unknown(cause) => {
                        self.set_states(payments, RowState::Unknown);
                        end = Some(RunEnd::Unknown(cause));
                    }
                }
            }
            // After a failed read, the next check reports the cause.
            if matches!(end, Some(RunEnd::Finished))
                && (is_outdated
                    || !due.is_empty() && self.find_program_payment().await.unwrap_or(true))
            {
                end = None;
            }
        }
    }

    /// Whether a program with a key has paid something that may match the file. It takes no lock, so the ledger
    /// does not exclude the rows that are yet to be sent.
    async fn find_program_payment(&mut self) -> Result<bool> {
        if self.options.intent.is_repeat {
            return Ok(false);
        }
        let keys =
            self.ledger.read_lane(Lane::Keys, self.check.programs.height, Duration::ZERO).await?;
        if keys.links.is_empty() {
            return Ok(false);
        }
        let end = self.index.synchronize_view(self.ledger, false).await?.0.height;
        let is_found = self.check.programs.read_new_payments(self.ledger, self.index, end).await?;
        self.context.take_if(|_| is_found);
        Ok(is_found)
    }

    fn create_calls(&self, payment_index: usize) -> impl Iterator<Item = Call> + use<L> {
        let payment = &self.file.payments[payment_index];
        payment.create_calls(self.file.get_rows(payment), self.result.keys[payment_index])
    }

    /// The last calls of a request with `payments`.
    fn create_length_calls(&self, payments: &[usize]) -> impl Iterator<Item = Call> + use<L> {
        let lengths = payments.iter().flat_map(|&it| self.file.payments[it].iterate_id_lengths());
        encode_lengths(self.result.keys[payments[0]], lengths).into_iter().map(create_empty_call)
    }

    /// How many of `due` fit in one request beside `call_count` other calls.
    fn count_fitting_payments(&self, due: &[usize], mut call_count: usize) -> usize {
        let (mut row_count, mut has_lengths) = (0, false);
        let fitting = due.iter().map(|&index| &self.file.payments[index]).take_while(|payment| {
            row_count += payment.rows.len();
            call_count += payment.count_calls();
            has_lengths |= payment.iterate_id_lengths().any(IdLength::is_known);
            let length_call_count = if has_lengths { count_length_calls(row_count) } else { 0 };
            row_count <= MAX_REQUEST_OPERATIONS
                && call_count + length_call_count <= MAX_REQUEST_CALLS
        });
        fitting.count()
    }

    fn record_calls(&mut self, payments: &[usize], calls: Vec<SavedCall>, latency: Duration) {
        self.deadline = Instant::now() + self.options.timeout;
        self.latencies.insert(calls[0].request_id, latency);
        self.result.height = calls[0].time.height;
        let calls = calls.into_iter().filter(|call| !call.outcomes.is_empty());
        for (&payment_index, call) in payments.iter().zip(calls) {
            let (rows, run) =
                (self.file.payments[payment_index].rows.clone(), Some(self.result.name.id));
            let SavedCall { time, first_index, request_id, outcomes } = call;
            for ((row_index, outcome), index) in rows.zip(outcomes).zip(first_index..) {
                let record = RowRecord { outcome, time, index, request_id, run };
                self.result.rows[row_index] = self.convert_record(&record);
                self.plan.records[row_index] = Some(record);
            }
        }
    }

    fn set_states(&mut self, payments: &[usize], state: RowState) {
        for &payment_index in payments {
            self.result.rows[self.file.payments[payment_index].rows.clone()].fill(state);
        }
    }

    fn convert_record(&self, record: &RowRecord) -> RowState {
        let payer = match self.latencies.get(&record.request_id) {
            Some(&latency) => Payer::ThisCommand { latency },
            None if record.run == Some(self.result.name.id) => Payer::ThisRun,
            None => Payer::Other,
        };
        RowState::Saved { outcome: record.outcome, time: record.time, index: record.index, payer }
    }
}

/// For payments whose order cannot matter.
fn select_concurrency<'a>(due: impl Iterator<Item = &'a Payment> + Clone) -> usize {
    let row_count: usize = due.clone().map(|payment| payment.rows.len()).sum();
    let call_count: usize = due.map(Payment::count_calls).sum();
    match row_count.div_ceil(MAX_REQUEST_OPERATIONS).max(call_count.div_ceil(MAX_REQUEST_CALLS)) {
        ..=MAX_SEQUENTIAL_REQUESTS => 1,
        request_count => MAX_ROWS_IN_FLIGHT * request_count / row_count,
    }
}

impl RowState {
    /// The saved or predicted outcome.
    pub fn get_outcome(self) -> Option<Outcome> {
        match self {
            Self::Unsent(outcome) | Self::Saved { outcome, .. } => Some(outcome),
            Self::Expired | Self::Unknown | Self::Held => None,
        }
    }

    /// `None` unless the row is paid.
    pub fn get_payer(self) -> Option<Payer> {
        match self {
            Self::Saved { outcome: Outcome::Applied, payer, .. } => Some(payer),
            _ => None,
        }
    }
}

impl RowRecord {
    pub fn new(saved: &SavedTransfer) -> Self {
        let SavedTransfer { outcome, time, index, request_id, .. } = *saved;
        Self { outcome, time, index, request_id, run: saved.get_run() }
    }
}
