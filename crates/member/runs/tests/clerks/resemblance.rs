//! Which earlier payments refuse a row, and which of them `--skip-paid` counts as that row.

use futures_util::FutureExt;
use itertools::Itertools;
use silverbrook_runs::*;
use silverbrook_types::Call;
use tokio::time::Instant;

use crate::job::Row;
use crate::ledger::DAY;
use crate::office::create_call;
use crate::retries::{Host, format_file};

pub const RESEMBLES: Result<usize, &str> = Err("resemble earlier payments");

/// Pays 5 to account 3.
pub fn create_transfer(reference: &str) -> Call {
    create_call(&Row { credit: (3, 5), reference: reference.to_owned(), ..Row::default() })
}

/// Each of `cells` is the reference and id of a row. Either is paid first, and the other then has `--skip-paid`.
pub async fn expect_in_both_orders(cells: [&str; 2], expected: Result<usize, &str>) {
    for [first, second] in [cells, [cells[1], cells[0]]] {
        let host = Host::new();
        host.expect_rows("a", &format!("0,3,5,{first}"), Ok(1)).await;
        host.expect_rows("b --skip-paid", &format!("0,3,5,{second}"), expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn references_that_share_a_part_of_their_value_are_not_skipped() {
    for (references, expected) in [
        (["2027-01-09-001", "2027-01-09-003"], Ok(1)),
        (["2027-01-09-9", "2027-01-10-10"], Ok(1)),
        (["2027-01-09T15:15Z", "2027-01-09T15:30Z"], Ok(1)),
        (["9 Jan 2027 15:15", "9 Jan 2027 15:30"], Ok(1)),
        (["1/13/27 15:15", "1/13/27 15:30"], Ok(1)),
        (["2027-01-09-001", "2027-01-09-1"], Ok(0)),
        (["2027-01-09", "09.01.2027 00:00"], Ok(0)),
        (["2027-01-09", "2027-01-09-2"], RESEMBLES),
        (["2027-01-09-E", "2027-01-09-T"], RESEMBLES),
        (["2027-01-09 15:30:45", "09.01.2027 15:30"], RESEMBLES),
        (["2027-01-09 15:30:45", "2027-01-09 15:30"], RESEMBLES),
        (["1/13/27 15:30", "13/1/27 15:30"], RESEMBLES),
        (["1/13/27 3:30 AM", "1/13/27 3:30 PM"], RESEMBLES),
        (["2027.1", "2027.10"], RESEMBLES),
        (["2027.002", "2027.020"], RESEMBLES),
        (["2027.002", "2027,020"], RESEMBLES),
        (["2027.01", "2027.1"], RESEMBLES),
    ] {
        expect_in_both_orders(references, expected).await;
    }
}

/// Each text, and what a wrong encoding makes of it.
fn list_misread_texts() -> [[String; 2]; 9] {
    use encoding_rs::*;
    [
        ("Счет 17", WINDOWS_1251, KOI8_R),
        ("аренда март", KOI8_R, WINDOWS_1251),
        ("Счет 17", ISO_8859_5, WINDOWS_1251),
        ("Оплата 17", IBM866, WINDOWS_1252),
        ("Služby 17", ISO_8859_2, WINDOWS_1250),
        ("Œuvre 17", ISO_8859_15, WINDOWS_1252),
        ("חשבון 17", WINDOWS_1255, WINDOWS_1251),
        ("房租 17", GBK, WINDOWS_1252),
        ("Аренда 17", WINDOWS_1251, GBK),
    ]
    .map(|(text, writer, reader)| [text.into(), reader.decode(&writer.encode(text).0).0.into()])
}

#[tokio::test(start_paused = true)]
async fn reference_that_was_read_in_a_rare_code_page_is_refused() {
    for [text, misread] in list_misread_texts() {
        expect_in_both_orders([&text, &misread], RESEMBLES).await;
    }
}

#[tokio::test(start_paused = true)]
async fn id_that_was_read_in_a_rare_code_page_is_refused() {
    for [text, misread] in list_misread_texts() {
        expect_in_both_orders([&format!("Rent,{text}"), &format!("Rent,{misread}")], RESEMBLES)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn references_with_other_letters_of_one_script_are_paid() {
    for references in [
        ["Б-17", "С-17"],
        ["Март 2027", "Июнь 2027"],
        ["Аренда июнь", "аренда июль"],
        ["Счет №17", "Счет №17Б"],
        ["Müller 7", "Möller 7"],
        ["Č-17", "Ž-17"],
        ["家賃 17", "ガス 17"],
    ] {
        expect_in_both_orders(references, Ok(1)).await;
    }
}

// A known failure: the misread text has the form of another word in capitals.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Ok(1)")]
async fn misread_reference_with_the_same_script_and_case_is_refused() {
    let bytes = encoding_rs::ISO_8859_5.encode("ТУР 17").0;
    expect_in_both_orders(["ТУР 17", &encoding_rs::WINDOWS_1251.decode(&bytes).0], RESEMBLES).await;
}

#[tokio::test(start_paused = true)]
async fn reference_that_was_rounded_by_exponent_notation_is_refused() {
    for (first, second, expected) in [
        ("123456789012", "123457000000", RESEMBLES),
        ("543058639932118923", "543059000000000000", RESEMBLES),
        ("202701000000", "202701000001", Ok(1)),
        ("202701000001", "202702000000", Ok(1)),
    ] {
        let host = Host::new();
        host.expect_rows("a", &format!("0,3,5,{first}"), Ok(1)).await;
        host.expect_rows("b --skip-paid", &format!("0,3,5,{second}"), expected).await;
    }
}

// A known failure: the original has the form of a later number of a series that starts at the rounded one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Ok(1)")]
async fn original_of_a_paid_rounded_reference_is_refused() {
    expect_in_both_orders(["123457000000", "123457000012"], RESEMBLES).await;
}

#[tokio::test(start_paused = true)]
async fn every_row_of_a_paid_linked_group_is_recognized() {
    for row_count in [5, 100] {
        let format_row = |number| format!("0,3,5,INV-{number},id-{number},{}", number < row_count);
        let (host, group) = (Host::new(), (1..=row_count).map(format_row).join("\n"));
        host.expect_rows("a", &group, Ok(row_count)).await;
        let rows = format!("{group}\n0,4,1,Fee");
        host.expect_rows("b", &rows, Err(&format!("{row_count} of {}", row_count + 1))).await;
        host.expect_rows("b --skip-paid", &rows, Ok(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn next_id_is_paid_after_a_row_of_a_gateway() {
    let (host, row) = (Host::new(), "0,3,5,Grid fee,fee-2027-01");
    let file = PaymentFile::parse(format_file(row).as_bytes(), None).unwrap();
    let guard = create_file_guard(&file, Some(Default::default()));
    host.ledger.execute_guarded_call(create_transfer("Grid fee"), &guard);
    host.expect_rows("a", row, RESEMBLES).await;
    host.expect_rows("a", "0,3,5,Grid fee,fee-2027-02", Ok(1)).await;
}

/// Whether `transfer --skip-paid` pays, or with `key` would pay.
pub async fn retry_transfer(Host { ledger, index }: &Host, call: &Call, key: Option<&str>) -> bool {
    let name = key.map(|key| key.parse().unwrap());
    let intent = Intent { name, skips_paid: true, ..Intent::default() };
    let end = if key.is_some() {
        let earlier = check_keyed_call(ledger, index, call, &intent).await.unwrap();
        let Some(earlier) = earlier else { return true };
        CallEnd::SavedEarlier(earlier)
    } else {
        ledger
            .run_beside(pay_call(ledger, index, call, create_options(intent), drop))
            .await
            .unwrap()
    };
    finish_call(index, call, &end).unwrap();
    matches!(end, CallEnd::Saved(_))
}

pub fn create_options(intent: Intent) -> CallOptions {
    let expiry = std::time::Duration::from_secs(45);
    CallOptions { intent, refuses_once: false, expiry, deadline: Instant::now() + DAY }
}

#[tokio::test(start_paused = true)]
async fn repeated_transfer_with_skip_paid_pays_once() {
    let (host, call) = (Host::new(), create_transfer(""));
    for expected in [true, false, false] {
        assert_eq!(retry_transfer(&host, &call, None).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn transfer_that_was_skipped_is_skipped_again() {
    for (reference, key) in ["", "INV-17"].into_iter().cartesian_product([None, Some("key")]) {
        let (host, call) = (Host::new(), create_transfer(reference));
        if reference.is_empty() {
            let options = create_options(Intent::default());
            let interrupted = pay_call(&host.ledger, &host.index, &call, options, drop);
            host.ledger.run_beside(interrupted).await.unwrap();
        } else {
            host.expect_rows("a", "0,3,5", Ok(1)).await;
        }
        for _ in 0..2 {
            assert!(!retry_transfer(&host, &call, key).await, "{reference:?} with {key:?}");
        }
        assert!(retry_transfer(&host, &call, Some("next")).await, "{reference:?} with {key:?}");
    }
}

async fn pay_and_lose_next_attempt(host: &Host, call: &Call) {
    assert!(retry_transfer(host, call, None).await);
    host.ledger.stall_ordering(DAY);
    let options = create_options(Intent::default());
    let attempt = pay_call(&host.ledger, &host.index, call, options, drop);
    tokio::time::timeout(std::time::Duration::from_secs(10), attempt).await.unwrap_err();
    tokio::time::sleep(2 * DAY).await;
    host.ledger.drain_mempool().await;
}

// A known failure: the ledger is the same as after a first payment whose result was lost.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the retry returned the older transfer")]
async fn retry_of_an_unpaid_transfer_on_another_host_pays() {
    let (host, call) = (Host::new(), create_transfer(""));
    pay_and_lose_next_attempt(&host, &call).await;
    let other_host = Host { ledger: host.ledger, ..Host::new() };
    assert!(
        retry_transfer(&other_host, &call, None).await,
        "the retry returned the older transfer"
    );
}

#[tokio::test(start_paused = true)]
async fn retry_of_an_unpaid_transfer_does_not_return_an_older_one() {
    for is_expiry_reported in [false, true] {
        let (host, call) = (Host::new(), create_transfer(""));
        pay_and_lose_next_attempt(&host, &call).await;
        if is_expiry_reported {
            finish_call(&host.index, &call, &CallEnd::Expired).unwrap();
        }
        for expected in [true, false] {
            assert_eq!(retry_transfer(&host, &call, None).await, expected);
        }
        assert_eq!(host.ledger.get_balance(3), 10);
    }
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_transfer_that_could_not_read_the_ledger_pays() {
    for (reference, expected) in [("", true), ("INV-1", false)] {
        let (host, call) = (Host::new(), create_transfer(reference));
        // The index lacks this payment, as it does if an outage follows the result.
        assert!(retry_transfer(&host, &call, None).await);
        let options = create_options(Intent::default());
        let attempt = pay_call(&host.ledger, &host.index, &call, options, drop);
        assert!(attempt.now_or_never().is_none());
        assert_eq!(retry_transfer(&host, &call, None).await, expected, "{reference:?}");
        assert!(!retry_transfer(&host, &call, None).await, "{reference:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn month_that_was_abbreviated_in_any_language_is_refused() {
    for (references, expected) in [
        (["luty 2027", "lut.27"], RESEMBLES),
        (["Февраль 2027", "фев.27"], RESEMBLES),
        (["Май 2027", "май.27"], RESEMBLES),
        (["Şubat 2027", "Şub.27"], RESEMBLES),
        (["helmikuu 2027", "helmi.27"], RESEMBLES),
        (["2027. február", "27.febr"], RESEMBLES),
        (["luty 2028", "lut.27"], Ok(1)),
        (["červen 2027", "červenec 2027"], Ok(1)),
        (["INV-2027", "INV-27"], Ok(1)),
        (["Gas 27", "Gasse 27"], Ok(1)),
    ] {
        expect_in_both_orders(references, expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_row_of_a_request_is_skipped_by_one_transfer() {
    let host = Host::new();
    host.expect_rows("a", "0,3,5\n0,3,5", Ok(2)).await;
    for (reference, expected) in
        [("INV-1", false), ("INV-1", false), ("INV-2", false), ("INV-3", true)]
    {
        let actual = retry_transfer(&host, &create_transfer(reference), None).await;
        assert_eq!(actual, expected, "{reference}");
    }
}

#[tokio::test(start_paused = true)]
async fn timestamp_with_rewritten_seconds_is_refused() {
    for (times, expected) in [
        (["15:30:45.5", "15:30:45.500"], RESEMBLES),
        (["15:30:45.123456", "15:30:45.123"], RESEMBLES),
        (["15:30:45.1237Z", "15:30:45.1240Z"], RESEMBLES),
        (["15:30:45", "15:30:00"], RESEMBLES),
        (["1-12", "11-2"], RESEMBLES),
        (["15:30:45-001", "15:30:45-002"], Ok(1)),
        (["15:30:45", "15:30:46"], Ok(1)),
        (["15:30:45.123", "15:30:45.124"], Ok(1)),
        (["15:30:45", "15:45:00"], Ok(1)),
    ] {
        let [left, right] = times.map(|time| format!("2027-01-09 {time}"));
        expect_in_both_orders([&left, &right], expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reference_with_other_words_or_digits_is_not_skipped() {
    for references in [
        ["GEN-17", "ENE-17"],
        ["Jan 2027", "Jan-Mar 2027"],
        ["SET-JAN-27", "SET-FEB-27"],
        ["OUT-17", "OUT-1-17"],
        ["2027-01", "2027-01-01"],
        ["2027-01-09", "2027-01-09-0"],
        ["2027-01-02", "2/1/2027"],
        ["2027-02-01", "46419"],
        ["12E3", "12000"],
    ] {
        expect_in_both_orders(references, RESEMBLES).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rounded_reference_is_refused_after_a_keyed_payment() {
    let host = Host::new();
    host.ledger.execute_call(create_transfer("123456789012"));
    host.expect_rows("a", "0,3,5,123457000000", RESEMBLES).await;
    host.expect_rows("a", "0,3,5\n0,3,5,123458000000", Ok(2)).await;
}

// A known failure: the ledger has no checksum of the id's text for a later row of a group.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Ok(1)")]
async fn misread_id_of_a_later_linked_row_is_refused() {
    let host = Host::new();
    host.expect_rows("a", "0,4,1,Fee,fee-1,true\n0,3,5,Rent,Счет 17", Ok(2)).await;
    host.expect_rows("b", "0,3,5,Rent,яВЕР 17", RESEMBLES).await;
}

// A known failure: the search in rare code pages compares exact texts.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Ok(1)")]
async fn misread_id_in_another_case_is_refused() {
    expect_in_both_orders(["Rent,Счет 17", "Rent,ЯВЕР 17"], RESEMBLES).await;
}

// A known failure: only timestamps of one minute are compared.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Ok(1)")]
async fn timestamp_that_was_rounded_to_the_next_minute_is_refused() {
    expect_in_both_orders(["2027-01-09 15:30:59.9996", "2027-01-09 15:31:00.000"], RESEMBLES).await;
}

#[tokio::test(start_paused = true)]
async fn abbreviation_is_paid_after_a_word_of_its_length() {
    expect_in_both_orders(["Газ 2027-01", "ГВС 2027-01"], Ok(1)).await;
}
