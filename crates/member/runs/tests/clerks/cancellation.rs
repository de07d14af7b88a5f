//! A search for which no caller waits does not delay the next one.

use std::cell::Cell;

use silverbrook_runs::{PaymentFile, find_similar_rows};

use crate::retries::Host;

const PAYMENT_COUNT: usize = 20;

#[tokio::test(start_paused = true)]
async fn cancelled_search_reads_no_further_payment_and_has_no_result() {
    let (host, row) = (Host::new(), "0,3,5,RENT");
    for number in 0..PAYMENT_COUNT {
        host.expect_rows(&format!("run-{number} --repeat"), row, Ok(1)).await;
    }
    host.index.synchronize_payments(&host.ledger).await.unwrap();
    let text = format!("from,to,amount,reference\n{row}\n");
    let file = PaymentFile::parse(text.as_bytes(), None).unwrap();
    // A search for a token that may see none of the payments reads all of them.
    let run_search = |max_read_count: usize| {
        let read_count = Cell::new(0);
        let is_visible = |_: &_| {
            read_count.set(read_count.get() + 1);
            false
        };
        let is_cancelled = || read_count.get() >= max_read_count;
        let rows = find_similar_rows(&host.index, &file, is_visible, is_cancelled).unwrap();
        (rows.is_some(), read_count.get())
    };
    let (has_result, read_count) = run_search(usize::MAX);
    assert!(has_result && read_count >= PAYMENT_COUNT, "{read_count}");
    assert_eq!(run_search(3), (false, 3));
    assert_eq!(run_search(0), (false, 0));
}
