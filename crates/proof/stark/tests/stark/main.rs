//! The integration tests of the proof system.

mod faulty_tables;
mod hash;
mod prover;
mod support;
mod verifier;
