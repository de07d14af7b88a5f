//! The slot that verifies a batch proof of circuit 1.

use std::sync::OnceLock;

use silverbrook_circuit::{
    BatchError, OperationsDigest, PublicValues, SizeClass, StatementError, get_verifying_key,
    split_proof, verify_transition,
};
use silverbrook_stark::Val;
use silverbrook_stark::hash::Digest;
use silverbrook_step::builder::{Builder, Wire};
use silverbrook_step::verifier::{ProofHints, ProofShape, verify_proof};
use silverbrook_step::{
    CheckpointFields, ChildKind, Context, Slot, Span, StepInput, VerifiedInput,
    check_height_increment,
};
use silverbrook_types::{Height, Transition};

use crate::{AggregationError, Checkpoint, KeySet, RangeProof, RangeStatement};

/// One input of [`KeySet::aggregate`].
#[derive(Clone, Copy)]
pub enum Child<'a> {
    Range(&'a RangeProof),
    Batch { transition: &'a Transition, operations_digest: &'a OperationsDigest, proof: &'a [u8] },
}

pub struct BatchSlot {
    class: SizeClass,
    pub span: Span<Val>,
    operations_digest: [Digest; 2],
    proof: ProofHints,
}

impl StepInput for Child<'_> {
    fn get_statement(&self) -> RangeStatement {
        match *self {
            Self::Range(proof) => proof.statement,
            Self::Batch { transition, .. } => RangeStatement {
                genesis_root: transition.genesis_root,
                start: Checkpoint::State {
                    height: transition.height.previous(),
                    root: transition.previous_root,
                },
                end: Checkpoint::State { height: transition.height, root: transition.new_root },
            },
        }
    }

    fn verify_input(
        &self,
        key_set: &KeySet,
        index: usize,
    ) -> Result<VerifiedInput<'_>, AggregationError> {
        match *self {
            Self::Range(proof) => proof.verify_input(key_set, index),
            Self::Batch { transition, .. } if transition.height == Height(0) => {
                Err(AggregationError::BatchAtGenesis { index })
            }
            Self::Batch { transition, operations_digest, proof } => {
                let statement = self.get_statement();
                let slot = verify_transition(transition, operations_digest, proof)
                    .and_then(|()| BatchSlot::new(&statement, operations_digest, proof))
                    .map_err(|error| AggregationError::InvalidBatch {
                        index,
                        reason: error.to_string(),
                    })?;
                Ok(VerifiedInput { statement, slot: Box::new(slot), range: None })
            }
        }
    }
}

impl BatchSlot {
    /// Checks only the encoding of `proof`. The heights and roots of `statement` must be valid.
    pub fn new(
        statement: &RangeStatement,
        operations_digest: &OperationsDigest,
        proof: &[u8],
    ) -> Result<Self, BatchError> {
        let (class, bytes) = split_proof(proof)?;
        Ok(Self {
            class,
            span: statement.encode_span().expect("the caller checked the transition"),
            operations_digest: operations_digest.decode_roots().map_err(StatementError::from)?,
            proof: ProofHints::new(get_verifying_key(class).decode_proof(bytes)?),
        })
    }

    /// Returns a slot with every value zero, for key generation.
    pub fn create_blank(class: SizeClass) -> Self {
        let (span, operations_digest, proof) = Default::default();
        Self { class, span, operations_digest, proof }
    }
}

impl Slot for BatchSlot {
    fn get_kind(&self) -> ChildKind {
        ChildKind::Batch(self.class)
    }

    fn verify_child(&self, builder: &mut Builder, context: &Context) -> Span<Wire> {
        static SHAPES: [OnceLock<ProofShape>; SizeClass::ALL.len()] =
            [const { OnceLock::new() }; _];
        let shape = SHAPES[self.class.index()]
            .get_or_init(|| ProofShape::new(get_verifying_key(self.class)));

        let [start, end] = self.span.map(|checkpoint| CheckpointFields {
            kind: builder.materialize(Checkpoint::STATE_KIND),
            height: builder.hint_scalars(checkpoint.height),
            digest: builder.hint_scalars(checkpoint.digest),
        });
        check_height_increment(builder, start.height, end.height);
        // A batch conserves the supply whatever its operations are, so their digest is a free hint.
        let values = PublicValues {
            genesis_root: context.genesis_root,
            height: end.height,
            previous_root: start.digest,
            new_root: end.digest,
            operations_digest: self.operations_digest.map(|digest| builder.hint_scalars(digest)),
        };
        let public_values = shape.distribute_public_values(values.as_cells());
        verify_proof(builder, shape, None, &public_values, &self.proof);
        [start, end]
    }
}
