//! The verifier, written once for native values and for circuit wires.
//!
//! Each phase turns a false claim into another false claim, except with negligible probability. The
//! last claims are about the committed columns, and [`whir`] checks those.

mod bus;
mod hash;
pub(crate) mod native;
pub(crate) mod opening;
mod whir;

use silverbrook_stark::{Challenge, Val};

use self::native::NativeChannel;
use self::opening::Opening;
use crate::element::{Element, evaluate_polynomial, sum_elements, sum_products};
use crate::key::BusPoint;
use crate::point::{GROUP_VARIABLE_COUNT, evaluate_indicator};
use crate::table::run_program;
use crate::{Check, Oracle, VerifyError, VerifyingKey};

/// The verifier's only access to a proof and to the Fiat-Shamir transcript.
pub trait Channel {
    /// An extension field element.
    type Element: Element;
    type Digest: Copy;

    /// Adds base field elements that the verifier knows to the transcript.
    fn observe_scalars(&mut self, scalars: &[Self::Element]);

    /// Reads elements from the proof, and adds them to the transcript.
    fn receive_elements(&mut self, count: usize) -> Result<Vec<Self::Element>, VerifyError>;

    /// Reads a Merkle root from the proof, and adds it to the transcript.
    fn receive_root(&mut self) -> Result<Self::Digest, VerifyError>;

    fn sample_challenge(&mut self) -> Self::Element;

    /// Checks a proof of work, samples the queries of `oracle`, and returns its rows at those, once
    /// their Merkle paths lead to `root`.
    fn query_oracle(
        &mut self,
        oracle: &Oracle,
        root: Self::Digest,
    ) -> Result<Vec<OpenedRow<Self::Element>>, VerifyError>;

    fn check_equal(
        &mut self,
        left: Self::Element,
        right: Self::Element,
        check: Check,
    ) -> Result<(), VerifyError>;

    fn sample_point(&mut self, variable_count: usize) -> Vec<Self::Element> {
        (0..variable_count).map(|_| self.sample_challenge()).collect()
    }
}

pub struct OpenedRow<E> {
    /// The leaf index, least significant bit first.
    pub index_bits: Vec<E>,
    /// One element for every [`Oracle::value_width`] columns.
    pub values: Vec<E>,
}

impl VerifyingKey {
    pub fn verify_proof(&self, proof: &[u8], public_values: &[Val]) -> Result<(), VerifyError> {
        let mut channel = NativeChannel::new(proof);
        let public_values: Vec<_> = public_values.iter().copied().map(Challenge::from).collect();
        self.run_verifier(&mut channel, &public_values)?;
        channel.check_end()
    }

    /// Verifies the proof in `channel`. The sequence of operations depends only on the key.
    pub fn run_verifier<C: Channel>(
        &self,
        channel: &mut C,
        public_values: &[C::Element],
    ) -> Result<(), VerifyError> {
        let (expected, actual) = (self.public_value_count, public_values.len());
        if actual != expected {
            return Err(VerifyError::PublicValueCount { expected, actual });
        }
        channel.observe_scalars(&self.digest.map(Into::into));
        channel.observe_scalars(public_values);
        let root = channel.receive_root()?;

        let (bus, mut claim) = bus::verify_buses(self, channel)?;
        let mut openings = Vec::new();
        for index in 0..self.tables.len() {
            claim = self.verify_table(channel, index, public_values, &bus, claim, &mut openings)?;
        }
        channel.check_equal(claim, Element::zero(), Check::Constraints)?;
        for (opening, row) in openings.clone().into_iter().filter(|claim| claim.0.has_digests(self))
        {
            let table = &self.tables[opening.table_index];
            let (point, row) = hash::verify_hashes(table, channel, &opening.point, &row)?;
            openings.push((Opening { point, ..opening }, row));
        }
        let (column_weights, claims) = opening::combine_openings(self, channel, openings)?;
        whir::verify_claims(&self.oracles, channel, root, column_weights, claims)
    }

    /// `claim` is the share of this table and the later ones in the bus claim. Returns the share of
    /// the later ones, which is a constant in this table's sumcheck.
    fn verify_table<E: Element>(
        &self,
        channel: &mut impl Channel<Element = E>,
        table_index: usize,
        public_values: &[E],
        bus: &BusPoint<E>,
        claim: E,
        openings: &mut Vec<(Opening<E>, Vec<E>)>,
    ) -> Result<E, VerifyError> {
        let table = &self.tables[table_index];
        let (weights, constant) =
            self.list_output_weights(table_index, bus, channel.sample_challenge());
        let mut point = bus.point[..table.log_height].to_vec();
        let claim = verify_sumcheck(channel, table.degree, &mut point, claim)?;

        let mut inputs = channel.receive_elements(table.width)?;
        let mut open_columns = |is_next_row, values: &[E]| {
            let opening = Opening { table_index, point: point.clone(), is_next_row };
            openings.push((opening, values.to_vec()));
        };
        open_columns(false, &inputs);
        if !table.next_columns.is_empty() {
            let next_row = channel.receive_elements(table.get_committed_width())?;
            open_columns(true, &next_row);
            inputs.extend(table.next_columns.iter().map(|&column| next_row[column]));
        }
        if table.has_selectors {
            inputs.extend([0, usize::MAX].map(|row| evaluate_indicator(&point, row)));
        }

        let mut registers = Vec::new();
        run_program(&table.program, &mut registers, |instruction| {
            table.load_value(instruction, |index| inputs[index], |index| public_values[index])
        });
        let outputs: Vec<_> = table.program.outputs.iter().map(|&index| registers[index]).collect();
        Ok(claim - sum_products(&weights, &outputs) - constant)
    }
}

/// Reduces `claim`, the sum of `eq(point, i) * g(i)` over all rows `i`, to the returned claim on `g`
/// at the new `point`. `g` has at most `degree` in each variable.
///
/// A round's polynomial `h` omits the factor `eq`, so the claim is `(1 - r) h(0) + r h(1)` for the
/// old coordinate `r`. That determines the constant coefficient, which is not sent.
fn verify_sumcheck<E: Element>(
    channel: &mut impl Channel<Element = E>,
    degree: usize,
    point: &mut [E],
    mut claim: E,
) -> Result<E, VerifyError> {
    let (low, high) = point.split_at_mut(GROUP_VARIABLE_COUNT);
    for coordinate in high.iter_mut().chain(low) {
        let coefficients = channel.receive_elements(degree)?;
        let slope = sum_elements(coefficients.iter().copied());
        let constant = (E::zero() - *coordinate).mul_add(slope, claim);
        *coordinate = channel.sample_challenge();
        claim = evaluate_polynomial(&coefficients, *coordinate).mul_add(*coordinate, constant);
    }
    Ok(claim)
}
