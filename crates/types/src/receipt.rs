//! Evidence that a request was saved, or that it never will be.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{MerklePath, MerkleTree};
use crate::{Batch, Digest, FinalityHeader, GenesisRoot, Height, Outcome, Signable};

/// The result of one request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptLeaf {
    /// The request's signing digest, which covers its member, id, expiry and operations.
    pub request_digest: Digest,
    /// Index within the batch of the request's first operation.
    pub first_index: u32,
    pub outcomes: Vec<Outcome>,
}

/// Shows that a request was saved, given the finality certificate of `height`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub height: Height,
    pub leaf: ReceiptLeaf,
    pub path: MerklePath,
}

/// The receipts of one batch.
#[derive(Clone, Debug)]
pub struct ReceiptTree {
    leaves: Vec<ReceiptLeaf>,
    tree: MerkleTree,
}

/// "No batch up to `height`, whose timestamp is past the request's expiry, holds the request."
/// Signed by one more than the tolerated faulty validators, it shows that the request never executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceStatement {
    pub request_digest: Digest,
    pub height: Height,
    pub timestamp_ms: u64,
}

impl Signable for AbsenceStatement {
    const NAMESPACE: &'static str = "absence";
}

impl Receipt {
    /// Whether `header` commits to this receipt.
    pub fn is_included_in(&self, header: &FinalityHeader) -> bool {
        self.height == header.height
            && self.path.verify(self.leaf.compute_digest(), header.receipt_root)
    }
}

impl ReceiptLeaf {
    fn compute_digest(&self) -> Digest {
        Digest::compute("receipt", self)
    }
}

impl ReceiptTree {
    /// Returns `None` unless there is exactly one outcome per operation.
    pub fn new(genesis_root: GenesisRoot, batch: &Batch, outcomes: &[Outcome]) -> Option<Self> {
        if outcomes.len() != batch.count_operations() {
            return None;
        }
        let mut first_index = 0;
        let mut leaves = Vec::with_capacity(batch.requests.len());
        for signed in &batch.requests {
            let operation_count = signed.request.operations.len();
            leaves.push(ReceiptLeaf {
                request_digest: signed.request.get_signing_digest(genesis_root),
                first_index: first_index as u32,
                outcomes: outcomes[first_index..][..operation_count].to_vec(),
            });
            first_index += operation_count;
        }
        let tree = MerkleTree::new(leaves.iter().map(ReceiptLeaf::compute_digest).collect());
        Some(Self { leaves, tree })
    }

    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    pub fn leaves(&self) -> &[ReceiptLeaf] {
        &self.leaves
    }

    /// The receipt of the batch's request at `request_index`.
    pub fn get_receipt(&self, height: Height, request_index: usize) -> Option<Receipt> {
        let leaf = self.leaves.get(request_index)?.clone();
        Some(Receipt { height, leaf, path: self.tree.get_path(request_index) })
    }
}
