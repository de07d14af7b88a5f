//! Evidence that a request was saved, or that it never will be.
//!
//! A request's node in the receipt tree is the digest of its [`ReceiptLeaf`]. If the request has
//! calls, the node is instead the parent of that digest and of a subtree with a [`CallLeaf`] each.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{MerklePath, MerkleTree};
use crate::{
    Batch, Call, Digest, ExecutedRequest, FinalityHeader, GenesisRoot, Height, Lane, Outcome,
    Request, RequestKey, Salt, Signable,
};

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

/// The result of one call.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallLeaf {
    /// Derived from the request's salt, so that the holder of another call's receipt cannot test
    /// guesses against this leaf's digest.
    pub salt: Salt,
    pub request: RequestKey,
    pub lane: Lane,
    /// Index within the batch of the call's first operation.
    pub first_index: u32,
    pub call: Call,
    pub outcomes: Vec<Outcome>,
}

/// Shows that a call was saved, given the finality certificate of `height`. It shows no other call.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallReceipt {
    pub height: Height,
    pub leaf: CallLeaf,
    pub path: MerklePath,
}

/// The receipts of one batch.
#[derive(Clone, Debug)]
pub struct ReceiptTree {
    leaves: Vec<ReceiptLeaf>,
    /// For each request, the tree whose root is its node in `tree`.
    subtrees: Vec<MerkleTree>,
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
    const IS_BOUND_TO_EPOCH: bool = false;
}

impl Receipt {
    /// Whether `header` commits to this receipt.
    pub fn is_included_in(&self, header: &FinalityHeader) -> bool {
        self.height == header.height
            && self.path.verify(self.leaf.compute_digest(), header.receipt_root)
    }

    /// The receipt of each call of `request`, which is the request of this receipt.
    pub fn split_into_calls(&self, request: &Request) -> Vec<CallReceipt> {
        self.iterate_call_receipts(request).collect()
    }

    /// It hashes all calls, so use [`Self::split_into_calls`] for more than one.
    pub fn extract_call_receipt(
        &self,
        request: &Request,
        call_index: usize,
    ) -> Option<CallReceipt> {
        self.iterate_call_receipts(request).nth(call_index)
    }

    fn iterate_call_receipts(&self, request: &Request) -> impl Iterator<Item = CallReceipt> {
        let (leaves, tree) = self.leaf.build_call_tree(request);
        // The root of `tree` and the digest of `self.leaf` are siblings.
        let upper = self.path.siblings.iter().skip(1).copied();
        let siblings = std::iter::once(self.leaf.compute_digest()).chain(upper).collect();
        let root_path = MerklePath { index: self.path.index | 1, siblings };
        leaves.into_iter().enumerate().map(move |(index, leaf)| CallReceipt {
            height: self.height,
            leaf,
            path: tree.get_path(index).join(&root_path),
        })
    }
}

impl CallReceipt {
    /// Whether `header` commits to this receipt.
    pub fn is_included_in(&self, header: &FinalityHeader) -> bool {
        self.height == header.height
            && self.path.verify(self.leaf.compute_digest(), header.receipt_root)
    }
}

impl CallLeaf {
    fn compute_digest(&self) -> Digest {
        Digest::compute("call receipt", self)
    }
}

impl ReceiptLeaf {
    fn compute_digest(&self) -> Digest {
        Digest::compute("receipt", self)
    }

    fn build_call_tree(&self, request: &Request) -> (Vec<CallLeaf>, MerkleTree) {
        let leaves = request.iterate_calls().map_while(|(range, call)| {
            let (extension, offset) = (request.extension.as_ref()?, range.start as u32);
            Some(CallLeaf {
                salt: Salt(Digest::compute("call salt", &(extension.salt, offset)).truncate()),
                request: request.key,
                lane: extension.lane,
                first_index: self.first_index.checked_add(offset)?,
                call,
                outcomes: self.outcomes.get(range)?.to_vec(),
            })
        });
        let leaves: Vec<_> = leaves.collect();
        let tree = MerkleTree::new(leaves.iter().map(CallLeaf::compute_digest).collect());
        (leaves, tree)
    }
}

impl ReceiptTree {
    /// Returns `None` unless there is exactly one outcome per operation.
    pub fn new(genesis_root: GenesisRoot, batch: &Batch, outcomes: &[Outcome]) -> Option<Self> {
        if outcomes.len() != batch.count_operations() {
            return None;
        }
        let (mut leaves, mut subtrees) = (Vec::new(), Vec::new());
        for ExecutedRequest { request, first_index, outcomes } in batch.iterate_executed(outcomes) {
            let request_digest = request.get_signing_digest(genesis_root);
            let leaf = ReceiptLeaf { request_digest, first_index, outcomes: outcomes.to_vec() };
            let mut nodes = vec![leaf.compute_digest()];
            if request.extension.is_some() {
                nodes.push(leaf.build_call_tree(request).1.root());
            }
            subtrees.push(MerkleTree::new(nodes));
            leaves.push(leaf);
        }
        let tree = MerkleTree::new(subtrees.iter().map(MerkleTree::root).collect());
        Some(Self { leaves, subtrees, tree })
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
        let path = self.subtrees[request_index].get_path(0);
        Some(Receipt { height, leaf, path: path.join(&self.tree.get_path(request_index)) })
    }
}
