//! A mock ledger with the validators' key window and executor, under virtual time.
//!
//! It delays requests and reads, serves short pages, stalls, and prunes.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{LocalBoxFuture, OptionFuture};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_api::{
    MAX_MATCHES_PER_QUERY, PaymentMatch, PaymentMatches, PaymentQuery, PaymentSearch,
    normalize_reference,
};
use silverbrook_client::{ClientError, DEFAULT_EXPIRY, EpochId};
use silverbrook_executor::compute_outcomes;
use silverbrook_mempool::KeyWindow;
use silverbrook_runs::{AccountRead, Ledger, LedgerTime, Page, SavedCall};
use silverbrook_state::State;
use silverbrook_submitter::CallGuard;
use silverbrook_types::Timeline;
use silverbrook_types::*;
use tokio::time::{Instant, sleep};

use crate::PlantedBug;

pub const MEMBER: MemberIndex = MemberIndex(0);
/// Accounts 0 and 1 never lack funds. This one starts empty.
const SMALL_ACCOUNT: u32 = 2;
pub const PAYEES: std::ops::Range<u32> = 3..9;
pub const DAY: Duration = Duration::from_hours(24);
const START_MS: u64 = 1_800_000_000_000;
const BATCH_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct MockLedger {
    state: Rc<RefCell<LedgerState>>,
}

struct LedgerState {
    rng: StdRng,
    bug: Option<PlantedBug>,
    start: Instant,
    accounts: State,
    window: KeyWindow,
    /// By height.
    timestamps_ms: Vec<u64>,
    lane: Vec<LaneLink<KeyedRequest>>,
    keys: Vec<LaneLink<KeyedRequest>>,
    feed: Vec<LaneLink<FeedTransfer>>,
    pruned_height: Height,
    first_lane_height: Height,
    /// The last height of rules version 1, which may be in the future.
    rules_1_end: Height,
    restart_height: Option<Height>,
    /// With the time of arrival.
    mempool: Vec<(Instant, Request)>,
    /// It answers searches, and reports the pruned heights as a gap, like one that was wiped.
    has_own_validator: bool,
    /// The member's validator answers each search without a match.
    omits_matches: bool,
    /// Reads of the lane `rows` end here until a height is confirmed.
    lagging_height: Option<Height>,
    search_hook: Option<LocalBoxFuture<'static, ()>>,
    stall_end: Instant,
    next_delay: Option<Duration>,
    /// Added to the delay of each request of a run.
    run_delay: Duration,
    account_read_count: usize,
}

impl MockLedger {
    pub fn new(seed: u64, bug: Option<PlantedBug>) -> Self {
        Self::with_payers(seed, bug, 0)
    }

    /// The member has `payer_count` further accounts after [`PAYEES`], which never lack funds.
    pub fn with_payers(seed: u64, bug: Option<PlantedBug>, payer_count: u32) -> Self {
        let accounts = (0..PAYEES.end + payer_count).map(|id| Account {
            owner: if PAYEES.contains(&id) { MemberIndex(1) } else { MEMBER },
            balance: Amount(if (SMALL_ACCOUNT..PAYEES.end).contains(&id) { 0 } else { 1 << 50 }),
        });
        let state = LedgerState {
            rng: StdRng::seed_from_u64(!seed),
            bug,
            start: Instant::now(),
            accounts: State::new(accounts.collect(), vec![0; 2]).unwrap(),
            window: KeyWindow::default(),
            timestamps_ms: vec![START_MS],
            lane: Vec::new(),
            keys: Vec::new(),
            feed: Vec::new(),
            pruned_height: Height(0),
            first_lane_height: Height(1),
            rules_1_end: Height([0, 40, u64::MAX][(seed % 3) as usize]),
            restart_height: None,
            mempool: Vec::new(),
            has_own_validator: seed.is_multiple_of(2),
            omits_matches: false,
            lagging_height: None,
            stall_end: Instant::now(),
            search_hook: None,
            next_delay: None,
            run_delay: Duration::ZERO,
            account_read_count: 0,
        };
        Self { state: Rc::new(state.into()) }
    }

    pub fn draw_bytes<const N: usize>(&self) -> [u8; N] {
        self.state.borrow_mut().rng.random()
    }

    pub fn get_height(&self) -> Height {
        self.state.borrow().get_height()
    }

    /// Orders batches while `work` runs.
    pub async fn run_beside<T>(&self, work: impl Future<Output = T>) -> T {
        let order_batches = async {
            loop {
                sleep(BATCH_INTERVAL).await;
                self.state.borrow_mut().order_batch();
            }
        };
        tokio::select! {
            biased;
            value = work => value,
            value = order_batches => value,
        }
    }

    /// Waits until no request can execute any more.
    pub async fn drain_mempool(&self) {
        while !self.state.borrow().mempool.is_empty() {
            sleep(BATCH_INTERVAL).await;
            self.state.borrow_mut().order_batch();
        }
    }

    /// Executes `call` at once under a new key, as a program's call to a gateway would.
    pub fn execute_call(&self, call: Call) {
        self.execute_keyless_call(Call { key: Some(KeyDigest(self.draw_bytes())), ..call });
    }

    pub fn execute_keyless_call(&self, call: Call) {
        self.execute_calls(vec![call]);
    }

    /// Executes `calls` at once, in one request.
    pub fn execute_calls(&self, calls: Vec<Call>) {
        let request = self.sign_keyed_calls(calls, Height(0));
        self.state.borrow_mut().append_batch(vec![request.request]);
    }

    /// Sends `call` and its guard through the mempool, and returns the result if they were ordered.
    pub async fn send_guarded_call(
        &self,
        key: KeyDigest,
        call: &Call,
        guard: &CallGuard,
    ) -> Option<SavedCall> {
        let calls = [vec![Call { key: Some(key), ..call.clone() }], guard.create_calls(key)];
        let signed = self.sign_keyed_calls(calls.concat(), guard.checked_height);
        let id = signed.request.key.id;
        self.send_request(signed, DAY).await.unwrap();
        self.find_key(key).filter(|saved| saved.request_id == id)
    }

    pub fn find_key(&self, key: KeyDigest) -> Option<SavedCall> {
        self.state.borrow().keys.iter().find_map(|link| {
            let request = link.entries.iter().find(|request| request.calls[0].key == key)?;
            let KeyedCall { first_index, outcomes, .. } = request.calls[0].clone();
            Some(SavedCall { time: link.into(), first_index, request_id: request.id, outcomes })
        })
    }

    fn sign_keyed_calls(&self, calls: Vec<Call>, checked_height: Height) -> SignedRequest {
        let expiry_ms = self.compute_expiry_ms(DEFAULT_EXPIRY);
        self.sign_calls(None, calls, Lane::Keys, checked_height, expiry_ms).unwrap()
    }

    /// Discards the history above `height`, but not its effect on the balances.
    pub fn restart_at(&self, height: Height) {
        let mut state = self.state.borrow_mut();
        state.timestamps_ms.truncate(height.0 as usize + 1);
        state.lane.retain(|link| link.height <= height);
        state.keys.retain(|link| link.height <= height);
        state.feed.retain(|link| link.height <= height);
        (state.window, state.restart_height) = (KeyWindow::default(), Some(height));
    }

    /// Makes the heights so far those of release 1, which has no lanes.
    pub fn upgrade_from_release_1(&self) {
        let mut state = self.state.borrow_mut();
        state.first_lane_height = state.get_height().next();
        state.keys.clear();
    }

    /// The feed of the heights of release 1 has only applied transfers.
    pub fn remove_rejected_feed_entries(&self) {
        let feed = &mut self.state.borrow_mut().feed;
        feed.iter_mut().for_each(|link| link.entries.retain(|entry| entry.outcome.is_payment()));
        feed.retain(|link| !link.entries.is_empty());
    }

    /// Makes the runs so far those of format 4, whose headers end before the digest of the file.
    pub fn upgrade_from_format_4(&self) {
        let mut state = self.state.borrow_mut();
        let requests = state.lane.iter_mut().flat_map(|link| &mut link.entries);
        for request in requests.filter(|request| !request.has_row_guard()) {
            let parts = request.calls.iter_mut().filter(|call| call.outcomes.is_empty());
            let mut parts = parts.map(|call| &mut call.annotation).collect_vec();
            let mut header = parts.iter().flat_map(|part| part.iter().copied()).collect_vec();
            header.truncate(header.len() - encode(&Some(KeyDigest::default())).len());
            let chunks =
                header.chunks(limits::MAX_ANNOTATION_BYTES).pad_using(parts.len(), |_| &[]);
            parts.iter_mut().zip(chunks).for_each(|(part, chunk)| **part = chunk.to_vec());
        }
    }

    /// Makes the runs so far those of format 5, which end before the one call with the lengths of their ids.
    pub fn remove_id_lengths(&self) {
        let lane = &mut self.state.borrow_mut().lane;
        let requests = lane.iter_mut().flat_map(|link| &mut link.entries);
        requests.for_each(|request| drop(request.calls.pop()));
    }

    /// The validator that answers reads gets none of the payments that programs make from now on.
    pub fn start_lagging(&self) {
        let height = self.get_height();
        self.state.borrow_mut().lagging_height = Some(height);
    }

    pub fn omit_matches(&self) {
        self.state.borrow_mut().omits_matches = true;
    }

    /// Runs `hook` during the next search of the feed for the payments of programs.
    pub fn set_search_hook(&self, hook: impl Future<Output = ()> + 'static) {
        self.state.borrow_mut().search_hook = Some(Box::pin(hook));
    }

    pub fn remove_bug(&self) {
        self.state.borrow_mut().bug = None;
    }

    /// How many accounts the commands have read.
    pub fn get_account_read_count(&self) -> usize {
        self.state.borrow().account_read_count
    }

    pub fn stall_ordering(&self, duration: Duration) {
        self.state.borrow_mut().stall_end = Instant::now() + duration;
    }

    pub fn delay_next_request(&self, delay: Duration) {
        self.state.borrow_mut().next_delay = Some(delay);
    }

    /// Makes the host of the runs that much further from the leader than the others.
    pub fn set_distance(&self, delay: Duration) {
        self.state.borrow_mut().run_delay = delay;
    }

    pub fn prune_history(&self, min_age: Duration) {
        let cutoff_ms = self.get_time_ms() - min_age.as_millis() as u64;
        let mut state = self.state.borrow_mut();
        let count = state.timestamps_ms.partition_point(|&time_ms| time_ms < cutoff_ms);
        state.pruned_height = state.pruned_height.max(Height(count as u64).previous());
    }

    /// As when the member's own validator is back.
    pub fn restore_history(&self) {
        self.state.borrow_mut().pruned_height = Height(0);
    }

    pub fn get_balance(&self, account: u32) -> u64 {
        self.state.borrow().accounts.accounts()[account as usize].balance.0
    }

    pub fn list_payments(&self) -> Vec<Transfer> {
        let state = self.state.borrow();
        let entries = state.feed.iter().flat_map(|link| &link.entries);
        entries.filter(|entry| entry.outcome.is_payment()).map(|entry| entry.transfer).collect()
    }

    async fn delay_response(&self) {
        let delay_ms = self.state.borrow_mut().rng.random_range(1..60);
        sleep(Duration::from_millis(delay_ms)).await;
    }
}

impl Ledger for MockLedger {
    fn member(&self) -> MemberIndex {
        MEMBER
    }

    fn compute_expiry_ms(&self, lifetime: Duration) -> u64 {
        self.state.borrow().get_time_ms() + lifetime.as_millis() as u64
    }

    fn get_clock(&self) -> LedgerClock {
        LedgerClock::default()
    }

    async fn confirm_height(&self) -> Result<(), ClientError> {
        self.state.borrow_mut().lagging_height = None;
        Ok(())
    }

    fn get_epoch(&self) -> EpochId {
        let number = Epoch(self.state.borrow().restart_height.is_some().into());
        borsh::from_slice(&encode(&(number, [0u8; 32]))).unwrap()
    }

    fn get_timeline(&self) -> Timeline {
        let heights = self.state.borrow().restart_height.into_iter();
        heights.fold(Timeline::default(), |timeline, height| {
            timeline.append_restart(Default::default(), height)
        })
    }

    fn find_rules_1_end(&self) -> Option<Height> {
        let state = self.state.borrow();
        if state.bug == Some(PlantedBug::IgnoresRules1) {
            return Some(Height(0));
        }
        Some(state.rules_1_end).filter(|&end| end <= state.get_height())
    }

    async fn find_fork_height(
        &self,
        stored: Option<EpochId>,
    ) -> Result<Option<Height>, ClientError> {
        Ok(self.state.borrow().restart_height.filter(|_| stored != Some(self.get_epoch())))
    }

    async fn read_lane(
        &self,
        lane: Lane,
        after: Height,
        wait: Duration,
    ) -> Result<Page<KeyedRequest>, ClientError> {
        sleep(wait.min(BATCH_INTERVAL)).await;
        if lane == Lane::Keys {
            self.delay_response().await;
            return Ok(self.state.borrow_mut().read_page(|state| &state.keys, after, usize::MAX));
        }
        let mut page = self.state.borrow_mut().read_page(|state| &state.lane, after, usize::MAX);
        if let Some(height) = self.state.borrow().lagging_height.filter(|_| wait.is_zero()) {
            page.end.height = height;
        }
        self.delay_response().await;
        Ok(page)
    }

    async fn read_feed(
        &self,
        after: Height,
        limit: Option<usize>,
    ) -> Result<Page<FeedTransfer>, ClientError> {
        let hook = self.state.borrow_mut().search_hook.take_if(|_| limit.is_none());
        OptionFuture::from(hook).await;
        self.delay_response().await;
        let mut state = self.state.borrow_mut();
        let mut page = state.read_page(|state| &state.feed, after, limit.unwrap_or(usize::MAX));
        if limit.is_none() && state.bug == Some(PlantedBug::IgnoresPrograms) {
            page.links.clear();
        }
        if state.bug == Some(PlantedBug::IgnoresRelease1) {
            page.links.retain(|link| link.height >= state.first_lane_height);
        }
        page.gap.take_if(|_| state.bug == Some(PlantedBug::IgnoresFeedPruning));
        Ok(page)
    }

    async fn find_payments(&self, search: &PaymentSearch) -> Result<PaymentMatches, ClientError> {
        self.delay_response().await;
        let state = self.state.borrow();
        if !state.has_own_validator || state.bug == Some(PlantedBug::IgnoresPrograms) {
            return Err(ClientError::Timeout { timeout: Duration::ZERO, last_error: None });
        }
        let [keyed, rows] = [&state.keys, &state.lane].map(|lane| {
            lane.iter().flat_map(|link| &link.entries).map(|request| request.id).counts()
        });
        let mut payments = Vec::new();
        let pruned = state.pruned_height;
        for link in state.feed.iter().filter(|link| link.height > search.after.max(pruned)) {
            let is_row = |id| rows.contains_key(id) && !keyed.contains_key(id);
            let entries =
                link.entries.iter().filter(|it| it.outcome.is_payment() && !is_row(&it.request.id));
            payments.extend(entries.map(|entry| PaymentMatch {
                height: link.height,
                timestamp_ms: link.timestamp_ms,
                has_key: keyed.contains_key(&entry.request.id),
                transfer: entry.clone(),
            }));
        }
        payments.retain(|_| !state.omits_matches);
        let list_newest = |(query, has_key): (&PaymentQuery, bool)| {
            let is_match = |PaymentMatch { transfer: entry, .. }: &&PaymentMatch| match query {
                PaymentQuery::Reference { to, reference } => {
                    entry.transfer.to == *to && entry.get_reference().to_string() == *reference
                }
                PaymentQuery::NormalizedReference { to, reference } => {
                    entry.transfer.to == *to
                        && normalize_reference(&entry.get_reference().to_string()) == *reference
                }
                PaymentQuery::KeylessAmount { .. } if has_key => false,
                PaymentQuery::Amount { to, amount, .. }
                | PaymentQuery::KeylessAmount { to, amount, .. } => {
                    (entry.transfer.to, entry.transfer.amount) == (*to, *amount)
                }
            };
            let matches = payments.iter().rev().filter(|it| it.has_key == has_key).filter(is_match);
            matches.take(MAX_MATCHES_PER_QUERY).cloned().collect_vec()
        };
        let matches = search.queries.iter().cartesian_product([false, true]).flat_map(list_newest);
        let matches = matches.sorted_by_key(|it| (it.height, it.transfer.index)).dedup().collect();
        let gap = (pruned > search.after).then(|| (pruned, state.timestamps_ms[pruned.0 as usize]));
        Ok(PaymentMatches { height: state.get_height(), gap, matches })
    }

    async fn read_accounts(&self, ids: &[AccountId]) -> Result<AccountRead, ClientError> {
        self.delay_response().await;
        let mut state = self.state.borrow_mut();
        state.account_read_count += ids.len();
        let accounts = ids.iter().map(|id| state.accounts.accounts().get(id.0 as usize).copied());
        Ok(AccountRead {
            accounts: accounts.collect(),
            locked_ids: Default::default(),
            closed: Default::default(),
        })
    }

    fn sign_calls(
        &self,
        _: Option<RequestId>,
        mut calls: Vec<Call>,
        lane: Lane,
        mut checked_height: Height,
        expiry_ms: u64,
    ) -> Result<SignedRequest, ClientError> {
        let mut state = self.state.borrow_mut();
        match state.bug {
            Some(PlantedBug::OmitsGuardKeys) => {
                let guards = calls.iter_mut().filter(|call| call.operations.is_empty());
                guards.for_each(|call| call.key = Some(KeyDigest(state.rng.random())));
            }
            Some(PlantedBug::OmitsStripes) if lane == Lane::Keys => {
                let stripes =
                    calls[1..].iter_mut().filter(|it| it.annotation != ROW_GUARD_ANNOTATION);
                stripes.for_each(|call| call.key = Some(KeyDigest(state.rng.random())));
            }
            Some(PlantedBug::OverstatesCheckedHeight) => checked_height = state.get_height() + 100,
            _ => {}
        }
        let key = RequestKey { member: MEMBER, id: RequestId(state.rng.random()) };
        let request =
            Request::from_calls(key, expiry_ms, lane, checked_height, Salt::default(), calls);
        assert!(request.iterate_keys().all_unique());
        assert!(request.iterate_calls().count() <= limits::MAX_REQUEST_CALLS);
        assert!((1..=limits::MAX_REQUEST_OPERATIONS).contains(&request.operations.len()));
        Ok(SignedRequest { request, signature: Default::default() })
    }

    async fn send_request(&self, signed: SignedRequest, _: Duration) -> Result<(), ClientError> {
        let key = signed.request.key;
        {
            let mut state = self.state.borrow_mut();
            let max_delay_ms = if state.rng.random_bool(0.05) { 15_000 } else { 400 };
            let delay = Duration::from_millis(state.rng.random_range(0..max_delay_ms));
            let is_run = signed.request.extension.as_ref().is_some_and(|it| it.lane == Lane::Rows);
            let delay = state.next_delay.take().unwrap_or(delay + state.run_delay * is_run.into());
            state.mempool.push((Instant::now() + delay, signed.request));
        }
        while self.state.borrow().mempool.iter().any(|(_, request)| request.key == key) {
            sleep(BATCH_INTERVAL / 4).await;
        }
        Ok(())
    }
}

impl LedgerState {
    fn get_time_ms(&self) -> u64 {
        START_MS + self.start.elapsed().as_millis() as u64
    }

    fn get_height(&self) -> Height {
        Height(self.timestamps_ms.len() as u64 - 1)
    }

    fn order_batch(&mut self) {
        let (now, time_ms) = (Instant::now(), self.get_time_ms());
        if now < self.stall_end {
            return;
        }
        let mut selection = self.window.start_selection();
        let arrived = self.mempool.extract_if(.., |(arrival, ..)| *arrival <= now);
        let requests = (arrived.sorted_by_key(|(arrival, ..)| *arrival))
            .filter(|(.., request)| {
                request.check_expiry(time_ms).is_ok() && selection.try_add(request)
            })
            .map(|(_, request)| request)
            .collect();
        self.append_batch(requests);
    }

    fn append_batch(&mut self, requests: Vec<Request>) {
        let (height, timestamp_ms) = (self.get_height().next(), self.get_time_ms());
        self.timestamps_ms.push(timestamp_ms);
        let keys = requests.iter().flat_map(|request| request.iterate_keys());
        let keys = keys
            .filter(|key| !(key.is_row_guard && self.bug == Some(PlantedBug::IgnoresRowGuards)))
            .collect();
        self.window.append_batch(BatchKeys { height, timestamp_ms, keys });
        self.window.finalize_height(height);
        let (mut keyed, mut transfers, mut batch) = (Vec::new(), Vec::new(), Batch::default());
        if height > self.rules_1_end {
            batch.fields.insert(BatchField::Salt(BatchSalt::default()));
        }
        for request in &requests {
            let operations = request.iterate_operations().collect_vec();
            let outcomes = compute_outcomes(&self.accounts, &operations).unwrap();
            self.accounts.apply_outcomes(&operations, &outcomes).unwrap();
            let outcomes = outcomes.into_iter().map(Into::into).collect_vec();
            let executed = ExecutedRequest {
                request,
                first_index: transfers.len() as u32,
                outcomes: &outcomes,
            };
            if let Some((_, entry)) = executed.collect_keyed_calls() {
                keyed.extend(batch.iterate_lanes(request).map(|(_, lane)| (lane, entry.clone())));
            }
            for (offset, (operation, &outcome)) in
                request.operations.iter().zip(&outcomes).enumerate()
            {
                let transfer = *operation.get_debit().unwrap();
                transfers.push(FeedTransfer {
                    index: transfers.len() as u32,
                    request: request.key,
                    transfer,
                    text_reference: request.get_text_reference(offset).cloned(),
                    outcome,
                    payee: None,
                    grant: None,
                });
            }
        }
        for (lane, entries) in keyed.into_iter().into_group_map() {
            let links = if lane == Lane::Rows { &mut self.lane } else { &mut self.keys };
            links.push(LaneLink { height, timestamp_ms, entries });
        }
        let entries = transfers;
        self.feed.extend((!entries.is_empty()).then_some(LaneLink {
            height,
            timestamp_ms,
            entries,
        }));
    }

    fn read_page<T: Clone>(
        &mut self,
        get_chain: fn(&Self) -> &[LaneLink<T>],
        after: Height,
        max_link_count: usize,
    ) -> Page<T> {
        let link_count = self.rng.random_range(1..50).min(max_link_count);
        let chain = get_chain(self);
        let requested = &chain[chain.partition_point(|link| link.height <= after)..];
        let (pruned, kept) =
            requested.split_at(requested.partition_point(|link| link.height <= self.pruned_height));
        let get_time = |height: Height| LedgerTime {
            height,
            timestamp_ms: self.timestamps_ms[height.0 as usize],
        };
        Page {
            links: kept.iter().take(link_count).cloned().collect(),
            end: get_time(
                kept.get(link_count).map_or(self.get_height(), |next| next.height.previous()),
            ),
            gap: (pruned.last().map(|link| get_time(link.height)))
                .filter(|_| self.bug != Some(PlantedBug::IgnoresPruning)),
            is_caught_up: kept.len() <= link_count,
            first_lane_height: self.first_lane_height,
        }
    }
}
