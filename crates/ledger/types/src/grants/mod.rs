//! Grants: a member lets another debit one of its accounts, and may lock it against its own debits.
//!
//! The proof tracks amounts, and validators track only authority. They vote before a batch is
//! executed, so no verdict reads an outcome, a balance or an account's owner. Only a seal uses
//! what execution has shown, because the next epoch starts from the finalized table.
//!
//! Invariants: verdicts and the table are functions of the chain; no grant affects the validity of a
//! request; a row with a positive amount names its signer, or the owner of a live grant to that
//! signer; while a lock is live, only its grantee lowers that balance.

mod grant;
mod proof;
mod restart;
mod table;
mod verdicts;
mod waiver;

pub use grant::*;
pub use proof::*;
pub use restart::*;
pub use table::*;
pub use verdicts::*;
pub use waiver::*;
