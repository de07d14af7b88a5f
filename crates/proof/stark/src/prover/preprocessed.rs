//! The columns that are part of a circuit's definition, committed once per key.

use std::collections::BTreeMap;

use super::column::Column;
use super::domain::Domain;
use super::packed_trace::PackedTrace;
use super::tree::{CommittedMatrices, TreeTop};
use crate::error::KeyError;
use crate::shape::Shape;
use crate::table::Table;

pub struct Preprocessed {
    /// One matrix per table that has preprocessed columns, or `None` if no table has any.
    pub committed: Option<CommittedMatrices>,
    /// For each table, the columns that its lookups read, on the trace domain.
    pub lookup_inputs: Vec<Vec<Column>>,
}

impl Preprocessed {
    pub fn new<A: Table>(
        tables: &[A],
        shape: &Shape,
        domains: &BTreeMap<usize, Domain>,
        tree_top: Option<TreeTop>,
    ) -> Result<Self, KeyError> {
        let mut matrices = Vec::new();
        let mut lookup_inputs = Vec::new();
        for (index, (table, shape)) in tables.iter().zip(&shape.tables).enumerate() {
            let trace = table.preprocessed_trace().filter(|trace| trace.width > 0);
            let actual = trace.as_ref().map_or((0, 0), |trace| (trace.width, trace.values.len()));
            let expected = (shape.preprocessed_width, shape.preprocessed_width << shape.log_height);
            if actual != expected {
                return Err(KeyError(format!(
                    "table {index}: preprocessed (width, cell count) is {actual:?}, \
                     expected {expected:?}"
                )));
            }
            let trace = trace.as_ref().map(PackedTrace::from_rows);
            let reads = shape.lookup_program.list_reads().preprocessed;
            lookup_inputs
                .push(trace.as_ref().map_or(Vec::new(), |trace| trace.copy_columns(&reads)));
            matrices.extend(trace.map(|trace| domains[&shape.log_height].extend_trace(&trace)));
        }
        let committed = (!matrices.is_empty()).then(|| match tree_top {
            Some(top) => CommittedMatrices::with_tree_top(matrices, top),
            None => CommittedMatrices::new(matrices),
        });
        Ok(Self { committed, lookup_inputs })
    }
}
