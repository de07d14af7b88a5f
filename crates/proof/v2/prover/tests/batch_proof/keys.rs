//! The keys depend on floating-point query counts and on the library's symbolic expressions.

use silverbrook_circuit2::get_verifying_key;
use silverbrook_stark::hash::{encode_state_root, hash_values};
use silverbrook_tables::SizeClass;

#[test]
fn keys_have_the_recorded_digest() {
    let digests = SizeClass::ALL.map(|class| get_verifying_key(class).get_digest());
    let expected = "c26fdb43c150a74aaca8e02f8bf3ee6aace6e42c010eb5624752041605a6b24c";
    assert_eq!(encode_state_root(hash_values(digests.as_flattened())).to_string(), expected);
}

/// The figures come from a separate implementation of the bound.
#[test]
fn keys_have_the_recomputed_security_levels() {
    let expected = [101.00, 100.70, 100.70, 100.79, 100.56, 101.06, 100.70, 100.63];
    for (class, expected) in SizeClass::ALL.into_iter().zip(expected) {
        let bits = get_verifying_key(class).compute_security_bits();
        assert!((bits - expected).abs() < 0.01, "class {}: {bits}", class.index());
    }
}
