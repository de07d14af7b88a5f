//! The verifying key. Plonky3's verifier decides whether a proof holds.

use std::panic::{AssertUnwindSafe, catch_unwind};

use p3_air::{Air, BaseAir};
use p3_batch_stark::common::{GlobalPreprocessed, PreprocessedInstanceMeta};
use p3_batch_stark::folder::VerifierConstraintFolderWithLookups;
use p3_batch_stark::{CommonData, verify_batch};
use p3_lookup::InteractionSymbolicBuilder;

use crate::codec;
use crate::config::{Challenge, Commitment, Config, Parameters, Proof, Val};
use crate::error::{KeyError, VerifyError};
use crate::hash::Digest;
use crate::prover::ProvingKey;
use crate::security::{MIN_SECURITY_BITS, compute_security_bits};
use crate::shape::{Shape, TableShape};
use crate::table::Table;

/// A circuit's tables at fixed heights, with the commitment to their preprocessed columns.
pub struct VerifyingKey<A> {
    tables: Vec<A>,
    log_heights: Vec<usize>,
    pub(crate) shape: Shape,
    common: CommonData<Config>,
    config: Config,
}

impl<A: Table> VerifyingKey<A> {
    /// Builds and commits to the preprocessed columns.
    pub fn new(
        tables: Vec<A>,
        log_heights: &[usize],
        parameters: Parameters,
    ) -> Result<Self, KeyError> {
        if tables.iter().all(|table| table.preprocessed_width() == 0) {
            return Self::with_preprocessed_root(tables, log_heights, parameters, None);
        }
        Ok(ProvingKey::new(tables, log_heights, parameters)?.verifying_key)
    }

    /// Takes the commitment to the preprocessed columns from the caller instead of computing it.
    /// `root` defines the circuit: it must not come from the prover.
    pub fn with_preprocessed_root(
        tables: Vec<A>,
        log_heights: &[usize],
        parameters: Parameters,
        root: Option<Digest>,
    ) -> Result<Self, KeyError> {
        let shape = Shape::new(&tables, log_heights, parameters)?;
        Self::from_shape(tables, shape, root)
    }

    /// Decodes and verifies a proof. `public_values` has one list per table.
    pub fn verify_bytes(
        &self,
        bytes: &[u8],
        public_values: &[Vec<Val>],
    ) -> Result<(), VerifyError> {
        self.verify(&self.decode_proof(bytes)?, public_values)
    }

    pub fn verify(&self, proof: &Proof, public_values: &[Vec<Val>]) -> Result<(), VerifyError> {
        // The library takes the heights from the proof.
        if proof.degree_bits != self.log_heights {
            return Err(VerifyError::Malformed(format!(
                "log_heights are {:?}, expected {:?}",
                proof.degree_bits, self.log_heights
            )));
        }
        let tables = self.tables.iter().zip(&self.shape.tables);
        let tables: Vec<_> = tables.map(|(table, shape)| AnalyzedTable { table, shape }).collect();
        // The library documents that a malformed proof can make it panic.
        catch_unwind(AssertUnwindSafe(|| {
            verify_batch(&self.config, &tables, proof, public_values, &self.common)
        }))
        .map_err(|_| VerifyError::Malformed("the verifier panicked".into()))?
        .map_err(|error| VerifyError::Rejected(format!("{error:?}")))
    }

    pub fn encode_proof(&self, proof: &Proof) -> Vec<u8> {
        codec::encode_proof(&self.shape, proof)
    }

    /// Checks the size and the encoding of a proof, and does no cryptographic work.
    pub fn decode_proof(&self, bytes: &[u8]) -> Result<Proof, VerifyError> {
        codec::decode_proof(&self.shape, bytes)
    }

    /// Returns an upper bound on the size of an encoded proof, in bytes.
    pub fn max_proof_size(&self) -> usize {
        codec::compute_size_range(&self.shape).1
    }

    /// Returns the proven security level. No key exists below [`MIN_SECURITY_BITS`].
    pub fn compute_security_bits(&self) -> f64 {
        compute_security_bits(&self.shape)
    }

    pub fn parameters(&self) -> Parameters {
        self.shape.parameters
    }

    pub fn tables(&self) -> &[A] {
        &self.tables
    }

    pub fn log_heights(&self) -> &[usize] {
        &self.log_heights
    }

    /// The lookups and the preprocessed commitment, in the library's form.
    pub fn common(&self) -> &CommonData<Config> {
        &self.common
    }

    pub fn preprocessed_root(&self) -> Option<Digest> {
        self.common.preprocessed.as_ref().map(|global| global.commitment.roots()[0])
    }

    pub(crate) fn from_shape(
        tables: Vec<A>,
        shape: Shape,
        root: Option<Digest>,
    ) -> Result<Self, KeyError> {
        if root.is_some() != shape.has_preprocessed_columns() {
            return Err(KeyError(
                "expected a preprocessed root exactly if a table has preprocessed columns".into(),
            ));
        }
        let security_bits = compute_security_bits(&shape);
        if security_bits < MIN_SECURITY_BITS {
            return Err(KeyError(format!(
                "proven security is {security_bits:.2} bits, expected at least \
                 {MIN_SECURITY_BITS}: reduce the height or the width of the largest tables"
            )));
        }
        let lookups = shape.tables.iter().map(|table| table.lookups.clone()).collect();
        Ok(Self {
            tables,
            log_heights: shape.tables.iter().map(|table| table.log_height).collect(),
            common: CommonData::new(root.map(|root| describe_preprocessed(&shape, root)), lookups),
            config: shape.parameters.create_config(),
            shape,
        })
    }
}

fn describe_preprocessed(shape: &Shape, root: Digest) -> GlobalPreprocessed<Config> {
    let mut matrix_to_instance = Vec::new();
    let mut instances = Vec::new();
    for (index, table) in shape.tables.iter().enumerate() {
        let (width, degree_bits) = (table.preprocessed_width, table.log_height);
        let matrix_index = matrix_to_instance.len();
        instances.push((width > 0).then_some(PreprocessedInstanceMeta {
            matrix_index,
            width,
            degree_bits,
        }));
        matrix_to_instance.extend((width > 0).then_some(index));
    }
    GlobalPreprocessed { commitment: Commitment::new(vec![root]), instances, matrix_to_instance }
}

/// A table whose constraint degree is already known. The library's verifier evaluates each table
/// symbolically on every call, only to find that degree.
struct AnalyzedTable<'a, A> {
    table: &'a A,
    shape: &'a TableShape,
}

impl<A: Table> BaseAir<Val> for AnalyzedTable<'_, A> {
    fn width(&self) -> usize {
        self.shape.width
    }

    fn preprocessed_width(&self) -> usize {
        self.shape.preprocessed_width
    }

    fn num_public_values(&self) -> usize {
        self.shape.public_value_count
    }

    fn main_next_row_columns(&self) -> Vec<usize> {
        self.table.main_next_row_columns()
    }

    fn preprocessed_next_row_columns(&self) -> Vec<usize> {
        self.table.preprocessed_next_row_columns()
    }

    fn max_constraint_degree(&self) -> Option<usize> {
        Some((1 << self.shape.log_chunk_count) + 1)
    }
}

impl<A: Table> Air<InteractionSymbolicBuilder<Val, Challenge>> for AnalyzedTable<'_, A> {
    fn eval(&self, _: &mut InteractionSymbolicBuilder<Val, Challenge>) {}
}

impl<'a, A: Table> Air<VerifierConstraintFolderWithLookups<'a, Config>> for AnalyzedTable<'_, A> {
    fn eval(&self, builder: &mut VerifierConstraintFolderWithLookups<'a, Config>) {
        self.table.eval(builder);
    }
}
