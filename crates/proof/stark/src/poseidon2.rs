//! The Poseidon2 permutation as a gadget that a table embeds in one row.
//!
//! The gadget owns only the intermediate values. The table supplies the input as expressions and
//! constrains the output elements that it needs, so truncation costs no column.

use p3_air::AirBuilder;
use p3_field::{Algebra, PrimeCharacteristicRing};
use p3_koala_bear::{
    GenericPoseidon2LinearLayersKoalaBear as LinearLayers,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_FINAL as FINAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_INITIAL as INITIAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_INTERNAL as PARTIAL_CONSTANTS,
};
use p3_poseidon2::GenericPoseidon2LinearLayers;
use rayon::prelude::*;

use crate::config::{PackedVal, Val};
use crate::hash::WIDTH;
use crate::impl_columns;
use crate::lanes::{LANE_COUNT, pack_rows, unpack_rows};

const HALF_FULL_ROUND_COUNT: usize = INITIAL_CONSTANTS.len();
const PARTIAL_ROUND_COUNT: usize = PARTIAL_CONSTANTS.len();

/// The S-box outputs of every round but the last: 132 columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Poseidon2Columns<T> {
    pub initial_rounds: [[T; WIDTH]; HALF_FULL_ROUND_COUNT],
    pub partial_rounds: [T; PARTIAL_ROUND_COUNT],
    pub final_rounds: [[T; WIDTH]; HALF_FULL_ROUND_COUNT - 1],
}
impl_columns!(Poseidon2Columns);

/// Constrains `columns` to the permutation of `input` (degree 1) and returns the output (degree 3).
///
/// The constraints are unconditional, so padding rows must hold a valid permutation too.
#[inline]
pub fn eval_permutation<AB: AirBuilder<F = Val>>(
    builder: &mut AB,
    input: [AB::Expr; WIDTH],
    columns: &Poseidon2Columns<AB::Var>,
) -> [AB::Expr; WIDTH] {
    let cells = columns.as_cells();
    run_rounds(input, |index, sbox_output| {
        builder.assert_eq(sbox_output, cells[index]);
        cells[index].into()
    })
}

/// Returns the columns and the output for `input`, where `T` is [`Val`] or [`PackedVal`].
#[inline]
pub fn trace_permutation<T: Algebra<Val> + Copy>(
    input: [T; WIDTH],
) -> (Poseidon2Columns<T>, [T; WIDTH]) {
    let mut cells = [T::ZERO; Poseidon2Columns::WIDTH];
    let output = run_rounds(input, |index, sbox_output| {
        cells[index] = sbox_output;
        sbox_output
    });
    (*Poseidon2Columns::from_row(&cells), output)
}

/// Runs one permutation per element of `rows`, with SIMD, in parallel. `get_input` reads a row's
/// input and `store` receives the row, its columns and its output.
pub fn fill_permutations<Row: Send>(
    rows: &mut [Row],
    get_input: impl Fn(&Row) -> [Val; WIDTH] + Sync,
    store: impl Fn(&mut Row, &Poseidon2Columns<Val>, &[Val; WIDTH]) + Sync,
) {
    rows.par_chunks_mut(8 * LANE_COUNT).for_each(|rows| {
        let mut states = [[Val::ZERO; WIDTH]; LANE_COUNT];
        let mut cells = [[Val::ZERO; Poseidon2Columns::WIDTH]; LANE_COUNT];
        let mut input = [PackedVal::ZERO; WIDTH];
        for chunk in rows.chunks_mut(LANE_COUNT) {
            states.iter_mut().zip(&*chunk).for_each(|(state, row)| *state = get_input(row));
            pack_rows(states.as_flattened(), WIDTH, |index, vector| input[index] = vector);
            let (columns, output) = trace_permutation(input);
            unpack_rows(columns.as_cells(), cells.as_flattened_mut());
            unpack_rows(&output, states.as_flattened_mut());
            for ((row, cells), output) in chunk.iter_mut().zip(&cells).zip(&states) {
                store(row, Poseidon2Columns::from_row(cells), output);
            }
        }
    });
}

/// Applies the permutation. Every S-box output that has a column is passed to `commit` with the
/// column's index, and is replaced by the result.
#[inline(always)]
fn run_rounds<T: Algebra<Val>>(
    mut state: [T; WIDTH],
    mut commit: impl FnMut(usize, T) -> T,
) -> [T; WIDTH] {
    let mut column_index = 0;
    let mut apply_sbox = |element: &mut T, constant: Val| {
        let output = (element.clone() + constant).cube();
        let has_column = column_index < Poseidon2Columns::WIDTH;
        *element = if has_column { commit(column_index, output) } else { output };
        column_index += 1;
    };
    LinearLayers::external_linear_layer(&mut state);
    for constants in &INITIAL_CONSTANTS {
        state.iter_mut().zip(constants).for_each(|(element, &value)| apply_sbox(element, value));
        LinearLayers::external_linear_layer(&mut state);
    }
    for &constant in &PARTIAL_CONSTANTS {
        apply_sbox(&mut state[0], constant);
        LinearLayers::internal_linear_layer(&mut state);
    }
    for constants in &FINAL_CONSTANTS {
        state.iter_mut().zip(constants).for_each(|(element, &value)| apply_sbox(element, value));
        LinearLayers::external_linear_layer(&mut state);
    }
    state
}
