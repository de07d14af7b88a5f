//! Tests of the builder, the tables and the verifier circuit. Those of whole steps need batch proofs,
//! and are in the recursion crate of each circuit.

mod bits;
mod tables;
mod tree_top;
mod verifier;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
