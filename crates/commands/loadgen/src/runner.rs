//! Sends a schedule open-loop: a transfer leaves at its scheduled time whatever became of earlier
//! ones, and its latency counts from that time, so a stall in this process is charged too.

use std::collections::HashMap;
use std::iter::zip;
use std::sync::Arc;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::Serialize;
use silverbrook_cli_support::table::receipts::RowStatus;
use silverbrook_cli_support::table::transfers::ScheduledTransfer;
use silverbrook_client::Client;
use silverbrook_types::{AccountId, MemberIndex, Operation, Transfer};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use crate::gateway::GatewayTarget;
use crate::report::{compute_percentile, convert_to_ms};
use crate::sender::MemberSender;

const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// A row of the schedule, with the member that signs it.
#[derive(Clone, Copy)]
pub struct LoadRow {
    pub row_index: usize,
    pub member: MemberIndex,
    pub transfer: ScheduledTransfer,
}

#[derive(Debug, Serialize)]
pub struct ReadReport {
    reads: usize,
    failed_reads: usize,
    read_p50_ms: Option<f64>,
    read_p99_ms: Option<f64>,
}

/// Returns the status of each of `rows`, at the latest `drain_timeout` after the last send, and the
/// longest delay of a send or a refusal.
pub async fn send_transfers(
    senders: &HashMap<MemberIndex, MemberSender>,
    gateway: Option<&GatewayTarget>,
    rows: &[LoadRow],
    start: Instant,
    drain_timeout: Duration,
    progress: &ProgressBar,
) -> (Vec<RowStatus>, Duration) {
    let statuses = Arc::new(Mutex::new(vec![RowStatus::Unknown; rows.len()]));
    // The channel closes when the last task drops its sender.
    let (running, mut finished) = mpsc::channel::<()>(1);
    let (mut first_index, mut max_send_delay) = (0, Duration::ZERO);
    for due_rows in rows.chunk_by(|a, b| a.transfer.offset_ms == b.transfer.offset_ms) {
        let scheduled_at = start + Duration::from_millis(due_rows[0].transfer.offset_ms.into());
        if Instant::now() < scheduled_at {
            sleep_until(scheduled_at.into()).await;
        }
        let mut indices = (first_index..first_index + due_rows.len()).collect_vec();
        first_index += due_rows.len();
        if let Some(gateway) = gateway {
            let carried = indices.extract_if(.., |&mut index| gateway.carries_row(&rows[index]));
            for group in carried.collect_vec().chunks(gateway.max_call_length) {
                let call_rows = group.iter().map(|&index| rows[index]).collect_vec();
                let (group, statuses) = (group.to_vec(), statuses.clone());
                let (running, progress) = (running.clone(), progress.clone());
                gateway.start_call(call_rows, scheduled_at, move |result| {
                    progress.inc(group.len() as u64);
                    let mut statuses = statuses.lock();
                    match result {
                        Ok(saved) => {
                            zip(group, saved).for_each(|(index, status)| statuses[index] = status)
                        }
                        Err(error) => tracing::debug!("a gateway call failed: {error:#}"),
                    }
                    drop(running);
                });
            }
        }
        indices.sort_by_key(|&index| rows[index].member);
        let by_member = indices.chunk_by(|&a, &b| rows[a].member == rows[b].member);
        let get_sender = |indices: &[usize]| &senders[&rows[indices[0]].member];
        for group in by_member.flat_map(|rows| rows.chunks(get_sender(rows).get_max_group_length()))
        {
            let operations = group.iter().map(|&index| create_operation(&rows[index])).collect();
            let Ok(completion) = get_sender(group).send_operations(operations) else {
                let mut statuses = statuses.lock();
                group.iter().for_each(|&index| statuses[index] = RowStatus::Refused);
                progress.inc(group.len() as u64);
                continue;
            };
            let (group, statuses) = (group.to_vec(), statuses.clone());
            let (running, progress) = (running.clone(), progress.clone());
            tokio::spawn(async move {
                let completion = completion.await;
                let latency = scheduled_at.elapsed();
                progress.inc(group.len() as u64);
                let mut statuses = statuses.lock();
                for (operation_index, index) in group.into_iter().enumerate() {
                    statuses[index] = RowStatus::new(&completion, operation_index, latency);
                }
                drop(running);
            });
        }
        max_send_delay = max_send_delay.max(scheduled_at.elapsed());
    }
    drop(running);
    _ = timeout(drain_timeout, finished.recv()).await;
    (statuses.lock().clone(), max_send_delay)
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
            result.map_or(u64::MAX, |_| scheduled_at.elapsed().as_micros() as u64)
        });
        latencies_us.extend(std::iter::from_fn(|| tasks.try_join_next()).flatten());
    }
    latencies_us.extend(tasks.join_all().await);
    ReadReport {
        reads: latencies_us.len(),
        failed_reads: latencies_us.iter().filter(|&&latency_us| latency_us == u64::MAX).count(),
        read_p50_ms: convert_to_ms(compute_percentile(&mut latencies_us, 50)),
        read_p99_ms: convert_to_ms(compute_percentile(&mut latencies_us, 99)),
    }
}

fn create_operation(row: &LoadRow) -> Operation {
    let ScheduledTransfer { from, to, amount, .. } = row.transfer;
    Operation::Transfer(Transfer {
        from,
        to,
        amount,
        reference: row.row_index as u64,
        linked: false,
    })
}
