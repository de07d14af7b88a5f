//! A proof in the form in which the verifier circuit reads it.

use silverbrook_stark::config::Commitment;
use silverbrook_stark::hash::Digest;
use silverbrook_stark::{Challenge, Proof, Val};

/// The circuit reads a missing entry as zero, so the default value serves for key generation.
/// Trees are in the order main, quotient, preprocessed, LogUp, then one per FRI round.
#[derive(Clone, Default)]
pub struct ProofHints {
    pub main_root: Digest,
    pub permutation_root: Digest,
    pub quotient_root: Digest,
    pub lookup_terminals: Vec<Challenge>,
    /// Evaluations at the out-of-domain points, by tree, matrix, point and column.
    pub claims: Vec<Challenge>,
    pub round_roots: Vec<Digest>,
    pub final_polynomial: Vec<Challenge>,
    pub lookup_work: Val,
    pub out_of_domain_work: Val,
    pub batch_work: Val,
    pub round_work: Vec<Val>,
    pub query_work: Val,
    /// Opened rows, by tree, query and matrix.
    pub rows: Vec<Vec<Vec<Vec<Val>>>>,
    /// The other values of the queried coset, by FRI round and query.
    pub coset_siblings: Vec<Vec<Vec<Challenge>>>,
    /// The Merkle siblings that are on no query's path, by tree, then level and index.
    pub siblings: Vec<Vec<Digest>>,
}

impl ProofHints {
    pub fn new(proof: Proof) -> Self {
        let get_root = |commitment: &Commitment| get_or_default(commitment.roots(), 0);
        let tables = &proof.opened_values.instances;
        let get_openings = || tables.iter().map(|table| &table.base_opened_values);
        let main = get_openings()
            .flat_map(|table| table.trace_local.iter().chain(table.trace_next.iter().flatten()));
        let quotient = get_openings().flat_map(|table| table.quotient_chunks.iter().flatten());
        let preprocessed = get_openings()
            .flat_map(|table| &table.preprocessed)
            .flat_map(|matrix| matrix.local.iter().chain(matrix.next.iter().flatten()));
        let permutation = tables
            .iter()
            .flat_map(|table| table.permutation_local.iter().chain(&table.permutation_next));
        let fri = proof.opening_proof;
        let (rows, input_siblings): (_, Vec<_>) = fri
            .input_openings
            .into_iter()
            .map(|tree| (tree.opened_values, tree.opening_proof.sibling_hashes))
            .unzip();
        let (coset_siblings, round_siblings): (_, Vec<_>) = fri
            .commit_phase_openings
            .into_iter()
            .map(|round| (round.sibling_values, round.opening_proof.sibling_hashes))
            .unzip();
        Self {
            main_root: get_root(&proof.commitments.main),
            permutation_root: proof
                .commitments
                .permutation
                .as_ref()
                .map(get_root)
                .unwrap_or_default(),
            quotient_root: get_root(&proof.commitments.quotient_chunks),
            lookup_terminals: proof.lookup_terminals.iter().flatten().map(|sum| sum.0).collect(),
            claims: main.chain(quotient).chain(preprocessed).chain(permutation).copied().collect(),
            round_roots: fri.commit_phase_commits.iter().map(get_root).collect(),
            final_polynomial: fri.final_poly,
            lookup_work: proof.lookup_pow_witness.unwrap_or_default(),
            out_of_domain_work: proof.ood_pow_witness,
            batch_work: fri.batch_pow_witness,
            round_work: fri.commit_pow_witnesses,
            query_work: fri.query_pow_witness,
            rows,
            coset_siblings,
            siblings: input_siblings.into_iter().chain(round_siblings).collect(),
        }
    }
}

pub fn get_or_default<T: Copy + Default>(values: &[T], index: usize) -> T {
    values.get(index).copied().unwrap_or_default()
}

pub fn get_or_empty<T>(lists: &[Vec<T>], index: usize) -> &[T] {
    lists.get(index).map_or(&[], Vec::as_slice)
}
