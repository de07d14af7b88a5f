//! A [`Ledger`] that the validators serve, with every page verified.

use std::time::Duration;

use futures_util::future::try_join_all;
use silverbrook_api::{
    Cursor, FeedQuery, PaymentMatches, PaymentSearch, Problem, TransferFields, TransferRecord,
};
use silverbrook_client::{
    Client, ClientError, EpochId, HistoryReader, LaneReader, RequestSigner, VerifiedPage,
};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{
    AccountId, Call, Epoch, FeedTransfer, Height, KeyedRequest, Lane, LaneLink, LaneStart,
    LedgerClock, MemberIndex, Outcome, RequestId, RequestKey, SignedRequest, Timeline, Transfer,
};

use crate::{AccountRead, Ledger, LedgerTime, Page};

/// Up to this many accounts are read one by one instead of with the whole table.
const MAX_SINGLE_READS: usize = 256;

/// After this long without an answer from the member's validator, the feed is read instead.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

pub struct ClientLedger {
    client: Client,
    signer: RequestSigner,
    rows: LaneReader,
    keys: LaneReader,
    history: HistoryReader,
    timeout: Duration,
}

impl ClientLedger {
    /// `timeout` applies to each read.
    pub fn new(
        client: Client,
        signer: RequestSigner,
        history: HistoryReader,
        timeout: Duration,
    ) -> Self {
        let [rows, keys] = [Lane::Rows, Lane::Keys]
            .map(|lane| LaneReader::new(&client, signer.member(), lane).with_timeout(timeout));
        Self { client, signer, rows, keys, history: history.accept_own_log(), timeout }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The applied transfers above `after` in the heights of release 1, which are on no chain. The
    /// page ends at a height of at most `last`.
    async fn read_release_1_feed(
        &self,
        after: Height,
        last: Height,
    ) -> Result<Page<FeedTransfer>, ClientError> {
        let (mut links, mut cursor, mut end) =
            (Vec::new(), Cursor { height: after.next(), index: 0 }, last);
        let mut pruned_height = None;
        while cursor.height <= end {
            let (to_height, limit) = (Some(end), Some(MAX_PAGE_ENTRIES));
            let start = cursor.on_timeline(self.client.epochs().get_timeline());
            let query = FeedQuery { cursor: Some(start), to_height, limit, ..FeedQuery::default() };
            match self.history.read_feed(self.member(), &query).await {
                Err(ClientError::Pruned(Problem { first_height: Some(height), .. }))
                    if height > cursor.height =>
                {
                    (cursor, pruned_height) =
                        (Cursor { height, index: 0 }, Some(height.previous()));
                }
                result => {
                    let page = result?;
                    links.extend(
                        page.entries.into_iter().filter_map(|entry| convert_record(entry.record)),
                    );
                    // Further reads only complete the height in which this one ended.
                    (cursor, end) =
                        (page.next_cursor.position, end.min(page.next_cursor.position.height));
                }
            }
        }
        // The time of a pruned height is unknown, so a later one stands for it.
        let timestamp_ms = links.first().map_or(self.get_time_ms(), |link| link.timestamp_ms);
        let gap = pruned_height.map(|height| LedgerTime { height, timestamp_ms });
        let end = LedgerTime { height: end, timestamp_ms: 0 };
        Ok(Page { links, end, gap, is_caught_up: false, first_lane_height: last.next() })
    }
}

impl Ledger for ClientLedger {
    fn member(&self) -> MemberIndex {
        self.signer.member()
    }

    fn compute_expiry_ms(&self, lifetime: Duration) -> u64 {
        self.client.compute_expiry_ms(lifetime)
    }

    fn get_clock(&self) -> LedgerClock {
        self.client.epochs().get_clock().clone()
    }

    async fn confirm_height(&self) -> Result<(), ClientError> {
        self.signer.confirm_height(self.timeout).await.map(|confirmed| {
            self.client.raise_verified_height(confirmed.get_height());
        })
    }

    fn get_epoch(&self) -> EpochId {
        let epochs = self.client.epochs();
        EpochId::find(epochs, epochs.get_latest().epoch()).expect("the latest epoch is known")
    }

    fn get_timeline(&self) -> Timeline {
        self.client.epochs().get_timeline()
    }

    fn find_rules_1_end(&self) -> Option<Height> {
        let epochs = self.client.epochs();
        let numbers = (0..=epochs.get_latest().epoch().0).rev();
        let states = numbers.map_while(|number| epochs.get_epoch(Epoch(number)).ok());
        let first = states.take_while(|state| state.members.salts_batches()).last()?;
        Some(first.committee.start_header().height)
    }

    async fn find_fork_height(
        &self,
        stored: Option<EpochId>,
    ) -> Result<Option<Height>, ClientError> {
        self.client.confirm_fork_height(stored).await
    }

    async fn read_lane(
        &self,
        lane: Lane,
        after: Height,
        wait: Duration,
    ) -> Result<Page<KeyedRequest>, ClientError> {
        let reader = if lane == Lane::Rows { &self.rows } else { &self.keys };
        read_kept_links(after, |start| reader.read_page(start, wait)).await
    }

    async fn read_feed(
        &self,
        after: Height,
        limit: Option<usize>,
    ) -> Result<Page<FeedTransfer>, ClientError> {
        let page = read_kept_links(after, |start| self.rows.read_feed_page(start, limit)).await?;
        if after.next() < page.first_lane_height {
            return self.read_release_1_feed(after, page.first_lane_height.previous()).await;
        }
        Ok(page)
    }

    async fn find_payments(&self, search: &PaymentSearch) -> Result<PaymentMatches, ClientError> {
        self.client.find_payments(self.member(), search, SEARCH_TIMEOUT.min(self.timeout)).await
    }

    async fn read_accounts(&self, ids: &[AccountId]) -> Result<AccountRead, ClientError> {
        read_accounts(&self.client, self.member(), ids, Height(0), self.timeout).await
    }

    fn sign_calls(
        &self,
        previous_id: Option<RequestId>,
        calls: Vec<Call>,
        lane: Lane,
        checked_height: Height,
        expiry_ms: u64,
    ) -> Result<SignedRequest, ClientError> {
        self.signer.sign_successor(previous_id, calls, lane, checked_height, expiry_ms)
    }

    async fn wait_for_uplink(&self) {
        self.client.wait_for_uplink().await;
    }

    async fn send_request(
        &self,
        request: SignedRequest,
        timeout: Duration,
    ) -> Result<(), ClientError> {
        self.client.resolve_request(request.into(), timeout).await.map(drop)
    }
}

/// Reads at heights of at least `min_height`.
pub(crate) async fn read_accounts(
    client: &Client,
    member: MemberIndex,
    ids: &[AccountId],
    min_height: Height,
    timeout: Duration,
) -> Result<AccountRead, ClientError> {
    let (accounts, header): (Vec<Option<_>>, _) = if ids.len() <= MAX_SINGLE_READS {
        let reads = ids.iter().map(|&id| client.get_account(id, min_height, timeout));
        let reads = try_join_all(reads).await?;
        let header = reads.iter().map(|read| *read.header()).max_by_key(|header| header.height);
        (reads.iter().map(|read| read.account()).collect(), header)
    } else {
        let table = client.get_all_accounts(min_height, timeout).await?;
        let accounts = ids.iter().map(|id| table.accounts().get(id.0 as usize).copied());
        (accounts.collect(), Some(*table.header()))
    };
    let existing = ids.iter().zip(&accounts).filter(|(_, account)| account.is_some());
    client.record_existing_accounts(existing.map(|(&id, _)| id));
    let (locked_ids, closed) = match header {
        Some(header) => tokio::try_join!(
            client.list_locked_accounts(member, &header, timeout),
            client.read_closed_accounts(&header, timeout)
        )?,
        None => Default::default(),
    };
    Ok(AccountRead { accounts, locked_ids, closed })
}

/// Skips the links that more validators than may be faulty have pruned. The page proves which.
async fn read_kept_links<T, F: Future<Output = Result<VerifiedPage<T>, ClientError>>>(
    after: Height,
    read_page: impl Fn(LaneStart) -> F,
) -> Result<Page<T>, ClientError> {
    let mut start = LaneStart { after, since_ms: 0 };
    let VerifiedPage { page, header } = loop {
        match read_page(start).await {
            Err(ClientError::Pruned(problem)) if problem.min_since_ms > Some(start.since_ms) => {
                start.since_ms = problem.min_since_ms.unwrap_or_default();
            }
            result => break result?,
        }
    };
    let previous = LedgerTime { height: page.start.height, timestamp_ms: page.start.timestamp_ms };
    Ok(Page {
        links: page.links,
        end: LedgerTime { height: header.height, timestamp_ms: header.timestamp_ms },
        gap: Some(previous).filter(|link| link.height > after),
        is_caught_up: page.is_caught_up,
        first_lane_height: header.lanes.map_or(header.height.next(), |lanes| lanes.first_height),
    })
}

/// `None` for a rejected transfer.
fn convert_record(record: TransferRecord) -> Option<LaneLink<FeedTransfer>> {
    let TransferFields { from, to, amount, reference, linked } = record.transfer;
    let entry = FeedTransfer {
        index: record.index,
        request: RequestKey { member: record.member, id: record.request_id },
        transfer: Transfer { from, to, amount, reference: reference.parse().ok()?, linked },
        text_reference: None,
        outcome: Some(Outcome::Applied).filter(|outcome| outcome.as_str() == record.status)?,
        payee: None,
        grant: None,
    };
    Some(LaneLink {
        height: record.height,
        timestamp_ms: record.timestamp_ms,
        entries: vec![entry],
    })
}
