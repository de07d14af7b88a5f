//! Starts validator processes, reports those that exit, and stops the rest.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use silverbrook_api::{NodeStatus, paths};
use silverbrook_cli_support::cluster_directory::ValidatorEntry;
use silverbrook_client::Endpoint;
use silverbrook_types::ValidatorIndex;
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

/// Time between SIGTERM and SIGKILL. A validator loses nothing when it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(50);
const READY_POLL_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Supervisor {
    /// Each task owns one child and reaps it.
    children: JoinSet<ValidatorExit>,
    stop_signal: watch::Sender<bool>,
}

#[derive(Debug, thiserror::Error)]
#[error("validator {index} ended with {description}")]
pub struct ValidatorExit {
    pub index: ValidatorIndex,
    /// Whether the validator exited with an error code. A signal or a clean stop is no failure.
    pub has_failed: bool,
    description: String,
}

impl Supervisor {
    /// Runs `entry.command` with its output appended to `log_path`, and records the pid in `entry`.
    pub fn start_validator(
        &mut self,
        entry: &mut ValidatorEntry,
        log_path: PathBuf,
    ) -> anyhow::Result<()> {
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut child = Command::new(&entry.command[0])
            .args(&entry.command[1..])
            .arg("--stop-on-stdin-eof")
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start validator {}", entry.index))?;
        entry.pid = child.id();
        let (index, mut stop_signal) = (entry.index, self.stop_signal.subscribe());
        self.children.spawn(async move {
            // The kernel closes this pipe however this process ends, which stops the validator.
            let _stdin = child.stdin.take();
            tokio::select! {
                _ = child.wait() => {}
                _ = stop_signal.changed() => stop_child(&mut child).await,
            }
            let status = child.wait().await;
            let has_failed = !status.as_ref().is_ok_and(|it| matches!(it.code(), None | Some(0)));
            let status = status.map_or_else(|e| e.to_string(), |s| s.to_string());
            let last_line = read_last_line(&log_path).unwrap_or_default();
            let description = format!("{status}; {} ends: {last_line}", log_path.display());
            ValidatorExit { index, has_failed, description }
        });
        Ok(())
    }

    /// Also waits until the provers have mapped their working memory.
    /// Fails with [`ValidatorExit`] if a validator exits first. Skips byzantine validators, which may never be ready.
    pub async fn wait_until_ready(&mut self, entries: &[ValidatorEntry]) -> anyhow::Result<()> {
        let poll_validators = async {
            let mut report_at = Instant::now() + PROGRESS_INTERVAL;
            for entry in entries.iter().filter(|entry| !entry.is_byzantine()) {
                let endpoint = Endpoint::new(&entry.api_url)?;
                let is_ready = async || {
                    let response = timeout(READY_POLL_TIMEOUT, endpoint.get_json(paths::STATUS));
                    matches!(
                        response.await,
                        Ok(Ok(NodeStatus { is_ready: true, is_warming_up: false, validators, .. })) if validators.quorum_margin >= 0
                    )
                };
                while !is_ready().await {
                    if Instant::now() >= report_at {
                        tracing::info!(
                            "waiting for validator {} at {}",
                            entry.index,
                            entry.api_url
                        );
                        report_at += PROGRESS_INTERVAL;
                    }
                    sleep(READY_POLL_INTERVAL).await;
                }
            }
            Ok(())
        };
        tokio::select! {
            result = poll_validators => result,
            exit = self.join_next_child() => Err(exit.into()),
        }
    }

    /// Describes the next validator that exits. Never completes if none is left.
    pub async fn wait_for_exit(&mut self) -> String {
        self.join_next_child().await.to_string()
    }

    async fn join_next_child(&mut self) -> ValidatorExit {
        match self.children.join_next().await {
            Some(result) => result.expect("the task neither panics nor is aborted"),
            None => std::future::pending().await,
        }
    }

    pub async fn stop_validators(self) {
        self.stop_signal.send_replace(true);
        self.children.join_all().await;
    }
}

/// Sends SIGTERM, and SIGKILL after `STOP_TIMEOUT`.
pub async fn stop_child(child: &mut Child) {
    // The child is not reaped yet, so its pid cannot belong to another process.
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        // SIGCONT lets a paused validator handle SIGTERM. If signalling fails, SIGKILL follows.
        _ = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
    }
    if timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
        _ = child.start_kill();
    }
}

fn read_last_line(path: &Path) -> std::io::Result<String> {
    use std::io::{Read, Seek, SeekFrom};
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(4096)))?;
    let mut tail = Vec::new();
    file.read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(&tail).lines().last().unwrap_or_default().to_owned())
}
