//! Wire formats. Links authenticate the sender and proofs are self-evident, so nothing is signed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

/// A point on the line to prove. The [`Backend`](crate::Backend) maps it to a checkpoint.
pub type Position = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub start: Position,
    pub end: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeProof {
    pub span: Span,
    pub bytes: Arc<Vec<u8>>,
}

/// Prove `span` from `ranges`, which are adjacent and begin at its start, and from the worker's own
/// batch proofs or genesis accounts for the remainder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Job {
    pub span: Span,
    pub ranges: Vec<RangeProof>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The term that the sender votes for, and the end of its aggregate.
    Status {
        term_vote: u64,
        aggregate_end: Position,
    },
    /// Asks for the status of a peer whose aggregate ends after this position.
    Probe(Position),
    /// To the coordinator: a client waits for an aggregate that reaches this position.
    Flush(Position),
    Job(Job),
    /// `bytes` is `None` if the worker declines the job.
    JobResult {
        span: Span,
        bytes: Option<Arc<Vec<u8>>>,
    },
    /// To a new coordinator: the sender still runs a job of an earlier one.
    RunningJob(Span),
    /// From a replaced coordinator to its successor.
    Handover(RangeProof),
    AggregateRequest,
    AggregateResponse(Option<RangeProof>),
}

impl Span {
    pub(crate) fn contains(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }
}

impl Job {
    /// The part of `span` that `ranges` do not cover. It may be empty.
    pub fn get_remainder(&self) -> Span {
        let start = self.ranges.last().map_or(self.span.start, |range| range.span.end);
        Span { start, end: self.span.end }
    }

    /// Whether the spans fit together, and the job is no larger than a coordinator may ask for.
    pub(crate) fn is_well_formed(&self, config: &crate::Config) -> bool {
        let ranges_end = self.ranges.iter().try_fold(self.span.start, |start, range| {
            (range.span.start == start && range.span.end > start).then_some(range.span.end)
        });
        let remainder_length = ranges_end.and_then(|end| self.span.end.checked_sub(end));
        self.span.start < self.span.end
            && self.ranges.len() <= config.step_ranges
            && remainder_length.is_some_and(|length| length <= config.step_length)
    }
}
