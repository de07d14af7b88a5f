use crate::limits::{
    MAX_ACCOUNTS, MAX_CHANGE_ACTIONS, MAX_KEPT_RESTART_DEPTH, MAX_KEPT_SEAL_BYTES, MAX_MEMBERS,
    MAX_NAME_BYTES, MIN_EPOCH_MS,
};
use crate::{Authority, Epoch, Height, MemberIndex, RulesError, Setting, VerificationError};

/// The next step while a restarted ledger waits for absent validators (rule D5).
pub const RESTART_WAIT_ADVICE: &str = "A missing validator may hold a later saved height, so start \
    those that `silverbrook status` names. If one is gone for good, each member that has lost its \
    voting record stops its validator, repeats `change apply` with `--without-validator INDEX`, and \
    starts it again";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("the change has {0} actions, expected 1 to {MAX_CHANGE_ACTIONS}")]
    ActionCount(usize),
    #[error("member {0} does not exist")]
    UnknownMember(MemberIndex),
    #[error(
        "the change has sequence number {actual}, but the next change of {authority} has \
         {expected}: it or another change was applied since it was proposed"
    )]
    Sequence { authority: Authority, actual: u32, expected: u32 },
    #[error("the change expired at {expiry_ms}; the time is {now_ms}")]
    Expired { expiry_ms: u64, now_ms: u64 },
    #[error("member {0} alone may only change its own keys, each once; this change needs a quorum")]
    NeedsQuorum(MemberIndex),
    #[error(
        "member {0} is frozen, so it can only revoke its transfer key; its keys change with --by-quorum"
    )]
    Frozen(MemberIndex),
    #[error(
        "member {member} has changed its keys too often; retry in {delay_ms} ms. It can revoke its \
         transfer key at any time"
    )]
    RateLimited { member: MemberIndex, delay_ms: u64 },
    #[error(
        "a quorum is replacing the admin key of member {0}; until the new key is installed, the member \
         can only revoke its transfer key, and other keys change with --by-quorum"
    )]
    UnderNotice(MemberIndex),
    #[error(
        "the notice period of the new admin key of member {member} ends in {} h {} min; retry then",
        minutes / 60, minutes % 60
    )]
    NoticePeriod { member: MemberIndex, minutes: u64 },
    #[error("no replacement of the admin key of member {0} is pending")]
    NoNotice(MemberIndex),
    #[error("the change has {actual} approvals, but needs {expected}")]
    TooFewApprovals { actual: usize, expected: usize },
    #[error("the approvals are not in increasing order of members")]
    ApprovalOrder,
    #[error("member {0} has no vote on this change")]
    IneligibleApprover(MemberIndex),
    #[error("the approval of member {0} does not match this change and the member's admin key")]
    Approval(MemberIndex),
    #[error(
        "a new key of {0:?} lacks a valid proof of possession for that name, this ledger and these approvers"
    )]
    Possession(String),
    #[error("a new key is already a key of member {0}")]
    DuplicateKey(MemberIndex),
    #[error("a new key is a retired key of member {0}, and may be stolen; generate another")]
    RetiredKey(MemberIndex),
    #[error(
        "a key of member {0} was replaced or revoked after this change was proposed, so the new key in \
         it may be stolen too; run `rotate-key` again, on a host that you trust"
    )]
    Superseded(MemberIndex),
    #[error(
        "member {0} has no transfer key; `rotate-key` installs one, and voids every pending rotation"
    )]
    NoTransferKey(MemberIndex),
    #[error("member {0} has no admin key, so it needs its transfer key to approve changes")]
    NoAdminKey(MemberIndex),
    #[error("member {0} has no validator")]
    NoValidator(MemberIndex),
    #[error(
        "a member's name must be new, and have 1 to {MAX_NAME_BYTES} bytes and no control character"
    )]
    Name,
    #[error("the ledger would have more than {MAX_MEMBERS} members, removed ones included")]
    MemberCount,
    #[error(
        "the change leaves no working quorum: {quorum} of {validator_count} validators would have \
         to vote, but only {continuing_count} are validators now; add members in smaller steps"
    )]
    NoQuorum { continuing_count: usize, quorum: usize, validator_count: usize },
    #[error(
        "the change removes {removed_count} validators, which may alone hold the last heights; remove \
         at most {max_count} in one change"
    )]
    TooManyRemovals { removed_count: usize, max_count: usize },
    #[error("quota {0} exceeds the limit of {MAX_ACCOUNTS}")]
    Quota(u32),
    #[error("this ledger runs circuit 1, which cannot change a quota")]
    QuotaNeedsCircuit2,
    #[error("this ledger already runs circuit 2")]
    AlreadyOnCircuit2,
    #[error("{setting} is {value}, expected {} to {}", setting.get_range().start(), setting.get_range().end())]
    Setting { setting: Setting, value: u64 },
    #[error("rules version {actual} is not above the present version {current}")]
    RulesVersion { actual: u16, current: u16 },
    #[error("{0}; add --switch-circuit")]
    RulesCircuit(RulesError),
    #[error(transparent)]
    Rules(RulesError),
    #[error("a restart is installed on stopped validators; a running ledger does not order it")]
    Restart,
}

impl ChangeError {
    /// Whether a validator with another clock can find the same change valid.
    pub fn is_clock_dependent(&self) -> bool {
        use ChangeError::*;
        match self {
            Expired { .. } | RateLimited { .. } | NoticePeriod { .. } => true,
            ActionCount(_)
            | UnknownMember(_)
            | Sequence { .. }
            | NeedsQuorum(_)
            | Frozen(_)
            | UnderNotice(_)
            | NoNotice(_)
            | TooFewApprovals { .. }
            | ApprovalOrder
            | IneligibleApprover(_)
            | Approval(_)
            | Possession(_)
            | DuplicateKey(_)
            | RetiredKey(_)
            | Superseded(_)
            | NoTransferKey(_)
            | NoAdminKey(_)
            | NoValidator(_)
            | Name
            | MemberCount
            | NoQuorum { .. }
            | Quota(_)
            | QuotaNeedsCircuit2
            | AlreadyOnCircuit2
            | Setting { .. }
            | RulesVersion { .. }
            | RulesCircuit(_)
            | Rules(_)
            | TooManyRemovals { .. }
            | Restart => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("the seal ends epoch {actual}, expected epoch {expected}")]
    Epoch { actual: Epoch, expected: Epoch },
    #[error("a seal needs at least one change, in increasing order of authorities, and no request")]
    Form,
    #[error("the seal is {0} ms after the epoch's start, expected at least {MIN_EPOCH_MS}")]
    TooEarly(u64),
    #[error(transparent)]
    Change(#[from] ChangeError),
    #[error(
        "expected the kept seals of a restart to be a chain of at most {MAX_KEPT_SEAL_BYTES} bytes, \
         with at most {MAX_KEPT_RESTART_DEPTH} nested restarts"
    )]
    KeptSeals,
    #[error("the header of height {0} does not belong to the seal")]
    Header(Height),
    #[error(transparent)]
    Certificate(#[from] VerificationError),
    #[error(
        "epoch {0} has two different valid seals: a restart has discarded one of them, or a quorum has \
         forked the ledger"
    )]
    Conflict(Epoch),
}
