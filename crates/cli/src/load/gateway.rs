//! Load through a gateway process. A control group of the same member's transfers uses the client
//! library during the same run, so that the ledger's own latency cancels out of the comparison.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use itertools::{Either, Itertools};
use reqwest::header::CONTENT_TYPE;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use silverbrook_api::Problem;
use silverbrook_types::{Height, MemberIndex};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::report::{Report, Sample};
use super::runner::LoadRow;
use crate::table::receipts::{RowStatus, parse_transfer_outcome};

/// One in this many of the member's rows is in the control group.
const CONTROL_INTERVAL: usize = 8;
/// Coprime to `CONTROL_INTERVAL`, so that each connection carries an equal share.
const CONNECTION_COUNT: usize = 7;

/// Kills the gateway and deletes its data when dropped. It is separate from [`GatewayTarget`],
/// which unfinished calls keep alive until the process exits.
pub struct GatewayGuard {
    _process: Child,
    _directory: TempDir,
}

pub struct GatewayTarget {
    pub max_call_length: usize,
    member: MemberIndex,
    connections: Vec<reqwest::Client>,
    url: reqwest::Url,
    token: String,
}

#[derive(Debug, Serialize)]
pub struct GatewayReport {
    saved_per_second: f64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    /// Relative to the same percentile of the control group.
    added_p50_ms: Option<f64>,
    added_p99_ms: Option<f64>,
}

#[derive(Deserialize)]
struct Announcement {
    url: String,
}

#[derive(Deserialize)]
struct SavedSubmission {
    height: Height,
    results: Vec<OperationResult>,
}

#[derive(Deserialize)]
struct OperationResult {
    status: String,
    index: u32,
}

impl GatewayTarget {
    pub async fn start(
        cluster: &Path,
        member: MemberIndex,
        max_call_length: usize,
    ) -> anyhow::Result<(Arc<Self>, GatewayGuard)> {
        // Not the system's temporary directory, where an fsync may cost nothing.
        let directory = TempDir::with_prefix_in("gateway-", cluster)?;
        let token_path = directory.path().join("token");
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["gateway", "--create", "--listen", "127.0.0.1:0"]);
        command.arg("--member").arg(member.to_string()).arg("--cluster").arg(cluster);
        command.arg("--data-dir").arg(directory.path().join("data"));
        command.arg("--token-file").arg(&token_path);
        let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let stdout = process.stdout.take().expect("standard output is piped");
        let line = BufReader::new(stdout).lines().next_line().await?;
        let Announcement { url } =
            serde_json::from_str(&line.context("the gateway did not start")?)?;
        let create_connection = |_| {
            reqwest::Client::builder().http2_prior_knowledge().tls_certs_only([]).no_proxy().build()
        };
        let target = Self {
            max_call_length,
            member,
            connections: (0..CONNECTION_COUNT).map(create_connection).try_collect()?,
            url: format!("{url}/v1/transfers").parse()?,
            token: std::fs::read_to_string(token_path)?.trim().to_owned(),
        };
        Ok((Arc::new(target), GatewayGuard { _process: process, _directory: directory }))
    }

    pub fn carries_row(&self, row: &LoadRow) -> bool {
        row.member == self.member && !row.row_index.is_multiple_of(CONTROL_INTERVAL)
    }

    /// `samples[i]` is the result of `rows[i]`.
    pub fn compare_samples(&self, rows: &[LoadRow], samples: &[Sample]) -> GatewayReport {
        let own_rows = rows.iter().zip(samples).filter(|(row, _)| row.member == self.member);
        let (carried, control): (Vec<_>, Vec<_>) = own_rows.partition_map(|(row, &sample)| {
            if self.carries_row(row) { Either::Left(sample) } else { Either::Right(sample) }
        });
        let (carried, control) = (Report::new(&carried), Report::new(&control));
        let subtract = |a: Option<f64>, b: Option<f64>| Some(((a? - b?) * 1e3).round() / 1e3);
        GatewayReport {
            saved_per_second: carried.saved_per_second,
            p50_ms: carried.p50_ms,
            p99_ms: carried.p99_ms,
            added_p50_ms: subtract(carried.p50_ms, control.p50_ms),
            added_p99_ms: subtract(carried.p99_ms, control.p99_ms),
        }
    }

    /// Repeats one call until it is saved or fails for good, and returns the status of each row.
    pub async fn post_transfers(
        &self,
        rows: &[LoadRow],
        scheduled_at: Instant,
    ) -> anyhow::Result<Vec<RowStatus>> {
        let transfers = rows.iter().map(|LoadRow { row_index, transfer, .. }| {
            json!({
                "from": transfer.from,
                "to": transfer.to,
                "amount": transfer.amount,
                "reference": row_index.to_string(),
            })
        });
        let body = json!({ "transfers": transfers.collect::<Value>() }).to_string();
        let key = uuid::Uuid::now_v7().to_string();
        let connection = &self.connections[rows[0].row_index % CONNECTION_COUNT];
        let SavedSubmission { height, results } = loop {
            let call = connection.post(self.url.clone()).bearer_auth(&self.token);
            let call =
                call.header("idempotency-key", &key).header(CONTENT_TYPE, "application/json");
            let response = call.body(body.clone()).send().await?;
            if response.status().is_success() {
                break serde_json::from_slice(&response.bytes().await?)?;
            }
            let problem: Problem = serde_json::from_slice(&response.bytes().await?)?;
            tokio::time::sleep(Duration::from_millis(problem.retry_after_ms.ok_or(problem)?)).await;
        };
        let latency_us = scheduled_at.elapsed().as_micros() as u64;
        let convert_result = |OperationResult { status, index }| {
            let outcome = parse_transfer_outcome(&status).context(status)?;
            Ok(RowStatus::Saved { outcome, height, index, latency_us })
        };
        results.into_iter().map(convert_result).collect()
    }
}
