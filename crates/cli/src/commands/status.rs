//! `status`: what one validator reports about itself. Nothing in it is proved.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use indicatif::HumanBytes;
use itertools::Itertools;
use serde_json::json;
use silverbrook_api::{NodeStatus, paths};
use silverbrook_client::Endpoint;
use silverbrook_types::ValidatorIndex;

use crate::arguments::parse_seconds;
use crate::error::InputContext;
use crate::files::print_json;
use crate::session::LedgerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// A validator's API, instead of --cluster or --profile
    #[arg(long, conflicts_with_all = ["cluster", "validator", "all"])]
    url: Option<String>,
    /// The validator to ask [default: the profile's own, or 0]
    #[arg(long, value_name = "INDEX")]
    validator: Option<ValidatorIndex>,
    /// Ask every validator, and show one line for each
    #[arg(long, conflicts_with = "validator")]
    all: bool,
    /// Fail after this long
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = parse_seconds)]
    timeout: Duration,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let endpoint = match &self.url {
            Some(url) => Endpoint::new(url).blame_input("--url")?,
            None if self.all => return self.show_all_validators().await,
            None => self.ledger.open_session()?.select_endpoint(self.validator)?.1,
        };
        let status = self.fetch_status(&endpoint).await?;
        let NodeStatus { heights, validators, disk, .. } = &status;
        eprintln!(
            "validator   {} ({}), version {}",
            status.validator,
            status.phase.escape_debug(),
            status.version.escape_debug()
        );
        eprintln!("leader      {} in term {}, round {}", status.leader, status.term, status.round);
        eprintln!("heights     {}", format_heights(&status));
        eprintln!("peers       highest certified height {}", heights.highest_certified);
        eprintln!("pending     {} operations", status.pending_operations);
        eprintln!(
            "quorum      {} of {}; margin {}",
            validators.quorum, validators.count, validators.quorum_margin
        );
        eprintln!("missing     [{}]", validators.missing.iter().join(", "));
        eprintln!("banned      [{}]", validators.banned.iter().join(", "));
        eprintln!(
            "disk        {} free of {}",
            HumanBytes(disk.available_bytes),
            HumanBytes(disk.total_bytes)
        );
        for diagnosis in &status.diagnoses {
            eprintln!("problem     {}", diagnosis.replace(char::is_control, " "));
        }
        print_json(&status)?;
        ensure!(status.is_ready, "the validator is not ready");
        Ok(())
    }

    async fn show_all_validators(&self) -> anyhow::Result<()> {
        let session = self.ledger.open_session()?;
        let endpoints = session.client.endpoints();
        let results = join_all(endpoints.iter().map(|endpoint| self.fetch_status(endpoint))).await;
        for (index, result) in results.iter().enumerate() {
            match result {
                Ok(status) => eprintln!(
                    "{index:>4} {:<10} {}",
                    status.phase.escape_debug().to_string(),
                    format_heights(status)
                ),
                Err(error) => eprintln!("{index:>4} {error:#}"),
            }
        }
        let statuses = results.into_iter().map(Result::ok).collect_vec();
        let ready_count = statuses.iter().flatten().filter(|status| status.is_ready).count();
        let quorum = session.client.committee().quorum();
        print_json(&json!({ "ready": ready_count, "quorum": quorum, "validators": statuses }))?;
        ensure!(
            ready_count >= quorum,
            "{ready_count} validators are ready, but finality needs {quorum}"
        );
        Ok(())
    }

    async fn fetch_status(&self, endpoint: &Endpoint) -> anyhow::Result<NodeStatus> {
        let response = tokio::time::timeout(self.timeout, endpoint.get_json(paths::STATUS)).await;
        Ok(response.ok().with_context(|| format!("no response within {:?}", self.timeout))??)
    }
}

fn format_heights(status: &NodeStatus) -> String {
    let heights = status.heights;
    format!(
        "ordered {}, committed {}, proved {}, finalized {}, aggregated {}",
        heights.ordered, heights.committed, heights.proved, heights.finalized, heights.aggregated
    )
}
