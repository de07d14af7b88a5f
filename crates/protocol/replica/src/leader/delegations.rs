//! The proofs that their provers broadcast in place of the leader (rule B6).
//!
//! The leader cannot see whether such a proof has reached the voters. So it repeats the proof if no
//! certificate follows, and suspends the delegations to that prover with an exponential backoff.

use std::collections::BTreeMap;

use silverbrook_types::{BatchId, BatchRef, Height, Time, ValidatorIndex};

use crate::PacingTuning;

const MIN_SUSPENSION_MS: f64 = 1000.0;
/// A timeout multiplies the prover's suspension by this, and a certificate in time divides it by the second.
const BACKOFF_FACTOR: f64 = 4.0;
const RECOVERY_FACTOR: f64 = 1.05;

pub struct Delegations {
    tuning: PacingTuning,
    /// A height is delegated at most once.
    last_height: Height,
    /// The delegated heights without a certificate.
    pending: BTreeMap<Height, PendingDelegation>,
    suspensions: BTreeMap<ValidatorIndex, Suspension>,
}

struct PendingDelegation {
    id: BatchId,
    prover: ValidatorIndex,
    /// Whether the prover has sent its proof to the leader.
    has_answered: bool,
    /// Since when the leader has held a verified proof of any prover.
    proved_ms: Option<u64>,
    /// Since when the batch has also been ordered, and the lowest without a certificate.
    lowest_ms: Option<u64>,
}

#[derive(Default)]
struct Suspension {
    duration_ms: f64,
    end_ms: u64,
}

impl Delegations {
    pub fn new(tuning: PacingTuning) -> Self {
        let (pending, suspensions) = Default::default();
        Self { tuning, last_height: Height(0), pending, suspensions }
    }

    pub fn max_delay_percent(&self) -> u64 {
        self.tuning.delegation_delay_percent
    }

    /// Returns whether `prover` is to broadcast its proof of `batch`. A retry ends the delegation.
    pub fn try_delegate(&mut self, now: Time, batch: BatchRef, prover: ValidatorIndex) -> bool {
        self.pending.remove(&batch.height);
        let end_ms = self.suspensions.get(&prover).map_or(0, |suspension| suspension.end_ms);
        let is_delegated = batch.height > self.last_height && now.monotonic_ms >= end_ms;
        self.last_height = self.last_height.max(batch.height);
        if is_delegated {
            let (has_answered, proved_ms, lowest_ms) = Default::default();
            let pending =
                PendingDelegation { id: batch.id, prover, has_answered, proved_ms, lowest_ms };
            self.pending.insert(batch.height, pending);
        }
        is_delegated
    }

    pub fn record_answer(&mut self, sender: ValidatorIndex, id: BatchId) {
        for pending in self.pending.values_mut() {
            pending.has_answered |= (pending.prover, pending.id) == (sender, id);
        }
    }

    /// The leader has verified a proof of `height`. Returns whether it leaves the broadcast to a prover.
    pub fn record_proof(&mut self, now: Time, height: Height) -> bool {
        let pending = self.pending.get_mut(&height);
        pending.map(|pending| pending.proved_ms = Some(now.monotonic_ms)).is_some()
    }

    /// The batches whose delegates have not answered, and so must not be withdrawn.
    pub fn iterate_awaited(&self) -> impl Iterator<Item = BatchRef> {
        let awaited = self.pending.iter().filter(|(_, pending)| !pending.has_answered);
        awaited.map(|(&height, pending)| BatchRef { height, id: pending.id })
    }

    /// After a loss, which any of the provers may have caused, the leader broadcasts all proofs again.
    pub fn cancel_all(&mut self, now: Time) {
        for pending in std::mem::take(&mut self.pending).into_values() {
            self.suspend_prover(now, pending.prover);
        }
    }

    /// The heights whose proofs the leader is to broadcast after all, as soon as it holds them.
    pub fn take_expired(
        &mut self,
        now: Time,
        (certified_height, ordered_height): (Height, Height),
        batch_latency_ms: u64,
        is_usable: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<Height> {
        for (_, pending) in self.pending.extract_if(..=certified_height, |_, _| true) {
            let suspension = self.suspensions.get_mut(&pending.prover);
            suspension.into_iter().for_each(|it| it.duration_ms /= RECOVERY_FACTOR);
        }
        let [grace_ms, timeout_ms] =
            [self.tuning.delegation_grace_percent, self.tuning.delegation_timeout_percent]
                .map(|percent| batch_latency_ms * percent / 100);
        // A voter needs all earlier proofs, so only the lowest height shows a fault. Certificates that
        // are late but keep coming restart the timer, and so cause no further load.
        let lowest = (self.pending.get_mut(&certified_height.next()))
            .filter(|lowest| lowest.proved_ms.is_some() && certified_height < ordered_height);
        let failed_prover = lowest.and_then(|lowest| {
            let start_ms = *lowest.lowest_ms.get_or_insert(now.monotonic_ms);
            (now.since(start_ms) >= timeout_ms).then_some(lowest.prover)
        });
        failed_prover.inspect(|&prover| self.suspend_prover(now, prover));
        let expired = self.pending.extract_if(.., |_, pending| {
            let is_overtaken =
                pending.proved_ms.is_some_and(|time_ms| now.since(time_ms) >= grace_ms);
            is_overtaken && !pending.has_answered
                || Some(pending.prover) == failed_prover
                // Otherwise the timeouts of several faulty provers would add up.
                || failed_prover.is_some() && pending.proved_ms.is_some()
                || !is_usable(pending.prover)
        });
        expired.map(|(height, _)| height).collect()
    }

    fn suspend_prover(&mut self, now: Time, prover: ValidatorIndex) {
        let suspension = self.suspensions.entry(prover).or_default();
        if now.monotonic_ms >= suspension.end_ms {
            suspension.duration_ms =
                (BACKOFF_FACTOR * suspension.duration_ms).max(MIN_SUSPENSION_MS);
            suspension.end_ms = now.monotonic_ms.saturating_add(suspension.duration_ms as u64);
        }
    }
}
