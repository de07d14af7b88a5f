//! The STARK verifier as the replica sees it, and the checks that this build suits the ledger.

use std::sync::Arc;

use silverbrook_circuit::{SizeClass, verify_batch};
use silverbrook_recursion::KEY_SET;
use silverbrook_replica::{BatchCost, Evidence, ProofSystem};
use silverbrook_types::{
    Batch, BatchProof, Committee, Epoch, GenesisDescriptor, HistoryLeaf, MemberOperation,
};

use crate::metrics::Metrics;
use crate::{NodeError, ThreadConfig};

pub(crate) struct StarkProofSystem {
    metrics: Arc<Metrics>,
    /// Only estimates the cost of opening accounts, so the count at start-up is close enough.
    account_count: u32,
}

impl StarkProofSystem {
    /// Builds the verifying keys, which the first proof of each size class would otherwise wait for.
    pub fn new(metrics: Arc<Metrics>, account_count: u32) -> Self {
        for class in SizeClass::ALL {
            silverbrook_circuit::get_verifying_key(class);
        }
        Self { metrics, account_count }
    }
}

impl ProofSystem for StarkProofSystem {
    fn verify_batch(
        &self,
        _: Epoch,
        batch: &Batch,
        claim: &BatchProof,
    ) -> Result<Option<HistoryLeaf>, String> {
        let (BatchProof { transition, outcomes, stark, .. }, operations) =
            (claim, &batch.collect_operations());
        let verify = || verify_batch(transition, operations, outcomes, stark);
        self.metrics
            .measure_stage("verification", verify)
            .map(|()| None)
            .map_err(|error| error.to_string())
    }

    fn estimate_cost(&self, operations: &[MemberOperation]) -> BatchCost {
        get_cost(SizeClass::estimate(operations, self.account_count))
    }

    fn get_max_cost(&self) -> BatchCost {
        get_cost(SizeClass::LARGEST_CHOSEN)
    }

    fn choose_batch_length(&self, operations: &[MemberOperation], max_work_ms: u64) -> usize {
        // The smallest class holds too little to be worth its proof's bytes.
        let fitting = SizeClass::ALL.into_iter().filter(|&class| get_work_ms(class) <= max_work_ms);
        let class = fitting.fold(SizeClass::ALL[1], SizeClass::max);
        let length = class.count_fitting_operations(operations, self.account_count);
        SizeClass::choose_batch_length(&operations[..length], self.account_count)
    }
}

fn get_cost(class: SizeClass) -> BatchCost {
    BatchCost {
        size_class: class.index() as u8,
        work_ms: get_work_ms(class),
        max_operation_count: class.max_operations(),
    }
}

/// The reference prover has 8 threads of a processor with AVX-512.
fn get_work_ms(class: SizeClass) -> u64 {
    const TREE_ROWS_PER_MS: usize = 280;
    (class.tree_height() / TREE_ROWS_PER_MS) as u64
}

/// With other circuits than its peers, a validator would reject their proofs and ban them.
pub(crate) fn check_proof_parameters(genesis: &GenesisDescriptor) -> Result<(), NodeError> {
    KEY_SET.check_keys()?;
    let (expected, actual) = (genesis.proof_parameters, KEY_SET.get_proof_parameters());
    (expected == actual).then_some(()).ok_or(NodeError::ProofParameters { expected, actual })
}

/// Whether `evidence` shows that its offender misbehaved on the ledger of `genesis`.
pub fn verify_evidence(
    evidence: &Evidence,
    genesis: &GenesisDescriptor,
    committee: &Committee,
) -> Result<bool, NodeError> {
    // With other parameters, every honest proof would fail.
    check_proof_parameters(genesis)?;
    let system = StarkProofSystem::new(Arc::new(Metrics::new()), genesis.account_count);
    Ok(evidence.verify(committee, &system))
}

/// The proof library selects its SIMD backend at compile time, and falls back silently.
pub(crate) fn check_packing_width(threads: ThreadConfig) -> Result<(), NodeError> {
    let packing_width = silverbrook_stark::get_packing_width();
    tracing::info!(packing_width, "field elements per SIMD register");
    if packing_width == 1 && !threads.allow_scalar_prover {
        return Err(NodeError::Config(
            "this binary was built without SIMD and proves 12 times slower; rebuild it with \
             RUSTFLAGS=\"-C target-cpu=native\", or set threads.allow_scalar_prover = true"
                .into(),
        ));
    }
    Ok(())
}
