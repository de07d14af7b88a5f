//! A rejected row that is corrected in the whole file is compared with every paid row of its run.

use itertools::Itertools;

use crate::retries::Host;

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
        ("0,99,50,Other", "0,3,5,INV-19", Ok(1)),
        // The first file already had both rows, and only the payer changes.
        ("2,3,5,INV-18", "0,3,5,INV-18", Ok(1)),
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
