//! Errors of the state and of account proofs.

use silverbrook_stark::hash::NonCanonicalLimb;
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_MEMBERS, MAX_SUPPLY};
use silverbrook_types::{AccountId, MemberIndex, RowOutcome, StateRoot};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error("{count} members exceed the limit of {MAX_MEMBERS}")]
    TooManyMembers { count: usize },
    #[error(
        "accounts plus quotas total {count}, over the limit of {MAX_ACCOUNTS}; lower the quotas"
    )]
    TooManyAccounts { count: u64 },
    #[error("a quota change names member {member}, expected an index below {member_count}")]
    UnknownMember { member: MemberIndex, member_count: usize },
    #[error("balances sum to {supply}, over the limit of {MAX_SUPPLY}")]
    SupplyTooLarge { supply: u128 },
    #[error("account {id} has owner {owner}, expected a member index below {member_count}")]
    UnknownOwner { id: AccountId, owner: MemberIndex, member_count: usize },
    #[error("invalid account root: {0}")]
    AccountRoot(#[from] NonCanonicalLimb),
    #[error("got {outcome_count} outcomes for {operation_count} operations, expected one each")]
    OutcomeCount { operation_count: usize, outcome_count: usize },
    #[error(
        "operation {index} cannot have outcome {outcome:?} in this state; apply batches in order"
    )]
    InapplicableOutcome { index: usize, outcome: RowOutcome },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccountProofError {
    #[error("invalid digest in account proof: {0}")]
    Digest(#[from] NonCanonicalLimb),
    #[error("account proof for id {id} yields state root {actual}, expected {expected}")]
    RootMismatch { id: AccountId, expected: StateRoot, actual: StateRoot },
}
