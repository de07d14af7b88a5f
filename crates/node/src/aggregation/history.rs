//! Proves and verifies ranges of this validator's own finalized history.
//!
//! A genesis unit takes `UNIT_LENGTH` positions, so that it is one job. Each batch takes one.

use std::error::Error;
use std::sync::{Arc, OnceLock, Weak};

use silverbrook_aggregation::{Backend, Job, Position, RangeProof, Span};
use silverbrook_circuit::OperationsDigest;
use silverbrook_recursion::{self as recursion, Checkpoint, Child, GenesisPlan, RangeStatement};
use silverbrook_types::{Account, GenesisDescriptor, GenesisRoot, Height, SignedProof, encode};

use crate::NodeError;
use crate::identity::read_genesis_accounts;
use crate::services::Services;

const UNIT_LENGTH: u64 = recursion::MAX_STEP_BATCHES as u64;

type Result<T, E = Box<dyn Error>> = std::result::Result<T, E>;

pub(super) struct History {
    /// Weak, so that a running job does not hold the lock on storage after the node stops.
    services: Weak<Services>,
    descriptor: GenesisDescriptor,
    genesis_root: GenesisRoot,
    /// The position of height 0.
    genesis_end: Position,
    /// The start of each genesis unit. Only a position inside the genesis proof needs them.
    unit_starts: OnceLock<Vec<Checkpoint>>,
}

impl History {
    pub fn new(services: &Arc<Services>) -> Self {
        let descriptor = services.identity.genesis.clone();
        Self {
            services: Arc::downgrade(services),
            genesis_root: services.identity.committee.genesis_root(),
            genesis_end: GenesisPlan::count_units(&descriptor) as u64 * UNIT_LENGTH,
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

    pub fn read_aggregate(&self) -> Result<Option<RangeProof>, NodeError> {
        let Some(services) = self.services.upgrade() else { return Ok(None) };
        Ok(services.storage.read_aggregate()?.map(|(height, bytes)| RangeProof {
            span: Span { start: 0, end: self.get_position(height) },
            bytes: Arc::new(bytes),
        }))
    }

    fn prove_job(&self, job: &Job) -> Result<recursion::RangeProof> {
        let remainder = job.get_remainder();
        if job.ranges.is_empty() && remainder.start < self.genesis_end {
            let accounts = self.read_genesis_accounts()?;
            let plan = GenesisPlan::new(&self.descriptor, &accounts)?;
            return Ok(plan.prove_unit((remainder.start / UNIT_LENGTH) as usize)?);
        }
        let ranges = job.ranges.iter().map(|range| borsh::from_slice(&range.bytes));
        let ranges: Vec<recursion::RangeProof> = ranges.collect::<Result<_, _>>()?;
        let batches = (remainder.start + 1..=remainder.end).map(|end| self.read_batch_proof(end));
        let batches: Vec<_> = batches.collect::<Result<_>>()?;
        let batches = batches.iter().map(|(proof, operations_digest)| Child::Batch {
            transition: &proof.value.transition,
            operations_digest,
            proof: &proof.value.stark,
        });
        let children: Vec<_> = ranges.iter().map(Child::Range).chain(batches).collect();
        Ok(recursion::aggregate(&children)?)
    }

    fn verify_proof(&self, range: &RangeProof) -> Result<()> {
        let proof: recursion::RangeProof = borsh::from_slice(&range.bytes)?;
        // First, so that only a valid proof can make this validator hash the genesis accounts.
        recursion::verify_range(&proof)?;
        let expected = RangeStatement {
            genesis_root: self.genesis_root,
            start: self.get_checkpoint(range.span.start)?,
            end: self.get_checkpoint(range.span.end)?,
        };
        if proof.statement != expected {
            return Err(format!("it proves {:?}, expected {expected:?}", proof.statement).into());
        }
        Ok(())
    }

    fn get_checkpoint(&self, position: Position) -> Result<Checkpoint> {
        Ok(match self.get_height(position) {
            Some(height @ Height(0)) => {
                Checkpoint::State { height, root: self.descriptor.state_root }
            }
            Some(height) => {
                let certificate = self.get_services()?.storage.read_certificate(height)?;
                Checkpoint::State { height, root: certificate.statement.state_root }
            }
            None if position == 0 => Checkpoint::create_origin(&self.descriptor),
            None if position.is_multiple_of(UNIT_LENGTH) => {
                self.get_unit_starts()?[(position / UNIT_LENGTH) as usize]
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

    fn read_batch_proof(&self, position: Position) -> Result<(Arc<SignedProof>, OperationsDigest)> {
        let height = self.get_height(position).ok_or("a job mixes ranges and a genesis unit")?;
        let storage = &self.get_services()?.storage;
        let proof = storage.read_proof(height)?;
        let proof = proof.ok_or_else(|| format!("the proof of height {height} is not stored"))?;
        let finalized = storage.read_batch(height)?;
        let operations = finalized.batch.collect_operations();
        Ok((proof, OperationsDigest::compute(&operations, &finalized.outcomes)?))
    }

    fn read_genesis_accounts(&self) -> Result<Vec<Account>> {
        let services = self.get_services()?;
        Ok(match services.storage.read_snapshot(Height(0))? {
            Some(snapshot) => snapshot.accounts,
            None => read_genesis_accounts(&services.config.accounts_file)?,
        })
    }

    fn get_services(&self) -> Result<Arc<Services>> {
        Ok(self.services.upgrade().ok_or("the node has stopped")?)
    }
}

impl Backend for History {
    fn prove_range(&self, job: &Job) -> Result<Vec<u8>, String> {
        self.prove_job(job).map(|proof| encode(&proof)).map_err(|error| error.to_string())
    }

    fn verify_range(&self, proof: &RangeProof) -> Result<(), String> {
        self.verify_proof(proof).map_err(|error| error.to_string())
    }
}
