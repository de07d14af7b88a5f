//! Ends an aggregation whose result is no longer needed, before its next chunk or stage of a step.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::AggregationError;

thread_local! {
    static CURRENT_TOKEN: RefCell<Option<CancellationToken>> = const { RefCell::new(None) };
}

/// Clones share one flag.
#[derive(Clone, Default)]
pub struct CancellationToken(Arc<AtomicBool>);

impl CancellationToken {
    pub fn cancel(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_cancelled(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Runs `prove` on this thread. After [`Self::cancel`], its chunks and steps fail with
    /// [`AggregationError::Cancelled`].
    pub fn run_cancellable<T>(&self, prove: impl FnOnce() -> T) -> T {
        let previous = CURRENT_TOKEN.replace(Some(self.clone()));
        let result = prove();
        CURRENT_TOKEN.set(previous);
        result
    }
}

pub(crate) fn check_cancellation() -> Result<(), AggregationError> {
    match CURRENT_TOKEN.with_borrow(|token| token.as_ref().is_some_and(|t| t.is_cancelled())) {
        true => Err(AggregationError::Cancelled),
        false => Ok(()),
    }
}
