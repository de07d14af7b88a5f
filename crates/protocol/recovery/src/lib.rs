//! Decides what the restart of a halted ledger contains, and whether a member approves and installs it.
//! `crates/protocol/recovery/README.md` numbers the rules, D1 to D11.
//!
//! Invariants: nothing here performs I/O or reads a clock; every height in a member's [`Evidence`] is
//! kept, or is covered by its consent; no transfer key that this evidence shows as retired is in force
//! after a restart that the member has approved; no other change of a member that was in force at the halt
//! is undone without consent.
#![deny(clippy::unwrap_used, clippy::panic)]

mod approval;
mod draft;
mod evidence;
mod installation;
mod losses;
mod membership;
mod refusal;
mod restart;
mod time_repair;

pub use approval::{ApprovalDecision, ApprovalRequest, decide_approval};
pub use draft::{DEFAULT_RETIRED_MARGIN, DraftRequest, add_validator_keys, create_draft};
pub use evidence::{
    ApprovalTerms, ApprovedRestart, Consent, DiskEvidence, Evidence, KnownChain, KnownHeader,
    Source,
};
pub use installation::{Installation, decide_installation};
pub use losses::{Loss, LossCause, Losses};
pub use membership::check_key_changes;
pub use refusal::Refusal;
pub use restart::{KeptHistory, Restart};
