//! Extension field arithmetic and bit decomposition, on top of the one gate.

use std::ops::{Add, Mul, Neg};

use p3_field::{BasedVectorSpace, Field, PrimeCharacteristicRing, PrimeField32};
use silverbrook_stark::{Challenge, Val};

use super::{Builder, GateOperation, Wire};
use crate::tables::Coefficients;

/// The field order is `127·2^24 + 1`, of 31 bits.
const FIELD_BIT_COUNT: usize = 31;
const FIELD_TWO_ADICITY: usize = 24;

/// The extension element `scale·wire + offset`. Constant factors and terms cost no gate, because
/// the next gate absorbs them into its coefficients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Element {
    wire: Wire,
    scale: Val,
    offset: Val,
}

impl Element {
    pub const ZERO: Self = Self { wire: Wire::ZERO, scale: Val::ZERO, offset: Val::ZERO };
    pub const ONE: Self = Self { offset: Val::ONE, ..Self::ZERO };

    fn new(wire: Wire, scale: Val, offset: Val) -> Self {
        if wire == Wire::ZERO || scale.is_zero() {
            Self { offset, ..Self::ZERO }
        } else {
            Self { wire, scale, offset }
        }
    }

    fn as_wire(self) -> Option<Wire> {
        (self == self.wire.into()).then_some(self.wire)
    }
}

impl From<Wire> for Element {
    fn from(wire: Wire) -> Self {
        Self::new(wire, Val::ONE, Val::ZERO)
    }
}

impl From<Val> for Element {
    fn from(offset: Val) -> Self {
        Self { offset, ..Self::ZERO }
    }
}

impl Add<Val> for Element {
    type Output = Self;

    fn add(self, term: Val) -> Self {
        Self { offset: self.offset + term, ..self }
    }
}

impl Mul<Val> for Element {
    type Output = Self;

    fn mul(self, factor: Val) -> Self {
        Self::new(self.wire, self.scale * factor, self.offset * factor)
    }
}

impl Neg for Element {
    type Output = Self;

    fn neg(self) -> Self {
        self * Val::NEG_ONE
    }
}

impl Builder {
    pub fn get_value(&self, element: impl Into<Element>) -> Challenge {
        let Element { wire, scale, offset } = element.into();
        let block = &self.values[wire.index()];
        Challenge::from_basis_coefficients_fn(|index| block[index]) * scale + offset
    }

    /// Returns the function of `[a, b, c]` that `weights` selects. This costs at most one gate.
    pub fn apply_gate(&mut self, [a, b, c]: [Element; 3], weights: Coefficients<Val>) -> Element {
        let a_weight = weights.a + weights.ab * b.offset + weights.ac * c.offset;
        let coefficients = Coefficients {
            ab: weights.ab * a.scale * b.scale,
            ac: weights.ac * a.scale * c.scale,
            a: a_weight * a.scale,
            b: (weights.b + weights.ab * a.offset) * b.scale,
            c: (weights.c + weights.ac * a.offset) * c.scale,
            constant: weights.constant
                + a_weight * a.offset
                + weights.b * b.offset
                + weights.c * c.offset,
        };
        if coefficients.ab.is_zero() && coefficients.ac.is_zero() {
            let terms =
                [(a.wire, coefficients.a), (b.wire, coefficients.b), (c.wire, coefficients.c)];
            let mut nonzero_terms = terms.into_iter().filter(|(_, scale)| !scale.is_zero());
            let (wire, scale) = nonzero_terms.next().unwrap_or((Wire::ZERO, Val::ZERO));
            if nonzero_terms.next().is_none() {
                return Element::new(wire, scale, coefficients.constant);
            }
        }
        self.push_gate([a.wire, b.wire, c.wire], coefficients).into()
    }

    /// Returns a wire that holds `element`.
    pub fn materialize(&mut self, element: impl Into<Element>) -> Wire {
        let element = element.into();
        if let Some(wire) =
            element.as_wire().or_else(|| self.wires_by_element.get(&element).copied())
        {
            return wire;
        }
        let coefficients =
            Coefficients { a: element.scale, constant: element.offset, ..Default::default() };
        let wire = self.push_gate([element.wire, Wire::ZERO, Wire::ZERO], coefficients);
        self.wires_by_element.insert(element, wire);
        wire
    }

    /// Returns `a·b + c`.
    pub fn mul_add(
        &mut self,
        a: impl Into<Element>,
        b: impl Into<Element>,
        c: impl Into<Element>,
    ) -> Element {
        let weights = Coefficients { ab: Val::ONE, c: Val::ONE, ..Default::default() };
        self.apply_gate([a.into(), b.into(), c.into()], weights)
    }

    pub fn mul(&mut self, a: impl Into<Element>, b: impl Into<Element>) -> Element {
        self.mul_add(a, b, Element::ZERO)
    }

    pub fn add(&mut self, a: impl Into<Element>, b: impl Into<Element>) -> Element {
        self.mul_add(a, Element::ONE, b)
    }

    pub fn sub(&mut self, a: impl Into<Element>, b: impl Into<Element>) -> Element {
        self.add(a, -b.into())
    }

    /// Returns `a·(b - c)`.
    pub fn mul_difference(&mut self, a: Element, b: Element, c: Element) -> Element {
        let weights = Coefficients { ab: Val::ONE, ac: Val::NEG_ONE, ..Default::default() };
        self.apply_gate([a, b, c], weights)
    }

    /// Adds two terms per gate.
    pub fn sum(&mut self, terms: impl IntoIterator<Item = Element>) -> Element {
        let weights = Coefficients { a: Val::ONE, b: Val::ONE, c: Val::ONE, ..Default::default() };
        let mut terms = terms.into_iter();
        let mut total = terms.next().unwrap_or(Element::ZERO);
        while let Some(term) = terms.next() {
            total = self.apply_gate([total, term, terms.next().unwrap_or(Element::ZERO)], weights);
        }
        total
    }

    /// Returns `bit·(if_one - if_zero) + if_zero`. It does not constrain `bit` to 0 or 1.
    pub fn select(&mut self, bit: Element, if_one: Element, if_zero: Element) -> Element {
        let weights =
            Coefficients { ab: Val::ONE, ac: Val::NEG_ONE, c: Val::ONE, ..Default::default() };
        self.apply_gate([bit, if_one, if_zero], weights)
    }

    /// Returns `base^(2^log_exponent)`.
    pub fn square_repeatedly(&mut self, base: Element, log_exponent: usize) -> Element {
        (0..log_exponent).fold(base, |power, _| self.mul(power, power))
    }

    /// Returns `Σ coefficients[i]·point^i`.
    pub fn evaluate_polynomial(&mut self, coefficients: &[Wire], point: Element) -> Element {
        let descending = coefficients.iter().rev();
        descending.fold(Element::ZERO, |sum, &coefficient| self.mul_add(sum, point, coefficient))
    }

    /// Returns `1 / (a - b)`, and so constrains `a` to differ from `b`.
    pub fn invert_difference(&mut self, a: Element, b: Element, check: &'static str) -> Element {
        let inverse = (self.get_value(a) - self.get_value(b)).try_inverse().unwrap_or_default();
        let inverse = self.hint_extension(inverse).into();
        let product = self.mul_difference(inverse, a, b);
        self.assert_equal(product, Element::ONE, check);
        inverse
    }

    /// Returns `numerator / denominator`. If `denominator` is zero, this constrains `numerator` to
    /// be zero and the result is free.
    pub fn divide_by_scalar(
        &mut self,
        numerator: Element,
        denominator: Element,
        check: &'static str,
    ) -> Element {
        let scalar: Val = self.get_value(denominator).as_basis_coefficients_slice()[0];
        let quotient = self.get_value(numerator) * scalar.try_inverse().unwrap_or_default();
        let quotient = self.hint_extension(quotient).into();
        let product = self.mul(quotient, denominator);
        self.assert_equal(product, numerator, check);
        quotient
    }

    pub fn assert_equal(
        &mut self,
        a: impl Into<Element>,
        b: impl Into<Element>,
        check: &'static str,
    ) {
        let (a, b) = (self.materialize(a), self.materialize(b));
        self.connect(a, b, check);
    }

    pub fn assert_zero(&mut self, element: impl Into<Element>, check: &'static str) {
        self.assert_equal(element, Element::ZERO, check);
    }

    pub fn assert_bit(&mut self, element: Element, check: &'static str) {
        let product = self.mul(element, element + Val::NEG_ONE);
        self.assert_zero(product, check);
    }

    pub fn hint_bit(&mut self, value: bool) -> Wire {
        let bit = self.hint(&[Val::from_bool(value)]);
        if ![Challenge::ZERO, Challenge::ONE].contains(&self.get_value(bit)) {
            self.failed_checks.insert("bit");
        }
        self.unchecked_bits.insert(bit);
        bit
    }

    /// Constrains `value` to be below `2^bit_count`, where `bit_count` is at most 30. Returns its
    /// bits, least significant first.
    pub fn assert_range(
        &mut self,
        value: Element,
        bit_count: usize,
        check: &'static str,
    ) -> Vec<Wire> {
        assert!(bit_count < FIELD_BIT_COUNT, "{bit_count} bits can exceed the field order");
        let bits = self.hint_bits(self.get_integer(value), bit_count);
        let composed = self.compose_bits(&bits);
        self.assert_equal(composed, value, check);
        bits
    }

    /// Returns the bits of the canonical representative of `scalar`, least significant first.
    pub fn decompose(&mut self, scalar: Wire) -> Vec<Wire> {
        self.decompose_as(scalar, self.get_integer(scalar))
    }

    /// [`Self::decompose`] with `integer` as the prover's claim.
    pub fn decompose_as(&mut self, scalar: Wire, integer: u32) -> Vec<Wire> {
        let bits = self.hint_bits(integer, FIELD_BIT_COUNT);
        let (low_bits, high_bits) = bits.split_at(FIELD_TWO_ADICITY);
        let (low, high) = (self.compose_bits(low_bits), self.compose_bits(high_bits));
        let composed = self.mul_add(high, Val::from_u32(1 << FIELD_TWO_ADICITY), low);
        self.assert_equal(composed, scalar, "bit decomposition");
        // Prevents the second decomposition `x + p`: if every high bit is set, `low` is zero.
        let distance = high + -Val::from_u32(Val::ORDER_U32 >> FIELD_TWO_ADICITY);
        self.divide_by_scalar(low, distance, "canonical bit decomposition");
        bits
    }

    /// Returns the first coefficient of `element` as an integer, for computing hints.
    pub fn get_integer(&self, element: impl Into<Element>) -> u32 {
        let scalar: Val = self.get_value(element).as_basis_coefficients_slice()[0];
        scalar.as_canonical_u32()
    }

    /// Returns the integer that `bits` hold, least significant first, for computing hints.
    pub fn read_bits(&self, bits: &[Wire]) -> usize {
        bits.iter().rfold(0, |sum, &bit| 2 * sum + usize::from(self.get_block(bit)[0] == Val::ONE))
    }

    pub fn compose_bits(&mut self, bits: &[Wire]) -> Element {
        let weighted = bits.iter().zip(Val::TWO.powers());
        self.sum(weighted.map(|(&bit, weight)| Element::from(bit) * weight))
    }

    pub fn hint_bits(&mut self, integer: u32, bit_count: usize) -> Vec<Wire> {
        (0..bit_count).map(|index| self.hint_bit(integer >> index & 1 == 1)).collect()
    }

    fn push_gate(&mut self, operands: [Wire; 3], coefficients: Coefficients<Val>) -> Wire {
        let [a, b, c] = operands.map(|wire| self.get_value(wire));
        let output = self.allocate_extension(
            a * (b * coefficients.ab + c * coefficients.ac + coefficients.a)
                + b * coefficients.b
                + c * coefficients.c
                + coefficients.constant,
        );
        let wires = [operands[0], operands[1], operands[2], output];
        self.gates.push(GateOperation { wires, coefficients });
        output
    }
}
