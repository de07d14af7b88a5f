//! The proofs that their provers broadcast in place of the leader (rule B6).
//!
//! The leader cannot see whether such a proof has reached the voters. So it repeats the proof if no
//! certificate follows, and suspends the delegations to that prover with an exponential backoff.

use std::collections::BTreeMap;

use silverbrook_types::{Height, Time, ValidatorIndex};

use crate::PacingTuning;

const MIN_SUSPENSION_MS: f64 = 1000.0;
/// A timeout multiplies the prover's suspension by this, and a certificate in time divides it by the second.
const BACKOFF_FACTOR: f64 = 4.0;
const RECOVERY_FACTOR: f64 = 1.05;

pub struct Delegations {
    timeout_percent: u64,
    /// A height is delegated at most once.
    last_height: Height,
    /// The delegated heights without a certificate.
    pending: BTreeMap<Height, PendingDelegation>,
    suspensions: BTreeMap<ValidatorIndex, Suspension>,
}

struct PendingDelegation {
    prover: ValidatorIndex,
    /// Whether the leader has verified this prover's proof.
    is_proved: bool,
    /// Since when the batch has been both proved and ordered.
    start_ms: Option<u64>,
}

#[derive(Default)]
struct Suspension {
    duration_ms: f64,
    end_ms: u64,
}

impl Delegations {
    pub fn new(tuning: &PacingTuning) -> Self {
        Self {
            timeout_percent: tuning.delegation_timeout_percent,
            last_height: Height(0),
            pending: BTreeMap::new(),
            suspensions: BTreeMap::new(),
        }
    }

    /// Returns whether `prover` is to broadcast its proof of `height`.
    pub fn try_delegate(&mut self, now: Time, height: Height, prover: ValidatorIndex) -> bool {
        let end_ms = self.suspensions.get(&prover).map_or(0, |suspension| suspension.end_ms);
        let is_delegated = height > self.last_height && now.monotonic_ms >= end_ms;
        self.last_height = self.last_height.max(height);
        if is_delegated {
            self.pending
                .insert(height, PendingDelegation { prover, is_proved: false, start_ms: None });
        }
        is_delegated
    }

    /// The leader has verified a proof of `signer`. Returns whether that prover broadcasts it.
    pub fn record_proof(&mut self, height: Height, signer: ValidatorIndex) -> bool {
        let pending = self.pending.remove(&height).filter(|pending| pending.prover == signer);
        let proved = pending.map(|pending| PendingDelegation { is_proved: true, ..pending });
        proved.map(|proved| self.pending.insert(height, proved)).is_some()
    }

    /// After a loss, which any of the provers may have caused, the leader broadcasts all proofs again.
    pub fn cancel_all(&mut self, now: Time) {
        for pending in std::mem::take(&mut self.pending).into_values() {
            self.suspend_prover(now, pending.prover);
        }
    }

    /// The heights whose proofs the leader is to broadcast now.
    pub fn take_expired(
        &mut self,
        now: Time,
        (certified_height, ordered_height): (Height, Height),
        batch_latency_ms: u64,
    ) -> Vec<Height> {
        for (_, pending) in self.pending.extract_if(..=certified_height, |_, _| true) {
            let suspension = self.suspensions.get_mut(&pending.prover);
            suspension.into_iter().for_each(|it| it.duration_ms /= RECOVERY_FACTOR);
        }
        let timeout_ms = batch_latency_ms * self.timeout_percent / 100;
        let expired = self.pending.extract_if(..=ordered_height, |_, pending| {
            pending.is_proved
                && now.since(*pending.start_ms.get_or_insert(now.monotonic_ms)) >= timeout_ms
        });
        let expired: Vec<_> = expired.collect();
        // A voter needs all earlier proofs, so only the lowest height shows a fault.
        if let Some((_, lowest)) = expired.first().filter(|it| it.0 == certified_height.next()) {
            self.suspend_prover(now, lowest.prover);
        }
        expired.into_iter().map(|(height, _)| height).collect()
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
