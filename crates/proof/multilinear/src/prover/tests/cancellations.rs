//! Two errors that cancel unless a challenge weighs them differently.

use p3_lookup::{InteractionBuilder, InteractionSymbolicBuilder};
use silverbrook_stark::Challenge;

use super::forgeries::{assert_fails, verify_mixed_proof};
use super::*;
use crate::Check::*;

type Builder = InteractionSymbolicBuilder<Val, Challenge>;
type Cell = <Builder as AirBuilder>::Var;
type Eval = fn(&mut Builder, [Cell; 2]);

struct PairTable(Eval);

impl BaseAir<Val> for PairTable {
    fn width(&self) -> usize {
        2
    }
}

impl Air<Builder> for PairTable {
    fn eval(&self, builder: &mut Builder) {
        let main = builder.main();
        self.0(builder, [0, 1].map(|column| main.current_slice()[column]));
    }
}

impl Table for PairTable {
    fn list_hash_inputs(&self) -> Vec<usize> {
        Vec::new()
    }
}

/// Each table repeats one row.
fn prove_and_verify(tables: &[(Eval, [i32; 2])]) -> Result<(), VerifyError> {
    let key = VerifyingKey::new(&Vec::from_iter(tables.iter().map(|it| (PairTable(it.0), 6))));
    let traces = tables.iter().map(|it| Trace::new(it.1.map(Val::from_i32).repeat(64), 2));
    let key = key.unwrap();
    key.verify_proof(&ProvingKey::new(&key).prove_traces(&Vec::from_iter(traces), &[]), &[])
}

fn push(builder: &mut Builder, bus: &str, cells: [Cell; 2], count: i32) {
    builder.push_interaction(bus, cells, Count::bounded(Val::from_i32(count).into(), 1));
}

#[test]
fn opposite_violations_in_one_table_or_in_two_are_rejected() {
    let eval: Eval = |builder, row| builder.assert_zeros(row);
    assert_eq!(prove_and_verify(&[(eval, [0, 0]); 2]), Ok(()));
    for rows in [[[1, -1], [0, 0]], [[1, 0], [-1, 0]]] {
        assert_fails(prove_and_verify(&rows.map(|row| (eval, row))), Constraints);
    }
}

#[test]
fn message_is_not_received_on_another_bus_or_with_exchanged_fields() {
    let send: (Eval, _) = (|builder, row| push(builder, "a", row, 1), [5, 7]);
    let receive: Eval = |builder, row| push(builder, "a", row, -1);
    let receive_other: Eval = |builder, row| push(builder, "b", row, -1);
    assert_eq!(prove_and_verify(&[send, (receive, [5, 7])]), Ok(()));
    // In the last, the first field makes up for the index of the bus.
    for receiver in [(receive, [7, 5]), (receive_other, [5, 7]), (receive_other, [4, 7])] {
        assert_fails(prove_and_verify(&[send, receiver]), BusBalance);
    }
}

#[test]
fn opposite_errors_in_digests_are_rejected() {
    for [raised, lowered] in [[(0, 0), (0, 1)], [(1, 0), (1, 1)], [(0, 3), (1, 3)]] {
        let mut witness = Witness::new([9, 6], 20);
        let digests = &mut witness.get_rows_mut().1[2].digests;
        digests[raised.0][raised.1] += Val::ONE;
        digests[lowered.0][lowered.1] -= Val::ONE;
        assert_fails(witness.prove_and_verify(), HashRound);
    }
}

#[test]
fn opposite_errors_in_committed_columns_are_rejected() {
    // Within one oracle column, between two of a table, and between the first of two tables.
    let pairs = [[(1, 1), (1, 2)], [(1, 7), (1, 15)], [(0, 0), (0, 1)], [(0, 0), (1, 0)]];
    for (log_heights, [raised, lowered]) in itertools::iproduct!([[9, 6], [6, 6]], pairs) {
        let valid = Witness::new(log_heights, 20);
        let mut forged = valid.clone();
        forged.0[raised.0].row_mut(3)[raised.1] += Val::ONE;
        forged.0[lowered.0].row_mut(3)[lowered.1] -= Val::ONE;
        assert_fails(verify_mixed_proof([&forged, &valid, &valid, &valid, &forged]), Opening);
    }
}
