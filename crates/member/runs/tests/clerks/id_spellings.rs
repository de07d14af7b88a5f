//! Whether two similar ids with one payee and amount are one payment.

use crate::retries::Host;

/// `first` and `second` are the reference and id of a row, each in a run of its own.
async fn expect_second_row(first: &str, second: &str, expected: Result<usize, &str>) {
    let host = Host::new();
    host.expect_rows("a", &format!("0,3,5,{first}"), Ok(1)).await;
    host.expect_rows("b", &format!("0,3,5,{second}"), expected).await;
}

#[tokio::test(start_paused = true)]
async fn id_with_an_underscore_for_a_letter_is_refused_with_another_reference() {
    expect_second_row("INV-1,Zähler-7", "Meter fee,Z_hler-7", Err("resemble")).await;
    expect_second_row("Аренда май,rent-Б-14", "______ ___,rent-_-14", Err("resemble")).await;
}

#[tokio::test(start_paused = true)]
async fn id_of_words_in_another_case_is_refused_with_another_reference() {
    expect_second_row("INV-1,RentMar27", "Rent,RentMAR27", Err("resemble")).await;
}

#[tokio::test(start_paused = true)]
async fn accented_id_is_paid_after_an_unaccented_one_in_another_case() {
    expect_second_row("Rent,a-19", "Other,Å-19", Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn id_with_a_hyphen_for_a_letter_is_refused_with_another_reference() {
    expect_second_row("INV-1,Zähler-7", "Meter fee,Z-hler-7", Err("resemble")).await;
}

#[tokio::test(start_paused = true)]
async fn id_of_a_number_and_words_in_another_case_is_refused_with_another_reference() {
    expect_second_row("INV-1,2027RentMar", "Rent,2027RentMAR", Err("resemble")).await;
}

#[tokio::test(start_paused = true)]
async fn next_id_with_the_prefix_of_a_month_is_paid() {
    expect_second_row(",OUT-17", ",OUT-18", Ok(1)).await;
    expect_second_row("Rent,SET0017", "Rent,SET2018", Ok(1)).await;
    for rewritten in [",OUT-17", ",17/out", ",out-27", ",43009"] {
        expect_second_row(",OUT-17", rewritten, Err("resemble")).await;
        expect_second_row(rewritten, ",OUT-17", Err("resemble")).await;
    }
}
