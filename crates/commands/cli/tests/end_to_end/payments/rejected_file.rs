//! A file of rejected rows is read back with the values of the original rows.

use silverbrook_runs::{ControlTotals, PaymentFile};
use silverbrook_types::Outcome;

#[test]
fn rejected_row_keeps_a_reference_that_resembles_a_number() {
    let parse_file = |bytes: &[u8]| PaymentFile::parse(bytes, ControlTotals::default()).unwrap();
    for reference in ["4711.00", "2027.0", "1E+5"] {
        let text = format!("from,to,amount,reference\n0,1,5,=\"{reference}\"\n");
        let (file, mut rejected) = (parse_file(text.as_bytes()), Vec::new());
        assert_eq!(file.rows()[0].reference.to_string(), reference);
        file.write_rejected_outcomes(&[Outcome::InsufficientFunds], &mut rejected).unwrap();
        assert_eq!(parse_file(&rejected).rows()[0].reference.to_string(), reference);
    }
}
