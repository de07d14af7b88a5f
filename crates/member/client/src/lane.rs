//! Verified reads of a member's chains: the history of its keys, and its feed.

use std::time::Duration;

use borsh::BorshDeserialize;
use silverbrook_api::{Certified, LaneQuery, MAX_LANE_PAGE_BYTES, paths};
use silverbrook_hedging::MIN_HEDGE_DELAY;
use silverbrook_types::{
    FeedTransfer, FinalityHeader, Height, KeyPage, KeyedRequest, Lane, LaneError, LanePage,
    LaneStart, MemberIndex, TransferPage, ValidatorIndex,
};

use crate::failover::{LastError, Schedule};
use crate::history::append_query;
use crate::{Client, ClientError, ProofError};

const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// A validator that ends a page early with fewer entries is not asked first again.
const MIN_ENTRIES_PER_PAGE: usize = 1_000;

pub struct LaneReader {
    client: Client,
    member: MemberIndex,
    lane: Lane,
    timeout: Duration,
}

/// Every link from the requested start through the height of `header`.
pub struct VerifiedPage<T = KeyedRequest> {
    pub page: LanePage<T>,
    pub header: FinalityHeader,
}

impl LaneReader {
    /// Takes a route of its own, so that a slow page does not move the member's submissions.
    pub fn new(client: &Client, member: MemberIndex, lane: Lane) -> Self {
        Self { client: client.copy_route(), member, lane, timeout: READ_TIMEOUT }
    }

    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Waits up to `wait` for a link. A page that is caught up reaches every height that the client
    /// had verified before, or that other validators show to be finalized.
    pub async fn read_page(
        &self,
        start: LaneStart,
        wait: Duration,
    ) -> Result<VerifiedPage, ClientError> {
        let (member, lane) = (self.member, self.lane);
        let check_page = move |page: &KeyPage, header: &FinalityHeader| {
            page.verify(member, lane, start, header)?;
            let requests = page.links.iter().flat_map(|link| &link.entries);
            Ok(requests.map(|request| request.calls.len()).sum())
        };
        self.read_chain(&paths::format_lane(member, lane), start, None, wait, check_page).await
    }

    /// Like [`Self::read_page`], for the member's feed. The page may end once it has `limit` entries.
    pub async fn read_feed_page(
        &self,
        start: LaneStart,
        limit: Option<usize>,
    ) -> Result<VerifiedPage<FeedTransfer>, ClientError> {
        let member = self.member;
        let check_page = move |page: &TransferPage, header: &FinalityHeader| {
            page.verify(member, start, header)?;
            Ok(page.links.iter().map(|link| link.entries.len()).sum())
        };
        let path = paths::format_feed_proof(member);
        self.read_chain(&path, start, limit, Duration::ZERO, check_page).await
    }

    pub async fn read_ledger_time_ms(&self) -> Result<u64, ClientError> {
        Ok(self.client.get_certificate(Height(0), READ_TIMEOUT).await?.statement.timestamp_ms)
    }

    /// `check_page` verifies a page, and returns the number of its entries.
    async fn read_chain<T: BorshDeserialize + Send + 'static>(
        &self,
        path: &str,
        LaneStart { after, since_ms }: LaneStart,
        limit: Option<usize>,
        wait: Duration,
        check_page: impl Fn(&LanePage<T>, &FinalityHeader) -> Result<usize, LaneError>
        + Copy
        + Send
        + Sync
        + 'static,
    ) -> Result<VerifiedPage<T>, ClientError> {
        let (min_height, wait_ms) = (self.client.get_verified_height(), wait.as_millis() as u64);
        let query = LaneQuery { after, since_ms, min_height, limit, wait_ms: Some(wait_ms) };
        let own_validator = ValidatorIndex(self.member.0);
        let create_call = |query: LaneQuery| {
            let path = path.to_owned();
            move |client: Client, validator| {
                let min_height = client.limit_to_verified_height(query.min_height);
                let path = append_query(&path, &LaneQuery { min_height, ..query });
                async move {
                    let endpoint = client.get_endpoint(validator);
                    let Certified { certificate, value: page } =
                        endpoint.get_borsh(&path, MAX_LANE_PAGE_BYTES).await?;
                    let header = client.verify_certificate(certificate).await?.statement;
                    let entry_count = check_page(&page, &header).map_err(ProofError::from)?;
                    let minimum = if page.is_caught_up { min_height } else { after.next() };
                    if header.height < minimum {
                        return Err(ProofError::Stale { actual: header.height, minimum }.into());
                    }
                    // Only the member's own validator may have the pages that follow.
                    if !page.is_caught_up
                        && validator != own_validator
                        && entry_count < limit.unwrap_or(MIN_ENTRIES_PER_PAGE)
                    {
                        client.route.skip_validator(validator, &client.shared.suspensions);
                    }
                    Ok(Some(VerifiedPage { page, header }))
                }
            }
        };
        let last_error = LastError::default();
        let create_schedule = |hedge_delay| {
            Schedule::new(self.timeout, hedge_delay).with_response_limit(MAX_LANE_PAGE_BYTES)
        };
        let schedule = create_schedule(wait + MIN_HEDGE_DELAY);
        let verified =
            self.client.call_with_failover(schedule, &last_error, create_call(query)).await?;
        if !verified.page.is_caught_up || !self.client.find_newer_height(&verified.header).await {
            return Ok(verified);
        }
        let min_height = self.client.get_verified_height();
        let call = create_call(LaneQuery { min_height, wait_ms: Some(0), ..query });
        let schedule = create_schedule(MIN_HEDGE_DELAY);
        self.client.call_with_failover(schedule, &last_error, call).await
    }
}
