//! Checks of the ledger's promises. They share no logic with the replica.

mod aggregation;
mod history;
mod liveness;
mod outputs;
mod votes;

pub use aggregation::LagChecker;
pub use history::SafetyChecker;
pub use liveness::LivenessChecker;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    /// P1: what is saved has a certificate, is durable, and survives.
    Durability,
    /// P2: honest validators finalize one header per height.
    Agreement,
    /// P3: every finalized state conserves the supply.
    Conservation,
    /// P4: a validator serves a finalized prefix, and its height does not go back.
    MonotonicReads,
    /// P5: nothing new is finalized without a connected quorum.
    NoProgressWithoutQuorum,
    /// P6: nothing is signed or finalized that differs from the execution of its batch.
    ProvedState,
    /// P7: each finalized request is signed by its member, unexpired and finalized once.
    AtMostOnce,
    /// P7: only the owner or a grantee debits an account, and under a lock only the grantee.
    Authority,
    /// An honest validator never contradicts its own vote, timeout or proposal.
    NoDoubleVote,
    /// An honest validator is never banned, accused or made to recover without a cause.
    NoFalseBlame,
    /// With a connected quorum, finality resumes within 5 s.
    NoStall,
    /// With a connected quorum, every accepted request is saved.
    NoStarvation,
    /// P8: each honest validator's aggregate follows its finalized height.
    AggregateLag,
    /// After the last fault, all honest validators become active at one height.
    Convergence,
    /// Memory and messages stay within their limits.
    Bounds,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property:?} violated at {time_ms} ms: {detail}")]
pub struct Violation {
    pub property: Property,
    pub time_ms: u64,
    pub detail: String,
}

impl Property {
    pub(crate) fn require(
        self,
        condition: bool,
        describe: impl FnOnce() -> String,
    ) -> Result<(), Violation> {
        match condition {
            true => Ok(()),
            false => Err(Violation { property: self, time_ms: 0, detail: describe() }),
        }
    }
}

impl Violation {
    pub(crate) fn with_time(self, time_ms: u64) -> Self {
        Self { time_ms, ..self }
    }
}
