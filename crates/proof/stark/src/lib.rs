//! The proof system shared by the batch circuit and the recursive verifier: a multi-table STARK
//! with LogUp buses over KoalaBear, committed with Poseidon2 and FRI.
//!
//! Invariants:
//! - The key fixes the parameters and the table heights. A proof cannot select either.
//! - The verifier takes public values from its caller, never from the proof.
//! - No byte string makes the verifier panic, and a proof has exactly one accepted encoding.

mod codec;
mod columns;
pub mod config;
mod error;
pub mod grinding;
pub mod hash;
pub mod lanes;
pub mod mmcs;
pub mod poseidon2;
pub mod preemption;
pub mod product_sum;
pub mod program;
mod prover;
mod security;
mod shape;
pub mod speed;
pub mod spinning_pool;
mod table;
#[cfg(feature = "testing")]
pub mod testing;
mod verifier;

pub use config::{Challenge, PackedVal, Parameters, Proof, Val, get_packing_width};
pub use error::{KeyError, ProveError, VerifyError};
pub use prover::{PackedTrace, ProvingKey, TreeTop, commitment};
pub use security::{MIN_SECURITY_BITS, count_bad_challenges};
pub use table::{Table, TableBuilder, Trace};
pub use verifier::VerifyingKey;
