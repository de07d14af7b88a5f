//! The part of a step circuit that turns a chunk proof into a move between checkpoints.

use std::array;
use std::iter::{successors, zip};

use p3_field::{Field, PrimeCharacteristicRing};
use silverbrook_stark::hash::Digest;
use silverbrook_stark::{Parameters, Val};
use silverbrook_state::layout::{ACCOUNT_ROOT_LEVEL, hash_pair};

use super::chunk::{ChunkClass, ChunkSummary};
use super::{DIGIT_BITS, DIGIT_COUNT};
use crate::builder::{Builder, Element, RightInput, Wire};
use crate::hashing::{compress_all, hash_scalars, order_children};
use crate::statement::{CheckpointFields, ProgressFields};
use crate::verifier::{ProofHints, ProofShape, verify_proof};
use crate::{ChildKind, Context, Slot, Span};

/// A digit sum is below 2^29, so a carry is below 2^19, and no equation reaches the field order.
const CARRY_BITS: usize = 19;

#[derive(Clone)]
pub struct ChunkSlot {
    pub class: ChunkClass,
    pub parameters: Parameters,
    pub witness: ChunkWitness,
    pub proof: ProofHints,
}

#[derive(Clone, Default)]
pub struct ChunkWitness {
    pub start: ProgressFields<Val>,
    pub summary: ChunkSummary<Val>,
    /// The supply that remains after this chunk.
    pub remaining_supply: [Val; DIGIT_COUNT],
    /// The siblings on the path from the chunk's root to the account root.
    pub siblings: Vec<Digest>,
    pub is_last: bool,
}

/// Returns the digest of an empty subtree of each level, from 0.
pub fn generate_empty_nodes() -> impl Iterator<Item = Digest> {
    successors(Some(Digest::default()), |&node| Some(hash_pair([node; 2])))
}

impl ChunkSlot {
    /// Returns a slot with every value zero, for key generation.
    pub fn create_blank(class: ChunkClass, parameters: Parameters) -> Self {
        Self { class, parameters, witness: ChunkWitness::default(), proof: ProofHints::default() }
    }
}

impl Slot for ChunkSlot {
    fn get_kind(&self) -> ChildKind {
        ChildKind::Chunk(self.class)
    }

    fn verify_child(&self, builder: &mut Builder, _: &Context) -> Span<Wire> {
        verify_chunk(builder, self)
    }
}

/// The last chunk ends at a [`crate::Checkpoint::State`], whose kind is 0. That of genesis is 1.
fn verify_chunk(builder: &mut Builder, slot: &ChunkSlot) -> Span<Wire> {
    let &ChunkSlot { class, parameters, ref witness, ref proof } = slot;
    let shape = &ProofShape::new(&class.create_verifying_key(parameters));
    let summary = *ChunkSummary::from_row(&builder.hint_each(witness.summary.as_cells()));
    verify_proof(builder, shape, None, &shape.distribute_public_values(summary.as_cells()), proof);

    let start = *ProgressFields::from_row(&builder.hint_each(witness.start.as_cells()));
    let is_last = Element::from(builder.hint_bit(witness.is_last));
    check_position(builder, class, &start, summary.root, &witness.siblings, is_last);

    let next_account = builder.add(start.next_account, summary.totals.account_count);
    let end = ProgressFields {
        next_account: builder.materialize(next_account),
        remaining_supply: builder.hint_scalars(witness.remaining_supply),
        ..start
    };
    check_subtraction(builder, start.remaining_supply, summary.totals.digits, end.remaining_supply);

    // The last chunk ends at the account count with no supply left. Any other chunk is full.
    let full_end = Element::from(start.next_account) + Val::from_usize(class.get_slot_count());
    let expected_end = builder.select(is_last, start.account_count.into(), full_end);
    builder.assert_equal(next_account, expected_end, "account count");
    for digit in end.remaining_supply {
        let remainder = builder.mul(is_last, digit);
        builder.assert_zero(remainder, "supply");
    }

    let [start_digest, end_digest] = [start, end].map(|progress| {
        let digest = hash_scalars(builder, progress.as_cells());
        builder.unpack(digest)
    });
    let end_digest = array::from_fn(|index| {
        builder.select(is_last, start.state_root[index].into(), end_digest[index].into())
    });
    [(Element::ONE, start_digest.map(Element::from)), (-is_last + Val::ONE, end_digest)].map(
        |(is_genesis, digest)| CheckpointFields {
            kind: builder.materialize(is_genesis),
            height: [Wire::ZERO; 2],
            digest: digest.map(|element| builder.materialize(element)),
        },
    )
}

/// Constrains `chunk_root` to be the subtree of the account tree that starts at `next_account`.
fn check_position(
    builder: &mut Builder,
    class: ChunkClass,
    progress: &ProgressFields<Wire>,
    chunk_root: Digest<Wire>,
    siblings: &[Digest],
    is_last: Element,
) {
    let index =
        Element::from(progress.next_account) * Val::from_usize(class.get_slot_count()).inverse();
    let index_bits =
        builder.hint_bits(builder.get_integer(index), ACCOUNT_ROOT_LEVEL - class.get_level());
    let composed = builder.compose_bits(&index_bits);
    builder.assert_equal(composed, index, "chunk index");

    let mut node = chunk_root.map(Element::from);
    let empty_nodes = generate_empty_nodes().skip(class.get_level());
    for (level, (bit, empty_node)) in zip(index_bits, empty_nodes).enumerate() {
        let is_right = Element::from(bit);
        let sibling = builder
            .hint_scalars(siblings.get(level).copied().unwrap_or_default())
            .map(Element::from);
        // Prevents balances to the right of the last chunk, which no sum would include.
        let must_be_empty = builder.mul(is_last, -is_right + Val::ONE);
        for (element, expected) in zip(sibling, empty_node) {
            let difference = builder.mul_difference(must_be_empty, element, expected.into());
            builder.assert_zero(difference, "empty remainder");
        }
        let [left, right] = order_children(builder, node, sibling, is_right);
        let input = (builder.pack(&left), RightInput::Wire(builder.pack(&right)));
        let output = compress_all(builder, [input])[0];
        let output = builder.unpack(output);
        node = array::from_fn(|index| builder.add(output[index], left[index]));
    }
    zip(node, progress.account_root)
        .for_each(|(element, expected)| builder.assert_equal(element, expected, "account root"));
}

/// Constrains `minuend - subtrahend = difference` as integers. The digits of `subtrahend` are sums.
fn check_subtraction(
    builder: &mut Builder,
    minuend: [Wire; DIGIT_COUNT],
    subtrahend: [Wire; DIGIT_COUNT],
    difference: [Wire; DIGIT_COUNT],
) {
    let mut carry = Element::ZERO;
    for index in 0..DIGIT_COUNT {
        builder.assert_range(minuend[index].into(), DIGIT_BITS, "supply");
        builder.assert_range(difference[index].into(), DIGIT_BITS, "supply");
        let terms = [
            carry,
            subtrahend[index].into(),
            difference[index].into(),
            -Element::from(minuend[index]),
        ];
        carry = builder.sum(terms) * Val::from_u32(1 << DIGIT_BITS).inverse();
        builder.assert_range(carry, CARRY_BITS, "supply");
    }
    builder.assert_zero(carry, "supply");
}
