//! Fetches a snapshot. Only the whole can be checked, so each download takes all chunks from one
//! peer. Downloads overlap, so a slow or lying peer costs one hedge delay and not a whole download.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use silverbrook_state::State;
use silverbrook_storage::{SNAPSHOT_CHUNK_ACCOUNTS, SNAPSHOT_CHUNK_GRANTS, SnapshotChunk};
use silverbrook_types::{
    Account, FinalityHeader, Grant, GrantTable, Height, MAX_GRANTS, ValidatorIndex,
};

use super::client::{BaseState, Client};
use super::protocol::{Offer, Request, Response, SyncError};

/// The downloads together must receive this many chunks, of 640 KiB, per `timeout`.
const MIN_CHUNKS_PER_TIMEOUT: u32 = 6;
/// The download from the next peer starts after this fraction of `timeout`.
const HEDGES_PER_TIMEOUT: u32 = 2;
/// Each this many accounts in the running downloads add that delay once more. A large snapshot takes
/// many delays, and would otherwise be downloaded from every peer at once.
const ACCOUNTS_PER_HEDGE_DELAY: usize = 1 << 22;

struct Download {
    header: FinalityHeader,
    accounts: Vec<Account>,
    grants: Vec<Grant>,
    next_index: u32,
    /// For the next chunk.
    deadline: Instant,
}

enum Progress {
    Incomplete,
    Complete(Box<State>, GrantTable),
    Failed,
}

impl Client<'_> {
    /// Starts on the snapshots of `offers` in order, and returns the first valid one to arrive.
    /// Returns `None` if none does and some offer is no newer than the validator's own state.
    pub fn fetch_newer_snapshot(
        &self,
        offers: &[(ValidatorIndex, Offer)],
        own_height: Height,
    ) -> Result<Option<BaseState>, SyncError> {
        let headers = offers.iter().map(|(peer, offer)| (*peer, offer.snapshot.statement));
        let (newer, older): (Vec<_>, Vec<_>) =
            headers.partition(|(_, header)| header.height > own_height);
        let mut candidates = newer.into_iter().peekable();
        let mut downloads: HashMap<ValidatorIndex, Download> = HashMap::new();
        let mut last_start_at = Instant::now();
        loop {
            let now = Instant::now();
            let account_count = downloads.values().map(|download| download.accounts.len()).sum();
            let hedge_delay = compute_hedge_delay(self.timeout, account_count);
            if let Some((peer, header)) =
                candidates.next_if(|_| downloads.is_empty() || last_start_at + hedge_delay <= now)
            {
                let download = Download {
                    header,
                    accounts: Vec::new(),
                    grants: Vec::new(),
                    next_index: 0,
                    deadline: now + self.timeout,
                };
                self.transport.send_request(peer, download.get_request());
                downloads.insert(peer, download);
                last_start_at = now;
            }
            let deadlines = downloads.iter().map(|(&peer, download)| (download.deadline, peer));
            let Some((deadline, due_peer)) = deadlines.min() else { break };
            let wake_at =
                candidates.peek().map_or(deadline, |_| deadline.min(last_start_at + hedge_delay));
            let (peer, chunk) = match self.receive_until(wake_at)? {
                Some((peer, response)) => {
                    let expected = downloads.get(&peer).map(Download::get_request);
                    match response {
                        Response::Chunk { height, index, chunk }
                            if Some(Request::Chunk { height, index }) == expected =>
                        {
                            (peer, Some(chunk))
                        }
                        Response::Refusal(refused) if Some(refused) == expected => (peer, None),
                        _ => continue,
                    }
                }
                None if wake_at == deadline => (due_peer, None),
                None => continue,
            };
            // The downloads share one link, so hedging must not make an honest peer late.
            let chunk_timeout = self.timeout * downloads.len() as u32 / MIN_CHUNKS_PER_TIMEOUT;
            let Some(mut download) = downloads.remove(&peer) else { continue };
            let append = |chunk| download.append_chunk(chunk, self);
            match chunk.map_or(Progress::Failed, append) {
                Progress::Complete(state, grants) => {
                    return Ok(Some((*state, grants, download.header)));
                }
                Progress::Incomplete => {
                    download.deadline += chunk_timeout;
                    self.transport.send_request(peer, download.get_request());
                    downloads.insert(peer, download);
                }
                Progress::Failed => {
                    let height = download.header.height;
                    tracing::warn!(%peer, %height, "no valid snapshot from a peer");
                }
            }
        }
        match older.is_empty() {
            true => Err(SyncError::Unavailable("a valid snapshot".into())),
            false => Ok(None),
        }
    }
}

/// The time between the starts of two downloads, while the running ones hold `account_count` accounts.
fn compute_hedge_delay(timeout: Duration, account_count: usize) -> Duration {
    timeout / HEDGES_PER_TIMEOUT * (1 + account_count / ACCOUNTS_PER_HEDGE_DELAY) as u32
}

impl Download {
    fn get_request(&self) -> Request {
        Request::Chunk { height: self.header.height, index: self.next_index }
    }

    fn append_chunk(&mut self, chunk: SnapshotChunk, client: &Client) -> Progress {
        let remaining_count = (chunk.account_count as usize).checked_sub(self.accounts.len());
        let remaining_grant_count = (chunk.grant_count as usize).checked_sub(self.grants.len());
        let Some((remaining_count, remaining_grant_count)) =
            remaining_count.zip(remaining_grant_count)
        else {
            return Progress::Failed;
        };
        // The state root does not fix the number of trailing zero quotas.
        if chunk.quotas.len()
            != client.epochs.get_epoch_at(self.header.height.next()).members.member_count()
            || chunk.account_count > client.max_account_count
            || chunk.accounts.len() != remaining_count.min(SNAPSHOT_CHUNK_ACCOUNTS)
            || chunk.grant_count as usize > MAX_GRANTS
            || chunk.grants.len() != remaining_grant_count.min(SNAPSHOT_CHUNK_GRANTS)
        {
            return Progress::Failed;
        }
        self.accounts.extend(chunk.accounts);
        self.grants.extend(chunk.grants);
        self.next_index += 1;
        if remaining_count > SNAPSHOT_CHUNK_ACCOUNTS
            || remaining_grant_count > SNAPSHOT_CHUNK_GRANTS
        {
            return Progress::Incomplete;
        }
        let accounts = std::mem::take(&mut self.accounts);
        let state = client.verification_pool.install(|| State::new(accounts, chunk.quotas));
        let grants = GrantTable::from_grants(&self.grants);
        match (state, grants.map(|it| it.with_unopened_count(chunk.unopened_count))) {
            (Ok(state), Some(grants))
                if state.root() == self.header.state_root
                    && grants.check_root(&self.header).is_ok() =>
            {
                Progress::Complete(state.into(), grants)
            }
            _ => Progress::Failed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_of_30_million_accounts_is_downloaded_from_at_most_three_timely_peers() {
        // One chunk per round trip, at the serving budget and across the widest link.
        for chunk_ms in [41, 65] {
            let mut start_times_ms = vec![0];
            for now_ms in 0..30_000_000 / SNAPSHOT_CHUNK_ACCOUNTS * chunk_ms {
                let chunk_count: usize =
                    start_times_ms.iter().map(|ms| (now_ms - ms) / chunk_ms).sum();
                let delay = compute_hedge_delay(
                    Duration::from_secs(3),
                    chunk_count * SNAPSHOT_CHUNK_ACCOUNTS,
                );
                if start_times_ms[start_times_ms.len() - 1] + delay.as_millis() as usize <= now_ms {
                    start_times_ms.push(now_ms);
                }
            }
            assert!((2..=3).contains(&start_times_ms.len()), "{chunk_ms} ms: {start_times_ms:?}");
        }
    }
}
