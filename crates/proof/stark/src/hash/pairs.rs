//! The opposite entries on the diagonal of Poseidon2's internal layer.

use p3_field::PrimeCharacteristicRing;

use crate::config::Val;

/// The elements whose entries are `d`, and those whose entries are `-d`. Elements 0, 1, 2 and 14 have
/// -2, 1, 2 and -1/16.
pub const PAIRS: [[usize; 6]; 2] = [[3, 4, 5, 9, 10, 11], [6, 7, 8, 12, 13, 15]];

/// Returns the `d` of each pair.
pub fn list_pair_factors() -> [Val; 6] {
    let invert = |exponent| Val::ONE.div_2exp_u64(exponent);
    [invert(1), Val::new(3), Val::new(4), invert(8), invert(3), invert(24)]
}
