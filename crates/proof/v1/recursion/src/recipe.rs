//! The step circuits, each named by the kinds of proof that its slots verify.
//!
//! A step chains its slots in any order and may leave some unused, so a recipe is a multiset. An
//! unused slot still needs a valid proof, and repeats another child of its kind.

use std::iter::{once, repeat_n};
use std::sync::LazyLock;

use itertools::Itertools;
use silverbrook_circuit::SizeClass;

use crate::genesis::ChunkClass;

const SLOT_COUNT: usize = 8;
/// Batches of this many consecutive size classes fit one step in any proportion.
const NEIGHBOUR_COUNT: usize = 3;
/// One step aggregates this many batches, if they are within three neighbouring size classes
/// other than the largest.
pub const MAX_STEP_BATCHES: usize = SLOT_COUNT;
/// One step aggregates this many range proofs.
pub const MAX_STEP_RANGES: usize = SLOT_COUNT;
pub const MAX_STEP_CHUNKS: usize = SLOT_COUNT;

/// The index of a recipe is the index of its key.
pub static RECIPES: LazyLock<Vec<Recipe>> = LazyLock::new(|| {
    let mut recipes = vec![Recipe(vec![(ChildKind::Range, MAX_STEP_RANGES)])];
    recipes.extend(
        ChunkClass::ALL.map(|class| Recipe(vec![(ChildKind::Chunk(class), MAX_STEP_CHUNKS)])),
    );
    let [batch_kinds @ .., largest_kind] = SizeClass::ALL.map(ChildKind::Batch);
    // The largest class is for worst-case batches. Its proofs take more rows than a slot has.
    recipes.push(Recipe(vec![(largest_kind, SLOT_COUNT - 1)]));
    recipes.push(Recipe(vec![(ChildKind::Range, 1), (largest_kind, SLOT_COUNT - 2)]));
    for (index, &kind) in batch_kinds.iter().enumerate() {
        recipes.push(Recipe(vec![(ChildKind::Range, 1), (kind, SLOT_COUNT - 1)]));
        for &distant_kind in batch_kinds.iter().skip(index + NEIGHBOUR_COUNT) {
            recipes.push(Recipe(vec![(kind, SLOT_COUNT / 2), (distant_kind, SLOT_COUNT / 2)]));
        }
        // Load varies among neighbouring classes, so those have every mix. `kind` is the smallest.
        let neighbours = batch_kinds[index..].iter().copied().take(NEIGHBOUR_COUNT);
        for other_slots in neighbours.combinations_with_replacement(SLOT_COUNT - 1) {
            let counts = once(kind).chain(other_slots).dedup_with_count();
            recipes.push(Recipe(counts.map(|(count, kind)| (kind, count)).collect()));
        }
    }
    recipes
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChildKind {
    Range,
    Batch(SizeClass),
    Chunk(ChunkClass),
}

/// The number of slots of each kind.
pub struct Recipe(Vec<(ChildKind, usize)>);

impl Recipe {
    pub fn get_slots(&self) -> impl Iterator<Item = ChildKind> {
        self.0.iter().flat_map(|&(kind, count)| repeat_n(kind, count))
    }

    pub fn format_name(&self) -> String {
        let format_part = |&(kind, count): &(ChildKind, usize)| match kind {
            ChildKind::Range => format!("{count}*range"),
            ChildKind::Batch(class) => format!("{count}*batch{}", class.index()),
            ChildKind::Chunk(class) => format!("{count}*chunk{}", class.get_log_height()),
        };
        self.0.iter().map(format_part).join("+")
    }

    fn accepts(&self, children: &[ChildKind]) -> bool {
        let has_slots = |&(kind, slot_count): &(ChildKind, usize)| {
            (1..=slot_count).contains(&children.iter().filter(|&&child| child == kind).count())
        };
        self.0.iter().all(has_slots)
            && children.iter().all(|child| self.get_slots().contains(child))
    }
}

/// Returns the index of a recipe that takes exactly `children`.
pub fn find_recipe(children: &[ChildKind]) -> Option<usize> {
    RECIPES.iter().position(|recipe| recipe.accepts(children))
}

/// Returns the indices of the children for the next step: the first of the longest runs that one
/// recipe takes. Returns `None` if only one range proof remains.
pub fn choose_step(children: &[ChildKind]) -> Option<std::ops::Range<usize>> {
    (1..=SLOT_COUNT).rev().find_map(|length| {
        let is_useful = |run: &[ChildKind]| run != [ChildKind::Range] && find_recipe(run).is_some();
        children.windows(length).position(is_useful).map(|start| start..start + length)
    })
}
