//! The builder's operations against native ones, and forged traces against the four tables.

use std::array;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_stark::hash::{compress, hash_values};
use silverbrook_stark::poseidon2::trace_permutation;
use silverbrook_stark::testing::{TraceChecker, Violation, check_traces};
use silverbrook_stark::{Challenge, Trace, Val};

use crate::builder::{Builder, Circuit, Element, RightInput, Wire};
use crate::hashing::{Row, compute_root, hash_rows, hash_scalars};
use crate::tables::{PermutationColumns, TABLE_COUNT, TableKind, WireBus, distribute_public_block};

const LOG_HEIGHTS: [usize; TABLE_COUNT] = [6, 7, 6, 6];

pub fn create_values<const N: usize>(seed: u64) -> [Val; N] {
    array::from_fn(|index| Val::from_u64(seed + index as u64).exp_u64(77))
}

/// Uses every operation. Its first permutation is a Merkle step.
fn build_sample(seed: u64) -> Circuit {
    let mut builder = Builder::new();
    let leaf = builder.hint(&create_values::<8>(seed));
    let bits = builder.hint_bits(0b10, 2);
    let root = compute_root(&mut builder, leaf, &bits, &[create_values(20), create_values(30)]);
    let point = builder.hint(&create_values::<5>(seed + 40));
    let horner_point = builder.create_horner_point(point);
    let folded = builder.fold_block(point, leaf, &horner_point);
    let inverse = builder.invert_difference(folded.into(), point.into(), "inverse");
    let result = builder.mul_add(inverse + Val::TWO, point, folded);
    let result = builder.materialize(result);
    let scalars = [&builder.unpack_extension(result)[..], &builder.unpack(root)].concat();
    let digest = hash_scalars(&mut builder, &scalars);
    builder.finish(digest).pad(&LOG_HEIGHTS)
}

pub fn check_circuit(circuit: &Circuit, traces: &[Trace]) -> Result<(), Violation> {
    check_traces(&circuit.create_tables(WireBus::Constrained), traces, &circuit.get_public_values())
}

/// Returns the failed checks of `build`, after checking that the tables agree with the builder.
fn find_failed_checks(build: impl FnOnce(&mut Builder)) -> Vec<&'static str> {
    let mut builder = Builder::new();
    build(&mut builder);
    let circuit = builder.finish(Wire::ZERO).pad(&LOG_HEIGHTS);
    let is_satisfied = check_circuit(&circuit, &circuit.create_traces()).is_ok();
    assert_eq!(is_satisfied, circuit.get_failed_checks().is_empty());
    circuit.get_failed_checks()
}

#[test]
fn every_cell_is_constrained_including_padding() {
    let circuit = build_sample(1);
    let (tables, traces) = (circuit.create_tables(WireBus::Constrained), circuit.create_traces());
    let public_values = circuit.get_public_values();
    let checker = TraceChecker::new(&tables, &traces, &public_values);
    assert_eq!(checker.check_all(), Ok(()));
    for table in 0..TABLE_COUNT {
        for delta in [Val::ONE, Val::NEG_ONE] {
            assert_eq!(checker.find_unconstrained_cells(table, delta), [], "table {table}");
        }
    }
}

#[test]
fn valid_row_of_another_witness_unbalances_the_bus() {
    let circuit = build_sample(1);
    let other_traces = build_sample(2).create_traces();
    for (table, other) in other_traces.iter().enumerate() {
        let mut forgery_count = 0;
        for (index, other_row) in other.values.chunks(other.width).enumerate() {
            let mut traces = circuit.create_traces();
            let row = traces[table].row_mut(index);
            if row != other_row {
                row.copy_from_slice(other_row);
                assert!(check_circuit(&circuit, &traces).is_err(), "table {table}, row {index}");
                forgery_count += 1;
            }
        }
        assert!(forgery_count > 0, "the witnesses agree in table {table}");
    }
}

#[test]
fn merkle_step_on_the_wrong_side_is_refused() {
    // Nothing reads the output, so only the swap can be at fault.
    let mut builder = Builder::new();
    let leaf = builder.pack_constants(&create_values::<8>(1));
    compute_root(&mut builder, leaf, &[Wire::ZERO], &[create_values(20)]);
    let circuit = builder.finish(leaf).pad(&LOG_HEIGHTS);
    assert_eq!(check_circuit(&circuit, &circuit.create_traces()), Ok(()));
    for swap in [Val::ZERO, Val::ONE, Val::TWO] {
        let mut traces = circuit.create_traces();
        let row =
            PermutationColumns::from_row_mut(traces[TableKind::Permutation as usize].row_mut(0));
        row.input.rotate_left(8);
        row.swap = swap;
        (row.rounds, row.output) = trace_permutation(row.input);
        assert!(check_circuit(&circuit, &traces).is_err(), "swap {swap}");
    }
}

#[test]
fn public_block_is_bound() {
    let circuit = build_sample(1);
    for index in 0..8 {
        let mut block = circuit.get_public_block();
        block[index] += Val::ONE;
        let result = check_traces(
            &circuit.create_tables(WireBus::Constrained),
            &circuit.create_traces(),
            &distribute_public_block(block, TABLE_COUNT),
        );
        assert!(matches!(result, Err(Violation::Constraint { row: 0, .. })), "{result:?}");
    }
}

#[test]
fn only_the_canonical_bit_decomposition_is_accepted() {
    let decompose = |value: u32, claim: u32| {
        find_failed_checks(|builder| {
            let scalar = builder.materialize(Val::from_u32(value));
            builder.decompose_as(scalar, claim);
        })
    };
    let order = Val::ORDER_U32;
    for value in [0, 1, (1 << 24) - 2] {
        assert!(decompose(value, value).is_empty());
        assert_eq!(decompose(value, value + order), ["canonical bit decomposition"]);
        assert_eq!(decompose(value, value + 1), ["bit decomposition"]);
    }
    assert!(decompose(order - 1, order - 1).is_empty());
}

#[test]
fn range_check_refuses_the_limit_and_negative_values() {
    for (value, is_valid) in [(0, true), (1023, true), (1024, false), (-1, false)] {
        let checks = find_failed_checks(|builder| {
            let wire = builder.materialize(Val::from_i32(value));
            builder.assert_range(wire.into(), 10, "range");
        });
        assert_eq!(checks.is_empty(), is_valid, "{value}");
    }
}

#[test]
fn extension_element_cannot_be_packed_as_a_scalar() {
    let checks = find_failed_checks(|builder| {
        let extension = builder.hint(&create_values::<5>(1));
        builder.pack(&[extension]);
        builder.mul(extension, extension);
    });
    assert_eq!(checks, ["scalar type"]);
}

#[test]
fn bit_hint_is_checked_with_or_without_a_merkle_step() {
    for is_swap in [false, true] {
        let checks = find_failed_checks(|builder| {
            builder.mutated_hint = Some(0);
            let bit = builder.hint_bit(true);
            if is_swap {
                compute_root(builder, Wire::ZERO, &[bit], &[Default::default()]);
            }
        });
        assert_eq!(checks, ["bit"]);
    }
}

#[test]
fn zero_has_no_inverse() {
    let checks = find_failed_checks(|builder| {
        let value = builder.materialize(Val::TWO).into();
        builder.invert_difference(value, value, "inverse");
    });
    assert_eq!(checks, ["inverse"]);
}

#[test]
fn constant_factors_and_terms_are_folded_correctly() {
    let checks = find_failed_checks(|builder| {
        let [first, second] =
            [1, 9].map(|seed| Element::from(builder.hint(&create_values::<5>(seed))));
        let [scale, offset] = create_values(20);
        let operands =
            [Element::ZERO, offset.into(), first, first * scale + offset, -second + scale];
        for (a, b, c) in itertools::iproduct!(operands, operands, operands) {
            let [x, y, z] = [a, b, c].map(|operand| builder.get_value(operand));
            let (sum, selection) = (builder.mul_add(a, b, c), builder.select(a, b, c));
            assert_eq!(builder.get_value(sum), x * y + z);
            assert_eq!(builder.get_value(selection), x * (y - z) + z);
        }
    });
    assert!(checks.is_empty());
}

#[test]
fn hashing_and_column_folding_match_native_code() {
    let values = create_values::<25>(3);
    for length in 1..=values.len() {
        let mut builder = Builder::new();
        let rows = [Row::hint(&mut builder, &values[..length])];
        let digest = hash_rows(&mut builder, &rows)[0];
        let expected = hash_values(&values[..length]);
        assert_eq!(builder.get_block(digest), expected);
        let bit = builder.hint_bit(true);
        let root = compute_root(&mut builder, digest, &[bit], &[create_values(7)]);
        assert_eq!(builder.get_block(root), compress(create_values(7), expected));

        let wire = builder.hint(&create_values::<5>(9));
        let (point, horner_point) = (builder.get_value(wire), builder.create_horner_point(wire));
        for (start, end) in
            itertools::iproduct!(0..length, 1..=length).filter(|(start, end)| start < end)
        {
            let terms = (start..end)
                .map(|column| point.exp_u64((column - start / 8 * 8) as u64) * values[column]);
            let folded = rows[0].fold_columns(&mut builder, start..end, &horner_point);
            assert_eq!(builder.get_value(folded), terms.sum::<Challenge>());
        }
    }
}

/// Under [`WireBus::Implicit`] only the bus refuses these, which a redirected message might cancel.
#[test]
fn ordinary_row_that_redirects_a_message_violates_a_constraint() {
    let mut builder = Builder::new();
    let [first, second] = [1, 9].map(|seed| builder.hint(&create_values::<8>(seed)));
    // The right port of row 0 has multiplicity zero, and both inputs of row 1 have one address.
    builder.permute_all([second, first].map(|right| (first, RightInput::Wire(right))));
    let circuit = builder.finish(first).pad(&LOG_HEIGHTS[..3]);
    for (row_index, is_swap) in itertools::iproduct!([0, 1], [true, false]) {
        let mut traces = circuit.create_traces();
        let row = PermutationColumns::from_row_mut(traces[0].row_mut(row_index));
        *(if is_swap { &mut row.swap } else { &mut row.output_offset }) = Val::ONE;
        let check =
            |bus| check_traces(&circuit.create_tables(bus), &traces, &circuit.get_public_values());
        assert!(matches!(check(WireBus::Constrained), Err(Violation::Constraint { .. })));
        assert!(matches!(check(WireBus::Implicit), Err(Violation::Bus { .. })));
    }
}
