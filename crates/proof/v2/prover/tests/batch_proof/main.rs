//! Completeness and soundness of circuit 2's batch proof. The forgeries of the constraints that it
//! shares with circuit 1 are in `silverbrook-prover`, and run against both verifiers.

#![cfg(test)]

mod completeness;
mod cross_member;
#[allow(dead_code, reason = "some fixtures are traces of circuit 1")]
#[path = "../../../../v1/prover/tests/batch_proof/fixtures.rs"]
mod fixtures;
mod forgeries;
mod history;
mod keys;
mod malformed;
mod mutations;
mod statement;

use silverbrook_circuit2::tables::BatchTable;
use silverbrook_executor::{Witness, execute_batch};
use silverbrook_prover2::{BatchTraces, MemoryTraces};
use silverbrook_stark::Val;
use silverbrook_types::QuotaChange;
use silverbrook_types::{BatchInput, MemberIndex, MemberOperation};

use self::fixtures::{GENESIS_ROOT, HEIGHT, create_state};

fn create_change(member: u16, quota: u32) -> QuotaChange {
    QuotaChange { member: MemberIndex(member), quota }
}

fn create_witness(quota_changes: &[QuotaChange], operations: &[MemberOperation]) -> Witness {
    execute_batch(
        &mut create_state(),
        GENESIS_ROOT,
        HEIGHT,
        create_input(quota_changes, operations),
    )
    .unwrap()
    .0
}

fn create_input(quota_changes: &[QuotaChange], operations: &[MemberOperation]) -> BatchInput {
    BatchInput { quota_changes: quota_changes.to_vec(), ..operations.into() }
}

fn create_traces(witness: &Witness) -> BatchTraces {
    MemoryTraces::generate(witness).complete_traces(witness)
}

fn list_public_values(batch: &BatchTraces) -> Vec<Vec<Val>> {
    vec![batch.public_values.as_cells().to_vec(); BatchTable::ALL.len()]
}
