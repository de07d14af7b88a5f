//! Restates traces in the tables of circuit 2, so that every forgery is tried on its verifier too.

use p3_field::{Field, PrimeCharacteristicRing};
use silverbrook_circuit::{PublicValues, TreeColumns};
use silverbrook_circuit2::tables::OperationRow;
use silverbrook_circuit2::{self as circuit2, BatchError};
use silverbrook_prover::BatchTraces;
use silverbrook_stark::{Trace, Val};
use silverbrook_tables::{NodeColumns, OperationColumns, RangeColumns};
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_MEMBERS};

use crate::fixtures::*;

pub fn prove_and_verify(batch: &BatchTraces) -> Result<(), BatchError> {
    let [tree, operations, leaves, mut range] = batch.traces.clone();
    let nodes = TreeColumns::from_rows(&tree.values).iter();
    let nodes = nodes.flat_map(|row| row.get_node().as_cells().to_vec());
    let member_count = Val::from_usize(MAX_MEMBERS);
    let range_rows = RangeColumns::from_rows_mut(&mut range.values);
    let rows = OperationColumns::from_rows(&operations.values).iter().flat_map(|&common| {
        let value = member_count - common.member - Val::ONE;
        if let Some(entry) = range_rows.iter_mut().find(|entry| entry.value == value) {
            entry.lookup_count += Val::ONE;
        }
        let free_slot_count_inverse =
            (Val::from_u32(MAX_ACCOUNTS) - common.account_count).inverse();
        let (is_set_quota, has_capacity) = (Val::ZERO, Val::ONE);
        OperationRow { common, is_set_quota, has_capacity, free_slot_count_inverse }
            .as_cells()
            .to_vec()
    });
    let tree = Trace::new(nodes.collect(), NodeColumns::WIDTH);
    let traces = [tree, Trace::new(rows.collect(), OperationRow::WIDTH), leaves, range];
    let transition = PublicValues::new(&batch.transition, &batch.operations_digest)?;
    let public_values = circuit2::PublicValues { transition, member_count };
    let proof = silverbrook_prover2::BatchTraces { class: batch.class, traces, public_values }
        .prove_traces();
    Ok(circuit2::get_verifying_key(batch.class).verify_proof(&proof, public_values.as_cells())?)
}

#[test]
fn valid_traces_verify_in_circuit_2() {
    let traces = generate_traces(&execute_operations(create_state(), &create_mixed_batch()));
    assert_eq!(prove_and_verify(&traces), Ok(()));
}
