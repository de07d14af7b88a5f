//! All that a replay needs in order to continue in another process.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_circuit2::history::is_entry_of;
use silverbrook_state::State;
use silverbrook_types::{
    Account, BatchKeys, EpochHistory, GrantTable, Height, HistoryEntry, KeyDigest, Lane, LaneKey,
    LaneState, MemberIndex, RequestKey,
};

use super::{HistoryVerifier, Replay};

type StoredKey = (MemberIndex, Lane, bool, KeyDigest);

/// Nothing certifies that the heights before it were checked, so only its own author may trust it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReplayCheckpoint {
    lanes: LaneState,
    accounts: Vec<Account>,
    quotas: Vec<u32>,
    grants: GrantTable,
    history: Option<HistoryEntry>,
    recent_requests: Vec<(RequestKey, u64)>,
    /// By height and timestamp.
    recent_keys: Vec<(Height, u64, Vec<StoredKey>)>,
}

impl HistoryVerifier {
    /// `None` without a replay, or before its first height.
    pub fn create_checkpoint(&self) -> Option<ReplayCheckpoint> {
        let replay = self.replay.as_ref()?;
        let convert_key =
            |&LaneKey { member, lane, is_row_guard, digest }| (member, lane, is_row_guard, digest);
        let recent_keys = (self.key_window.iterate_batches()).map(|batch| {
            (batch.height, batch.timestamp_ms, batch.keys.iter().map(convert_key).collect())
        });
        Some(ReplayCheckpoint {
            lanes: replay.lanes.clone(),
            accounts: replay.state.accounts().to_vec(),
            quotas: replay.state.quotas().to_vec(),
            grants: self.grants.clone()?,
            history: replay.history.clone(),
            recent_requests: self.ordered_requests.iterate_finalized().collect(),
            recent_keys: recent_keys.collect(),
        })
    }

    /// Returns `None` unless `checkpoint` has the roots of its own header.
    pub fn from_checkpoint(epochs: EpochHistory, checkpoint: ReplayCheckpoint) -> Option<Self> {
        let ReplayCheckpoint { lanes, accounts, quotas, grants, history, .. } = checkpoint;
        let owners = accounts.iter().map(|account| account.owner).collect();
        let (state, header) = (State::new(accounts, quotas).ok()?, lanes.header);
        let is_consistent = state.root() == header.state_root
            && lanes.table.compute_root() == header.get_lane_root()
            && grants.check_root(&header).is_ok()
            && is_entry_of(&header, history.as_ref());
        let convert_key =
            |(member, lane, is_row_guard, digest)| LaneKey { member, lane, is_row_guard, digest };
        let recent_keys = checkpoint.recent_keys.into_iter().map(|(height, timestamp_ms, keys)| {
            BatchKeys { height, timestamp_ms, keys: keys.into_iter().map(convert_key).collect() }
        });
        let (replay, requests) =
            (Replay { state, lanes, owners, history }, checkpoint.recent_requests);
        is_consistent
            .then(|| Self::from_replay(epochs, replay, grants, requests, recent_keys.collect()))
    }
}
