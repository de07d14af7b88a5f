//! What became of submitted operations.

use std::ops::Range;
use std::sync::Arc;

use silverbrook_types::{
    CallReceipt, Digest, FinalityCertificate, FinalityHeader, Height, Operation, Outcome, Receipt,
    Request, SignedRequest,
};

use crate::ProofError;
use crate::certificates::SharedCertificate;

#[derive(Clone, Debug)]
pub enum Completion {
    /// Finalized, with an outcome for each operation. An outcome may be a rejection.
    Saved(SavedOperations),
    /// A quorum has signed that the request never executes, or a deadline passed before the operations were
    /// signed. It is safe to sign them again.
    Expired,
    /// The operations may have executed, or may still execute. Pass `request` to
    /// [`Client::submit_request`](crate::Client::submit_request) to find out; signing them again may execute
    /// them twice.
    Unknown { request: Arc<UnresolvedRequest>, cause: String },
}

/// A signed request, and its holder's part in it. To resolve it in another process, store both fields.
#[derive(Clone, Debug)]
pub struct UnresolvedRequest {
    /// A [`Batcher`](crate::Batcher) shares a request among its callers, so never sign all of it again.
    pub signed: Arc<SignedRequest>,
    /// The holder's own call, if the request has those of others too.
    pub call_index: Option<usize>,
}

/// Consecutive operations of a saved request.
#[derive(Clone, Debug)]
pub struct SavedOperations {
    receipt: VerifiedReceipt,
    range: Range<usize>,
}

/// A request with its outcomes, checked against a finality certificate.
#[derive(Clone, Debug)]
pub struct VerifiedReceipt {
    request: Arc<Request>,
    receipt: Arc<Receipt>,
    certificate: SharedCertificate,
    /// The holder's own call, if the request has those of others too.
    call_index: Option<usize>,
}

/// One call with its outcomes, checked against a finality certificate.
#[derive(Clone, Debug)]
pub struct VerifiedCall {
    receipt: CallReceipt,
    certificate: SharedCertificate,
}

impl Completion {
    /// Restricts the result of a whole request to the call at `call_index`, whose operations are `range`.
    pub(crate) fn select_call(&self, call_index: usize, range: Range<usize>) -> Self {
        match self {
            Self::Saved(saved) if range != saved.range => {
                let receipt =
                    VerifiedReceipt { call_index: Some(call_index), ..saved.receipt.clone() };
                Self::Saved(SavedOperations { receipt, range })
            }
            Self::Unknown { request, cause }
                if range.len() != request.signed.request.operations.len() =>
            {
                let (signed, call_index) = (request.signed.clone(), Some(call_index));
                let request = Arc::new(UnresolvedRequest { signed, call_index });
                Self::Unknown { request, cause: cause.clone() }
            }
            other => other.clone(),
        }
    }
}

impl From<SignedRequest> for UnresolvedRequest {
    fn from(signed: SignedRequest) -> Self {
        Self { signed: signed.into(), call_index: None }
    }
}

impl From<Arc<Self>> for UnresolvedRequest {
    fn from(request: Arc<Self>) -> Self {
        Arc::unwrap_or_clone(request)
    }
}

impl SavedOperations {
    pub(crate) fn new(receipt: VerifiedReceipt) -> Self {
        Self { range: 0..receipt.outcomes().len(), receipt }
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

    /// The receipt of the whole request. Its proof file shows only these operations.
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
            Ok(Self {
                request: request.into(),
                receipt: receipt.into(),
                certificate,
                call_index: None,
            })
        }
    }

    /// The receipt of the holder's own call, if the request has those of others too.
    pub(crate) fn extract_own_call(&self) -> Option<CallReceipt> {
        self.receipt.extract_call_receipt(&self.request, self.call_index?)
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

impl VerifiedCall {
    pub(crate) fn new(
        receipt: CallReceipt,
        certificate: SharedCertificate,
    ) -> Result<Self, ProofError> {
        match receipt.is_included_in(&certificate.statement) {
            true => Ok(Self { receipt, certificate }),
            false => Err(ProofError::ReceiptPath(certificate.statement.height)),
        }
    }

    pub fn receipt(&self) -> &CallReceipt {
        &self.receipt
    }

    pub fn certificate(&self) -> &FinalityCertificate {
        &self.certificate
    }

    pub fn header(&self) -> &FinalityHeader {
        &self.certificate.statement
    }
}
