//! Errors of the library's calls, of one HTTP call and of verification.

use std::time::Duration;

use silverbrook_api::{ErrorCode, Problem};
use silverbrook_types::{
    AccountId, Epoch, GenesisError, GenesisRoot, GrantRootError, Height, LaneError, RequestError,
    SealError, ValidatorIndex, VerificationError,
};

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("{actual} validator URLs were given, but genesis has {expected} validators")]
    UrlCount { actual: usize, expected: usize },
    #[error("{0:?} is not a URL of the form http://HOST:PORT, https://HOST or https://HOST#proxy")]
    Url(String),
    #[error("validator {index} does not exist: the ledger has {count} validators")]
    UnknownValidator { index: ValidatorIndex, count: usize },
    #[error(
        "no member has this transfer key in epoch {0}: it was rotated or revoked, or belongs to \
         another ledger"
    )]
    UnknownKey(Epoch),
    #[error(
        "validators are unreachable: {answer_count} answered, and {required_count} must confirm \
         that epoch {epoch} is the latest"
    )]
    UnconfirmedEpoch { epoch: Epoch, answer_count: usize, required_count: usize },
    #[error(
        "this host has read payments of epoch {stored}, but the validators show only epoch {latest} \
         and no restart; start the validators that have their data"
    )]
    MissingEpoch { stored: Epoch, latest: Epoch },
    #[error(
        "a restart of the ledger has discarded height {0}, which this process had verified, so its \
         check of the idempotency keys is void; start it again"
    )]
    DiscardedHeight(Height),
    #[error("no quorum of validators confirmed the ledger's latest height within {0:.1?}")]
    UnconfirmedHeight(Duration),
    #[error("the member is frozen, so validators refuse its requests")]
    Frozen,
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("the limit of {0} pending operations is reached; nothing was sent, so retry later")]
    QueueFull(usize),
    #[error(
        "the operations waited over max_queue_delay, {0:.1?}; nothing was sent, so retry later"
    )]
    QueueTimeout(Duration),
    #[error("no verified response within {timeout:.1?}; {}", describe_last_error(.last_error))]
    Timeout { timeout: Duration, last_error: Option<(ValidatorIndex, CallError)> },
    #[error("validator {0}: {1}")]
    Validator(ValidatorIndex, CallError),
    #[error(
        "some validators have pruned the heights below {first_height}, and others that may keep them \
         do not answer; retry later, or start at that height"
    )]
    UnconfirmedPruning { first_height: Height },
    /// Too few validators keep the answer, and a correct one has pruned it.
    #[error("the validators have pruned this history: {0}")]
    Pruned(Problem),
    /// A refusal that holds for the whole ledger.
    #[error(transparent)]
    Refused(Problem),
    #[error(
        "this answer has no proof, and no {threshold} of the {validator_count} validators with a \
         URL agree on it; add URLs, or name a validator that you trust"
    )]
    NoAgreement { threshold: usize, validator_count: usize },
}

/// The failure of one call to one validator.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    #[error("{0}")]
    Transport(String),
    #[error(transparent)]
    Refused(#[from] Problem),
    /// No correct validator sends such a response.
    #[error("invalid response: {0}")]
    Invalid(#[from] ProofError),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("malformed data: {0}")]
    Malformed(String),
    #[error("the body exceeds the limit of {0} bytes")]
    TooLarge(usize),
    #[error("the genesis root is {actual}, expected {expected}")]
    GenesisRoot { actual: GenesisRoot, expected: GenesisRoot },
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Signature(#[from] VerificationError),
    #[error(transparent)]
    Grants(#[from] GrantRootError),
    #[error("invalid epoch chain: {0}")]
    EpochChain(#[from] SealError),
    #[error("two different headers are certified at height {0}: the ledger has forked")]
    Fork(Height),
    #[error("height {actual} is below the requested minimum {minimum}")]
    Stale { actual: Height, minimum: Height },
    #[error("the receipt is for another request")]
    OtherRequest,
    #[error("height {0} is not the requested one")]
    OtherHeight(Height),
    #[error("the receipt is not under the certified receipt root of height {0}")]
    ReceiptPath(Height),
    #[error("the proof of account {0} does not match the certified state root of height {1}")]
    AccountPath(AccountId, Height),
    #[error("the accounts do not match the certified state root of height {0}")]
    StateRoot(Height),
    #[error("the statement of absence is not for this request at a time past its expiry")]
    Absence,
    #[error(transparent)]
    Lane(#[from] LaneError),
}

fn describe_last_error(last_error: &Option<(ValidatorIndex, CallError)>) -> String {
    match last_error {
        Some((validator, CallError::Refused(problem)))
            if problem.code == ErrorCode::ExpiryTooLate =>
        {
            format!("this host's clock is ahead of that of validator {validator}: {problem}")
        }
        Some((validator, error)) => format!("last error, from validator {validator}: {error}"),
        None => "the validators that were asked are silent or still waiting".to_owned(),
    }
}
