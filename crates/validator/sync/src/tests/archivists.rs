//! The height through which a validator without archives may prune.

use silverbrook_storage::{ArchiveClaim, PrunePolicy};

use super::backfill::sync_storage;
use super::*;
use crate::AttestationSchedule;

fn claim_height<const HEIGHT: u64>(source: &Source, _: Response) -> Option<Response> {
    let header_digest = source.get_certificate(HEIGHT).statement.compute_digest();
    Some(Response::ArchiveClaim(ArchiveClaim { height: Height(HEIGHT), header_digest }))
}

#[test]
fn height_is_attested_only_by_more_than_two_thirds_of_at_least_three_archivists() {
    let source = Source::generate(250, None);
    let [low, middle, high]: [Behaviour; 3] =
        [claim_height::<10>, claim_height::<20>, claim_height::<300>];
    let other_history: Behaviour = |_, _| {
        Some(Response::ArchiveClaim(ArchiveClaim {
            height: Height(300),
            header_digest: Digest::default(),
        }))
    };
    // An honest peer without archives refuses.
    for (peers, archivist_count, expected) in [
        (&[low, middle, high][..], 3, Some(10)),
        (&[low, middle, high, high], 4, Some(20)),
        (&[HONEST, low, middle, middle, high, high], 6, Some(10)),
        (&[SILENT, middle, high, high], 4, Some(20)),
        (&[HONEST, HONEST, high, high, high, high], 6, None),
        (&[other_history, high, high], 3, None),
        (&[high, high, high, high], 2, None),
        (&[HONEST, high, high, high, high], 3, None),
        (&[high, high], 3, None),
    ] {
        let archivists = Vec::from_iter((0..archivist_count).map(ValidatorIndex));
        let attested = source
            .run_client(&source.storage, peers, |client| client.find_attested_height(&archivists));
        assert_eq!(attested.unwrap(), expected.map(Height), "{archivist_count} of {}", peers.len());
    }
}

fn ask_archivists(
    (source, storage): (&Source, &Storage),
    peers: [Behaviour; 3],
    min_age_days: u16,
    is_backfilling: bool,
) -> Option<Height> {
    let policy =
        PrunePolicy { now_ms: u64::MAX, min_age_days, max_age_days: None, max_bytes: None };
    let archivists = [0, 1, 2].map(ValidatorIndex);
    let ask = |client: &Client| client.ask_archivists(&archivists, policy, is_backfilling);
    source.run_client(storage, &peers, ask).unwrap()
}

#[test]
fn attested_height_is_not_pruned_while_a_backfill_makes_progress() {
    let source = Source::generate(250, None);
    let (_directory, storage) = sync_storage(&source);
    let ask = |is_backfilling| {
        ask_archivists((&source, &storage), [claim_height::<200>; 3], 0, is_backfilling)
    };
    assert_eq!([ask(true), ask(false)], [None, Some(Height(200))]);
}

#[test]
fn gap_is_prunable_only_while_it_is_attested_and_old() {
    let source = Source::generate(250, None);
    let (_directory, storage) = sync_storage(&source);
    let (gap_end, holder) = (storage.list_gaps()[0].end, claim_height::<200> as Behaviour);
    for (peers, min_age_days, expected) in [
        ([holder; 3], 1, Height(0)),
        ([holder; 3], 0, gap_end.previous()),
        ([holder, holder, HONEST], 0, Height(0)),
    ] {
        ask_archivists((&source, &storage), peers, min_age_days, true);
        assert_eq!(storage.get_prunable_gap_height(), expected);
    }
}

#[test]
fn rounds_are_frequent_during_a_backfill_and_never_consecutive() {
    let started_at = Instant::now();
    let list_rounds = |interval_seconds, is_backfilling| {
        let mut schedule =
            AttestationSchedule::new(started_at, Duration::from_secs(interval_seconds));
        let is_due = |&seconds: &u64| {
            schedule.take_round(started_at + Duration::from_secs(seconds), is_backfilling)
        };
        Vec::from_iter((0..5000).filter(is_due).take(3))
    };
    assert_eq!(list_rounds(3600, false), [60, 3660]);
    assert_eq!(list_rounds(3600, true), [60, 120, 180]);
    assert_eq!(list_rounds(1, false), [1, 3, 5]);
}

#[test]
#[ignore = "known failure: archivists without archives are believed, and a challenge cannot expose them"]
fn archivists_without_archives_attest_no_height() {
    let source = Source::generate(250, None);
    // Like any validator that has yet to prune, it has the heights in its data directory.
    let lying: Behaviour = |source, response| match response {
        Response::Refusal(Request::ArchiveClaim) => claim_height::<200>(source, response),
        response => Some(response),
    };
    assert_eq!(ask_archivists((&source, &source.storage), [lying; 3], 0, false), None);
}
