//! Checks one finalized state from the genesis root and a constant-size [`Bundle`], or every
//! finalized state from the batches, with [`HistoryVerifier`].
//!
//! Invariants:
//! - The genesis root is the only trusted input. Verifying keys come from this binary.
//! - A bundle's supply, state root and history root rest on the proof alone. Its timestamp and its
//!   header digest rest on the quorum. So does a state that was certified at a lower height, until
//!   [`AuditReport::verify_inclusion`] has checked its path.
//! - No input causes a panic, and an error names the check that failed.

mod error;
mod evidence;
mod follower;
mod history;
mod inclusion;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
pub use silverbrook_circuit2::history::InclusionProof;
use silverbrook_selector::{Checkpoint, CircuitSelector, RangeProof};
use silverbrook_state::compute_state_root;
use silverbrook_types::limits::MAX_SEAL_CHAIN_BYTES;
use silverbrook_types::{
    Amount, BinaryFormat, Digest, EpochHistory, FinalityCertificate, FinalityHeader,
    GenesisDescriptor, GenesisRoot, Height, SealChain, StateRoot,
};

pub use self::error::AuditError;
pub use self::evidence::HeightEvidence;
pub use self::follower::{AuditedHeader, FollowError, Follower, HistoryViolation};
pub use self::history::{HistoryError, HistoryVerifier, ReplayCheckpoint, RuleViolation};
pub use self::inclusion::{
    InclusionError, MAX_PATH_BYTES, decode_path, encode_path, verify_operations,
};

pub const MAX_BUNDLE_BYTES: usize = 1_000_000 + MAX_SEAL_CHAIN_BYTES;
const FORMAT: BinaryFormat =
    BinaryFormat { name: "an audit bundle; create one with `export-proof`", magic: b"SBKAUDIT" };

/// Everything that an auditor needs besides the genesis root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Bundle {
    pub descriptor: GenesisDescriptor,
    /// Shows that some sequence of valid batches leads from genesis to its end.
    pub aggregate: RangeProof,
    /// The certificate of the aggregate's last height. Height 0 needs none.
    pub certificate: Option<FinalityCertificate>,
    /// Leads to the epoch of `certificate`.
    pub seals: SealChain,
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
    pub genesis_state_root: StateRoot,
    /// `None` under circuit 1.
    pub history: Option<AuditedHistory>,
}

/// The accumulator of the state roots from `first_height` to the audited height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AuditedHistory {
    pub root: Digest,
    pub first_height: Height,
}

/// Decodes and verifies a bundle of the ledger `genesis_root`.
pub fn verify_bundle(genesis_root: GenesisRoot, bytes: &[u8]) -> Result<AuditReport, AuditError> {
    Bundle::decode(bytes)?.verify(genesis_root)
}

impl BorshDeserialize for Bundle {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (descriptor, aggregate, certificate) =
            <(_, _, Option<FinalityCertificate>)>::deserialize_reader(reader)?;
        let epoch = certificate.as_ref().map(|certificate| certificate.statement.epoch);
        let seals = SealChain::read_to(reader, epoch.unwrap_or_default())?;
        Ok(Self { descriptor, aggregate, certificate, seals })
    }
}

impl Bundle {
    pub fn new(
        epochs: &EpochHistory,
        aggregate: RangeProof,
        certificate: Option<FinalityCertificate>,
    ) -> Self {
        let epoch = certificate.as_ref().map(|certificate| certificate.statement.epoch);
        let seals = epochs.get_chain_to(epoch.unwrap_or_default());
        Self { descriptor: epochs.genesis().clone(), aggregate, certificate, seals }
    }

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

    pub fn verify(&self, genesis_root: GenesisRoot) -> Result<AuditReport, AuditError> {
        self.verify_with(&self.start_history(genesis_root)?)
    }

    /// Epoch 0 of the ledger `genesis_root`.
    pub fn start_history(&self, genesis_root: GenesisRoot) -> Result<EpochHistory, AuditError> {
        let actual = self.descriptor.compute_root();
        if actual != genesis_root {
            return Err(AuditError::GenesisRoot { expected: genesis_root, actual });
        }
        Ok(EpochHistory::new(self.descriptor.clone())?)
    }

    /// Verifies only the seals that `epochs` lacks, and appends them to it.
    pub fn verify_with(&self, epochs: &EpochHistory) -> Result<AuditReport, AuditError> {
        if self.descriptor != *epochs.genesis() {
            let (expected, actual) = (epochs.genesis_root(), self.descriptor.compute_root());
            return Err(AuditError::GenesisRoot { expected, actual });
        }
        epochs.append_seals(&self.seals.0)?;
        // The rest is too short to repay starting one thread per core.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
        pool.map_err(|error| AuditError::Thread(error.to_string()))?
            .install(|| self.run_checks(epochs))
    }

    fn run_checks(&self, epochs: &EpochHistory) -> Result<AuditReport, AuditError> {
        let selector = CircuitSelector::new(epochs)?;
        self.verify_descriptor()?;
        let (height, state_root) = self.verify_aggregate(&selector)?;
        let certificate = match &self.certificate {
            Some(certificate) => epochs.verify_certificate(certificate.clone())?,
            None if height == Height(0) => epochs.get_genesis_certificate(),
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
            genesis_state_root: self.descriptor.state_root,
            history: self.check_history(&selector, &header)?,
        })
    }

    /// Checks the parts of the aggregate's last checkpoint that circuit 2 adds.
    fn check_history(
        &self,
        selector: &CircuitSelector,
        header: &FinalityHeader,
    ) -> Result<Option<AuditedHistory>, AuditError> {
        let end = self.aggregate.statement.end;
        let mut member_count =
            selector.epochs().get_epoch(header.epoch)?.members.member_count() as u32;
        let mut history = None;
        if let Checkpoint::History(end) = end {
            if header.height > Height(0) && header.history_root != Some(end.history_root) {
                return Err(AuditError::CertifiedHistory { proved: end.history_root });
            }
            // A bundle does not hold the seal of its last height, which may add members.
            if header.is_seal {
                member_count = member_count.max(end.member_count);
            }
            history = Some(AuditedHistory {
                root: end.history_root,
                first_height: end.switch_height.next(),
            });
        }
        let is_expected = end == selector.create_checkpoint(header, member_count);
        is_expected.then_some(history).ok_or(AuditError::EpochMismatch)
    }

    fn verify_descriptor(&self) -> Result<(), AuditError> {
        let descriptor = &self.descriptor;
        // The genesis proof covers the account root and ends at whichever state root it is given.
        let expected = compute_state_root(
            descriptor.account_root.0,
            descriptor.account_count,
            &descriptor.get_quotas(),
        )?;
        if descriptor.state_root != expected {
            return Err(AuditError::GenesisStateRoot { expected, actual: descriptor.state_root });
        }
        Ok(())
    }

    /// Returns the proved height and state root.
    fn verify_aggregate(
        &self,
        selector: &CircuitSelector,
    ) -> Result<(Height, StateRoot), AuditError> {
        let (statement, genesis_root) =
            (self.aggregate.statement, selector.epochs().genesis_root());
        if statement.genesis_root != genesis_root {
            return Err(AuditError::OtherLedger {
                expected: genesis_root,
                actual: statement.genesis_root,
            });
        }
        if statement.start != Checkpoint::create_origin(&self.descriptor) {
            return Err(AuditError::Start(statement.start));
        }
        let (height, root) = match statement.end {
            Checkpoint::Genesis(_) => return Err(AuditError::IncompleteGenesis),
            Checkpoint::State { height, root } => (height, root),
            Checkpoint::History(end) => (end.height, end.root),
        };
        selector.verify_range(&self.aggregate)?;
        Ok((height, root))
    }
}
