//! `node`: one validator, in the foreground.

use std::path::PathBuf;

use silverbrook_node::{NodeConfig, NodeError, run_node, wait_for_resources};
use silverbrook_storage::StorageError;

use crate::error::{InputContext, InputError};
use crate::process::stop_on_stdin_eof;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node.toml that `init` or `devnet` wrote
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Stop when standard input is closed. `devnet` sets it, so that no validator outlives it
    #[arg(long, hide = true)]
    stop_on_stdin_eof: bool,
    #[cfg(feature = "adversary")]
    #[command(flatten)]
    adversary: crate::byzantine::NodeAdversary,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        #[cfg(feature = "adversary")]
        self.adversary.schedule_attack(&self.config)?;
        if self.stop_on_stdin_eof {
            stop_on_stdin_eof()?;
        }
        let config = NodeConfig::load(&self.config).with_input_context("--config")?;
        let mut result = run_node(config.clone(), &self.config);
        if result.as_ref().is_err_and(NodeError::is_resource_in_use) {
            wait_for_resources(&config)?;
            result = run_node(config, &self.config);
        }
        convert_node_result(result)
    }
}

pub fn convert_node_result(result: Result<(), NodeError>) -> anyhow::Result<()> {
    match result {
        // A service manager must not restart the process for these.
        Err(
            error @ (NodeError::Config(_)
            | NodeError::DiscardedSeal { .. }
            | NodeError::Storage(
                StorageError::DiscardedHeight { .. }
                | StorageError::OtherLedger { .. }
                | StorageError::BackupAsDataDirectory { .. }
                | StorageError::UnfinishedRestore { .. },
            )
            | NodeError::File { .. }
            | NodeError::Genesis(_)
            | NodeError::NotValidator { is_final: true, .. }
            | NodeError::RulesVersion { .. }
            | NodeError::ProofParameters { .. }),
        ) => Err(InputError(error.to_string()).into()),
        result => Ok(result?),
    }
}
