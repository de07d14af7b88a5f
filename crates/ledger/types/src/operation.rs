//! Ledger operations, their outcomes and the statement that a batch proof establishes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, Denial, GenesisRoot, GrantId, GrantTerms, Height, MemberIndex, StateRoot,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub owner: MemberIndex,
    pub balance: Amount,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    /// The caller's own identifier. No rule reads it.
    pub reference: u64,
    /// Joins this transfer and the next operation, which must be a transfer of the same request,
    /// into one group that applies together or not at all.
    pub linked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    Transfer(Transfer),
    /// Gives the signer the next account id, with balance zero.
    OpenAccount,
    /// The grantee debits `transfer.from`, which the grant's owner owns.
    DelegatedTransfer {
        transfer: Transfer,
        grant_id: GrantId,
    },
    /// Creates a grant of the signer, or renews the one that it has given the same grantee.
    CreateGrant {
        terms: GrantTerms,
        /// As for a transfer.
        reference: u64,
    },
    /// It applies also if an earlier debit of its call has failed.
    EndGrant(GrantId),
    /// Like `CreateGrant`, but denied unless the signer's grant on the account has `grant_id`.
    RenewGrant {
        grant_id: GrantId,
        terms: GrantTerms,
        /// As for a transfer.
        reference: u64,
    },
}

/// The result of an operation in receipts, lanes and feeds: the proved outcome of its row, or the
/// verdict of the grant rules. A transfer gets the first rejection that applies.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Applied,
    /// Zero amount, or `from == to`.
    Invalid,
    UnknownAccount,
    NotOwner,
    InsufficientFunds,
    /// Another transfer of the linked group failed first.
    LinkedFailed,
    Opened(AccountId),
    QuotaExceeded,
    /// The grant was created or renewed.
    Granted(GrantId),
    Ended(GrantId),
    #[serde(untagged)]
    Denied(Denial),
}

/// A batch proof shows that the batch's operations, executed in order on `previous_root`, have
/// exactly the given outcomes and yield `new_root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transition {
    pub genesis_root: GenesisRoot,
    pub height: Height,
    pub previous_root: StateRoot,
    pub new_root: StateRoot,
}

impl Transfer {
    /// No ledger has its account, and its outcome is always `Invalid`.
    pub const PLACEHOLDER: Self = Self {
        from: AccountId(u32::MAX),
        to: AccountId(u32::MAX),
        amount: Amount(0),
        reference: 0,
        linked: false,
    };
}

impl Operation {
    /// Gives a request an operation without an effect.
    pub const PLACEHOLDER: Self = Self::Transfer(Transfer::PLACEHOLDER);

    /// A transfer of the signer, or else under `grant_id`.
    pub fn from_debit(transfer: Transfer, grant_id: Option<GrantId>) -> Self {
        grant_id.map_or(Self::Transfer(transfer), |grant_id| Self::DelegatedTransfer {
            transfer,
            grant_id,
        })
    }

    pub fn is_placeholder(&self) -> bool {
        *self == Self::PLACEHOLDER
    }

    /// The credits that the operation moves if it applies, from the signer's account or another's.
    /// `None` only for an operation that changes no balance.
    pub fn get_debit(&self) -> Option<&Transfer> {
        match self {
            Self::Transfer(transfer) | Self::DelegatedTransfer { transfer, .. } => Some(transfer),
            Self::OpenAccount
            | Self::CreateGrant { .. }
            | Self::EndGrant(_)
            | Self::RenewGrant { .. } => None,
        }
    }

    /// The terms of the grant that the operation creates or renews.
    pub fn get_grant_terms(&self) -> Option<GrantTerms> {
        match *self {
            Self::CreateGrant { terms, .. } | Self::RenewGrant { terms, .. } => Some(terms),
            Self::Transfer(_)
            | Self::OpenAccount
            | Self::DelegatedTransfer { .. }
            | Self::EndGrant(_) => None,
        }
    }

    /// The existing grant that the operation names.
    pub fn get_grant_id(&self) -> Option<GrantId> {
        match *self {
            Self::DelegatedTransfer { grant_id, .. }
            | Self::EndGrant(grant_id)
            | Self::RenewGrant { grant_id, .. } => Some(grant_id),
            Self::Transfer(_) | Self::OpenAccount | Self::CreateGrant { .. } => None,
        }
    }

    /// Whether the operation and the next apply together or not at all.
    pub fn is_linked(&self) -> bool {
        self.get_debit().is_some_and(|transfer| transfer.linked)
    }

    /// `None` if the operation cannot have a reference.
    pub fn get_numeric_reference(&self) -> Option<u64> {
        { *self }.get_reference_mut().copied()
    }

    pub(crate) fn get_reference_mut(&mut self) -> Option<&mut u64> {
        match self {
            Self::Transfer(Transfer { reference, .. })
            | Self::DelegatedTransfer { transfer: Transfer { reference, .. }, .. }
            | Self::CreateGrant { reference, .. }
            | Self::RenewGrant { reference, .. } => Some(reference),
            Self::OpenAccount | Self::EndGrant(_) => None,
        }
    }

    /// What the operation and its verdict add to a batch, beyond the bytes of a denied transfer.
    pub(crate) fn count_extension_bytes(&self) -> usize {
        const VERDICT_BYTES: usize = 36;
        match self {
            Self::Transfer(_) | Self::OpenAccount => 0,
            Self::DelegatedTransfer { .. } => size_of::<GrantId>(),
            Self::CreateGrant { .. } | Self::EndGrant(_) => VERDICT_BYTES,
            Self::RenewGrant { .. } => VERDICT_BYTES + size_of::<GrantId>(),
        }
    }
}

impl Outcome {
    /// Whether the operation moved its amount from one account to the other.
    pub fn is_payment(self) -> bool {
        match self {
            Self::Applied => true,
            Self::Invalid
            | Self::UnknownAccount
            | Self::NotOwner
            | Self::InsufficientFunds
            | Self::LinkedFailed
            | Self::Opened(_)
            | Self::QuotaExceeded
            | Self::Granted(_)
            | Self::Ended(_)
            | Self::Denied(_) => false,
        }
    }

    /// The grant that the operation created, renewed or ended.
    pub fn get_grant_id(self) -> Option<GrantId> {
        if let Self::Granted(id) | Self::Ended(id) = self { Some(id) } else { None }
    }

    /// The name in CSV and JSON output. Every success is `applied`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Applied | Self::Opened(_) | Self::Granted(_) | Self::Ended(_) => "applied",
            Self::Invalid => "invalid",
            Self::UnknownAccount => "unknown_account",
            Self::NotOwner => "not_owner",
            Self::InsufficientFunds => "insufficient_funds",
            Self::LinkedFailed => "linked_failed",
            Self::QuotaExceeded => "quota_exceeded",
            Self::Denied(denial) => denial.as_str(),
        }
    }
}
