//! The height through which a validator without archives may prune.

use silverbrook_storage::ArchiveClaim;

use super::*;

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
