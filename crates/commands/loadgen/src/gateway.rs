//! Load through a gateway process. A control group of the same member's transfers uses the client
//! library during the same run, so that the ledger's own latency cancels out of the comparison.
//!
//! The time that this process spends on responses counts as the gateway's, so it uses h2 directly,
//! with one task for each connection and all its calls.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use h2::client::SendRequest;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderValue, Request, StatusCode, Uri};
use serde::{Deserialize, Serialize};
use silverbrook_api::{Problem, paths};
use silverbrook_cli_support::table::receipts::{RowStatus, parse_transfer_outcome};
use silverbrook_client::Endpoint;
use silverbrook_devnet::gateway::GatewayProcess;
use silverbrook_types::{AccountId, Amount, Height, MemberIndex};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::sync::mpsc;

use crate::report::{Report, Sample};
use crate::runner::LoadRow;

/// One in this many of the member's rows is in the control group.
const CONTROL_INTERVAL: usize = 8;
/// Coprime to `CONTROL_INTERVAL`, so that each connection carries an equal share.
const CONNECTION_COUNT: usize = 7;
/// HTTP/2's default of 64 kB would hold back the responses of one batch.
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// Kills the gateway and deletes its data when dropped.
pub struct GatewayTarget {
    pub max_call_length: usize,
    member: MemberIndex,
    connections: Vec<mpsc::UnboundedSender<Call>>,
    _process: GatewayProcess,
    _directory: TempDir,
}

struct Call {
    rows: Vec<LoadRow>,
    scheduled_at: Instant,
    on_result: Box<dyn FnOnce(anyhow::Result<Vec<RowStatus>>) + Send>,
}

#[derive(Clone)]
struct TransfersRoute {
    uri: Uri,
    authorization: HeaderValue,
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

#[derive(Serialize)]
struct TransferList {
    transfers: Vec<TransferBody>,
}

#[derive(Serialize)]
struct TransferBody {
    from: AccountId,
    to: AccountId,
    amount: Amount,
    reference: Amount,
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
        daily_limit: Option<u64>,
    ) -> anyhow::Result<Self> {
        // Not the system's temporary directory, where an fsync may cost nothing.
        let directory = TempDir::with_prefix_in("gateway-", cluster)?;
        let token_path = directory.path().join("token");
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["gateway", "--create"]);
        command.arg("--member").arg(member.to_string()).arg("--cluster").arg(cluster);
        command.arg("--data-dir").arg(directory.path().join("data"));
        match daily_limit {
            Some(limit) => {
                command.arg("--tokens").arg(add_limited_token(&token_path, limit).await?)
            }
            None => command.arg("--token-file").arg(&token_path),
        };
        let process = GatewayProcess::start(command).await?;
        let url = &process.url;
        wait_until_ready(url).await?;
        let token = std::fs::read_to_string(token_path)?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.trim()))?;
        authorization.set_sensitive(true);
        let route = TransfersRoute { uri: format!("{url}/v1/transfers").parse()?, authorization };
        let spawn_connection = |_| {
            let ((sender, calls), route) = (mpsc::unbounded_channel(), route.clone());
            tokio::spawn(async move {
                if let Err(error) = route.send_calls(calls).await {
                    tracing::warn!("a connection to the gateway failed: {error:#}");
                }
            });
            sender
        };
        let connections = (0..CONNECTION_COUNT).map(spawn_connection).collect();
        Ok(Self { max_call_length, member, connections, _process: process, _directory: directory })
    }

    pub fn carries_row(&self, member: MemberIndex, row_index: usize) -> bool {
        member == self.member && !row_index.is_multiple_of(CONTROL_INTERVAL)
    }

    pub fn compare_samples(&self, samples: &[Sample]) -> GatewayReport {
        let own_samples = samples.iter().filter(|sample| sample.member == self.member);
        let (carried, control): (Vec<Sample>, Vec<_>) = own_samples
            .partition(|sample| self.carries_row(sample.member, sample.row_index as usize));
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

    /// Passes the status of each of `rows` to `on_result`, or drops it if the connection fails.
    pub fn start_call(
        &self,
        rows: Vec<LoadRow>,
        scheduled_at: Instant,
        on_result: impl FnOnce(anyhow::Result<Vec<RowStatus>>) + Send + 'static,
    ) {
        let connection = &self.connections[rows[0].row_index % CONNECTION_COUNT];
        _ = connection.send(Call { rows, scheduled_at, on_result: Box::new(on_result) });
    }
}

/// A new gateway first reads the keys of earlier runs, which must not count as latency.
async fn wait_until_ready(url: &str) -> anyhow::Result<()> {
    let (endpoint, start) = (Endpoint::new(url)?, Instant::now());
    while let Err(error) = endpoint.get_bytes(paths::READY, 1 << 16).await {
        anyhow::ensure!(start.elapsed() < READY_TIMEOUT, "the gateway is not ready: {error}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

/// Writes the token to `token_path`, and returns the path of the gateway's file. The name is new, so
/// nothing of `daily_limit` is spent.
async fn add_limited_token(token_path: &Path, daily_limit: u64) -> anyhow::Result<PathBuf> {
    let (tokens_path, name) = (token_path.with_extension("toml"), uuid::Uuid::now_v7().simple());
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["token", "add", "--name", &name.to_string()]);
    command.args(["--max-daily-amount", &daily_limit.to_string()]);
    command.arg("--tokens").arg(&tokens_path).arg("--output").arg(token_path);
    let output = command.output().await?;
    let error = String::from_utf8_lossy(&output.stderr);
    anyhow::ensure!(output.status.success(), "`token add` failed: {error}");
    Ok(tokens_path)
}

impl TransfersRoute {
    /// Connects at the first call, because the gateway closes a connection that sends none.
    async fn send_calls(&self, mut calls: mpsc::UnboundedReceiver<Call>) -> anyhow::Result<()> {
        let Some(first_call) = calls.recv().await else { return Ok(()) };
        let address = self.uri.authority().context("the gateway's URL has no address")?;
        let socket = TcpStream::connect(address.as_str()).await?;
        socket.set_nodelay(true)?;
        let mut builder = h2::client::Builder::new();
        builder.initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let (sender, connection) = builder.handshake(socket).await?;
        let calls =
            stream::iter([first_call]).chain(stream::poll_fn(|context| calls.poll_recv(context)));
        let sender = &sender;
        let send_call = |Call { rows, scheduled_at, on_result }| async move {
            on_result(self.post_transfers(sender, &rows, scheduled_at).await)
        };
        tokio::select! {
            biased;
            () = calls.for_each_concurrent(None, send_call) => Ok(()),
            result = connection => Ok(result?),
        }
    }

    /// Repeats one call until it is saved or fails for good, and returns the status of each row.
    async fn post_transfers(
        &self,
        sender: &SendRequest<Bytes>,
        rows: &[LoadRow],
        scheduled_at: Instant,
    ) -> anyhow::Result<Vec<RowStatus>> {
        let transfers = rows.iter().map(|LoadRow { row_index, transfer, .. }| TransferBody {
            from: transfer.from,
            to: transfer.to,
            amount: transfer.amount,
            reference: Amount(*row_index as u64),
        });
        let body =
            Bytes::from(serde_json::to_vec(&TransferList { transfers: transfers.collect() })?);
        let key = HeaderValue::try_from(uuid::Uuid::now_v7().to_string())?;
        let SavedSubmission { height, results } = loop {
            let (status, response) = self.post_body(sender, &key, &body).await?;
            if status.is_success() {
                break serde_json::from_slice(&response)?;
            }
            let problem: Problem = serde_json::from_slice(&response)?;
            tokio::time::sleep(Duration::from_millis(problem.retry_after_ms.ok_or(problem)?)).await;
        };
        let latency_us = scheduled_at.elapsed().as_micros() as u64;
        let convert_result = |OperationResult { status, index }| {
            let outcome = parse_transfer_outcome(&status).context(status)?;
            Ok(RowStatus::Saved { outcome, height, index, latency_us })
        };
        results.into_iter().map(convert_result).collect()
    }

    async fn post_body(
        &self,
        sender: &SendRequest<Bytes>,
        key: &HeaderValue,
        body: &Bytes,
    ) -> anyhow::Result<(StatusCode, Vec<u8>)> {
        let mut sender = sender.clone().ready().await?;
        let request = Request::post(self.uri.clone())
            .header(AUTHORIZATION, &self.authorization)
            .header("idempotency-key", key)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
            .header(CONTENT_LENGTH, body.len());
        let (response, mut request_body) = sender.send_request(request.body(())?, false)?;
        request_body.send_data(body.clone(), true)?;
        drop((sender, request_body));
        let (head, mut chunks) = response.await?.into_parts();
        let mut response_body = Vec::new();
        while let Some(chunk) = chunks.data().await.transpose()? {
            chunks.flow_control().release_capacity(chunk.len())?;
            response_body.extend_from_slice(&chunk);
        }
        Ok((head.status, response_body))
    }
}
