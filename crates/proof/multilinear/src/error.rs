//! Errors of key generation and verification.

use silverbrook_stark::MIN_SECURITY_BITS;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum KeyError {
    #[error("there are no tables, expected at least one")]
    NoTables,
    #[error("table {index}: {reason}")]
    Table { index: usize, reason: String },
    #[error("bus {bus} has messages of {expected} and of {actual} fields, expected one width")]
    BusWidth { bus: String, expected: usize, actual: usize },
    #[error("the bus counts can sum to {0}, expected a total below the field order")]
    CountOverflow(u64),
    #[error("the circuit has {0:.1} proven bits, expected at least {MIN_SECURITY_BITS}")]
    SecurityLevel(f64),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("got {actual} public values, expected {expected}")]
    PublicValueCount { expected: usize, actual: usize },
    #[error("the proof ends before word {index}")]
    Truncated { index: usize },
    #[error("word {index} of the proof is {value}, expected a value below the field order")]
    NonCanonicalWord { index: usize, value: u32 },
    #[error("the proof has data after its {word_count} words")]
    TrailingData { word_count: usize },
    #[error("the proof fails the {} check", .0.get_name())]
    Failed(Check),
}

/// An equation that the verifier checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    BusBalance,
    BusLayer,
    Constraints,
    HashRound,
    HashInput,
    ProofOfWork,
    MerkleRoot,
    Opening,
}

impl Check {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::BusBalance => "bus balance",
            Self::BusLayer => "bus layer",
            Self::Constraints => "constraints",
            Self::HashRound => "hash round",
            Self::HashInput => "hash input",
            Self::ProofOfWork => "proof of work",
            Self::MerkleRoot => "Merkle root",
            Self::Opening => "opening",
        }
    }
}
