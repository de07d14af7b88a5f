//! Starts a gateway process on a free loopback port.

use std::process::Stdio;

use anyhow::Context;
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

/// Kills the gateway when dropped.
pub struct GatewayProcess {
    pub url: String,
    pub child: Child,
}

#[derive(Deserialize)]
struct Announcement {
    url: String,
}

impl GatewayProcess {
    /// `command` is a `gateway` command without `--listen`.
    pub async fn start(mut command: Command) -> anyhow::Result<Self> {
        command.args(["--listen", "127.0.0.1:0"]).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn()?;
        let stdout = child.stdout.take().expect("standard output is piped");
        let line = BufReader::new(stdout).lines().next_line().await?;
        let Announcement { url } =
            serde_json::from_str(&line.context("the gateway did not start")?)?;
        Ok(Self { url, child })
    }
}
