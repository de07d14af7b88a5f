//! Checks each certified batch as an honest validator would have, and replays it to its state root.
//!
//! A bundle shows that some valid history leads to one state. This check covers the history that
//! was certified, at a cost linear in its length, and trusts no quorum for any rule.

mod checkpoint;

use rayon::prelude::*;
use silverbrook_circuit2::compute_leaf;
use silverbrook_circuit2::history::append_leaf;
use silverbrook_executor::{ExecutionError, compute_batch_outcomes};
use silverbrook_mempool::{KeyWindow, OrderedRequests};
use silverbrook_state::State;
use silverbrook_types::limits::KEY_WINDOW_MS;
use silverbrook_types::{
    AccountOwners, BatchError, BatchKeys, EpochHistory, FinalityHeader, FinalizedBatch,
    GenesisRoot, GrantRootError, GrantTable, HeaderVersion, Height, HistoryEntry, Lane, LaneError,
    LaneState, LaneTable, ProvedBatch, RecoveredState, RequestKey, RowOutcome, StateRoot,
    Transition,
};

pub use self::checkpoint::ReplayCheckpoint;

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
        let replay = Replay { state, lanes, owners, history };
        let RecoveredState { grants, recent_requests, recent_keys, .. } = recovered;
        Ok(Self::from_replay(epochs, replay, grants, recent_requests, recent_keys.into()))
    }

    fn from_replay(
        epochs: EpochHistory,
        replay: Replay,
        grants: GrantTable,
        recent_requests: Vec<(RequestKey, u64)>,
        recent_keys: Vec<BatchKeys>,
    ) -> Self {
        let create_window =
            |lane| KeyWindow::new(recent_keys.iter().map(|it| select_lane(it, lane)));
        let mut verifier = Self {
            parent: Some(replay.lanes.header),
            is_resumed: true,
            lane_windows: LANES.map(create_window),
            key_window: KeyWindow::new(recent_keys),
            grants: Some(grants),
            replay: Some(replay),
            ..Self::without_replay(epochs)
        };
        for (key, expiry_ms) in recent_requests {
            verifier.ordered_requests.insert_finalized(key, expiry_ms);
        }
        verifier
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
    pub fn verify_batch(self, finalized: &FinalizedBatch) -> Result<Self, HistoryError> {
        self.verify_batches(&[finalized])
    }

    /// Checks consecutive `batches` on the current rayon pool, and fails with the lowest invalid one.
    pub fn verify_batches(mut self, batches: &[&FinalizedBatch]) -> Result<Self, HistoryError> {
        let (epochs, mut replay) = (self.epochs.clone(), self.replay.take());
        let check_requests = |finalized: &&FinalizedBatch| {
            let FinalityHeader { height, timestamp_ms, .. } = *finalized.header();
            let result = finalized.batch.check(&epochs.get_epoch_at(height).members, timestamp_ms);
            result.err().map(|error| HistoryError { height, violation: error.into() })
        };
        let (replay_error, (request_error, window_error)) = rayon::join(
            || {
                replay
                    .as_mut()
                    .and_then(|replay| replay.apply_batches(epochs.genesis_root(), batches))
            },
            || {
                rayon::join(
                    || batches.par_iter().find_map_first(check_requests),
                    || find_first_error(batches, |finalized| self.check_against_parents(finalized)),
                )
            },
        );
        // Of the violations at one height, the others may follow from a wrong parent or a duplicate.
        let is_primary = |error: &mut HistoryError| {
            use RuleViolation::{Batch, Parent, Timestamp};
            matches!(
                error.violation,
                Parent(_) | Timestamp { .. } | Batch(BatchError::Duplicate(_))
            )
        };
        let mut window_error = window_error;
        let errors = [window_error.take_if(is_primary), request_error, window_error, replay_error];
        select_lowest(errors).map_or(Ok(Self { replay, ..self }), Err)
    }

    pub fn get_last_header(&self) -> Option<&FinalityHeader> {
        self.parent.as_ref()
    }

    /// The root that the replay has reached, if the batches are replayed.
    pub fn get_replayed_root(&self) -> Option<StateRoot> {
        self.replay.as_ref().map(|replay| replay.state.root())
    }

    fn check_against_parents(&mut self, finalized: &FinalizedBatch) -> Result<(), RuleViolation> {
        self.parent.iter().try_for_each(|parent| check_parent(finalized.header(), parent))?;
        self.check_duplicates(finalized)?;
        self.check_idempotency_keys(finalized)?;
        self.check_grants(finalized)?;
        self.parent = Some(*finalized.header());
        Ok(())
    }

    fn check_grants(&mut self, finalized: &FinalizedBatch) -> Result<(), RuleViolation> {
        let (header, batch) = (finalized.header(), &finalized.batch);
        if header.height == Height(1) || self.parent.is_some_and(|it| it.grant_root.is_none()) {
            self.grants = Some(GrantTable::default());
        }
        let Some(grants) = &mut self.grants else { return Ok(()) };
        let members = &self.epochs.get_epoch_at(header.height).members;
        if !grants.has_valid_decisions(members, header.height, header.timestamp_ms, batch) {
            return Err(BatchError::Verdicts.into());
        }
        *grants = grants.apply_finalized_batch(finalized);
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
    /// The tree, the lanes and the history accumulator depend on each other only through the certified
    /// headers and outcomes, so they advance at the same time.
    fn apply_batches(
        &mut self,
        genesis_root: GenesisRoot,
        batches: &[&FinalizedBatch],
    ) -> Option<HistoryError> {
        let Self { state, lanes, owners, history } = self;
        let start = (state.root(), state.quotas().len());
        let (state_error, (history_error, lane_error)) = rayon::join(
            || find_first_error(batches, |finalized| execute_operations(state, finalized)),
            || {
                rayon::join(
                    || append_history(history, genesis_root, start, batches),
                    || {
                        find_first_error(batches, |finalized| {
                            advance_lanes(lanes, owners, finalized)
                        })
                    },
                )
            },
        );
        select_lowest([state_error, history_error, lane_error])
    }
}

/// Stops at the first batch for which `check` fails.
fn find_first_error(
    batches: &[&FinalizedBatch],
    mut check: impl FnMut(&FinalizedBatch) -> Result<(), RuleViolation>,
) -> Option<HistoryError> {
    batches.iter().find_map(|finalized| {
        let height = finalized.header().height;
        check(finalized).err().map(|violation| HistoryError { height, violation })
    })
}

/// The first of the errors with the lowest height.
fn select_lowest(errors: impl IntoIterator<Item = Option<HistoryError>>) -> Option<HistoryError> {
    errors.into_iter().flatten().min_by_key(|error| error.height)
}

/// `start` is the state root and the member count before `batches`. A history never ends.
fn append_history(
    history: &mut Option<HistoryEntry>,
    genesis_root: GenesisRoot,
    start: (StateRoot, usize),
    batches: &[&FinalizedBatch],
) -> Option<HistoryError> {
    let parents = Vec::from_iter(batches.iter().scan(start, |next, finalized| {
        let new_member_count = finalized.batch.seal.as_ref().map_or(0, |it| it.count_new_members());
        Some(std::mem::replace(next, (finalized.header().state_root, next.1 + new_member_count)))
    }));
    let leaves =
        batches.par_iter().zip(parents).map(|(finalized, (previous_root, member_count))| {
            let FinalityHeader { height, state_root: new_root, history_root, .. } =
                *finalized.header();
            history_root.map(|_| {
                let transition = Transition { genesis_root, height, previous_root, new_root };
                let input = finalized.batch.collect_input();
                compute_leaf(&input.create_statement(member_count, transition, &finalized.outcomes))
            })
        });
    let mut leaves = leaves.collect::<Vec<_>>().into_iter();
    find_first_error(batches, |finalized| {
        let Some(leaf) = leaves.next().flatten() else {
            return history.is_none().then_some(()).ok_or(RuleViolation::HistoryRoot);
        };
        let appended = leaf.ok().and_then(|(_, leaf)| append_leaf(history.as_ref(), leaf).ok());
        let (entry, _) = appended
            .filter(|(_, root)| Some(*root) == finalized.header().history_root)
            .ok_or(RuleViolation::HistoryRoot)?;
        *history = Some(entry);
        Ok(())
    })
}

fn advance_lanes(
    lanes: &mut LaneState,
    owners: &mut AccountOwners,
    finalized: &FinalizedBatch,
) -> Result<(), RuleViolation> {
    let header = finalized.header();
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
    *lanes = lanes.derive_next(version, proved, owners)?;
    if lanes.header != *header {
        return Err(LaneError::Root(header.height).into());
    }
    Ok(())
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
    let outcomes = finalized.outcomes.iter().zip(compute_batch_outcomes(state, &input)?);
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
