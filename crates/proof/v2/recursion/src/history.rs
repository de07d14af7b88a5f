//! Starts and extends the history accumulator, on the wires of a step.

use std::array;

use p3_field::PrimeCharacteristicRing;
use silverbrook_circuit2::history::{EMPTY_NODES, HISTORY_DEPTH};
use silverbrook_stark::Val;
use silverbrook_stark::hash::{Digest, encode_state_root};
use silverbrook_step::builder::{Builder, Element, RightInput, Wire};
use silverbrook_step::hashing::{compress_all, hash_scalars, order_children};
use silverbrook_step::{CheckpointFields, ChildKind, Context, HistoryFields, Slot, Span};
use silverbrook_types::{Height, StateRoot};

use crate::{Checkpoint, HistoryCheckpoint, RangeStatement};

/// Wraps a slot that ends inside the genesis proof or at a [`Checkpoint::State`], and replaces such a
/// state by the result of [`create_initial_checkpoint`].
#[derive(Clone)]
pub struct HistoryStart<S>(pub S);

/// Returns the checkpoint before the first batch of circuit 2, which has the empty accumulator.
pub fn create_initial_checkpoint(height: Height, root: StateRoot) -> HistoryCheckpoint {
    let history_root = encode_history_root(EMPTY_NODES[HISTORY_DEPTH]);
    HistoryCheckpoint { height, root, history_root, member_count: 0, switch_height: height }
}

/// Does to `statement` what [`HistoryStart`] does to its slot.
pub fn start_history(statement: RangeStatement) -> RangeStatement {
    let Checkpoint::State { height, root } = statement.end else { return statement };
    RangeStatement {
        end: Checkpoint::History(create_initial_checkpoint(height, root)),
        ..statement
    }
}

pub fn encode_history_root(node: Digest) -> silverbrook_types::Digest {
    silverbrook_types::Digest(encode_state_root(node).0)
}

impl<S: Slot> Slot for HistoryStart<S> {
    fn get_kind(&self) -> ChildKind {
        self.0.get_kind()
    }

    fn verify_child(&self, builder: &mut Builder, context: &Context) -> Span<Wire> {
        let [start, end] = self.0.verify_child(builder, context);
        // Nothing here is a hint, so a prover can neither preload the accumulator nor misstate the
        // height below which it is empty.
        let fields = HistoryFields {
            state_root: end.digest,
            history_root: EMPTY_NODES[HISTORY_DEPTH].map(|value| builder.materialize(value)),
            member_count: Wire::ZERO,
            switch_height: end.height,
        };
        let initial = hash_checkpoint(builder, end.height, &fields);
        // The kind of the genesis proof is 1, and that of a state is 0.
        let is_state = -Element::from(end.kind) + Val::ONE;
        let cells: [_; CheckpointFields::WIDTH] = array::from_fn(|index| {
            let cell = builder.select(
                is_state,
                initial.as_cells()[index].into(),
                end.as_cells()[index].into(),
            );
            builder.materialize(cell)
        });
        [start, *CheckpointFields::from_row(&cells)]
    }
}

pub fn hash_checkpoint(
    builder: &mut Builder,
    height: [Wire; 2],
    fields: &HistoryFields<Wire>,
) -> CheckpointFields<Wire> {
    let digest = hash_scalars(builder, fields.as_cells());
    let kind = builder.materialize(Checkpoint::HISTORY_KIND);
    CheckpointFields { kind, height, digest: builder.unpack(digest) }
}

/// Returns the accumulator's roots without and with `leaf`, whose index has `index_bits`.
///
/// Both paths must have the same siblings. So these are wires, and not the free hints of
/// `RightInput::Sibling`, with which a prover could rewrite earlier heights.
pub fn append_leaf(
    builder: &mut Builder,
    leaf: Wire,
    index_bits: &[Wire],
    siblings: &[Digest; HISTORY_DEPTH],
) -> [Wire; 2] {
    let leaves = [builder.pack_constants(&EMPTY_NODES[0]), leaf];
    itertools::zip_eq(index_bits, siblings).fold(leaves, |nodes, (&is_right, &sibling)| {
        let sibling = builder.hint_scalars(sibling).map(Element::from);
        nodes.map(|node| {
            let node = builder.unpack(node).map(Element::from);
            let children = order_children(builder, node, sibling, is_right.into());
            let [left, right] = children.map(|child| builder.pack(&child));
            compress_all(builder, [(left, RightInput::Wire(right))])[0]
        })
    })
}
