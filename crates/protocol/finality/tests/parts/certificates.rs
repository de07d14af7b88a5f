use silverbrook_finality::CertificateStore;
use silverbrook_simulator::mocks::certify_by_all;
use silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;
use silverbrook_types::{
    Collected, FinalityCertificate, FinalityHeader, Height, Signable, ValidatorIndex,
    ValidatorSigner, Vote,
};

use crate::{
    create_committee, create_finality, create_header, create_response, create_signer, create_store,
};

fn create_certificate(height: u64) -> FinalityCertificate {
    certify_by_all(&create_committee(), create_header(height))
}

fn create_vote(voter: u16, statement: FinalityHeader) -> Vote<FinalityHeader> {
    let message = statement.get_signing_digest(create_committee().domain());
    Vote { statement, signature: create_signer(voter).sign_vote(message) }
}

/// Returns whether the vote completes a certificate.
fn add_vote(store: &mut CertificateStore, voter: u16, header: FinalityHeader) -> bool {
    store.add_vote(ValidatorIndex(voter), create_vote(voter, header)).is_some_and(|set| {
        matches!(
            store.handle_aggregation(set.aggregate(&create_committee())),
            Collected::Certified(_)
        )
    })
}

#[test]
fn f2_vote_for_the_batch_that_wins_replaces_an_early_vote() {
    let (mut store, header) = (create_store(), create_header(1));
    assert!(!add_vote(&mut store, 2, FinalityHeader { timestamp_ms: 1, ..header }));
    assert_eq!([0, 1, 2].map(|voter| add_vote(&mut store, voter, header)), [false, false, true]);
}

#[test]
fn f3_quorum_of_distinct_voters_certifies_a_height_once() {
    let (mut store, header) = (create_store(), create_header(1));
    let results = [0, 1, 1, 2, 3, 0, 1].map(|voter| add_vote(&mut store, voter, header));
    assert_eq!(results, [false, false, false, true, false, false, false]);
    let verified = store.highest().clone().verify(&create_committee()).unwrap();
    assert_eq!((verified.statement, store.get_certificate(Height(1))), (header, Some(&verified)));
}

#[test]
fn f3_vote_for_another_header_neither_counts_nor_blocks_the_quorum() {
    let (mut store, header) = (create_store(), create_header(1));
    assert!(!add_vote(&mut store, 3, FinalityHeader { timestamp_ms: 1, ..header }));
    assert_eq!([0, 1, 2].map(|voter| add_vote(&mut store, voter, header)), [false, false, true]);
}

#[test]
fn b6_invalid_vote_starts_a_search_after_which_the_valid_ones_count() {
    let (mut store, header) = (create_store(), create_header(1));
    assert_eq!([0, 1].map(|voter| add_vote(&mut store, voter, header)), [false; 2]);
    let set = store.add_vote(ValidatorIndex(3), create_vote(0, header)).unwrap();
    let aggregation = set.aggregate(&create_committee());
    assert_eq!(aggregation.result, Err(vec![ValidatorIndex(3)]));
    assert!(matches!(store.handle_aggregation(aggregation), Collected::Pending));
    assert_eq!(store.get_certified_height(), Height(0));
    assert!(add_vote(&mut store, 2, header));
}

#[test]
fn f4_beyond_the_window_votes_are_dropped_and_certificates_only_raise_the_target() {
    let (mut store, distant) = (create_store(), MAX_UNFINALIZED_BATCHES + 1);
    assert!(!(0..4).any(|voter| add_vote(&mut store, voter, create_header(distant))));
    for height in [distant, MAX_UNFINALIZED_BATCHES, 1, 2] {
        let certificate = create_certificate(height);
        assert!(store.is_new(&certificate));
        store.insert_certificate(certificate.clone().verify(&create_committee()).unwrap());
        assert!(!store.is_new(&certificate));
    }
    assert_eq!(store.get_certified_height(), Height(distant));
    assert!(
        store.iterate_above(Height(1)).eq(&[2, MAX_UNFINALIZED_BATCHES].map(create_certificate))
    );
}

#[test]
fn f3_window_moves_with_the_finalized_height() {
    let (mut store, height) = (create_store(), 2 * MAX_UNFINALIZED_BATCHES);
    let mut finality = create_finality();
    for _ in 0..height {
        let (_, history) = create_response(*finality.tip());
        finality.apply_history(&mut store, ValidatorIndex(1), history).unwrap();
    }
    assert!([0, 1, 2].into_iter().any(|voter| add_vote(
        &mut store,
        voter,
        create_header(height + 1)
    )));
    let heights = store.iterate_above(Height(0)).map(|certificate| certificate.statement.height.0);
    assert!(heights.eq(height + 1 - MAX_UNFINALIZED_BATCHES..=height + 1));
}
