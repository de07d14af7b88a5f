//! Backfill among peers that have pruned, or that claim heights which they do not supply.

use super::*;
use crate::backfill::PeerWait;
use crate::protocol::Inventory;

const PRUNED_END: Height = Height(61);
const PRUNED: Behaviour = |_, response| match response {
    Response::Inventory(_) => create_inventory(PRUNED_END, PRUNED_END),
    Response::Batches { first_height, .. } => {
        assert!(first_height >= PRUNED_END, "height {first_height} was not in the inventory");
        Some(response)
    }
    _ => Some(response),
};
const INCOMPLETE: Behaviour = |_, response| match response {
    Response::Inventory(_) => create_inventory(Height(1), PRUNED_END),
    _ => Some(response),
};
const FALSE_HOLDER: Behaviour =
    |_, response| matches!(response, Response::Inventory(_)).then_some(response);

fn create_inventory(first_unpruned: Height, first_stored: Height) -> Option<Response> {
    let stored = std::iter::once(first_stored..Height(LAST_HEIGHT + 1)).collect();
    Some(Response::Inventory(Inventory { first_unpruned, stored }))
}

/// A validator that lacks the heights below `WINDOW_BOUNDARY`.
pub(super) fn sync_storage(source: &Source) -> (TempDir, Storage) {
    let (directory, storage) = open_storage(&source.epochs);
    source.sync(&storage, &[HONEST]).unwrap();
    storage.recover().unwrap();
    (directory, storage)
}

fn run_backfill(source: &Source, storage: &Storage, peers: &[Behaviour]) {
    source.run_client(storage, peers, |client| client.backfill_history(1, 3, &|| false)).unwrap();
}

#[test]
fn one_round_fetches_all_unpruned_heights_and_a_later_one_what_a_new_peer_has() {
    let source = Source::generate(250, None);
    let (directory, storage) = sync_storage(&source);
    // The wait for the third peer has ended.
    let backfill = |client: &Client| client.backfill_history(1, 0, &|| false);
    source.run_client(&storage, &[PRUNED, PRUNED, FALSE_HOLDER], backfill).unwrap();
    drop(storage);
    let (storage, _) =
        Storage::open(directory.path(), source.epochs.genesis_root(), Options::default()).unwrap();
    assert_eq!(storage.list_gaps(), []);
    assert_eq!(storage.list_stored(), [PRUNED_END..Height(AGGREGATE_HEIGHT + 1)]);
    let error = storage.read_batch(Height(60)).unwrap_err();
    assert!(matches!(error, StorageError::Pruned { first_height: PRUNED_END, .. }), "{error}");

    run_backfill(&source, &storage, &[PRUNED, PRUNED, HONEST]);
    assert_eq!((storage.list_absent(), storage.find_first_unpruned()), (vec![], Height(1)));
}

#[test]
fn gap_stays_a_gap_if_only_a_faulty_minority_says_that_it_was_pruned() {
    let source = Source::generate(250, None);
    let (_directory, storage) = sync_storage(&source);
    run_backfill(&source, &storage, &[PRUNED, INCOMPLETE, INCOMPLETE]);
    assert_eq!(storage.list_gaps(), [Height(1)..PRUNED_END]);
}

#[test]
fn own_history_below_what_peers_pruned_stays_readable() {
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    storage.append(&source.records[..20]).unwrap();
    source.sync(&storage, &[HONEST]).unwrap();
    storage.recover().unwrap();
    run_backfill(&source, &storage, &[PRUNED; 3]);
    assert_eq!(storage.list_absent(), [Height(21)..PRUNED_END]);
    assert_eq!(storage.list_gaps(), []);
    storage.read_batch(Height(20)).unwrap();
}

#[test]
fn interrupted_round_keeps_what_it_fetched_and_marks_nothing_pruned() {
    let source = Source::generate(250, None);
    let (_directory, storage) = sync_storage(&source);
    let check_count = Cell::new(0);
    let is_interrupted = || check_count.replace(check_count.get() + 1) >= 10;
    let result = source.run_client(&storage, &[PRUNED; 3], |client| {
        client.backfill_history(1, 3, &is_interrupted)
    });
    assert!(matches!(result, Err(SyncError::Interrupted)));
    let expected = [Height(1)..PRUNED_END, PRUNED_END + 10..Height(WINDOW_BOUNDARY)];
    assert_eq!(storage.list_gaps(), expected);
}

/// Runs a round in which one peer supplies heights 1 to 10 of those that the others have pruned.
fn fetch_first_heights(source: &Source, storage: &Storage) {
    let check_count = Cell::new(0);
    let is_interrupted = || check_count.replace(check_count.get() + 1) >= 10;
    let result = source.run_client(storage, &[PRUNED, PRUNED, HONEST], |client| {
        client.backfill_history(1, 3, &is_interrupted)
    });
    assert!(matches!(result, Err(SyncError::Interrupted)));
    assert_eq!(storage.list_absent(), [Height(11)..PRUNED_END]);
}

#[test]
fn heights_are_gaps_while_their_only_holder_supplies_them() {
    let source = Source::generate(250, None);
    // The holder is absent from the first round, or that round has marked its heights as pruned. No peer
    // can turn those into gaps again.
    let gap = Height(11)..PRUNED_END;
    for (first_peers, expected_gap) in [
        (&[PRUNED; 2][..], Some(gap.clone())),
        (&[PRUNED, PRUNED, SILENT], Some(gap.clone())),
        (&[PRUNED; 3], None),
    ] {
        let (_directory, storage) = sync_storage(&source);
        run_backfill(&source, &storage, first_peers);
        fetch_first_heights(&source, &storage);
        assert_eq!(storage.list_gaps(), expected_gap.as_slice());
        let error = storage.read_batch(gap.start).unwrap_err();
        assert_eq!(matches!(error, StorageError::Pruned { .. }), expected_gap.is_none(), "{error}");
        run_backfill(&source, &storage, &[PRUNED, PRUNED, HONEST]);
        assert_eq!((storage.list_absent(), storage.find_first_unpruned()), (vec![], Height(1)));
    }
}

#[test]
fn heights_that_a_peer_imports_after_the_recovery_are_fetched_without_a_gap() {
    let source = Source::generate(250, None);
    let (_directory, storage) = sync_storage(&source);
    run_backfill(&source, &storage, &[PRUNED; 3]);
    fetch_first_heights(&source, &storage);
    assert_eq!((storage.list_gaps(), storage.find_first_unpruned()), (vec![], PRUNED_END));
}

#[test]
fn one_peer_that_has_pruned_suffices_only_below_a_restart_and_if_a_quorum_lacks_the_heights() {
    let source = Source::generate(250, None);
    let [(_first_directory, storage), (_second_directory, other_storage)] =
        [(); 2].map(|()| sync_storage(&source));
    for storage in [&storage, &other_storage] {
        run_backfill(&source, storage, &[INCOMPLETE; 3]);
    }
    let certificate = source.get_certificate(40);
    let (height, header_digest) = (Height(40), certificate.statement.compute_digest());
    let actions = vec![Action::Restart { height, header_digest, time_repair: None }];
    let proposal =
        ChangeProposal { authority: Authority::Quorum, sequence: 0, expiry_ms: u64::MAX, actions };
    let changes = vec![ApprovedChange { proposal, approvals: Vec::new() }];
    let seal = Arc::new(Seal { changes, ..Seal::default() });
    source.epochs.append_trusted_seals(&[CertifiedSeal { certificate, seal }]).unwrap();

    for (storage, peers, min_answer_count, first_missing) in [
        (&storage, &[PRUNED][..], 0, 1),
        (&storage, &[INCOMPLETE; 3], 0, 1),
        (&storage, &[PRUNED, INCOMPLETE], 3, 1),
        (&storage, &[PRUNED, INCOMPLETE, FALSE_HOLDER], 3, 1),
        (&storage, &[PRUNED, INCOMPLETE, INCOMPLETE], 3, 41),
        (&other_storage, &[PRUNED, INCOMPLETE], 0, 41),
    ] {
        let backfill = |client: &Client| client.backfill_history(1, min_answer_count, &|| false);
        source.run_client(storage, peers, backfill).unwrap();
        assert_eq!(storage.list_gaps(), [Height(first_missing)..PRUNED_END]);
    }
}

#[test]
fn nothing_is_marked_pruned_while_a_peer_is_silent_stalled_or_disconnected() {
    let source = Source::generate(250, None);
    for peers in [&[PRUNED; 2][..], &[PRUNED, PRUNED, SILENT], &[PRUNED, PRUNED, FALSE_HOLDER]] {
        let (_directory, storage) = sync_storage(&source);
        run_backfill(&source, &storage, peers);
        assert_eq!(storage.list_gaps(), [Height(1)..PRUNED_END]);
    }
}

#[test]
fn peer_that_was_connected_is_awaited_for_longer_than_its_link_can_pause() {
    let started_at = Instant::now();
    let mut wait = PeerWait::new(started_at);
    // Seconds, the start of the gap, connected peers, and the expected count.
    for (seconds, first_missing, connected_count, expected) in [
        (0, 1, 2, 3),
        (31, 1, 2, 2),
        (40, 1, 3, 3),
        (100, 1, 2, 3),
        (121, 1, 3, 0),
        (122, 2, 1, 3),
        (153, 2, 1, 1),
    ] {
        let now = started_at + Duration::from_secs(seconds);
        let gaps = std::iter::once(Height(first_missing)..PRUNED_END).collect();
        assert_eq!(
            wait.count_awaited_peers(now, gaps, connected_count, 3),
            expected,
            "{seconds} s"
        );
    }
}

#[test]
fn peer_that_supplies_one_height_in_100_seconds_is_not_awaited_for_an_hour() {
    let (started_at, peer_count) = (Instant::now(), 3);
    let mut wait = PeerWait::new(started_at);
    let is_awaited_throughout = (0..3600).all(|seconds| {
        let now = started_at + Duration::from_secs(seconds);
        let gaps = std::iter::once(Height(1 + seconds / 100)..PRUNED_END).collect();
        wait.count_awaited_peers(now, gaps, peer_count, peer_count) == peer_count
    });
    assert!(!is_awaited_throughout, "the slow peer still delays readiness after 3,600 s");
}

#[test]
fn supply_is_too_slow_only_below_four_heights_a_second() {
    // The last case has outages, each of which a burst follows.
    for (interval_seconds, height_count, expected) in
        [(30, 4, true), (30, 90, true), (30, 120, false), (7200, 480, false)]
    {
        let started_at = Instant::now();
        let mut wait = PeerWait::new(started_at);
        for round in 0..120 {
            let now = started_at + Duration::from_secs(round * interval_seconds);
            let gaps = std::iter::once(Height(1 + round * height_count)..Height(100_000)).collect();
            wait.count_awaited_peers(now, gaps, 3, 3);
        }
        assert_eq!(wait.is_supply_too_slow(), expected, "{height_count} heights in each round");
    }
}

#[test]
fn slow_holder_is_overruled_only_by_enough_peers_and_its_heights_are_still_fetched() {
    let source = Source::generate(250, None);
    let (_directory, storage) = sync_storage(&source);
    let mark = |peers| source.run_client(&storage, peers, |client| client.mark_pruned_gaps(1));
    mark(&[PRUNED, HONEST, HONEST]).unwrap();
    assert_eq!(storage.list_gaps()[0].start, Height(1));
    mark(&[PRUNED, PRUNED, HONEST]).unwrap();
    assert!(storage.list_gaps().iter().all(|gap| gap.start >= PRUNED_END));
    run_backfill(&source, &storage, &[PRUNED, PRUNED, HONEST]);
    assert_eq!(storage.list_absent(), []);
}

#[test]
fn validator_that_starts_below_a_gap_serves_and_completes_its_later_heights() {
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    storage.append(&source.records[..20]).unwrap();
    let mut staged = storage.stage_history().unwrap();
    for height in (22..=30).map(Height) {
        staged.push(&source.storage.read_batch(height).unwrap()).unwrap();
    }
    storage.install_history(staged).unwrap();
    storage.recover().unwrap();
    assert_eq!(storage.read_top_certificate().unwrap(), Some(source.get_certificate(30)));
    assert_eq!(storage.find_resumable_height().unwrap(), None);
    let request = Request::Batches { first_height: Height(25), count: 1 };
    assert!(matches!(answer_request(&storage, &source.epochs, request), Response::Batches { .. }));

    run_backfill(&source, &storage, &[HONEST; 3]);
    assert_eq!(storage.find_resumable_height().unwrap(), Some(Height(21)));
    assert_eq!(storage.recover().unwrap().state.finalized, Some(source.get_certificate(30)));
}

#[test]
fn peer_that_never_prunes_does_not_fill_a_low_disk() {
    let source = Source::generate(250, None);
    let (directory, storage) = sync_storage(&source);
    drop(storage);
    let options = Options { read_disk_space: |_| Ok((1, 1000)), ..Options::default() };
    let (storage, _) =
        Storage::open(directory.path(), source.epochs.genesis_root(), options).unwrap();
    for _ in 0..2 {
        run_backfill(&source, &storage, &[PRUNED, PRUNED, HONEST]);
        assert_eq!(storage.list_absent(), [Height(1)..PRUNED_END]);
        assert_eq!(storage.list_gaps(), []);
    }
}
