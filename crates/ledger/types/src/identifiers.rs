//! Numeric newtypes, and the roots that identify a ledger and a state.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use silverbrook_crypto::define_bytes;

macro_rules! define_number {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[derive(derive_more::Display, derive_more::FromStr)]
        $(#[$attribute])*
        pub struct $name(pub $inner);
    };
}

macro_rules! define_counter {
    ($(#[$attribute:meta])* $name:ident) => {
        define_number!($(#[$attribute])* $name(u64));

        impl $name {
            /// The successor. Saturates, because the value may come from a peer.
            #[must_use]
            pub fn next(self) -> Self {
                self + 1
            }

            /// The predecessor. Saturates at zero.
            #[must_use]
            pub fn previous(self) -> Self {
                Self(self.0.saturating_sub(1))
            }
        }

        impl std::ops::Add<u64> for $name {
            type Output = Self;

            fn add(self, count: u64) -> Self {
                Self(self.0.saturating_add(count))
            }
        }
    };
}

define_counter!(
    /// Position of a batch in the ledger. Genesis is height 0.
    Height
);
define_counter!(
    /// Ordering round. Genesis is round 0.
    Round
);
define_counter!(
    /// A run of rounds under one leader.
    Term
);
define_number!(
    /// A run of heights with one set of members, keys and rules. Genesis starts epoch 0.
    Epoch(u32)
);
define_number!(
    /// Dense account identifier.
    AccountId(u32)
);
define_number!(
    /// Permanent index of a member. Member `i` runs validator `i`, unless it was removed.
    MemberIndex(u16)
);
define_number!(
    /// Permanent index of a validator. The indexes of one committee may have gaps.
    ValidatorIndex(u16)
);
define_number!(
    /// A number of credits. JSON carries it as a decimal string.
    #[serde(into = "String", try_from = "String")]
    Amount(u64)
);
define_bytes!(
    /// Digest of the genesis descriptor. It identifies the ledger.
    GenesisRoot[32]
);
define_bytes!(
    /// Poseidon2 commitment to all accounts, the account count and the quotas: eight canonical
    /// field elements, each as a little-endian `u32`.
    StateRoot[32]
);

impl Epoch {
    /// The successor. Saturates, because the value may come from a peer.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub fn as_usize(self) -> usize {
        self.0 as usize
    }
}

impl From<MemberIndex> for ValidatorIndex {
    fn from(member: MemberIndex) -> Self {
        Self(member.0)
    }
}

impl From<ValidatorIndex> for MemberIndex {
    fn from(validator: ValidatorIndex) -> Self {
        Self(validator.0)
    }
}

impl ValidatorIndex {
    pub fn as_usize(self) -> usize {
        self.0.into()
    }
}

impl MemberIndex {
    pub fn as_usize(self) -> usize {
        self.0.into()
    }
}

impl From<Amount> for String {
    fn from(amount: Amount) -> Self {
        amount.to_string()
    }
}

impl TryFrom<String> for Amount {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}
