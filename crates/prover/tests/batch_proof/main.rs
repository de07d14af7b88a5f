//! Completeness and soundness of the batch proof, from the executor to the verifier.

#![cfg(test)]

mod completeness;
mod fixtures;
mod forgeries;
mod mutations;
mod reference_model;
mod statement;
