//! Evidence that a request was saved, or that it never will be.
//!
//! A request's node in the receipt tree is the digest of its [`ReceiptLeaf`]. If the request has
//! calls, the node is instead the parent of that digest and of a subtree with a [`CallLeaf`] each.

use std::iter::zip;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{MerklePath, MerkleTree, compute_roots};
use crate::{
    Batch, Call, CallView, Digest, ExecutedRequest, FinalityHeader, GenesisRoot, Height, Lane,
    Outcome, Request, RequestKey, RowOutcome, Salt, Signable, compute_signing_digests,
};

const REQUEST_LEAF_DOMAIN: &str = "receipt";
const CALL_LEAF_DOMAIN: &str = "call receipt";

/// The result of one request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptLeaf<Outcomes = Vec<Outcome>> {
    /// The request's signing digest, which covers its member, id, expiry and operations.
    pub request_digest: Digest,
    /// Index within the batch of the request's first operation.
    pub first_index: u32,
    pub outcomes: Outcomes,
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
pub struct CallLeaf<Content = Call, Outcomes = Vec<Outcome>> {
    /// Derived from the request's salt, so that the holder of another call's receipt cannot test
    /// guesses against this leaf's digest.
    pub salt: Salt,
    pub request: RequestKey,
    pub lane: Lane,
    /// Index within the batch of the call's first operation.
    pub first_index: u32,
    pub call: Content,
    pub outcomes: Outcomes,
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
    requests: Vec<RequestNode>,
    outcomes: Vec<Outcome>,
    tree: MerkleTree,
}

#[derive(Clone, Debug)]
struct RequestNode {
    request_digest: Digest,
    first_index: u32,
    operation_count: u32,
    /// The root of the subtree of calls, if the request has an extension.
    call_root: Option<Digest>,
}

/// "No batch up to `height`, whose timestamp is past the request's expiry, holds the request."
/// Signed by a quorum, it shows that the request never executes.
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
        let ReceiptLeaf { first_index, ref outcomes, .. } = self.leaf;
        let executed = [ExecutedRequest { request, first_index, outcomes }];
        let leaves: Vec<_> =
            iterate_call_leaves(&executed).map(|(_, leaf)| leaf.into_owned()).collect();
        let tree = MerkleTree::new(Digest::compute_each(CALL_LEAF_DOMAIN, &leaves));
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
    pub fn compute_digest(&self) -> Digest {
        Digest::compute(CALL_LEAF_DOMAIN, self)
    }
}

impl CallLeaf<CallView<'_>, &[Outcome]> {
    fn into_owned(self) -> CallLeaf {
        let Self { salt, request, lane, first_index, call, outcomes } = self;
        CallLeaf {
            salt,
            request,
            lane,
            first_index,
            call: call.to_call(),
            outcomes: outcomes.to_vec(),
        }
    }
}

impl ReceiptLeaf {
    fn compute_digest(&self) -> Digest {
        Digest::compute(REQUEST_LEAF_DOMAIN, self)
    }
}

impl ReceiptTree {
    /// Returns `None` unless there is exactly one outcome per operation.
    pub fn new(genesis_root: GenesisRoot, batch: &Batch, outcomes: &[RowOutcome]) -> Option<Self> {
        if outcomes.len() != batch.count_operations() {
            return None;
        }
        let outcomes = batch.derive_outcomes(outcomes);
        let executed: Vec<_> = batch.iterate_executed(&outcomes).collect();
        let request_digests = compute_signing_digests(&batch.requests, genesis_root);
        let leaves =
            zip(&executed, &request_digests).map(|(executed, &request_digest)| ReceiptLeaf {
                request_digest,
                first_index: executed.first_index,
                outcomes: executed.outcomes,
            });
        let leaf_digests = Digest::compute_each(REQUEST_LEAF_DOMAIN, leaves);
        let call_roots = compute_call_roots(&executed);
        let mut requests = Vec::with_capacity(executed.len());
        let (mut children, mut child_counts) = (Vec::new(), Vec::new());
        for (index, executed) in executed.iter().enumerate() {
            let call_root = executed.request.extension.as_ref().map(|_| call_roots[index]);
            children.push(leaf_digests[index]);
            children.extend(call_root);
            child_counts.push(1 + usize::from(call_root.is_some()));
            requests.push(RequestNode {
                request_digest: request_digests[index],
                first_index: executed.first_index,
                operation_count: executed.outcomes.len() as u32,
                call_root,
            });
        }
        let tree = MerkleTree::new(compute_roots(children, &child_counts));
        Some(Self { requests, outcomes, tree })
    }

    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    /// The receipt of the batch's request at `request_index`.
    pub fn get_receipt(&self, height: Height, request_index: usize) -> Option<Receipt> {
        let RequestNode { request_digest, first_index, operation_count, call_root } =
            *self.requests.get(request_index)?;
        let outcomes = self.outcomes[first_index as usize..][..operation_count as usize].to_vec();
        let leaf = ReceiptLeaf { request_digest, first_index, outcomes };
        let path = MerklePath { index: 0, siblings: Vec::from_iter(call_root) };
        Some(Receipt { height, leaf, path: path.join(&self.tree.get_path(request_index)) })
    }
}

/// For each of `requests`, the root of the tree of its calls.
fn compute_call_roots(requests: &[ExecutedRequest]) -> Vec<Digest> {
    let mut call_counts = vec![0; requests.len()];
    let leaves = iterate_call_leaves(requests).map(|(request_index, leaf)| {
        call_counts[request_index] += 1;
        leaf
    });
    compute_roots(Digest::compute_each(CALL_LEAF_DOMAIN, leaves), &call_counts)
}

/// The leaf of each call, with the index of its request in `requests`.
fn iterate_call_leaves<'a>(
    requests: &[ExecutedRequest<'a>],
) -> impl Iterator<Item = (usize, CallLeaf<CallView<'a>, &'a [Outcome]>)> {
    // These leaves still have the salt of their request.
    let leaves = || {
        requests.iter().enumerate().flat_map(|(request_index, &executed)| {
            let ExecutedRequest { request, first_index, outcomes } = executed;
            request.iterate_call_views().map_while(move |(range, call)| {
                let (extension, offset) = (request.extension.as_ref()?, range.start as u32);
                let leaf = CallLeaf {
                    salt: extension.salt,
                    request: request.key,
                    lane: extension.lane,
                    first_index: first_index.checked_add(offset)?,
                    call,
                    outcomes: outcomes.get(range)?,
                };
                Some((request_index, offset, leaf))
            })
        })
    };
    let salts =
        Digest::compute_each("call salt", leaves().map(|(_, offset, leaf)| (leaf.salt, offset)));
    leaves().enumerate().map(move |(index, (request_index, _, leaf))| {
        (request_index, CallLeaf { salt: Salt(salts[index].truncate()), ..leaf })
    })
}
