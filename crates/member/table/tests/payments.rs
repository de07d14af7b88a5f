//! A payments file is read exactly, or refused whole.

use proptest::prelude::*;
use silverbrook_table::{Schema, parse_table, parse_table_with_titles};

const SCHEMA: Schema = Schema {
    required: &["from", "to", "amount"],
    optional: &["reference", "linked"],
    generated: &["source_line", "reason"],
};
const HEADER: &str = "from,to,amount,reference,linked\n";

type Payment = (u32, u32, u64, String, bool);

fn parse_payments(bytes: impl AsRef<[u8]>) -> Result<Vec<Payment>, String> {
    let payments = parse_table(bytes.as_ref(), SCHEMA, |row| {
        let (from, to) = (row.parse_number("from")?, row.parse_number("to")?);
        let reference = row.get_text("reference").to_owned();
        Ok((from, to, row.parse_number("amount")?, reference, row.parse_flag("linked")?))
    });
    payments.map_err(|error| error.to_string())
}

fn parse_amounts(amounts: &[&str]) -> Result<Vec<u64>, String> {
    let rows: Vec<_> = amounts.iter().map(|amount| format!("0;1;{amount}\n")).collect();
    let payments = parse_payments(format!("from;to;amount\n{}", rows.concat()))?;
    Ok(payments.into_iter().map(|(_, _, amount, _, _)| amount).collect())
}

#[track_caller]
fn assert_refused(bytes: impl AsRef<[u8]>, expected: &str) {
    let result = parse_payments(&bytes);
    let text = String::from_utf8_lossy(bytes.as_ref());
    assert!(result.as_ref().is_err_and(|error| error.contains(expected)), "{text:?}: {result:?}");
}

#[test]
fn spreadsheet_forms_give_the_same_rows() {
    let expected = Ok(vec![(0, 1, 1500, String::new(), false), (2, 3, 7, String::new(), false)]);
    for text in [
        "from,to,amount\n0,1,1500\n2,3,7",
        "\u{feff}from,to,amount\r\n0,1,1500\r\n2,3,7\r\n",
        "from,to,amount\r0,1,1500\r2,3,7\r",
        "sep=;\nFrom;TO;Amount \n0;1;1.500,00\n2;3;7,0\n",
        "Payments, 2027\n\nfrom\tto\tamount\n\n0\t1\t1500\n\t\n2\t3\t7\n",
        "\"amount\", \"note\", \"from\",to,,\n\"1500\" ,\"a,\n\"\"b\", \"0\",1,,\n 7 ,5\" pipe, 2,3,,\n",
        ",from,to,amount\n0,0,1,1500.0\n1,2,3,7.0\n",
        "from,to,amount\n0,1,1500,\n2,3,7\n,,\n\"\",\"\"\n",
        "from,to,amount,linked,\n0,1,1500,0,\n2,3,7,0,\n",
        "from,to,amount,linked\n0,1,1500,0,\n2,3,7,,\n",
    ] {
        assert_eq!(parse_payments(text), expected, "{text:?}");
    }
    let utf16 = "\u{feff}from\tto\tamount\r\n0\t1\t1500\r\n2\t3\t7".encode_utf16();
    assert_eq!(parse_payments(utf16.flat_map(u16::to_le_bytes).collect::<Vec<_>>()), expected);
    assert_eq!(parse_payments(b"from,to,amount,payee\n0,1,1500,M\xfcller\n2,3,7,\n"), expected);
}

#[test]
fn row_in_any_notation_is_taken_for_neither_a_title_nor_a_note() {
    for amount in ["+500", "-500", "5E0", "500 EUR", "5OO"] {
        assert_refused(
            format!("0,1,{amount}\nfrom,to,amount\n0,1,7\n"),
            "no header above the data",
        );
        let text = format!("from,to,amount,note\n0,1,+7,\"a\n0,1,{amount},b\"\n");
        assert_refused(text, "a quoted value contains the rows");
    }
}

#[test]
fn row_with_a_mistyped_account_is_not_taken_for_a_title() {
    for accounts in ["0,1O", "0,A12", "#0,12"] {
        let text = format!("{accounts},500,Fee\nfrom,to,amount,reference\n0,1,7,Rent\n");
        assert_refused(text, "line 1: no header above the data");
    }
}

#[test]
fn quoted_or_repeatedly_mistyped_row_is_not_taken_for_a_title() {
    for row in [
        r#""0","1O","500","Fee""#,
        r#"0,"1O",500,"Fee""#,
        r#""0,1O,500,Fee"#,
        "0,1OO,500,Fee",
        "0,1O,5OO,Fee",
        "O,1,500,Fee",
        "0,,500,Fee",
        "0,Acme,500,Fee",
        "0,1,,Fee",
        "0,1O,500",
    ] {
        let text = format!("{row}\nfrom,to,amount,reference\n0,1,7,Rent\n");
        assert_refused(text, "line 1: no header above the data");
    }
    let text = "\"Fee, grid\",0,1,500\nreference,from,to,amount\nRent,0,1,7\n";
    assert_refused(text, "line 1: no header above the data");
}

#[test]
fn row_with_a_date_as_its_first_account_is_not_taken_for_a_title() {
    assert_refused("1900-01-04,1,500\nfrom,to,amount\n0,1,7\n", "no header above the data");
}

#[test]
fn row_with_two_errors_is_not_taken_for_a_title() {
    for row in ["Main,Acme,500,Fee", "0,Acme,five,Fee", "O,l,500,", "O,1,500", "#0,12,500"] {
        let text = format!("{row}\nfrom,to,amount,reference\n0,1,7,Rent\n");
        assert_refused(text, "line 1: no header above the data");
    }
}

#[test]
fn title_with_three_filled_cells_needs_a_control_total() {
    for title in ["Period;2027-01;2027-03;", "Run;12;Total;1700", "Run 12;09.01.2027;1700", "a|b|c"]
    {
        let text = format!("{title}\nfrom;to;amount;reference\n0;1;7;Rent\n");
        assert_refused(&text, "--expect-rows");
        assert_eq!(
            parse_table_with_titles(text.as_bytes(), SCHEMA, true, |_| Ok(())),
            Ok(vec![()])
        );
    }
}

#[test]
fn padded_title_is_skipped() {
    for title in ["Payments;January 2027;;", "2027;;;", "Total;;1.700,00", "Fees;2027;"] {
        let text = format!("{title}\nfrom;to;amount;reference\n0;1;7;Rent\n");
        assert_eq!(parse_payments(text).map(|rows| rows.len()), Ok(1), "{title}");
    }
}

#[test]
fn amount_with_one_reading_is_read() {
    for text in [
        "1.000,00",
        "1,000.00",
        "1 000",
        "1\u{a0}000,0",
        "1\u{202f}000",
        "1'000",
        "1’000.00",
        "+1000",
        "01000",
        "1000.000",
        "1000,0000",
        "1.000000000000000000e+03",
    ] {
        assert_eq!(parse_amounts(&[text]), Ok(vec![1000]), "{text}");
    }
    assert_eq!(parse_amounts(&["1.000.000", "0.000"]), Ok(vec![1_000_000, 0]));
    assert_eq!(parse_amounts(&["18,446,744,073,709,551,615"]), Ok(vec![u64::MAX]));
}

#[test]
fn amount_that_is_not_a_whole_number_is_refused() {
    for text in [
        "1,5",
        "1.000,50",
        "0.500",
        "1500.250",
        "1 00",
        "10 00",
        "1.00.0",
        "1.000.00",
        "1 000'000",
        "1.",
        ".0",
        "-1",
        "++1",
        "(5)",
        "1.55E+01",
        "1E-03",
        "5 EUR",
        "#REF!",
        "18446744073709551616",
    ] {
        assert_refused(format!("from;to;amount\n0;1;{text}"), "expected a whole number");
    }
    for text in ["1.5E+15", "1e5", "9.007199254740992000e+15"] {
        assert_refused(format!("from;to;amount\n0;1;{text}"), "may have been rounded");
    }
    assert_refused("from,to,amount\n4294967296,1,1", "from 0 to 4294967295");
}

#[test]
fn single_separator_is_ambiguous_unless_its_column_shows_its_meaning() {
    assert_eq!(parse_amounts(&["1,500", "1,234,567", "7"]), Ok(vec![1500, 1_234_567, 7]));
    assert_eq!(parse_amounts(&["1.000", "2.000.000"]), Ok(vec![1000, 2_000_000]));
    for amounts in [
        &["1.000"][..],
        &["1,500", "2,500"],
        &["1.000", "1,234,567"],
        &["1.000", "2.000.000", "7.00"],
        &["1.000", "2.000.000", "3,000,000"],
    ] {
        let message = parse_amounts(amounts).unwrap_err();
        assert!(message.contains("line 2") && message.contains("ambiguous"), "{message}");
    }
    assert_refused("from;to;amount;reference\n0;1;1.000;1.234.567\n", "ambiguous");
}

#[test]
fn flag_is_read_in_the_language_of_the_spreadsheet() {
    for (words, expected) in [
        ("TRUE WAHR VRAI VERDADERO DOĞRU Yes 1 1.0", true),
        ("FALSCH FAUX YANLIŞ ЛОЖЬ no 0", false),
    ] {
        for word in words.split(' ') {
            assert_eq!(parse_payments(format!("{HEADER}0,1,5,,{word}")).unwrap()[0].4, expected);
        }
    }
    assert_refused(format!("{HEADER}0,1,5,,2"), "line 2: `linked` is \"2\"");
}

#[test]
fn damaged_row_is_refused_naming_its_line() {
    for (rows, expected) in [
        ("30,31,1,500,,\n", "line 2: the row has 6 fields, expected 5"),
        ("30,31,1,500,,\n30,31,2,500,,\n0,1,5,,\n", "line 3: the row has 6 fields"),
        ("30,31,1,500,,\n0,1,5,,,\n0,1,5,,\n", "line 2: the row has 6 fields"),
        ("0,1,5,,\n\n\n30,31,15", "line 5: the row has 3 of the header's 5 fields"),
        ("30,31,1,500\n0,1,5,,\n", "line 2: the row has 4 of"),
        ("0,1,5,\"rent\n0,2,6,,\n0,3,7,,\n", "line 2: the quote before \"rent\" is not closed"),
        ("0,1,5,\"rent,\n0,2,6,\"gas\",\n", "line 2: the quote before"),
        (
            "0,1,5,\"rent,\n0,2,6,gas\",\n",
            "line 2: a quoted value contains the rows through line 3",
        ),
        ("0,1,\"1\"500,,\n", "line 2: the quote before"),
        ("0,1,5,,\n\"", "line 3: the quote before"),
        ("0,1,5,\"a\nb\",\n", "line 2: `reference` is \"a\\nb\""),
        ("0,1,5,a\0\0\0b,\n", "line 2: the row contains zero bytes"),
        ("0,1,5,,0,2,6,,\n", "line 2: the value \"2\" is beyond"),
    ] {
        assert_refused(format!("{HEADER}{rows}"), expected);
    }
    for (text, expected) in [
        ("from,to,amount,\n0,1,1,000", "line 2: the value \"000\" is beyond"),
        ("from,to,amount,\n0,1,1500,\n0,1,15", "line 3: the row has 3 of the header's 4"),
        ("from,to,amount,note\n0,1,1,500,\n", "line 2: the row has 5 fields"),
        ("from,to,amount,note,\n0,1,5,\n0,1,1,500,\n", "line 3: the row has 5 fields"),
        ("from,to,amount,note\n0,1,5,\"rent\n0,2,6\n0,3,7\n", "line 2: the quote before"),
        ("note,from,to,amount\n\"a,0,1,5\nb\",0,2,6\n", "line 2: a quoted value contains"),
    ] {
        assert_refused(text, expected);
    }
    assert_refused(
        b"from,to,amount,reference\n0,1,5,M\xfcller\n",
        "save the file as \"CSV UTF-8\"",
    );
}

#[test]
fn column_that_resembles_a_generated_one_is_ignored() {
    let rows = parse_table(b"from,to,amount,Source,Reason Code\n0,1,5,a,b\n", SCHEMA, |_| Ok(()));
    assert_eq!(rows.unwrap().len(), 1);
}

#[test]
fn time_does_not_grow_with_the_product_of_columns_and_lines() {
    let text = format!("{}from,to,amount\n\"{}x\"\n", ",".repeat(500_000), "\n".repeat(500_000));
    let start = std::time::Instant::now();
    assert!(parse_table(text.as_bytes(), SCHEMA, |_| Ok(())).is_err());
    assert!(start.elapsed().as_secs() < 60, "{:?}", start.elapsed());
}

#[test]
fn unusable_header_is_refused() {
    for (text, expected) in [
        ("from,to,sum\n0,1,5", "line 1: the header has no column `amount`"),
        ("from,to,amount,Amount\n0,1,2,3", "two columns named `amount`"),
        ("from,to,amount,link\n0,1,2,1", "resembles `linked`"),
        ("0;1;5,00\nfrom;to;amount\n1;2;3", "no header above the data"),
        ("", "no header"),
    ] {
        assert_refused(text, expected);
    }
}

#[test]
fn every_invalid_line_is_named_up_to_a_limit() {
    let message = parse_payments(format!("{HEADER}0,1,x,,\n0,1,5,,\n0,1\n,1,5,,\n")).unwrap_err();
    let prefixes: Vec<_> = message.lines().filter_map(|line| line.split(':').next()).collect();
    assert_eq!(prefixes, ["3 lines are invalid", "  line 2", "  line 4", "  line 5"]);

    let message = parse_amounts(&["x"; 1000]).unwrap_err();
    assert_eq!(message.lines().count(), 52);
    assert!(message.ends_with("and 950 more"), "{message}");
}

#[test]
fn inserted_or_deleted_syntax_character_never_changes_a_payment() {
    let rows = "10,11,1500,,\n12,13,25,\"a, b\",true\n14,15,1234567,7003,false\n16,17,80,,\n";
    let parse_transfers = |rows: &str| {
        let payments = parse_payments(format!("{HEADER}{rows}")).ok()?.into_iter();
        Some(Vec::from_iter(
            payments.map(|(from, to, amount, _, linked)| (from, to, amount, linked)),
        ))
    };
    let expected = parse_transfers(rows).unwrap();
    for (start, end) in (0..=rows.len()).map(|offset| rows.split_at(offset)) {
        for character in [',', '"', '\n'] {
            let shortened = format!("{start}{}", end.strip_prefix(character).unwrap_or(end));
            for damaged in [format!("{start}{character}{end}"), shortened] {
                let actual = parse_transfers(&damaged);
                assert!(actual.is_none_or(|actual| actual == expected), "{damaged:?}");
            }
        }
    }
}

proptest! {
    #[test]
    fn arbitrary_rows_are_read_or_refused_with_a_line(rows in "[01,,,\"\n\r .é\u{feff}]{0,40}") {
        match parse_payments(format!("{HEADER}{rows}")) {
            Ok(payments) => prop_assert!(payments.len() * 4 <= rows.matches(',').count()),
            Err(message) => prop_assert!(message.contains("line "), "{}", message),
        }
    }
}

#[test]
fn short_row_that_starts_with_a_word_is_not_taken_for_a_title() {
    for header in ["from;to;amount", "from;to;amount;reference", "from;to;amount;reference;linked"]
    {
        for row in ["Main;1;500", "Main;Acme;500", "Main;Acme;500;", "0;Acme;five", "Q1;2027;5,00"]
        {
            assert_refused(format!("Fees\n{row}\n{header}\n"), "line 2: no header above the data");
        }
    }
}

#[test]
fn row_without_any_plain_number_is_not_taken_for_a_title() {
    let result = parse_payments("Main;Acme;500 EUR\nfrom;to;amount\n0;1;7\n");
    assert!(result.is_err(), "the line was skipped");
}

#[test]
fn title_with_the_form_of_a_row_is_refused_with_its_line_number() {
    for title in ["Payments;January;2027;Acme", "Payments;January;2027;", "2027-01-09;1;1700"] {
        let text = format!("{title}\nfrom;to;amount;reference\n0;1;7;Rent\n");
        assert_refused(&text, "line 1: no header above the data");
        assert_refused(&text, "delete this line if it is a title");
    }
}

#[test]
fn title_in_one_or_two_cells_is_skipped() {
    for title in [
        "\"Payments, January, 2027\"",
        "\"Payments, January, 2027\",,,",
        "\"Run 12, 3 payments, 1700 EUR\"",
        "Q1,2027",
        "Total,1700,,",
    ] {
        let text = format!("{title}\nfrom,to,amount,reference\n0,1,7,Rent\n");
        assert_eq!(parse_payments(text).map(|rows| rows.len()), Ok(1), "{title}");
    }
}
