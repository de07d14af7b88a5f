//! Checks a state root against an audit bundle, with a path from a validator, a file or archives.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use silverbrook_api::paths;
use silverbrook_audit::{
    AuditReport, Bundle, InclusionError, InclusionProof, MAX_BUNDLE_BYTES, MAX_PATH_BYTES,
    decode_path, encode_path,
};
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_client::Endpoint;
use silverbrook_storage::search_archives;
use silverbrook_types::{EpochHistory, GenesisRoot, Height, HistoryEntry};

use super::block_on;
use super::export_proof::fetch_bundle;
use crate::arguments::{ReadArguments, parse_seconds};
use crate::error::InputContext;
use crate::files::{OutputFile, read_limited_file};
use crate::history::retry_call;

#[derive(clap::Args)]
#[command(next_help_heading = "Audited history (without these, the result rests on the quorum)")]
#[command(group = clap::ArgGroup::new("history").args(["url", "bundle"]).multiple(true))]
pub struct InclusionArguments {
    /// Fetch the audit bundle and the path from this validator's API
    #[arg(long)]
    url: Option<String>,
    /// Use this file from `export-proof` as the bundle
    #[arg(long, value_name = "FILE")]
    bundle: Option<PathBuf>,
    /// Use this file from `--save-path` as the path
    #[arg(long, value_name = "FILE", requires = "bundle", conflicts_with_all = ["url", "archive"])]
    path: Option<PathBuf>,
    /// Compute the path from this archive or directory of archives, and from --url above them
    #[arg(long, value_name = "PATH", requires = "history")]
    archive: Option<PathBuf>,
    /// Save the path, which holds only for this bundle
    #[arg(long, value_name = "FILE", requires = "bundle")]
    save_path: Option<PathBuf>,
    /// Fail after this long
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
}

impl InclusionArguments {
    /// Calls `verify_path` with the path of `height`. Returns the audited height, or `None` if no
    /// bundle was asked for.
    pub fn verify_height(
        &self,
        genesis_root: GenesisRoot,
        height: Height,
        verify_path: impl FnOnce(&AuditReport, Option<&[u8]>) -> Result<(), InclusionError>,
    ) -> anyhow::Result<Option<Height>> {
        let endpoint =
            self.url.as_deref().map(Endpoint::new).transpose().with_input_context("--url")?;
        let create_output = |path| OutputFile::create(path, has_header("SBKHPATH"));
        let output = self.save_path.as_deref().map(create_output).transpose()?;
        let read = ReadArguments { min_height: height, timeout: self.timeout };
        let bundle = Bundle::decode(&match (&self.bundle, &endpoint) {
            (Some(path), _) => read_limited_file(path, MAX_BUNDLE_BYTES)?,
            (None, Some(endpoint)) => block_on(fetch_bundle(endpoint, read))?,
            (None, None) => return Ok(None),
        })?;
        let epochs = bundle.start_history(genesis_root)?;
        let report = bundle.verify_with(&epochs)?;
        let mut path = None;
        if report.has_path(height) {
            path = self
                .read_path(endpoint.as_ref(), &epochs, height, report.height)
                .context(InclusionError::MissingPath(height))?;
        }
        verify_path(&report, path.as_deref())?;
        if let Some(output) = output {
            output.commit_bytes(&path.unwrap_or_default())?;
        }
        Ok(Some(report.height))
    }

    fn read_path(
        &self,
        endpoint: Option<&Endpoint>,
        epochs: &EpochHistory,
        height: Height,
        audited_height: Height,
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let fetch_path = |endpoint: &Endpoint, height, audited_height| {
            let path =
                format!("{}?height={height}&audited_height={audited_height}", paths::HISTORY_PATH);
            block_on(retry_call(self.timeout, async || {
                endpoint.get_bytes(&path, MAX_PATH_BYTES).await
            }))
        };
        if let Some(file) = &self.path {
            return Ok(Some(read_limited_file(file, MAX_PATH_BYTES)?));
        }
        let Some(archives) = &self.archive else {
            return endpoint
                .map(|endpoint| fetch_path(endpoint, height, audited_height))
                .transpose();
        };
        let read_entry = |height| -> anyhow::Result<HistoryEntry> {
            if let Some((_, entry)) =
                search_archives(archives, epochs, Some(height), |finalized| {
                    finalized.history.as_deref().cloned()
                })?
            {
                return Ok(entry);
            }
            let endpoint = endpoint
                .with_context(|| format!("the archives lack height {height}; also give --url"))?;
            Ok(decode_path(&fetch_path(endpoint, height, height)?)?.extract_entry())
        };
        Ok(Some(encode_path(&InclusionProof::create(height, audited_height, read_entry)?)))
    }
}
