//! Verified reads of a member's lane: the history of its keys.

use std::time::Duration;

use silverbrook_api::{Certified, MAX_LANE_PAGE_BYTES, paths};
use silverbrook_types::{FinalityHeader, Height, KeyPage, Lane, LaneStart, MemberIndex};

use crate::failover::{LastError, MIN_HEDGE_DELAY, Schedule};
use crate::{Client, ClientError, ProofError};

/// Enough for the largest page at 15 Mbit/s.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// A validator that ends a page early with fewer calls is not asked first again.
const MIN_CALLS_PER_PAGE: usize = 1_000;

pub struct LaneReader {
    client: Client,
    member: MemberIndex,
    lane: Lane,
}

/// Every link from the requested start through the height of `header`.
pub struct VerifiedKeyPage {
    pub page: KeyPage,
    pub header: FinalityHeader,
}

impl LaneReader {
    /// Takes a route of its own, so that a slow page does not move the member's submissions.
    pub fn new(client: &Client, member: MemberIndex, lane: Lane) -> Self {
        Self { client: client.copy_route(), member, lane }
    }

    /// Waits up to `wait` for a link. A page that is caught up reaches every height that the client
    /// had verified before.
    pub async fn read_page(
        &self,
        start: LaneStart,
        wait: Duration,
    ) -> Result<VerifiedKeyPage, ClientError> {
        let (member, lane, minimum) = (self.member, self.lane, self.client.get_verified_height());
        let LaneStart { after, since_ms } = start;
        let call = move |client: Client, validator| async move {
            let path = format!(
                "{}?after={after}&since_ms={since_ms}&min_height={minimum}&wait_ms={}",
                paths::format_lane(member, lane),
                wait.as_millis()
            );
            let read = client.get_endpoint(validator).get_borsh(&path, MAX_LANE_PAGE_BYTES);
            let Certified::<KeyPage> { certificate, value: page } = read.await?;
            let header = client.verify_certificate(certificate).await?.statement;
            page.verify(member, lane, start, &header).map_err(ProofError::from)?;
            let minimum = if page.is_caught_up { minimum } else { after.next() };
            if header.height < minimum {
                return Err(ProofError::Stale { actual: header.height, minimum }.into());
            }
            let requests = page.links.iter().flat_map(|link| &link.entries);
            if !page.is_caught_up
                && requests.map(|request| request.calls.len()).sum::<usize>() < MIN_CALLS_PER_PAGE
            {
                client.route.skip_validator(validator, &client.shared.suspensions);
            }
            Ok(Some(VerifiedKeyPage { page, header }))
        };
        let schedule = Schedule::new(READ_TIMEOUT, wait + MIN_HEDGE_DELAY);
        let verified =
            self.client.call_with_failover(schedule, &LastError::default(), call).await?;
        if verified.page.is_caught_up {
            self.client.find_newer_height(&verified.header).await;
        }
        Ok(verified)
    }

    pub async fn read_ledger_time_ms(&self) -> Result<u64, ClientError> {
        Ok(self.client.get_certificate(Height(0), READ_TIMEOUT).await?.statement.timestamp_ms)
    }
}
