//! What the scheduler asks of its caller.

use silverbrook_types::ValidatorIndex;

use crate::{BRANCH_LEAF_COUNT, Message, RangeProof, Span};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Never to this validator. Loss is tolerated.
    Send { to: Vec<ValidatorIndex>, message: Message },
    /// Run it off the scheduler's thread, then call [`handle_job_result`](crate::Scheduler::handle_job_result).
    Prove(Job),
    /// A verified proof has made the running job obsolete. End it early, and report its result as usual.
    Cancel,
    /// A verified aggregate, longer than every earlier one. Once it is durable, the batch proofs
    /// that it covers may be deleted.
    Store(RangeProof),
    /// This peer sent an invalid proof, and should be banned.
    ReportOffender(ValidatorIndex),
}

/// Prove `span` from `ranges`, which are verified, disjoint and in order. Positions outside them come
/// from this validator's own batch proofs. A genesis unit is always a job of its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    pub span: Span,
    pub ranges: Vec<RangeProof>,
    /// Other work may pause the job for this long after its start, and its claim still holds.
    pub max_pause_ms: u64,
    /// Rule A1: the job competes with batch proofs, which could otherwise starve it for ever.
    pub is_urgent: bool,
    pub(crate) leaf_length: u64,
}

/// The result of a [`Job`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobOutput {
    pub bytes: Vec<u8>,
    /// The steps that were proved. A leader can raise it above [`Job::count_steps`], and must not
    /// thereby lengthen the measured step time, which would delay hedging.
    pub step_count: u64,
}

pub trait Verifier {
    /// Checks `proof` against this validator's own checkpoints at both ends of its span, which is
    /// finalized. Takes milliseconds. No input may cause a panic.
    fn verify_range(&self, proof: &RangeProof) -> Verdict;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Valid,
    /// No honest validator sends this proof.
    Invalid,
    /// This validator cannot read a checkpoint, so the sender is not at fault.
    Unknown,
}

#[derive(Default)]
pub(crate) struct Outbox(Vec<Output>);

impl Job {
    /// Assumes that neighbouring batches have similar size classes.
    pub fn count_steps(&self) -> u64 {
        let range_lengths = self.ranges.iter().map(|range| range.span.end - range.span.start);
        let batch_count = self.span.end - self.span.start - range_lengths.sum::<u64>();
        let join_count = (self.ranges.len() as u64).saturating_sub(1);
        batch_count.div_ceil(self.leaf_length) + join_count.div_ceil(BRANCH_LEAF_COUNT - 1)
    }
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.0.push(output);
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.0)
    }

    pub fn send_message(&mut self, to: &[ValidatorIndex], message: Message) {
        if !to.is_empty() {
            self.push(Output::Send { to: to.to_vec(), message });
        }
    }
}
