//! Every implementation of Poseidon2 agrees with the published test vector and with the library.

use std::array;

use crate::support::Circuit;
use p3_field::{PackedValue, PrimeCharacteristicRing, PrimeField32};
use p3_koala_bear::default_koalabear_poseidon2_16;
use p3_symmetric::{
    CryptographicHasher, PaddingFreeSponge, Permutation, PseudoCompressionFunction,
    TruncatedPermutation,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use silverbrook_stark::hash::{self, NonCanonicalLimb};
use silverbrook_stark::poseidon2::trace_permutation;
use silverbrook_stark::testing::{TraceChecker, Violation, check_traces};
use silverbrook_stark::{PackedVal, Val};
use silverbrook_types::GenesisRoot;

#[test]
fn permutation_matches_the_known_answer() {
    let input = Val::new_array([
        894848333, 1437655012, 1200606629, 1690012884, 71131202, 1749206695, 1717947831, 120589055,
        19776022, 42382981, 1831865506, 724844064, 171220207, 1299207443, 227047920, 1783754913,
    ]);
    let expected = Val::new_array([
        1934285469, 604889435, 133449501, 1026180808, 1830659359, 176667110, 1391183747, 351743874,
        1238264085, 1292768839, 2023573270, 1201586780, 1360691759, 1230682461, 748270449,
        651545025,
    ]);
    assert_eq!(hash::permute(input), expected);
    assert_eq!(trace_permutation(input).1, expected);
    assert_eq!(hash::permute_packed(input.map(PackedVal::from)), expected.map(PackedVal::from));
}

#[test]
fn every_permutation_path_matches_the_library() {
    let (library, mut random) = (default_koalabear_poseidon2_16(), SmallRng::seed_from_u64(1));
    // Elements whose Montgomery form is 0, 1 or the largest value exercise the reductions.
    let unit = Val::ONE.div_2exp_u64(32);
    let mut sample = |is_extreme: bool| match is_extreme {
        true => [Val::ZERO, unit, -unit][random.random_range(0..3)],
        false => random.random(),
    };
    for count in (0..70).chain([100_000]) {
        let mut states: Vec<[Val; 16]> =
            (0..count).map(|index| array::from_fn(|_| sample(index % 3 == 0))).collect();
        let expected: Vec<_> = states.iter().map(|&state| library.permute(state)).collect();
        assert!(states.iter().map(|&state| hash::permute(state)).eq(expected.iter().copied()));
        hash::permute_many(&mut states);
        assert!(states == expected, "count {count}");
    }
}

#[test]
fn sponge_and_compression_match_the_library() {
    let sponge = PaddingFreeSponge::<_, 16, 8, 8>::new(default_koalabear_poseidon2_16());
    let compression = TruncatedPermutation::<_, 2, 8, 16>::new(default_koalabear_poseidon2_16());
    let mut random = SmallRng::seed_from_u64(2);
    let get_last_lane = |vector: PackedVal| vector.as_slice()[PackedVal::WIDTH - 1];
    for length in 1..26 {
        let packed: Vec<PackedVal> = (0..length).map(|_| random.random()).collect();
        let values: Vec<_> = packed.iter().copied().map(get_last_lane).collect();
        let digest = hash::hash_values(&values);
        assert_eq!(digest, sponge.hash_slice(&values));
        let expected = compression.compress([digest, [values[0]; 8]]);
        assert_eq!(hash::compress(digest, [values[0]; 8]), expected);
        assert_eq!(
            hash::compress_packed(digest.map(PackedVal::from), [packed[0]; 8]).map(get_last_lane),
            expected
        );
    }
}

#[test]
fn state_root_round_trips_and_rejects_non_canonical_limbs() {
    let digest = array::from_fn(|index| -Val::from_usize(index));
    let mut root = hash::encode_state_root(digest);
    assert_eq!(root.0[4..8], (Val::ORDER_U32 - 1).to_le_bytes());
    assert_eq!(hash::decode_state_root(&root), Ok(digest));
    root.0[4] += 1;
    let expected = NonCanonicalLimb { index: 1, value: Val::ORDER_U32 };
    assert_eq!(hash::decode_state_root(&root), Err(expected));
}

#[test]
fn each_genesis_root_bit_sets_its_own_limb_bit() {
    for bit in 0..256 {
        let mut root = GenesisRoot::default();
        root.0[bit / 8] = 1 << (bit % 8);
        let mut expected = [Val::ZERO; hash::GENESIS_ROOT_LIMB_COUNT];
        expected[bit / 29] = Val::from_u32(1 << (bit % 29));
        assert_eq!(hash::split_genesis_root(&root), expected);
    }
}

#[test]
fn gadget_constrains_every_cell() {
    let circuit = Circuit::new(6, 6);
    let checker = TraceChecker::new(&circuit.tables, &circuit.traces, &circuit.public_values);
    checker.check_all().unwrap();
    assert_eq!(checker.find_unconstrained_cells(1, Val::ONE), []);
}

#[test]
fn checker_finds_exactly_the_unconstrained_cells() {
    let circuit = Circuit::new(6, 6);
    let checker = TraceChecker::new(&circuit.tables, &circuit.traces, &circuit.public_values);
    // Even rows do not range-check `limbs[1]`, which is column 3.
    let expected: Vec<_> = (0..64).step_by(2).map(|row| (row, 3)).collect();
    assert_eq!(checker.find_unconstrained_cells(0, Val::ONE), expected);
}

#[test]
fn checker_names_the_violated_constraint_or_bus() {
    let mut circuit = Circuit::new(6, 6);
    let check = |c: &Circuit| check_traces(&c.tables, &c.traces, &c.public_values).unwrap_err();
    circuit.traces[2].values[9] -= Val::ONE;
    let fields = vec![Val::from_u8(9)];
    assert_eq!(check(&circuit), Violation::Bus { bus: "range".into(), fields, count: Val::ONE });
    circuit.public_values[0][0] += Val::ONE;
    assert_eq!(check(&circuit), Violation::Constraint { table: 0, row: 63, constraint: 4 });
}
