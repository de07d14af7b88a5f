//! `status`: what one validator reports about itself. Nothing in it is proved.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use indicatif::HumanBytes;
use itertools::Itertools;
use serde_json::json;
use silverbrook_api::{Diagnosis, DiagnosisKind, NodeStatus, build, paths};
use silverbrook_client::Endpoint;
use silverbrook_health::clock::{ClockSample, describe_offset, exceeds_drift_limit};
use silverbrook_types::{Time, ValidatorIndex};

use crate::arguments::parse_seconds;
use crate::error::{InputContext, ensure_input};
use crate::files::print_json;
use crate::session::LedgerArguments;

/// A smaller offset of this host's clock only shortens or extends the lifetime of its requests.
const CRITICAL_CLOCK_OFFSET_MS: u64 = 10_000;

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
            Some(url) => Endpoint::new(url).with_input_context("--url")?,
            None if self.all => return self.show_all_validators().await,
            None => self.ledger.open_session()?.select_endpoint(self.validator)?.1,
        };
        let status = self.fetch_status(&endpoint).await?;
        let NodeStatus { heights, validators, disk, .. } = &status;
        eprintln!(
            "validator   {} ({}), version {}",
            status.validator,
            status.phase.escape_debug(),
            format_version(&status)
        );
        eprintln!("leader      {} in term {}, round {}", status.leader, status.term, status.round);
        eprintln!("heights     {}", format_heights(&status));
        eprintln!("peers       highest certified height {}", heights.highest_certified);
        eprintln!("pending     {} operations", status.pending_operations);
        eprintln!(
            "quorum      {} of {}; {} can vote; margin {}",
            validators.quorum, validators.count, validators.voting, validators.quorum_margin
        );
        eprintln!("missing     [{}]", validators.missing.iter().join(", "));
        eprintln!("banned      [{}]", validators.banned.iter().join(", "));
        eprintln!(
            "disk        {} free of {}",
            HumanBytes(disk.available_bytes),
            HumanBytes(disk.total_bytes)
        );
        for entry in &validators.impaired {
            let line = format!("{} ({}): {}", entry.validator, entry.name, entry.description);
            eprintln!("impaired    {}", remove_control_characters(&line));
        }
        for diagnosis in &status.diagnoses {
            eprintln!("problem     {}", remove_control_characters(diagnosis));
        }
        print_json(&status)?;
        if let Some(cause) = status.find_critical_problem() {
            bail!("not ready: {}", remove_control_characters(cause));
        }
        Ok(())
    }

    async fn show_all_validators(&self) -> anyhow::Result<()> {
        let session = self.ledger.open_session()?;
        let (endpoints, committee) = (session.client.endpoints(), session.client.committee());
        let genesis_count = session.client.epochs().genesis().members.len();
        let mut indexes = committee.validators().map(ValidatorIndex::as_usize);
        ensure_input!(
            indexes.all(|index| index >= genesis_count || endpoints[index].has_url()),
            "--all needs the URL of every validator in validator_urls"
        );
        let calls = (0..).zip(endpoints).map(async |(index, endpoint)| {
            ensure!(committee.validators().contains(&ValidatorIndex(index)), "removed");
            ensure!(endpoint.has_url(), "no published api_url");
            self.fetch_status(endpoint).await
        });
        let results = join_all(calls).await;
        for (index, result) in results.iter().enumerate() {
            match result {
                Ok(status) => eprintln!(
                    "{index:>4} {:<20} {:<10} {}  {}",
                    format_version(status),
                    status.phase.escape_debug().to_string(),
                    format_heights(status),
                    remove_control_characters(status.diagnoses.first().map_or("", String::as_str))
                ),
                Err(error) => eprintln!("{index:>4} {error:#}"),
            }
        }
        let statuses = results.into_iter().map(Result::ok).collect_vec();
        let causes =
            statuses.iter().flatten().filter_map(NodeStatus::find_critical_problem).collect_vec();
        let ready_count = statuses.iter().flatten().count() - causes.len();
        let quorum = committee.quorum();
        let versions = BTreeMap::from_iter(statuses.iter().flatten().map(format_version).counts());
        print_json(
            &json!({ "ready": ready_count, "quorum": quorum, "versions": versions, "validators": statuses }),
        )?;
        ensure!(
            ready_count >= quorum,
            "{ready_count} validators are ready, but finality needs {quorum}. {}",
            remove_control_characters(causes.first().unwrap_or(&"The others do not answer."))
        );
        Ok(())
    }

    /// Adds a diagnosis of this host's clock, which the validator cannot see.
    async fn fetch_status(&self, endpoint: &Endpoint) -> anyhow::Result<NodeStatus> {
        let start = Instant::now();
        let response = tokio::time::timeout(self.timeout, endpoint.get_json(paths::STATUS)).await;
        let mut status: NodeStatus =
            response.ok().with_context(|| format!("no response within {:?}", self.timeout))??;
        let now =
            Time { monotonic_ms: 0, unix_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64 };
        let sample = ClockSample {
            remote_unix_ms: status.clock.unix_ms.saturating_sub_signed(status.clock.offset_ms),
            received_ms: now.monotonic_ms,
            round_trip_ms: start.elapsed().as_millis() as u64,
        };
        let offset_ms = sample.get_offset_ms(now).saturating_neg();
        // A validator that has not been upgraded reports no clock.
        if status.clock.unix_ms > 0 && exceeds_drift_limit(offset_ms) {
            let message = format!(
                "Wrong clock: the clock of the host that runs this command is {} the validators'. \
                 Requests that are signed here may expire or be refused.",
                describe_offset(offset_ms)
            );
            status.diagnoses.push(message.clone());
            status.problems.push(Diagnosis {
                kind: DiagnosisKind::WrongClock,
                is_critical: offset_ms.unsigned_abs() > CRITICAL_CLOCK_OFFSET_MS,
                message,
                validators: Vec::new(),
            });
        }
        Ok(status)
    }
}

/// The validator's text reaches a terminal.
fn remove_control_characters(text: &str) -> String {
    text.replace(char::is_control, " ")
}

fn format_version(status: &NodeStatus) -> String {
    remove_control_characters(&build::format_version(&status.version, status.commit.as_deref()))
}

fn format_heights(status: &NodeStatus) -> String {
    let heights = status.heights;
    let archives = status.archives.map_or(String::new(), |archives| {
        let note = if archives.has_all_heights { "" } else { " (later heights are missing)" };
        format!(", archived {}{note}", archives.verified_height)
    });
    format!(
        "ordered {}, committed {}, proved {}, finalized {}, aggregated {}{archives}",
        heights.ordered, heights.committed, heights.proved, heights.finalized, heights.aggregated
    )
}
