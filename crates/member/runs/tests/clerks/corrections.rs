//! A rejected row that is corrected in the whole file is compared with every paid row of its run.

use itertools::Itertools;

use crate::host::{Host, format_file};

#[tokio::test(start_paused = true)]
async fn correction_is_compared_with_a_row_of_a_later_request() {
    let (host, rows) = (Host::new(), (0..2000).map(|index| format!("0,4,1,R-{index}\n")).join(""));
    let [first, corrected] = [99, 3].map(|payee| format!("0,{payee},5,INV-18\n{rows}0,3,5,INV-18"));
    host.expect_rows("a --allow-partial", &first, Ok(2001)).await;
    host.expect_rows("a", &corrected, Err("rows resemble")).await;
    host.expect_rows("a --repeat", &corrected, Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn correction_of_any_fields_is_compared_with_its_run() {
    let resembles = Err("rows resemble");
    for (rejected, corrected, expected) in [
        ("0,99,50,INV-18", "0,3,5,INV-18", resembles),
        ("0,99,50,Other", "0,3,5,INV-18", resembles),
        ("0,99,5,INV-18\n0,99,5,INV-18", "0,99,5,INV-18\n0,3,5,INV-18", resembles),
        ("0,99,50,Other", "0,3,6,INV-19", Ok(1)),
        ("2,3,5,INV-18", "0,3,5,INV-18", resembles),
    ] {
        let (host, command) = (Host::new(), "a --allow-partial");
        for paid_count in [1, 0] {
            host.expect_rows(command, &format!("0,3,5,INV-18\n{rejected}"), Ok(paid_count)).await;
        }
        host.expect_rows(command, &format!("0,3,5,INV-18\n{corrected}"), expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unsent_equal_row_is_paid_if_no_rejected_row_has_changed() {
    let (host, rows) = (Host::new(), "0,3,5,INV-18\n0,99,7,Fee");
    for paid_count in [1, 0] {
        host.expect_rows("a --allow-partial", rows, Ok(paid_count)).await;
    }
    host.expect_rows("a --allow-partial", &format!("{rows}\n0,3,5,INV-18"), Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn correction_is_compared_with_a_row_whose_payer_was_corrected() {
    let (host, command) = (Host::new(), "a --allow-partial");
    host.expect_rows(command, "0,4,1,Fee\n2,3,5,INV-18\n0,99,5,INV-18", Ok(1)).await;
    host.expect_rows(command, "0,4,1,Fee\n0,3,5,INV-18\n0,99,5,INV-18", Ok(1)).await;
    host.expect_rows(command, "0,4,1,Fee\n0,3,5,INV-18\n0,3,5,INV-18", Err("rows resemble")).await;
}

#[tokio::test(start_paused = true)]
async fn file_of_rejected_rows_with_an_added_row_is_retried() {
    let (host, text) = (Host::new(), format_file("0,4,1,Fee\n0,99,5,INV-18"));
    let (_, rejected) = host.submit_file("a --allow-partial", &text).await.unwrap();
    let last_line = rejected.lines().last().unwrap().replace("0,99,5", "1,3,2");
    let added =
        last_line.split(',').map(|it| if it.starts_with("row-") { "" } else { it }).join(",");
    let corrected = format!("{}{added}\n", rejected.replace("0,99,5", "0,3,3"));
    for expected in [2, 0] {
        assert_eq!(host.submit_file("", &corrected).await.unwrap().0, expected);
    }
}
