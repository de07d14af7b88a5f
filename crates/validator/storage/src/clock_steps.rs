//! Records the steps of the wall clock that a running node sees against its monotonic clock. The ledger's
//! time follows the validators' clocks, so a step on a quorum would otherwise age the whole history at once.

use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::{Result, Storage};

const CLOCK_STEPS_NAME: &str = "clock-steps";
/// A smaller difference between both clocks is not recorded.
const MIN_STEP_MS: u64 = 60_000;
const MAX_STEP_COUNT: usize = 256;

/// The Unix times that the wall clock showed on both sides of a step.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct ClockStep {
    before_ms: u64,
    after_ms: u64,
}

#[derive(Default)]
pub(crate) struct ClockMonitor {
    /// Both clocks at the last observation.
    last_reading: Option<(Instant, u64)>,
    /// In the order of their occurrence.
    steps: Vec<ClockStep>,
}

impl ClockMonitor {
    pub fn load(root: &Directory) -> Result<Self> {
        Ok(Self { last_reading: None, steps: read_steps(root)? })
    }
}

impl Storage {
    /// Compares the monotonic time and the Unix time, in milliseconds, that `read_clocks` returns with
    /// those of the previous call, and stores a step. It also rewrites a lost file.
    pub fn observe_clocks(&self, read_clocks: impl FnOnce() -> (Instant, u64)) -> Result<()> {
        let mut monitor = self.store.clock_monitor.lock();
        let (now, after_ms) = read_clocks();
        let newest_ms = self.store.history.get_finalized().map(|header| header.timestamp_ms);
        let before_ms = match monitor.last_reading {
            Some((read_at, unix_ms)) => unix_ms + (now - read_at).as_millis() as u64,
            None if newest_ms.is_some_and(|newest_ms| newest_ms < after_ms + MIN_STEP_MS) => {
                after_ms
            }
            // A clock that has yet to reach the history may be unset, and its correction must delay no prune.
            None => return Ok(()),
        };
        monitor.last_reading = Some((now, after_ms));
        let steps = &mut monitor.steps;
        let had_steps = !steps.is_empty();
        // The clock was set back while the node was stopped.
        while steps.pop_if(|step| step.after_ms > before_ms + MIN_STEP_MS).is_some() {}
        if before_ms.abs_diff(after_ms) >= MIN_STEP_MS {
            tracing::warn!(before_ms, after_ms, "the clock has stepped; no history ages by that");
            steps.push(ClockStep { before_ms, after_ms });
            steps.drain(..steps.len().saturating_sub(MAX_STEP_COUNT));
        }
        if (had_steps || !steps.is_empty()) && read_steps(&self.store.root)? != *steps {
            write_value(&self.store.root, CLOCK_STEPS_NAME, steps)?;
        }
        Ok(())
    }
}

/// The Unix time that the clock showed `age_ms` before it showed `now_ms`.
pub(crate) fn compute_past_time_ms(root: &Directory, now_ms: u64, age_ms: u64) -> Result<u64> {
    let (mut time_ms, mut remaining_ms) = (now_ms, age_ms);
    for step in read_steps(root)?.iter().rev() {
        let elapsed_ms = time_ms.saturating_sub(step.after_ms);
        if elapsed_ms >= remaining_ms {
            break;
        }
        (time_ms, remaining_ms) = (step.before_ms, remaining_ms - elapsed_ms);
    }
    Ok(time_ms.saturating_sub(remaining_ms))
}

fn read_steps(root: &Directory) -> Result<Vec<ClockStep>> {
    Ok(tolerate_loss(read_value(root, CLOCK_STEPS_NAME))?.unwrap_or_default())
}
