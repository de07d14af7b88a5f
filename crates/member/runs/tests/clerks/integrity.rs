//! A row that the index has lost is noticed, also after the index is rewritten.

use std::path::Path;

use silverbrook_runs::{Index, LedgerTime};
use silverbrook_types::{Height, encode};

use crate::host::Host;
use crate::ledger::{DAY, MockLedger};

/// Pays `INV-1`, deletes that row from the index, and opens the index again as one of `format_version`.
async fn lose_row(directory: &Path, format_version: Option<u32>) -> Result<Host, String> {
    let (path, ledger) = (directory.join(Index::FILE_NAME), MockLedger::new(0, None));
    let open_host = || Index::open(&path, DAY).map(|index| Host { ledger: ledger.clone(), index });
    let host = open_host().unwrap();
    host.expect_rows("a", "0,3,5,INV-1", Ok(1)).await;
    host.expect_rows("b", "0,3,5,INV-1", Err("resemble")).await;
    let connection = rusqlite::Connection::open(&path).unwrap();
    assert_eq!(connection.execute("DELETE FROM transfers", []), Ok(1));
    if let Some(version) = format_version {
        let (height, gap) = (ledger.get_height(), LedgerTime::default());
        let mut progress = encode(&(height, height, gap, gap, Height(0)));
        if version == 5 {
            progress.extend(encode(&[Height(0); 3]));
        }
        connection.execute("REPLACE INTO progress VALUES (0, ?)", [progress]).unwrap();
        connection.pragma_update(None, "user_version", version).unwrap();
    }
    open_host().map_err(|error| error.to_string())
}

#[tokio::test(start_paused = true)]
async fn lost_row_is_noticed_after_an_upgrade() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let error = lose_row(directories[0].path(), Some(4)).await.err().unwrap();
    assert!(error.contains("it has lost a payment"), "{error}");
    let host = lose_row(directories[1].path(), Some(5)).await.unwrap();
    host.expect_rows("b", "0,3,5,INV-1", Err("the payment index")).await;
}

#[tokio::test(start_paused = true)]
async fn lost_row_is_noticed_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let host = lose_row(directory.path(), None).await.unwrap();
    host.pay_with_key(4, 1, "INV-2");
    host.ledger.restart_at(host.ledger.get_height());
    for name in ["a", "b"] {
        host.expect_rows(name, "0,3,5,INV-1", Err("the payment index")).await;
    }
}
