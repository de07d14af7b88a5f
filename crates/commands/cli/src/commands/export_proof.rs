//! `export-proof`: saves an audit bundle.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde_json::json;
use silverbrook_api::paths;
use silverbrook_audit::{Bundle, MAX_BUNDLE_BYTES};
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_client::Endpoint;

use crate::arguments::ReadArguments;
use crate::error::InputContext;
use crate::files::{OutputFile, print_json};
use crate::history::retry_call;

#[derive(clap::Args)]
pub struct Arguments {
    /// Any validator's API
    #[arg(long)]
    url: String,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    read: ReadArguments,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let endpoint = Endpoint::new(&self.url).with_input_context("--url")?;
        let output = OutputFile::create(&self.output, has_header("SBKAUDIT"))?;
        let bytes = fetch_bundle(&endpoint, self.read).await?;
        // A damaged bundle must not replace a good file. Which ledger it shows is for `audit` to check.
        let report = Bundle::decode(&bytes)
            .and_then(|bundle| bundle.verify(bundle.descriptor.compute_root()));
        let height = report.context("the validator sent an invalid bundle")?.height;
        let min_height = self.read.min_height;
        ensure!(
            height >= min_height,
            "the validator sent a bundle of height {height}, below {min_height}"
        );
        output.commit_bytes(&bytes)?;
        print_json(&json!({ "height": height, "bytes": bytes.len() }))
    }
}

/// The bytes are not verified.
pub async fn fetch_bundle(endpoint: &Endpoint, read: ReadArguments) -> anyhow::Result<Vec<u8>> {
    let path = format!("{}?min_height={}", paths::AUDIT_BUNDLE, read.min_height);
    let fetch = async || endpoint.get_bytes(&path, MAX_BUNDLE_BYTES).await;
    retry_call(read.timeout, fetch).await.with_context(|| {
        format!(
            "cannot fetch a bundle of height {} or more; `status` shows the aggregated height",
            read.min_height
        )
    })
}
