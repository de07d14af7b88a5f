//! The coordinator's verified ranges, and the choice of the next job.
//!
//! Every step costs the same, so steps are full unless a flush is due. The tree has no fixed shape:
//! any `step_ranges` adjacent ranges are joined, the lowest first. It deepens by itself whenever the
//! sequential joins onto the prefix cannot keep up.

use std::collections::BTreeMap;

use crate::{Config, Job, Position, RangeProof, Span};

/// No leaf starts beyond this many proved or running ranges, which bounds memory and lost work.
const MAX_SEGMENTS: usize = 48;

/// Disjoint verified ranges, by start. Children stay until their parent is verified, so a lost job
/// needs no undoing.
#[derive(Default)]
pub(crate) struct Plan {
    ranges: BTreeMap<Position, RangeProof>,
}

impl Plan {
    /// The range from position 0.
    pub fn get_prefix(&self) -> Option<&RangeProof> {
        self.ranges.get(&0)
    }

    pub fn list_ranges(&self) -> impl Iterator<Item = &RangeProof> {
        self.ranges.values()
    }

    /// Adds a verified range in place of those it overlaps, unless it adds nothing or would displace
    /// the prefix. Returns whether it was added.
    pub fn insert_range(&mut self, proof: RangeProof) -> bool {
        let span = proof.span;
        let prefix_end = self.get_prefix().map_or(0, |prefix| prefix.span.end);
        if (1..prefix_end).contains(&span.start)
            || self.ranges.values().any(|range| range.span.contains(span))
        {
            return false;
        }
        self.ranges.retain(|_, range| !range.span.overlaps(span));
        self.ranges.insert(span.start, proof);
        true
    }

    /// Returns the lowest job that overlaps no `running` span. Positions up to `flush_target` are
    /// worth a step that is not full.
    pub fn choose_job(
        &self,
        config: &Config,
        running: &[Span],
        head: Position,
        flush_target: Position,
    ) -> Option<Job> {
        let mut adjacent: Vec<RangeProof> = Vec::new();
        let mut position = 0;
        for segment_index in 0.. {
            let running_spans = running.iter().filter(|span| span.start == position);
            let running_end = running_spans.map(|span| span.end).max();
            if running_end.is_none()
                && let Some(range) = self.ranges.get(&position)
            {
                position = range.span.end;
                adjacent.push(range.clone());
                if adjacent.len() == config.step_ranges {
                    return Some(create_job(adjacent, position));
                }
                continue;
            }
            let starts = running.iter().map(|span| span.start).chain(self.ranges.keys().copied());
            let next_start = starts.filter(|&start| start > position).min();
            let is_tail = running_end.is_none()
                && next_start.is_none()
                && head < position + config.step_length;

            let prefix = adjacent.first().filter(|range| range.span.start == 0);
            if prefix.is_some_and(|prefix| prefix.span.end < flush_target) {
                if adjacent.len() > 1 && (position >= flush_target || is_tail) {
                    return Some(create_job(adjacent, position));
                } else if is_tail {
                    return Some(create_job(adjacent, head));
                }
            }
            match running_end {
                Some(end) => position = end,
                None if is_tail || (next_start.is_none() && segment_index >= MAX_SEGMENTS) => break,
                None => {
                    let end = next_start.unwrap_or(head).min(position + config.step_length);
                    return Some(Job { span: Span { start: position, end }, ranges: Vec::new() });
                }
            }
            adjacent.clear();
        }
        None
    }
}

fn create_job(ranges: Vec<RangeProof>, end: Position) -> Job {
    Job { span: Span { start: ranges[0].span.start, end }, ranges }
}
