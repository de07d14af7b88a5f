//! The STARK verifier as the replica sees it, and the checks that this build suits the ledger.

use std::sync::Arc;

use silverbrook_replica::{BatchCost, Evidence, ProofSystem};
use silverbrook_selector::{CircuitSelector, SizeClass};
use silverbrook_types::{
    Batch, BatchProof, Committee, Epoch, EpochHistory, HistoryLeaf, MemberOperation,
};

use crate::metrics::Metrics;
use crate::{NodeError, ThreadConfig};

pub(crate) struct StarkProofSystem {
    circuits: CircuitSelector,
    metrics: Arc<Metrics>,
    /// That of genesis. It only estimates the cost of opening accounts, but all validators must use
    /// the same, or a voter would refuse a batch that its leader has filled to the limit (rule O4).
    account_count: u32,
}

impl StarkProofSystem {
    /// Builds the verifying keys, which the first proof of each size class would otherwise wait for.
    pub fn new(circuits: CircuitSelector, metrics: Arc<Metrics>, account_count: u32) -> Self {
        for class in SizeClass::ALL {
            circuits.get_latest_circuit().build_verifying_key(class);
        }
        Self { circuits, metrics, account_count }
    }

    fn get_cost(&self, class: SizeClass) -> BatchCost {
        BatchCost {
            size_class: class.index() as u8,
            work_ms: self.circuits.get_latest_circuit().estimate_work_ms(class),
            max_operation_count: class.max_operations(),
        }
    }
}

impl ProofSystem for StarkProofSystem {
    fn verify_batch(
        &self,
        epoch: Epoch,
        batch: &Batch,
        claim: &BatchProof,
    ) -> Result<Option<HistoryLeaf>, String> {
        let verify = || self.circuits.verify_batch(epoch, batch, claim);
        self.metrics.measure_stage("verification", verify).map_err(|error| error.to_string())
    }

    fn estimate_cost(&self, operations: &[MemberOperation]) -> BatchCost {
        self.get_cost(SizeClass::estimate(operations, self.account_count))
    }

    fn get_max_cost(&self) -> BatchCost {
        self.get_cost(SizeClass::LARGEST_CHOSEN)
    }

    fn choose_batch_length(&self, operations: &[MemberOperation], max_work_ms: u64) -> usize {
        // The smallest class holds too little to be worth its proof's bytes.
        let fitting =
            SizeClass::ALL.into_iter().filter(|&class| self.get_cost(class).work_ms <= max_work_ms);
        let class = fitting.fold(SizeClass::ALL[1], SizeClass::max);
        let length = class.count_fitting_operations(operations, self.account_count);
        SizeClass::choose_batch_length(&operations[..length], self.account_count)
    }
}

/// With other circuits than its peers, a validator would reject their proofs and ban them.
pub(crate) fn select_circuits(epochs: &EpochHistory) -> Result<CircuitSelector, NodeError> {
    let circuits = CircuitSelector::new(epochs)?;
    circuits.check_keys()?;
    Ok(circuits)
}

/// Whether `evidence` shows that its offender misbehaved in the epoch of `committee`.
pub fn verify_evidence(
    evidence: &Evidence,
    epochs: &EpochHistory,
    committee: &Committee,
) -> Result<bool, NodeError> {
    // With other parameters, every honest proof would fail.
    let (circuits, account_count) = (select_circuits(epochs)?, epochs.genesis().account_count);
    let system = StarkProofSystem::new(circuits, Arc::new(Metrics::new()), account_count);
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
