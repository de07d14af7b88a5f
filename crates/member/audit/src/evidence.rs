//! Shows a validator that the caller holds a receipt or balance proof of a height.
//!
//! A history path holds an unsalted digest of its batch's operations, against which guesses of a
//! transfer can be tested. So a caller without a token gets only the path of its own evidence.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_state::RootPreimage;
use silverbrook_types::merkle::MerklePath;
use silverbrook_types::{Digest, FinalityHeader, GenesisDescriptor, Receipt};

/// A preimage of one of a header's roots. It holds no account, amount or reference.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HeightEvidence {
    Request(Receipt),
    Call {
        leaf_digest: Digest,
        path: MerklePath,
    },
    State(RootPreimage),
    /// For a state that equals genesis, whose descriptor yields the preimage of the state root. Only the
    /// balances or a balance proof yield that of its account root.
    GenesisAccounts(RootPreimage),
}

impl HeightEvidence {
    /// False also for evidence that public data yields: a root itself, or the state root of genesis.
    pub fn matches_header(&self, header: &FinalityHeader, genesis: &GenesisDescriptor) -> bool {
        match self {
            Self::Request(receipt) => receipt.is_included_in(header),
            Self::Call { leaf_digest, path } => {
                !path.siblings.is_empty() && path.verify(*leaf_digest, header.receipt_root)
            }
            Self::State(preimage) => {
                header.state_root != genesis.state_root
                    && preimage.compute_root().is_ok_and(|root| root == header.state_root)
            }
            Self::GenesisAccounts(preimage) => {
                header.state_root == genesis.state_root
                    && preimage.compute_root().is_ok_and(|root| root.0 == genesis.account_root.0)
            }
        }
    }
}
