//! Waits for a validator's previous process to exit.
//!
//! `kill -9` returns before the process has released its ports and its lock. On a busy machine that
//! takes seconds, because the proving threads run at the lowest priority, even to exit.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use silverbrook_storage::check_unlocked;

use crate::{NodeConfig, NodeError};

const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Fails if another process holds the validator's `data_dir` or one of its addresses.
pub fn check_resources(config: &NodeConfig) -> Result<(), NodeError> {
    check_unlocked(&config.data_dir)?;
    for address in [config.api_listen, config.peer_listen] {
        TcpListener::bind(address).map_err(|reason| NodeError::Listen { address, reason })?;
    }
    Ok(())
}

/// Blocks until [`check_resources`] succeeds, for at most `EXIT_TIMEOUT`.
pub fn wait_for_resources(config: &NodeConfig) -> Result<(), NodeError> {
    let (start, mut has_warned) = (Instant::now(), false);
    loop {
        match check_resources(config) {
            Err(error) if error.is_resource_in_use() && start.elapsed() < EXIT_TIMEOUT => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("waiting up to {EXIT_TIMEOUT:?} for a process to exit: {error}");
                }
                std::thread::sleep(POLL_INTERVAL);
            }
            result => return result,
        }
    }
}
