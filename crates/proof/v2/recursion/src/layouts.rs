//! The steps of circuit 2. `journal/recursion-2.md` derives the shapes and the slot counts.

use itertools::Itertools;
use silverbrook_stark::Parameters;
use silverbrook_step::genesis::{ChunkClass, ChunkSlot, MAX_STEP_CHUNKS};
use silverbrook_step::tables::WireBus;
use silverbrook_step::{ChildKind, RangeSlot, Slot, StepFamily, StepLayout, StepShape};
use silverbrook_tables::SizeClass;

use crate::batch::BatchSlot;
use crate::bridge::BridgeSlot;
use crate::history::HistoryStart;

/// One step aggregates this many batches, if they are within three neighbouring size classes
/// other than the largest.
pub const MAX_STEP_BATCHES: usize = 10;
/// One step aggregates this many range proofs, of either shape.
pub const MAX_STEP_RANGES: usize = 8;
/// One step aggregates this many batches of any size classes.
pub const MIN_STEP_BATCHES: usize = 5;
const NEIGHBOUR_COUNT: usize = 3;
/// This many slots of the largest class fit a leaf step.
const LARGEST_CLASS_SLOT_COUNT: usize = 9;
/// One step adds this many batches of two neighbouring classes to an aggregate.
const EXTENSION_SLOT_COUNT: usize = 4;

/// For steps over batches only. Their verifier needs many gates, few permutations and no Horner row.
pub static LEAF: StepShape =
    StepShape::new("leaf", &[16, 17, 17], WireBus::Constrained, Parameters::CIRCUIT_2);
/// For every step that verifies a FRI proof.
pub static BRANCH: StepShape =
    StepShape::new("branch", &[17, 16, 16, 16], WireBus::Constrained, Parameters::CIRCUIT_2);

/// The steps of both key sets.
pub static STEPS: StepFamily = StepFamily {
    list_layouts,
    create_blank_slot,
    key_set_depth: 10,
    key_file: include_str!("keys.txt"),
    fingerprint: include_str!("fingerprint.txt"),
};

type SlotCounts = Vec<(ChildKind, usize)>;

fn list_layouts() -> Vec<StepLayout> {
    let branches = list_branch_slots().into_iter().map(|counts| StepLayout::new(&BRANCH, counts));
    let leaves = list_leaf_slots().into_iter().map(|counts| StepLayout::new(&LEAF, counts));
    branches.chain(leaves).collect()
}

fn list_branch_slots() -> Vec<SlotCounts> {
    let [leaf, branch] = [&LEAF, &BRANCH].map(ChildKind::Range);
    let mut layouts: Vec<_> = StepLayout::list_mixes(&[leaf, branch], 2, MAX_STEP_RANGES).collect();
    layouts.extend([vec![(branch, MAX_STEP_RANGES)], vec![(ChildKind::Bridge, 1)]]);
    layouts.extend(ChunkClass::ALL.map(|class| vec![(ChildKind::Chunk(class), MAX_STEP_CHUNKS)]));
    let kinds = SizeClass::ALL.map(ChildKind::Batch);
    for index in 0..kinds.len() {
        let mixes = StepLayout::list_mixes(&kinds[index..], 2, EXTENSION_SLOT_COUNT);
        layouts.extend(mixes.map(|batches| [vec![(branch, 1)], batches].concat()));
    }
    layouts
}

fn list_leaf_slots() -> Vec<SlotCounts> {
    // Load varies among neighbouring classes, so those have every mix.
    let [kinds @ .., _] = SizeClass::ALL.map(ChildKind::Batch);
    let list_mixes =
        |index: usize| StepLayout::list_mixes(&kinds[index..], NEIGHBOUR_COUNT, MAX_STEP_BATCHES);
    let mut layouts: Vec<_> = (0..kinds.len()).flat_map(list_mixes).collect();
    // Any other classes share the slots equally, so a leader cannot force shorter runs.
    for classes in
        (1..=MIN_STEP_BATCHES).flat_map(|count| SizeClass::ALL.into_iter().combinations(count))
    {
        let (smallest, largest) = (classes[0].index(), classes[classes.len() - 1].index());
        if largest - smallest >= NEIGHBOUR_COUNT || largest == kinds.len() {
            let slot_count = LARGEST_CLASS_SLOT_COUNT / classes.len();
            layouts.push(
                classes.into_iter().map(|class| (ChildKind::Batch(class), slot_count)).collect(),
            );
        }
    }
    layouts
}

fn create_blank_slot(kind: ChildKind) -> Box<dyn Slot> {
    match kind {
        ChildKind::Range(shape) => Box::new(RangeSlot::create_blank(shape, STEPS.key_set_depth)),
        ChildKind::Batch(class) => Box::new(BatchSlot::create_blank(class)),
        ChildKind::Chunk(class) => {
            Box::new(HistoryStart(ChunkSlot::create_blank(class, Parameters::CIRCUIT_2)))
        }
        ChildKind::Bridge => Box::new(HistoryStart(BridgeSlot::create_blank())),
    }
}
