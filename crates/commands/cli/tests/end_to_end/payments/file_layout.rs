//! Payment files whose header has a line break, or whose last row is truncated.

use silverbrook_runs::{ControlTotals, PaymentFile};

#[test]
#[ignore = "known failure: the header is searched line by line, so a quoted line break splits it"]
fn header_cell_with_a_line_break_is_one_column() {
    let parse_file = |text: &str| PaymentFile::parse(text.as_bytes(), ControlTotals::default());
    let file = parse_file("from,to,\"Payee\nname\",amount\r\n0,5,Nord AG,100\r\n").unwrap();
    assert_eq!(file.sum_amounts(), 100);
    let result = parse_file("id,\"Cost\ncentre\",from,to,amount\r\n17,4,0,5,\r\n");
    assert!(result.is_err(), "a row without an amount is accepted");
}

#[test]
#[ignore = "known failure: a truncated id is accepted, so the complete row is another payment"]
fn file_that_ends_inside_an_id_is_refused_despite_its_control_totals() {
    let complete = "from,to,amount,id\n0,5,700,rent_4710\n0,6,900,rent_4711\n";
    let totals = ControlTotals { amount: Some(1600), row_count: Some(2) };
    assert!(PaymentFile::parse(complete.as_bytes(), totals).is_ok());
    let truncated = complete.strip_suffix("11\n").unwrap();
    assert!(PaymentFile::parse(truncated.as_bytes(), totals).is_err(), "rent_47 is accepted");
}
