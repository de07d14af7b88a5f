//! A ledger that produces real batch proofs, for tests and benchmarks. Panics on any error.

use silverbrook_circuit2::history::HistoryPath;
use silverbrook_circuit2::{PublicValues, encode_public_values};
use silverbrook_executor::{Witness, execute_batch};
use silverbrook_prover2::prove_batch;
use silverbrook_stark::Val;
use silverbrook_state::State;
use silverbrook_step::StepInput;
use silverbrook_step::testing::{TestProver, create_transfer};
use silverbrook_tables::SizeClass;
use silverbrook_types::limits::MAX_ACCOUNTS;
use silverbrook_types::{Height, MemberOperation, StateRoot};

use crate::{
    AggregationError, Checkpoint, Child, GenesisPlan, HistoryCheckpoint, KEY_SET, KeySet,
    RangeProof, create_initial_checkpoint,
};

pub type TestLedger = silverbrook_step::testing::TestLedger<Prover>;

#[derive(Clone)]
pub struct Prover {
    /// The checkpoint after the last batch.
    pub checkpoint: HistoryCheckpoint,
    pub next_path: HistoryPath,
}

#[derive(Clone)]
pub struct ProvedBatch {
    pub start: HistoryCheckpoint,
    pub class: SizeClass,
    pub public_values: PublicValues<Val>,
    pub history_path: HistoryPath,
    pub proof: Vec<u8>,
}

/// Returns `ledger` with its later batches on circuit 2.
pub fn switch_circuit<P>(ledger: silverbrook_step::testing::TestLedger<P>) -> TestLedger {
    let silverbrook_step::testing::TestLedger {
        descriptor, genesis_accounts, state, height, ..
    } = ledger;
    let prover = Prover::start_after(height, state.root());
    TestLedger { descriptor, genesis_accounts, state, height, prover }
}

impl Prover {
    /// Proves the batch after the last one, and appends it to the history.
    pub fn prove_witness(&mut self, witness: &Witness) -> ProvedBatch {
        let (class, public_values) =
            encode_public_values(&witness.get_statement()).expect("the witness is valid");
        let (history_path, proof) = (self.next_path.clone(), prove_batch(witness));
        let batch =
            ProvedBatch { start: self.checkpoint, class, public_values, history_path, proof };
        let Checkpoint::History(checkpoint) = batch.as_child().get_statement().end else {
            unreachable!("a batch ends at a history checkpoint")
        };
        *self = Self { checkpoint, next_path: self.next_path.derive_next(&public_values) };
        batch
    }

    fn start_after(height: Height, root: StateRoot) -> Self {
        Self {
            checkpoint: create_initial_checkpoint(height, root),
            next_path: HistoryPath::create_first(height.next()),
        }
    }
}

impl TestProver for Prover {
    type Batch = ProvedBatch;

    fn new(state: &State) -> Self {
        Self::start_after(Height(0), state.root())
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
            (ledger.descriptor.compute_root(), create_operations(class));
        let (witness, _) =
            execute_batch(&mut ledger.state, genesis_root, ledger.height, &operations)
                .expect("the batch is well formed");
        let batch = ledger.prover.prove_witness(&witness);
        assert_eq!(batch.class, class);
        batch
    }
}

impl ProvedBatch {
    pub fn as_child(&self) -> Child<'_> {
        let Self { start, class, ref public_values, ref history_path, ref proof } = *self;
        Child::Batch { start, class, public_values, history_path, proof }
    }
}

/// Returns one valid transfer, and enough of amount zero to overflow the class below `class`.
fn create_operations(class: SizeClass) -> Vec<MemberOperation> {
    let smaller = SizeClass::ALL[..class.index()].last();
    let count = smaller.map_or(0, |smaller| smaller.max_operations()) + 1;
    // The largest class differs from the one before only in its tree rows, which scattered ids use.
    let stride = if count > class.max_operations() { MAX_ACCOUNTS / count as u32 } else { 0 };
    let indices = 1..count.min(class.max_operations()) as u32;
    let rejected =
        indices.map(|index| create_transfer(index * stride, index * stride + stride / 2, 0));
    [create_transfer(0, 1, 1)].into_iter().chain(rejected).collect()
}
