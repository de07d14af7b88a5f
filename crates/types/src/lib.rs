//! Encodings, signatures, certificates and limits that every other crate shares.
//!
//! Invariants: every signature covers a namespace, the format version, the epoch and the genesis
//! root; a `Verified<T>` comes only from a verifier in this crate; nothing here performs I/O.

mod digest;
mod identifiers;
pub mod limits;
mod operation;

pub use digest::*;
pub use identifiers::*;
pub use operation::*;
