//! The proof system of circuit 2. It proves the same kind of tables as `silverbrook-stark`, but
//! commits to no Poseidon2 round, bus fraction or quotient: sumchecks reduce all of those to
//! evaluations of the remaining columns, which one WHIR proof opens. `crates/proof/README.md` has the
//! protocol and its soundness argument.
//!
//! Invariants:
//! - The key fixes every length and parameter, and the caller supplies the public values.
//! - The verifier reads a proof only through a [`Channel`], so no value escapes the transcript, and a
//!   recursive verifier runs the same code as the native one.
//! - No byte string makes the verifier panic, and a proof has exactly one accepted encoding.
//! - A proof does not depend on the prover's SIMD width.

mod element;
mod encoding;
mod error;
mod key;
mod parameters;
mod point;
mod poseidon2;
mod prover;
mod security;
mod table;
mod verifier;

pub use element::Element;
pub use encoding::WordReader;
pub use error::{Check, KeyError, VerifyError};
pub use key::VerifyingKey;
pub use parameters::Oracle;
pub use prover::ProvingKey;
pub use table::Table;
pub use verifier::{Channel, OpenedRow};
