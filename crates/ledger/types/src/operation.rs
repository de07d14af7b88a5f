//! Ledger operations, their outcomes and the statement that a batch proof establishes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, GenesisRoot, Height, MemberIndex, StateRoot};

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
}

/// An operation with the member that signed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberOperation {
    pub member: MemberIndex,
    pub operation: Operation,
}

/// The proved result of an operation. A transfer gets the first rejection that applies.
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

impl Operation {
    /// Gives a request an operation without an effect. No ledger has its account, and its outcome is
    /// always `Invalid`.
    pub const PLACEHOLDER: Self = Self::Transfer(Transfer {
        from: AccountId(u32::MAX),
        to: AccountId(u32::MAX),
        amount: Amount(0),
        reference: 0,
        linked: false,
    });

    pub fn is_placeholder(&self) -> bool {
        *self == Self::PLACEHOLDER
    }

    pub fn as_transfer(&self) -> Option<&Transfer> {
        match self {
            Self::Transfer(transfer) => Some(transfer),
            Self::OpenAccount => None,
        }
    }

    /// The change of each balance that the operation makes if its outcome is `outcome`.
    pub fn list_balance_changes(&self, outcome: Outcome) -> impl Iterator<Item = (AccountId, i64)> {
        let changes = match *self {
            Self::Transfer(Transfer { from, to, amount, .. }) => {
                // An applied amount is at most the supply, which is below 2^63.
                let amount = amount.0 as i64;
                outcome.is_payment().then_some([(from, amount.wrapping_neg()), (to, amount)])
            }
            Self::OpenAccount => None,
        };
        changes.into_iter().flatten()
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
            | Self::QuotaExceeded => false,
        }
    }

    /// The name in CSV and JSON output. An opened account is `applied`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Applied | Self::Opened(_) => "applied",
            Self::Invalid => "invalid",
            Self::UnknownAccount => "unknown_account",
            Self::NotOwner => "not_owner",
            Self::InsufficientFunds => "insufficient_funds",
            Self::LinkedFailed => "linked_failed",
            Self::QuotaExceeded => "quota_exceeded",
        }
    }
}
