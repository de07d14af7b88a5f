//! How far the mirror has followed, and whether that is recent enough to answer reads.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;
use silverbrook_api::{ErrorCode, build};
use silverbrook_read_api::ApiError;
use silverbrook_runtime::finalized::FinalizedHead;
use silverbrook_runtime::metrics::Metrics;
use silverbrook_storage::Storage;
use silverbrook_types::{EpochHistory, GenesisRoot, Height};

/// A ready mirror has every height that the validators showed at most this long ago.
const MAX_LAG: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// It outlasts a restart of the services.
pub(crate) struct Progress {
    epochs: EpochHistory,
    pub metrics: Arc<Metrics>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    finalized: FinalizedHead,
    aggregated_height: Height,
    /// When validators were asked, and the highest height known after their answers. Oldest first.
    samples: VecDeque<(Instant, Height)>,
    last_failure: Option<(Instant, String)>,
    warned_at: Option<Instant>,
    /// The first heights that the store has lost.
    gap: Option<Range<Height>>,
    failing_tasks: Vec<&'static str>,
    repeated_key_count: u64,
    is_key_search_failing: bool,
}

#[derive(Serialize, utoipa::ToSchema)]
pub(crate) struct MirrorStatus {
    version: &'static str,
    #[schema(value_type = String)]
    genesis_root: GenesisRoot,
    epoch: u32,
    pub is_ready: bool,
    /// Why the mirror is not ready.
    problem: Option<String>,
    /// The tasks of storage maintenance whose last run has failed. The log has the cause.
    failing_tasks: Vec<&'static str>,
    /// The idempotency keys that have taken effect again. The log names the first.
    pub repeated_key_count: u64,
    pub heights: MirrorHeights,
    pub finalized_timestamp_ms: u64,
}

#[derive(Serialize, utoipa::ToSchema)]
pub(crate) struct MirrorHeights {
    /// The last height that the mirror has replayed and stored.
    pub finalized: u64,
    /// The last height of its audit bundle.
    aggregated: u64,
    /// The highest that a validator has shown, as of the last second.
    pub highest_certified: u64,
}

impl Progress {
    pub fn new(epochs: EpochHistory) -> Self {
        Self { epochs, metrics: Default::default(), state: Mutex::default() }
    }

    pub fn count_validators(&self) -> usize {
        self.epochs.get_latest().committee.size()
    }

    pub fn set_finalized(&self, head: FinalizedHead) {
        self.state.lock().finalized = head;
    }

    pub fn set_aggregated(&self, height: Height) {
        self.state.lock().aggregated_height = height;
    }

    /// Records a search that has succeeded. Returns the earlier count.
    pub fn replace_repeated_key_count(&self, count: u64) -> u64 {
        let mut state = self.state.lock();
        state.is_key_search_failing = false;
        std::mem::replace(&mut state.repeated_key_count, count)
    }

    pub fn record_key_search_failure(&self) {
        self.state.lock().is_key_search_failing = true;
        self.metrics.maintenance_failures.inc();
    }

    pub fn set_storage_state(&self, storage: &Storage) {
        let (gap, failing_tasks) =
            (storage.list_gaps().into_iter().next(), storage.list_failing_tasks());
        if let Some(gap) = &gap {
            self.report_failure(describe_gap(gap));
        }
        let mut state = self.state.lock();
        (state.gap, state.failing_tasks) = (gap, failing_tasks);
    }

    pub fn record_sample(&self, asked_at: Instant, height: Height) {
        let samples = &mut self.state.lock().samples;
        samples.retain(|(earlier, _)| asked_at - *earlier < MAX_LAG);
        samples.push_back((asked_at, height));
    }

    /// A restart of the ledger may have discarded the sampled heights.
    pub fn clear_samples(&self) {
        self.state.lock().samples.clear();
    }

    /// `/ready` shows the last failure. The log has one for each `WARNING_INTERVAL`.
    pub fn report_failure(&self, message: String) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.last_failure = Some((now, message.clone()));
        if state.warned_at.is_none_or(|time| now - time >= WARNING_INTERVAL) {
            state.warned_at = Some(now);
            drop(state);
            tracing::warn!("{message}");
        }
    }

    /// Fails unless the mirror is ready. Returns the lowest height that a read may have.
    pub fn get_ready_height(&self) -> Result<Height, ApiError> {
        let result = self.state.lock().find_ready_height(Instant::now());
        result.map_err(|problem| ApiError::new_retryable(ErrorCode::NotReady, problem))
    }

    /// Also fails during a gap, in which reads of the other heights go on.
    pub fn check_ready(&self) -> Result<(), ApiError> {
        let problem = self.state.lock().find_problem();
        problem.map_or(Ok(()), |problem| Err(ApiError::new_retryable(ErrorCode::NotReady, problem)))
    }

    pub fn build_status(&self) -> MirrorStatus {
        let state = self.state.lock();
        let problem = state.find_problem();
        let sampled = state.samples.back().map_or(Height(0), |&(_, height)| height);
        MirrorStatus {
            version: build::VERSION,
            genesis_root: self.epochs.genesis_root(),
            epoch: self.epochs.get_latest().epoch().0,
            is_ready: problem.is_none(),
            problem,
            failing_tasks: state
                .failing_tasks
                .iter()
                .copied()
                .chain(state.is_key_search_failing.then_some("key_search"))
                .collect(),
            repeated_key_count: state.repeated_key_count,
            heights: MirrorHeights {
                finalized: state.finalized.height.0,
                aggregated: state.aggregated_height.0,
                highest_certified: sampled.max(state.finalized.height).0,
            },
            finalized_timestamp_ms: state.finalized.timestamp_ms,
        }
    }
}

impl State {
    fn find_problem(&self) -> Option<String> {
        self.find_ready_height(Instant::now()).err().or_else(|| self.gap.as_ref().map(describe_gap))
    }

    fn find_ready_height(&self, now: Instant) -> Result<Height, String> {
        let is_recent = |time: Instant| now.saturating_duration_since(time) < MAX_LAG;
        let mut recent = self.samples.iter().filter(|(time, _)| is_recent(*time)).map(|it| it.1);
        let own_height = self.finalized.height;
        let problem = match (recent.next(), recent.next_back()) {
            (Some(oldest), _) if oldest <= own_height => return Ok(oldest),
            (Some(oldest), newest) => {
                format!("the mirror is at height {own_height} of {}", newest.unwrap_or(oldest))
            }
            (None, _) => format!(
                "the mirror is at height {own_height}, and too few validators with a quorum have shown theirs in \
                 the last {MAX_LAG:?}"
            ),
        };
        Err(match self.last_failure.as_ref().filter(|(time, _)| is_recent(*time)) {
            Some((_, failure)) => format!("{problem}; {failure}"),
            None => problem,
        })
    }
}

fn describe_gap(gap: &Range<Height>) -> String {
    format!(
        "the store has lost heights {} to {}; if the validators have pruned them, put archives of them \
         into the archive directory",
        gap.start,
        gap.end.previous()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mirror_is_ready_only_with_the_height_of_a_recent_sample() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut state = State::default();
        assert!(state.find_ready_height(start).is_err());
        state.samples.extend([(start, Height(5)), (start + second, Height(9))]);
        assert_eq!(
            state.find_ready_height(start + second),
            Err("the mirror is at height 0 of 9".into())
        );
        state.finalized.height = Height(6);
        assert_eq!(state.find_ready_height(start + second), Ok(Height(5)));
        assert!(state.find_ready_height(start + MAX_LAG).is_err());
        state.finalized.height = Height(9);
        assert_eq!(state.find_ready_height(start + MAX_LAG), Ok(Height(9)));
        assert!(state.find_ready_height(start + second + MAX_LAG).is_err());
    }
}
