//! Sends an approved change to all validators, and waits for its verified seal.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures_util::stream::{FuturesUnordered, StreamExt};
use itertools::Itertools;
use serde::Serialize;
use silverbrook_api::{NodeStatus, paths};
use silverbrook_cli_support::arguments::parse_seconds;
use silverbrook_cli_support::error::InputContext;
use silverbrook_client::{CallError, Client, Endpoint};
use silverbrook_types::{
    ApprovedChange, ChangeProposal, Epoch, EpochDescriptor, EpochHistory, EpochState, Height,
    ValidatorIndex, compute_quorum, encode,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::archivists::{check_archives, releases_archivist};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, clap::Args)]
pub(crate) struct SubmissionArguments {
    /// How long to wait for the change to take effect
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
}

/// The checks before a submission that the operator has waived.
#[derive(Clone, Copy, Default)]
pub(crate) struct Overrides<'a> {
    /// These validators need not implement a new rules version.
    pub excluded_validators: &'a [ValidatorIndex],
    pub accepts_history_loss: bool,
}

#[derive(Clone, Copy, Serialize)]
pub(crate) struct AppliedChange {
    /// The first epoch with the change.
    pub epoch: Epoch,
    /// The last height without it.
    pub height: Height,
}

impl AppliedChange {
    pub fn find(epochs: &EpochHistory, proposal: &ChangeProposal) -> Option<Self> {
        let mut links = epochs.list_all_seals().into_iter();
        let link = links
            .rfind(|link| link.seal.changes.iter().any(|change| change.proposal == *proposal))?;
        Some(Self { epoch: link.seal.epoch.next(), height: link.header().height })
    }
}

impl SubmissionArguments {
    pub async fn submit_change(
        self,
        client: &Client,
        change: &ApprovedChange,
        overrides: Overrides<'_>,
    ) -> anyhow::Result<AppliedChange> {
        let (latest, now_ms, deadline) = (
            client.epochs().get_latest(),
            client.get_timestamp_ms(),
            Instant::now() + self.timeout,
        );
        (latest.members.check_change(change, now_ms))
            .with_input_context("the ledger would refuse this change")?;
        let next = latest.descriptor.apply_proposal(&change.proposal, now_ms)?;
        let next_validators = next.iterate_validators().map(|(validator, _)| validator);
        if !latest.committee.validators().eq(next_validators)
            || latest.descriptor.rules_version != next.rules_version
        {
            let statuses = fetch_statuses(client, latest.committee.validators()).await;
            check_working_quorum(&next, &statuses)?;
            if latest.descriptor.rules_version != next.rules_version {
                check_upgraded(&next, &statuses, overrides.excluded_validators)?;
            }
        }
        if releases_archivist(&latest.descriptor, &next) && !overrides.accepts_history_loss {
            let archivists = next.list_archivists();
            // A member that this change adds has no endpoint yet.
            let current = latest.committee.validators().filter(|it| archivists.contains(it));
            check_archives(&archivists, &fetch_statuses(client, current).await)?;
        }
        let mut last_error = None;
        // A stolen key is retired without waiting for the status of its validator.
        let (applied, running) = tokio::join!(
            timeout_at(deadline, send_until_sealed(client, change, &mut last_error)),
            fetch_statuses(client, change.proposal.iterate_rekeyed())
        );
        let applied = applied.map_err(|_| {
            let cause = last_error.map(|error| format!(" ({error})")).unwrap_or_default();
            anyhow!("the change is not applied after {:?}{cause}, but may still be; run the same command again", self.timeout)
        })??;
        self.wait_until_replicated(client, &client.epochs().get_latest()).await?;
        for validator in running.into_keys() {
            let is_voting = |status: &NodeStatus| {
                status.epoch >= applied.epoch.0 && status.is_ready && status.can_vote
            };
            if timeout_at(deadline, wait_for_status(client, validator, is_voting)).await.is_err() {
                tracing::warn!(
                    "validator {validator} does not vote with its new key yet; see its log"
                );
            }
        }
        Ok(applied)
    }

    /// Returns once the seal that begins `epoch` survives the loss of any third of the validators.
    /// Until then the others may need the keys that it retires, in order to finalize it again.
    pub async fn wait_until_replicated(
        self,
        client: &Client,
        epoch: &EpochState,
    ) -> anyhow::Result<()> {
        let (height, endpoints) = (epoch.committee.start_header().height, list_endpoints(client));
        // A profile with the URLs of only some validators relies on half of those.
        let required_count =
            (epoch.committee.max_faulty() + 1).min(endpoints.len().div_ceil(2)).max(1);
        let has_seal = |status: &NodeStatus| {
            status.epoch >= epoch.epoch().0 && status.heights.finalized >= height
        };
        let waits: FuturesUnordered<_> = endpoints
            .iter()
            .map(|&(validator, _)| wait_for_status(client, validator, has_seal))
            .collect();
        ensure!(
            timeout(self.timeout, waits.take(required_count).count()).await == Ok(required_count),
            "fewer than {required_count} validators have stored the seal at height {height} after {:?}; \
             keep the old key, and run the same command again",
            self.timeout
        );
        Ok(())
    }
}

/// Every validator gets the change, so that all of them replace a leader that withholds it.
async fn send_until_sealed(
    client: &Client,
    change: &ApprovedChange,
    last_error: &mut Option<CallError>,
) -> anyhow::Result<AppliedChange> {
    let (epochs, body) = (client.epochs(), encode(change));
    let send_change = async |endpoint: Endpoint, delay| {
        sleep(delay).await;
        let result = endpoint.post_borsh::<()>(paths::CHANGES, body.clone().into()).await;
        let fetched = endpoint.fetch_epochs(epochs).await;
        (endpoint, result.and(fetched))
    };
    let endpoints = list_endpoints(client).into_iter();
    let mut calls: FuturesUnordered<_> =
        endpoints.map(|(_, endpoint)| send_change(endpoint, Duration::ZERO)).collect();
    while let Some((endpoint, result)) = calls.next().await {
        if let Some(applied) = AppliedChange::find(epochs, &change.proposal) {
            return Ok(applied);
        }
        epochs
            .get_latest()
            .descriptor
            .apply_proposal(&change.proposal, client.get_timestamp_ms())?;
        *last_error = result.err().or(last_error.take());
        calls.push(send_change(endpoint, RETRY_DELAY));
    }
    Err(anyhow!("the profile has the URL of no validator in the committee"))
}

fn check_working_quorum(
    next: &EpochDescriptor,
    statuses: &BTreeMap<ValidatorIndex, NodeStatus>,
) -> anyhow::Result<()> {
    let is_working = |validator: &ValidatorIndex| {
        statuses
            .get(validator)
            .is_some_and(|status| status.can_vote && status.max_rules_version >= next.rules_version)
    };
    let (working, others): (Vec<_>, Vec<_>) =
        next.iterate_validators().map(|(validator, _)| validator).partition(is_working);
    let quorum = compute_quorum(working.len() + others.len());
    ensure!(
        working.len() >= quorum,
        "the change would leave no working quorum, so it was not sent: {quorum} validators must vote \
         under rules version {}, but only {} can. These are new, unreachable, not voting or too old: {}",
        next.rules_version,
        working.len(),
        others.iter().join(", ")
    );
    Ok(())
}

/// With a bare quorum of upgraded validators, one fault after the seal would halt the ledger.
fn check_upgraded(
    next: &EpochDescriptor,
    statuses: &BTreeMap<ValidatorIndex, NodeStatus>,
    excluded_validators: &[ValidatorIndex],
) -> anyhow::Result<()> {
    let is_outdated = |validator: &ValidatorIndex| {
        !excluded_validators.contains(validator)
            && statuses
                .get(validator)
                .is_none_or(|status| status.max_rules_version < next.rules_version)
    };
    let outdated =
        next.iterate_validators().map(|(validator, _)| validator).filter(is_outdated).join(",");
    ensure!(
        outdated.is_empty(),
        "the change was not sent, because these validators are unreachable or lack rules version {}: \
         {outdated}. Upgrade them, or give --without-validator {outdated} to continue without their votes",
        next.rules_version
    );
    Ok(())
}

async fn wait_for_status(
    client: &Client,
    validator: ValidatorIndex,
    is_expected: impl Fn(&NodeStatus) -> bool,
) {
    let endpoint = &client.endpoints()[validator.as_usize()];
    while !fetch_status(endpoint).await.is_some_and(|status| is_expected(&status)) {
        sleep(RETRY_DELAY).await;
    }
}

async fn fetch_statuses(
    client: &Client,
    validators: impl Iterator<Item = ValidatorIndex>,
) -> BTreeMap<ValidatorIndex, NodeStatus> {
    let calls = validators.map(async |validator| {
        Some((validator, fetch_status(&client.endpoints()[validator.as_usize()]).await?))
    });
    futures_util::future::join_all(calls).await.into_iter().flatten().collect()
}

async fn fetch_status(endpoint: &Endpoint) -> Option<NodeStatus> {
    timeout(STATUS_TIMEOUT, endpoint.get_json(paths::STATUS)).await.ok()?.ok()
}

/// These carry no token, because the member's transfer key may be lost or revoked.
fn list_endpoints(client: &Client) -> Vec<(ValidatorIndex, Endpoint)> {
    let endpoints = client.committee().validators().filter_map(|validator| {
        Some((validator, Endpoint::new(&client.endpoints()[validator.as_usize()].url()).ok()?))
    });
    endpoints.collect()
}
