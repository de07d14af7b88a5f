//! `audit`: checks that a finalized state conserves the supply, trusting only the genesis root.

use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::{Value, json};
use silverbrook_api::paths;
use silverbrook_audit::{AuditError, AuditReport, Bundle, FollowError, Follower, MAX_BUNDLE_BYTES};
use silverbrook_cli_support::epoch_cache::EpochCache;
use silverbrook_client::Endpoint;
use silverbrook_types::{EpochHistory, GenesisRoot};

use super::block_on;
use super::export_proof::fetch_bundle;
use crate::arguments::{ReadArguments, parse_seconds};
use crate::error::{InputContext, ensure_input};
use crate::files::{print_json, read_json, read_limited_file, write_json};
use crate::history::retry_call;

const MAX_HEADER_PAGE_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// The only trusted input
    #[arg(long, value_name = "HEX")]
    genesis_root: GenesisRoot,
    /// A file from `export-proof`
    #[arg(long, value_name = "FILE", required_unless_present = "url", conflicts_with = "url")]
    bundle: Option<PathBuf>,
    /// Fetch the bundle from this validator's API. With --follow, may be repeated to compare validators
    #[arg(long)]
    url: Vec<String>,
    #[command(flatten)]
    read: ReadArguments,
    /// Audit each new bundle and link it to the last, until a check fails, the ledger forks or it rolls back
    #[arg(long, conflicts_with = "bundle")]
    pub follow: bool,
    /// Time between rounds of --follow
    #[arg(long, value_name = "SECONDS", default_value = "5", requires = "follow", value_parser = parse_seconds)]
    interval: Duration,
    /// Keep the last audited headers in this file, so that --follow resumes from them
    #[arg(long, value_name = "FILE", requires = "follow")]
    state: Option<PathBuf>,
    /// Keep the verified epoch chain in this directory, and trust what an earlier audit left there
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
}

/// Verifies each seal once, however many bundles hold it.
struct BundleVerifier<'a> {
    arguments: &'a Arguments,
    known: Option<(EpochHistory, Option<EpochCache>)>,
}

impl BundleVerifier<'_> {
    fn verify_bundle(&mut self, bytes: &[u8]) -> Result<AuditReport, AuditError> {
        let bundle = Bundle::decode(bytes)?;
        let (epochs, cache) = match &mut self.known {
            Some(known) => known,
            None => {
                let epochs = bundle.start_history(self.arguments.genesis_root)?;
                let cache = self
                    .arguments
                    .cache_dir
                    .as_ref()
                    .map(|directory| EpochCache::load(directory, &epochs).0);
                self.known.insert((epochs, cache))
            }
        };
        let report = bundle.verify_with(epochs)?;
        cache.iter_mut().for_each(|cache| cache.store(Default::default()));
        let (height, min_height) = (report.height, self.arguments.read.min_height);
        if height < min_height {
            return Err(AuditError::Freshness { height, min_height });
        }
        Ok(report)
    }
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let endpoints = self.url.iter().map(|url| Endpoint::new(url).with_input_context("--url"));
        let endpoints = endpoints.collect::<Result<Vec<_>, _>>()?;
        if self.follow {
            return block_on(self.follow_ledger(&endpoints));
        }
        ensure_input!(endpoints.len() <= 1, "more than one --url needs --follow");
        let bytes = match &self.bundle {
            Some(path) => Ok(read_limited_file(path, MAX_BUNDLE_BYTES)?),
            None => block_on(fetch_bundle(&endpoints[0], self.read)),
        };
        let result = bytes.and_then(|bytes| {
            Ok(BundleVerifier { arguments: &self, known: None }.verify_bundle(&bytes)?)
        });
        print_json(&describe_result(&result))?;
        result.map(drop)
    }

    async fn follow_ledger(&self, endpoints: &[Endpoint]) -> anyhow::Result<()> {
        let mut follower = match &self.state {
            Some(path) if path.exists() => read_json(path)?,
            _ => Follower::new(self.genesis_root),
        };
        ensure_input!(
            follower.genesis_root == self.genesis_root,
            "--state belongs to the ledger {}",
            follower.genesis_root
        );
        let mut verifier = BundleVerifier { arguments: self, known: None };
        loop {
            let bundles =
                join_all(endpoints.iter().map(|endpoint| fetch_bundle(endpoint, self.read))).await;
            for (url, bytes) in self.url.iter().zip(bundles) {
                let result = match bytes.and_then(|bytes| Ok(verifier.verify_bundle(&bytes)?)) {
                    Ok(report) => self.follow_bundle(&mut follower, url, report).await,
                    Err(error) => Err(error),
                };
                match result {
                    Ok(None) => {}
                    Ok(Some(line)) => {
                        self.state.iter().try_for_each(|path| write_json(path, &follower))?;
                        print_json(&line)?;
                    }
                    Err(error) if is_violation(&error) => {
                        // A violation of the history names its own URLs, which may be others.
                        let is_bundle_error = error.is::<AuditError>();
                        let result =
                            Err(if is_bundle_error { error.context(url.clone()) } else { error });
                        print_json(&describe_result(&result))?;
                        return result.map(drop);
                    }
                    Err(error) => tracing::warn!("{url}: nothing new is audited: {error:#}"),
                }
            }
            tokio::time::sleep(self.interval).await;
        }
    }

    /// Returns the line to print, unless `url` served this header before.
    async fn follow_bundle(
        &self,
        follower: &mut Follower,
        url: &str,
        report: AuditReport,
    ) -> anyhow::Result<Option<Value>> {
        if follower.is_known(url, (&report).into()) {
            return Ok(None);
        }
        let fetch_headers = async |source: &str, from, count| {
            let endpoint = Endpoint::new(source)?;
            let path = format!("{}?from={from}&limit={count}", paths::HEADERS);
            retry_call(self.read.timeout, async || {
                endpoint.get_borsh(&path, MAX_HEADER_PAGE_BYTES).await
            })
            .await
        };
        let is_linked =
            follower.accept_header(url, (&report).into(), &self.url, fetch_headers).await?;
        let mut line = describe_result(&Ok(report));
        line["url"] = url.into();
        line["linked"] = is_linked.into();
        Ok(Some(line))
    }
}

/// Whether `error` is evidence against the ledger or a validator, and not a failure to reach one.
fn is_violation(error: &anyhow::Error) -> bool {
    let follow_error = error.downcast_ref::<FollowError<anyhow::Error>>();
    error.is::<AuditError>() || matches!(follow_error, Some(FollowError::Violation(_)))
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
            "history_root": report.history.map(|history| history.root),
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
