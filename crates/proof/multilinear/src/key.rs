//! The verifying key: the compiled tables, and their positions on the buses and in the commitment.

use std::cmp::Reverse;
use std::ops::Range;

use p3_air::symbolic::BaseEntry;
use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_stark::hash::{Digest, hash_values};
use silverbrook_stark::program::Instruction;
use silverbrook_stark::{MIN_SECURITY_BITS, Val};

use crate::element::{Element, list_powers};
use crate::parameters::{Oracle, list_oracles};
use crate::point::evaluate_indicator;
use crate::table::{CompiledTable, Table};
use crate::{KeyError, security};

pub struct VerifyingKey {
    pub(crate) tables: Vec<CompiledTable>,
    /// Every table reads a prefix of one list of public values.
    pub(crate) public_value_count: usize,
    /// By table, then by message.
    pub(crate) message_positions: Vec<Vec<MessagePosition>>,
    /// The number of fractions: one per row and message.
    pub(crate) fraction_count: usize,
    pub(crate) max_message_width: usize,
    /// The columns of the first oracle that hold each table. One holds several of a shorter table.
    pub(crate) column_ranges: Vec<Range<usize>>,
    pub(crate) oracles: Vec<Oracle>,
    /// Starts the transcript, so that a proof holds for one circuit.
    pub(crate) digest: Digest,
}

#[derive(Clone, Copy)]
pub(crate) struct MessagePosition {
    pub bus_index: usize,
    /// The index of the first row's fraction, which is a multiple of the table's height.
    pub first_fraction: usize,
}

/// The denominator of a message is `offset + bus_index`, plus its fields times `field_weights`.
pub(crate) struct Fingerprint<E> {
    pub offset: E,
    pub field_weights: Vec<E>,
}

/// The point at which the bus proof ends, and the weight of its denominator against its numerator.
pub(crate) struct BusPoint<E> {
    pub fingerprint: Fingerprint<E>,
    pub point: Vec<E>,
    pub denominator_weight: E,
}

impl VerifyingKey {
    /// Builds the key of `tables`, each of which comes with the logarithm of its height.
    pub fn new<A: Table>(tables: &[(A, usize)]) -> Result<Self, KeyError> {
        let public_value_counts = tables.iter().map(|(table, _)| table.num_public_values());
        let public_value_count = public_value_counts.max().ok_or(KeyError::NoTables)?;
        let compile = |(index, (table, log_height)): (usize, &(A, usize))| {
            CompiledTable::new(table, *log_height)
                .map_err(|reason| KeyError::Table { index, reason })
        };
        let tables: Vec<_> = tables.iter().enumerate().map(compile).collect::<Result<_, _>>()?;
        let buses = list_buses(&tables)?;
        let (message_positions, fraction_count) = position_messages(&tables, &buses);
        let log_length = tables.iter().map(|table| table.log_height).fold(0, usize::max);
        let mut width = 0;
        let allocate_columns = |table: &CompiledTable| {
            let start = width;
            width += table.get_committed_width().div_ceil(1 << (log_length - table.log_height));
            start..width
        };
        let mut key = Self {
            public_value_count,
            message_positions,
            fraction_count,
            max_message_width: buses.iter().map(|&(_, width)| width).fold(0, usize::max),
            column_ranges: tables.iter().map(allocate_columns).collect(),
            oracles: list_oracles(log_length, width),
            digest: Digest::default(),
            tables,
        };
        key.digest = key.compute_digest();
        match key.compute_security_bits() {
            bits if bits >= MIN_SECURITY_BITS => Ok(key),
            bits => Err(KeyError::SecurityLevel(bits)),
        }
    }

    /// The negative binary logarithm of the sum of all soundness errors.
    pub fn compute_security_bits(&self) -> f64 {
        -security::compute_total_error(self).log2()
    }

    /// Identifies the tables, their heights and the proof parameters.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Each table's sumcheck starts from a prefix of the bus point, even if it has no message.
    pub(crate) fn get_bus_variable_count(&self) -> usize {
        self.oracles[0].log_length.max(self.fraction_count.next_power_of_two().ilog2() as usize)
    }

    pub(crate) fn create_fingerprint<E: Element>(&self, offset: E, base: E) -> Fingerprint<E> {
        let field_weights = list_powers(base, self.max_message_width + 1).split_off(1);
        Fingerprint { offset, field_weights }
    }

    /// Returns the weight of each output of a table's program in its sumcheck, and the constant term.
    ///
    /// The messages sum to the table's share of `numerator + denominator_weight * (denominator - 1)`
    /// at the bus point. Padding fractions are 0/1, and so have no share.
    pub(crate) fn list_output_weights<E: Element>(
        &self,
        table_index: usize,
        bus: &BusPoint<E>,
        constraint_challenge: E,
    ) -> (Vec<E>, E) {
        let table = &self.tables[table_index];
        let mut weights =
            list_powers(constraint_challenge, table.constraint_count + 1).split_off(1);
        let mut constant = E::zero();
        for (message, position) in table.messages.iter().zip(&self.message_positions[table_index]) {
            let block_index = position.first_fraction >> table.log_height;
            let count_weight = evaluate_indicator(&bus.point[table.log_height..], block_index);
            let scale = count_weight * bus.denominator_weight;
            let field_weights = &bus.fingerprint.field_weights[..message.program.outputs.len() - 1];
            weights.push(count_weight);
            weights.extend(field_weights.iter().map(|&weight| scale * weight));
            let shift = E::from(Val::from_usize(position.bus_index) - Val::ONE);
            constant = scale.mul_add(bus.fingerprint.offset + shift, constant);
        }
        (weights, constant)
    }

    /// Hashes lists that each start with their length, so that no two keys have one encoding.
    fn compute_digest(&self) -> Digest {
        let mut lists = vec![vec![self.public_value_count, self.tables.len(), self.oracles.len()]];
        for (table, positions) in self.tables.iter().zip(&self.message_positions) {
            lists.extend([
                vec![table.log_height, table.width, table.constraint_count],
                table.hash_inputs.clone(),
                table.program.instructions.iter().copied().flat_map(encode_instruction).collect(),
                table.program.outputs.clone(),
                table.messages.iter().map(|message| message.program.outputs.len()).collect(),
                positions.iter().map(|position| position.bus_index).collect(),
            ]);
        }
        lists.extend(self.oracles.iter().map(|oracle| {
            vec![
                oracle.log_length,
                oracle.log_blowup,
                oracle.width,
                oracle.query_count,
                oracle.grinding_bits,
            ]
        }));
        let integers = lists.into_iter().flat_map(|list| [list.len()].into_iter().chain(list));
        hash_values(&integers.map(Val::from_usize).collect::<Vec<_>>())
    }
}

/// Returns the name and the width of each bus.
fn list_buses(tables: &[CompiledTable]) -> Result<Vec<(&str, usize)>, KeyError> {
    let (mut buses, mut total_count) = (Vec::<(&str, usize)>::new(), 0);
    for table in tables {
        for message in &table.messages {
            total_count += u64::from(message.max_count) << table.log_height;
            let actual = message.program.outputs.len() - 1;
            match buses.iter().find(|(name, _)| *name == message.bus) {
                None => buses.push((&message.bus, actual)),
                Some(&(_, expected)) if expected == actual => {}
                Some(&(bus, expected)) => {
                    return Err(KeyError::BusWidth { bus: bus.into(), expected, actual });
                }
            }
        }
    }
    if total_count >= u64::from(Val::ORDER_U32) {
        return Err(KeyError::CountOverflow(total_count));
    }
    Ok(buses)
}

/// Taller tables come first, which aligns every block of fractions without gaps.
fn position_messages(
    tables: &[CompiledTable],
    buses: &[(&str, usize)],
) -> (Vec<Vec<MessagePosition>>, usize) {
    let mut order: Vec<_> = tables.iter().enumerate().collect();
    order.sort_by_key(|(_, table)| Reverse(table.log_height));
    let (mut positions, mut first_fraction) = (vec![Vec::new(); tables.len()], 0);
    for (index, table) in order {
        for message in &table.messages {
            let bus_index = buses.iter().take_while(|(name, _)| *name != message.bus).count();
            positions[index].push(MessagePosition { bus_index, first_fraction });
            first_fraction += 1 << table.log_height;
        }
    }
    (positions, first_fraction)
}

fn encode_instruction(instruction: Instruction) -> [usize; 3] {
    match instruction {
        Instruction::Load(BaseEntry::Main { offset }, column) => [0, offset, column],
        Instruction::Load(_, index) => [1, index, 0],
        Instruction::RowSelector(selector) => [2, selector as usize, 0],
        Instruction::Constant(value) => [3, value.as_canonical_u32() as usize, 0],
        Instruction::Add(a, b) => [4, a, b],
        Instruction::Subtract(a, b) => [5, a, b],
        Instruction::Multiply(a, b) => [6, a, b],
        Instruction::Negate(a) => [7, a, 0],
    }
}
