//! The digests that formats 2 to 4 stored on the ledger. If one changes, a paid row is paid again.

use itertools::Itertools;

use crate::guard::list_run_guards;
use crate::row_id::RowId;
use crate::{PaymentFile, RunName};

const EXPECTED: &str = include_str!("golden.txt");
const IDS: [&str; 12] = [
    "17",
    "0017",
    "fee-2027-02",
    "Rent_2027-02",
    "FCR+15",
    "--",
    "Müller-1",
    "M?ller-1",
    "MÃ¼ller-1",
    "наем-Б-2027",
    "Ώρα 7",
    "0194f0a2-7c1e-7b3a-9d55-3f2a1c0b9e77",
];
const NAMES: [&str; 4] =
    ["fees-2027-02", "run-00000000000000ff", "0194f0a2-7c1e-7b3a-9d55-3f2a1c0b9e77", "\"a b\""];
const ROWS: &str = "from,to,amount,reference,linked\n0,1,5,,\n0,1,5,0017,\n0,1,5,4711.00,\n\
                    0,2,7,Zähler 7,true\n3,1,9,INV-1,\n";

#[test]
fn digests_of_earlier_releases_are_unchanged() {
    let mut lines = vec![format!("guards {}", list_run_guards().iter().step_by(63).join(" "))];
    for text in IDS {
        let id = RowId::new(text);
        // Format 4 recorded a damaged id by its ASCII characters.
        let spellings = id.list_spellings(text);
        let spelling = if text.contains('Ã') { spellings[1] } else { spellings[0] };
        lines.push(format!("id {text} {} {}", id.key, spelling.0));
    }
    let file = PaymentFile::parse(ROWS.as_bytes(), Default::default()).unwrap();
    for text in NAMES {
        let name: RunName = text.parse().unwrap();
        lines.push(format!("run {text} {:?} {:?}", name.id, name.compute_second_id()));
        for payment in &file.payments {
            let rows = file.get_rows(payment);
            let keys = [0, 1].map(|occurrence| payment.compute_key(rows, &name, occurrence));
            lines.push(format!("row {} {}", payment.format_id(&rows[0], keys[0], false), keys[1]));
        }
    }
    assert_eq!(lines, EXPECTED.lines().collect_vec());
}
