//! A proof is padding followed by a digest of its statement. Only [`ProofOracle`] computes that
//! digest, and only for the result of executing the batch, so the mock is sound.

use std::collections::HashMap;
use std::sync::Arc;

use silverbrook_replica::{BatchCost, ProofSystem, ProveTask};
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use silverbrook_types::{
    Batch, BatchProof, BatchSalt, Digest, Epoch, GenesisRoot, HistoryLeaf, MemberOperation,
    RowOutcome, StateRoot, Transition,
};

use super::{CpuMeter, Ledger};
use crate::{Circuit, ProverModel};

pub struct MockProofSystem {
    pub meter: Arc<CpuMeter>,
    /// The planted bug that accepts every proof.
    pub skips_check: bool,
    pub model: ProverModel,
}

/// Executes and proves for all machines, and caches what they have in common.
pub struct ProofOracle {
    genesis_root: GenesisRoot,
    model: ProverModel,
    ledgers: HashMap<StateRoot, Ledger>,
    results: HashMap<(StateRoot, Digest), (StateRoot, Vec<RowOutcome>)>,
}

impl ProofSystem for MockProofSystem {
    fn verify_batch(
        &self,
        _: Epoch,
        batch: &Batch,
        claim: &BatchProof,
    ) -> Result<Option<HistoryLeaf>, String> {
        let (BatchProof { transition, outcomes, stark, .. }, operations) =
            (claim, &batch.collect_operations());
        self.meter.charge(self.model.verification_us + operations.len() as u64);
        let tag = compute_tag(transition, operations, outcomes);
        let is_valid = self.skips_check || stark.ends_with(&tag.0);
        is_valid.then_some(None).ok_or_else(|| "the proof does not match its statement".into())
    }

    fn estimate_cost(&self, operations: &[MemberOperation]) -> BatchCost {
        self.model.compute_cost(operations.len())
    }

    fn get_max_cost(&self) -> BatchCost {
        self.model.compute_cost(self.model.choose_batch_length(usize::MAX, u64::MAX))
    }

    fn get_preferred_cost(&self) -> BatchCost {
        self.model.compute_preferred_cost()
    }

    fn choose_batch_length(&self, operations: &[MemberOperation], max_work_ms: u64) -> usize {
        let length = self.model.choose_batch_length(operations.len(), max_work_ms);
        length.min(MAX_BATCH_OPERATIONS - BatchSalt::ROW_COUNT)
    }
}

impl ProofOracle {
    pub fn new(genesis_root: GenesisRoot, member_count: u16, proof_bytes: usize) -> Self {
        let model = ProverModel { proof_bytes, ..ProverModel::new(Circuit::V2) };
        Self::with_model(genesis_root, member_count, model)
    }

    pub fn with_model(genesis_root: GenesisRoot, member_count: u16, model: ProverModel) -> Self {
        let ledger = Ledger::new(member_count);
        let ledgers = HashMap::from([(ledger.compute_root(), ledger)]);
        Self { genesis_root, model, ledgers, results: HashMap::new() }
    }

    /// Returns `None` if the chain is empty or no execution yields its base root.
    pub fn prove_task(&mut self, task: &ProveTask) -> Option<BatchProof> {
        let mut roots = (task.base_root, task.base_root);
        for entry in &task.chain {
            let key = (roots.1, entry.batch_digest);
            if !self.results.contains_key(&key) {
                let mut ledger = self.ledgers.get(&roots.1)?.clone();
                let outcomes = ledger.execute_batch(&entry.batch);
                let new_root = ledger.compute_root();
                self.results.insert(key, (new_root, outcomes));
                self.ledgers.insert(new_root, ledger);
            }
            roots = (roots.1, self.results[&key].0);
        }
        let entry = task.chain.last()?;
        let (previous_root, new_root) = roots;
        let (genesis_root, height) = (self.genesis_root, entry.height);
        let transition = Transition { genesis_root, height, previous_root, new_root };
        let outcomes = self.results[&(previous_root, entry.batch_digest)].1.clone();
        let mut stark = vec![0; self.model.compute_proof_bytes(outcomes.len())];
        stark.extend(compute_tag(&transition, &entry.batch.collect_operations(), &outcomes).0);
        let (batch_id, batch_digest) = (entry.id, entry.batch_digest);
        Some(BatchProof { batch_id, batch_digest, transition, outcomes, stark })
    }
}

fn compute_tag(
    transition: &Transition,
    operations: &[MemberOperation],
    outcomes: &[RowOutcome],
) -> Digest {
    let operations: Vec<_> =
        operations.iter().map(|signed| (signed.member, signed.operation)).collect();
    Digest::compute("simulated proof", &(transition, operations, outcomes))
}
