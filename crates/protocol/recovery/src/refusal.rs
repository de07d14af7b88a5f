use itertools::Itertools;
use silverbrook_types::{
    AccountId, ChangeError, Digest, Ed25519PublicKey, Height, MemberIndex, SealError,
    ValidatorIndex,
};

use crate::{KnownChain, Losses};

/// Why a member does not propose, approve or install a restart.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(
        "expected the actions restart, bind_signatures and keep_membership; propose the restart \
         again with this release"
    )]
    EarlierRelease,
    #[error("restart_proof is of another header than the change names")]
    OtherHeader,
    #[error("the discarded seals of the restart are invalid: {0}")]
    KeptSeals(#[from] SealError),
    #[error("the ledger would refuse this restart: {0}")]
    Invalid(#[from] ChangeError),
    #[error(
        "--validators names {}, but the restart has the validators {}. A member that joined later \
         may alone hold the last heights, so have it propose the restart. If all its data is lost \
         too, declare the restart's validators, and admit that member again afterwards",
        declared.iter().join(","),
        validators.iter().join(",")
    )]
    OtherValidators { declared: Vec<ValidatorIndex>, validators: Vec<ValidatorIndex> },
    #[error(
        "{intact_count} approvals are from validators with intact voting records, but only \
         {required_count} would show that no member joined after the restart's height. Collect more, \
         or propose again with `--validators LIST`: the indexes of the validators at the halt, from \
         the cooperative's own records, such as 0-3"
    )]
    UndeclaredValidators { intact_count: usize, required_count: usize },
    #[error(
        "the restart is after height {height}, but data_dir has finalized height {finalized_height}, \
         which it discards; propose a restart from this validator instead"
    )]
    FinalizedHeight { height: Height, finalized_height: Height },
    #[error(
        "the restart is after height {height}, but {losses}. Propose it from a validator or a restored \
         backup that has those heights, or after `history import --prove-later-heights` of their \
         archives. If none has them, `--discard-through {last_height}` gives up every transfer, account and \
         lock in them"
    )]
    LostHeights { height: Height, last_height: Height, losses: Losses },
    #[error(
        "the proposal assumes that the restart loses no saved height, but {0}. Propose it from a \
         validator that has those heights, or else again with `--retire-accounts 1000`"
    )]
    UndeclaredLoss(Losses),
    #[error(
        "the proposal assumes that the restart loses no saved height, but that needs {required_count} \
         approvals from validators with intact voting records, and there are {intact_count}. Collect \
         more, or propose again with `--retire-accounts 1000`"
    )]
    UnprovenHeights { intact_count: usize, required_count: usize },
    #[error(
        "the profile shows that account {account} may have been opened. The \
         restart would give that number, or one soon after it, to a new account; propose it again with `--retire-accounts {count}`"
    )]
    ReusedAccount { account: AccountId, count: u32 },
    #[error(
        "the restart would undo a change of keys or members that is in {}",
        .0.iter().map(|chain| &chain.source).dedup().join(", and in ")
    )]
    OmittedKeyChanges(Vec<KnownChain>),
    #[error(
        "the restart would undo a removal, or a change of the admin or validator key, of the members {members}. \
         That happens if it is proposed from a branch that a later restart has \
         replaced. Restore a backup of the latest branch, or from before the branches part, and propose \
         from there. If there is none, give `--undo-changes-of {members}`, and repeat those changes at once",
        members = .0.iter().join(",")
    )]
    UndoneChanges(Vec<MemberIndex>),
    #[error(
        "the member has since approved the restart {digest}, after height {height}, which supersedes \
         this one; use that change file, or propose again"
    )]
    Superseded { digest: Digest, height: Height },
    #[error("the ledger has already restarted; start the validator, which recovers from its peers")]
    AlreadyRestarted,
    #[error(
        "the member has approved or installed this restart with a data_dir that is lost, so its \
         validator may have voted since; start the validator, which recovers from its peers"
    )]
    ApprovedWithLostDirectory,
    #[error(
        "the restart may have been proposed before `init --recover` replaced this host, and a second \
         approval can fork the ledger. If the lost host has approved or installed it, only start the \
         validator. Otherwise give --first-approval"
    )]
    RecoveredHost,
    #[error(
        "the restart gives validator {member} the identity key {key}, but validator.key.new does not \
         hold it. Copy that file from the host where the member generated it. Otherwise run \
         `rotate-key --key validator --by-quorum --draft FILE` here, and have that key added to the draft"
    )]
    MissingValidatorKey { member: MemberIndex, key: Ed25519PublicKey },
    #[error(
        "time_repair does not match this host's clock: expected the last header's timestamp_ms, still \
         in the future, and a unix_ms within the past 7 days; check the clocks, and propose the \
         restart again"
    )]
    TimeRepair,
    #[error(
        "the restart's proposed_at_ms is ahead of this host's clock; correct the wrong clock, and \
         propose it again"
    )]
    PostdatedProposal,
}
