//! Agrees on the tip of the chain of batches, with the Jolteon two-chain rules and without I/O.
//! `docs/protocol.md` numbers the rules.
//!
//! **Rounds** give safety. A block extends a certified block; a block is committed once its child
//! of the very next round is certified; `safety` holds the voting rules and alone signs. A block
//! only names a tip, and its certificate repeats that, so this crate stores no blocks and sees no
//! batches. The caller checks that a tip validly extends its parent's before it votes or proposes.
//! A validator that is locked on a certified block may sign the finality headers of that round's
//! batches at once, and their certificate then takes the role of the second round.
//! *Pipelined* blocks follow each other without waiting for certificates, and commit nothing.
//!
//! **Terms** give liveness and play no part in safety. One leader proposes and collects the votes
//! for a whole term. Complaints of about half of the validators start the next term, whose leader
//! follows from its number alone, so validators with different prefixes agree on it. A new leader
//! asks for timeouts, and proposes once it holds a timeout certificate. The caller decides when to
//! complain.
//!
//! Invariants: the round and the term advance only on verified certificates; a binding signature
//! leaves only in an output marked durable, after the record that covers it.
#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod certificates;
mod complaints;
mod follower;
mod leader;
mod message;
mod rejoin;
pub mod safety;
mod state;
mod votes;

pub use certificates::{CertificateRefs, NewCertificates, VerifiedCertificates};
pub use message::*;
pub use rejoin::Phase;
pub use state::{Consensus, ConsensusError, Output};
