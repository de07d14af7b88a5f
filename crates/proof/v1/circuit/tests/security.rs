//! The computed security level of the real tables. `--nocapture` prints it.

use silverbrook_circuit::SizeClass;

#[test]
fn every_size_class_has_100_proven_bits() {
    for class in SizeClass::ALL {
        let key = silverbrook_circuit::get_verifying_key(class);
        let (bits, max_size) = (key.compute_security_bits(), key.max_proof_size());
        println!("log heights {:?}: {bits:.2} bits, at most {max_size} bytes", class.log_heights());
        assert!(bits >= 100.0, "{class:?} has {bits} bits");
    }
}
