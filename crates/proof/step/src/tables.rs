//! The four tables that execute a circuit, and the bus that connects them.
//!
//! A wire is an address and a block of eight field elements. Extension elements and scalars are
//! blocks whose remaining elements are zero. Every use of a wire is a *port*: a bus message
//! `(value, address)` with a preprocessed address and multiplicity. Of the `n` ports of a wire, one
//! has multiplicity `n - 1` and the others `-1`, so the bus balances only if all hold one value.
//! Only the tops of Merkle trees have addresses and multiplicities that depend on the witness.

use std::array;
use std::sync::Arc;

use p3_air::{Air, AirBuilder, BaseAir, WindowAccess};
use p3_field::PrimeCharacteristicRing;
use p3_lookup::Count;
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::hash::{RATE, WIDTH};
use silverbrook_stark::poseidon2::{Poseidon2Columns, eval_permutation};
use silverbrook_stark::{TableBuilder, Trace, Val, impl_columns};

pub const TABLE_COUNT: usize = TableKind::ALL.len();
/// Gates per row of the gate table. Lanes share the quotient and accumulator columns.
pub const GATE_LANE_COUNT: usize = 3;
const BUS: &str = "wire";

pub type Block<T = Val> = [T; RATE];
pub type Extension<T> = [T; EXTENSION_DEGREE];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableKind {
    Permutation,
    Gate,
    Pack,
    Horner,
}

impl TableKind {
    pub const ALL: [Self; 4] = [Self::Permutation, Self::Gate, Self::Pack, Self::Horner];
}

/// What keeps the witness cells `swap` and `output_offset` of an ordinary row from redirecting its
/// messages to another address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WireBus {
    /// Only their own ports on the same bus, as in circuit 1.
    Implicit,
    /// Constraints of the row.
    Constrained,
}

/// One table of one circuit. Circuits with the same `bus` differ only in their wiring.
#[derive(Clone)]
pub struct CircuitTable {
    pub kind: TableKind,
    pub bus: WireBus,
    /// The preprocessed columns. A verifier has only their commitment.
    pub wiring: Option<Arc<Trace>>,
}

impl CircuitTable {
    /// Returns the first `table_count` tables.
    pub fn create_unwired(bus: WireBus, table_count: usize) -> Vec<Self> {
        TableKind::ALL[..table_count].iter().map(|&kind| Self { kind, bus, wiring: None }).collect()
    }
}

/// Returns the public values of each table. A circuit exposes one block, in the first pack row.
pub fn distribute_public_block<T: Copy>(block: Block<T>, table_count: usize) -> Vec<Vec<T>> {
    let mut values = vec![Vec::new(); table_count];
    values[TableKind::Pack as usize] = block.to_vec();
    values
}

#[derive(Clone, Copy)]
#[repr(C)]
pub struct Port<T> {
    pub address: T,
    pub multiplicity: T,
}

#[repr(C)]
pub struct PermutationWiring<T> {
    /// In a Merkle step, `right` has the address of `left` and multiplicity zero.
    pub left: Port<T>,
    pub right: Port<T>,
    pub swap: Port<T>,
    pub output_offset: Port<T>,
    /// The two halves of the output.
    pub digest: Port<T>,
    pub capacity: Port<T>,
    /// Added to the first element of `right`. The transcript binds its input length with it.
    pub length_tag: T,
    /// Flags for a node of a tree top, and for such a node other than the root.
    pub is_shared_node: T,
    pub has_parent: T,
}
impl_columns!(PermutationWiring);

/// The wiring of a permutation under [`WireBus::Constrained`].
#[repr(C)]
pub struct ConstrainedWiring<T> {
    pub ports: PermutationWiring<T>,
    /// Flags the row at which a Merkle path enters a tree top.
    pub is_path_end: T,
}
impl_columns!(ConstrainedWiring);

#[repr(C)]
pub struct PermutationColumns<T> {
    pub input: [T; WIDTH],
    /// If 1, the wire of `left` enters as the right half and the left half is a free sibling.
    pub swap: T,
    /// Added to the address of the digest, where a Merkle path enters a tree top.
    pub output_offset: T,
    /// The number of paths through each child of a node of a tree top.
    pub path_counts: [T; 2],
    pub rounds: Poseidon2Columns<T>,
    pub output: [T; WIDTH],
}
impl_columns!(PermutationColumns);

/// Selects the function `ab·a·b + ac·a·c + a·a + b·b + c·c + constant`, where the first factor of
/// each term is the coefficient and the others are operands.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Coefficients<T> {
    pub ab: T,
    pub ac: T,
    pub a: T,
    pub b: T,
    pub c: T,
    pub constant: T,
}

#[repr(C)]
pub struct GateWiring<T> {
    pub ports: [Port<T>; 4],
    pub coefficients: Coefficients<T>,
}
impl_columns!(GateWiring);

#[repr(C)]
pub struct GateColumns<T> {
    /// The operands `a`, `b` and `c`, then the output.
    pub values: [Extension<T>; 4],
}
impl_columns!(GateColumns);

/// The main columns of a pack row are just the block.
#[repr(C)]
pub struct PackWiring<T> {
    pub block: Port<T>,
    pub scalars: Block<Port<T>>,
}
impl_columns!(PackWiring);

#[repr(C)]
pub struct HornerWiring<T> {
    pub block: Port<T>,
    pub point: Port<T>,
    pub accumulator: Port<T>,
    pub output: Port<T>,
}
impl_columns!(HornerWiring);

/// Eight Horner steps: `output = accumulator·point^8 + Σ block[i]·point^i`.
#[repr(C)]
pub struct HornerColumns<T> {
    pub block: Block<T>,
    pub point: Extension<T>,
    pub third_power: Extension<T>,
    pub fourth_power: Extension<T>,
    pub accumulator: Extension<T>,
    pub output: Extension<T>,
}
impl_columns!(HornerColumns);

impl BaseAir<Val> for CircuitTable {
    fn width(&self) -> usize {
        match self.kind {
            TableKind::Permutation => PermutationColumns::WIDTH,
            TableKind::Gate => GATE_LANE_COUNT * GateColumns::WIDTH,
            TableKind::Pack => RATE,
            TableKind::Horner => HornerColumns::WIDTH,
        }
    }

    fn preprocessed_width(&self) -> usize {
        match self.kind {
            TableKind::Permutation if self.bus == WireBus::Constrained => ConstrainedWiring::WIDTH,
            TableKind::Permutation => PermutationWiring::WIDTH,
            TableKind::Gate => GATE_LANE_COUNT * GateWiring::WIDTH,
            TableKind::Pack => PackWiring::WIDTH,
            TableKind::Horner => HornerWiring::WIDTH,
        }
    }

    fn preprocessed_trace(&self) -> Option<Trace> {
        self.wiring.as_deref().cloned()
    }

    fn num_public_values(&self) -> usize {
        if self.kind == TableKind::Pack { RATE } else { 0 }
    }

    fn main_next_row_columns(&self) -> Vec<usize> {
        Vec::new()
    }

    fn preprocessed_next_row_columns(&self) -> Vec<usize> {
        Vec::new()
    }
}

impl<AB: TableBuilder> Air<AB> for CircuitTable {
    fn eval(&self, builder: &mut AB) {
        let (main, preprocessed) = (builder.main(), builder.preprocessed().clone());
        let (row, wiring) = (main.current_slice(), preprocessed.current_slice());
        match self.kind {
            TableKind::Permutation => {
                let row = PermutationColumns::from_row(row);
                let ports = PermutationWiring::from_row(&wiring[..PermutationWiring::WIDTH]);
                eval_permutation_row(builder, row, ports);
                if self.bus == WireBus::Constrained {
                    eval_fixed_ports(builder, row, ConstrainedWiring::from_row(wiring));
                }
            }
            TableKind::Gate => {
                let lanes = GateColumns::from_rows(row).iter().zip(GateWiring::from_rows(wiring));
                lanes.for_each(|(gate, wiring)| eval_gate(builder, gate, wiring));
            }
            TableKind::Pack => eval_pack_row(builder, row, PackWiring::from_row(wiring)),
            TableKind::Horner => eval_horner_row(
                builder,
                HornerColumns::from_row(row),
                HornerWiring::from_row(wiring),
            ),
        }
    }
}

fn eval_permutation_row<AB: TableBuilder>(
    builder: &mut AB,
    row: &PermutationColumns<AB::Var>,
    wiring: &PermutationWiring<AB::Var>,
) {
    let output = eval_permutation(builder, row.input.map(Into::into), &row.rounds);
    output.into_iter().zip(row.output).for_each(|(value, cell)| builder.assert_eq(value, cell));

    // A fractional swap would split the multiplicity of the node between two different values.
    builder.assert_bool(row.swap);
    let swapped = wiring.left.multiplicity * row.swap;
    let left: Block<AB::Expr> = array::from_fn(|index| row.input[index].into());
    let mut right: Block<AB::Expr> = array::from_fn(|index| row.input[RATE + index].into());
    right[0] -= wiring.length_tag.into();

    // Prevents an ordinary row from providing a value of its own for a wire that it should read.
    builder.when(AB::Expr::ONE - wiring.is_shared_node).assert_zeros(row.path_counts);
    let [left_paths, right_paths] = row.path_counts;
    let left_count = wiring.left.multiplicity - swapped.clone() + left_paths;
    let right_count = wiring.right.multiplicity + swapped + right_paths;
    let digest_count = wiring.digest.multiplicity - wiring.has_parent * (left_paths + right_paths);
    let (digest, capacity) = row.output.split_at(RATE);
    push_message(builder, wiring.left.address.into(), &left, left_count);
    push_message(builder, wiring.right.address.into(), &right, right_count);
    push_message(builder, wiring.digest.address + row.output_offset, digest, digest_count);
    push_port(builder, wiring.capacity, capacity);
    push_port(builder, wiring.swap, &[row.swap]);
    push_port(builder, wiring.output_offset, &[row.output_offset]);
}

/// Makes the address and the total multiplicity of every ordinary port independent of the witness,
/// so that the soundness of the bus does not rest on the bus.
fn eval_fixed_ports<AB: TableBuilder>(
    builder: &mut AB,
    row: &PermutationColumns<AB::Var>,
    wiring: &ConstrainedWiring<AB::Var>,
) {
    // Only a Merkle step has one address for both inputs and no multiplicity on the right.
    let PermutationWiring { left, right, .. } = wiring.ports;
    builder.when(left.address - right.address).assert_zero(row.swap);
    builder.when(right.multiplicity).assert_zero(row.swap);
    builder.when(AB::Expr::ONE - wiring.is_path_end).assert_zero(row.output_offset);
}

fn eval_gate<AB: TableBuilder>(
    builder: &mut AB,
    gate: &GateColumns<AB::Var>,
    wiring: &GateWiring<AB::Var>,
) {
    let [a, b, c, output] = gate.values;
    let weights = wiring.coefficients;
    let factor = array::from_fn(|index| b[index] * weights.ab + c[index] * weights.ac);
    let mut result = multiply(&a.map(Into::into), &factor);
    result[0] += weights.constant.into();
    for (index, product) in result.into_iter().enumerate() {
        let linear = a[index] * weights.a + b[index] * weights.b + c[index] * weights.c;
        builder.assert_eq(product + linear, output[index]);
    }
    for (port, value) in wiring.ports.into_iter().zip(&gate.values) {
        push_port(builder, port, value);
    }
}

fn eval_pack_row<AB: TableBuilder>(
    builder: &mut AB,
    block: &[AB::Var],
    wiring: &PackWiring<AB::Var>,
) {
    push_port(builder, wiring.block, block);
    for (index, &cell) in block.iter().enumerate() {
        push_port(builder, wiring.scalars[index], &[cell]);
        let public_value = builder.public_values()[index];
        builder.when_first_row().assert_eq(cell, public_value);
    }
}

fn eval_horner_row<AB: TableBuilder>(
    builder: &mut AB,
    row: &HornerColumns<AB::Var>,
    wiring: &HornerWiring<AB::Var>,
) {
    let [first, third, fourth, accumulator] =
        [row.point, row.third_power, row.fourth_power, row.accumulator]
            .map(|cells| cells.map(Into::<AB::Expr>::into));
    let block = row.block;
    // Returns `constant + weight·power`.
    let combine = |constant: AB::Var, weight: AB::Var, power: &Extension<AB::Expr>| {
        let mut result = power.clone().map(|limb| limb * weight);
        result[0] += constant.into();
        result
    };
    // Every power up to the eighth is a product of two columns, which keeps the degree at 3.
    let mut low = multiply(&first, &combine(block[1], block[2], &first));
    low[0] += block[0].into();
    let middle = multiply(&third, &combine(block[3], block[6], &third));
    let mut high_factor = combine(block[4], block[5], &first);
    for (index, carried) in multiply(&accumulator, &fourth).into_iter().enumerate() {
        high_factor[index] += carried + third[index].clone() * block[7];
    }
    let high = multiply(&fourth, &high_factor);
    let expected_third = multiply(&first, &multiply(&first, &first));
    let expected_fourth = multiply(&first, &third);
    for index in 0..EXTENSION_DEGREE {
        builder.assert_eq(expected_third[index].clone(), row.third_power[index]);
        builder.assert_eq(expected_fourth[index].clone(), row.fourth_power[index]);
        let sum = low[index].clone() + middle[index].clone() + high[index].clone();
        builder.assert_eq(sum, row.output[index]);
    }
    push_port(builder, wiring.block, &row.block);
    push_port(builder, wiring.point, &row.point);
    push_port(builder, wiring.accumulator, &row.accumulator);
    push_port(builder, wiring.output, &row.output);
}

/// Multiplies modulo `X^5 + X^2 - 1`.
#[inline]
fn multiply<T: PrimeCharacteristicRing>(left: &Extension<T>, right: &Extension<T>) -> Extension<T> {
    let mut product: [T; 2 * EXTENSION_DEGREE - 1] = array::from_fn(|degree| {
        let indices = degree.saturating_sub(EXTENSION_DEGREE - 1)..EXTENSION_DEGREE.min(degree + 1);
        indices.map(|index| left[index].clone() * right[degree - index].clone()).sum()
    });
    for degree in (EXTENSION_DEGREE..product.len()).rev() {
        let overflow = product[degree].clone();
        product[degree - 5] += overflow.clone();
        product[degree - 3] -= overflow;
    }
    array::from_fn(|degree| product[degree].clone())
}

fn push_port<AB: TableBuilder>(builder: &mut AB, port: Port<AB::Var>, value: &[AB::Var]) {
    push_message(builder, port.address.into(), value, port.multiplicity.into());
}

/// Pads `value` with zeros, so a port for a scalar or an extension element also checks the type.
fn push_message<AB: TableBuilder>(
    builder: &mut AB,
    address: AB::Expr,
    value: &[impl Into<AB::Expr> + Clone],
    multiplicity: AB::Expr,
) {
    // LogUp combines the fields by Horner's rule, in which leading zeros cost nothing.
    let get_field = |index| value.get(index).cloned().map_or(AB::Expr::ZERO, Into::into);
    let fields = (0..RATE).rev().map(get_field).chain([address]);
    builder.push_interaction(BUS, fields, Count::bounded(multiplicity, 1));
}
