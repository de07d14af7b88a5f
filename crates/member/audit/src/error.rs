//! The checks that a bundle can fail. Each message starts with the name of its check.

use silverbrook_selector::{Checkpoint, RangeError, UnknownParametersError};
use silverbrook_state::StateError;
use silverbrook_types::{
    Digest, FormatError, GenesisError, GenesisRoot, Height, SealError, StateRoot, VerificationError,
};

use crate::MAX_BUNDLE_BYTES;

/// A message includes its cause, so no variant has a `source`, which a report would print again.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display, derive_more::From)]
pub enum AuditError {
    #[display("bundle size: {_0} bytes exceed the limit of {MAX_BUNDLE_BYTES}")]
    Size(usize),
    #[display("bundle format: {_0}")]
    #[from]
    Format(FormatError),
    #[display(
        "genesis root: the bundle is of ledger {actual}, expected {expected}; it is another \
         ledger's, or its genesis descriptor is damaged"
    )]
    GenesisRoot { expected: GenesisRoot, actual: GenesisRoot },
    #[display("epoch chain: {_0}")]
    #[from]
    EpochChain(SealError),
    #[display("genesis descriptor: {_0}")]
    #[from]
    Descriptor(GenesisError),
    #[display("proof parameters: {_0}")]
    #[from]
    ProofParameters(UnknownParametersError),
    #[display("genesis state: {_0}")]
    #[from]
    GenesisState(StateError),
    #[display("genesis state: the root is {actual}, but the accounts and quotas give {expected}")]
    GenesisStateRoot { expected: StateRoot, actual: StateRoot },
    #[display("aggregate ledger: the proof is for ledger {actual}, expected {expected}")]
    OtherLedger { expected: GenesisRoot, actual: GenesisRoot },
    #[display(
        "aggregate start: the proof does not start at this ledger's genesis accounts and supply"
    )]
    Start(Checkpoint),
    #[display("aggregate end: the proof ends within the genesis proof; export a later bundle")]
    IncompleteGenesis,
    #[display(
        "aggregate proof: it does not verify, so the bundle is damaged or forged; export it again, \
         or from another validator"
    )]
    #[from]
    Proof(RangeError),
    #[display("certificate: there is none for height {_0}")]
    MissingCertificate(Height),
    #[display("certificate: {_0}")]
    #[from]
    Certificate(VerificationError),
    #[display("certificate height: it is {certified}, but the proof ends at {proved}")]
    CertifiedHeight { certified: Height, proved: Height },
    #[display(
        "certificate state root: the validators signed {certified}, but the proof gives {proved}"
    )]
    CertifiedRoot { certified: StateRoot, proved: StateRoot },
    #[display(
        "certificate history root: the validators did not sign {proved}, which the proof gives"
    )]
    CertifiedHistory { proved: Digest },
    #[display(
        "aggregate epoch: the proof has another circuit, switch height or member count than the \
         seals give"
    )]
    EpochMismatch,
    #[display("freshness: the bundle ends at height {height}, below {min_height}")]
    Freshness { height: Height, min_height: Height },
    #[display("no check ran, because a thread could not be started: {_0}")]
    Thread(String),
}

impl std::error::Error for AuditError {}
