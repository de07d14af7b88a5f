//! Completeness and soundness of the batch proof, from the executor to the verifier.

#![cfg(test)]

mod bus_forgeries;
mod completeness;
mod determinism;
mod fixtures;
mod forgeries;
mod forging;
mod mutations;
mod operation_forgeries;
mod second_circuit;
mod statement;
mod validator;
