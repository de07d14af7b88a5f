//! A state that hashes only on demand.

use silverbrook_types::{Account, BatchInput, RowOutcome};

use crate::{State, StateError, Undo};

/// Applies batches without hashing, so that a node which several of them change is hashed once.
/// The root and the nodes can be read only after a rehash.
pub struct LazyState(State);

impl LazyState {
    pub fn new(state: State) -> Self {
        Self(state)
    }

    pub fn accounts(&self) -> &[Account] {
        self.0.accounts()
    }

    pub fn quotas(&self) -> &[u32] {
        self.0.quotas()
    }

    /// See [`State::apply_batch`].
    pub fn apply_batch(
        &mut self,
        input: &BatchInput,
        outcomes: &[RowOutcome],
    ) -> Result<Undo, StateError> {
        self.0.write_batch(input, outcomes)
    }

    /// See [`State::revert`].
    pub fn revert(&mut self, undo: Undo) {
        self.0.write_undo(&undo);
    }

    /// Hashes all changes since the last call, on the current rayon pool.
    pub fn rehash(&mut self) -> &mut State {
        self.0.rehash();
        &mut self.0
    }

    pub fn into_state(mut self) -> State {
        self.rehash();
        self.0
    }
}
