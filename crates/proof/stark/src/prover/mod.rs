//! The proving key. It yields the same proofs as Plonky3's prover, from column-major data.
//!
//! Soundness does not depend on this module: the transcript and the verifier are the library's.
//! `journal/prover-speed.md` has the measurements.

mod arithmetic;
mod column;
pub mod commitment;
mod domain;
mod fri;
mod lookup;
mod opening;
mod packed_trace;
mod preprocessed;
mod quotient;
mod tree;
mod window;

use std::collections::BTreeMap;

use p3_batch_stark::{BatchCommitments, BatchProverTranscript, BatchShape};
use p3_field::PrimeCharacteristicRing;
use p3_fri::{PcsProverTranscript, PcsShape};
use p3_lookup::{LogUpGadget, LookupTerminal};
use rayon::prelude::*;

use self::column::Column;
use self::domain::Domain;
use self::lookup::LookupArgument;
use self::opening::OpeningPoints;
pub use self::packed_trace::PackedTrace;
use self::preprocessed::Preprocessed;
pub(crate) use self::quotient::ConstraintCollector;
use self::quotient::QuotientInput;
use self::tree::CommittedMatrices;
pub use self::tree::TreeTop;
use crate::config::{
    Challenge, Challenger, Commitment, Config, Parameters, Proof, Val, create_challenger,
};
use crate::error::{KeyError, ProveError};
use crate::shape::{Evaluations, MatrixShape, Shape};
use crate::table::{Table, Trace};
use crate::verifier::VerifyingKey;

/// A verifying key with the preprocessed columns and domain constants that proving needs.
pub struct ProvingKey<A> {
    pub(crate) verifying_key: VerifyingKey<A>,
    /// The domain of each distinct log height.
    domains: BTreeMap<usize, Domain>,
    preprocessed: Preprocessed,
}

impl<A: Table> ProvingKey<A> {
    /// Builds the key for `tables`, where table `i` has `2^log_heights[i]` rows.
    pub fn new(
        tables: Vec<A>,
        log_heights: &[usize],
        parameters: Parameters,
    ) -> Result<Self, KeyError> {
        Self::with_tree_top(tables, log_heights, parameters, None)
    }

    /// [`Self::new`], which hashes nothing if it gets the result of [`Self::copy_tree_top`] of an equal key.
    pub fn with_tree_top(
        tables: Vec<A>,
        log_heights: &[usize],
        parameters: Parameters,
        tree_top: Option<TreeTop>,
    ) -> Result<Self, KeyError> {
        let shape = Shape::new(&tables, log_heights, parameters)?;
        let mut domains = BTreeMap::new();
        for &log_height in log_heights {
            domains.entry(log_height).or_insert_with(|| Domain::new(log_height));
        }
        let preprocessed = Preprocessed::new(&tables, &shape, &domains, tree_top)?;
        let root = preprocessed.committed.as_ref().map(|committed| committed.tree.get_root());
        let verifying_key = VerifyingKey::from_shape(tables, shape, root)?;
        Ok(Self { verifying_key, domains, preprocessed })
    }

    pub fn verifying_key(&self) -> &VerifyingKey<A> {
        &self.verifying_key
    }

    /// Returns `None` if no table has preprocessed columns.
    pub fn copy_tree_top(&self) -> Option<TreeTop> {
        self.preprocessed.committed.as_ref().map(|committed| committed.tree.copy_top())
    }

    /// Proves `traces` on the current Rayon pool. Both arguments have one entry per table.
    ///
    /// Only dimensions are checked: a witness that violates a constraint yields a proof that the
    /// verifier rejects.
    pub fn prove(&self, traces: &[Trace], public_values: &[Vec<Val>]) -> Result<Proof, ProveError> {
        let dimensions = traces.iter().map(|trace| (trace.width, trace.values.len())).collect();
        check_witness_dimensions(&self.verifying_key.shape, dimensions, public_values)?;
        self.prove_packed(traces.par_iter().map(PackedTrace::from_rows).collect(), public_values)
    }

    /// [`Self::prove`] without the transposition of the traces.
    pub fn prove_packed(
        &self,
        traces: Vec<PackedTrace>,
        public_values: &[Vec<Val>],
    ) -> Result<Proof, ProveError> {
        let dimensions = traces.iter().map(|trace| (trace.width(), trace.count_cells())).collect();
        check_witness_dimensions(&self.verifying_key.shape, dimensions, public_values)?;
        // Entering the pool once makes each of the many short parallel steps cheaper to start.
        Ok(rayon::scope(|_| self.run_protocol(traces, public_values)))
    }

    fn run_protocol(&self, traces: Vec<PackedTrace>, public_values: &[Vec<Val>]) -> Proof {
        let (key, shape) = (&self.verifying_key, &self.verifying_key.shape);
        let preprocessed = self.preprocessed.committed.as_ref();
        let mut challenger = create_challenger();
        let mut transcript = BatchProverTranscript::<_, Val, Challenge, Commitment>::new(
            &mut challenger,
            describe_transcript(shape),
        );
        transcript.instance_bindings(key.log_heights());

        let (lookup_inputs, main) = self.commit_main(traces);
        transcript.main_phase(main.tree.get_commitment(), public_values);
        transcript.preprocessed_phase(preprocessed.map(|matrices| matrices.tree.get_commitment()));

        let (challenges, lookup_pow_witness) =
            transcript.lookup_phase(&key.common().lookups, &LogUpGadget::new());
        let lookups: Vec<_> = (shape.tables.iter().zip(public_values).zip(&challenges))
            .map(|((table, values), challenges)| {
                LookupArgument::new(&table.lookup_program, values, challenges)
            })
            .collect();
        let (totals, permutation) = self.commit_permutation(&lookups, lookup_inputs);
        let permutation_commitment = permutation.as_ref().map(|p| p.tree.get_commitment());
        let present_totals: Vec<_> = totals.iter().flatten().copied().collect();
        let alpha = transcript.permutation_phase(permutation_commitment.clone(), &present_totals);

        let mut preprocessed_matrices = preprocessed.iter().flat_map(|p| &p.matrices);
        let mut permutation_matrices = permutation.iter().flat_map(|p| &p.matrices);
        let inputs: Vec<_> = (shape.tables.iter().enumerate())
            .map(|(index, table)| QuotientInput {
                table: &key.tables()[index],
                shape: table,
                domain: &self.domains[&table.log_height],
                public_values: &public_values[index],
                main: &main.matrices[index],
                preprocessed: (table.preprocessed_width > 0)
                    .then(|| preprocessed_matrices.next())
                    .flatten(),
                lookups: &lookups[index],
                permutation: totals[index]
                    .and_then(|total| Some((permutation_matrices.next()?, total))),
            })
            .collect();
        let chunks = inputs.par_iter().flat_map(|input| {
            let chunks = (0..1_usize << input.shape.log_chunk_count).into_par_iter();
            chunks.map(|chunk| input.compute_chunk(chunk, alpha))
        });
        let quotient = CommittedMatrices::new(chunks.collect());
        transcript.quotient_phase(quotient.tree.get_commitment(), None);

        let (zeta, ood_pow_witness) = transcript.ood_phase();
        let trees: Vec<_> =
            [&main, &quotient].into_iter().chain(preprocessed).chain(&permutation).collect();
        let (evaluations, opening_proof) =
            transcript.delegate(|challenger| self.open(&trees, zeta, challenger));
        transcript.finish();

        Proof {
            commitments: BatchCommitments {
                main: main.tree.get_commitment(),
                permutation: permutation_commitment,
                quotient_chunks: quotient.tree.get_commitment(),
                random: None,
            },
            opened_values: shape.group_by_table(evaluations),
            opening_proof,
            lookup_terminals: totals.into_iter().map(|total| total.map(LookupTerminal)).collect(),
            degree_bits: key.log_heights().to_vec(),
            lookup_pow_witness,
            ood_pow_witness,
        }
    }

    /// Returns the columns of each table that its lookups read, and the main commitment.
    fn commit_main(&self, traces: Vec<PackedTrace>) -> (Vec<Vec<Column>>, CommittedMatrices) {
        let (lookup_inputs, matrices) =
            (traces.into_par_iter().zip(&self.verifying_key.shape.tables))
                .map(|(trace, table)| {
                    rayon::join(
                        || trace.copy_columns(&table.lookup_program.list_reads().main),
                        || self.domains[&table.log_height].extend_trace(&trace),
                    )
                })
                .unzip();
        (lookup_inputs, CommittedMatrices::new(matrices))
    }

    /// Returns the total of each table that has lookups, and the permutation commitment.
    fn commit_permutation(
        &self,
        lookups: &[LookupArgument],
        lookup_inputs: Vec<Vec<Column>>,
    ) -> (Vec<Option<Challenge>>, Option<CommittedMatrices>) {
        let (totals, matrices): (_, Vec<_>) = (lookup_inputs.into_par_iter().enumerate())
            .map(|(index, main)| {
                let table = &self.verifying_key.shape.tables[index];
                if table.lookups.is_empty() {
                    return (None, None);
                }
                let domain = &self.domains[&table.log_height];
                let preprocessed = &self.preprocessed.lookup_inputs[index];
                let (columns, total) =
                    lookups[index].generate_trace(domain.get_length(), &main, preprocessed);
                drop(main);
                (Some(total), Some(domain.extend(columns, None)))
            })
            .unzip();
        let matrices: Vec<_> = matrices.into_iter().flatten().collect();
        (totals, (!matrices.is_empty()).then(|| CommittedMatrices::new(matrices)))
    }

    /// Evaluates every matrix of `trees` at `zeta`, and at its successor where the key requires
    /// it, and proves those evaluations.
    fn open(
        &self,
        trees: &[&CommittedMatrices],
        zeta: Challenge,
        challenger: &mut Challenger,
    ) -> (Evaluations, p3_batch_stark::PcsProof<Config>) {
        let shape = &self.verifying_key.shape;
        let points: BTreeMap<_, _> = (self.domains.par_iter())
            .map(|(&log_height, domain)| (log_height, OpeningPoints::new(domain, zeta)))
            .collect();
        let evaluations: Evaluations = (trees.par_iter().zip(&shape.trees))
            .map(|(tree, shapes)| {
                let evaluate = |(matrix, shape): (_, &MatrixShape)| {
                    let points = &points[&shape.log_height];
                    (0..shape.point_count).map(|point| points.evaluate(matrix, point)).collect()
                };
                tree.matrices.par_iter().zip(shapes).map(evaluate).collect()
            })
            .collect();

        let pcs_shape =
            PcsShape::from_opened_values(&shape.parameters.create_fri_parameters(()), &evaluations);
        let mut transcript = PcsProverTranscript::<_, Val, Challenge>::new(challenger, pcs_shape);
        transcript.claimed_openings(&evaluations);
        let (alpha, witness) = transcript.batch_phase();

        let mut claims = BTreeMap::<_, Vec<_>>::new();
        let matrices = trees.iter().flat_map(|tree| &tree.matrices);
        let values = evaluations.iter().flatten();
        for ((matrix, values), shape) in matrices.zip(values).zip(shape.trees.iter().flatten()) {
            claims.entry(shape.log_height).or_default().push((matrix, &values[..]));
        }
        let mut codewords: Vec<_> = (claims.par_iter())
            .map(|(log_height, claims)| points[log_height].reduce(claims, alpha))
            .collect();
        codewords.reverse();
        let proof = transcript.delegate(|challenger| {
            fri::prove_low_degree(shape, codewords, trees, witness.unwrap_or(Val::ZERO), challenger)
        });
        transcript.finish();
        (evaluations, proof)
    }
}

fn describe_transcript(shape: &Shape) -> BatchShape {
    let tables = || shape.tables.iter();
    BatchShape {
        trace_widths: tables().map(|table| table.width).collect(),
        public_value_counts: tables().map(|table| table.public_value_count).collect(),
        preprocessed_widths: tables().map(|table| table.preprocessed_width).collect(),
        has_preprocessed_commitment: shape.has_preprocessed_columns(),
        num_lookup_instances: tables().filter(|table| !table.lookups.is_empty()).count(),
        lookup_pow_bits: 0,
        has_randomization_commitment: false,
        ood_pow_bits: 0,
    }
}

/// `dimensions` has the width and the cell count of each trace.
fn check_witness_dimensions(
    shape: &Shape,
    dimensions: Vec<(usize, usize)>,
    public_values: &[Vec<Val>],
) -> Result<(), ProveError> {
    let check = |name: String, actual: usize, expected: usize| {
        if actual == expected { Ok(()) } else { Err(ProveError { name, expected, actual }) }
    };
    check("the trace count".into(), dimensions.len(), shape.tables.len())?;
    check("the count of public value lists".into(), public_values.len(), shape.tables.len())?;
    for (index, table) in shape.tables.iter().enumerate() {
        let describe = |quantity| format!("the {quantity} of table {index}");
        let ((width, cell_count), values) = (dimensions[index], &public_values[index]);
        check(describe("width"), width, table.width)?;
        check(describe("cell count"), cell_count, table.width << table.log_height)?;
        check(describe("public value count"), values.len(), table.public_value_count)?;
    }
    Ok(())
}
