//! The rows that a batch proof covers, and their proved outcomes. The circuits know nothing else.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountId, Amount, MemberIndex, Operation, Outcome, Transfer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RowOperation {
    Transfer(Transfer),
    OpenAccount,
}

/// One row: an operation with the member on whose behalf it executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberOperation {
    pub member: MemberIndex,
    pub operation: RowOperation,
}

/// The proved result of a row. Each variant has the meaning and the encoding that it has in [`Outcome`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RowOutcome {
    Applied,
    Invalid,
    UnknownAccount,
    NotOwner,
    InsufficientFunds,
    LinkedFailed,
    Opened(AccountId),
    QuotaExceeded,
}

impl Operation {
    /// The operation's row, unless its verdict changes that.
    pub fn create_row(&self, signer: MemberIndex) -> MemberOperation {
        let (member, operation) = match *self {
            Self::Transfer(transfer) => (signer, RowOperation::Transfer(transfer)),
            Self::OpenAccount => (signer, RowOperation::OpenAccount),
            Self::DelegatedTransfer { transfer, grant_id } => {
                (grant_id.get_owner(), RowOperation::Transfer(transfer))
            }
            Self::CreateGrant { terms, .. } | Self::RenewGrant { terms, .. } => {
                (signer, RowOperation::Transfer(Transfer::create_owner_probe(terms.account)))
            }
            Self::EndGrant(_) => (signer, RowOperation::Transfer(Transfer::PLACEHOLDER)),
        };
        MemberOperation { member, operation }
    }
}

impl Transfer {
    /// No balance reaches its amount, so its outcome only shows whether the row's member owns `account`.
    fn create_owner_probe(account: AccountId) -> Self {
        let to = AccountId((account == AccountId(0)).into());
        Self { from: account, to, amount: Amount(u64::MAX), ..Self::default() }
    }
}

impl MemberOperation {
    /// Makes the row `invalid`, which also fails its linked group. The row then names a member
    /// that every ledger has.
    pub(crate) fn deny_operation(&mut self) {
        self.member = MemberIndex(0);
        self.operation = RowOperation::Transfer(match self.operation {
            RowOperation::Transfer(transfer) => Transfer { amount: Amount(0), ..transfer },
            RowOperation::OpenAccount => Transfer::PLACEHOLDER,
        });
    }
}

impl RowOperation {
    /// The change of each balance that the row makes if its outcome is `outcome`.
    pub fn list_balance_changes(
        &self,
        outcome: RowOutcome,
    ) -> impl Iterator<Item = (AccountId, i64)> + use<> {
        let changes = match *self {
            Self::Transfer(Transfer { from, to, amount, .. }) => {
                // An applied amount is at most the supply, which is below 2^63.
                let amount = amount.0 as i64;
                let is_payment = outcome == RowOutcome::Applied;
                is_payment.then_some([(from, amount.wrapping_neg()), (to, amount)])
            }
            Self::OpenAccount => None,
        };
        changes.into_iter().flatten()
    }
}

/// The outcome of an operation without a verdict.
impl From<RowOutcome> for Outcome {
    fn from(outcome: RowOutcome) -> Self {
        match outcome {
            RowOutcome::Applied => Self::Applied,
            RowOutcome::Invalid => Self::Invalid,
            RowOutcome::UnknownAccount => Self::UnknownAccount,
            RowOutcome::NotOwner => Self::NotOwner,
            RowOutcome::InsufficientFunds => Self::InsufficientFunds,
            RowOutcome::LinkedFailed => Self::LinkedFailed,
            RowOutcome::Opened(account) => Self::Opened(account),
            RowOutcome::QuotaExceeded => Self::QuotaExceeded,
        }
    }
}
