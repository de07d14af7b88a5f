//! Checks each certified batch as an honest validator would have, and replays it to its state root.
//!
//! A bundle shows that some valid history leads to one state. This check covers the history that
//! was certified, at a cost linear in its length, and trusts no quorum for any rule.

use silverbrook_circuit2::compute_leaf;
use silverbrook_circuit2::history::{PathError, append_leaf};
use silverbrook_executor::{ExecutionError, compute_outcomes};
use silverbrook_mempool::{KeyWindow, OrderedRequests};
use silverbrook_state::State;
use silverbrook_types::limits::KEY_WINDOW_MS;
use silverbrook_types::{
    AccountOwners, BatchError, BatchKeys, Digest, EpochHistory, FinalityHeader, FinalizedBatch,
    GenesisRoot, GrantRootError, GrantTable, HeaderVersion, Height, HistoryEntry, Lane, LaneError,
    LaneState, LaneTable, ProvedBatch, RecoveredState, RequestKey, RowOutcome, StateRoot,
    Transition,
};

const LANES: [Lane; 2] = [Lane::Keys, Lane::Rows];

/// Takes consecutive batches whose certificates, batch digests and receipt roots are verified.
pub struct HistoryVerifier {
    epochs: EpochHistory,
    /// `None` before the first batch of a history that starts after genesis.
    parent: Option<FinalityHeader>,
    first_header: Option<FinalityHeader>,
    /// Whether the windows had the earlier keys and requests when the verifier was created.
    is_resumed: bool,
    ordered_requests: OrderedRequests,
    key_window: KeyWindow,
    /// For each of `LANES`. Earlier releases apply the key rules only within a lane.
    lane_windows: [KeyWindow; 2],
    /// `None` unless a [`RuleViolation::UncheckedKey`] is only counted.
    unchecked_key_count: Option<u64>,
    /// Known from genesis, or from the first height whose table is empty.
    grants: Option<GrantTable>,
    replay: Option<Replay>,
}

/// What the batches since genesis yield.
struct Replay {
    state: State,
    lanes: LaneState,
    owners: AccountOwners,
    history: Option<HistoryEntry>,
}

/// A quorum certified a batch that breaks a rule, so more than a third of the validators are faulty.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the certified batch at height {height} is invalid: {violation}")]
pub struct HistoryError {
    pub height: Height,
    pub violation: RuleViolation,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RuleViolation {
    #[error("its header is not the child of the header at height {0}")]
    Parent(Height),
    #[error("its timestamp {timestamp_ms} is not after its parent's, {parent_timestamp_ms}")]
    Timestamp { timestamp_ms: u64, parent_timestamp_ms: u64 },
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("request {} of member {} repeats a key or has a stale checked_height", .0.id, .0.member)]
    IdempotencyKey(RequestKey),
    /// Earlier releases order such a request, and no header shows which release has certified it.
    #[error(
        "request {} of member {} has a key that a row guard excludes, or a checked_height above the batch's parent",
        .0.id, .0.member
    )]
    UncheckedKey(RequestKey),
    #[error(transparent)]
    Lanes(#[from] LaneError),
    #[error(transparent)]
    Grants(#[from] GrantRootError),
    #[error(transparent)]
    Execution(#[from] ExecutionError),
    #[error("operation {index} has the outcome {certified:?}, but the rules give {replayed:?}")]
    Outcome { index: usize, certified: RowOutcome, replayed: RowOutcome },
    #[error("its state root is {certified}, but its operations give {replayed}")]
    StateRoot { certified: StateRoot, replayed: StateRoot },
    #[error("its history root is not that of the replayed batches")]
    HistoryRoot,
}

impl HistoryVerifier {
    /// Checks and replays the batches from height 1. Returns `None` if `genesis_state` does not have
    /// the state root of genesis.
    pub fn with_replay(epochs: EpochHistory, genesis_state: State) -> Option<Self> {
        let header = FinalityHeader::genesis(epochs.ledger());
        let replay = (genesis_state.root() == header.state_root).then(|| Replay {
            lanes: LaneState { header, table: LaneTable::default() },
            owners: genesis_state.accounts().iter().map(|account| account.owner).collect(),
            state: genesis_state,
            history: None,
        })?;
        Some(Self { parent: Some(header), replay: Some(replay), ..Self::without_replay(epochs) })
    }

    /// Like [`Self::with_replay`], after the last height of `recovered`. The caller has replayed the
    /// heights through that one, and `state` has its state root.
    pub fn resume_replay(
        epochs: EpochHistory,
        state: State,
        mut recovered: RecoveredState,
    ) -> Result<Self, LaneError> {
        let header = (recovered.finalized.as_ref())
            .map_or_else(|| FinalityHeader::genesis(epochs.ledger()), |last| last.statement);
        let owners = state.accounts().iter().map(|account| account.owner).collect();
        let lanes = LaneState::recover(header, recovered.lane_batches.make_contiguous(), &owners)?;
        let history =
            recovered.lane_batches.back().and_then(|last| last.history.as_deref().cloned());
        let mut verifier = Self {
            parent: Some(header),
            is_resumed: true,
            lane_windows: LANES.map(|lane| {
                KeyWindow::new(recovered.recent_keys.iter().map(|keys| select_lane(keys, lane)))
            }),
            key_window: KeyWindow::new(recovered.recent_keys),
            grants: Some(recovered.grants),
            replay: Some(Replay { state, lanes, owners, history }),
            ..Self::without_replay(epochs)
        };
        for (key, expiry_ms) in recovered.recent_requests {
            verifier.ordered_requests.insert_finalized(key, expiry_ms);
        }
        Ok(verifier)
    }

    /// Checks the requests from any height, but no outcome, no state root and no repetition of a
    /// request from below that height. It checks grants only from a height at which there is none.
    pub fn without_replay(epochs: EpochHistory) -> Self {
        Self {
            epochs,
            parent: None,
            first_header: None,
            is_resumed: false,
            ordered_requests: OrderedRequests::new(rand::random()),
            key_window: KeyWindow::default(),
            lane_windows: Default::default(),
            unchecked_key_count: None,
            grants: None,
            replay: None,
        }
    }

    /// Counts each [`RuleViolation::UncheckedKey`] instead of failing.
    pub fn allow_unchecked_keys(self) -> Self {
        Self { unchecked_key_count: Some(0), ..self }
    }

    pub fn count_unchecked_keys(&self) -> u64 {
        self.unchecked_key_count.unwrap_or(0)
    }

    /// Returns the verifier for the next height.
    pub fn verify_batch(mut self, finalized: &FinalizedBatch) -> Result<Self, HistoryError> {
        let height = finalized.header().height;
        self.run_checks(finalized).map_err(|violation| HistoryError { height, violation })?;
        self.parent = Some(*finalized.header());
        Ok(self)
    }

    pub fn get_last_header(&self) -> Option<&FinalityHeader> {
        self.parent.as_ref()
    }

    /// The root that the replay has reached, if the batches are replayed.
    pub fn get_replayed_root(&self) -> Option<StateRoot> {
        self.replay.as_ref().map(|replay| replay.state.root())
    }

    fn run_checks(&mut self, finalized: &FinalizedBatch) -> Result<(), RuleViolation> {
        let header = finalized.header();
        self.parent.iter().try_for_each(|parent| check_parent(header, parent))?;
        self.check_duplicates(finalized)?;
        let epoch = self.epochs.get_epoch_at(header.height);
        let (request_result, replay_result) = rayon::join(
            || finalized.batch.check(&epoch.members, header.timestamp_ms),
            || {
                self.replay.iter_mut().try_for_each(|replay| {
                    replay.apply_batch(self.epochs.genesis_root(), finalized)
                })
            },
        );
        request_result?;
        self.check_idempotency_keys(finalized)?;
        self.check_grants(finalized)?;
        replay_result
    }

    fn check_grants(&mut self, finalized: &FinalizedBatch) -> Result<(), RuleViolation> {
        let (header, batch) = (finalized.header(), &finalized.batch);
        if header.height == Height(1) || self.parent.is_some_and(|it| it.grant_root.is_none()) {
            self.grants = Some(GrantTable::default());
        }
        let Some(grants) = &mut self.grants else { return Ok(()) };
        let members = &self.epochs.get_epoch_at(header.height).members;
        if !grants.has_valid_decisions(members, header.timestamp_ms, batch) {
            return Err(BatchError::Verdicts.into());
        }
        *grants = grants.apply_batch(header.timestamp_ms, batch);
        Ok(grants.check_root(header)?)
    }

    fn check_idempotency_keys(&mut self, finalized: &FinalizedBatch) -> Result<(), RuleViolation> {
        let (header, batch) = (finalized.header(), &finalized.batch);
        let first = *self.first_header.get_or_insert(*header);
        // A window that lacks its oldest batches would refuse valid requests as stale.
        let has_whole_window = self.is_resumed
            || first.height == Height(1)
            || self
                .parent
                .is_some_and(|parent| parent.timestamp_ms - first.timestamp_ms > KEY_WINDOW_MS);
        let keys = BatchKeys::new(header.height, header.timestamp_ms, batch);
        for (window, lane) in self.lane_windows.iter_mut().zip(LANES) {
            let mut selection = window.start_selection();
            let mut requests = (batch.requests.iter().map(|signed| &signed.request))
                .filter(|request| request.get_key_lane() == Some((request.key.member, lane)));
            if has_whole_window && let Some(request) = requests.find(|it| !selection.try_add(it)) {
                return Err(RuleViolation::IdempotencyKey(request.key));
            }
            window.append_batch(select_lane(&keys, lane));
            window.finalize_height(header.height);
        }
        let mut selection = self.key_window.start_selection();
        for request in batch.requests.iter().map(|signed| &signed.request) {
            if has_whole_window
                && (self.key_window.is_premature(request) || !selection.try_add(request))
            {
                let count = self.unchecked_key_count.as_mut();
                *count.ok_or(RuleViolation::UncheckedKey(request.key))? += 1;
            }
        }
        self.key_window.append_batch(keys);
        self.key_window.finalize_height(header.height);
        Ok(())
    }

    fn check_duplicates(&mut self, finalized: &FinalizedBatch) -> Result<(), BatchError> {
        let timestamp_ms = finalized.header().timestamp_ms;
        for request in finalized.batch.requests.iter().map(|signed| &signed.request) {
            if self.ordered_requests.contains(request.key, timestamp_ms) {
                return Err(BatchError::Duplicate(request.key));
            }
            self.ordered_requests.insert_finalized(request.key, request.expiry_ms);
        }
        self.ordered_requests.evict(timestamp_ms);
        Ok(())
    }
}

impl Replay {
    /// Returns the history root after `finalized`, which is not executed yet. A history never ends.
    fn append_history(
        &mut self,
        genesis_root: GenesisRoot,
        finalized: &FinalizedBatch,
    ) -> Result<Option<Digest>, PathError> {
        let FinalityHeader { height, state_root: new_root, history_root, .. } = *finalized.header();
        if history_root.is_none() && self.history.is_none() {
            return Ok(None);
        }
        let transition =
            Transition { genesis_root, height, previous_root: self.state.root(), new_root };
        let input = finalized.batch.collect_input();
        let statement =
            input.create_statement(self.state.quotas().len(), transition, &finalized.outcomes);
        let (entry, root) = append_leaf(self.history.as_ref(), compute_leaf(&statement)?.1)?;
        self.history = Some(entry);
        Ok(Some(root))
    }

    fn apply_batch(
        &mut self,
        genesis_root: GenesisRoot,
        finalized: &FinalizedBatch,
    ) -> Result<(), RuleViolation> {
        let history_root = self.append_history(genesis_root, finalized);
        execute_operations(&mut self.state, finalized)?;
        let header = finalized.header();
        if history_root != Ok(header.history_root) {
            return Err(RuleViolation::HistoryRoot);
        }
        let version = if header.lanes.is_some() { HeaderVersion::V2 } else { HeaderVersion::V1 };
        let proved = ProvedBatch {
            epoch: header.epoch,
            batch_id: header.batch_id,
            round: header.round,
            timestamp_ms: header.timestamp_ms,
            batch: &finalized.batch,
            batch_digest: header.batch_digest,
            outcomes: &finalized.outcomes,
            state_root: header.state_root,
            receipt_root: header.receipt_root,
            history_root: header.history_root,
            grant_root: header.grant_root,
        };
        self.lanes = self.lanes.derive_next(version, proved, &mut self.owners)?;
        if self.lanes.header != *header {
            return Err(LaneError::Root(header.height).into());
        }
        Ok(())
    }
}

fn select_lane(keys: &BatchKeys, lane: Lane) -> BatchKeys {
    BatchKeys { keys: keys.keys.iter().copied().filter(|key| key.lane == lane).collect(), ..*keys }
}

fn check_parent(header: &FinalityHeader, parent: &FinalityHeader) -> Result<(), RuleViolation> {
    let is_next_height = header.height.0.checked_sub(1) == Some(parent.height.0);
    if !is_next_height || header.parent != parent.compute_digest() {
        return Err(RuleViolation::Parent(parent.height));
    }
    // An earlier timestamp would admit a request again after its key was evicted.
    let (timestamp_ms, parent_timestamp_ms) = (header.timestamp_ms, parent.timestamp_ms);
    if timestamp_ms <= parent_timestamp_ms {
        return Err(RuleViolation::Timestamp { timestamp_ms, parent_timestamp_ms });
    }
    Ok(())
}

fn execute_operations(state: &mut State, finalized: &FinalizedBatch) -> Result<(), RuleViolation> {
    let input = finalized.batch.collect_input();
    let outcomes = finalized.outcomes.iter().zip(compute_outcomes(state, &input.operations)?);
    for (index, (&certified, replayed)) in outcomes.enumerate() {
        if certified != replayed {
            return Err(RuleViolation::Outcome { index, certified, replayed });
        }
    }
    state.apply_batch(&input, &finalized.outcomes).map_err(ExecutionError::from)?;
    let (certified, replayed) = (finalized.header().state_root, state.root());
    if certified != replayed {
        return Err(RuleViolation::StateRoot { certified, replayed });
    }
    Ok(())
}
