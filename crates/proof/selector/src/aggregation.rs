//! Range proofs of one ledger, on either side of its switch of circuit.

use silverbrook_circuit::OperationsDigest;
use silverbrook_circuit2::history::decode_entry;
use silverbrook_circuit2::{list_rows, select_class};
use silverbrook_recursion as recursion1;
use silverbrook_recursion2::{
    self as recursion2, HistoryCheckpoint, KeySet, create_initial_checkpoint,
};
use silverbrook_types::{BatchProof, FinalityHeader, FinalizedBatch, Height};

use crate::{
    AggregationError, Checkpoint, Circuit, CircuitSelector, GenesisPlan, RangeError, RangeProof,
    RangeStatement, StaleKeysError,
};

type Result<T, E = Box<dyn std::error::Error>> = std::result::Result<T, E>;

#[derive(Clone, Copy)]
pub enum AggregationInput<'a> {
    Range(&'a RangeProof),
    Batch {
        /// The checkpoint of the previous height.
        start: Checkpoint,
        finalized: &'a FinalizedBatch,
        proof: &'a BatchProof,
    },
}

impl CircuitSelector {
    /// Checks that this build yields the keys of the circuits that the ledger has used.
    pub fn check_keys(&self) -> Result<(), StaleKeysError> {
        let mut circuits = vec![self.genesis_circuit, self.get_latest_circuit()];
        circuits.dedup();
        circuits.into_iter().try_for_each(|circuit| self.get_key_set(circuit).check_keys())
    }

    /// Where a range ends that agrees with `header`. `member_count` is that of the header's batch.
    pub fn create_checkpoint(&self, header: &FinalityHeader, member_count: u32) -> Checkpoint {
        let FinalityHeader { height, state_root: root, history_root, .. } = *header;
        match (self.get_circuit(height), height) {
            (Circuit::V1, _) => Checkpoint::State { height, root },
            (Circuit::V2, Height(0)) => {
                Checkpoint::History(create_initial_checkpoint(height, root))
            }
            (Circuit::V2, _) => Checkpoint::History(HistoryCheckpoint {
                height,
                root,
                // No accumulator has the zero root, so a header without one agrees with no range.
                history_root: history_root.unwrap_or_default(),
                member_count,
                switch_height: self.find_switch_height().unwrap_or_default(),
            }),
        }
    }

    /// Where a range starts whose predecessor ends at `end`. The two differ only at the switch of circuit.
    pub fn continue_checkpoint(&self, end: Checkpoint) -> Checkpoint {
        let start = continue_history(end)
            .filter(|start| self.get_circuit(start.height.next()) == Circuit::V2);
        start.map_or(end, Checkpoint::History)
    }

    /// Checks `proof` under the key set of its last height. The caller checks what it states.
    pub fn verify_range(&self, proof: &RangeProof) -> Result<(), RangeError> {
        self.get_key_set(self.get_input_circuit(AggregationInput::Range(proof))).verify_range(proof)
    }

    /// Verifies a result of [`Self::aggregate`], and returns what it states.
    pub fn verify_ranges(&self, proofs: &[RangeProof]) -> Option<RangeStatement> {
        let statement = match proofs {
            [proof] => proof.statement,
            [RangeProof { statement: before, .. }, RangeProof { statement: after, .. }] => {
                let start = continue_history(before.end)?;
                let is_split_at_switch = matches!(before.end, Checkpoint::State { .. })
                    && self.find_switch_height() == Some(start.height)
                    && (after.genesis_root, after.start)
                        == (before.genesis_root, Checkpoint::History(start))
                    && !self.is_aggregate(before);
                is_split_at_switch.then_some(RangeStatement { end: after.end, ..*before })?
            }
            _ => return None,
        };
        proofs.iter().all(|proof| self.verify_range(proof).is_ok()).then_some(statement)
    }

    pub fn prove_genesis_unit(
        &self,
        plan: &GenesisPlan,
        unit_index: usize,
    ) -> Result<RangeProof, AggregationError> {
        match self.genesis_circuit {
            Circuit::V1 => recursion1::prove_genesis_unit(plan, unit_index),
            Circuit::V2 => recursion2::prove_genesis_unit(plan, unit_index),
        }
    }

    /// Proves the union of adjacent `inputs`, on the current Rayon pool. Only a range from the origin
    /// can take the bridge, so any other that spans the switch yields one proof for each circuit.
    /// Adds the number of steps that it proves to `step_count`.
    pub fn aggregate(
        &self,
        inputs: &[AggregationInput],
        step_count: &mut u64,
    ) -> Result<Vec<RangeProof>> {
        let count = inputs.partition_point(|&input| self.get_input_circuit(input) == Circuit::V1);
        let (before, after) = inputs.split_at(count);
        if before.is_empty() {
            return Ok(vec![self.aggregate_circuit_2(after, step_count)?]);
        }
        let first = aggregate_circuit_1(before, step_count)?;
        Ok(match after {
            [] => vec![first],
            _ if self.is_aggregate(&first.statement) => {
                let bridged = recursion2::prove_bridge(&first)?;
                *step_count += 1;
                let inputs = [&[AggregationInput::Range(&bridged)], after].concat();
                vec![self.aggregate_circuit_2(&inputs, step_count)?]
            }
            _ => vec![first, self.aggregate_circuit_2(after, step_count)?],
        })
    }

    fn aggregate_circuit_2(
        &self,
        inputs: &[AggregationInput],
        step_count: &mut u64,
    ) -> Result<RangeProof> {
        let mut entries = vec![None; inputs.len()];
        let children = inputs.iter().zip(&mut entries).map(|(&input, decoded)| match input {
            AggregationInput::Range(proof) => Ok(recursion2::Child::Range(proof)),
            AggregationInput::Batch { start, finalized, proof } => {
                let start =
                    continue_history(start).ok_or("a batch starts inside the genesis proof")?;
                let entry = finalized
                    .history
                    .as_ref()
                    .ok_or("a batch of circuit 2 has no history entry")?;
                let (history_path, public_values) = decoded.insert(decode_entry(entry)?);
                let input = finalized.batch.collect_input();
                let statement = input.create_statement(
                    start.member_count as usize,
                    proof.transition,
                    &proof.outcomes,
                );
                let class = select_class(&list_rows(&statement)?);
                Ok(recursion2::Child::Batch {
                    start,
                    class,
                    public_values,
                    history_path,
                    proof: &proof.stark,
                })
            }
        });
        let children: Vec<_> = children.collect::<Result<_>>()?;
        Ok(self.get_key_set(Circuit::V2).aggregate_counting_steps(&children, step_count)?)
    }

    fn get_key_set(&self, circuit: Circuit) -> &'static KeySet {
        match (self.genesis_circuit, circuit) {
            (Circuit::V1, Circuit::V1) => &recursion1::KEY_SET,
            (Circuit::V1, Circuit::V2) => &recursion2::BRIDGED_KEY_SET,
            (Circuit::V2, _) => &recursion2::KEY_SET,
        }
    }

    fn get_input_circuit(&self, input: AggregationInput) -> Circuit {
        self.get_circuit(match input {
            AggregationInput::Range(proof) => proof.statement.end.get_height().unwrap_or_default(),
            AggregationInput::Batch { finalized, .. } => finalized.header().height,
        })
    }

    fn is_aggregate(&self, statement: &RangeStatement) -> bool {
        statement.start == Checkpoint::create_origin(self.epochs.genesis())
    }
}

fn aggregate_circuit_1(inputs: &[AggregationInput], step_count: &mut u64) -> Result<RangeProof> {
    let mut digests = vec![None; inputs.len()];
    let children = inputs.iter().zip(&mut digests).map(|(&input, digest)| match input {
        AggregationInput::Range(proof) => Ok(recursion1::Child::Range(proof)),
        AggregationInput::Batch { finalized, proof, .. } => {
            let BatchProof { transition, outcomes, stark, .. } = proof;
            let operations = finalized.batch.collect_operations();
            let operations_digest =
                digest.insert(OperationsDigest::compute(&operations, outcomes)?);
            Ok(recursion1::Child::Batch { transition, operations_digest, proof: stark })
        }
    });
    let children: Vec<_> = children.collect::<Result<_>>()?;
    Ok(recursion1::KEY_SET.aggregate_counting_steps(&children, step_count)?)
}

/// Returns the checkpoint from which circuit 2 proves the height after `checkpoint`.
fn continue_history(checkpoint: Checkpoint) -> Option<HistoryCheckpoint> {
    match checkpoint {
        Checkpoint::Genesis(_) => None,
        Checkpoint::State { height, root } => Some(create_initial_checkpoint(height, root)),
        Checkpoint::History(checkpoint) => Some(checkpoint),
    }
}
