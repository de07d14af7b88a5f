//! Checks a state root against an audit bundle, with a path from a validator, a file or archives.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use silverbrook_api::{ErrorCode, paths};
use silverbrook_audit::{
    AuditReport, Bundle, HeightEvidence, InclusionError, InclusionProof, MAX_BUNDLE_BYTES,
    MAX_PATH_BYTES, decode_path, encode_path, verify_operations,
};
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_client::{CallError, Endpoint, parse_api_url};
use silverbrook_storage::search_archives;
use silverbrook_types::{EpochHistory, FinalityHeader, GenesisRoot, Height, HistoryEntry, encode};

use super::block_on;
use super::export_proof::fetch_bundle;
use crate::arguments::{ReadArguments, parse_seconds};
use crate::error::InputContext;
use crate::files::{OutputFile, read_limited_file};
use crate::history::retry_call;
use crate::session::LedgerArguments;

/// What a receipt or balance proof says about its height.
pub struct CertifiedHeight {
    pub header: FinalityHeader,
    /// Tried in order, until the validator accepts one.
    pub evidence: Vec<HeightEvidence>,
}

/// What the audited history has confirmed about a height.
#[derive(Default)]
pub struct Inclusion {
    /// `None` if no bundle was asked for.
    pub audited_height: Option<Height>,
    /// Whether the proof covers the operations under the header's receipt root.
    pub are_operations_proved: bool,
}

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
    #[command(flatten)]
    ledger: LedgerArguments,
}

impl InclusionArguments {
    /// Calls `verify_path` with the path of `height`, if a bundle was asked for.
    pub fn verify_height(
        &self,
        genesis_root: GenesisRoot,
        height: Height,
        certified: Option<&CertifiedHeight>,
        verify_path: impl FnOnce(&AuditReport, Option<&[u8]>) -> Result<(), InclusionError>,
    ) -> anyhow::Result<Inclusion> {
        let endpoint =
            self.url.as_deref().map(Endpoint::new).transpose().with_input_context("--url")?;
        let create_output = |path| OutputFile::create(path, has_header("SBKHPATH"));
        let output = self.save_path.as_deref().map(create_output).transpose()?;
        let read = ReadArguments { min_height: height, timeout: self.timeout };
        let bundle = Bundle::decode(&match (&self.bundle, &endpoint) {
            (Some(path), _) => read_limited_file(path, MAX_BUNDLE_BYTES)?,
            (None, Some(endpoint)) => block_on(fetch_bundle(endpoint, read))?,
            (None, None) => return Ok(Inclusion::default()),
        })?;
        let epochs = bundle.start_history(genesis_root)?;
        let report = bundle.verify_with(&epochs)?;
        let mut path = None;
        // The bundle itself holds the header of its height.
        if report.has_path(height) && (height < report.height || output.is_some()) {
            path = self
                .read_path(endpoint.as_ref(), &epochs, height, report.height, certified)
                .context(InclusionError::MissingPath(height))?;
        }
        verify_path(&report, path.as_deref())?;
        let mut are_operations_proved = false;
        // A path does not cover the header's receipt root or timestamp.
        if let Some(CertifiedHeight { header, .. }) = certified
            && height > Height(0)
            && let endpoint = endpoint.filter(|_| height < report.height)
            && let Some((stored, is_proved)) =
                self.read_header(endpoint.as_ref(), &epochs, height)?
        {
            ensure!(stored == *header, InclusionError::OtherHeader(height));
            are_operations_proved = is_proved && report.has_path(height);
        }
        if let Some(output) = output {
            output.commit_bytes(&path.unwrap_or_default())?;
        }
        Ok(Inclusion { audited_height: Some(report.height), are_operations_proved })
    }

    /// The header of `height` in the archives, whose batch must be the proved one, or else at the validator.
    /// Also returns whether its operations were compared with its history leaf.
    fn read_header(
        &self,
        endpoint: Option<&Endpoint>,
        epochs: &EpochHistory,
        height: Height,
    ) -> anyhow::Result<Option<(FinalityHeader, bool)>> {
        if let Some(archives) = &self.archive
            && let Some((finalized, header)) =
                search_archives(archives, epochs, Some(height), |batch| Some(*batch.header()))?
        {
            verify_operations(&finalized)?;
            return Ok(Some((header, finalized.history.is_some())));
        }
        let Some(endpoint) = endpoint else { return Ok(None) };
        let path = format!("{}?from={height}&limit=1", paths::HEADERS);
        let fetch_headers = async || endpoint.get_borsh(&path, MAX_PATH_BYTES).await;
        let mut headers: Vec<FinalityHeader> = block_on(retry_call(self.timeout, fetch_headers))?;
        Ok(Some((headers.pop().ok_or(InclusionError::OtherHeader(height))?, false)))
    }

    /// A path needs a credential: the evidence of its own height, or else the token of a profile.
    fn fetch_path(
        &self,
        endpoint: &Endpoint,
        height: Height,
        audited_height: Height,
        certified: Option<&CertifiedHeight>,
    ) -> anyhow::Result<Vec<u8>> {
        let query = format!("?height={height}&audited_height={audited_height}");
        let has_code = |result: &anyhow::Result<_>, code| {
            let error = result.as_ref().err().and_then(anyhow::Error::downcast_ref);
            matches!(error, Some(CallError::Refused(problem)) if problem.code == code)
        };
        let get_path = async |endpoint: &Endpoint| {
            let path = format!("{}{query}", paths::HISTORY_PATH);
            retry_call(self.timeout, async || endpoint.get_bytes(&path, MAX_PATH_BYTES).await).await
        };
        block_on(async {
            let mut result = get_path(endpoint).await;
            let certified = certified.filter(|own| own.header.height == height);
            let mut remaining = certified.into_iter().flat_map(|own| &own.evidence);
            while has_code(&result, ErrorCode::Unauthorized)
                && let Some(evidence) = remaining.next()
            {
                let path = format!("{}{query}", paths::EVIDENCE_PATH);
                let post_evidence =
                    async || endpoint.post_bytes(&path, encode(evidence).into()).await;
                result = retry_call(self.timeout, post_evidence).await;
            }
            let has_profile = self.ledger.profile.is_some() || self.ledger.cluster.is_some();
            if has_code(&result, ErrorCode::Unauthorized) && has_profile {
                result = get_path(&self.find_profile_endpoint(endpoint)?).await;
            }
            result
        })
    }

    /// The same validator as `endpoint`, called with a token and a check of its identity key.
    fn find_profile_endpoint(&self, endpoint: &Endpoint) -> anyhow::Result<Endpoint> {
        let get_address = |endpoint: &Endpoint| {
            let url = parse_api_url(&endpoint.url()).ok()?;
            Some((url.host_str()?.to_owned(), url.port_or_known_default()))
        };
        let session = self.ledger.open_session()?;
        let mut endpoints = session.client.endpoints().iter();
        let found = endpoints.find(|known| get_address(known) == get_address(endpoint));
        found.cloned().context("the profile has no validator with the host and port of --url")
    }

    fn read_path(
        &self,
        endpoint: Option<&Endpoint>,
        epochs: &EpochHistory,
        height: Height,
        audited_height: Height,
        certified: Option<&CertifiedHeight>,
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let fetch_path = |endpoint: &Endpoint, height, audited_height| {
            self.fetch_path(endpoint, height, audited_height, certified)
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
        match (InclusionProof::create(height, audited_height, read_entry), endpoint) {
            (Ok(proof), _) => Ok(Some(encode_path(&proof))),
            // Without a key, a validator gives no entry above the archives, but the whole path of a file.
            (Err(error), Some(endpoint)) => {
                fetch_path(endpoint, height, audited_height).map(Some).map_err(|_| error)
            }
            (Err(error), None) => Err(error),
        }
    }
}
