//! Runs the commands of the program under test, and reads their output.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, ensure};
use itertools::Itertools;
use rustix::process::{Pid, Signal, kill_process};
use serde::de::DeserializeOwned;
use silverbrook_devnet::supervisor::stop_child;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

pub struct Binary(pub PathBuf);

impl Binary {
    /// `arguments` are separated by spaces, so paths in them are relative to `directory`.
    pub fn create_command(&self, directory: &Path, arguments: &str) -> Command {
        let mut command = Command::new(&self.0);
        command.args(arguments.split_whitespace()).current_dir(directory).kill_on_drop(true);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command.env_remove("SILVERBROOK_PROFILE");
        command
    }

    /// Returns standard output. Fails unless the exit code is 0.
    pub async fn run_command(&self, directory: &Path, arguments: &str) -> anyhow::Result<String> {
        let output = self.create_command(directory, arguments).output().await?;
        let (status, error) = (output.status, get_last_line(&output.stderr));
        ensure!(status.success(), "`{arguments}` ended with {status}: {error}");
        Ok(String::from_utf8(output.stdout)?)
    }
}

/// Runs `devnet` until it is ready, and stops it, so that the caller can own the validators' processes.
pub async fn initialize_devnet(mut devnet: Command) -> anyhow::Result<()> {
    let mut child = devnet.stderr(Stdio::inherit()).spawn().context("cannot start `devnet`")?;
    let stdout = child.stdout.take().expect("standard output is piped");
    let line = BufReader::new(stdout).lines().next_line().await?;
    stop_child(&mut child).await;
    ensure!(line.as_deref() == Some("ready"), "`devnet` ended before it was ready");
    Ok(())
}

/// Does nothing if `child` was reaped.
pub fn send_signal(child: &Child, signal: Signal) -> std::io::Result<()> {
    let pid = child.id().and_then(|id| Pid::from_raw(id as i32));
    Ok(pid.map_or(Ok(()), |pid| kill_process(pid, signal))?)
}

pub fn get_last_line(output: &[u8]) -> String {
    String::from_utf8_lossy(output).lines().last().unwrap_or_default().to_owned()
}

/// Parses a command's JSON result.
pub fn parse_result<T: DeserializeOwned>(stdout: impl AsRef<[u8]>) -> anyhow::Result<T> {
    let line = get_last_line(stdout.as_ref());
    serde_json::from_str(&line).with_context(|| format!("cannot parse the result {line:?}"))
}

pub fn read_csv<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<T>> {
    let rows =
        csv::Reader::from_path(path).and_then(|reader| reader.into_deserialize().try_collect());
    rows.with_context(|| format!("cannot read {}", path.display()))
}
