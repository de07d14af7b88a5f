//! The checks that a bundle can fail. Each message starts with the name of its check.

use silverbrook_recursion::{Checkpoint, RangeError};
use silverbrook_state::StateError;
use silverbrook_types::{
    Digest, FormatError, GenesisError, GenesisRoot, Height, StateRoot, VerificationError,
};

use crate::MAX_BUNDLE_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuditError {
    #[error("bundle size: {0} bytes exceed the limit of {MAX_BUNDLE_BYTES}")]
    Size(usize),
    #[error("bundle format: {0}")]
    Format(#[from] FormatError),
    #[error("genesis root: the bundle is of ledger {actual}, expected {expected}")]
    GenesisRoot { expected: GenesisRoot, actual: GenesisRoot },
    #[error("genesis descriptor: {0}")]
    Descriptor(#[from] GenesisError),
    #[error(
        "proof parameters: the ledger uses {actual}, but this release has {expected}; audit with \
         the release that created the ledger"
    )]
    ProofParameters { expected: Digest, actual: Digest },
    #[error("genesis state: {0}")]
    GenesisState(#[from] StateError),
    #[error("genesis state: the root is {actual}, but the accounts and quotas give {expected}")]
    GenesisStateRoot { expected: StateRoot, actual: StateRoot },
    #[error("aggregate ledger: the proof is for ledger {actual}, expected {expected}")]
    OtherLedger { expected: GenesisRoot, actual: GenesisRoot },
    #[error("aggregate start: the proof starts at {0:?}, expected the start of the genesis proof")]
    Start(Checkpoint),
    #[error("aggregate end: the proof ends within the genesis proof; export a later bundle")]
    IncompleteGenesis,
    #[error("aggregate proof: {0}")]
    Proof(#[from] RangeError),
    #[error("certificate: there is none for height {0}")]
    MissingCertificate(Height),
    #[error("certificate: {0}")]
    Certificate(#[from] VerificationError),
    #[error("certificate height: it is {certified}, but the proof ends at {proved}")]
    CertifiedHeight { certified: Height, proved: Height },
    #[error(
        "certificate state root: the validators signed {certified}, but the proof gives {proved}"
    )]
    CertifiedRoot { certified: StateRoot, proved: StateRoot },
    #[error("no check ran, because a thread could not be started: {0}")]
    Thread(String),
}
