//! The dimensions of every part of a proof, derived from the tables and their heights alone.

use p3_air::symbolic::AirLayout;
use p3_batch_stark::proof::OpenedValuesWithLookups;
use p3_batch_stark::symbolic::{get_log_num_quotient_chunks, get_symbolic_constraints};
use p3_batch_stark::{BatchOpenedValues, OpenedValues};
use p3_lookup::{LogUpGadget, Lookups, check_bus_widths, check_multiplicity_height_bound};
use p3_uni_stark::PreprocessedOpenedValues;

use crate::config::{
    Challenge, EXTENSION_DEGREE, LOG_BLOWUP, LOG_FINAL_POLYNOMIAL_LENGTH, MAX_LOG_ARITY,
    MAX_LOG_HEIGHT, MIN_LOG_HEIGHT, Parameters, Val,
};
use crate::error::KeyError;
use crate::program::{Program, Reads};
use crate::table::Table;

pub(crate) struct Shape {
    pub parameters: Parameters,
    pub tables: Vec<TableShape>,
    /// The committed matrices of each input tree, in the order of the opening argument: main,
    /// quotient, preprocessed and permutation. A tree without matrices is omitted.
    pub trees: Vec<Vec<MatrixShape>>,
    /// The folding arity of each FRI round.
    pub log_arities: Vec<usize>,
}

pub(crate) struct TableShape {
    pub log_height: usize,
    pub width: usize,
    pub preprocessed_width: usize,
    pub public_value_count: usize,
    pub opens_next_row: bool,
    pub opens_next_preprocessed_row: bool,
    pub log_chunk_count: usize,
    /// The table's own constraints, without those of its lookups.
    pub constraint_count: usize,
    pub lookups: Lookups<Val>,
    pub lookup_program: Program,
    /// The columns that the constraints and the lookups read.
    pub reads: Reads,
}

#[derive(Clone, Copy)]
pub(crate) struct MatrixShape {
    /// The height before the low-degree extension.
    pub log_height: usize,
    pub width: usize,
    /// 1 if the matrix is opened at the out-of-domain point, 2 if also at its successor.
    pub point_count: usize,
}

/// Out-of-domain evaluations, indexed by tree, matrix, point and column.
pub(crate) type Evaluations = p3_commit::OpenedValues<Challenge>;

impl Shape {
    pub fn new<A: Table>(
        tables: &[A],
        log_heights: &[usize],
        parameters: Parameters,
    ) -> Result<Self, KeyError> {
        if tables.is_empty() || tables.len() != log_heights.len() {
            return Err(KeyError(format!(
                "{} tables and {} log_heights, expected the same non-zero count",
                tables.len(),
                log_heights.len()
            )));
        }
        let mut shapes = Vec::new();
        for (index, (table, &log_height)) in tables.iter().zip(log_heights).enumerate() {
            let shape = TableShape::new(table, log_height);
            shapes.push(shape.map_err(|reason| KeyError(format!("table {index}: {reason}")))?);
        }
        let lookups: Vec<_> = shapes.iter().map(|table| table.lookups.clone()).collect();
        let heights: Vec<_> = log_heights.iter().map(|log_height| 1 << log_height).collect();
        check_bus_widths(&lookups)
            .and_then(|_| check_multiplicity_height_bound(&lookups, &heights))
            .map_err(|error| KeyError(error.to_string()))?;

        let mut trees = vec![Vec::new(); 4];
        for table in &shapes {
            for (tree, matrices) in trees.iter_mut().zip(table.list_matrices()) {
                tree.extend(matrices);
            }
        }
        trees.retain(|matrices| !matrices.is_empty());

        let mut distinct_log_heights = log_heights.to_vec();
        distinct_log_heights.sort_unstable_by(|left, right| right.cmp(left));
        distinct_log_heights.dedup();
        let log_arities = p3_fri::fold_schedule(
            &distinct_log_heights,
            LOG_FINAL_POLYNOMIAL_LENGTH,
            MAX_LOG_ARITY,
        );
        Ok(Self { parameters, tables: shapes, trees, log_arities })
    }

    pub fn has_lookups(&self) -> bool {
        self.tables.iter().any(|table| !table.lookups.is_empty())
    }

    pub fn has_preprocessed_columns(&self) -> bool {
        self.tables.iter().any(|table| table.preprocessed_width > 0)
    }

    /// Returns the depth of the main tree, which is also the bit length of a query index.
    pub fn get_max_depth(&self) -> usize {
        get_tree_depth(&self.trees[0])
    }

    /// Returns `(log_arity, tree depth)` for each FRI round.
    pub fn list_fri_rounds(&self) -> impl Iterator<Item = (usize, usize)> {
        self.log_arities.iter().scan(self.get_max_depth(), |depth, &log_arity| {
            *depth -= log_arity;
            Some((log_arity, *depth))
        })
    }

    /// Regroups `evaluations`, which must match `self.trees`, by table.
    pub fn group_by_table(&self, evaluations: Evaluations) -> BatchOpenedValues<Challenge> {
        let mut trees: Vec<_> = evaluations.into_iter().map(Vec::into_iter).collect();
        let mut take_matrix = |tree: usize| {
            let mut points = trees[tree].next().unwrap_or_default().into_iter();
            (points.next().unwrap_or_default(), points.next())
        };
        let instances = self.tables.iter().map(|table| {
            let (trace_local, trace_next) = take_matrix(0);
            let quotient_chunks =
                (0..1 << table.log_chunk_count).map(|_| take_matrix(1).0).collect();
            let preprocessed = (table.preprocessed_width > 0)
                .then(|| take_matrix(2))
                .map(|(local, next)| PreprocessedOpenedValues { local, next });
            let (permutation_local, permutation_next) = match table.lookups.is_empty() {
                true => Default::default(),
                false => take_matrix(self.trees.len() - 1),
            };
            OpenedValuesWithLookups {
                base_opened_values: OpenedValues {
                    trace_local,
                    trace_next,
                    preprocessed,
                    quotient_chunks,
                    random: None,
                },
                permutation_local,
                permutation_next: permutation_next.unwrap_or_default(),
            }
        });
        BatchOpenedValues { instances: instances.collect() }
    }
}

impl TableShape {
    fn new<A: Table>(table: &A, log_height: usize) -> Result<Self, String> {
        if !(MIN_LOG_HEIGHT..=MAX_LOG_HEIGHT).contains(&log_height) {
            return Err(format!(
                "log_height is {log_height}, expected {MIN_LOG_HEIGHT} to {MAX_LOG_HEIGHT}"
            ));
        }
        // The transcript does not bind periodic columns or boundary values.
        if table.width() == 0
            || table.num_periodic_columns() > 0
            || !table.public_boundary_io().is_empty()
        {
            return Err("expected main columns, no periodic column and no boundary value".into());
        }
        let gadget = LogUpGadget::new();
        let layout = AirLayout::from_air(table);
        let lookups = Lookups::from_air::<Challenge, A>(table);
        let log_chunk_count = get_log_num_quotient_chunks::<Val, Challenge, A, _>(
            table,
            layout,
            1 << log_height,
            &lookups,
            0,
            &gadget,
        );
        if log_chunk_count > LOG_BLOWUP {
            return Err(format!("a constraint's degree exceeds {}", (1 << LOG_BLOWUP) + 1));
        }
        let lookups = lookups.pack_same_bus(&gadget, (1 << log_chunk_count) + 1);
        let (constraints, extension_constraints) =
            get_symbolic_constraints::<Val, Challenge, A, _>(table, layout, &[], &gadget);
        if !extension_constraints.is_empty() {
            return Err("expected base field constraints only".into());
        }
        let shape = Self {
            log_height,
            width: table.width(),
            preprocessed_width: table.preprocessed_width(),
            public_value_count: table.num_public_values(),
            opens_next_row: !table.main_next_row_columns().is_empty(),
            opens_next_preprocessed_row: !table.preprocessed_next_row_columns().is_empty(),
            log_chunk_count,
            constraint_count: constraints.len(),
            lookup_program: Program::compile(&[], &lookups),
            reads: Program::compile(&constraints, &lookups).list_reads(),
            lookups,
        };
        // Off the trace domain a selector is not scaled to 0 or 1, so the fraction would differ.
        if shape.lookup_program.has_selectors() {
            return Err("a bus message or count contains a row selector: use a column".into());
        }
        // The verifier substitutes zeros for a row that is not opened.
        let reads = &shape.reads;
        if (!reads.main[1].is_empty() && !shape.opens_next_row)
            || (!reads.preprocessed[1].is_empty() && !shape.opens_next_preprocessed_row)
        {
            return Err("the next row is read, but its column list is empty".into());
        }
        Ok(shape)
    }

    /// Includes one constraint per lookup and three for the running sum.
    pub fn get_total_constraint_count(&self) -> usize {
        self.constraint_count + if self.lookups.is_empty() { 0 } else { self.lookups.len() + 3 }
    }

    /// Returns the base field width of the running sum and the lookups' fraction columns.
    pub fn get_permutation_width(&self) -> usize {
        if self.lookups.is_empty() { 0 } else { EXTENSION_DEGREE * (self.lookups.len() + 1) }
    }

    /// Returns this table's matrices in the main, quotient, preprocessed and permutation trees.
    fn list_matrices(&self) -> [Vec<MatrixShape>; 4] {
        let repeat = |count: usize, width: usize, opens_next_row: bool| {
            let point_count = 1 + usize::from(opens_next_row);
            let matrix = MatrixShape { log_height: self.log_height, width, point_count };
            vec![matrix; if width == 0 { 0 } else { count }]
        };
        [
            repeat(1, self.width, self.opens_next_row),
            repeat(1 << self.log_chunk_count, EXTENSION_DEGREE, false),
            repeat(1, self.preprocessed_width, self.opens_next_preprocessed_row),
            repeat(1, self.get_permutation_width(), true),
        ]
    }
}

pub(crate) fn get_tree_depth(matrices: &[MatrixShape]) -> usize {
    LOG_BLOWUP + matrices.iter().map(|matrix| matrix.log_height).max().unwrap_or(0)
}
