//! What became of submitted operations.

use std::ops::Range;
use std::sync::Arc;

use silverbrook_types::{
    Digest, FinalityCertificate, FinalityHeader, Height, Operation, Outcome, Receipt, Request,
    SignedRequest,
};

use crate::ProofError;
use crate::certificates::SharedCertificate;

#[derive(Clone, Debug)]
pub enum Completion {
    /// Finalized, with an outcome for each operation. An outcome may be a rejection.
    Saved(SavedOperations),
    /// More validators than may be faulty have signed that the request never executes. It is safe
    /// to sign the operations again.
    Expired,
    /// The request may have executed, or may still execute. Submit `request` again to find out;
    /// signing the operations again may execute them twice.
    Unknown { request: Arc<SignedRequest>, cause: String },
}

/// Consecutive operations of a saved request.
#[derive(Clone, Debug)]
pub struct SavedOperations {
    receipt: Arc<VerifiedReceipt>,
    range: Range<usize>,
}

/// A request with its outcomes, checked against a finality certificate.
#[derive(Clone, Debug)]
pub struct VerifiedReceipt {
    request: Request,
    receipt: Receipt,
    certificate: SharedCertificate,
}

impl Completion {
    /// Restricts a saved request to the operations in `range`.
    pub fn select_operations(&self, range: Range<usize>) -> Self {
        match self {
            Self::Saved(saved) => {
                Self::Saved(SavedOperations { receipt: saved.receipt.clone(), range })
            }
            other => other.clone(),
        }
    }
}

impl SavedOperations {
    pub(crate) fn new(receipt: VerifiedReceipt) -> Self {
        Self { range: 0..receipt.outcomes().len(), receipt: Arc::new(receipt) }
    }

    pub fn height(&self) -> Height {
        self.receipt.header().height
    }

    /// The index within the batch of the first operation.
    pub fn first_index(&self) -> u32 {
        self.receipt.first_index() + self.range.start as u32
    }

    pub fn operations(&self) -> &[Operation] {
        &self.receipt.request.operations[self.range.clone()]
    }

    pub fn outcomes(&self) -> &[Outcome] {
        &self.receipt.outcomes()[self.range.clone()]
    }

    /// The receipt of the whole request.
    pub fn receipt(&self) -> &VerifiedReceipt {
        &self.receipt
    }
}

impl VerifiedReceipt {
    /// `request_digest` is the signing digest of `request`.
    pub(crate) fn new(
        request: Request,
        request_digest: Digest,
        receipt: Receipt,
        certificate: SharedCertificate,
    ) -> Result<Self, ProofError> {
        let leaf = &receipt.leaf;
        if leaf.request_digest != request_digest || leaf.outcomes.len() != request.operations.len()
        {
            Err(ProofError::OtherRequest)
        } else if !receipt.is_included_in(&certificate.statement) {
            Err(ProofError::ReceiptPath(certificate.statement.height))
        } else {
            Ok(Self { request, receipt, certificate })
        }
    }

    pub fn request(&self) -> &Request {
        &self.request
    }

    pub fn receipt(&self) -> &Receipt {
        &self.receipt
    }

    pub fn certificate(&self) -> &FinalityCertificate {
        &self.certificate
    }

    pub fn header(&self) -> &FinalityHeader {
        &self.certificate.statement
    }

    /// The index within the batch of the request's first operation.
    pub fn first_index(&self) -> u32 {
        self.receipt.leaf.first_index
    }

    pub fn outcomes(&self) -> &[Outcome] {
        &self.receipt.leaf.outcomes
    }
}
