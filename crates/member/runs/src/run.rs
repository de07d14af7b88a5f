//! Pays the unpaid rows of a file.
//!
//! Each request carries one of the member's guard keys, and the first request after a plan carries
//! all of them. So the ledger orders that request only if the plan has seen every row of every run,
//! and then orders no request of an older plan. A command that is preempted plans again.
//! A request also carries the keys of its rows' references and ids, which exclude a concurrent `transfer`
//! or file of a gateway.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use itertools::Itertools;
use silverbrook_client::DEFAULT_EXPIRY;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_REQUEST_CALLS, MAX_REQUEST_OPERATIONS};
use silverbrook_types::{Call, Height, KeyDigest, KeyedRequest, Outcome, RequestId};
use tokio::time::Instant;

use crate::error::Result;
use crate::guard::{list_group_keys, list_oversized_group_keys, list_run_guards};
use crate::key_monitor::KeyMonitor;
use crate::name::RunId;
use crate::payment::{Payment, create_empty_call};
use crate::plan::plan_run;
use crate::plan_cache::{PlanCache, PlanContext};
use crate::prediction::{PayeeCache, predict_outcomes};
use crate::record::{Header, SavedTransfer};
use crate::sender::{RequestEnd, Sender};
use crate::{Index, Intent, Ledger, LedgerTime, PaymentFile, RunError, RunName, SavedCall};

/// Two full batches.
const MAX_ROWS_IN_FLIGHT: usize = 2 * MAX_BATCH_OPERATIONS;
/// Up to this many, waiting for each request in turn takes only seconds.
const MAX_SEQUENTIAL_REQUESTS: usize = 8;
/// Leaves room in a request for a header with all guard keys.
const MAX_PAYMENT_CALLS: usize = MAX_REQUEST_CALLS - 128;

#[derive(Clone, Debug)]
pub struct RunOptions {
    pub intent: Intent,
    /// Random. It becomes the name of a run that `intent` gives none.
    pub nonce: [u8; 8],
    pub is_dry_run: bool,
    /// Sends the rows although only some of them would apply.
    pub allows_partial: bool,
    /// Requests in flight. The default is 1 unless the order of the rows cannot matter.
    pub concurrency: Option<usize>,
    /// For each request.
    pub timeout: Duration,
}

pub struct RunResult {
    pub name: RunName,
    /// `rows` shows the ledger at this height.
    pub height: Height,
    pub rows: Vec<RowState>,
    pub end: RunEnd,
    /// The first plan has seen the ledger through this height.
    pub(crate) start_height: Height,
    /// For each payment.
    pub(crate) keys: Vec<KeyDigest>,
}

#[derive(Debug)]
pub enum RunEnd {
    /// Every row is saved, or in a dry run predicted.
    Finished,
    /// Nothing was sent, because only some rows would apply.
    Partial,
    Expired,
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

/// A payment to send.
struct DuePayment {
    payment_index: usize,
    /// Those that no earlier payment has, since requests that share a key exclude each other.
    reference_keys: Vec<KeyDigest>,
    /// Whether those do not fit in a request, which then has the overflow keys instead.
    is_oversized: bool,
    call_count: usize,
}

struct RunPayment<'a, L> {
    ledger: &'a L,
    index: &'a Index,
    file: &'a PaymentFile,
    options: &'a RunOptions,
    result: RunResult,
    /// Of this command's saved requests.
    latencies: HashMap<RequestId, Duration>,
    cache: PlanCache,
    payees: PayeeCache,
    /// The reference keys of each payment.
    payment_keys: Vec<Vec<KeyDigest>>,
    /// Of the due payments of the last plan.
    reference_keys: HashSet<KeyDigest>,
    /// The ledger's time at the first plan.
    start_ms: Option<u64>,
    /// For the next saved request.
    deadline: Instant,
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
    let name = options.intent.name.clone().unwrap_or(RunId(options.nonce).into());
    let (rows, keys, end) = (Vec::new(), Vec::new(), RunEnd::Finished);
    let result = RunResult { name, height: Height(0), rows, end, start_height: Height(0), keys };
    let (latencies, deadline) = (HashMap::new(), Instant::now() + options.timeout);
    let mut payment = RunPayment {
        ledger,
        index,
        file,
        options,
        result,
        latencies,
        cache: PlanCache::default(),
        payees: PayeeCache::default(),
        payment_keys: file.payments.iter().map(|it| list_group_keys(file.get_rows(it))).collect(),
        reference_keys: HashSet::new(),
        start_ms: None,
        deadline,
    };
    let end = loop {
        match payment.plan_and_send(&report_progress).await.transpose() {
            Some(end) => break end,
            None if Instant::now() > payment.deadline => break Err(RunError::Contended),
            None => tracing::info!("another command has paid rows; checking the file again"),
        }
    };
    match end {
        Err(error) if payment.latencies.is_empty() => Err(error),
        end => Ok(RunResult { end: end.unwrap_or_else(RunEnd::Failed), ..payment.result }),
    }
}

/// Reads a finished run into the index, where it outlasts pruning.
pub async fn index_run(ledger: &impl Ledger, index: &Index, result: &RunResult) -> Result<()> {
    if matches!(result.end, RunEnd::Finished) {
        index.synchronize_payments(ledger).await?;
    }
    Ok(())
}

/// Must be a command's last step, since an unnamed repeat on this host is a new run from then on.
pub fn finish_run(index: &Index, result: &RunResult) -> Result<()> {
    if result.rows.iter().all(|row| row.get_payer().is_some()) {
        index.mark_reported(&result.name.id.0)?;
    }
    Ok(())
}

impl<L: Ledger> RunPayment<'_, L> {
    /// Returns `None` if another command preempted this one.
    async fn plan_and_send(&mut self, report_progress: impl Fn(usize)) -> Result<Option<RunEnd>> {
        let Self { ledger, index, file, options, .. } = *self;
        let checked = index.synchronize_payments(ledger).await?;
        if self.start_ms.is_none() {
            self.result.start_height = checked.height;
        }
        let start_ms = *self.start_ms.get_or_insert(checked.timestamp_ms);
        let call_count = (file.payments.iter().zip(&self.payment_keys))
            .map(|(payment, keys)| payment.count_calls() + keys.len())
            .fold(0, Ord::max)
            .min(MAX_PAYMENT_CALLS);
        let (checkpoint, name) = index.read_snapshot(|| {
            let name = index.resolve_name(&self.result.name)?;
            let context =
                PlanContext { epoch: ledger.get_epoch(), gap: index.find_gap()?, run: name.id };
            let is_own = |id: &RequestId| self.latencies.contains_key(id);
            if self.cache.advance_to_height(index, file, checked.height, context, is_own)? {
                self.cache.plan = plan_run(index, file, &name, &options.intent, start_ms)?;
            }
            Ok((index.create_checkpoint(checked.height, ledger.get_time_ms(), call_count)?, name))
        })?;
        self.result.name = name.clone();
        if !options.is_dry_run {
            index.mark_all_reported(&std::mem::take(&mut self.cache.plan.skip_markers))?;
        }
        let plan = &self.cache.plan;
        // Once a request is saved, a rejection stands, so that the outcomes are those of file order.
        let is_final = |payment: &Payment| {
            plan.records[payment.rows.start].is_some_and(|record| {
                record.outcome.is_payment()
                    || self.latencies.contains_key(&record.request_id)
                    || !self.latencies.is_empty()
                        && matches!(self.result.rows[payment.rows.start], RowState::Saved { .. })
            })
        };
        let unpaid = file.payments.iter().filter(|payment| !is_final(payment)).collect_vec();
        let prediction = predict_outcomes(ledger, file, &unpaid, &mut self.payees).await?;

        let (mut due, mut rows) = (Vec::new(), Vec::with_capacity(file.rows.len()));
        self.reference_keys.clear();
        for (payment_index, payment) in file.payments.iter().enumerate() {
            let records = plan.records[payment.rows.clone()].iter().flatten();
            let predicted = prediction.outcomes[payment.rows.clone()].iter().copied();
            // A row that would only be rejected again keeps its first rejection.
            if is_final(payment)
                || records.clone().map(|record| record.outcome).eq(predicted.clone())
            {
                rows.extend(records.map(|record| self.convert_record(record)));
            } else {
                rows.extend(predicted.map(RowState::Unsent));
                let keys = self.payment_keys[payment_index].iter().copied();
                let reference_keys =
                    keys.filter(|&key| self.reference_keys.insert(key)).collect_vec();
                let mut call_count = payment.count_calls() + reference_keys.len();
                let is_oversized = call_count > MAX_PAYMENT_CALLS;
                if is_oversized {
                    self.reference_keys.extend(list_overflow_keys(file, payment, &reference_keys));
                    // No other payment of this size then shares its request, and so its keys.
                    call_count = MAX_PAYMENT_CALLS;
                }
                due.push(DuePayment { payment_index, reference_keys, is_oversized, call_count });
            }
        }
        (self.result.rows, self.result.keys, self.result.height) =
            (rows, plan.keys.clone(), checked.height);
        let due_rows = due.iter().flat_map(|due| file.payments[due.payment_index].rows.clone());
        let unpaid_rows = unpaid.iter().flat_map(|payment| payment.rows.clone());
        let is_partial =
            !unpaid_rows.map(|index| prediction.outcomes[index].is_payment()).all_equal();
        let is_finished = options.is_dry_run || due.is_empty();
        if is_finished || is_partial && !options.allows_partial && self.latencies.is_empty() {
            // The balances are newer than the plan, so rows that it counts as unpaid may be debited.
            if !prediction.outcomes.iter().all(|outcome| outcome.is_payment()) {
                index.synchronize_runs(ledger).await?;
                if !index.list_rows(name.id, checked.height)?.is_empty() {
                    return Ok(None);
                }
            }
            return Ok(Some(if is_finished { RunEnd::Finished } else { RunEnd::Partial }));
        }
        let concurrency = options.concurrency.unwrap_or(match prediction.is_order_independent {
            true => select_concurrency(&due, due_rows.count()),
            false => 1,
        });
        let concurrency = if due.iter().any(|due| due.is_oversized) { 1 } else { concurrency };
        tracing::info!("paying the run {name}");
        let header = Header::Opening { name, is_repeat: options.intent.is_repeat, checkpoint };
        self.send_payments(&due, header, checked, concurrency, report_progress).await
    }

    async fn send_payments(
        &mut self,
        mut due: &[DuePayment],
        opening: Header,
        checked: LedgerTime,
        concurrency: usize,
        report_progress: impl Fn(usize),
    ) -> Result<Option<RunEnd>> {
        let guard_keys = list_run_guards();
        let (timeout, mut sender) = (self.options.timeout, Sender::new(self.ledger, checked, true));
        let (mut opening, mut free_guards) = (Some(opening), vec![&guard_keys[..]]);
        let mut end = Some(RunEnd::Finished);
        let unsent_keys = if self.options.intent.is_repeat {
            HashSet::new()
        } else {
            self.reference_keys.clone()
        };
        let mut monitor = KeyMonitor { unsent_keys, height: checked.height };
        loop {
            // After a request without a receipt, later ones are not signed: they may depend on it.
            while matches!(end, Some(RunEnd::Finished))
                && !due.is_empty()
                && let Some(guards) = free_guards.pop()
            {
                let header = opening.take().unwrap_or(Header::Continuation(self.result.name.id));
                let header_calls = header.encode_calls(guards);
                let payments;
                (payments, due) =
                    due.split_at(self.count_fitting_payments(due, header_calls.len()));
                for key in payments.iter().flat_map(|due| &due.reference_keys) {
                    monitor.unsent_keys.remove(key);
                }
                let calls = payments.iter().flat_map(|due| self.create_calls(due));
                let (calls, expiry) = (calls.chain(header_calls), DEFAULT_EXPIRY.min(timeout / 2));
                sender.start_request(
                    (payments, guards),
                    calls.collect(),
                    self.ledger.compute_expiry_ms(expiry),
                    Instant::now() + timeout,
                )?;
            }
            let request_ends =
                sender.wait_for_ends(|request| self.is_conflict(request, &guard_keys)).await;
            if request_ends.is_empty() {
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
                    RequestEnd::Preempted(_) => is_outdated = true,
                    RequestEnd::Expired => {
                        self.set_states(payments, RowState::Expired);
                        end = Some(RunEnd::Expired);
                    }
                    RequestEnd::Unknown(cause) => {
                        self.set_states(payments, RowState::Unknown);
                        end = Some(RunEnd::Unknown(cause));
                    }
                }
            }
            // After a failed read, the next plan reports the cause.
            if matches!(end, Some(RunEnd::Finished))
                && (is_outdated || monitor.find_conflict(self.ledger).await.unwrap_or(true))
            {
                end = None;
            }
        }
    }

    /// Whether another command's `request` could change the plan.
    fn is_conflict(&self, request: &KeyedRequest, guard_keys: &[KeyDigest]) -> bool {
        Header::decode(request).is_some_and(|header| header.get_run().is_some())
            || request.calls.iter().any(|call| {
                self.reference_keys.contains(&call.key) || guard_keys.contains(&call.key)
            })
    }

    fn create_calls(&self, due: &DuePayment) -> impl Iterator<Item = Call> {
        let (payment, key) =
            (&self.file.payments[due.payment_index], self.result.keys[due.payment_index]);
        let keys = match due.is_oversized {
            true => list_overflow_keys(self.file, payment, &due.reference_keys),
            false => due.reference_keys.clone(),
        };
        let guards = keys.into_iter().map(create_empty_call);
        payment.create_calls(self.file.get_rows(payment), key).chain(guards)
    }

    /// How many of `due` fit in one request beside the `call_count` calls of its header.
    fn count_fitting_payments(&self, due: &[DuePayment], mut call_count: usize) -> usize {
        let mut row_count = 0;
        let fitting = due.iter().take_while(|due| {
            row_count += self.file.payments[due.payment_index].rows.len();
            call_count += due.call_count;
            row_count <= MAX_REQUEST_OPERATIONS && call_count <= MAX_REQUEST_CALLS
        });
        fitting.count()
    }

    fn record_calls(&mut self, payments: &[DuePayment], calls: Vec<SavedCall>, latency: Duration) {
        self.deadline = Instant::now() + self.options.timeout;
        self.latencies.insert(calls[0].request_id, latency);
        self.result.height = calls[0].time.height;
        let calls = calls.into_iter().filter(|call| !call.outcomes.is_empty());
        for (&DuePayment { payment_index, .. }, call) in payments.iter().zip(calls) {
            let (rows, run) =
                (self.file.payments[payment_index].rows.clone(), Some(self.result.name.id));
            let SavedCall { time, first_index, request_id, outcomes } = call;
            for ((row_index, outcome), index) in rows.zip(outcomes).zip(first_index..) {
                let record = RowRecord { outcome, time, index, request_id, run };
                self.result.rows[row_index] = self.convert_record(&record);
                self.cache.plan.records[row_index] = Some(record);
            }
        }
    }

    fn set_states(&mut self, payments: &[DuePayment], state: RowState) {
        for &DuePayment { payment_index, .. } in payments {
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

fn list_overflow_keys(
    file: &PaymentFile,
    payment: &Payment,
    own_keys: &[KeyDigest],
) -> Vec<KeyDigest> {
    list_oversized_group_keys(
        file.get_rows(payment),
        own_keys,
        MAX_PAYMENT_CALLS.saturating_sub(payment.count_calls()),
    )
}

/// For `row_count` rows whose order cannot matter.
fn select_concurrency(due: &[DuePayment], row_count: usize) -> usize {
    let call_count: usize = due.iter().map(|due| due.call_count).sum();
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
            Self::Expired | Self::Unknown => None,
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
