//! The prover's side of `verifier::hash`.
//!
//! Cubing permutes the extension field, so each S-box input is scaled once by the cube root of its
//! weight, and the later rounds add plain cubes.

use p3_field::extension::HasFrobenius;
use p3_field::{PrimeCharacteristicRing, PrimeField32, batch_multiplicative_inverse};
use silverbrook_stark::hash::{DIGEST_LENGTH, WIDTH};
use silverbrook_stark::lanes::prefetch;
use silverbrook_stark::{Challenge, Val};

use super::cubes::{CubeSum, expand_quad, prove_two_rounds};
use super::matrix::{Matrix, run_tasks};
use super::product::{ProductTable, list_equality_factors};
use super::round_inputs::generate_round_inputs;
use super::sum::ExtensionSum;
use super::sumcheck::{
    BASE_STREAMED_VARIABLE_COUNT, Coefficients, Rounds, Summand, SummandShape, create_base_folder,
    prove_sumcheck,
};
use super::vector::{BaseVector, ExtensionVector, GROUP_SIZE, Multiplier, Vector, fill_array};
use super::writer::ProofWriter;
use crate::point::{GROUP_VARIABLE_COUNT, tabulate_equality};
use crate::poseidon2::{
    INITIAL_CONSTANTS, PARTIAL_CONSTANTS, SBOX_DEGREE, list_state_weights,
    transpose_external_layer, transpose_internal_layer,
};
use crate::table::CompiledTable;

/// The sum of `weights[j] * inputs[j]^3`.
struct FullRound<'a> {
    inputs: &'a Matrix<BaseVector>,
    weights: [Challenge; WIDTH],
    roots: [Challenge; WIDTH],
}

/// `weight * input^3 + remainder`.
struct PartialRound<'a> {
    inputs: &'a Matrix<BaseVector>,
    /// The weighted sum of the other 15 elements, up to a constant.
    remainders: &'a Matrix<ExtensionVector>,
    weight: Challenge,
    root: Challenge,
}

/// Returns the point at which the table's committed columns must be opened.
pub fn prove_hashes(
    writer: &mut ProofWriter,
    table: &CompiledTable,
    cells: &Matrix<BaseVector>,
    point: &[Challenge],
) -> Vec<Challenge> {
    let rounds = generate_round_inputs(table, cells);
    let (initial_rounds, rounds) = rounds.split_at(INITIAL_CONSTANTS.len());
    let (partial_rounds, final_rounds) = rounds.split_at(PARTIAL_CONSTANTS.len());
    let (variables, mut point) = (table.get_hash_variables(), point.to_vec());
    point.splice(variables.start..variables.start, writer.sample_point(variables.len()));
    let mut weights = list_state_weights(writer.sample_challenge(), DIGEST_LENGTH);
    for inputs in final_rounds.iter().rev() {
        weights = prove_full_round(writer, inputs, weights, &mut point);
    }
    weights = prove_partial_rounds(writer, partial_rounds, &final_rounds[0], weights, &mut point);
    for inputs in initial_rounds.iter().rev() {
        weights = prove_full_round(writer, inputs, weights, &mut point);
    }
    point.drain(variables);
    point
}

/// Takes the weights of the state after the round, and returns those of the state before it.
fn prove_full_round(
    writer: &mut ProofWriter,
    inputs: &Matrix<BaseVector>,
    weights: [Challenge; WIDTH],
    point: &mut [Challenge],
) -> [Challenge; WIDTH] {
    let weights = transpose_external_layer(weights);
    let roots = weights.map(compute_cube_root);
    let round = FullRound { inputs, weights, roots };
    let scaled_inputs = prove_sumcheck(writer, &round, point);
    send_sbox_inputs(writer, &scaled_inputs, &roots);
    list_state_weights(writer.sample_challenge(), WIDTH)
}

/// `outputs` is the state after the last of `rounds`, up to constants.
fn prove_partial_rounds(
    writer: &mut ProofWriter,
    rounds: &[Matrix<BaseVector>],
    outputs: &Matrix<BaseVector>,
    mut weights: [Challenge; WIDTH],
    point: &mut [Challenge],
) -> [Challenge; WIDTH] {
    let (length, output_weights) = (outputs.get_length(), Multiplier::from_each(&weights[1..]));
    let mut remainders = Matrix::generate(1, length, 80, |index, cells| {
        let state = outputs.get_row(index);
        cells.push(Vector::combine(&output_weights, |i| state[i + 1]));
    });
    let mut later_inputs = outputs;
    for inputs in rounds.iter().rev() {
        let later_weight = weights[0];
        weights = transpose_internal_layer(weights);
        let factors = [later_weight, -weights[0]].map(Multiplier::new);
        remainders = Matrix::generate(1, length, 25, |index, cells| {
            inputs.prefetch_rows(index + 16, 1);
            remainders.prefetch_rows(index + 8, 1);
            let (input, later_input) = (inputs.get_row(index)[0], later_inputs.get_row(index)[0]);
            let change = BaseVector::combine_few(&[later_input, input.square() * input], &factors);
            cells.push(remainders.get_row(index)[0] + change);
        });
        let (weight, root) = (weights[0], compute_cube_root(weights[0]));
        let round = PartialRound { inputs, remainders: &remainders, weight, root };
        let values = prove_sumcheck(writer, &round, point);
        send_sbox_inputs(writer, &values, &[root]);
        weights[0] = writer.sample_challenge();
        later_inputs = inputs;
    }
    weights
}

fn send_sbox_inputs(writer: &mut ProofWriter, scaled_inputs: &[Challenge], roots: &[Challenge]) {
    for (&value, inverse) in scaled_inputs.iter().zip(batch_multiplicative_inverse(roots)) {
        writer.send_elements(&[value * inverse]);
    }
}

/// Raises `value` to `(2 * p^5 - 1) / 3`, whose digits in base `p` alternate between `(2p - 1) / 3`
/// and `(p - 2) / 3`.
fn compute_cube_root(value: Challenge) -> Challenge {
    let odd = value.exp_u64(u64::from(Val::ORDER_U32 - 2) / 3);
    let even = odd.square() * value;
    [odd, even, odd, even].into_iter().fold(even, |root, power| root.frobenius() * power)
}

/// Multiplies the coefficients of `X` and `X^2` of a cube by their binomial factor.
#[inline(always)]
fn complete_cube([linear, quadratic, cubic]: Coefficients) -> Coefficients {
    [linear + linear + linear, quadratic + quadratic + quadratic, cubic]
}

impl Summand for FullRound<'_> {
    const STREAMED_VARIABLE_COUNT: usize = BASE_STREAMED_VARIABLE_COUNT;

    fn get_shape(&self) -> SummandShape {
        let input_length = self.inputs.get_length();
        SummandShape {
            degree: SBOX_DEGREE,
            input_length,
            folded_width: WIDTH,
            row_nanoseconds: 1000,
        }
    }

    fn prove_input_rounds(&self, rounds: &mut Rounds) {
        let column_weights = ExtensionVector::from_lanes(&self.weights);
        let quad_weights =
            ProductTable::new(&list_equality_factors(&rounds.get_unbound_point()[2..]));
        let sums = run_tasks(self.inputs.get_length().div_ceil(4), 1500, |quads| {
            let mut sum = CubeSum::ZERO;
            for quad in quads {
                let (rows, upcoming) = (self.inputs.get_quad(quad), self.inputs.get_quad(quad + 1));
                let weights = column_weights.scale(&quad_weights.get_multiplier(quad));
                sum.add_cubes(&weights, |column| {
                    upcoming.iter().for_each(|row| prefetch(&row[column]));
                    fill_array!(BaseVector::ZERO, |corner| rows[corner][column])
                });
            }
            sum.reduce(rounds)
        });
        prove_two_rounds(rounds, &sums);
    }

    fn create_folder(
        &self,
        point: &[Challenge],
    ) -> impl Fn(usize, &mut Vec<ExtensionVector>) + Sync {
        create_base_folder(self.inputs, point, &self.roots)
    }

    fn expand_folded(&self, [low, high]: [&[ExtensionVector]; 2]) -> Coefficients {
        let mut sums = [ExtensionSum::ZERO; SBOX_DEGREE];
        for (low, high) in low.iter().zip(high) {
            let slope = *high - *low;
            sums[0].add_product(&low.square(), &slope);
            let slope_square = slope.square();
            sums[1].add_product(low, &slope_square);
            sums[2].add_product(&slope, &slope_square);
        }
        complete_cube(fill_array!(ExtensionVector::ZERO, |power| sums[power].reduce()))
    }
}

impl Summand for PartialRound<'_> {
    const STREAMED_VARIABLE_COUNT: usize = 2;

    fn get_shape(&self) -> SummandShape {
        let input_length = self.inputs.get_length();
        SummandShape { degree: SBOX_DEGREE, input_length, folded_width: 2, row_nanoseconds: 120 }
    }

    /// Takes 16 consecutive quads where a full round takes the 16 columns of one.
    fn prove_input_rounds(&self, rounds: &mut Rounds) {
        let point = &rounds.get_unbound_point()[2..];
        let (low, high) = point.split_at(point.len().min(GROUP_VARIABLE_COUNT));
        let low_weights = ExtensionVector::from_lanes(&tabulate_equality(low));
        let high_weights = ProductTable::new(&list_equality_factors(high));
        let sums = run_tasks(self.inputs.get_length().div_ceil(4 * GROUP_SIZE), 2500, |runs| {
            let (mut cubes, mut remainders) = (CubeSum::ZERO, [ExtensionSum::ZERO; 3]);
            for run in runs {
                let weights = low_weights.scale(&high_weights.get_multiplier(run));
                cubes.add_cubes(&weights, |offset| {
                    self.remainders.prefetch_rows(4 * (run * GROUP_SIZE + offset), 4);
                    let rows = self.inputs.get_quad(run * GROUP_SIZE + offset);
                    fill_array!(BaseVector::ZERO, |corner| rows[corner][0])
                });
                for offset in 0..GROUP_SIZE {
                    let rows = self.remainders.get_quad(run * GROUP_SIZE + offset);
                    let terms = expand_quad([rows[0][0], rows[1][0], rows[2][0], rows[3][0]]);
                    let weight = Multiplier::new(weights.get_lane(offset));
                    for (sum, term) in remainders.iter_mut().zip(&terms[1..]) {
                        sum.add_scaled(term, &weight);
                    }
                }
            }
            let mut polynomial = cubes.reduce(rounds).map(|row| row.map(|it| it * self.weight));
            for (sum, (x, y)) in remainders.iter().zip([(1, 0), (0, 1), (1, 1)]) {
                polynomial[x][y] += rounds.sum_lanes(&sum.reduce());
            }
            polynomial
        });
        prove_two_rounds(rounds, &sums);
    }

    fn create_folder(
        &self,
        point: &[Challenge],
    ) -> impl Fn(usize, &mut Vec<ExtensionVector>) + Sync {
        let push_input = create_base_folder(self.inputs, point, &[self.root]);
        let weights = Multiplier::from_each(&tabulate_equality(point)[1..]);
        move |quad, cells| {
            push_input(quad, cells);
            self.remainders.prefetch_rows(4 * (quad + 2), 4);
            let rows = self.remainders.get_quad(quad);
            cells.push(rows[0][0] + Vector::combine(&weights, |i| rows[i + 1][0] - rows[0][0]));
        }
    }

    #[inline(always)]
    fn expand_folded(&self, [low, high]: [&[ExtensionVector]; 2]) -> Coefficients {
        let slope = high[0] - low[0];
        let slope_square = slope.square();
        let mut sums =
            complete_cube([low[0].square() * slope, low[0] * slope_square, slope * slope_square]);
        sums[0] += high[1] - low[1];
        sums
    }
}
