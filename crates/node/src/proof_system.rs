//! The STARK verifier as the replica sees it, and the checks that this build suits the ledger.

use std::sync::Arc;

use silverbrook_circuit::{SizeClass, verify_batch};
use silverbrook_recursion::get_proof_parameters;
use silverbrook_replica::ProofSystem;
use silverbrook_types::{GenesisDescriptor, MemberOperation, Outcome, Transition};

use crate::metrics::Metrics;
use crate::{NodeError, ThreadConfig};

/// A backlog is cut to the next smaller size class if that holds this share of it. The rest waits
/// for one batch interval, and the proof costs half as much.
const MIN_CUT_PERCENT: usize = 75;

pub(crate) struct StarkProofSystem {
    metrics: Arc<Metrics>,
    /// Only estimates the cost of opening accounts, so the count at start-up is close enough.
    account_count: u32,
}

impl StarkProofSystem {
    /// Builds the verifying keys, which the first proof of each size class would otherwise wait for.
    pub fn new(metrics: Arc<Metrics>, account_count: u32) -> Self {
        for class in SizeClass::ALL {
            class.verifying_key();
        }
        Self { metrics, account_count }
    }
}

impl ProofSystem for StarkProofSystem {
    fn verify_batch(
        &self,
        transition: &Transition,
        operations: &[MemberOperation],
        outcomes: &[Outcome],
        stark: &[u8],
    ) -> Result<(), String> {
        let verify = || verify_batch(transition, operations, outcomes, stark);
        self.metrics.measure_stage("verification", verify).map_err(|error| error.to_string())
    }

    fn choose_batch_length(&self, operations: &[MemberOperation]) -> usize {
        let smaller_index =
            SizeClass::select(operations, self.account_count).index().checked_sub(1);
        smaller_index
            .map(|index| {
                SizeClass::ALL[index].count_fitting_operations(operations, self.account_count)
            })
            .filter(|count| 100 * count >= MIN_CUT_PERCENT * operations.len())
            .unwrap_or(operations.len())
    }
}

/// With other circuits than its peers, a validator would reject their proofs and ban them.
pub(crate) fn check_proof_parameters(genesis: &GenesisDescriptor) -> Result<(), NodeError> {
    let (expected, actual) = (genesis.proof_parameters, get_proof_parameters());
    (expected == actual).then_some(()).ok_or(NodeError::ProofParameters { expected, actual })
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
