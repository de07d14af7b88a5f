//! An ordered list of requests: the unit that is ordered, proved and finalized.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::MAX_BATCH_OPERATIONS;
use crate::request::verify_requests;
use crate::{Committee, Digest, MemberOperation, RequestError, RequestKey, SignedRequest};

/// A batch without requests only advances the ledger's timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    #[borsh(deserialize_with = "crate::deserialize_requests")]
    pub requests: Vec<SignedRequest>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("batch has {0} operations, which exceeds the limit of {MAX_BATCH_OPERATIONS}")]
    OperationCount(usize),
    #[error("request {} of member {} is repeated", .0.id, .0.member)]
    Duplicate(RequestKey),
    #[error(transparent)]
    Request(#[from] RequestError),
}

impl Batch {
    pub fn compute_digest(&self) -> Digest {
        Digest::compute("batch", self)
    }

    pub fn count_operations(&self) -> usize {
        self.requests.iter().map(|signed| signed.request.operations.len()).sum()
    }

    /// All operations, in execution order.
    pub fn collect_operations(&self) -> Vec<MemberOperation> {
        let operations = self.requests.iter().flat_map(|SignedRequest { request, .. }| {
            let member = request.key.member;
            request.operations.iter().map(move |&operation| MemberOperation { member, operation })
        });
        operations.collect()
    }

    /// Checks the size and each request's form. A batch that passes is provable.
    pub fn check_form(&self, committee: &Committee) -> Result<(), BatchError> {
        if self.count_operations() > MAX_BATCH_OPERATIONS {
            return Err(BatchError::OperationCount(self.count_operations()));
        }
        Ok(self.requests.iter().try_for_each(|signed| signed.request.check_form(committee))?)
    }

    /// Checks all that depends only on the batch and its timestamp.
    pub fn check(&self, committee: &Committee, timestamp_ms: u64) -> Result<(), BatchError> {
        self.check_form(committee)?;
        let mut keys = HashSet::new();
        for SignedRequest { request, .. } in &self.requests {
            request.check_expiry(timestamp_ms)?;
            if !keys.insert(request.key) {
                return Err(BatchError::Duplicate(request.key));
            }
        }
        Ok(verify_requests(&self.requests, committee)?)
    }
}
