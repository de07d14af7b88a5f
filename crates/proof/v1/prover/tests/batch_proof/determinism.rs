//! The operations and the slots that they read determine the rest of the operation table.
//!
//! A change to one cell is also detected by the constraints of the cells that depend on it, so it
//! can miss a constraint that is absent. This test finds every combination of cells that can change
//! together, to first order: the kernel of the constraints' Jacobian at a valid witness.

use std::collections::{BTreeMap, BTreeSet};

use p3_air::symbolic::{AirLayout, BaseEntry, BaseLeaf, SymbolicExpr, SymbolicExpression};
use p3_field::{Field, PrimeCharacteristicRing};
use p3_lookup::InteractionSymbolicBuilder;
use silverbrook_circuit::BatchTable;
use silverbrook_stark::{Challenge, Trace, Val};
use silverbrook_tables::{OperationColumns, TableKind};

use crate::fixtures::*;

/// The row index and the column index.
type Cell = (usize, usize);
/// The non-zero partial derivatives.
type Gradient = BTreeMap<Cell, Val>;

fn add_scaled(mut sum: Gradient, term: &Gradient, factor: Val) -> Gradient {
    for (&cell, &derivative) in term {
        *sum.entry(cell).or_default() += derivative * factor;
    }
    sum.retain(|_, derivative| !derivative.is_zero());
    sum
}

/// Returns the value and the gradient of `expression` at `row_index`.
fn differentiate(
    expression: &SymbolicExpression<Val>,
    trace: &Trace,
    row_index: usize,
) -> (Val, Gradient) {
    let height = trace.values.len() / trace.width;
    let visit = |operand| differentiate(operand, trace, row_index);
    let select = |is_selected| (Val::from_bool(is_selected), Gradient::new());
    match expression {
        SymbolicExpr::Leaf(BaseLeaf::Variable(variable)) => {
            let BaseEntry::Main { offset } = variable.entry else {
                panic!("expected a main column, got {:?}", variable.entry)
            };
            let cell = ((row_index + offset) % height, variable.index);
            (trace.values[cell.0 * trace.width + cell.1], [(cell, Val::ONE)].into())
        }
        SymbolicExpr::Leaf(BaseLeaf::Constant(value)) => (*value, Gradient::new()),
        SymbolicExpr::Leaf(BaseLeaf::IsFirstRow) => select(row_index == 0),
        SymbolicExpr::Leaf(BaseLeaf::IsLastRow) => select(row_index + 1 == height),
        SymbolicExpr::Leaf(BaseLeaf::IsTransition) => select(row_index + 1 < height),
        SymbolicExpr::Neg { x, .. } => {
            let (value, gradient) = visit(x);
            (-value, add_scaled(Gradient::new(), &gradient, Val::NEG_ONE))
        }
        SymbolicExpr::Add { x, y, .. } => {
            let (left, right) = (visit(x), visit(y));
            (left.0 + right.0, add_scaled(left.1, &right.1, Val::ONE))
        }
        SymbolicExpr::Sub { x, y, .. } => {
            let (left, right) = (visit(x), visit(y));
            (left.0 - right.0, add_scaled(left.1, &right.1, Val::NEG_ONE))
        }
        SymbolicExpr::Mul { x, y, .. } => {
            let (left, right) = (visit(x), visit(y));
            let gradient = add_scaled(Gradient::new(), &left.1, right.0);
            (left.0 * right.0, add_scaled(gradient, &right.1, left.0))
        }
    }
}

/// Returns the cells that a bus fixes: the operation, the slots read and the first account count.
/// The range check of a limb's low piece fixes its high piece.
fn list_input_cells(rows: &[OperationColumns<Val>]) -> BTreeSet<Cell> {
    let indices: Vec<usize> = (0..OperationColumns::WIDTH).collect();
    let column = OperationColumns::from_row(&indices);
    let mut columns = vec![column.member];
    columns.extend(column.amount.as_flattened());
    for access in [&column.from, &column.to] {
        columns.push(access.address);
        columns.extend(access.previous.as_cells().iter().chain(&access.time_gap));
        columns.extend(access.result.map(|[_, high]| high));
    }
    let cells = (0..rows.len()).flat_map(|row| columns.iter().map(move |&column| (row, column)));
    cells.chain([(0, column.account_count)]).collect()
}

/// Returns one cell for each dimension of the kernel, by Gaussian elimination.
fn find_free_cells(constraints: &[SymbolicExpression<Val>], trace: &Trace) -> BTreeSet<Cell> {
    let rows = OperationColumns::from_rows(&trace.values);
    let inputs = list_input_cells(rows);
    let mut equations_by_pivot = BTreeMap::<Cell, Gradient>::new();
    for row_index in 0..rows.len() {
        for constraint in constraints {
            let (value, mut equation) = differentiate(constraint, trace, row_index);
            assert_eq!(value, Val::ZERO, "row {row_index} is not valid");
            equation.retain(|cell, _| !inputs.contains(cell));
            while let Some((&pivot, &derivative)) = equation.last_key_value() {
                let Some(known) = equations_by_pivot.get(&pivot) else {
                    equations_by_pivot.insert(pivot, equation);
                    break;
                };
                equation = add_scaled(equation, known, -derivative / known[&pivot]);
            }
        }
    }
    (0..trace.values.len())
        .map(|index| (index / trace.width, index % trace.width))
        .filter(|cell| !inputs.contains(cell) && !equations_by_pivot.contains_key(cell))
        .collect()
}

fn list_constraints() -> Vec<SymbolicExpression<Val>> {
    let table = BatchTable(TableKind::Operation);
    let layout = AirLayout::from_air::<Val>(&table);
    InteractionSymbolicBuilder::<Val, Challenge>::from_air(&table, layout).base_constraints()
}

fn create_trace() -> Trace {
    let batch = generate_traces(&execute_operations(create_state(), &create_mixed_batch()));
    let [_, operations, ..] = batch.traces;
    operations
}

#[test]
fn only_inverses_of_zero_can_change_with_the_inputs_fixed() {
    let trace = create_trace();
    let indices: Vec<usize> = (0..OperationColumns::WIDTH).collect();
    let column = OperationColumns::from_row(&indices);
    let mut expected = BTreeSet::new();
    for (row_index, row) in OperationColumns::from_rows(&trace.values).iter().enumerate() {
        let inverses = list_free_inverses(row, column);
        expected.extend(inverses.map(|column_index| (row_index, column_index)));
    }
    assert_eq!(find_free_cells(&list_constraints(), &trace), expected);
}

#[test]
fn missing_constraint_enlarges_the_kernel() {
    let (trace, mut constraints) = (create_trace(), list_constraints());
    let free_count = find_free_cells(&constraints, &trace).len();
    // The last constraint defines the outcome.
    constraints.pop();
    let row_count = trace.values.len() / trace.width;
    assert_eq!(find_free_cells(&constraints, &trace).len(), free_count + row_count);
}
