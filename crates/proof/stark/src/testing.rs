//! Checks a witness against a circuit's constraints and buses without proving it.

use std::collections::HashMap;

use p3_air::{Air, AirBuilder, RowWindow};
use p3_field::{Field, PrimeCharacteristicRing};
use p3_lookup::{Count, InteractionBuilder};
use p3_matrix::Matrix;
use rayon::prelude::*;

use crate::config::Val;
use crate::table::{Table, Trace};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("table {table}, row {row}: constraint {constraint} is not zero")]
    Constraint { table: usize, row: usize, constraint: usize },
    #[error("bus {bus}: message {fields:?} has net count {count}, expected 0")]
    Bus { bus: String, fields: Vec<Val>, count: Val },
}

/// Returns a violated constraint or an unbalanced bus message, if the witness has one.
pub fn check_traces<A: Table>(
    tables: &[A],
    traces: &[Trace],
    public_values: &[Vec<Val>],
) -> Result<(), Violation> {
    TraceChecker::new(tables, traces, public_values).check_all()
}

/// Checks a witness, and changes to single cells of it at the cost of two rows each.
pub struct TraceChecker<'a, A> {
    tables: &'a [A],
    traces: &'a [Trace],
    public_values: &'a [Vec<Val>],
    preprocessed: Vec<Option<Trace>>,
}

impl<'a, A: Table> TraceChecker<'a, A> {
    pub fn new(tables: &'a [A], traces: &'a [Trace], public_values: &'a [Vec<Val>]) -> Self {
        assert_eq!(traces.len(), tables.len(), "expected one trace per table");
        assert_eq!(public_values.len(), tables.len(), "expected one public value list per table");
        let preprocessed = tables.iter().map(|table| table.preprocessed_trace()).collect();
        Self { tables, traces, public_values, preprocessed }
    }

    pub fn check_all(&self) -> Result<(), Violation> {
        let mut balances = Balances::new();
        for (table, trace) in self.traces.iter().enumerate() {
            for row in 0..trace.height() {
                let window = [get_row(trace, row), get_row(trace, row + 1)];
                self.check_row(table, row, window, Val::ONE, &mut balances)?;
            }
        }
        check_balances(balances)
    }

    /// Checks the witness with `delta` added to one cell. The unchanged witness must be valid.
    pub fn check_mutation(
        &self,
        table: usize,
        row: usize,
        column: usize,
        delta: Val,
    ) -> Result<(), Violation> {
        let trace = &self.traces[table];
        let previous_row = (row + trace.height() - 1) % trace.height();
        let [previous, original, next] = [previous_row, row, row + 1].map(|i| get_row(trace, i));
        let mut mutated = original.to_vec();
        mutated[column] += delta;
        let mut balances = Balances::new();
        for (current, sign) in [(&mutated[..], Val::ONE), (original, Val::NEG_ONE)] {
            self.check_row(table, row, [current, next], sign, &mut balances)?;
            self.check_row(table, previous_row, [previous, current], sign, &mut balances)?;
        }
        check_balances(balances)
    }

    /// Returns every `(row, column)` of `table` that still passes with `delta` added to it.
    pub fn find_unconstrained_cells(&self, table: usize, delta: Val) -> Vec<(usize, usize)> {
        let trace = &self.traces[table];
        (0..trace.values.len())
            .into_par_iter()
            .map(|index| (index / trace.width, index % trace.width))
            .filter(|&(row, column)| self.check_mutation(table, row, column, delta).is_ok())
            .collect()
    }

    fn check_row(
        &self,
        table: usize,
        row: usize,
        [current, next]: [&[Val]; 2],
        sign: Val,
        balances: &mut Balances,
    ) -> Result<(), Violation> {
        let [preprocessed_current, preprocessed_next] = [row, row + 1]
            .map(|index| self.preprocessed[table].as_ref().map_or(&[][..], |t| get_row(t, index)));
        let mut checker = RowChecker {
            main: RowWindow::from_two_rows(current, next),
            preprocessed: RowWindow::from_two_rows(preprocessed_current, preprocessed_next),
            public_values: &self.public_values[table],
            is_first_row: row == 0,
            is_last_row: row + 1 == self.traces[table].height(),
            table,
            constraint_count: 0,
            local_bus_count: 0,
            failed_constraint: None,
            sign,
            balances,
        };
        self.tables[table].eval(&mut checker);
        match checker.failed_constraint {
            Some(constraint) => Err(Violation::Constraint { table, row, constraint }),
            None => Ok(()),
        }
    }
}

/// The net count of each (bus name, message) whose count is not zero.
type Balances = HashMap<(String, Vec<Val>), Val>;

fn check_balances(balances: Balances) -> Result<(), Violation> {
    match balances.into_iter().min() {
        Some(((bus, fields), count)) => Err(Violation::Bus { bus, fields, count }),
        None => Ok(()),
    }
}

fn get_row(trace: &Trace, row: usize) -> &[Val] {
    &trace.values[row % trace.height() * trace.width..][..trace.width]
}

/// An AIR that [`TraceChecker`] can evaluate.
pub trait CheckableAir: for<'a> Air<RowChecker<'a>> {}

impl<T: for<'a> Air<RowChecker<'a>>> CheckableAir for T {}

/// The builder through which [`TraceChecker`] evaluates one row.
pub struct RowChecker<'a> {
    main: RowWindow<'a, Val>,
    preprocessed: RowWindow<'a, Val>,
    public_values: &'a [Val],
    is_first_row: bool,
    is_last_row: bool,
    table: usize,
    constraint_count: usize,
    local_bus_count: usize,
    failed_constraint: Option<usize>,
    sign: Val,
    balances: &'a mut Balances,
}

impl<'a> AirBuilder for RowChecker<'a> {
    type F = Val;
    type Expr = Val;
    type Var = Val;
    type PreprocessedWindow = RowWindow<'a, Val>;
    type MainWindow = RowWindow<'a, Val>;
    type PublicVar = Val;
    type PeriodicVar = Val;

    fn main(&self) -> Self::MainWindow {
        self.main
    }

    fn preprocessed(&self) -> &Self::PreprocessedWindow {
        &self.preprocessed
    }

    fn public_values(&self) -> &[Val] {
        self.public_values
    }

    fn is_first_row(&self) -> Val {
        Val::from_bool(self.is_first_row)
    }

    fn is_last_row(&self) -> Val {
        Val::from_bool(self.is_last_row)
    }

    fn is_transition(&self) -> Val {
        Val::from_bool(!self.is_last_row)
    }

    fn assert_zero<I: Into<Val>>(&mut self, value: I) {
        if !value.into().is_zero() {
            self.failed_constraint.get_or_insert(self.constraint_count);
        }
        self.constraint_count += 1;
    }
}

impl InteractionBuilder for RowChecker<'_> {
    fn push_interaction<E: Into<Val>>(
        &mut self,
        bus_name: &str,
        fields: impl IntoIterator<Item = E>,
        count: impl Into<Count<Val>>,
    ) {
        let count = count.into().into_parts().0 * self.sign;
        if count.is_zero() || self.failed_constraint.is_some() {
            return;
        }
        let message = (bus_name.to_owned(), fields.into_iter().map(Into::into).collect());
        let balance = self.balances.remove(&message).unwrap_or_default() + count;
        if !balance.is_zero() {
            self.balances.insert(message, balance);
        }
    }

    fn push_local_interaction(&mut self, tuples: impl IntoIterator<Item = (Vec<Val>, Count<Val>)>) {
        let bus_name = format!("local {} of table {}", self.local_bus_count, self.table);
        self.local_bus_count += 1;
        for (fields, count) in tuples {
            self.push_interaction(&bus_name, fields, count);
        }
    }

    fn push_exclusive_interaction(
        &mut self,
        bus_name: &str,
        branches: impl IntoIterator<Item = (Val, Count<Val>, Vec<Val>)>,
    ) {
        for (flag, count, fields) in branches {
            self.push_interaction(bus_name, fields, Count::provided(flag * count.into_parts().0));
        }
    }
}
