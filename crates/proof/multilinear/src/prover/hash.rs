//! The prover's side of `verifier::hash`.
//!
//! Cubing permutes the extension field, so each S-box input is scaled once by the cube root of its
//! weight, and the later rounds add plain cubes.

use std::array;

use p3_field::extension::HasFrobenius;
use p3_field::{PrimeCharacteristicRing, PrimeField32, batch_multiplicative_inverse};
use p3_poseidon2::GenericPoseidon2LinearLayers;
use silverbrook_stark::hash::{DIGEST_LENGTH, WIDTH};
use silverbrook_stark::{Challenge, PackedVal, Val};

use super::matrix::Matrix;
use super::sumcheck::{
    BASE_STREAMED_VARIABLE_COUNT, Coefficients, Summand, SummandShape, prove_sumcheck,
    push_combined_row,
};
use super::vector::{BaseVector, ExtensionVector, GROUP_SIZE, Multiplier, Vector, fill_array};
use super::writer::ProofWriter;
use crate::point::tabulate_equality;
use crate::poseidon2::{
    FINAL_CONSTANTS, INITIAL_CONSTANTS, LinearLayers, PARTIAL_CONSTANTS, SBOX_DEGREE,
    list_state_weights, transpose_external_layer, transpose_internal_layer,
};
use crate::table::CompiledTable;

/// The S-box inputs of every round. Row `i` has hash `i mod hash_count` of a group of the table.
struct RoundInputs {
    full_rounds: Vec<Matrix<BaseVector>>,
    /// One column per partial round, then the state after the last.
    partial_rounds: Matrix<BaseVector>,
}

/// The sum of `weights[j] * inputs[j]^3`.
struct FullRound<'a> {
    inputs: &'a Matrix<BaseVector>,
    weights: [Multiplier; WIDTH],
    roots: [Challenge; WIDTH],
}

/// `weight * input^3 + remainder`.
struct PartialRound<'a> {
    rows: &'a Matrix<PartialRow>,
    weight: Multiplier,
    root: Challenge,
}

struct PartialRow {
    input: BaseVector,
    /// The weighted sum of the other 15 elements, up to a constant.
    remainder: ExtensionVector,
}

/// Returns the point at which the table's committed columns must be opened.
pub fn prove_hashes(
    writer: &mut ProofWriter,
    table: &CompiledTable,
    cells: &Matrix<BaseVector>,
    point: &[Challenge],
) -> Vec<Challenge> {
    let RoundInputs { full_rounds, partial_rounds } = RoundInputs::generate(table, cells);
    let (initial_rounds, final_rounds) = full_rounds.split_at(INITIAL_CONSTANTS.len());
    let (variables, mut point) = (table.get_hash_variables(), point.to_vec());
    point.splice(variables.start..variables.start, writer.sample_point(variables.len()));
    let mut weights = list_state_weights(writer.sample_challenge(), DIGEST_LENGTH);
    for inputs in final_rounds.iter().rev() {
        weights = prove_full_round(writer, inputs, weights, &mut point);
    }
    weights = prove_partial_rounds(writer, &partial_rounds, weights, &mut point);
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
    let round = FullRound { inputs, weights: weights.map(Multiplier::new), roots };
    let scaled_inputs = prove_sumcheck(writer, &round, point);
    send_sbox_inputs(writer, &scaled_inputs, &roots);
    list_state_weights(writer.sample_challenge(), WIDTH)
}

fn prove_partial_rounds(
    writer: &mut ProofWriter,
    inputs: &Matrix<BaseVector>,
    mut weights: [Challenge; WIDTH],
    point: &mut [Challenge],
) -> [Challenge; WIDTH] {
    let state_weights = weights.map(Multiplier::new);
    let mut later_rows: Option<Matrix<PartialRow>> = None;
    for round in (0..PARTIAL_CONSTANTS.len()).rev() {
        let later_weight = weights[0];
        weights = transpose_internal_layer(weights);
        let factors = [later_weight, -weights[0]].map(Multiplier::new);
        let rows = Matrix::generate(1, inputs.get_length(), 25, |index, rows| {
            let row = inputs.get_row(index);
            let state = &row[PARTIAL_CONSTANTS.len()..];
            let (later_input, later_remainder) = match &later_rows {
                Some(rows) => (rows.get_row(index)[0].input, rows.get_row(index)[0].remainder),
                None => (state[0], Vector::combine(&state_weights[1..], |i| state[i + 1])),
            };
            let input = row[round];
            let change = BaseVector::combine_few(&[later_input, input.square() * input], &factors);
            rows.push(PartialRow { input, remainder: later_remainder + change });
        });
        let (weight, root) = (Multiplier::new(weights[0]), compute_cube_root(weights[0]));
        let values = prove_sumcheck(writer, &PartialRound { rows: &rows, weight, root }, point);
        send_sbox_inputs(writer, &values, &[root]);
        weights[0] = writer.sample_challenge();
        later_rows = Some(rows);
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

impl RoundInputs {
    fn generate(table: &CompiledTable, cells: &Matrix<BaseVector>) -> Self {
        let hash_count = table.hash_inputs.len();
        let get_input = |index: usize| {
            &cells.get_row(index / hash_count)[table.hash_inputs[index % hash_count]..][..WIDTH]
        };
        // The last row stands for all later ones only if the hashes of a padding row are equal.
        let mut length = hash_count * cells.get_length();
        if (length - hash_count..length).any(|index| get_input(index) != get_input(length - 1)) {
            length = (hash_count << table.log_height) / GROUP_SIZE;
        }
        let mut full_rounds = run_full_rounds(
            &INITIAL_CONSTANTS,
            length,
            get_input,
            LinearLayers::external_linear_layer,
        );

        const PARTIAL_COUNT: usize = PARTIAL_CONSTANTS.len();
        let partial_rounds =
            Matrix::generate(PARTIAL_COUNT + WIDTH, length, 400, |index, cells| {
                let inputs = full_rounds[INITIAL_CONSTANTS.len() - 1].get_row(index);
                push_mapped_state(inputs, cells, |state, row: &mut [_; PARTIAL_COUNT + WIDTH]| {
                    finish_full_round(state);
                    for (input, constant) in row.iter_mut().zip(PARTIAL_CONSTANTS) {
                        *input = state[0] + constant;
                        state[0] = input.cube();
                        LinearLayers::internal_linear_layer(state);
                    }
                    row[PARTIAL_COUNT..].copy_from_slice(state);
                });
            });
        let get_state = |index| &partial_rounds.get_row(index)[PARTIAL_COUNT..];
        full_rounds.extend(run_full_rounds(&FINAL_CONSTANTS, length, get_state, |_| {}));
        Self { full_rounds, partial_rounds }
    }
}

/// Returns the S-box inputs of consecutive full rounds, which start from `prepare` of each state.
fn run_full_rounds<'a>(
    constants: &[[Val; WIDTH]],
    length: usize,
    get_state: impl Fn(usize) -> &'a [BaseVector] + Sync,
    prepare: impl Fn(&mut [PackedVal; WIDTH]) + Sync,
) -> Vec<Matrix<BaseVector>> {
    let mut rounds: Vec<Matrix<BaseVector>> = Vec::new();
    for constants in constants {
        let previous = rounds.last();
        rounds.push(Matrix::generate(WIDTH, length, 80, |index, cells| {
            let source = previous.map_or_else(|| get_state(index), |it| it.get_row(index));
            push_mapped_state(source, cells, |state, row: &mut [_; WIDTH]| {
                match previous {
                    Some(_) => finish_full_round(state),
                    None => prepare(state),
                }
                *row = fill_array!(PackedVal::ZERO, |index| state[index] + constants[index]);
            });
        }));
    }
    rounds
}

#[inline(always)]
fn finish_full_round(sbox_inputs: &mut [PackedVal; WIDTH]) {
    sbox_inputs.iter_mut().for_each(|element| *element = element.cube());
    LinearLayers::external_linear_layer(sbox_inputs);
}

/// Appends the row that `fill_row` computes from `state`, one SIMD register at a time.
#[inline(always)]
fn push_mapped_state<const N: usize>(
    state: &[BaseVector],
    cells: &mut Vec<BaseVector>,
    fill_row: impl Fn(&mut [PackedVal; WIDTH], &mut [PackedVal; N]),
) {
    let mut vectors = [BaseVector::ZERO; N];
    for register in 0..state[0].0.len() {
        let mut row = [PackedVal::ZERO; N];
        fill_row(&mut array::from_fn(|index| state[index].0[register]), &mut row);
        vectors.iter_mut().zip(row).for_each(|(vector, value)| vector.0[register] = value);
    }
    cells.extend_from_slice(&vectors);
}

/// For `(low + X * slope)^3`, returns a third of the coefficients of `X` and `X^2`, and that of `X^3`.
#[inline(always)]
fn expand_cube<T: Vector>(low: T, high: T) -> [T; SBOX_DEGREE] {
    let slope = high - low;
    let slope_square = slope.square();
    [low.square() * slope, low * slope_square, slope * slope_square]
}

#[inline(always)]
fn complete_cube<T: Vector>([linear, quadratic, cubic]: [T; SBOX_DEGREE]) -> [T; SBOX_DEGREE] {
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

    fn expand_input(&self, pair: usize) -> Coefficients {
        let [low, high] = self.inputs.get_pair(pair);
        let cubes: [_; WIDTH] =
            fill_array!([BaseVector::ZERO; _], |i| expand_cube(low[i], high[i]));
        complete_cube(fill_array!(ExtensionVector::ZERO, |power| {
            Vector::combine(&self.weights, |index| cubes[index][power])
        }))
    }

    fn create_folder(
        &self,
        point: &[Challenge],
    ) -> impl Fn(usize, &mut Vec<ExtensionVector>) + Sync {
        let equality = tabulate_equality(point);
        let weights = self.roots.map(|root| {
            equality.iter().map(|&weight| Multiplier::new(root * weight)).collect::<Vec<_>>()
        });
        move |index, cells| push_combined_row(self.inputs, index, |column| &weights[column], cells)
    }

    fn expand_folded(&self, [low, high]: [&[ExtensionVector]; 2]) -> Coefficients {
        let mut sums = [ExtensionVector::ZERO; SBOX_DEGREE];
        for (&low, &high) in low.iter().zip(high) {
            let terms = expand_cube(low, high);
            sums = fill_array!(ExtensionVector::ZERO, |power| sums[power] + terms[power]);
        }
        complete_cube(sums)
    }
}

impl Summand for PartialRound<'_> {
    fn get_shape(&self) -> SummandShape {
        let input_length = self.rows.get_length();
        SummandShape { degree: SBOX_DEGREE, input_length, folded_width: 2, row_nanoseconds: 120 }
    }

    #[inline(always)]
    fn expand_input(&self, pair: usize) -> Coefficients {
        let [low, high] = self.rows.get_pair(pair).map(|row| &row[0]);
        let cube = complete_cube(expand_cube(low.input, high.input));
        let mut sums = fill_array!(ExtensionVector::ZERO, |power| cube[power].scale(&self.weight));
        sums[0] += high.remainder - low.remainder;
        sums
    }

    fn create_folder(
        &self,
        point: &[Challenge],
    ) -> impl Fn(usize, &mut Vec<ExtensionVector>) + Sync {
        let weights = [self.root - self.root * point[0], self.root * point[0]].map(Multiplier::new);
        let point = Multiplier::new(point[0]);
        move |pair, cells| {
            let [low, high] = self.rows.get_pair(pair).map(|row| &row[0]);
            cells.push(BaseVector::combine_few(&[low.input, high.input], &weights));
            cells.push(low.remainder.interpolate(high.remainder, &point));
        }
    }

    #[inline(always)]
    fn expand_folded(&self, [low, high]: [&[ExtensionVector]; 2]) -> Coefficients {
        let mut sums = complete_cube(expand_cube(low[0], high[0]));
        sums[0] += high[1] - low[1];
        sums
    }
}
