//! Sends a schedule open-loop: a transfer leaves at its scheduled time whatever became of earlier
//! ones, and its latency counts from that time, so a stall in this process is charged too.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::Serialize;
use silverbrook_cli_support::table::receipts::RowStatus;
use silverbrook_cli_support::table::transfers::ScheduledTransfer;
use silverbrook_client::Client;
use silverbrook_types::{AccountId, GrantId, MemberIndex, Operation, Transfer};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use crate::gateway::GatewayTarget;
use crate::recorder::Recorder;
use crate::report::{Sample, compute_percentile, convert_to_ms};
use crate::sender::MemberSender;

const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// The milliseconds of the schedule that are generated ahead.
const READ_AHEAD_COUNT: usize = 1000;

/// A row of the schedule, with the member that signs it.
#[derive(Clone, Copy)]
pub struct LoadRow {
    pub row_index: usize,
    pub member: MemberIndex,
    /// Among the member's rows.
    pub member_row_index: usize,
    pub transfer: ScheduledTransfer,
    /// Present if `member` is the grantee of the debited account.
    pub grant_id: Option<GrantId>,
}

#[derive(Debug, Serialize)]
pub struct ReadReport {
    reads: usize,
    failed_reads: usize,
    read_p50_ms: Option<f64>,
    read_p99_ms: Option<f64>,
}

/// Returns the results of `rows`, at the latest `drain_timeout` after the last send, and the longest
/// delay of a send or a refusal.
pub async fn send_transfers(
    senders: &HashMap<MemberIndex, MemberSender>,
    gateway: Option<&GatewayTarget>,
    rows: impl Iterator<Item = LoadRow> + Send + 'static,
    start: Instant,
    drain_timeout: Duration,
    progress: &ProgressBar,
) -> (Vec<Sample>, Duration) {
    let recorder = Arc::new(Mutex::new(Recorder::default()));
    // The channel closes when the last task drops its sender.
    let (running, mut finished) = mpsc::channel::<()>(1);
    let start_group = |group: &[LoadRow]| {
        let (id, row_count) = (recorder.lock().start_group(group), group.len() as u64);
        let (recorder, running, progress) = (recorder.clone(), running.clone(), progress.clone());
        move |get_status: &dyn Fn(usize) -> RowStatus| {
            recorder.lock().finish_group(id, get_status);
            progress.inc(row_count);
            drop(running);
        }
    };
    let (mut milliseconds, max_delay_us) = (group_by_time(rows), Arc::<AtomicU64>::default());
    while let Some(mut rows) = milliseconds.recv().await {
        let scheduled_at = start + Duration::from_millis(rows[0].transfer.offset_ms.into());
        if Instant::now() < scheduled_at {
            sleep_until(scheduled_at.into()).await;
        }
        if let Some(gateway) = gateway {
            let carried = rows.extract_if(.., |row| gateway.carries_row(row.member, row.row_index));
            for group in carried.collect_vec().chunks(gateway.max_call_length) {
                let finish_group = start_group(group);
                gateway.start_call(group.to_vec(), scheduled_at, move |result| {
                    let statuses = result
                        .inspect_err(|error| tracing::debug!("a gateway call failed: {error:#}"))
                        .unwrap_or_default();
                    finish_group(&|index| {
                        statuses.get(index).copied().unwrap_or(RowStatus::Unknown)
                    });
                });
            }
        }
        for rows in rows.chunk_by(|left, right| left.member == right.member) {
            let sender = &senders[&rows[0].member];
            for group in rows.chunks(sender.get_max_group_length()) {
                let finish_group = start_group(group);
                let operations = group.iter().map(create_operation).collect();
                let Ok(completion) = sender.send_operations(operations) else {
                    finish_group(&|_| RowStatus::Refused);
                    continue;
                };
                let max_delay_us = max_delay_us.clone();
                tokio::spawn(async move {
                    let Ok(completion) = completion.await else {
                        record_delay(&max_delay_us, scheduled_at);
                        return finish_group(&|_| RowStatus::Refused);
                    };
                    let latency = scheduled_at.elapsed();
                    finish_group(&|index| RowStatus::new(&completion, index, latency));
                });
            }
        }
        record_delay(&max_delay_us, scheduled_at);
    }
    drop(running);
    _ = timeout(drain_timeout, finished.recv()).await;
    let max_delay = Duration::from_micros(max_delay_us.load(Ordering::Relaxed));
    (std::mem::take(&mut *recorder.lock()).into_samples(), max_delay)
}

fn record_delay(max_delay_us: &AtomicU64, scheduled_at: Instant) {
    max_delay_us.fetch_max(scheduled_at.elapsed().as_micros() as u64, Ordering::Relaxed);
}

/// Reads `rows` on a thread of its own, and yields each millisecond's, sorted by member.
fn group_by_time(
    rows: impl Iterator<Item = LoadRow> + Send + 'static,
) -> mpsc::Receiver<Vec<LoadRow>> {
    let (sender, receiver) = mpsc::channel(READ_AHEAD_COUNT);
    std::thread::spawn(move || {
        (rows.chunk_by(|row| row.transfer.offset_ms).into_iter()).try_for_each(|(_, rows)| {
            sender.blocking_send(rows.sorted_by_key(|row| row.member).collect())
        })
    });
    receiver
}

/// Reads `accounts` in turn at `rate` per second for `duration`, through `clients` in turn.
pub async fn send_reads(
    clients: Vec<Client>,
    accounts: Vec<AccountId>,
    rate: f64,
    start: Instant,
    duration: Duration,
) -> ReadReport {
    let mut tasks = JoinSet::new();
    let mut latencies_us = Vec::new();
    let targets = accounts.iter().cycle().zip(clients.iter().cycle());
    let read_count = (rate * duration.as_secs_f64()) as usize;
    for (index, (&account, client)) in targets.take(read_count).enumerate() {
        let scheduled_at = start + Duration::from_secs_f64(index as f64 / rate);
        if Instant::now() < scheduled_at {
            sleep_until(scheduled_at.into()).await;
        }
        let client = client.clone();
        tasks.spawn(async move {
            let result = client.get_account(account, Default::default(), READ_TIMEOUT).await;
            (result.map_or(u64::MAX, |_| scheduled_at.elapsed().as_micros() as u64), 1)
        });
        latencies_us.extend(std::iter::from_fn(|| tasks.try_join_next()).flatten());
    }
    latencies_us.extend(tasks.join_all().await);
    ReadReport {
        reads: latencies_us.len(),
        failed_reads: latencies_us
            .iter()
            .filter(|&&(latency_us, _)| latency_us == u64::MAX)
            .count(),
        read_p50_ms: convert_to_ms(compute_percentile(&mut latencies_us, 50)),
        read_p99_ms: convert_to_ms(compute_percentile(&mut latencies_us, 99)),
    }
}

fn create_operation(row: &LoadRow) -> Operation {
    let ScheduledTransfer { from, to, amount, .. } = row.transfer;
    let transfer = Transfer { from, to, amount, reference: row.row_index as u64, linked: false };
    Operation::from_debit(transfer, row.grant_id)
}
