//! The batch proof of each circuit, and its cost.

use silverbrook_executor::Witness;
use silverbrook_stark::preemption::UrgentProof;
use silverbrook_stark::speed::measure_permutation_ns;
use silverbrook_types::limits::CIRCUIT_1_PARAMETERS;
use silverbrook_types::{BatchStatement, Digest, HistoryLeaf};

use crate::{BatchError, SizeClass};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::Display, strum::EnumString)]
pub enum Circuit {
    #[strum(serialize = "1")]
    V1,
    /// The circuit of new ledgers.
    #[default]
    #[strum(serialize = "2")]
    V2,
}

impl Circuit {
    /// What the genesis descriptor of a ledger that begins on this circuit names.
    pub fn get_proof_parameters(self) -> Digest {
        match self {
            Self::V1 => CIRCUIT_1_PARAMETERS,
            Self::V2 => silverbrook_recursion2::KEY_SET.get_proof_parameters(),
        }
    }

    /// Runs on the current Rayon pool, and pauses the preemptible threads of this process.
    pub fn prove_batch(self, witness: &Witness) -> Vec<u8> {
        let _urgent = UrgentProof::start();
        match self {
            Self::V1 => silverbrook_prover::prove_batch(witness),
            Self::V2 => silverbrook_prover2::prove_batch(witness),
        }
    }

    /// Returns the leaf of `statement`, if this circuit has a history accumulator.
    pub fn verify_batch(
        self,
        statement: &BatchStatement,
        proof: &[u8],
    ) -> Result<Option<HistoryLeaf>, BatchError> {
        let BatchStatement { transition, quota_changes, operations, outcomes, .. } = statement;
        Ok(match self {
            Self::V1 if !quota_changes.is_empty() => return Err(BatchError::QuotaChange),
            Self::V1 => silverbrook_circuit::verify_batch(transition, operations, outcomes, proof)
                .map(|()| None)?,
            Self::V2 => Some(silverbrook_circuit2::verify_batch(statement, proof)?),
        })
    }

    /// The first verification in `class` would otherwise build its key.
    pub fn build_verifying_key(self, class: SizeClass) {
        match self {
            Self::V1 => _ = silverbrook_circuit::get_verifying_key(class),
            Self::V2 => _ = silverbrook_circuit2::get_verifying_key(class),
        }
    }

    /// The first proof in `class` would otherwise build its key.
    pub fn build_proving_key(self, class: SizeClass) {
        match self {
            Self::V1 => _ = silverbrook_prover::get_proving_key(class),
            Self::V2 => _ = silverbrook_prover2::get_proving_key(class),
        }
    }

    /// The time beyond the fixed cost of any proof, on 8 threads of a processor with AVX-512.
    pub fn estimate_work_ms(self, class: SizeClass) -> u64 {
        let tree_rows_per_ms = match self {
            Self::V1 => 280,
            Self::V2 => 700,
        };
        (class.tree_height() / tree_rows_per_ms) as u64
    }

    /// The class that a leader fills while the quorum keeps up. A smaller one saves little proving time, and
    /// doubles the proofs to broadcast, verify and aggregate (journal/batch-size.md).
    pub fn get_preferred_class(self) -> SizeClass {
        match self {
            Self::V1 => SizeClass::ALL[4],
            Self::V2 => SizeClass::ALL[3],
        }
    }

    /// The working memory of a batch of [`SizeClass::LARGEST_CHOSEN`], or of two of half that size.
    pub fn estimate_proving_bytes(self) -> usize {
        match self {
            Self::V1 => 1_750 << 20,
            Self::V2 => 900 << 20,
        }
    }

    /// The working memory of any batch of a ledger with `account_count` accounts. The ratio of the
    /// last class to the one before was measured on circuit 2 (journal/validator-memory.md).
    pub fn estimate_max_proving_bytes(self, account_count: u32) -> usize {
        // The whole state tree has about one row for each account. The rest is left for the operations.
        match account_count as usize <= SizeClass::LARGEST_CHOSEN.tree_height() / 2 {
            true => self.estimate_proving_bytes(),
            false => self.estimate_proving_bytes() / 3 * 5,
        }
    }

    /// The CPU time that aggregating one batch takes on this processor. The first call measures it for about 10 ms, and
    /// later ones can lower the result.
    pub fn estimate_aggregation_core_ms(self) -> u64 {
        // The whole cost, in multiples of the hashing that dominates it (journal/batch-size.md).
        let million_permutations = match self {
            Self::V1 => 9.0,
            Self::V2 => 6.0,
        };
        (million_permutations * measure_permutation_ns()) as u64
    }

    /// The working memory of one step, with its key.
    pub fn estimate_aggregation_bytes(self) -> usize {
        match self {
            Self::V1 => 1_750 << 20,
            Self::V2 => 1_400 << 20,
        }
    }

    /// The batches of one aggregation leaf. They take one step if their size classes are close.
    pub fn get_leaf_length(self) -> u64 {
        match self {
            // The largest class has one slot fewer than the others.
            Self::V1 => silverbrook_recursion::MAX_STEP_BATCHES as u64 - 1,
            Self::V2 => silverbrook_recursion2::MAX_STEP_BATCHES as u64,
        }
    }
}
