//! A ledger that produces real batch proofs, for tests and benchmarks. Panics on any error.

use silverbrook_circuit::{OperationsDigest, SizeClass};
use silverbrook_executor::execute_batch;
use silverbrook_prover::MemoryTraces;
use silverbrook_state::State;
use silverbrook_step::testing::{TestProver, create_transfer};
use silverbrook_types::Transition;

use crate::{AggregationError, Child, GenesisPlan, KEY_SET, KeySet, RangeProof};

pub type TestLedger = silverbrook_step::testing::TestLedger<Prover>;

#[derive(Clone)]
pub struct Prover;

#[derive(Clone)]
pub struct ProvedBatch {
    pub transition: Transition,
    pub operations_digest: OperationsDigest,
    pub proof: Vec<u8>,
}

impl TestProver for Prover {
    type Batch = ProvedBatch;

    fn new(_: &State) -> Self {
        Self
    }

    fn get_key_set() -> &'static KeySet {
        &KEY_SET
    }

    fn prove_genesis_unit(
        plan: &GenesisPlan,
        index: usize,
    ) -> Result<RangeProof, AggregationError> {
        crate::prove_genesis_unit(plan, index)
    }

    fn prove_batch(ledger: &mut TestLedger, class: SizeClass) -> ProvedBatch {
        let (genesis_root, operations) =
            (ledger.descriptor.compute_root(), [create_transfer(0, 1, 1)]);
        let (witness, _) =
            execute_batch(&mut ledger.state, genesis_root, ledger.height, &operations)
                .expect("the batch is well formed");
        let traces = MemoryTraces::generate(&witness, class)
            .complete(&witness.transition, &witness.siblings);
        ProvedBatch {
            transition: traces.transition,
            operations_digest: traces.operations_digest,
            proof: traces.prove(),
        }
    }
}

impl ProvedBatch {
    pub fn as_child(&self) -> Child<'_> {
        Child::Batch {
            transition: &self.transition,
            operations_digest: &self.operations_digest,
            proof: &self.proof,
        }
    }
}
