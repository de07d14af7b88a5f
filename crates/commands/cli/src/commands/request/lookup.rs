//! Finds a request by its id. A validator says where it is, and proofs confirm all that it says.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde_json::json;
use silverbrook_api::{Cursor, ErrorCode, RequestRecord, paths};
use silverbrook_client::{CallError, Client, LaneReader, ProofFile, VerifiedCall};
use silverbrook_runs::list_signature_keys;
use silverbrook_types::{Height, Lane, LaneStart, RequestKey, ValidatorIndex, compute_quorum};
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::Proof;
use crate::files::print_json;
use crate::history::retry_call;

/// The number of validators that are asked doubles at this interval.
const HEDGE_DELAY: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
pub struct Lookup<'a> {
    pub client: &'a Client,
    pub key: RequestKey,
    pub timeout: Duration,
}

impl Lookup<'_> {
    /// Asks `validators` in order, until one has the request or a quorum of them lacks it.
    pub async fn find_request(&self, validators: &[ValidatorIndex]) -> anyhow::Result<Proof> {
        // The proof of a large request takes a thousand calls.
        let proof_lock = &Mutex::new(());
        let ask_validator = async |(&validator, rank): (&ValidatorIndex, u32)| {
            sleep(HEDGE_DELAY * rank.ilog2()).await;
            let (lookup, (record, has_calls)) = self.find_signature(validator).await?;
            if !has_calls {
                return lookup.fetch_receipt(record).await;
            }
            let first = lookup.fetch_call(&record, record.operations[0].index).await?;
            let _lock = proof_lock.lock().await;
            lookup.fetch_calls(&record, first.receipt().leaf.lane).await.map(Proof::Calls)
        };
        let mut answers: FuturesUnordered<_> =
            validators.iter().zip(1..).map(ask_validator).collect();
        let (mut absence_count, mut failure) = (0, None);
        while absence_count < compute_quorum(validators.len())
            && let Some(answer) = answers.next().await
        {
            match answer {
                Ok(proof) => return Ok(proof),
                Err(error) if is_unknown_request(&error) => {
                    absence_count += 1;
                    failure.get_or_insert(error.context("not found, which is no proof of expiry"));
                }
                Err(error) => failure = Some(error),
            }
        }
        if absence_count > 0 {
            print_json(&json!({ "status": "unknown" }))?;
        }
        Err(failure.unwrap_or_else(|| anyhow!("no validator has a URL")))
    }

    /// The look-up and the record of the first signature that `validator` has, or else the first error.
    async fn find_signature(
        &self,
        validator: ValidatorIndex,
    ) -> anyhow::Result<(Self, (RequestRecord, bool))> {
        self.client.pin_validator(validator)?.get_certificate(Height(0), self.timeout).await?;
        let mut first_error = None;
        for key in list_signature_keys(self.key) {
            let lookup = Self { key, ..*self };
            match lookup.fetch_record(validator).await {
                Err(error) if is_unknown_request(&error) => _ = first_error.get_or_insert(error),
                result => return Ok((lookup, result?)),
            }
        }
        Err(first_error.expect("a request has a signature"))
    }

    /// The record has an operation. Also returns whether the request is divided into calls.
    async fn fetch_record(
        &self,
        validator: ValidatorIndex,
    ) -> anyhow::Result<(RequestRecord, bool)> {
        let (endpoint, path) =
            (&self.client.endpoints()[validator.as_usize()], paths::format_request(self.key));
        let record: RequestRecord =
            retry_call(self.timeout, async || endpoint.get_json(&path).await).await?;
        let index = record.operations.first().context("the validator sent no operations")?.index;
        let path =
            paths::format_call_receipt(self.key.member, Cursor { height: record.height, index });
        let fetch_call = async || endpoint.get_bytes(&path, ProofFile::MAX_BYTES).await;
        match retry_call(self.timeout, fetch_call).await {
            Err(error) if is_unknown_request(&error) => Ok((record, false)),
            result => result.map(|_| (record, true)),
        }
    }

    async fn fetch_call(&self, record: &RequestRecord, index: u32) -> anyhow::Result<VerifiedCall> {
        let position = Cursor { height: record.height, index };
        let call = self.client.get_call_receipt(self.key.member, position, self.timeout).await?;
        ensure!(
            call.receipt().leaf.request == self.key,
            "the validator named another request's position"
        );
        Ok(call)
    }

    /// `record` may omit calls, so the feed proves the request's transfers, and `lane` its keyed calls.
    async fn fetch_calls(
        &self,
        record: &RequestRecord,
        lane: Lane,
    ) -> anyhow::Result<Vec<VerifiedCall>> {
        let reader = LaneReader::new(self.client, self.key.member, lane).with_timeout(self.timeout);
        let start = LaneStart { after: record.height.previous(), since_ms: 0 };
        let (feed, keys) = tokio::try_join!(
            reader.read_feed_page(start, Some(1)),
            reader.read_page(start, Duration::ZERO)
        )?;
        let mut indices: BTreeSet<_> = record.operations.iter().map(|it| it.index).collect();
        let transfers = feed.page.links.iter().take(1).flat_map(|link| &link.entries);
        indices
            .extend(transfers.filter(|entry| entry.request == self.key).map(|entry| entry.index));
        let requests = keys.page.links.iter().filter(|link| link.height == record.height);
        let requests = requests.flat_map(|link| &link.entries).filter(|it| it.id == self.key.id);
        let keyed_calls =
            requests.flat_map(|it| &it.calls).filter(|call| !call.outcomes.is_empty());
        indices.extend(keyed_calls.map(|call| call.first_index));

        let (mut calls, mut index) = (Vec::new(), indices.first().copied().unwrap_or_default());
        while Some(&index) <= indices.last() {
            let call = self.fetch_call(record, index).await?;
            index = call.receipt().leaf.first_index + call.receipt().leaf.outcomes.len() as u32;
            calls.push(call);
        }
        Ok(calls)
    }

    /// Verifies a receipt for exactly the contents of `record`.
    async fn fetch_receipt(&self, record: RequestRecord) -> anyhow::Result<Proof> {
        let request = record
            .rebuild_request(self.key)
            .context("the request has no calls, and its record lacks some fields")?;
        Ok(Proof::Request(self.client.get_receipt(request, self.timeout).await?))
    }
}

fn is_unknown_request(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(CallError::Refused(problem)) if problem.code == ErrorCode::UnknownRequest)
}
