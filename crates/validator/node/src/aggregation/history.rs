//! Proves and verifies ranges of this validator's own finalized history.
//!
//! A genesis unit takes `LEAF_LENGTH` positions, so that it is one job. Each batch takes one.

use std::error::Error;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};

use silverbrook_aggregation::{Job, LEAF_LENGTH, Position, RangeProof, Verdict, Verifier};
use silverbrook_circuit::OperationsDigest;
use silverbrook_recursion::{self as recursion, Checkpoint, Child, GenesisPlan, RangeStatement};
use silverbrook_storage::Storage;
use silverbrook_types::{Account, GenesisDescriptor, GenesisRoot, Height, SignedProof, encode};

use crate::identity::{Identity, read_genesis_accounts};
use crate::metrics::Metrics;

type Result<T, E = Box<dyn Error>> = std::result::Result<T, E>;

pub(super) struct History {
    /// Weak, so that a running job does not hold the lock on storage after the node stops.
    storage: Weak<Storage>,
    accounts_file: PathBuf,
    metrics: Arc<Metrics>,
    descriptor: GenesisDescriptor,
    genesis_root: GenesisRoot,
    /// The position of height 0.
    genesis_end: Position,
    /// The start of each genesis unit. Only a position inside the genesis proof needs them.
    unit_starts: OnceLock<Vec<Checkpoint>>,
}

/// One child of a job's proof.
enum Input {
    Range(recursion::RangeProof),
    Batch(Arc<SignedProof>, OperationsDigest),
}

impl History {
    pub fn new(
        storage: &Arc<Storage>,
        identity: &Identity,
        accounts_file: PathBuf,
        metrics: Arc<Metrics>,
    ) -> Self {
        let descriptor = identity.epochs.genesis().clone();
        Self {
            storage: Arc::downgrade(storage),
            accounts_file,
            metrics,
            genesis_root: identity.epochs.genesis_root(),
            genesis_end: GenesisPlan::count_units(&descriptor) as u64 * LEAF_LENGTH,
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

    pub fn prove_job(&self, job: &Job) -> Result<Vec<u8>> {
        if job.ranges.is_empty() && job.span.start < self.genesis_end {
            let accounts = self.read_genesis_accounts()?;
            let plan = GenesisPlan::new(&self.descriptor, &accounts)?;
            return Ok(encode(&recursion::prove_genesis_unit(
                &plan,
                (job.span.start / LEAF_LENGTH) as usize,
            )?));
        }
        let (mut inputs, mut position) = (Vec::new(), job.span.start);
        while position < job.span.end {
            if let Some(range) = job.ranges.iter().find(|range| range.span.start == position) {
                inputs.push(Input::Range(borsh::from_slice(&range.bytes)?));
                position = range.span.end;
            } else {
                position += 1;
                inputs.push(self.read_batch_proof(position)?);
            }
        }
        let children: Vec<_> = inputs.iter().map(Input::as_child).collect();
        Ok(encode(&recursion::KEY_SET.aggregate(&children)?))
    }

    /// An error is this validator's own.
    fn is_valid(&self, range: &RangeProof) -> Result<bool> {
        let Ok(proof) = borsh::from_slice(&range.bytes) else { return Ok(false) };
        // First, so that only a valid proof can make this validator hash the genesis accounts.
        if recursion::KEY_SET.verify_range(&proof).is_err() {
            return Ok(false);
        }
        let expected = RangeStatement {
            genesis_root: self.genesis_root,
            start: self.get_checkpoint(range.span.start)?,
            end: self.get_checkpoint(range.span.end)?,
        };
        Ok(proof.statement == expected)
    }

    fn get_checkpoint(&self, position: Position) -> Result<Checkpoint> {
        Ok(match self.get_height(position) {
            Some(height @ Height(0)) => {
                Checkpoint::State { height, root: self.descriptor.state_root }
            }
            Some(height) => {
                let certificate = self.get_storage()?.read_certificate(height)?;
                Checkpoint::State { height, root: certificate.statement.state_root }
            }
            None if position == 0 => Checkpoint::create_origin(&self.descriptor),
            None if position.is_multiple_of(LEAF_LENGTH) => {
                self.get_unit_starts()?[(position / LEAF_LENGTH) as usize]
            }
            None => return Err(format!("position {position} is inside a genesis unit").into()),
        })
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
        let finalized = storage.read_batch(height)?;
        let operations = finalized.batch.collect_operations();
        Ok(Input::Batch(proof, OperationsDigest::compute(&operations, &finalized.outcomes)?))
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
    fn as_child(&self) -> Child<'_> {
        match self {
            Self::Range(proof) => Child::Range(proof),
            Self::Batch(proof, operations_digest) => Child::Batch {
                transition: &proof.value.transition,
                operations_digest,
                proof: &proof.value.stark,
            },
        }
    }
}
