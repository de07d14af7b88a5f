//! Lane pages, verified as a client verifies them.

use itertools::iproduct;
use silverbrook_types::{FinalityCertificate, Height, Lane, LaneStart, MemberIndex};

use super::fixture::*;
use crate::frame::write_value;
use crate::retention::RETENTION_NAME;
use crate::*;

/// Returns its height.
fn check_certificate(ledger: &Ledger, certificate: Option<FinalityCertificate>) -> Height {
    let certificate = certificate.unwrap();
    assert_eq!(certificate, ledger.get_batch(certificate.statement.height.0).certificate);
    certificate.statement.height
}

/// Reads and verifies all pages of a key lane, or else of the feed. Returns the links' heights.
pub fn read_chain(
    ledger: &Ledger,
    storage: &Storage,
    (member, lane): (u16, Option<Lane>),
    (after, since_ms): (u64, u64),
) -> Result<Vec<u64>> {
    let (member, last_height) = (MemberIndex(member), storage.get_finalized_height());
    let (mut start, mut heights) = (LaneStart { after: Height(after), since_ms }, Vec::new());
    loop {
        let query = LaneQuery { member, start, last_height, entry_limit: 5 };
        start.after = if let Some(lane) = lane {
            let (page, certificate) = storage.read_key_page(query, lane)?;
            let end = check_certificate(ledger, certificate);
            page.verify(member, lane, start, ledger.get_batch(end.0).header()).unwrap();
            heights.extend(page.links.iter().map(|link| link.height.0));
            assert_eq!(page.is_caught_up, end == last_height);
            end
        } else {
            let (page, certificate) = storage.read_transfer_page(query)?;
            let end = check_certificate(ledger, certificate);
            page.verify(member, start, ledger.get_batch(end.0).header()).unwrap();
            heights.extend(page.links.iter().map(|link| link.height.0));
            end
        };
        if start.after == last_height {
            return Ok(heights);
        }
    }
}

#[test]
fn pages_verify_from_any_height_or_time() {
    let ledger = Ledger::generate(60, 4);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=FIRST_LANE_HEIGHT - 1);
    assert_eq!(read_chain(&ledger, &storage, (0, Some(Lane::Keys)), (0, 0)).unwrap(), [0; 0]);
    ledger.finalize(&storage, FIRST_LANE_HEIGHT..=60);
    finish_maintenance(&storage);
    let expected: Vec<_> = (FIRST_LANE_HEIGHT..=60).filter(|height| height % 7 != 0).collect();
    assert_eq!(read_chain(&ledger, &storage, (0, Some(Lane::Keys)), (0, 0)).unwrap(), expected);
    for chain in iproduct!(0..=MEMBER_COUNT, [None, Some(Lane::Keys), Some(Lane::Rows)]) {
        for after in [1, 17, 30, 59, 60] {
            let since_ms = ledger.get_batch(after).header().timestamp_ms + 1;
            let read = |start| read_chain(&ledger, &storage, chain, start).unwrap();
            assert_eq!(read((after, 0)), read((0, since_ms)));
        }
    }
}

#[test]
fn unavailable_history_fails_only_the_reads_that_need_its_links() {
    let ledger = Ledger::generate(60, 3);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    ledger.write_snapshot(&storage, 55).unwrap();
    ledger.install(&storage, 40..61);
    storage.recover().unwrap();
    let (busy, idle) = ((0, Some(Lane::Keys)), (1, Some(Lane::Rows)));
    let read = |chain, start| read_chain(&ledger, &storage, chain, start);
    assert!(matches!(read(busy, (20, 0)), Err(StorageError::Missing { .. })));
    assert_eq!(read(idle, (LAST_ROWS_HEIGHT, 0)).unwrap(), [0; 0]);

    let check_pruned = || {
        assert_eq!(read(idle, (LAST_ROWS_HEIGHT, 0)).unwrap(), [0; 0]);
        assert!(matches!(read(idle, (0, 0)), Err(StorageError::LanePruned { .. })));
        // Height 44 is the first checkpoint that is kept.
        let Err(StorageError::LanePruned { height: Height(43), timestamp_ms }) = read(busy, (0, 1))
        else {
            panic!("expected the lane to be pruned up to height 43");
        };
        assert!(read(busy, (0, timestamp_ms)).is_err());
        assert_eq!(read(busy, (0, timestamp_ms + 1)).unwrap()[0], 44);
    };
    // First the peers have pruned the gap, and then this validator has.
    storage.store.history.mark_gaps_pruned(Height(40)).unwrap();
    finish_maintenance(&storage);
    check_pruned();
    write_value(&storage.store.root, RETENTION_NAME, &Height(40)).unwrap();
    finish_maintenance(&storage);
    check_pruned();
}
