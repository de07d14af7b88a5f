//! The steps of circuit 1. All have one shape.

use silverbrook_circuit::SizeClass;
use silverbrook_stark::Parameters;
use silverbrook_step::genesis::{ChunkClass, ChunkSlot, MAX_STEP_CHUNKS};
use silverbrook_step::tables::WireBus;
use silverbrook_step::{ChildKind, RangeSlot, Slot, StepFamily, StepLayout, StepShape};

use crate::batch::BatchSlot;

const SLOT_COUNT: usize = 8;
/// Batches of this many consecutive size classes fit one step in any proportion.
const NEIGHBOUR_COUNT: usize = 3;
/// One step aggregates this many batches, if they are within three neighbouring size classes
/// other than the largest.
pub const MAX_STEP_BATCHES: usize = SLOT_COUNT;
/// One step aggregates this many range proofs.
pub const MAX_STEP_RANGES: usize = SLOT_COUNT;

pub static SHAPE: StepShape =
    StepShape::new("range", &[17, 16, 16, 16], WireBus::Implicit, Parameters::CIRCUIT_1);

pub static STEPS: StepFamily = StepFamily {
    list_layouts,
    create_blank_slot,
    key_set_depth: 8,
    key_file: include_str!("keys.txt"),
    fingerprint: include_str!("fingerprint.txt"),
};

fn list_layouts() -> Vec<StepLayout> {
    let range = ChildKind::Range(&SHAPE);
    let mut layouts = vec![vec![(range, MAX_STEP_RANGES)]];
    layouts.extend(ChunkClass::ALL.map(|class| vec![(ChildKind::Chunk(class), MAX_STEP_CHUNKS)]));
    let [batch_kinds @ .., largest_kind] = SizeClass::ALL.map(ChildKind::Batch);
    // The largest class is for worst-case batches. Its proofs take more rows than a slot has.
    layouts.push(vec![(largest_kind, SLOT_COUNT - 1)]);
    layouts.push(vec![(range, 1), (largest_kind, SLOT_COUNT - 2)]);
    for (index, &kind) in batch_kinds.iter().enumerate() {
        layouts.push(vec![(range, 1), (kind, SLOT_COUNT - 1)]);
        for &distant_kind in batch_kinds.iter().skip(index + NEIGHBOUR_COUNT) {
            layouts.push(vec![(kind, SLOT_COUNT / 2), (distant_kind, SLOT_COUNT / 2)]);
        }
        layouts.extend(StepLayout::list_mixes(&batch_kinds[index..], NEIGHBOUR_COUNT, SLOT_COUNT));
    }
    layouts.into_iter().map(|slot_counts| StepLayout::new(&SHAPE, slot_counts)).collect()
}

fn create_blank_slot(kind: ChildKind) -> Box<dyn Slot> {
    match kind {
        ChildKind::Range(shape) => Box::new(RangeSlot::create_blank(shape, STEPS.key_set_depth)),
        ChildKind::Batch(class) => Box::new(BatchSlot::create_blank(class)),
        ChildKind::Chunk(class) => Box::new(ChunkSlot::create_blank(class, Parameters::CIRCUIT_1)),
        ChildKind::Bridge => unreachable!("circuit 1 has no predecessor"),
    }
}
