//! The slot that verifies a batch proof of circuit 2, and appends the batch to the history.

use std::array;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_circuit2::history::{EMPTY_NODES, HISTORY_DEPTH, HistoryPath};
use silverbrook_circuit2::{PublicValues, get_verifying_key};
use silverbrook_stark::Val;
use silverbrook_stark::hash::{Digest, encode_state_root, join_genesis_root};
use silverbrook_step::builder::{Builder, Wire};
use silverbrook_step::hashing::hash_scalars;
use silverbrook_step::verifier::verify_multilinear_proof;
use silverbrook_step::{
    ChildKind, Context, HistoryFields, Slot, Span, StepInput, VerifiedInput, check_height_increment,
};
use silverbrook_tables::{SizeClass, split_height};
use silverbrook_types::Height;
use silverbrook_types::limits::MAX_MEMBERS;

use crate::history::{append_leaf, encode_history_root, hash_checkpoint};
use crate::{AggregationError, Checkpoint, HistoryCheckpoint, KeySet, RangeProof, RangeStatement};

const MEMBER_COUNT_BITS: usize = MAX_MEMBERS.ilog2() as usize + 1;

/// One input of [`KeySet::aggregate`].
#[derive(Clone, Copy)]
pub enum Child<'a> {
    Range(&'a RangeProof),
    Batch {
        /// The checkpoint of the previous height.
        start: HistoryCheckpoint,
        class: SizeClass,
        public_values: &'a PublicValues<Val>,
        /// The path of this batch to any later root. Only its left siblings are read.
        history_path: &'a HistoryPath,
        proof: &'a [u8],
    },
}

#[derive(Clone)]
pub struct BatchSlot {
    pub class: SizeClass,
    pub public_values: PublicValues<Val>,
    pub start_height: [Val; 2],
    pub start_member_count: Val,
    pub switch_height: [Val; 2],
    /// The siblings of the batch when it is appended, leaf level first.
    pub siblings: [Digest; HISTORY_DEPTH],
    pub proof: Vec<u8>,
}

impl StepInput for Child<'_> {
    fn get_statement(&self) -> RangeStatement {
        match *self {
            Self::Range(proof) => proof.statement,
            Self::Batch { start, public_values, history_path, .. } => {
                let height = Height(start.height.0.saturating_add(1));
                let history_root = truncate_path(history_path, height).compute_root(public_values);
                let end = HistoryCheckpoint {
                    height,
                    root: encode_state_root(public_values.transition.new_root),
                    history_root: encode_history_root(history_root),
                    member_count: public_values.member_count.as_canonical_u32(),
                    switch_height: start.switch_height,
                };
                RangeStatement {
                    genesis_root: join_genesis_root(public_values.transition.genesis_root),
                    start: Checkpoint::History(start),
                    end: Checkpoint::History(end),
                }
            }
        }
    }

    fn verify_input(
        &self,
        key_set: &KeySet,
        index: usize,
    ) -> Result<VerifiedInput<'_>, AggregationError> {
        match *self {
            Self::Range(proof) => proof.verify_input(key_set, index),
            Self::Batch { start, class, public_values, history_path, proof } => {
                let slot = BatchSlot::new(start, class, public_values, history_path, proof)
                    .map_err(|field| AggregationError::StartMismatch { index, field })?;
                (get_verifying_key(class).verify_proof(proof, public_values.as_cells())).map_err(
                    |error| AggregationError::InvalidBatch { index, reason: error.to_string() },
                )?;
                Ok(VerifiedInput {
                    statement: self.get_statement(),
                    slot: Box::new(slot),
                    range: None,
                })
            }
        }
    }
}

impl BatchSlot {
    /// Does not check `proof`. An error names the field of `start` that the batch does not follow.
    pub fn new(
        start: HistoryCheckpoint,
        class: SizeClass,
        public_values: &PublicValues<Val>,
        history_path: &HistoryPath,
        proof: &[u8],
    ) -> Result<Self, &'static str> {
        let start_height = split_height(start.height).ok_or("height")?;
        let path = truncate_path(history_path, start.height.next());
        let transition = &public_values.transition;
        let checks = [
            ("height", split_height(path.height) == Some(transition.height)),
            ("root", encode_state_root(transition.previous_root) == start.root),
            (
                "history_root",
                encode_history_root(path.compute_root(&create_zero_values())) == start.history_root,
            ),
            ("member_count", public_values.member_count.as_canonical_u32() >= start.member_count),
        ];
        checks.into_iter().try_for_each(|(field, is_valid)| is_valid.then_some(()).ok_or(field))?;
        Ok(Self {
            class,
            public_values: *public_values,
            start_height,
            start_member_count: Val::from_u32(start.member_count),
            switch_height: split_height(start.switch_height).ok_or("switch_height")?,
            siblings: path.siblings,
            proof: proof.to_vec(),
        })
    }

    /// Returns a slot with every value zero, for key generation.
    pub fn create_blank(class: SizeClass) -> Self {
        let (start_height, start_member_count, switch_height, proof) = Default::default();
        let (public_values, siblings) = (create_zero_values(), [Digest::default(); HISTORY_DEPTH]);
        Self {
            class,
            public_values,
            start_height,
            start_member_count,
            switch_height,
            siblings,
            proof,
        }
    }
}

impl Slot for BatchSlot {
    fn get_kind(&self) -> ChildKind {
        ChildKind::Batch(self.class)
    }

    fn verify_child(&self, builder: &mut Builder, context: &Context) -> Span<Wire> {
        let values = *PublicValues::from_row(&builder.hint_each(self.public_values.as_cells()));
        let PublicValues { transition, member_count } = values;
        for (limb, expected) in transition.genesis_root.into_iter().zip(context.genesis_root) {
            builder.connect(limb, expected, "genesis root");
        }
        let start_height = builder.hint_scalars(self.start_height);
        let switch_height = builder.hint_scalars(self.switch_height);
        let [start_member_count] = builder.hint_scalars([self.start_member_count]);

        // The count never decreases, so that of the last checkpoint bounds the members of all batches.
        let added_member_count = builder.sub(member_count, start_member_count);
        for count in [member_count.into(), added_member_count] {
            builder.assert_range(count, MEMBER_COUNT_BITS, "member count");
        }
        let height_bits = check_height_increment(builder, start_height, transition.height);
        let leaf = hash_scalars(builder, values.as_cells());
        let [start_history, end_history] = append_leaf(builder, leaf, &height_bits, &self.siblings);
        verify_multilinear_proof(
            builder,
            get_verifying_key(self.class),
            values.as_cells(),
            &self.proof,
        );

        let start = (start_height, transition.previous_root, start_history, start_member_count);
        let end = (transition.height, transition.new_root, end_history, member_count);
        [start, end].map(|(height, state_root, history_root, member_count)| {
            let history_root = builder.unpack(history_root);
            let fields = HistoryFields { state_root, history_root, member_count, switch_height };
            hash_checkpoint(builder, height, &fields)
        })
    }
}

/// Returns the path of `height` in the accumulator that ends at it.
fn truncate_path(path: &HistoryPath, height: Height) -> HistoryPath {
    let get_sibling = |level: usize| {
        if height.0 >> level & 1 == 1 { path.siblings[level] } else { EMPTY_NODES[level] }
    };
    HistoryPath { height, siblings: array::from_fn(get_sibling) }
}

/// Their hash is the empty leaf of the accumulator.
fn create_zero_values() -> PublicValues<Val> {
    *PublicValues::from_row(&[Val::ZERO; PublicValues::WIDTH])
}
