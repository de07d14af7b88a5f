//! The slot that verifies a range proof.

use silverbrook_stark::Val;
use silverbrook_stark::hash::Digest;

use crate::builder::{Builder, Wire};
use crate::hashing::compute_root;
use crate::verifier::{ProofHints, verify_proof};
use crate::{CheckpointFields, ChildKind, Context, KeyPath, Slot, Span, StepShape};

#[derive(Clone)]
pub struct RangeSlot {
    pub shape: &'static StepShape,
    pub span: Span<Val>,
    pub key: KeyPath,
    pub proof: ProofHints,
}

impl RangeSlot {
    /// Returns a slot with every value zero, for key generation.
    pub fn create_blank(shape: &'static StepShape, key_set_depth: usize) -> Self {
        let key =
            KeyPath { siblings: vec![Digest::default(); key_set_depth], ..Default::default() };
        Self { shape, span: Span::default(), key, proof: ProofHints::default() }
    }
}

impl Slot for RangeSlot {
    fn get_kind(&self) -> ChildKind {
        ChildKind::Range(self.shape)
    }

    fn verify_child(&self, builder: &mut Builder, context: &Context) -> Span<Wire> {
        // Without this check the child could be a proof of any circuit, and so of any statement.
        // The path alone is not enough: inverting the permutation gives other digests that pass it,
        // and a key of another shape passes it too. Neither has openings in this shape, because
        // `verify_proof` extends the path down to sponge outputs.
        let key_root = builder.hint(&self.key.key);
        let index_bits = builder.hint_bits(self.key.index as u32, self.key.siblings.len());
        let key_set_root = compute_root(builder, key_root, &index_bits, &self.key.siblings);
        builder.connect(key_set_root, context.key_set_root, "key set");

        let span = self.span.map(|checkpoint| {
            *CheckpointFields::from_row(&builder.hint_each(checkpoint.as_cells()))
        });
        let public_block = context.hash_statement(builder, span);
        let shape = self.shape.get_proof_shape();
        let public_values = shape.distribute_public_values(&builder.unpack(public_block));
        verify_proof(builder, shape, Some(key_root), &public_values, &self.proof);
        span
    }
}
