//! A bit hint is checked by a gate or by the permutation table, depending on its use.

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::Val;

use super::tables::{check_circuit, create_values};
use crate::builder::{Builder, Wire};
use crate::hashing::compute_root;

/// The builder reports such a hint without consulting the tables, so this checks the tables.
#[test]
fn tables_refuse_a_bit_hint_of_two_in_either_use() {
    for (is_swap, is_forged) in itertools::iproduct!([false, true], [false, true]) {
        let mut builder = Builder::new();
        builder.mutated_hint = is_forged.then_some(0);
        let bit = builder.hint_bit(true);
        assert_eq!(builder.get_block(bit)[0], Val::ONE + Val::from_bool(is_forged));
        if is_swap {
            compute_root(&mut builder, Wire::ZERO, &[bit], &[create_values(1)]);
        }
        let circuit = builder.finish(Wire::ZERO).pad(&[6; 4]);
        let result = check_circuit(&circuit, &circuit.create_traces());
        assert_eq!(result.is_err(), is_forged, "is_swap {is_swap}: {result:?}");
    }
}
