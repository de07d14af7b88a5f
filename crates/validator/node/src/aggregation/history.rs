//! Proves and verifies ranges of this validator's own finalized history.
//!
//! A genesis unit takes `leaf_length` positions, so that it is one job. Each batch takes one.

use std::error::Error;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};

use borsh::BorshDeserialize;
use silverbrook_aggregation::{Job, JobOutput, Position, RangeProof, Verdict, Verifier};
use silverbrook_selector::{
    self as selector, AggregationInput, Checkpoint, CircuitSelector, GenesisPlan, RangeStatement,
};
use silverbrook_storage::Storage;
use silverbrook_types::{Account, FinalizedBatch, GenesisDescriptor, Height, SignedProof, encode};

use crate::identity::Identity;
use crate::metrics::Metrics;
use crate::read_store::read_genesis_accounts;

type Result<T, E = Box<dyn Error>> = std::result::Result<T, E>;

pub(super) struct History {
    /// Weak, so that a running job does not hold the lock on storage after the node stops.
    storage: Weak<Storage>,
    accounts_file: PathBuf,
    metrics: Arc<Metrics>,
    descriptor: GenesisDescriptor,
    circuits: CircuitSelector,
    /// That of the genesis circuit, so that positions do not change at a switch.
    pub leaf_length: u64,
    /// By genesis unit.
    pub unit_step_counts: Vec<u64>,
    /// The position of height 0.
    genesis_end: Position,
    /// The start of each genesis unit. Only a position inside the genesis proof needs them.
    unit_starts: OnceLock<Vec<Checkpoint>>,
}

/// One child of a job's proof.
enum Input {
    Range(selector::RangeProof),
    Batch { start: Checkpoint, finalized: Arc<FinalizedBatch>, proof: Arc<SignedProof> },
}

impl History {
    pub fn new(
        storage: &Arc<Storage>,
        identity: &Identity,
        accounts_file: PathBuf,
        metrics: Arc<Metrics>,
    ) -> Self {
        let leaf_length = identity.circuits.genesis_circuit().get_leaf_length();
        let descriptor = identity.epochs.genesis().clone();
        Self {
            storage: Arc::downgrade(storage),
            accounts_file,
            metrics,
            circuits: identity.circuits.clone(),
            genesis_end: GenesisPlan::count_units(&descriptor) as u64 * leaf_length,
            leaf_length,
            unit_step_counts: GenesisPlan::estimate_unit_steps(&descriptor),
            descriptor,
            unit_starts: OnceLock::new(),
        }
    }

    pub fn get_position(&self, height: Height) -> Position {
        self.genesis_end + height.0
    }

    /// `None` inside the genesis proof.
    pub fn get_height(&self, position: Position) -> Option<Height> {
        position.checked_sub(self.genesis_end).map(Height)
    }

    pub fn prove_job(&self, job: &Job) -> Result<JobOutput> {
        if job.ranges.is_empty() && job.span.start < self.genesis_end {
            let accounts = self.read_genesis_accounts()?;
            let plan = GenesisPlan::new(&self.descriptor, &accounts)?;
            let unit_index = (job.span.start / self.leaf_length) as usize;
            let bytes = encode(&self.circuits.prove_genesis_unit(&plan, unit_index)?);
            return Ok(JobOutput { bytes, step_count: self.unit_step_counts[unit_index] });
        }
        let (mut inputs, mut position) = (Vec::new(), job.span.start);
        while position < job.span.end {
            if let Some(range) = job.ranges.iter().find(|range| range.span.start == position) {
                inputs.extend(decode_proofs(&range.bytes)?.into_iter().map(Input::Range));
                position = range.span.end;
            } else {
                position += 1;
                inputs.push(self.read_batch_proof(position)?);
            }
        }
        let children: Vec<_> = inputs.iter().map(Input::as_child).collect();
        let mut step_count = 0;
        let proofs = self.circuits.aggregate(&children, &mut step_count)?;
        Ok(JobOutput { bytes: proofs.iter().flat_map(encode).collect(), step_count })
    }

    /// An error is this validator's own.
    fn is_valid(&self, range: &RangeProof) -> Result<bool> {
        let Ok(proofs) = decode_proofs(&range.bytes) else { return Ok(false) };
        // First, so that only a valid proof can make this validator hash the genesis accounts.
        let Some(statement) = self.circuits.verify_ranges(&proofs) else { return Ok(false) };
        let expected = RangeStatement {
            genesis_root: self.circuits.epochs().genesis_root(),
            start: self.circuits.continue_checkpoint(self.get_checkpoint(range.span.start)?),
            end: self.get_checkpoint(range.span.end)?,
        };
        Ok(statement == expected)
    }

    fn get_checkpoint(&self, position: Position) -> Result<Checkpoint> {
        Ok(match self.get_height(position) {
            Some(Height(0)) => self
                .circuits
                .create_checkpoint(&self.circuits.epochs().get_genesis_certificate().statement, 0),
            Some(height) => {
                let finalized = match self.get_storage()?.read_batch(height) {
                    Ok(finalized) => finalized,
                    Err(error) => return self.read_aggregate_end(height)?.ok_or(error.into()),
                };
                let member_count =
                    finalized.history.as_ref().map_or(0, |entry| entry.leaf.member_count);
                self.circuits.create_checkpoint(finalized.header(), member_count.into())
            }
            None if position == 0 => Checkpoint::create_origin(&self.descriptor),
            None if position.is_multiple_of(self.leaf_length) => {
                self.get_unit_starts()?[(position / self.leaf_length) as usize]
            }
            None => return Err(format!("position {position} is inside a genesis unit").into()),
        })
    }

    /// The checkpoint at `height` if the stored aggregate ends there, which needs no batch.
    fn read_aggregate_end(&self, height: Height) -> Result<Option<Checkpoint>> {
        let stored = self.get_storage()?.read_aggregate()?;
        let Some((_, bytes)) = stored.filter(|stored| stored.0 == height) else { return Ok(None) };
        // It was verified before it was stored.
        Ok(decode_proofs(&bytes)?.last().map(|proof| proof.statement.end))
    }

    fn get_unit_starts(&self) -> Result<&[Checkpoint]> {
        if let Some(starts) = self.unit_starts.get() {
            return Ok(starts);
        }
        let accounts = self.read_genesis_accounts()?;
        let plan = GenesisPlan::new(&self.descriptor, &accounts)?;
        let starts = (0..plan.get_unit_count()).map(|unit| Ok(plan.get_statement(unit)?.start));
        let starts = starts.collect::<Result<_>>()?;
        Ok(self.unit_starts.get_or_init(|| starts))
    }

    fn read_batch_proof(&self, position: Position) -> Result<Input> {
        let height = self.get_height(position).ok_or("a job mixes ranges and a genesis unit")?;
        let storage = self.get_storage()?;
        let proof = storage.read_proof(height)?;
        let proof = proof.ok_or_else(|| format!("the proof of height {height} is not stored"))?;
        let (start, finalized) = (self.get_checkpoint(position - 1)?, storage.read_batch(height)?);
        Ok(Input::Batch { start, finalized, proof })
    }

    fn read_genesis_accounts(&self) -> Result<Vec<Account>> {
        Ok(match self.get_storage()?.read_snapshot(Height(0))? {
            Some(snapshot) => snapshot.accounts,
            None => read_genesis_accounts(&self.accounts_file)?,
        })
    }

    fn get_storage(&self) -> Result<Arc<Storage>> {
        Ok(self.storage.upgrade().ok_or("the node has stopped")?)
    }
}

impl Verifier for History {
    fn verify_range(&self, proof: &RangeProof) -> Verdict {
        match self.metrics.measure_stage("range_verification", || self.is_valid(proof)) {
            Ok(true) => Verdict::Valid,
            Ok(false) => Verdict::Invalid,
            Err(error) => {
                tracing::warn!(span = ?proof.span, %error, "cannot read the checkpoints of a range");
                Verdict::Unknown
            }
        }
    }
}

impl Input {
    fn as_child(&self) -> AggregationInput<'_> {
        match self {
            Self::Range(proof) => AggregationInput::Range(proof),
            Self::Batch { start, finalized, proof } => {
                AggregationInput::Batch { start: *start, finalized, proof: &proof.value }
            }
        }
    }
}

/// A range that spans the switch of circuit is two proofs, one after the other.
fn decode_proofs(mut bytes: &[u8]) -> std::io::Result<Vec<selector::RangeProof>> {
    let first = BorshDeserialize::deserialize(&mut bytes)?;
    Ok(if bytes.is_empty() { vec![first] } else { vec![first, borsh::from_slice(bytes)?] })
}
