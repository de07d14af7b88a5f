//! The proof system shared by the batch circuit and the recursive verifier: a multi-table STARK
//! with LogUp buses over KoalaBear, committed with Poseidon2 and FRI.
//!
//! Invariants:
//! - There is one parameter set, in [`config`]. A proof cannot select parameters or table heights.
//! - The verifier takes public values from its caller, never from the proof.
//! - No byte string makes the verifier panic, and a proof has exactly one accepted encoding.

mod codec;
mod columns;
pub mod config;
mod error;
pub mod hash;
pub mod lanes;
pub mod mmcs;
pub mod poseidon2;
pub mod program;
mod prover;
mod security;
mod shape;
mod table;
pub mod testing;
mod verifier;

pub use config::{Challenge, PackedVal, Proof, Val, get_packing_width};
pub use error::{KeyError, ProveError, VerifyError};
pub use mmcs::TreeOpening;
pub use prover::{PackedTrace, ProvingKey, commitment};
pub use security::MIN_SECURITY_BITS;
pub use table::{Table, TableBuilder, Trace};
pub use verifier::VerifyingKey;
