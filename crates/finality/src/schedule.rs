//! When this validator proves. Stage 0 is the block's primaries, stage 1 its named backups, and
//! each later stage doubles the number of other validators, until all are eligible.

use silverbrook_types::{AvailablePeers, Recipients, Time, ValidatorIndex};

use crate::state::Slot;
use crate::{Finality, FinalityMessage, Output, ProveTask, View};

/// Unnamed validators and early backups help only with this many of the lowest unproved heights. Later heights are
/// probably late because they queue behind those.
const OPEN_SLOT_COUNT: usize = 2;

/// Validators in the first stage after the named ones. With a third faulty, all are in 1% of cases.
pub const FIRST_UNNAMED_COUNT: u64 = 4;
/// Proofs are pulled for this many heights at once, each from at most this many peers at once.
const PULL_SLOT_COUNT: usize = 4;
const MAX_PULL_TARGETS: usize = 3;

impl Finality {
    /// The leader's choice of provers for the next batch: the list and the number of primaries.
    pub fn choose_provers(&mut self, view: &View) -> (Vec<ValidatorIndex>, u8) {
        self.provers.choose_provers(view.now, view.peers)
    }

    /// Whether this validator is in the pool or next in line for it, by its own record.
    pub fn is_on_duty(&self, now: Time, peers: &AvailablePeers) -> bool {
        self.provers.is_on_duty(now, peers)
    }

    /// Notes that `voter` takes part in ordering, which makes it a better choice of prover.
    pub fn record_vote(&mut self, now: Time, voter: ValidatorIndex) {
        self.provers.record_vote(now, voter);
    }

    pub(crate) fn get_stage(&self, slot: &Slot, validator: ValidatorIndex) -> u64 {
        if slot.payload.get_primaries().contains(&validator) {
            0
        } else if slot.payload.provers.contains(&validator) {
            1
        } else {
            let rank = self.provers.get_rank(validator, slot.entry.height);
            2 + u64::from((rank / FIRST_UNNAMED_COUNT + 1).ilog2())
        }
    }

    pub(crate) fn schedule_provers(&mut self, view: &View) {
        self.provers.record_misses(view.now, self.tip.height);
        let unproved: Vec<_> =
            (0..self.slots.len()).filter(|&index| self.slots[index].proof.is_none()).collect();
        for (position, index) in unproved.into_iter().enumerate() {
            if position < OPEN_SLOT_COUNT {
                self.slots[index].open_ms.get_or_insert(view.now.monotonic_ms);
            }
            let slot = &self.slots[index];
            let stage = self.get_stage(slot, self.index);
            let is_awaited = !slot.is_verifying && !self.inbox.has_unverified(slot.entry.block_id);
            let current_stage = get_current_stage(slot, view);
            let is_open = position < OPEN_SLOT_COUNT;
            let is_due = stage <= current_stage
                && (stage < 2 || is_unnamed_due(slot, stage, view.now))
                || is_open && is_hedge_due(slot, self.index, view.now);
            let is_certified = slot.entry.height <= self.get_certified_height();
            if is_due && !slot.is_proving && !is_certified && (is_awaited || stage == 0) {
                self.start_proving(index);
            }
            if is_awaited && position < PULL_SLOT_COUNT {
                self.pull_proof(view, index);
            }
            self.report_late_provers(view.now, index);
        }
    }

    fn start_proving(&mut self, index: usize) {
        self.slots[index].is_proving = true;
        self.outputs.push_back(Output::Prove(ProveTask {
            base_height: self.tip.height,
            base_root: self.tip.state_root,
            chain: self.slots.iter().take(index + 1).map(|slot| slot.entry.clone()).collect(),
        }));
    }

    /// A faulty prover may have sent its proof to only some validators, and a validator that was
    /// stopped or cut off has missed the broadcast.
    fn pull_proof(&mut self, view: &View, index: usize) {
        let slot = &mut self.slots[index];
        let is_due = slot.is_late
            || view.now.since(slot.start_ms) >= slot.pull_delay_ms
            || self.certificates.contains_key(&slot.entry.height);
        let count = (slot.pull_targets.count_signers() + 1).min(MAX_PULL_TARGETS);
        // The first attempts end before the other validators give up waiting for this one's vote.
        let interval_ms = self.config.timeout_ms / if count < MAX_PULL_TARGETS { 10 } else { 4 };
        if is_due && slot.pull.try_acquire(view.now, interval_ms) {
            let targets = view.peers.sample(&mut self.rng, count);
            targets.iter().for_each(|&target| slot.pull_targets.insert(target));
            let message = FinalityMessage::ProofRequest(slot.entry.block_id);
            self.send(Recipients::Listed(targets), message);
        }
    }

    fn report_late_provers(&mut self, now: Time, index: usize) {
        let slot = &mut self.slots[index];
        if now.since(slot.start_ms) >= slot.deadline_ms && !slot.is_reported_late {
            slot.is_reported_late = true;
            self.outputs.push_back(Output::LeaderLate("its provers missed their deadline"));
        }
    }
}

/// A height that has queued behind a stalled one is old, but its named provers are probably about to
/// deliver. So the unnamed stages pass again from the time at which it became one of the lowest.
fn is_unnamed_due(slot: &Slot, stage: u64, now: Time) -> bool {
    let delay_ms = slot.deadline_ms / 2 + (stage - 2) * slot.deadline_ms;
    slot.open_ms.is_some_and(|open_ms| now.since(open_ms) >= delay_ms)
}

/// Whether `validator` is a named backup whose turn has come ahead of the deadline.
fn is_hedge_due(slot: &Slot, validator: ValidatorIndex, now: Time) -> bool {
    let mut backups = slot.payload.provers.iter().skip(slot.payload.primary_count.into());
    let index = backups.position(|&backup| backup == validator);
    index.is_some_and(|it| now.since(slot.start_ms) >= slot.hedge_delay_ms * (it as u64 + 2) / 2)
}

/// Backups do not wait for primaries that are unreachable or banned.
fn get_current_stage(slot: &Slot, view: &View) -> u64 {
    let has_primary = slot.payload.get_primaries().iter().any(|&it| view.peers.contains(it));
    (view.now.since(slot.start_ms) / slot.deadline_ms).max(u64::from(!has_primary))
}
