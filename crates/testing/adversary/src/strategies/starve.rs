//! Orders only requests of the largest size, which keep its batches full, and those that are
//! reported as overdue, so that no single omission can be held against it.

use silverbrook_types::SignedRequest;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;

use super::Strategy;

pub struct Starve;

impl Strategy for Starve {
    fn admits_request(&self, signed: &SignedRequest) -> bool {
        signed.request.operations.len() == MAX_REQUEST_OPERATIONS
    }
}
