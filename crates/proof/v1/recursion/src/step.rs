//! The step circuit: verifies a proof in each slot and chains their statements.

use std::array;
use std::sync::{LazyLock, OnceLock};

use p3_field::PrimeCharacteristicRing;
use silverbrook_circuit::{HEIGHT_LIMB_BITS, PublicValues, SizeClass};
use silverbrook_stark::Val;
use silverbrook_stark::hash::{Digest, GENESIS_ROOT_LIMB_COUNT};

use crate::builder::{Builder, Circuit, Element, Wire};
use crate::genesis::{ChunkClass, ChunkWitness, verify_chunk};
use crate::hashing::{compute_root, hash_scalars};
use crate::keys::{KEY_SET_DEPTH, KeyPath, create_verifying_key};
use crate::recipe::ChildKind;
use crate::statement::{CheckpointFields, StatementFields};
use crate::tables::distribute_public_block;
use crate::verifier::{ProofHints, ProofShape, verify_proof};

#[derive(Clone, Default)]
pub struct StepWitness<'a> {
    pub genesis_root: [Val; GENESIS_ROOT_LIMB_COUNT],
    pub key_set_root: Digest,
    pub slots: Vec<&'a ChildWitness>,
    /// Indices of the slots to chain, from the earliest to the latest.
    pub order: Vec<usize>,
}

#[derive(Clone)]
pub struct ChildWitness {
    pub claim: Claim,
    pub proof: ProofHints,
}

/// The values from which the circuit derives a child's public values.
#[derive(Clone)]
pub enum Claim {
    Range { span: Span<Val>, key: KeyPath },
    Batch { class: SizeClass, span: Span<Val>, operations_digest: [Digest; 2] },
    Chunk(ChunkClass, ChunkWitness),
}

/// The start and the end of a range.
pub type Span<T> = [CheckpointFields<T>; 2];

/// The wires that a step shares with all its children.
struct Context {
    genesis_root: [Wire; GENESIS_ROOT_LIMB_COUNT],
    key_set_root: Wire,
}

impl ChildWitness {
    /// Returns a witness with every value zero, for key generation.
    pub fn create_blank(kind: ChildKind) -> Self {
        let span = Span::default();
        let claim = match kind {
            ChildKind::Range => Claim::Range { span, key: KeyPath::default() },
            ChildKind::Batch(class) => {
                Claim::Batch { class, span, operations_digest: Default::default() }
            }
            ChildKind::Chunk(class) => Claim::Chunk(class, ChunkWitness::default()),
        };
        Self { claim, proof: ProofHints::default() }
    }

    pub fn get_kind(&self) -> ChildKind {
        match self.claim {
            Claim::Range { .. } => ChildKind::Range,
            Claim::Batch { class, .. } => ChildKind::Batch(class),
            Claim::Chunk(class, _) => ChildKind::Chunk(class),
        }
    }
}

pub fn build_step(mut builder: Builder, witness: &StepWitness) -> Circuit {
    let context = Context {
        genesis_root: builder.hint_scalars(witness.genesis_root),
        key_set_root: builder.hint(&witness.key_set_root),
    };
    let verify_slot = |ChildWitness { claim, proof }: &ChildWitness| match claim {
        Claim::Range { span, key } => verify_range(&mut builder, &context, span, key, proof),
        Claim::Batch { class, span, operations_digest } => {
            verify_batch(&mut builder, &context, *class, span, operations_digest, proof)
        }
        Claim::Chunk(class, chunk) => verify_chunk(&mut builder, *class, chunk, proof),
    };
    let spans: Vec<_> = witness.slots.iter().copied().map(verify_slot).collect();
    let span = chain_spans(&mut builder, &spans, &witness.order);
    let public_block = context.hash_statement(&mut builder, span);
    builder.finish(public_block)
}

impl Context {
    fn hash_statement(&self, builder: &mut Builder, [start, end]: Span<Wire>) -> Wire {
        let key_set_root = builder.unpack(self.key_set_root);
        let fields = StatementFields { genesis_root: self.genesis_root, start, end, key_set_root };
        hash_scalars(builder, fields.as_cells())
    }
}

fn verify_range(
    builder: &mut Builder,
    context: &Context,
    span: &Span<Val>,
    key: &KeyPath,
    proof: &ProofHints,
) -> Span<Wire> {
    static SHAPE: LazyLock<ProofShape> =
        LazyLock::new(|| ProofShape::new(&create_verifying_key(Digest::default())));

    // Without this check the child could be a proof of any circuit, and so of any statement.
    // The path alone is not enough: inverting the permutation gives other digests that pass it. Such
    // a digest has no openings, because `verify_proof` extends the path down to sponge outputs.
    let key_root = builder.hint(&key.key);
    let index_bits = builder.hint_bits(key.index as u32, KEY_SET_DEPTH);
    let key_set_root = compute_root(builder, key_root, &index_bits, &key.siblings);
    builder.connect(key_set_root, context.key_set_root, "key set");

    let span = span
        .map(|checkpoint| *CheckpointFields::from_row(&builder.hint_each(checkpoint.as_cells())));
    let public_block = context.hash_statement(builder, span);
    let public_values = distribute_public_block(builder.unpack(public_block));
    verify_proof(builder, &SHAPE, Some(key_root), &public_values, proof);
    span
}

fn verify_batch(
    builder: &mut Builder,
    context: &Context,
    class: SizeClass,
    span: &Span<Val>,
    operations_digest: &[Digest; 2],
    proof: &ProofHints,
) -> Span<Wire> {
    static SHAPES: [OnceLock<ProofShape>; SizeClass::ALL.len()] = [const { OnceLock::new() }; _];
    let key = class.verifying_key();
    let shape = SHAPES[class.index()].get_or_init(|| ProofShape::new(key));

    let [start, end] = span.map(|checkpoint| CheckpointFields {
        is_genesis: Wire::ZERO,
        height: builder.hint_scalars(checkpoint.height),
        digest: builder.hint_scalars(checkpoint.digest),
    });
    // With all four limbs in range, the end height is the start height plus one as an integer.
    for limb in start.height.into_iter().chain(end.height) {
        builder.assert_range(limb.into(), HEIGHT_LIMB_BITS as usize, "height range");
    }
    let carry = builder.sub(end.height[1], start.height[1]);
    builder.assert_bit(carry, "height increment");
    let low_sum = builder.mul_add(carry, Val::from_u32(1 << HEIGHT_LIMB_BITS), end.height[0]);
    builder.assert_equal(low_sum, Element::from(start.height[0]) + Val::ONE, "height increment");

    // A batch conserves the supply whatever its operations are, so their digest is a free hint.
    let values = PublicValues {
        genesis_root: context.genesis_root,
        height: end.height,
        previous_root: start.digest,
        new_root: end.digest,
        operations_digest: operations_digest.map(|digest| builder.hint_scalars(digest)),
    };
    let preprocessed_root = key.preprocessed_root().map(|root| builder.pack_constants(&root));
    verify_proof(
        builder,
        shape,
        preprocessed_root,
        &shape.distribute_public_values(values.as_cells()),
        proof,
    );
    [start, end]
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
