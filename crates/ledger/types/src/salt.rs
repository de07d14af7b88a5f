//! Two secret rows at the end of a batch's proof, so that no guess of the operations can be tested
//! against the operations digest. They are no operations, and have no index, outcome or receipt.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amount, Batch, BatchField, Digest, MemberIndex, MemberOperation, RowOperation, RowOutcome,
    Transfer,
};

/// The amount of each row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchSalt(pub [Amount; Self::ROW_COUNT]);

impl BatchSalt {
    /// The operations digest is two roots, of the even rows and of the odd ones, and each needs a salt.
    pub const ROW_COUNT: usize = 2;
    pub const ROW_OUTCOME: RowOutcome = RowOutcome::Invalid;

    /// Placeholders of a member that every ledger has.
    pub fn list_rows(self) -> [MemberOperation; Self::ROW_COUNT] {
        self.0.map(|amount| MemberOperation {
            member: MemberIndex(0),
            operation: RowOperation::Transfer(Transfer { amount, ..Transfer::PLACEHOLDER }),
        })
    }
}

impl Batch {
    /// Salts a batch that has requests. Nobody can predict a signature without its key, so their hash
    /// is random to whoever lacks one of the requests.
    pub fn add_salt(&mut self) {
        if !self.requests.is_empty() {
            let signatures = Vec::from_iter(self.requests.iter().map(|signed| &signed.signature));
            let digest = Digest::compute("batch salt", &signatures);
            let (words, _) = digest.0.as_chunks();
            let amounts = std::array::from_fn(|row| Amount(u64::from_le_bytes(words[row])));
            self.fields.insert(BatchField::Salt(BatchSalt(amounts)));
        }
    }

    pub fn get_salt(&self) -> Option<BatchSalt> {
        self.fields.iter().find_map(|field| match field {
            BatchField::Salt(salt) => Some(*salt),
            BatchField::Grants(_) => None,
        })
    }
}
