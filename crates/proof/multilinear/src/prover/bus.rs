//! The prover's side of `verifier::bus`.

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::lanes::prefetch;
use silverbrook_stark::{Challenge, Val};

use super::matrix::{Matrix, halve_length};
use super::sum::ExtensionSum;
use super::sumcheck::{Coefficients, Rounds, Summand, SummandShape, prove_sumcheck};
use super::vector::{BaseVector, ExtensionVector, GROUP_SIZE, Multiplier, Vector, fill_array};
use super::writer::ProofWriter;
use crate::VerifyingKey;
use crate::element::{Element, add_fractions};
use crate::key::{BusPoint, Fingerprint};
use crate::point::{GROUP_VARIABLE_COUNT, MIN_VARIABLE_COUNT};
use crate::table::run_program;

/// How many rows or pairs of rows ahead a pass prefetches.
const PREFETCH_DISTANCE: usize = 2;

/// Each row is a numerator and a denominator.
type Fractions = Matrix<ExtensionVector>;

/// A parent's `numerator + weight * denominator`, as `n0 * d1 + d0 * (n1 + weight * d1)`. A folded
/// row holds `n0`, `d0`, the bracket and `d1`.
struct Layer<'a> {
    children: &'a Fractions,
    parents: &'a Fractions,
    weight: Multiplier,
}

pub fn prove_buses(
    writer: &mut ProofWriter,
    key: &VerifyingKey,
    tables: &[Matrix<BaseVector>],
    public_values: &[Val],
) -> BusPoint<Challenge> {
    let fingerprint = key.create_fingerprint(writer.sample_challenge(), writer.sample_challenge());
    let mut levels = vec![generate_leaves(key, tables, public_values, &fingerprint)];
    for variable_count in (MIN_VARIABLE_COUNT..key.get_bus_variable_count()).rev() {
        let children = &levels[levels.len() - 1];
        let length = halve_length(children.get_length(), (1 << variable_count) / GROUP_SIZE);
        levels.push(Matrix::generate(2, length, 80, |index, cells| {
            children.prefetch_rows(2 * (index + PREFETCH_DISTANCE), 2);
            let [low, high] = children.get_pair(index);
            cells.extend(add_fractions([low[0], low[1]], [high[0], high[1]]));
        }));
    }
    for part in 0..2 {
        for row in levels[levels.len() - 1].get_pair(0) {
            (0..GROUP_SIZE).for_each(|lane| writer.send_elements(&[row[part].get_lane(lane)]));
        }
    }

    let mut point = writer.sample_point(MIN_VARIABLE_COUNT);
    for [children, parents] in levels.array_windows().rev() {
        let weight = writer.sample_challenge();
        let layer = Layer { children, parents, weight: Multiplier::new(weight) };
        let row = prove_sumcheck(writer, &layer, &mut point);
        writer.send_elements(&[row[0], row[1], row[2] - weight * row[3], row[3]]);
        point.insert(GROUP_VARIABLE_COUNT, writer.sample_challenge());
    }
    BusPoint { fingerprint, point, denominator_weight: writer.sample_challenge() }
}

fn generate_leaves(
    key: &VerifyingKey,
    tables: &[Matrix<BaseVector>],
    public_values: &[Val],
    fingerprint: &Fingerprint<Challenge>,
) -> Fractions {
    let mut blocks = Vec::new();
    for ((table, positions), cells) in key.tables.iter().zip(&key.message_positions).zip(tables) {
        for (message, position) in table.messages.iter().zip(positions) {
            let offset = fingerprint.offset + Val::from_usize(position.bus_index);
            let source = (table, cells, &message.program, ExtensionVector::broadcast(offset));
            blocks.push((position.first_fraction / GROUP_SIZE, source));
        }
    }
    blocks.sort_by_key(|&(first_group, _)| first_group);
    let field_weights = Multiplier::from_each(&fingerprint.field_weights);
    let group_count = key.fraction_count / GROUP_SIZE;
    let length = (group_count + 1).min((1 << key.get_bus_variable_count()) / GROUP_SIZE);
    let (leaves, _) = Matrix::generate_blocks(2, length, 100, |groups, fractions| {
        let mut registers = Vec::new();
        for group in groups {
            if group == group_count {
                return fractions.extend([ExtensionVector::zero(), ExtensionVector::one()]);
            }
            let (first_group, (table, cells, program, offset)) =
                &blocks[blocks.partition_point(|&(first_group, _)| first_group <= group) - 1];
            let row = cells.get_row(group - first_group);
            let upcoming = cells.get_row(group - first_group + PREFETCH_DISTANCE);
            run_program(program, &mut registers, |instruction| {
                let get_input = |column: usize| {
                    prefetch(&upcoming[column]);
                    row[column]
                };
                table.load_value(instruction, get_input, |i| public_values[i].into())
            });
            let (count, fields) = (registers[program.outputs[0]], &program.outputs[1..]);
            let sum = Vector::combine(&field_weights[..fields.len()], |i| registers[fields[i]]);
            fractions.extend([count.add_to(ExtensionVector::ZERO), sum + *offset]);
        }
    });
    leaves
}

impl Layer<'_> {
    #[inline(always)]
    fn prefetch_children(&self, pair: usize) {
        self.children.prefetch_rows(4 * pair, 4);
    }

    #[inline(always)]
    fn get_children(&self, parent: usize) -> [&ExtensionVector; 4] {
        let [low, high] = self.children.get_pair(parent);
        [&low[0], &low[1], &high[0], &high[1]]
    }

    #[inline(always)]
    fn create_row(&self, [n0, d0, n1, d1]: [&ExtensionVector; 4]) -> [ExtensionVector; 4] {
        [*n0, *d0, *n1 + d1.scale(&self.weight), *d1]
    }
}

impl Summand for Layer<'_> {
    fn get_shape(&self) -> SummandShape {
        let input_length = self.parents.get_length();
        SummandShape { degree: 2, input_length, folded_width: 4, row_nanoseconds: 200 }
    }

    fn prove_input_rounds(&self, rounds: &mut Rounds) {
        rounds.prove_round(|pair| {
            self.prefetch_children(pair + PREFETCH_DISTANCE);
            self.parents.prefetch_rows(2 * (pair + PREFETCH_DISTANCE), 2);
            let (low, high) = (self.get_children(2 * pair), self.get_children(2 * pair + 1));
            let slopes: [_; 4] = fill_array!(ExtensionVector::ZERO, |i| *high[i] - *low[i]);
            let quadratic = evaluate_row(&self.create_row(slopes.each_ref()));
            // The values at both ends of the line are those of the parents.
            let [low, high] = self.parents.get_pair(pair);
            let difference = high[0] - low[0] + (high[1] - low[1]).scale(&self.weight);
            [difference - quadratic, quadratic, ExtensionVector::ZERO]
        });
    }

    fn create_folder(
        &self,
        point: &[Challenge],
    ) -> impl Fn(usize, &mut Vec<ExtensionVector>) + Sync {
        let point = Multiplier::new(point[0]);
        move |pair, cells| {
            self.prefetch_children(pair + PREFETCH_DISTANCE);
            let (low, high) = (self.get_children(2 * pair), self.get_children(2 * pair + 1));
            let row: [_; 4] =
                fill_array!(ExtensionVector::ZERO, |i| low[i].interpolate(*high[i], &point));
            cells.extend(self.create_row(row.each_ref()));
        }
    }

    fn expand_folded(&self, [low, high]: [&[ExtensionVector]; 2]) -> Coefficients {
        let slopes: [_; 4] = fill_array!(ExtensionVector::ZERO, |i| high[i] - low[i]);
        let mut linear = ExtensionSum::ZERO;
        for (low, slope) in low.iter().zip(slopes.iter().rev()) {
            linear.add_product(low, slope);
        }
        [linear.reduce(), evaluate_row(&slopes), ExtensionVector::ZERO]
    }
}

#[inline(always)]
fn evaluate_row(row: &[ExtensionVector; 4]) -> ExtensionVector {
    let mut sum = ExtensionSum::ZERO;
    (0..2).for_each(|index| sum.add_product(&row[index], &row[3 - index]));
    sum.reduce()
}
