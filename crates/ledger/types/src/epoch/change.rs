//! What admin keys sign.

use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_CHANGE_ACTIONS, MAX_MEMBERS};
use crate::{
    AccountId, BlsPublicKey, BlsSignature, Digest, Ed25519PublicKey, Ed25519Signature, GenesisRoot,
    GrantId, Height, MemberIndex, SigningDomain, TimeRepair, TransferKey, ValidatorIndex,
    ValidatorKeys, ValidatorSigner, read_vector,
};

/// Actions that take effect together or not at all.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeProposal {
    pub authority: Authority,
    /// The number of earlier changes of `authority`, so that a change applies at most once.
    pub sequence: u32,
    /// Unix time after which no seal may include the change.
    pub expiry_ms: u64,
    #[borsh(deserialize_with = "deserialize_actions")]
    pub actions: Vec<Action>,
}

/// Whose approval a change needs. A seal applies its changes in this order.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    derive_more::Display,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Authority {
    /// One member, which may change only its own keys.
    #[display("member {_0}")]
    Member(MemberIndex),
    /// More than two thirds of the members that run a validator.
    #[display("the quorum")]
    Quorum,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    SetTransferKey {
        member: MemberIndex,
        key: NewKey,
    },
    /// The member signs no requests until it has a new transfer key.
    RevokeTransferKey {
        member: MemberIndex,
    },
    SetValidatorKey {
        member: MemberIndex,
        key: Box<NewValidatorKey>,
    },
    /// The quorum's change only gives notice of the key. After the notice period, a change of the member
    /// that this key approves installs it.
    SetAdminKey {
        member: MemberIndex,
        key: NewKey,
    },
    /// The new member and its validator get the next index.
    AddMember(Box<NewMember>),
    /// Its validator leaves the committee. It keeps its index, and can still empty its accounts.
    RemoveMember {
        member: MemberIndex,
    },
    /// A frozen member signs no request, and no change of its own but a revocation. It still receives credits.
    SetFrozen {
        member: MemberIndex,
        is_frozen: bool,
    },
    SetQuota(QuotaChange),
    SetSetting {
        setting: Setting,
        value: u64,
    },
    SetRulesVersion {
        version: u16,
    },
    /// Circuit 2 proves the heights after the seal. There is no way back.
    SwitchCircuit,
    /// Ends the epoch of a halted ledger at a finalized header. No batch holds this action.
    Restart {
        height: Height,
        header_digest: Digest,
        time_repair: Option<TimeRepair>,
    },
    /// Withdraws the notice of a new admin key.
    CancelAdminKey {
        member: MemberIndex,
    },
    /// Follows a restart, and binds the signatures of all later epochs to it (rule D6). The restarts
    /// of release 2 lack it.
    BindSignatures {
        /// Unix time.
        proposed_at_ms: u64,
    },
    /// Follows a restart whose approvals certify its last heights (rule D2). If a quorum has lost its
    /// disks, these may replace saved heights.
    CertifyHeights {
        /// Lowest first.
        header_digests: Vec<Digest>,
    },
    /// Counts a quorum's change as the change `sequence` of `member` too. A pending key may be stolen
    /// with the key in force, so it must not take effect after a later revocation or rotation.
    UseSequence {
        member: MemberIndex,
        sequence: u32,
    },
    /// Follows a restart, whose epoch then has the keys of the seals that it discards (rule D8). The
    /// restarts of releases 2 and 3 lack it.
    KeepMembership {
        /// An encoded [`SealChain`](crate::SealChain), from the seal of the epoch that the restart ends.
        #[serde(with = "hex")]
        seals: Vec<u8>,
        /// The validators at the halt, by the cooperative's own records, in increasing order (rule D9).
        validators: Option<Vec<ValidatorIndex>>,
    },
    /// Ends a grant, also a lock, if it is still live. It needs rules version 2.
    EndGrant {
        grant_id: GrantId,
    },
    /// An archivist keeps archives of all heights, on which the other validators rely when they prune.
    /// It needs rules version 2.
    SetArchivist {
        member: MemberIndex,
        is_archivist: bool,
    },
    /// Follows a restart that may discard saved heights (rule D10). Every unlocked grant ends, and no
    /// transfer credits a retired account, whose number those heights may have given to another member.
    DiscardHeights {
        retired_accounts: AccountRange,
    },
    /// Follows `DiscardHeights`, and lets members open the retired numbers without using their quotas. It
    /// needs rules version 3.
    WaiveQuotas {
        /// By member: the remaining quota at the restart's height.
        #[borsh(deserialize_with = "deserialize_quotas")]
        quotas: Vec<u32>,
    },
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AccountRange {
    pub start: AccountId,
    /// Exclusive.
    pub end: AccountId,
}

/// Sets the number of accounts that `member` may still open.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct QuotaChange {
    pub member: MemberIndex,
    pub quota: u32,
}

/// A key of the `[replica]` table whose value the quorum can fix for all validators.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    derive_more::Display,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    #[display("batch_interval_ms")]
    BatchIntervalMs,
    #[display("leader_timeout_ms")]
    LeaderTimeoutMs,
}

/// What the holder of a new key consents to. A pending key is public, and whoever could install it
/// first would block its change as a duplicate: another member, or the thief of the member's admin key.
#[derive(Clone, Copy)]
pub struct KeyPurpose<'a> {
    pub genesis_root: GenesisRoot,
    pub member_name: &'a str,
    /// Of the change that may install the key.
    pub authority: Authority,
}

/// A public key with its holder's signature on a [`KeyPurpose`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct NewKey {
    pub public_key: Ed25519PublicKey,
    pub possession_proof: Ed25519Signature,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct NewValidatorKey {
    pub identity_key: NewKey,
    pub voting_key: BlsPublicKey,
    pub possession_proof: BlsSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewMember {
    pub name: String,
    pub admin_key: NewKey,
    pub transfer_key: NewKey,
    pub validator_key: NewValidatorKey,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub member: MemberIndex,
    pub signature: ApprovalSignature,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ApprovalSignature {
    Admin(Ed25519Signature),
    /// Counts only for a member that has not registered an admin key.
    OnlineKeys {
        transfer: Ed25519Signature,
        identity: Ed25519Signature,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApprovedChange {
    pub proposal: ChangeProposal,
    /// In increasing order of members.
    #[borsh(deserialize_with = "deserialize_approvals")]
    pub approvals: Vec<Approval>,
}

impl ChangeProposal {
    /// Like a request, a proposal stays valid across epochs.
    pub fn get_signing_digest(&self, genesis_root: GenesisRoot) -> Digest {
        SigningDomain::from_genesis(genesis_root).compute_digest("change", self)
    }
}

impl Action {
    /// The existing member whose keys, status or quota the action changes.
    pub fn get_member(&self) -> Option<MemberIndex> {
        match *self {
            Self::SetTransferKey { member, .. }
            | Self::RevokeTransferKey { member }
            | Self::SetValidatorKey { member, .. }
            | Self::SetAdminKey { member, .. }
            | Self::CancelAdminKey { member }
            | Self::RemoveMember { member }
            | Self::SetFrozen { member, .. }
            | Self::UseSequence { member, .. }
            | Self::SetQuota(QuotaChange { member, .. }) => Some(member),
            Self::AddMember(_)
            | Self::EndGrant { .. }
            | Self::SetArchivist { .. }
            | Self::SetSetting { .. }
            | Self::SetRulesVersion { .. }
            | Self::SwitchCircuit
            | Self::BindSignatures { .. }
            | Self::CertifyHeights { .. }
            | Self::KeepMembership { .. }
            | Self::DiscardHeights { .. }
            | Self::WaiveQuotas { .. }
            | Self::Restart { .. } => None,
        }
    }

    pub(super) fn is_key_change(&self) -> bool {
        matches!(
            self,
            Self::SetTransferKey { .. }
                | Self::RevokeTransferKey { .. }
                | Self::SetValidatorKey { .. }
                | Self::SetAdminKey { .. }
        )
    }
}

impl AccountRange {
    pub fn contains_account(&self, account: AccountId) -> bool {
        (self.start..self.end).contains(&account)
    }

    pub fn count_accounts(&self) -> u32 {
        self.end.0.saturating_sub(self.start.0)
    }
}

impl Setting {
    pub const ALL: [Self; 2] = [Self::BatchIntervalMs, Self::LeaderTimeoutMs];

    pub fn get_range(self) -> RangeInclusive<u64> {
        match self {
            Self::BatchIntervalMs => 20..=10_000,
            Self::LeaderTimeoutMs => 200..=60_000,
        }
    }
}

impl NewKey {
    pub fn new(key: &TransferKey, purpose: KeyPurpose) -> Self {
        let message = purpose.compute_digest();
        Self { public_key: key.get_public_key(), possession_proof: key.sign_digest(message) }
    }

    pub(super) fn verify_possession(&self, message: Digest) -> bool {
        self.public_key.has_prime_order()
            && self.public_key.verify_signature(message, &self.possession_proof)
    }
}

impl NewValidatorKey {
    pub fn new(keys: &ValidatorKeys, purpose: KeyPurpose) -> Self {
        let message = purpose.compute_digest();
        let identity_key = NewKey {
            public_key: keys.get_identity_key(),
            possession_proof: keys.sign_identity(message),
        };
        let possession_proof = keys.prove_possession_for(&message.0);
        Self { identity_key, voting_key: keys.get_voting_key(), possession_proof }
    }

    pub(super) fn verify_possession(&self, message: Digest) -> bool {
        self.identity_key.verify_possession(message)
            && self.voting_key.verify_possession_for(&message.0, &self.possession_proof)
    }
}

impl KeyPurpose<'_> {
    /// Replaces `member_name` for a validator key that a restart installs, which binds the key to the
    /// draft of that restart. No member's name has a control character.
    pub fn format_draft_name(member: MemberIndex, draft_digest: Digest) -> String {
        format!("\0{member}\0{draft_digest}")
    }

    /// The same in release 3, which had no drafts.
    pub fn format_index_name(member: MemberIndex) -> String {
        format!("\0{member}")
    }

    pub(super) fn compute_digest(self) -> Digest {
        SigningDomain::from_genesis(self.genesis_root)
            .compute_digest("key possession", &(self.member_name, self.authority))
    }
}

fn deserialize_actions(reader: &mut impl io::Read) -> io::Result<Vec<Action>> {
    read_vector(reader, "action count", MAX_CHANGE_ACTIONS)
}

fn deserialize_quotas(reader: &mut impl io::Read) -> io::Result<Vec<u32>> {
    read_vector(reader, "quota count", MAX_MEMBERS)
}

fn deserialize_approvals(reader: &mut impl io::Read) -> io::Result<Vec<Approval>> {
    read_vector(reader, "approval count", MAX_MEMBERS)
}
