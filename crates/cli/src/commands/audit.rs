//! `audit`: checks a ledger's whole history, trusting only its genesis root.

use std::path::PathBuf;

use anyhow::ensure;
use serde_json::{Value, json};
use silverbrook_audit::{AuditReport, MAX_BUNDLE_BYTES, verify_bundle};
use silverbrook_client::Endpoint;
use silverbrook_types::GenesisRoot;

use super::block_on;
use super::export_proof::fetch_bundle;
use crate::arguments::ReadArguments;
use crate::error::InputContext;
use crate::files::{print_json, read_limited_file};

#[derive(clap::Args)]
pub struct Arguments {
    /// The only thing that is trusted
    #[arg(long, value_name = "HEX")]
    genesis_root: GenesisRoot,
    /// A file from `export-proof`
    #[arg(long, value_name = "FILE", required_unless_present = "url", conflicts_with = "url")]
    bundle: Option<PathBuf>,
    /// Fetch the bundle from this validator's API
    #[arg(long)]
    url: Vec<String>,
    #[command(flatten)]
    read: ReadArguments,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let endpoints = self.url.iter().map(|url| Endpoint::new(url).blame_input("--url"));
        let endpoints = endpoints.collect::<Result<Vec<_>, _>>()?;
        let bytes = match &self.bundle {
            Some(path) => Ok(read_limited_file(path, MAX_BUNDLE_BYTES)?),
            None => block_on(fetch_bundle(&endpoints[0], self.read)),
        };
        let result = bytes.and_then(|bytes| {
            let report = verify_bundle(self.genesis_root, &bytes)?;
            let (height, min_height) = (report.height, self.read.min_height);
            ensure!(
                height >= min_height,
                "freshness: the bundle ends at height {height}, below {min_height}"
            );
            Ok(report)
        });
        print_json(&describe_result(&result))?;
        result.map(drop)
    }
}

pub fn describe_result(result: &anyhow::Result<AuditReport>) -> Value {
    match result {
        Ok(report) => json!({
            "valid": true,
            "height": report.height,
            "state_root": report.state_root,
            "total_supply": report.total_supply,
            "timestamp_ms": report.timestamp_ms,
            "header_digest": report.header_digest,
        }),
        Err(error) => json!({
            "valid": false,
            "height": null,
            "state_root": null,
            "total_supply": null,
            "error": format!("{error:#}"),
        }),
    }
}
