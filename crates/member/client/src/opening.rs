//! Opens accounts above the numbers that a restart has retired.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures_util::future::try_join_all;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{AccountId, Height, Operation, Outcome};

use crate::{Client, ClientError, RequestSigner};

/// These requests fit in one batch.
const MAX_CONCURRENT_SKIPS: usize = 15;
/// Members that skip at the same time with their quotas each open up to this many accounts too many.
const MAX_SKIPPED_PER_REQUEST: u32 = 250;
const MAX_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct OpeningState {
    known_account_count: AtomicU32,
    /// The end of the retired numbers, once all of them are open. Held while they are skipped.
    skipped_end: tokio::sync::Mutex<AccountId>,
}

impl Client {
    /// Call it before a request with [`Operation::OpenAccount`], which otherwise gets `retired_account` while a
    /// retired number is unopened. The circuit assigns numbers in order, so this opens those that remain.
    ///
    /// On circuit 1 they count against the quota of `signer`, so this fails if they would exhaust it. An opening
    /// that does not wait for this gets such a number there.
    pub async fn skip_retired_accounts(
        &self,
        signer: &RequestSigner,
        timeout: Duration,
    ) -> Result<(), ClientError> {
        let descriptor = self.epochs().get_latest().descriptor.clone();
        let (end, waivers) = (descriptor.get_retired_end(), &descriptor.quota_waivers);
        let Some(last) = end.0.checked_sub(1).map(AccountId) else { return Ok(()) };
        let skip_accounts = async {
            let mut skipped_end = self.shared.opening.skipped_end.lock().await;
            let is_skipped = if *skipped_end == end || self.is_opened(last, timeout).await? {
                true
            } else if !waivers.contains_account(last) {
                self.skip_with_quota(signer, last, timeout).await?
            } else if waivers.get_quota(signer.member()) > 0 {
                self.skip_without_quota(signer, last, timeout).await.map(|()| true)?
            } else {
                false
            };
            if is_skipped {
                *skipped_end = end;
            }
            Ok(())
        };
        tokio::time::timeout(timeout, skip_accounts).await.unwrap_or_else(|_| {
            let detail = format!("the retired accounts below {end} are not all open after {timeout:?}; repeat the call");
            Err(ClientError::Refused(Problem::new(ErrorCode::NotReady, detail)))
        })
    }

    /// Whether [`Self::skip_retired_accounts`] has a number to open.
    pub async fn has_unopened_accounts(&self, timeout: Duration) -> Result<bool, ClientError> {
        let end = self.epochs().get_latest().descriptor.get_retired_end();
        let Some(last) = end.0.checked_sub(1).map(AccountId) else { return Ok(false) };
        let is_skipped = self.shared.opening.skipped_end.try_lock().is_ok_and(|it| *it == end);
        Ok(!is_skipped && !self.is_opened(last, timeout).await?)
    }

    async fn is_opened(&self, account: AccountId, timeout: Duration) -> Result<bool, ClientError> {
        Ok(self.get_account(account, Height(0), timeout).await?.account().is_some())
    }

    /// Opens the numbers through `last`. The ledger denies the openings beyond it.
    async fn skip_without_quota(
        &self,
        signer: &RequestSigner,
        last: AccountId,
        timeout: Duration,
    ) -> Result<(), ClientError> {
        let open_accounts = async || {
            let signed = signer.sign_skip(MAX_REQUEST_OPERATIONS, timeout.min(MAX_LIFETIME))?;
            let receipt = self.resolve_request(signed.into(), timeout).await?;
            Ok::<_, ClientError>(receipt.and_then(|it| find_last_opened(it.outcomes())))
        };
        let mut request_count = 1;
        loop {
            let ids = try_join_all((0..request_count).map(|_| open_accounts())).await?;
            request_count = match ids.into_iter().flatten().max() {
                Some(id) if id >= last => return Ok(()),
                Some(id) => ((last.0 - id.0) as usize).div_ceil(MAX_REQUEST_OPERATIONS),
                None if self.is_opened(last, timeout).await? => return Ok(()),
                None => 1,
            }
            .min(MAX_CONCURRENT_SKIPS);
        }
    }

    /// Opens the numbers through `last`, and returns false if `signer` has no quota.
    async fn skip_with_quota(
        &self,
        signer: &RequestSigner,
        last: AccountId,
        timeout: Duration,
    ) -> Result<bool, ClientError> {
        let table = self.get_all_accounts(Height(0), timeout).await?;
        let remaining = (last.0 + 1).saturating_sub(table.state().account_count());
        let quota = table.state().quotas().get(signer.member().as_usize()).copied().unwrap_or(0);
        if quota == 0 {
            return Ok(false);
        } else if quota <= remaining {
            let remedy = if table.state().quotas().iter().any(|&other| other > remaining) {
                "a member with a greater quota has opened an account".to_owned()
            } else {
                format!(
                    "the quorum has applied `--set-quota {}={}`, which needs circuit 2",
                    signer.member(),
                    quota + remaining
                )
            };
            let detail = format!(
                "a restart has retired the next {remaining} account numbers, and this member's quota is \
                     {quota}; repeat the call once {remedy}"
            );
            return Err(ClientError::Refused(Problem::new(ErrorCode::NotReady, detail)));
        }
        let mut count = remaining.min(MAX_SKIPPED_PER_REQUEST);
        while count > 0 {
            let signed = signer.sign_request(
                vec![Operation::OpenAccount; count as usize],
                timeout.min(MAX_LIFETIME),
            )?;
            let Some(receipt) = self.resolve_request(signed.into(), timeout).await? else {
                continue;
            };
            // Without quota, the caller's own request is rejected too.
            let Some(&Outcome::Opened(id)) = receipt.outcomes().last() else { return Ok(false) };
            count = last.0.saturating_sub(id.0).min(MAX_SKIPPED_PER_REQUEST);
        }
        Ok(true)
    }

    /// One more than the greatest account that [`Self::record_opened_accounts`] has seen, or that this
    /// client has paid. A restart must retire its number if it discards the account.
    pub fn get_known_account_count(&self) -> u32 {
        self.shared.opening.known_account_count.load(Ordering::Relaxed)
    }

    pub fn raise_known_account_count(&self, count: u32) {
        self.shared.opening.known_account_count.fetch_max(count, Ordering::Relaxed);
    }

    /// A payer repeats its calls after a restart, and may be the only member with a record of their payees.
    /// The client calls it for each receipt. Call it for a result that was read from a lane.
    pub fn record_credited_accounts(&self, operations: &[Operation], outcomes: &[Outcome]) {
        let results = operations.iter().zip(outcomes);
        let payments = results.filter(|(_, outcome)| outcome.is_payment());
        self.record_existing_accounts(
            payments.filter_map(|(operation, _)| Some(operation.get_debit()?.to)),
        );
    }

    /// Raises [`Self::get_known_account_count`] above those of `ids` that were opened after genesis.
    pub fn record_existing_accounts(&self, ids: impl Iterator<Item = AccountId>) {
        if let Some(id) = ids.max().filter(|id| id.0 >= self.epochs().genesis().account_count) {
            self.raise_known_account_count(id.0 + 1);
        }
    }

    /// Returns whether `outcomes` open an account.
    pub fn record_opened_accounts(&self, outcomes: &[Outcome]) -> bool {
        find_last_opened(outcomes).map(|id| self.raise_known_account_count(id.0 + 1)).is_some()
    }
}

fn find_last_opened(outcomes: &[Outcome]) -> Option<AccountId> {
    outcomes.iter().rev().find_map(|outcome| match *outcome {
        Outcome::Opened(id) => Some(id),
        _ => None,
    })
}
