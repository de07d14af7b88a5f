//! Runs the verifier of `silverbrook-multilinear` on the wires of a step.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Add, Mul, Sub};

use p3_field::PrimeCharacteristicRing;
use silverbrook_multilinear::{
    Channel, Check, Element as Arithmetic, OpenedRow, Oracle, VerifyError, VerifyingKey, WordReader,
};
use silverbrook_stark::Val;
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::hash::DIGEST_LENGTH;

use crate::builder::{Builder, Element, Wire};
use crate::hashing::{Row, hash_rows};
use crate::verifier::merkle::{QueryIndices, check_paths};
use crate::verifier::transcript::Transcript;

/// Constrains `proof` to be valid for `public_values`, which are scalars, under `key`.
pub fn verify_multilinear_proof(
    builder: &mut Builder,
    key: &VerifyingKey,
    public_values: &[Wire],
    proof: &[u8],
) {
    let shared_builder = RefCell::new(std::mem::take(builder));
    let mut channel = CircuitChannel {
        builder: &shared_builder,
        transcript: Transcript::new(),
        reader: WordReader::new(proof),
    };
    let public_values = channel.wrap_wires(public_values);
    key.run_verifier(&mut channel, &public_values)
        .expect("public_values has the length of the key");
    *builder = shared_builder.into_inner();
}

/// A failed check is recorded in the builder, and words past the end of the proof are zero. So no
/// method fails, and an empty proof yields the wiring for a key.
struct CircuitChannel<'a> {
    builder: &'a RefCell<Builder>,
    transcript: Transcript,
    reader: WordReader<'a>,
}

#[derive(Clone, Copy)]
enum Expression<'a> {
    Constant(Val),
    Variable(&'a RefCell<Builder>, Element),
}

impl<'a> CircuitChannel<'a> {
    fn wrap_wires(&self, wires: &[Wire]) -> Vec<Expression<'a>> {
        wires.iter().map(|&wire| Expression::Variable(self.builder, wire.into())).collect()
    }

    fn read_words(&mut self, count: usize) -> Vec<Val> {
        self.reader.read_words(count).unwrap_or_else(|_| Val::zero_vec(count))
    }
}

impl<'a> Channel for CircuitChannel<'a> {
    type Element = Expression<'a>;
    type Digest = Wire;

    fn observe_scalars(&mut self, scalars: &[Expression]) {
        let builder = &mut *self.builder.borrow_mut();
        let wires: Vec<_> = scalars.iter().map(|&scalar| builder.materialize(scalar)).collect();
        self.transcript.observe_scalars(builder, &wires);
    }

    fn receive_elements(&mut self, count: usize) -> Result<Vec<Expression<'a>>, VerifyError> {
        let builder = &mut *self.builder.borrow_mut();
        let words = self.read_words(count * EXTENSION_DEGREE);
        let wires: Vec<_> =
            words.chunks(EXTENSION_DEGREE).map(|value| builder.hint(value)).collect();
        self.transcript.observe_extensions(builder, &wires);
        Ok(self.wrap_wires(&wires))
    }

    fn receive_root(&mut self) -> Result<Wire, VerifyError> {
        let builder = &mut *self.builder.borrow_mut();
        let root = builder.hint(&self.read_words(DIGEST_LENGTH));
        self.transcript.observe_digest(builder, root);
        Ok(root)
    }

    fn sample_challenge(&mut self) -> Expression<'a> {
        let wire = self.transcript.sample_extension(&mut self.builder.borrow_mut());
        Expression::Variable(self.builder, wire.into())
    }

    fn query_oracle(
        &mut self,
        oracle: &Oracle,
        root: Wire,
    ) -> Result<Vec<OpenedRow<Expression<'a>>>, VerifyError> {
        let (builder, depth) = (&mut *self.builder.borrow_mut(), oracle.get_depth());
        let work_witness = self.read_words(1)[0];
        self.transcript.check_work(builder, oracle.grinding_bits, work_witness);
        let bits = (0..oracle.query_count).map(|_| self.transcript.sample_bits(builder, depth));
        let bits = bits.collect();
        let queries = QueryIndices::new(builder, bits);

        let scalars = builder.hint_each(&self.read_words(oracle.query_count * oracle.width));
        let rows: Vec<_> =
            scalars.chunks(oracle.width).map(|row| Row::pack(builder, row)).collect();
        let leaves = BTreeMap::from([(depth, hash_rows(builder, &rows))]);
        let indices: Vec<_> = queries.bits.iter().map(|bits| builder.read_bits(bits)).collect();
        let siblings = self.reader.read_siblings(&indices, depth).unwrap_or_default();
        check_paths(builder, root, leaves, &queries, &siblings);

        let open_row = |(bits, row): (&Vec<Wire>, &[Wire])| {
            let join =
                |value: &[Wire]| if let [scalar] = value { *scalar } else { builder.pack(value) };
            let values: Vec<_> = row.chunks(oracle.value_width).map(join).collect();
            OpenedRow { index_bits: self.wrap_wires(bits), values: self.wrap_wires(&values) }
        };
        Ok(queries.bits.iter().zip(scalars.chunks(oracle.width)).map(open_row).collect())
    }

    fn check_equal(
        &mut self,
        left: Expression,
        right: Expression,
        check: Check,
    ) -> Result<(), VerifyError> {
        self.builder.borrow_mut().assert_equal(left, right, check.get_name());
        Ok(())
    }
}

impl Arithmetic for Expression<'_> {
    fn mul_add(self, factor: Self, addend: Self) -> Self {
        use Expression::{Constant, Variable};
        match [self, factor, addend] {
            [Constant(a), Constant(b), Constant(c)] => Constant(a * b + c),
            [Variable(builder, _), ..]
            | [_, Variable(builder, _), _]
            | [.., Variable(builder, _)] => {
                Variable(builder, builder.borrow_mut().mul_add(self, factor, addend))
            }
        }
    }

    fn select_value(self, high: Self, low: Self) -> Self {
        match self {
            Self::Constant(_) => self.mul_add(high - low, low),
            Self::Variable(builder, point) => {
                Self::Variable(builder, builder.borrow_mut().select(point, high.into(), low.into()))
            }
        }
    }
}

impl From<Val> for Expression<'_> {
    fn from(value: Val) -> Self {
        Self::Constant(value)
    }
}

impl From<Expression<'_>> for Element {
    fn from(expression: Expression) -> Self {
        match expression {
            Expression::Constant(value) => value.into(),
            Expression::Variable(_, element) => element,
        }
    }
}

impl Add for Expression<'_> {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.mul_add(Self::one(), other)
    }
}

impl Sub for Expression<'_> {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        other.mul_add(Val::NEG_ONE.into(), self)
    }
}

impl<T: Into<Self>> Mul<T> for Expression<'_> {
    type Output = Self;

    fn mul(self, other: T) -> Self {
        self.mul_add(other.into(), Self::zero())
    }
}
