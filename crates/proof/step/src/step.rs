//! The step circuit: verifies a proof in each slot and chains their statements.

use std::array;

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::Val;
use silverbrook_stark::hash::{Digest, GENESIS_ROOT_LIMB_COUNT};
use silverbrook_tables::HEIGHT_LIMB_BITS;

use crate::ChildKind;
use crate::builder::{Builder, Circuit, Element, Wire};
use crate::hashing::hash_scalars;
use crate::statement::{CheckpointFields, StatementFields};

/// A child proof, with the values from which the circuit derives its statement.
pub trait Slot: Send + Sync {
    fn get_kind(&self) -> ChildKind;

    /// Constrains the child to be valid, and returns the checkpoints between which it leads. The
    /// sequence of operations must depend only on the kind.
    fn verify_child(&self, builder: &mut Builder, context: &Context) -> Span<Wire>;
}

#[derive(Clone, Default)]
pub struct StepWitness<'a> {
    pub genesis_root: [Val; GENESIS_ROOT_LIMB_COUNT],
    pub key_set_root: Digest,
    pub slots: Vec<&'a dyn Slot>,
    /// Indices of the slots to chain, from the earliest to the latest.
    pub order: Vec<usize>,
}

/// The start and the end of a range.
pub type Span<T> = [CheckpointFields<T>; 2];

/// The wires that a step shares with all its children.
#[derive(Clone, Copy)]
pub struct Context {
    pub genesis_root: [Wire; GENESIS_ROOT_LIMB_COUNT],
    pub key_set_root: Wire,
}

pub fn build_step(mut builder: Builder, witness: &StepWitness) -> Circuit {
    let context = Context {
        genesis_root: builder.hint_scalars(witness.genesis_root),
        key_set_root: builder.hint(&witness.key_set_root),
    };
    let spans: Vec<_> =
        witness.slots.iter().map(|slot| slot.verify_child(&mut builder, &context)).collect();
    let span = chain_spans(&mut builder, &spans, &witness.order);
    let public_block = context.hash_statement(&mut builder, span);
    builder.finish(public_block)
}

/// Constrains the height `end` to be `start` plus one. Returns its bits, least significant first.
pub fn check_height_increment(
    builder: &mut Builder,
    start: [Wire; 2],
    end: [Wire; 2],
) -> Vec<Wire> {
    // With all four limbs in range, the equation holds for the integers.
    let [_, end_bits] = [start, end].map(|limbs| {
        limbs.map(|limb| {
            builder.assert_range(limb.into(), HEIGHT_LIMB_BITS as usize, "height range")
        })
    });
    let carry = builder.sub(end[1], start[1]);
    builder.assert_bit(carry, "height increment");
    let low_sum = builder.mul_add(carry, Val::from_u32(1 << HEIGHT_LIMB_BITS), end[0]);
    builder.assert_equal(low_sum, Element::from(start[0]) + Val::ONE, "height increment");
    end_bits.concat()
}

impl Context {
    pub(crate) fn hash_statement(&self, builder: &mut Builder, [start, end]: Span<Wire>) -> Wire {
        let key_set_root = builder.unpack(self.key_set_root);
        let fields = StatementFields { genesis_root: self.genesis_root, start, end, key_set_root };
        hash_scalars(builder, fields.as_cells())
    }
}

/// Returns the union of the spans at `order`, each of which must start where the last one ended.
///
/// The circuit has one position per slot. The first selects a span, and the others one or none.
fn chain_spans(builder: &mut Builder, spans: &[Span<Wire>], order: &[usize]) -> Span<Wire> {
    let first_span = spans[order.first().copied().unwrap_or_default()];
    let hint_copy = |&wire: &Wire| builder.hint(&builder.get_block(wire)[..1]);
    let start = create_checkpoint(first_span[0].as_cells().iter().map(hint_copy));
    let mut current: [Element; CheckpointFields::WIDTH] =
        array::from_fn(|index| start.as_cells()[index].into());
    for position in 0..spans.len() {
        let mut next = current;
        let mut selected_count = Element::ZERO;
        for (slot, [span_start, span_end]) in spans.iter().enumerate() {
            let is_selected = builder.hint_bit(order.get(position) == Some(&slot)).into();
            selected_count = builder.add(selected_count, is_selected);
            for index in 0..CheckpointFields::WIDTH {
                let gap = builder.mul_difference(
                    is_selected,
                    span_start.as_cells()[index].into(),
                    current[index],
                );
                builder.assert_zero(gap, "adjacency");
                next[index] =
                    builder.select(is_selected, span_end.as_cells()[index].into(), next[index]);
            }
        }
        builder.assert_bit(selected_count, "slot selection");
        if position == 0 {
            builder.assert_equal(selected_count, Element::ONE, "slot selection");
        }
        current = next;
    }
    [start, create_checkpoint(current.into_iter().map(|element| builder.materialize(element)))]
}

fn create_checkpoint(fields: impl Iterator<Item = Wire>) -> CheckpointFields<Wire> {
    *CheckpointFields::from_row(&fields.collect::<Vec<_>>())
}
