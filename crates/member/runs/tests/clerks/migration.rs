//! An index of format 4 lacks the keyed payments without a reference.

use std::path::Path;

use silverbrook_runs::{Index, LedgerTime};
use silverbrook_types::{Height, encode};
use tokio::time::sleep;

use crate::host::Host;
use crate::ledger::{DAY, MockLedger};

/// A host whose index of format 4 has read the whole ledger, and stored none of its payments.
fn upgrade_host(ledger: &MockLedger, directory: &Path) -> Host {
    let (path, height) = (directory.join(Index::FILE_NAME), ledger.get_height());
    drop(Index::open(&path, DAY).unwrap());
    let progress = (height, height, LedgerTime::default(), LedgerTime::default(), Height(0));
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection.execute("REPLACE INTO progress VALUES (0, ?)", [encode(&progress)]).unwrap();
    connection.pragma_update(None, "user_version", 4).unwrap();
    Host { ledger: ledger.clone(), index: Index::open(&path, DAY).unwrap() }
}

#[tokio::test(start_paused = true)]
async fn row_matches_a_keyed_payment_that_format_4_did_not_store() {
    for seed in [0, 1] {
        let (ledger, directory) = (MockLedger::new(seed, None), tempfile::tempdir().unwrap());
        Host::connect(&ledger).pay_with_key(3, 5, "");
        let host = upgrade_host(&ledger, directory.path());
        host.expect_rows("a", "0,4,5", Ok(1)).await;
        host.expect_rows("b", "0,3,5", Err("has the payee and amount of")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pruned_keyed_payment_stops_only_a_row_that_its_amount_could_match() {
    let (ledger, directory) = (MockLedger::new(0, None), tempfile::tempdir().unwrap());
    Host::connect(&ledger).pay_with_key(3, 5, "");
    let host = upgrade_host(&ledger, directory.path());
    sleep(2 * DAY).await;
    ledger.prune_history(DAY);
    host.expect_rows("a", "0,3,5", Err("--ignore-pruned-keys")).await;
    host.expect_rows("a", "0,3,6,,fee_1", Ok(1)).await;
    sleep(64 * DAY).await;
    host.expect_rows("b", "0,3,5", Ok(1)).await;
}
