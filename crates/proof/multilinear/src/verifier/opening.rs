//! Reduces the claims on the columns of all tables to claims on one combination of the first
//! oracle's columns.
//!
//! The columns of each table are combined first. An opening says nothing about the other tables, so
//! the prover supplies their values under its weights before the tables are combined.

use super::Channel;
use super::whir::Claim;
use crate::element::{Element, evaluate_polynomial, list_powers, sum_products};
use crate::point::{MIN_VARIABLE_COUNT, Weights, tabulate_equality};
use crate::{VerifyError, VerifyingKey};

/// Where the committed columns of one table are evaluated.
#[derive(Clone)]
pub struct Opening<E> {
    pub table_index: usize,
    pub point: Vec<E>,
    /// Whether each row is replaced by its cyclic successor.
    pub is_next_row: bool,
}

impl<E: Element> Opening<E> {
    /// Whether the row that a table's sumcheck claims here includes uncommitted digest columns.
    pub fn has_digests(&self, key: &VerifyingKey) -> bool {
        !self.is_next_row && !key.tables[self.table_index].hash_inputs.is_empty()
    }

    /// Returns the coordinates that select among the table's columns within one oracle column.
    /// `selector` has a random coordinate for each variable from [`MIN_VARIABLE_COUNT`].
    fn get_selector<'a>(&self, selector: &'a [E]) -> &'a [E] {
        selector.get(self.point.len() - MIN_VARIABLE_COUNT..).unwrap_or_default()
    }

    /// Returns the weights of an oracle column, or of a table column if `selector` is empty.
    pub fn get_weights(&self, selector: &[E]) -> Weights<E> {
        let point = [&self.point, self.get_selector(selector)].concat();
        match self.is_next_row {
            true => Weights::Successor { point, log_height: self.point.len() },
            false => Weights::Point(point),
        }
    }
}

/// Returns the weight of each column of the first oracle, and the claims on that combination.
pub fn combine_openings<E: Element>(
    key: &VerifyingKey,
    channel: &mut impl Channel<Element = E>,
    openings: Vec<(Opening<E>, Vec<E>)>,
) -> Result<(Vec<E>, Vec<Claim<E>>), VerifyError> {
    let selector = channel.sample_point(key.oracles[0].log_length - MIN_VARIABLE_COUNT);
    let column_challenge = channel.sample_challenge();
    let mut table_values = Vec::new();
    for (opening, row) in &openings {
        let row = &row[..key.tables[opening.table_index].get_committed_width()];
        let weights = tabulate_equality(opening.get_selector(&selector));
        let columns = row.chunks(weights.len()).map(|values| sum_products(&weights, values));
        let own_value = evaluate_polynomial(&columns.collect::<Vec<_>>(), column_challenge);
        let mut values = channel.receive_elements(key.tables.len() - 1)?;
        values.insert(opening.table_index, own_value);
        table_values.push(values);
    }

    let table_weights = list_powers(channel.sample_challenge(), key.tables.len());
    let claims = openings.iter().zip(table_values).map(|((opening, _), values)| Claim {
        weights: opening.get_weights(&selector),
        value: sum_products(&table_weights, &values),
    });
    let column_weights =
        key.column_ranges.iter().zip(&table_weights).flat_map(|(range, &scale)| {
            list_powers(column_challenge, range.len()).into_iter().map(move |power| power * scale)
        });
    Ok((column_weights.collect(), claims.collect()))
}
