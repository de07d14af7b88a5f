//! The STARK verifier as the replica sees it, and the checks that this build suits the ledger.

use std::sync::Arc;

use silverbrook_replica::{BatchCost, Evidence, ProofSystem};
use silverbrook_selector::{CircuitSelector, SizeClass};
use silverbrook_types::{
    Batch, BatchProof, BatchSalt, Committee, Epoch, EpochHistory, HistoryLeaf, MemberOperation,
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
        self.get_cost(SizeClass::estimate(&prepend_salt_rows(operations), self.account_count))
    }

    fn get_max_cost(&self) -> BatchCost {
        self.get_cost(SizeClass::LARGEST_CHOSEN)
    }

    fn get_preferred_cost(&self) -> BatchCost {
        self.get_cost(self.circuits.get_latest_circuit().get_preferred_class())
    }

    fn choose_batch_length(&self, operations: &[MemberOperation], max_work_ms: u64) -> usize {
        // The smallest class holds too little to be worth its proof's bytes.
        let fitting =
            SizeClass::ALL.into_iter().filter(|&class| self.get_cost(class).work_ms <= max_work_ms);
        let class = fitting.fold(SizeClass::ALL[1], SizeClass::max);
        let rows = prepend_salt_rows(&operations[..operations.len().min(class.max_operations())]);
        class.choose_fitting_length(&rows, self.account_count).saturating_sub(BatchSalt::ROW_COUNT)
    }
}

/// The size of a batch does not depend on the order of its rows, and every prefix must count these.
fn prepend_salt_rows(operations: &[MemberOperation]) -> Vec<MemberOperation> {
    [&BatchSalt::default().list_rows(), operations].concat()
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

#[cfg(test)]
mod tests {
    use silverbrook_selector::Circuit;
    use silverbrook_state::State;
    use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
    use silverbrook_types::*;

    use super::*;

    #[test]
    fn full_batch_with_its_salt_stays_in_its_size_class() {
        let keys = ValidatorKeys::from_seed(&[1; 32]);
        let member = Member::new("member", 0, &keys, &TransferKey::from_seed(&[2; 32]));
        let genesis = State::new(vec![Account::default()], vec![0])
            .unwrap()
            .describe_genesis(vec![member], Circuit::V2.get_proof_parameters());
        let circuits = CircuitSelector::new(&EpochHistory::new(genesis).unwrap()).unwrap();
        let system = StarkProofSystem::new(circuits, Arc::new(Metrics::new()), 1);
        // With few accounts the operation table is full first, and with many the tree table.
        for account_count in [2, 2_000_000] {
            let create_row = |index: u32| {
                let to = AccountId(index.wrapping_mul(2_654_435_761) % account_count);
                Operation::Transfer(Transfer { to, ..Transfer::default() })
                    .create_row(MemberIndex(0))
            };
            let backlog = Vec::from_iter((0..MAX_BATCH_OPERATIONS as u32).map(create_row));
            let select_class = |length: usize| {
                let rows = [&backlog[..length], &BatchSalt::default().list_rows()].concat();
                (rows.len() <= MAX_BATCH_OPERATIONS)
                    .then(|| SizeClass::select(&rows, &vec![RowOutcome::Invalid; rows.len()]))
            };
            for &class in &SizeClass::ALL[1..6] {
                let cost = system.get_cost(class);
                let length = system.choose_batch_length(&backlog, cost.work_ms);
                assert_eq!(select_class(length), Some(class));
                assert_ne!(select_class(length + 1), Some(class));
                assert_eq!(system.estimate_cost(&backlog[..length]), cost);
            }
            assert!(select_class(system.choose_batch_length(&backlog, u64::MAX)).is_some());
        }
    }
}
