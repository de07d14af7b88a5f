//! The step circuits, each named by the kinds of proof that its slots verify.
//!
//! A step chains its slots in any order and may leave some unused, so a layout is a multiset. An
//! unused slot still needs a valid proof, and repeats another child of its kind.

use std::iter::{once, repeat_n};
use std::ops::Range;

use itertools::Itertools;
use silverbrook_tables::SizeClass;

use crate::StepShape;
use crate::genesis::ChunkClass;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChildKind {
    Range(&'static StepShape),
    Batch(SizeClass),
    Chunk(ChunkClass),
    /// A range proof under the key set of the previous circuit.
    Bridge,
}

#[derive(Clone)]
pub struct StepLayout {
    pub shape: &'static StepShape,
    /// The number of slots of each kind.
    pub slot_counts: Vec<(ChildKind, usize)>,
}

impl StepLayout {
    pub fn new(
        shape: &'static StepShape,
        slot_counts: impl IntoIterator<Item = (ChildKind, usize)>,
    ) -> Self {
        Self { shape, slot_counts: slot_counts.into_iter().collect() }
    }

    /// Returns every way to divide `slot_count` slots among the first `kind_count` of `kinds`, with
    /// at least one slot of the first kind.
    pub fn list_mixes(
        kinds: &[ChildKind],
        kind_count: usize,
        slot_count: usize,
    ) -> impl Iterator<Item = Vec<(ChildKind, usize)>> {
        let neighbours = kinds.iter().copied().take(kind_count);
        neighbours.combinations_with_replacement(slot_count - 1).map(|other_slots| {
            let counts = once(kinds[0]).chain(other_slots).dedup_with_count();
            counts.map(|(count, kind)| (kind, count)).collect()
        })
    }

    pub fn get_slots(&self) -> impl Iterator<Item = ChildKind> {
        self.slot_counts.iter().flat_map(|&(kind, count)| repeat_n(kind, count))
    }

    pub fn format_name(&self) -> String {
        let format_part = |&(kind, count): &(ChildKind, usize)| match kind {
            ChildKind::Range(shape) => format!("{count}*{}", shape.name),
            ChildKind::Batch(class) => format!("{count}*batch{}", class.index()),
            ChildKind::Chunk(class) => format!("{count}*chunk{}", class.get_log_height()),
            ChildKind::Bridge => format!("{count}*bridge"),
        };
        self.slot_counts.iter().map(format_part).join("+")
    }

    fn accepts_children(&self, children: &[ChildKind]) -> bool {
        let has_slots = |&(kind, slot_count): &(ChildKind, usize)| {
            (1..=slot_count).contains(&children.iter().filter(|&&child| child == kind).count())
        };
        self.slot_counts.iter().all(has_slots)
            && children.iter().all(|child| self.get_slots().contains(child))
    }
}

/// Returns the index of a layout that takes exactly `children`.
pub fn find_layout(layouts: &[StepLayout], children: &[ChildKind]) -> Option<usize> {
    layouts.iter().position(|layout| layout.accepts_children(children))
}

/// Returns the indices of the children for the next step, and the kind of its proof. They are the
/// first of the longest runs that one layout takes. Returns `None` if only one range proof remains.
pub fn choose_step(
    layouts: &[StepLayout],
    children: &[ChildKind],
) -> Option<(Range<usize>, ChildKind)> {
    let max_length = layouts.iter().map(|layout| layout.get_slots().count()).max()?;
    (1..=max_length).rev().find_map(|length| {
        // A run that starts between two batches would leave a remainder on each side.
        let runs = children.windows(length).enumerate().filter(|&(start, _)| {
            !matches!(children[..=start], [.., ChildKind::Batch(_), ChildKind::Batch(_)])
        });
        runs.filter(|(_, run)| !matches!(run, [ChildKind::Range(_)])).find_map(|(start, run)| {
            let shape = layouts[find_layout(layouts, run)?].shape;
            Some((start..start + length, ChildKind::Range(shape)))
        })
    })
}
