//! Payment files whose header has a line break.

use silverbrook_runs::{ControlTotals, PaymentFile};

#[test]
fn header_cell_with_a_line_break_is_one_column() {
    let parse_file = |text: &str| PaymentFile::parse(text.as_bytes(), ControlTotals::default());
    let file = parse_file("from,to,\"Payee\nname\",amount\r\n0,5,Nord AG,100\r\n").unwrap();
    assert_eq!(file.sum_amounts(), 100);
    let result = parse_file("id,\"Cost\ncentre\",from,to,amount\r\n17,4,0,5,\r\n");
    assert!(result.is_err(), "a row without an amount is accepted");
    for text in ["from,to,amount,\"note\n0,5,1,a\"\n0,6,2,b\n", "from,to,amount,\"note\n0,5,1,a\n"]
    {
        assert!(parse_file(text).err().unwrap().contains("contains rows"), "{text}");
    }
    let error = parse_file("from,to,\"Payee\nname\",amount\n0,5,Nord AG,x\n").err().unwrap();
    assert!(error.starts_with("line 3:"), "{error}");
}
