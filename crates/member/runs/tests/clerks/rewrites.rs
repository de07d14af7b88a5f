//! An upgrade or a restart of the ledger rewrites the index, which must not hide damage.

use std::path::Path;

use silverbrook_runs::Index;

use crate::ledger::{DAY, MockLedger};
use crate::resemblance::{RESEMBLES, create_transfer};
use crate::retries::Host;

const DELETE_MARKER: &str = "DELETE FROM reported WHERE CAST(id AS TEXT) LIKE 'fingerprints %'";
const DELETE_ROW: &str = "DELETE FROM transfers";

/// Pays `INV-1`, and opens the index again after the SQL `statements`.
async fn reopen_index(directory: &Path, statements: &[&str]) -> Host {
    let (path, ledger) = (directory.join(Index::FILE_NAME), MockLedger::new(0, None));
    let open_host = || Host { ledger: ledger.clone(), index: Index::open(&path, DAY).unwrap() };
    let host = open_host();
    host.expect_rows("a", "0,3,5,INV-1", Ok(1)).await;
    host.expect_rows("b", "0,3,5,INV-1", RESEMBLES).await;
    let connection = rusqlite::Connection::open(&path).unwrap();
    for statement in statements {
        assert!(connection.execute(statement, []).unwrap() > 0, "{statement}");
    }
    open_host()
}

#[tokio::test(start_paused = true)]
async fn upgrade_adds_missing_fingerprints() {
    let directory = tempfile::tempdir().unwrap();
    let statements = ["DELETE FROM fingerprints", "DELETE FROM fingerprint_sums", DELETE_MARKER];
    let host = reopen_index(directory.path(), &statements).await;
    host.expect_rows("b", "0,3,5,INV-1", RESEMBLES).await;
}

// A known failure: an earlier build adds payments without the newer fingerprints, and leaves the marker of the upgrade.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Ok(1)")]
async fn fingerprints_that_a_rollback_omitted_are_added() {
    let directory = tempfile::tempdir().unwrap();
    let statements = ["DELETE FROM fingerprints", "DELETE FROM fingerprint_sums"];
    let host = reopen_index(directory.path(), &statements).await;
    host.expect_rows("b", "0,3,5,INV-1", RESEMBLES).await;
}

#[tokio::test(start_paused = true)]
async fn lost_row_is_noticed_after_an_upgrade() {
    let directory = tempfile::tempdir().unwrap();
    let host = reopen_index(directory.path(), &[DELETE_ROW, DELETE_MARKER]).await;
    host.expect_rows("b", "0,3,5,INV-1", Err("the payment index")).await;
}

#[tokio::test(start_paused = true)]
async fn lost_row_is_noticed_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let host = reopen_index(directory.path(), &[DELETE_ROW]).await;
    host.ledger.restart_at(host.ledger.execute_call(create_transfer("INV-2")).time.height);
    host.expect_rows("b", "0,3,5,INV-1", Err("the payment index")).await;
}
