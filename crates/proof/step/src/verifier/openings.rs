//! Authenticates the queried rows and reduces them to one FRI input per height.
//!
//! At one height, the input is `Σ alpha^k · (p_k(z) - p_k(x)) / (z - x)`, where `k` counts trees,
//! matrices, points `z` and columns in that order.

use std::collections::BTreeMap;
use std::ops::Range;

use p3_field::{Field, TwoAdicField};
use silverbrook_stark::hash::RATE;
use silverbrook_stark::{Challenge, Val};

use super::hints::{ProofHints, get_or_default, get_or_empty};
use super::merkle::{QueryIndices, check_paths};
use super::shape::MatrixShape;
use crate::builder::{Builder, Element, Wire};
use crate::hashing::{Row, hash_rows};

/// Claimed evaluations of one committed matrix.
pub struct MatrixClaim {
    pub log_height: usize,
    /// The row at `zeta` and, if opened, the next row.
    pub points: Vec<Vec<Wire>>,
}

pub struct TreeClaim<'a> {
    pub root: Wire,
    pub matrices: Vec<&'a MatrixClaim>,
}

/// The terms of one FRI input that have one opening point.
pub struct PointSum {
    point: Element,
    /// `Σ alpha^k · (p_k(z) - p_k(x))`, per query.
    numerators: Vec<Element>,
}

/// Adjacent columns of a leaf whose powers of `alpha` are consecutive at every point.
struct Segment {
    columns: Range<usize>,
    /// The first power of `alpha`, per point.
    exponents: Vec<usize>,
}

impl MatrixClaim {
    pub fn hint(
        builder: &mut Builder,
        log_height: usize,
        shape: MatrixShape,
        values: &mut impl Iterator<Item = Challenge>,
    ) -> Self {
        let hint_row = |_| {
            (0..shape.width)
                .map(|_| builder.hint_extension(values.next().unwrap_or_default()))
                .collect()
        };
        Self { log_height, points: (0..=usize::from(shape.opens_next_row)).map(hint_row).collect() }
    }

    fn get_width(&self) -> usize {
        self.points[0].len()
    }
}

/// Checks the rows of every tree at `queries`. Returns the sums by trace log height.
pub fn open_trees(
    builder: &mut Builder,
    trees: &[TreeClaim],
    log_blowup: usize,
    queries: &QueryIndices,
    [zeta, alpha]: [Element; 2],
    hints: &ProofHints,
) -> BTreeMap<usize, Vec<PointSum>> {
    let mut rows_by_height = BTreeMap::<usize, Vec<_>>::new();
    for (tree_index, tree) in trees.iter().enumerate() {
        let mut indices_by_height = BTreeMap::<usize, Vec<usize>>::new();
        for (index, matrix) in tree.matrices.iter().enumerate() {
            indices_by_height.entry(matrix.log_height).or_default().push(index);
        }
        let mut leaves_by_depth = BTreeMap::new();
        for (log_height, indices) in indices_by_height {
            let hint_row = |query| {
                let opened = get_or_empty(get_or_empty(&hints.rows, tree_index), query);
                let get_values = |&index: &usize| {
                    let columns = 0..tree.matrices[index].get_width();
                    columns.map(move |column| get_or_default(get_or_empty(opened, index), column))
                };
                Row::hint(builder, &indices.iter().flat_map(get_values).collect::<Vec<_>>())
            };
            let rows: Vec<_> = (0..queries.bits.len()).map(hint_row).collect();
            leaves_by_depth.insert(log_height + log_blowup, hash_rows(builder, &rows));
            let matrices: Vec<_> = indices.iter().map(|&index| tree.matrices[index]).collect();
            rows_by_height.entry(log_height).or_default().push((matrices, rows));
        }
        check_paths(
            builder,
            tree.root,
            leaves_by_depth,
            queries,
            get_or_empty(&hints.siblings, tree_index),
        );
    }
    let reduce = |(log_height, leaves): (usize, Vec<_>)| {
        let points = [zeta, zeta * Val::two_adic_generator(log_height)];
        (log_height, reduce_rows(builder, &leaves, points, alpha))
    };
    rows_by_height.into_iter().map(reduce).collect()
}

/// Returns the FRI input of `query`, whose point is `GENERATOR·subgroup_point`.
pub fn compute_input(
    builder: &mut Builder,
    sums: &[PointSum],
    query: usize,
    subgroup_point: Element,
) -> Element {
    sums.iter().fold(Element::ZERO, |input, sum| {
        let inverse =
            builder.invert_difference(sum.point, subgroup_point * Val::GENERATOR, "query point");
        builder.mul_add(sum.numerators[query], inverse, input)
    })
}

/// `leaves` holds, for each tree, the matrices of one height and their joint row at each query.
fn reduce_rows(
    builder: &mut Builder,
    leaves: &[(Vec<&MatrixClaim>, Vec<Row>)],
    points: [Element; 2],
    alpha: Element,
) -> Vec<PointSum> {
    let mut claimed_sums = Vec::new();
    let mut exponent = 0;
    let mut segments_by_leaf = Vec::new();
    for (matrices, _) in leaves {
        let mut segments = Vec::<Segment>::new();
        for matrix in matrices {
            let mut exponents = Vec::new();
            claimed_sums.resize(claimed_sums.len().max(matrix.points.len()), Element::ZERO);
            for (claimed_sum, values) in claimed_sums.iter_mut().zip(&matrix.points) {
                let sum = builder.evaluate_polynomial(values, alpha);
                let weight = compute_power(builder, alpha, exponent);
                *claimed_sum = builder.mul_add(sum, weight, *claimed_sum);
                exponents.push(exponent);
                exponent += values.len();
            }
            let start = segments.last().map_or(0, |segment| segment.columns.end);
            let end = start + matrix.get_width();
            match segments.last_mut() {
                Some(last) if last.exponents.len() == 1 && exponents.len() == 1 => {
                    last.columns.end = end
                }
                _ => segments.push(Segment { columns: start..end, exponents }),
            }
        }
        segments_by_leaf.push(segments);
    }

    let query_count = leaves[0].1.len();
    let create_sum =
        |(claimed_sum, point)| PointSum { point, numerators: vec![claimed_sum; query_count] };
    let mut sums: Vec<_> = claimed_sums.into_iter().zip(points).map(create_sum).collect();
    let alpha_wire = builder.materialize(alpha);
    let horner_point = builder.create_horner_point(alpha_wire);
    for ((_, rows), segments) in leaves.iter().zip(segments_by_leaf) {
        for Segment { columns, exponents } in segments {
            // `fold_columns` counts from the start of a block. No exponent is below its column.
            let weights: Vec<_> = exponents
                .into_iter()
                .map(|exponent| compute_power(builder, alpha, exponent - columns.start % RATE))
                .collect();
            for (query, row) in rows.iter().enumerate() {
                let folded = row.fold_columns(builder, columns.clone(), &horner_point);
                for (sum, &weight) in sums.iter_mut().zip(&weights) {
                    sum.numerators[query] = builder.mul_add(-weight, folded, sum.numerators[query]);
                }
            }
        }
    }
    sums
}

/// Returns `base^exponent`.
fn compute_power(builder: &mut Builder, base: Element, exponent: usize) -> Element {
    (0..usize::BITS - exponent.leading_zeros()).rev().fold(Element::ONE, |power, bit| {
        let square = builder.mul(power, power);
        if exponent >> bit & 1 == 1 { builder.mul(square, base) } else { square }
    })
}
