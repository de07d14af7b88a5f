//! Checks one finalized state from the genesis root and a constant-size [`Bundle`], or every
//! finalized state from the batches, with [`HistoryVerifier`].
//!
//! Invariants:
//! - The genesis root is the only trusted input. Verifying keys come from this binary.
//! - A bundle's supply and state root rest on the proof alone. Its timestamp, its header digest and
//!   the states that were certified at lower heights rest on the quorum.
//! - No input causes a panic, and an error names the check that failed.

mod error;
mod follower;
mod history;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
pub use silverbrook_recursion::get_proof_parameters;
use silverbrook_recursion::{Checkpoint, RangeProof, verify_range};
use silverbrook_state::compute_state_root;
use silverbrook_types::{
    Amount, BinaryFormat, Committee, Digest, FinalityCertificate, GenesisDescriptor, GenesisRoot,
    Height, StateRoot,
};

pub use self::error::AuditError;
pub use self::follower::{AuditedHeader, FollowError, Follower, HistoryViolation};
pub use self::history::{HistoryError, HistoryVerifier, RuleViolation};

pub const MAX_BUNDLE_BYTES: usize = 1_000_000;
const FORMAT: BinaryFormat =
    BinaryFormat { name: "an audit bundle; create one with `export-proof`", magic: b"SBKAUDIT" };

/// Everything that an auditor needs besides the genesis root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    pub descriptor: GenesisDescriptor,
    /// Shows that some sequence of valid batches leads from genesis to its end.
    pub aggregate: RangeProof,
    /// The certificate of the aggregate's last height. Height 0 needs none.
    pub certificate: Option<FinalityCertificate>,
}

/// What a valid bundle establishes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AuditReport {
    pub height: Height,
    pub timestamp_ms: u64,
    pub state_root: StateRoot,
    /// The sum of all balances, at genesis and at `height`.
    pub total_supply: Amount,
    /// Identifies the history: two valid bundles of one height with different digests show a fork.
    pub header_digest: Digest,
}

/// Decodes and verifies a bundle of the ledger `genesis_root`.
pub fn verify_bundle(genesis_root: GenesisRoot, bytes: &[u8]) -> Result<AuditReport, AuditError> {
    Bundle::decode(bytes)?.verify(genesis_root)
}

impl Bundle {
    pub fn encode(&self) -> Vec<u8> {
        FORMAT.encode_file(self)
    }

    /// Checks only the encoding.
    pub fn decode(bytes: &[u8]) -> Result<Self, AuditError> {
        if bytes.len() > MAX_BUNDLE_BYTES {
            return Err(AuditError::Size(bytes.len()));
        }
        Ok(FORMAT.decode_file(bytes)?)
    }

    /// Runs on one thread, because the work is too short to repay starting one per core.
    pub fn verify(&self, genesis_root: GenesisRoot) -> Result<AuditReport, AuditError> {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
        pool.map_err(|error| AuditError::Thread(error.to_string()))?
            .install(|| self.run_checks(genesis_root))
    }

    fn run_checks(&self, genesis_root: GenesisRoot) -> Result<AuditReport, AuditError> {
        let committee = self.verify_descriptor(genesis_root)?;
        let (height, state_root) = self.verify_aggregate(genesis_root)?;
        let certificate = match &self.certificate {
            Some(certificate) => certificate.clone().verify(&committee)?,
            None if height == Height(0) => FinalityCertificate::genesis(&committee),
            None => return Err(AuditError::MissingCertificate(height)),
        };
        let header = certificate.statement;
        if header.height != height {
            return Err(AuditError::CertifiedHeight { certified: header.height, proved: height });
        }
        if header.state_root != state_root {
            return Err(AuditError::CertifiedRoot {
                certified: header.state_root,
                proved: state_root,
            });
        }
        Ok(AuditReport {
            height,
            timestamp_ms: header.timestamp_ms,
            state_root,
            total_supply: self.descriptor.total_supply,
            header_digest: header.compute_digest(),
        })
    }

    fn verify_descriptor(&self, genesis_root: GenesisRoot) -> Result<Committee, AuditError> {
        let descriptor = &self.descriptor;
        let actual = descriptor.compute_root();
        if actual != genesis_root {
            return Err(AuditError::GenesisRoot { expected: genesis_root, actual });
        }
        let committee = Committee::new(descriptor)?;
        let (expected, actual) = (get_proof_parameters(), descriptor.proof_parameters);
        if actual != expected {
            return Err(AuditError::ProofParameters { expected, actual });
        }
        // The genesis proof covers the account root and ends at whichever state root it is given.
        let expected = compute_state_root(
            descriptor.account_root.0,
            descriptor.account_count,
            &descriptor.get_quotas(),
        )?;
        if descriptor.state_root != expected {
            return Err(AuditError::GenesisStateRoot { expected, actual: descriptor.state_root });
        }
        Ok(committee)
    }

    /// Returns the proved height and state root.
    fn verify_aggregate(
        &self,
        genesis_root: GenesisRoot,
    ) -> Result<(Height, StateRoot), AuditError> {
        let statement = self.aggregate.statement;
        if statement.genesis_root != genesis_root {
            return Err(AuditError::OtherLedger {
                expected: genesis_root,
                actual: statement.genesis_root,
            });
        }
        if statement.start != Checkpoint::create_origin(&self.descriptor) {
            return Err(AuditError::Start(statement.start));
        }
        let Checkpoint::State { height, root } = statement.end else {
            return Err(AuditError::IncompleteGenesis);
        };
        verify_range(&self.aggregate)?;
        Ok((height, root))
    }
}
