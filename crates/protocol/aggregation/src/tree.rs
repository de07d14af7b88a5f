//! Rule A1: the tasks, which every validator derives from positions alone.
//!
//! A *leaf* proves `leaf_length` positions, and a *branch* joins `BRANCH_LEAF_COUNT` leaves. Both are
//! *nodes*, and start at a multiple of their length. An *extension* joins nodes onto the aggregate.

use crate::{Position, Span};

/// The most batches that one proving step of every circuit takes, in every size class.
pub const LEAF_LENGTH: u64 = 7;
/// The range proofs that one proving step joins.
pub const BRANCH_LEAF_COUNT: u64 = 8;
/// No task ends further beyond the aggregate, so a validator holds at most 108 nodes.
const WINDOW_LEAF_COUNT: u64 = 12 * BRANCH_LEAF_COUNT;
/// Two steps: one for the rest of a branch that the aggregate ends in, and one for whole branches.
const MAX_EXTENSION_NODES: usize = 2 * (BRANCH_LEAF_COUNT as usize - 1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Task {
    pub span: Span,
    /// The range proofs that it joins, in order.
    pub inputs: Vec<Span>,
}

/// The finalized positions that the aggregate does not cover.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub aggregate_end: Position,
    pub head: Position,
    pub leaf_length: u64,
}

impl Backlog {
    /// Whether a proof of `span` could extend the aggregate soon. A peer may be a window ahead.
    pub fn is_relevant(self, span: Span) -> bool {
        let is_node = self.list_node_lengths().into_iter().any(|length| {
            span.start.is_multiple_of(length) && span.start.checked_add(length) == Some(span.end)
        });
        (span.is_aggregate() || (is_node && span.start >= self.aggregate_end))
            && (1..=2 * WINDOW_LEAF_COUNT * self.leaf_length)
                .contains(&span.end.saturating_sub(self.aggregate_end))
    }

    /// The finalized nodes in the window, by start. A proof from position 0 is an aggregate instead.
    pub fn list_nodes(self) -> impl Iterator<Item = Span> {
        let end = self.head.min(self.aggregate_end + WINDOW_LEAF_COUNT * self.leaf_length);
        let first_start = self.aggregate_end.max(1).next_multiple_of(self.leaf_length);
        let starts = (first_start..end).step_by(self.leaf_length as usize);
        starts.flat_map(move |start| self.list_nodes_at(start)).filter(move |node| node.end <= end)
    }

    /// The nodes without a proof whose inputs all have one, by start.
    pub fn list_node_tasks(self, has_proof: impl Fn(Span) -> bool) -> impl Iterator<Item = Task> {
        self.list_nodes().filter_map(move |span| {
            let is_ready = !has_proof(span) && self.list_children(span).all(&has_proof);
            is_ready.then(|| Task { span, inputs: self.list_children(span).collect() })
        })
    }

    /// The longest extension whose inputs all have a proof. It takes a finalized branch only whole.
    pub fn plan_extension(self, has_proof: impl Fn(Span) -> bool) -> Option<Task> {
        if self.aggregate_end == 0 {
            return Some(Task { span: Span::from_origin(self.leaf_length), inputs: Vec::new() });
        }
        let mut inputs = vec![Span::from_origin(self.aggregate_end)];
        let find_node = |start| self.list_nodes_at(start).find(|node| node.end <= self.head);
        let end = match find_node(self.aggregate_end.next_multiple_of(self.leaf_length)) {
            None => self.head,
            first_node => {
                let nodes = std::iter::successors(first_node, |node| find_node(node.end));
                inputs.extend(nodes.take(MAX_EXTENSION_NODES).take_while(|&node| has_proof(node)));
                inputs.last()?.end
            }
        };
        (end > self.aggregate_end).then_some(Task { span: Span::from_origin(end), inputs })
    }

    /// The longest first.
    fn list_node_lengths(self) -> [u64; 2] {
        [BRANCH_LEAF_COUNT * self.leaf_length, self.leaf_length]
    }

    fn list_nodes_at(self, start: Position) -> impl Iterator<Item = Span> {
        (self.list_node_lengths().into_iter())
            .filter(move |&length| start.is_multiple_of(length))
            .map(move |length| Span { start, end: start + length })
    }

    fn list_children(self, node: Span) -> impl Iterator<Item = Span> {
        let starts = (node.start..node.end).step_by(self.leaf_length as usize);
        let leaves = starts.map(move |start| Span { start, end: start + self.leaf_length });
        leaves.filter(move |&leaf| leaf != node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Job, RangeProof};

    const BRANCH_LENGTH: u64 = LEAF_LENGTH * BRANCH_LEAF_COUNT;

    /// Returns the end and the step count of the extension, if all nodes but `missing` have a proof.
    fn plan_extension(aggregate_end: u64, head: u64, missing: (u64, u64)) -> Option<(u64, u64)> {
        let backlog = Backlog { aggregate_end, head, leaf_length: LEAF_LENGTH };
        let task = backlog.plan_extension(|node| (node.start, node.end) != missing)?;
        let ranges = task.inputs.iter().map(|&span| RangeProof { span, bytes: Default::default() });
        Some((
            task.span.end,
            Job {
                is_urgent: false,
                span: task.span,
                ranges: ranges.collect(),
                max_pause_ms: 0,
                leaf_length: LEAF_LENGTH,
            }
            .count_steps(),
        ))
    }

    #[test]
    fn extension_takes_batches_directly_only_if_they_fill_no_leaf() {
        assert_eq!(plan_extension(9, 9, (0, 0)), None);
        assert_eq!(plan_extension(9, 16, (0, 0)), Some((16, 1)));
        assert_eq!(plan_extension(9, 23, (0, 0)), Some((21, 2)));
        assert_eq!(plan_extension(9, 23, (14, 21)), None);
    }

    #[test]
    fn extension_waits_for_a_finalized_branch_instead_of_taking_its_leaves() {
        assert_eq!(plan_extension(49, 111, (56, 112)), Some((105, 2)));
        assert_eq!(plan_extension(49, 112, (56, 112)), Some((56, 1)));
    }

    #[test]
    fn extension_from_any_position_adds_seven_branches_in_three_steps() {
        for aggregate_end in 1..200 {
            let (end, step_count) = plan_extension(aggregate_end, 10_000, (0, 0)).unwrap();
            assert!(end - aggregate_end >= 7 * BRANCH_LENGTH && step_count <= 3);
        }
    }

    #[test]
    fn only_aligned_spans_near_the_aggregate_are_relevant() {
        let backlog = Backlog { aggregate_end: 57, head: 60, leaf_length: LEAF_LENGTH };
        let is_relevant = |(start, end)| backlog.is_relevant(Span { start, end });
        assert!([(0, 58), (63, 70), (112, 168)].into_iter().all(is_relevant));
        let others = [(0, 57), (56, 63), (64, 71), (63, 119), (7000, 7007), (u64::MAX - 1, 5)];
        assert!(!others.into_iter().any(is_relevant));
    }
}
