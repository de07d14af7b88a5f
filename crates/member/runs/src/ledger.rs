//! What this crate needs from a ledger, for one member.

use std::collections::HashSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_api::{PaymentMatches, PaymentSearch};
use silverbrook_client::{ClientError, ClosedAccounts, DEFAULT_EXPIRY, EpochId, UnpaidProof};
use silverbrook_types::{
    Account, AccountId, Call, FeedTransfer, Height, KeyedRequest, Lane, LaneLink, LedgerClock,
    MemberIndex, Operation, RequestId, SignedRequest, Timeline,
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::guard::CheckedCall;

/// Bounds the rate of placeholders while this host's clock is ahead of the ledger's.
const TIME_PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// A height with its timestamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerTime {
    pub height: Height,
    pub timestamp_ms: u64,
}

/// Every link that the validators keep, from the requested height through `end`.
pub struct Page<T> {
    pub links: Vec<LaneLink<T>>,
    pub end: LedgerTime,
    /// The last of the requested links that are pruned.
    pub gap: Option<LedgerTime>,
    pub is_caught_up: bool,
    /// Release 1 ordered the heights below this one, and recorded no runs.
    pub first_lane_height: Height,
}

/// What decides the outcomes of the member's transfers.
pub struct AccountRead {
    /// For each requested id. `None` if the account does not exist.
    pub accounts: Vec<Option<Account>>,
    /// Every account that a grant of the member locks.
    pub locked_ids: HashSet<AccountId>,
    pub closed: ClosedAccounts,
}

/// A page of the lane `rows`, with the checked payments that only the lane `keys` has in its heights.
pub(crate) struct CheckedPage {
    /// Its links are those of both lanes, by height.
    pub rows: Page<KeyedRequest>,
    pub keys_gap: Option<LedgerTime>,
    /// Whether any link was read.
    pub has_links: bool,
}

impl<T> From<&LaneLink<T>> for LedgerTime {
    fn from(link: &LaneLink<T>) -> Self {
        Self { height: link.height, timestamp_ms: link.timestamp_ms }
    }
}

/// Reads above `after`, and waits up to `wait` for a link of the lane `rows`.
pub(crate) async fn read_checked_requests(
    ledger: &impl Ledger,
    mut after: Height,
    wait: Duration,
) -> Result<CheckedPage, ClientError> {
    let mut rows = ledger.read_lane(Lane::Rows, after, wait).await?;
    let (mut keys_gap, mut has_links) = (None, !rows.links.is_empty());
    let last = ledger.find_rules_1_end().map_or(rows.end.height, |end| end.min(rows.end.height));
    while after < last {
        let page = ledger.read_lane(Lane::Keys, after, Duration::ZERO).await?;
        for mut link in page.links.into_iter().filter(|link| link.height <= last) {
            has_links = true;
            link.entries.retain(|request| {
                request.has_row_guard() || CheckedCall::decode_all(request).next().is_some()
            });
            rows.links.extend((!link.entries.is_empty()).then_some(link));
        }
        (keys_gap, after) = (page.gap.or(keys_gap), page.end.height);
    }
    rows.links.sort_by_key(|link| link.height);
    Ok(CheckedPage { rows, keys_gap, has_links })
}

/// The expiry of a request with `lifetime` whose payments have the Unix time `deadline_ms` as their deadline.
/// `None` if that has passed by this host's clock, which does not show that a payment has missed it.
pub(crate) fn select_expiry_ms(
    ledger: &impl Ledger,
    lifetime: Duration,
    deadline_ms: Option<u64>,
) -> Option<u64> {
    let last_ms = deadline_ms.map_or(u64::MAX, |time_ms| ledger.convert_unix_ms(time_ms));
    (ledger.get_time_ms() <= last_ms).then(|| ledger.compute_expiry_ms(lifetime).min(last_ms))
}

/// For payments that are not on the ledger through `checked`. `None` if a later batch may meet their deadline.
pub(crate) fn prove_missed_deadline(
    ledger: &impl Ledger,
    checked: LedgerTime,
    deadline_ms: Option<u64>,
) -> Option<UnpaidProof> {
    let last_ms = ledger.convert_unix_ms(deadline_ms?);
    UnpaidProof::from_expiry(checked.height, checked.timestamp_ms, last_ms)
}

/// Makes an idle ledger finalize a later timestamp. Returns the cause if that has not happened by `deadline`.
pub(crate) async fn advance_ledger_time(
    ledger: &impl Ledger,
    deadline: Instant,
) -> Result<(), String> {
    let call = Call { operations: vec![Operation::PLACEHOLDER], ..Call::default() };
    send_placeholder(ledger, vec![call], Height(0), deadline).await?;
    sleep(TIME_PROBE_INTERVAL).await;
    Ok(())
}

/// Sends `calls`, which pay nothing, in the lane `keys` until they are saved or have expired.
pub(crate) async fn send_placeholder(
    ledger: &impl Ledger,
    calls: Vec<Call>,
    checked_height: Height,
    deadline: Instant,
) -> Result<(), String> {
    let timeout = deadline.saturating_duration_since(Instant::now());
    let expiry_ms = ledger.compute_expiry_ms(DEFAULT_EXPIRY.min(timeout / 2));
    let send = async {
        let signed = ledger.sign_calls(None, calls, Lane::Keys, checked_height, expiry_ms)?;
        ledger.send_request(signed, timeout).await
    };
    let cause = match timeout_at(deadline, send).await {
        Ok(Ok(())) if Instant::now() < deadline => return Ok(()),
        Ok(Err(error)) => error.to_string(),
        _ => "no result in time".to_owned(),
    };
    Err(format!(
        "--deadline has passed on this host, but the ledger has not shown that no attempt met it: {cause}"
    ))
}

#[expect(async_fn_in_trait, reason = "a command drives these futures on one thread")]
pub trait Ledger {
    fn member(&self) -> MemberIndex;

    /// This host's clock, on the scale of header timestamps.
    fn get_time_ms(&self) -> u64 {
        self.compute_expiry_ms(Duration::ZERO)
    }

    /// The value of [`Self::get_time_ms`] after `lifetime`.
    fn compute_expiry_ms(&self, lifetime: Duration) -> u64;

    /// The Unix time `unix_ms` on the scale of header timestamps.
    fn convert_unix_ms(&self, unix_ms: u64) -> u64 {
        self.get_clock().to_timestamp_ms(unix_ms)
    }

    fn get_clock(&self) -> LedgerClock;

    /// Makes every later read include each result that anyone was given before this call. It needs a quorum.
    async fn confirm_height(&self) -> Result<(), ClientError>;

    /// The latest epoch that this host knows.
    fn get_epoch(&self) -> EpochId;

    /// That of [`Self::get_epoch`].
    fn get_timeline(&self) -> Timeline;

    /// The height above which the lane `rows` has every checked payment. `None` if the latest epoch that this
    /// host knows has rules version 1.
    fn find_rules_1_end(&self) -> Option<Height>;

    /// The height above which a restart may have discarded what was read through the epoch `stored`.
    async fn find_fork_height(
        &self,
        stored: Option<EpochId>,
    ) -> Result<Option<Height>, ClientError>;

    /// Reads `lane` above `after`, and waits up to `wait` for a link.
    async fn read_lane(
        &self,
        lane: Lane,
        after: Height,
        wait: Duration,
    ) -> Result<Page<KeyedRequest>, ClientError>;

    /// Reads the feed above `after`, which is below a finalized height. The page may end once it
    /// has `limit` entries.
    async fn read_feed(
        &self,
        after: Height,
        limit: Option<usize>,
    ) -> Result<Page<FeedTransfer>, ClientError>;

    /// Asks the member's own validator. Its answer has no proof.
    async fn find_payments(&self, search: &PaymentSearch) -> Result<PaymentMatches, ClientError>;

    async fn read_accounts(&self, ids: &[AccountId]) -> Result<AccountRead, ClientError>;

    /// Signs a request. Its id is the successor of `previous_id`, if that is given.
    fn sign_calls(
        &self,
        previous_id: Option<RequestId>,
        calls: Vec<Call>,
        lane: Lane,
        checked_height: Height,
        expiry_ms: u64,
    ) -> Result<SignedRequest, ClientError>;

    /// Waits while the requests that are being sent wait for the link.
    async fn wait_for_uplink(&self) {}

    /// Sends `request` until it is saved or has expired.
    async fn send_request(
        &self,
        request: SignedRequest,
        timeout: Duration,
    ) -> Result<(), ClientError>;
}
