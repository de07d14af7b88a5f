//! A standing order pays one payee one amount, under the references of a series.

use itertools::Itertools;

use crate::ledger::DAY;
use crate::resemblance::{RESEMBLES, create_transfer, expect_in_both_orders};
use crate::retries::Host;

/// Each reference is paid without a flag, and only once.
async fn pay_series(references: impl IntoIterator<Item = impl std::fmt::Display>) {
    let rows = references.into_iter().map(|reference| format!("0,3,5,{reference}")).collect_vec();
    let host = Host::new();
    for (index, row) in rows.iter().enumerate() {
        host.expect_rows(&format!("run-{index}"), row, Ok(1)).await;
    }
    for row in &rows {
        host.expect_rows("again", row, RESEMBLES).await;
    }
    host.expect_rows("again --skip-paid", &rows.join("\n"), Ok(0)).await;
}

#[tokio::test(start_paused = true)]
async fn each_period_of_one_notation_is_paid() {
    for pattern in [
        "%Y-%m",
        "%-m/%Y",
        "%m%Y",
        "%b-%y",
        "%B %Y",
        "%Y-%m-%d",
        "%d.%m.%Y",
        "%-m/%-d/%Y",
        "%-d %B %Y",
        "%y%m-001",
        "%d.%m.%Y - 28.%m.%Y",
    ] {
        let dates = (2027..=2028).cartesian_product(1..=12);
        pay_series(dates.map(|(year, month)| jiff::civil::date(year, month, 1).strftime(pattern)))
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_number_of_one_notation_is_paid() {
    for pattern in ["000N", "2027-0N", "N/2027", "#N", "+++090/9337/0N+++"] {
        pay_series((1..=15).map(|number| pattern.replace('N', &number.to_string()))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn references_with_a_separator_between_other_digits_are_paid() {
    pay_series(["R11-32-0", "R1-132-0", "R113-2-0"]).await;
    pay_series(["Fee 11.1.2027", "Fee 1.11.2027"]).await;
}

#[tokio::test(start_paused = true)]
async fn words_of_one_script_are_paid() {
    for words in ["Газ ГВС ХВС ТКО Свет Вода", "ΔΕΗ Φως ΦΠΑ", "जनवरी फ़रवरी मार्च अप्रैल जुलाई अगस्त"]
    {
        pay_series(words.split(' ').map(|word| format!("{word} 2027-01"))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn misreading_of_any_word_of_a_series_is_refused() {
    let host = Host::new();
    host.expect_rows("a", "0,3,5,Свет 17\n0,3,5,Вода 17\n0,3,5,Счет 17\n0,3,5,Лифт 17", Ok(4))
        .await;
    for reference in ["яБЕР 17", "бНДЮ 17", "яВЕР 17", "ЯВЕР 17", "кХТР 17"] {
        host.expect_rows("b", &format!("0,3,5,{reference}"), RESEMBLES).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rewriting_that_keeps_the_separators_is_refused() {
    for references in [
        ["2027-01-09", "01-09-2027"],
        ["27-01-09", "09-01-27"],
        ["27-01-09", "2027-01-09"],
        ["1-2-99", "01-02-1999"],
        ["1/27", "1/2027"],
        ["01.02.2027", "02.01.2027"],
        ["2027/01/09 15:30:45", "01/09/2027 15:30:00"],
        ["15:30:45", "15:30:00"],
        ["Mar-27", "Mrz-27"],
        ["OUT-17", "out-27"],
        ["1 Mar 2027 15:30", "1 Mrz 2027 15:30"],
        ["2027.125", "2027.13"],
        ["12.55%", "12.6%"],
        ["000123456789012", "123457000000"],
        ["1 234 567 890 123 456", "1 234 567 890 123 450"],
        ["+49-30-1234", "-1215"],
    ] {
        expect_in_both_orders(references, RESEMBLES).await;
    }
}

#[tokio::test(start_paused = true)]
async fn paid_id_is_refused_with_another_reference_of_its_notation() {
    expect_in_both_orders(["2027-01-09-001,fee-1", "2027-01-09-002,FEE-1"], RESEMBLES).await;
}

// A known failure: the ledger has only the digest of an id, and so not its notation.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "resemble earlier payments")]
async fn next_id_without_a_word_is_paid() {
    expect_in_both_orders([",2027-0001", ",2027-0002"], Ok(1)).await;
}

// A known failure: a spreadsheet may rewrite the first reference, and its form afterwards is unknown.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "resemble earlier payments")]
async fn reference_in_another_notation_is_paid() {
    expect_in_both_orders(["maj 2027", "czerwiec 2027"], Ok(1)).await;
}

// A known failure: a pruned link of the feed does not show who signed its transfers.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the validators pruned")]
async fn first_run_is_paid_after_only_received_transfers_were_pruned() {
    let host = Host::new();
    host.ledger.receive_transfer(create_transfer("INV-1"));
    tokio::time::sleep(2 * DAY).await;
    host.ledger.receive_transfer(create_transfer("INV-2"));
    host.ledger.prune_history(DAY);
    host.expect_rows("a", "0,4,1,Fee", Ok(1)).await;
}

/// A pairwise comparison of these rows takes several hundred times as long as the first run.
#[tokio::test(start_paused = true)]
async fn words_with_a_common_prefix_and_year_are_checked_in_linear_time() {
    let (host, mut durations) = (Host::new(), Vec::new());
    for (first_letter, year) in [('а', 2027), ('б', 2027), ('в', 27), ('г', 27), ('д', 2027)] {
        let mut rows = (('к'..='я').cartesian_product('к'..='я'))
            .map(|(second, third)| format!("0,3,5,Счет{first_letter}{second}{third} {year}"));
        let start = std::time::Instant::now();
        host.expect_rows(&format!("run-{}", durations.len()), &rows.join("\n"), Ok(22 * 22)).await;
        durations.push(start.elapsed());
        let limit = 30 * durations[0] + std::time::Duration::from_secs(5);
        assert!(start.elapsed() < limit, "{durations:?}");
    }
    for reference in ["Счетакл.27", "Счета.27", "Счетвклм.2027"] {
        host.expect_rows("again", &format!("0,3,5,{reference}"), RESEMBLES).await;
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known failure: timestamps with one minute, payee and amount are compared pairwise"]
async fn equal_amounts_of_one_minute_are_checked_in_linear_time() {
    let (host, mut durations) = (Host::new(), Vec::new());
    for second in [10, 20] {
        let mut rows = (0..500).map(|it| format!("0,3,5,2027-01-09 15:30:{second}.{it:03}7"));
        let start = std::time::Instant::now();
        host.expect_rows(&format!("run-{second}"), &rows.join("\n"), Ok(500)).await;
        durations.push(start.elapsed());
    }
    assert!(durations[1] < 5 * durations[0], "{durations:?}");
}
