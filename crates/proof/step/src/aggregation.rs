//! Aggregates children in as few steps as the layouts allow.

use std::borrow::Cow;

use parking_lot::Mutex;
use silverbrook_stark::hash::{Digest, split_genesis_root};
use silverbrook_stark::{PackedTrace, ProvingKey, TreeTop};
use silverbrook_types::GenesisRoot;

use crate::builder::{Builder, Circuit};
use crate::cancellation::check_cancellation;
use crate::layout::find_layout;
use crate::tables::CircuitTable;
use crate::{
    AggregationError, KeySet, RangeProof, RangeStatement, Slot, StepWitness, build_step,
    choose_step,
};

/// The key of the last step. A key holds 300 MB and takes a sixth of a step to build, and mixed size
/// classes rarely repeat a layout, so more are not kept.
static PROVING_KEY: Mutex<Option<ProvingKey<CircuitTable>>> = Mutex::new(None);

/// The tree tops of the latest steps' keys, by their root, oldest first. Each spares most of the work of
/// building its key again (journal/tree-tops.md).
static TREE_TOPS: Mutex<Vec<(Digest, TreeTop)>> = Mutex::new(Vec::new());
const MAX_TREE_TOP_COUNT: usize = 16;

/// One input of [`KeySet::aggregate`].
pub trait StepInput {
    fn get_statement(&self) -> RangeStatement;

    /// Verifies the proof natively. `index` names this input in an error.
    fn verify_input(
        &self,
        key_set: &KeySet,
        index: usize,
    ) -> Result<VerifiedInput<'_>, AggregationError>;
}

pub struct VerifiedInput<'a> {
    pub statement: RangeStatement,
    pub slot: Box<dyn Slot>,
    /// Set if the input needs no step to be a range proof.
    pub range: Option<Cow<'a, RangeProof>>,
}

/// Frees all that is cached of proving keys. The next step builds its key again.
pub fn clear_proving_keys() {
    PROVING_KEY.lock().take();
    TREE_TOPS.lock().clear();
}

impl StepInput for RangeProof {
    fn get_statement(&self) -> RangeStatement {
        self.statement
    }

    fn verify_input(
        &self,
        key_set: &KeySet,
        index: usize,
    ) -> Result<VerifiedInput<'_>, AggregationError> {
        key_set
            .verify_range(self)
            .map_err(|source| AggregationError::InvalidRange { index, source })?;
        Ok(key_set.create_input(Cow::Borrowed(self)))
    }
}

impl KeySet {
    /// Proves the union of `children`, which must be adjacent, in order and of this set's circuit.
    /// Verifies all of them before the first step, and runs on the current rayon pool.
    pub fn aggregate(&self, children: &[impl StepInput]) -> Result<RangeProof, AggregationError> {
        self.aggregate_counting_steps(children, &mut 0)
    }

    /// [`Self::aggregate`], which adds the number of steps that it proves to `step_count`.
    pub fn aggregate_counting_steps(
        &self,
        children: &[impl StepInput],
        step_count: &mut u64,
    ) -> Result<RangeProof, AggregationError> {
        let first = children.first().ok_or(AggregationError::NoChildren)?.get_statement();
        let mut inputs = Vec::new();
        let mut previous_end = first.start;
        for (index, child) in children.iter().enumerate() {
            let RangeStatement { genesis_root, start, end } = child.get_statement();
            if genesis_root != first.genesis_root {
                return Err(AggregationError::OtherLedger {
                    index,
                    expected: first.genesis_root,
                    actual: genesis_root,
                });
            }
            if start != previous_end {
                return Err(AggregationError::NotAdjacent {
                    index,
                    expected: previous_end.into(),
                    actual: start.into(),
                });
            }
            previous_end = end;
            inputs.push(child.verify_input(self, index)?);
        }

        let mut kinds: Vec<_> = inputs.iter().map(|input| input.slot.get_kind()).collect();
        while let Some((run, kind)) = choose_step(self.get_layouts(), &kinds) {
            let statement = RangeStatement {
                end: inputs[run.end - 1].statement.end,
                ..inputs[run.start].statement
            };
            let slots: Vec<_> = inputs[run.clone()].iter().map(|input| &*input.slot).collect();
            let proof = self.prove_step(statement, &slots)?;
            *step_count += 1;
            inputs.splice(run.clone(), [self.create_input(Cow::Owned(proof))]);
            kinds.splice(run, [kind]);
        }
        Ok(inputs.remove(0).range.expect("every size class has a layout").into_owned())
    }

    /// Proves `statement` from `children`, which are in order and fit one layout.
    pub fn prove_step(
        &self,
        statement: RangeStatement,
        children: &[&dyn Slot],
    ) -> Result<RangeProof, AggregationError> {
        check_cancellation()?;
        let (layout_index, witness) = self.assign_slots(&statement.genesis_root, children);
        let circuit = build_step(Builder::new(), &witness);
        if let Some(check) = circuit.get_failed_checks().first() {
            return Err(AggregationError::Unsatisfied(check));
        }
        if statement.compute_public_block(self.get_root()) != Ok(circuit.get_public_block()) {
            return Err(AggregationError::Unsatisfied("statement"));
        }
        Ok(RangeProof { statement, proof: self.prove_circuit(layout_index, circuit)? })
    }

    /// Proves `circuit` under the key of layout `layout_index`, whether or not it is satisfied.
    pub fn prove_circuit(
        &self,
        layout_index: usize,
        circuit: Circuit,
    ) -> Result<Vec<u8>, AggregationError> {
        check_cancellation()?;
        let circuit = circuit.pad(self.get_layouts()[layout_index].shape.log_heights);
        let key = self.take_proving_key(layout_index, &circuit)?;
        let (traces, public_values) = (circuit.create_traces(), circuit.get_public_values());
        drop(circuit);
        let traces = traces.into_iter().map(|trace| PackedTrace::from_rows(&trace)).collect();
        let stark = key
            .prove_packed(traces, &public_values)
            .expect("traces have the dimensions of the key");
        let proof = self.encode_proof(layout_index, &key.verifying_key().encode_proof(&stark));
        *PROVING_KEY.lock() = Some(key);
        Ok(proof)
    }

    /// Returns the index of a layout for `children`, and its witness.
    pub fn assign_slots<'a>(
        &self,
        genesis_root: &GenesisRoot,
        children: &[&'a dyn Slot],
    ) -> (usize, StepWitness<'a>) {
        let kinds: Vec<_> = children.iter().map(|child| child.get_kind()).collect();
        let layout_index = find_layout(self.get_layouts(), &kinds)
            .expect("the children were chosen to fit a layout");
        let mut order = vec![None; children.len()];
        let fill_slot = |(slot, kind)| {
            // The first child of this kind that has no slot, or else any child of this kind.
            let candidates = (0..children.len()).filter(|&index| kinds[index] == kind);
            let index = candidates
                .min_by_key(|&index| order[index].is_some())
                .expect("a layout has only its children's kinds");
            order[index].get_or_insert(slot);
            children[index]
        };
        let witness = StepWitness {
            genesis_root: split_genesis_root(genesis_root),
            key_set_root: self.get_root(),
            slots: self.get_layouts()[layout_index]
                .get_slots()
                .enumerate()
                .map(fill_slot)
                .collect(),
            order: order.into_iter().flatten().collect(),
        };
        (layout_index, witness)
    }

    fn create_input<'a>(&self, valid_proof: Cow<'a, RangeProof>) -> VerifiedInput<'a> {
        let slot = Box::new(self.create_range_slot(&valid_proof).expect("a valid proof decodes"));
        VerifiedInput { statement: valid_proof.statement, slot, range: Some(valid_proof) }
    }

    /// Returns the proving key of a layout, from the last step or from the wiring of `circuit`.
    fn take_proving_key(
        &self,
        layout_index: usize,
        circuit: &Circuit,
    ) -> Result<ProvingKey<CircuitTable>, AggregationError> {
        let (layout, root) = (&self.get_layouts()[layout_index], self.get_path(layout_index).key);
        let has_root = |key: &ProvingKey<_>| key.verifying_key().preprocessed_root() == Some(root);
        // The lock is not held while a key is built, because rayon can run another caller's task on
        // the thread that holds it.
        let cached = PROVING_KEY.lock().take().filter(has_root);
        let top = TREE_TOPS.lock().extract_if(.., |entry| entry.0 == root).last();
        let key = cached
            .unwrap_or_else(|| layout.shape.rebuild_proving_key(circuit, top.map(|entry| entry.1)));
        if !has_root(&key) {
            return Err(AggregationError::StaleKey(layout.format_name()));
        }
        let mut tops = TREE_TOPS.lock();
        tops.extend(key.copy_tree_top().map(|top| (root, top)));
        let excess_count = tops.len().saturating_sub(MAX_TREE_TOP_COUNT);
        tops.drain(..excess_count);
        Ok(key)
    }
}
