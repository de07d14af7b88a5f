//! Builds the traces of a dishonest prover, and checks which defence detects them.

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_circuit::{BatchError, SizeClass, verify_transition};
use silverbrook_executor::{Witness, collect_witness};
use silverbrook_prover::{BatchTraces, MemoryTraces};
use silverbrook_stark::Val;
use silverbrook_stark::testing::Violation;
use silverbrook_tables::{AccessColumns, LeafColumns, OperationColumns, join_pieces, split_pieces};
use silverbrook_types::{MemberOperation, RowOutcome};

use crate::fixtures::*;

pub type Row = OperationColumns<Val>;
pub type LeafRow = LeafColumns<Val>;

/// What must detect a forgery.
#[derive(Debug, PartialEq)]
pub enum Defence<'a> {
    TreeRow,
    OperationRow,
    LeafRow,
    RangeRow,
    Bus(&'a str),
}

/// Returns a witness with `outcomes` instead of the executor's.
pub fn claim_outcomes(operations: &[MemberOperation], outcomes: &[RowOutcome]) -> Witness {
    collect_witness(&create_state(), GENESIS_ROOT, HEIGHT, operations, outcomes.to_vec())
}

pub fn forge_traces(
    witness: &Witness,
    edit: impl FnOnce(&mut [Row], &mut [LeafRow]),
) -> BatchTraces {
    let mut traces = MemoryTraces::generate(witness, SizeClass::ALL[0]);
    let (rows, leaf_rows) = traces.get_rows_mut();
    edit(rows, leaf_rows);
    traces.complete(&witness.transition, &witness.siblings)
}

#[track_caller]
pub fn assert_rejected(traces: &BatchTraces, expected: Defence) {
    let violation = check_constraints(traces).expect_err("the forgery satisfies the circuit");
    let actual = match &violation {
        Violation::Constraint { table: 0, .. } => Defence::TreeRow,
        Violation::Constraint { table: 1, .. } => Defence::OperationRow,
        Violation::Constraint { table: 2, .. } => Defence::LeafRow,
        Violation::Constraint { .. } => Defence::RangeRow,
        Violation::Bus { bus, .. } => Defence::Bus(bus),
    };
    assert_eq!(actual, expected, "{violation}");
    let result = verify_transition(&traces.transition, &traces.operations_digest, &traces.prove());
    assert!(matches!(result, Err(BatchError::Proof(_))), "{result:?}");
    assert!(
        crate::second_circuit::prove_and_verify(traces).is_err(),
        "circuit 2 accepts the forgery"
    );
}

/// Makes an applied `access` write `limb` as its low limb, with no carry or borrow.
pub fn set_result(access: &mut AccessColumns<Val>, limb: Val) {
    access.result = [split_pieces(limb.as_canonical_u32()), [Val::ZERO; 2], [Val::ZERO; 2]];
    access.carries = [Val::ZERO; 3];
    access.new_committed = access.result.map(join_pieces);
}

/// Makes `access` of `row`, at `time`, the last one to its slot.
pub fn store_access(leaf_rows: &mut [LeafRow], row: &Row, access: &AccessColumns<Val>, time: u32) {
    let address = access.address.as_canonical_u32() as usize;
    let leaf = find_leaf(leaf_rows, access.address);
    let slot = &mut leaf.final_slots[address % 2];
    slot.committed = access.new_committed;
    slot.tentative = access.result.map(join_pieces);
    slot.group = row.group;
    leaf.final_times[address % 2] = Val::from_u32(time);
}

pub fn find_leaf(leaf_rows: &mut [LeafRow], address: Val) -> &mut LeafRow {
    let index = Val::from_u32(address.as_canonical_u32() / 2);
    leaf_rows.iter_mut().find(|leaf| leaf.index == index).expect("the leaf is loaded")
}
