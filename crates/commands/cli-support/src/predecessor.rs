//! Waits for a validator's previous process to exit.
//!
//! `kill -9` returns before the process has released its ports and its lock. On a busy machine that
//! takes seconds, because the proving threads run at the lowest priority, even to exit.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use anyhow::Context;
use silverbrook_node::NodeConfig;
use silverbrook_storage::{StorageError, check_unlocked};

const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Fails if another process holds the validator's `data_dir` or one of its addresses.
pub fn check_resources(config: &NodeConfig) -> anyhow::Result<()> {
    check_unlocked(&config.data_dir)?;
    for address in [config.api_listen, config.peer_listen] {
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    }
    Ok(())
}

/// Blocks until [`check_resources`] succeeds, for at most `EXIT_TIMEOUT`.
pub fn wait_for_resources(config: &NodeConfig) -> anyhow::Result<()> {
    let (start, mut has_warned) = (Instant::now(), false);
    loop {
        match check_resources(config) {
            Err(error) if is_in_use(&error) && start.elapsed() < EXIT_TIMEOUT => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        "waiting up to {EXIT_TIMEOUT:?} for a process to exit: {error:#}"
                    );
                }
                std::thread::sleep(POLL_INTERVAL);
            }
            result => return result,
        }
    }
}

fn is_in_use(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(StorageError::Locked { .. }))
        || error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::AddrInUse)
}
