//! Checks a table's constraints at the out-of-domain point, from their symbolic form.

use std::collections::HashMap;
use std::sync::Arc;

use p3_air::symbolic::{BaseEntry, BaseLeaf, ExtEntry, ExtLeaf, SymbolicExpr};
use p3_field::{BasedVectorSpace, Field, PrimeCharacteristicRing, TwoAdicField};
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::{Challenge, Val};

use super::openings::MatrixClaim;
use super::shape::TableShape;
use crate::builder::{Builder, Element, Wire};

pub struct TableOpenings<'a> {
    pub public_values: &'a [Wire],
    pub main: &'a MatrixClaim,
    pub preprocessed: Option<&'a MatrixClaim>,
    pub permutation: Option<&'a MatrixClaim>,
    pub quotient_chunks: &'a [MatrixClaim],
    pub lookup_challenges: Vec<Element>,
    pub lookup_terminal: Option<Wire>,
}

/// Constrains the combination of the constraints at `zeta` to equal the quotient times the
/// vanishing polynomial of the trace domain.
pub fn check_constraints(
    builder: &mut Builder,
    table: &TableShape,
    openings: &TableOpenings,
    zeta: Element,
    combiner: Element,
) {
    const DOMAIN_CHECK: &str = "out-of-domain point";
    let zeta_power = builder.square_repeatedly(zeta, table.log_height);
    let vanishing = zeta_power + Val::NEG_ONE;
    let inverse_vanishing = builder.invert_difference(zeta_power, Element::ONE, DOMAIN_CHECK);
    let last_point = Val::two_adic_generator(table.log_height).inverse();
    let [is_first_row, is_last_row] = [Val::ONE, last_point].map(|point| {
        let inverse = builder.invert_difference(zeta, point.into(), DOMAIN_CHECK);
        builder.mul(vanishing, inverse)
    });
    let basis_element = builder.pack_constants(&[Val::ZERO, Val::ONE]).into();
    let mut evaluator = Evaluator {
        builder,
        openings,
        is_first_row,
        is_last_row,
        is_transition: zeta + -last_point,
        basis_element,
        results_by_node: HashMap::new(),
        results_by_operands: HashMap::new(),
    };
    let mut combination = Element::ZERO;
    for constraint in &table.constraints {
        let value = evaluator.evaluate(constraint);
        combination = evaluator.builder.mul_add(combination, combiner, value);
    }

    // Chunk `i` is the quotient on the coset where `x^height` equals `coset_powers[i]`.
    let first_power = Val::GENERATOR.exp_power_of_2(table.log_height);
    let generator = Val::two_adic_generator(table.log_quotient_chunk_count);
    let coset_powers =
        generator.shifted_powers(first_power).collect_n(openings.quotient_chunks.len());
    let mut quotient = Element::ZERO;
    for (chunk, &own_power) in openings.quotient_chunks.iter().zip(&coset_powers) {
        let other_powers = coset_powers.iter().filter(|&&power| power != own_power);
        let weight = other_powers.fold(Element::ONE, |weight, &power| {
            builder.mul(weight, (zeta_power + -power) * (own_power - power).inverse())
        });
        let value = builder.evaluate_polynomial(&chunk.points[0], basis_element);
        quotient = builder.mul_add(weight, value, quotient);
    }
    let expected_quotient = builder.mul(combination, inverse_vanishing);
    builder.assert_equal(expected_quotient, quotient, "constraints");
}

struct Evaluator<'a> {
    builder: &'a mut Builder,
    openings: &'a TableOpenings<'a>,
    is_first_row: Element,
    is_last_row: Element,
    is_transition: Element,
    /// The extension element `X`.
    basis_element: Element,
    /// Expressions share nodes, so a traversal without this map would take exponential time.
    results_by_node: HashMap<*const (), Element>,
    /// Equal expressions can also be separate nodes.
    results_by_operands: HashMap<[Element; 3], Element>,
}

trait Leaf {
    fn evaluate(&self, evaluator: &mut Evaluator) -> Element;
}

impl Evaluator<'_> {
    fn evaluate<L: Leaf>(&mut self, expression: &SymbolicExpr<L>) -> Element {
        match expression {
            SymbolicExpr::Leaf(leaf) => leaf.evaluate(self),
            SymbolicExpr::Neg { x, .. } => -self.evaluate_node(x),
            SymbolicExpr::Add { x, y, .. } => self.evaluate_sum(x, y, Val::ONE),
            SymbolicExpr::Sub { x, y, .. } => self.evaluate_sum(x, y, Val::NEG_ONE),
            SymbolicExpr::Mul { x, y, .. } => {
                let (x, y) = (self.evaluate_node(x), self.evaluate_node(y));
                self.mul_add(x, y, Element::ZERO)
            }
        }
    }

    /// Returns `left + sign·right`. A product on either side shares the gate with the sum.
    fn evaluate_sum<L: Leaf>(
        &mut self,
        left: &Arc<SymbolicExpr<L>>,
        right: &Arc<SymbolicExpr<L>>,
        sign: Val,
    ) -> Element {
        let [a, b, c] = match (&**left, &**right) {
            (_, SymbolicExpr::Mul { x, y, .. }) => {
                [self.evaluate_node(x) * sign, self.evaluate_node(y), self.evaluate_node(left)]
            }
            (SymbolicExpr::Mul { x, y, .. }, _) => {
                [self.evaluate_node(x), self.evaluate_node(y), self.evaluate_node(right) * sign]
            }
            _ => [self.evaluate_node(right), sign.into(), self.evaluate_node(left)],
        };
        self.mul_add(a, b, c)
    }

    fn evaluate_node<L: Leaf>(&mut self, node: &Arc<SymbolicExpr<L>>) -> Element {
        let key = Arc::as_ptr(node).cast();
        if let Some(&result) = self.results_by_node.get(&key) {
            return result;
        }
        let result = self.evaluate(node);
        self.results_by_node.insert(key, result);
        result
    }

    fn mul_add(&mut self, a: Element, b: Element, c: Element) -> Element {
        *self.results_by_operands.entry([a, b, c]).or_insert_with(|| self.builder.mul_add(a, b, c))
    }
}

/// Returns the opened row at `offset`. A table that reads a row that it does not declare is wrong.
fn get_row(matrix: Option<&MatrixClaim>, offset: usize) -> &[Wire] {
    matrix.and_then(|matrix| matrix.points.get(offset)).expect("constraints read only opened rows")
}

impl Leaf for BaseLeaf<Val> {
    fn evaluate(&self, evaluator: &mut Evaluator) -> Element {
        let openings = evaluator.openings;
        match self {
            Self::Variable(variable) => Element::from(
                match variable.entry {
                    BaseEntry::Main { offset } => get_row(Some(openings.main), offset),
                    BaseEntry::Preprocessed { offset } => get_row(openings.preprocessed, offset),
                    BaseEntry::Public => openings.public_values,
                    BaseEntry::Periodic => unreachable!("`TableShape` refuses periodic columns"),
                }[variable.index],
            ),
            Self::IsFirstRow => evaluator.is_first_row,
            Self::IsLastRow => evaluator.is_last_row,
            Self::IsTransition => evaluator.is_transition,
            &Self::Constant(value) => value.into(),
        }
    }
}

impl Leaf for ExtLeaf<Val, Challenge> {
    fn evaluate(&self, evaluator: &mut Evaluator) -> Element {
        let openings = evaluator.openings;
        match self {
            Self::Base(expression) => evaluator.evaluate(expression),
            Self::ExtConstant(value) => {
                evaluator.builder.pack_constants(value.as_basis_coefficients_slice()).into()
            }
            Self::ExtVariable(variable) => match variable.entry {
                ExtEntry::Permutation { offset } => {
                    let columns =
                        get_row(openings.permutation, offset).as_chunks::<EXTENSION_DEGREE>().0;
                    columns[variable.index].iter().rev().fold(Element::ZERO, |sum, &limb| {
                        evaluator.mul_add(sum, evaluator.basis_element, limb.into())
                    })
                }
                ExtEntry::Challenge => openings.lookup_challenges[variable.index],
                ExtEntry::PermutationValue => {
                    openings.lookup_terminal.expect("a table with lookups has a terminal").into()
                }
            },
        }
    }
}
