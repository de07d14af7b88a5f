use std::collections::BTreeSet;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use silverbrook_finality::{
    CatchUp, CatchUpAction, HistoryPeers, HistoryResponse, Output, VerifiedHistory, VerifiedProof,
};
use silverbrook_types::limits::{MAX_UNFINALIZED_BATCHES, RETRY_INTERVAL_MS};
use silverbrook_types::{AvailablePeers, Height, Record, Signed, Time, ValidatorIndex};

use crate::{
    create_committee, create_finality, create_header, create_proof_system, create_response,
    create_signer, create_store,
};

const PEER_COUNT: u16 = 30;

/// A validator that is behind.
struct Follower {
    catch_up: CatchUp,
    peers: Peers,
    rng: StdRng,
    finalized_height: Height,
    target_height: Height,
    is_next_in_chain: bool,
    held_heights: BTreeSet<Height>,
    state_sync_count: usize,
}

struct Peers {
    usable: AvailablePeers,
    /// Their budgets for this validator are used up.
    exhausted: BTreeSet<ValidatorIndex>,
    lagging: BTreeSet<ValidatorIndex>,
}

impl HistoryPeers for Peers {
    fn usable(&self) -> &AvailablePeers {
        &self.usable
    }

    fn is_preferred(&self, peer: ValidatorIndex) -> bool {
        !self.lagging.contains(&peer)
    }

    fn try_acquire_request(&mut self, peer: ValidatorIndex) -> bool {
        !self.exhausted.contains(&peer)
    }
}

impl Follower {
    fn new(seed: u64, target_height: u64) -> Self {
        let mut peers = AvailablePeers::new(ValidatorIndex(0));
        (1..=PEER_COUNT).for_each(|peer| peers.set_available(ValidatorIndex(peer), true));
        Self {
            catch_up: CatchUp::default(),
            peers: Peers { usable: peers, exhausted: BTreeSet::new(), lagging: BTreeSet::new() },
            rng: StdRng::seed_from_u64(seed),
            finalized_height: Height(0),
            target_height: Height(target_height),
            is_next_in_chain: false,
            held_heights: BTreeSet::new(),
            state_sync_count: 0,
        }
    }

    /// Finalizes the verified heights, and returns the new requests.
    fn poll_requests(&mut self, monotonic_ms: u64) -> Vec<(ValidatorIndex, Height)> {
        while self.catch_up.take_verified(self.finalized_height.next()).is_some() {
            self.finalized_height = self.finalized_height.next();
        }
        let (now, heights) =
            (Time { monotonic_ms, unix_ms: 0 }, (self.finalized_height, self.target_height));
        let mut requests = Vec::new();
        let Self { catch_up, is_next_in_chain, held_heights, peers, rng, .. } = self;
        let is_held = |height| held_heights.contains(&height);
        for action in catch_up.poll_actions(now, heights, *is_next_in_chain, is_held, peers, rng) {
            match action {
                CatchUpAction::RequestHistory { from, height } => requests.push((from, height)),
                CatchUpAction::StartStateSync => self.state_sync_count += 1,
            }
        }
        requests
    }

    /// Returns whether the answer was accepted for verification.
    fn answer_request(&mut self, (peer, height): (ValidatorIndex, Height), is_valid: bool) -> bool {
        let (response, verified) = create_response(create_header(height.0 - 1));
        let is_accepted = self.catch_up.handle_response(peer, &response);
        if is_accepted {
            self.catch_up.handle_verdict(peer, height, is_valid.then_some(verified));
        }
        is_accepted
    }

    fn refuse_request(&mut self, (peer, height): (ValidatorIndex, Height)) {
        assert!(!self.catch_up.handle_response(peer, &HistoryResponse { height, entry: None }));
    }
}

#[test]
fn f4_small_lag_is_fetched_only_after_finality_stalls() {
    let mut follower = Follower { is_next_in_chain: true, ..Follower::new(0, 3) };
    assert_eq!(follower.poll_requests(0), []);
    follower.finalized_height = Height(1);
    assert_eq!(follower.poll_requests(RETRY_INTERVAL_MS), []);
    let requests = follower.poll_requests(2 * RETRY_INTERVAL_MS);
    assert!(requests.iter().map(|(_, height)| height.0).eq([2, 3]));
    follower.finalized_height = Height(3);
    assert_eq!(follower.poll_requests(3 * RETRY_INTERVAL_MS), []);
    follower.target_height = Height(4);
    assert_eq!(follower.poll_requests(100 * RETRY_INTERVAL_MS), []);
}

#[test]
fn f4_large_lag_is_fetched_at_once_in_a_bounded_window() {
    let mut follower = Follower::new(0, 200);
    let heights: Vec<_> = follower.poll_requests(0).iter().map(|(_, height)| height.0).collect();
    assert!((2..=MAX_UNFINALIZED_BATCHES).any(|count| heights.iter().copied().eq(1..=count)));
    assert_eq!((follower.poll_requests(1), follower.state_sync_count), (Vec::new(), 0));
}

#[test]
fn f4_height_that_only_awaits_its_verification_is_not_fetched() {
    let held_heights = [1, 2, 4].map(Height).into();
    let mut follower = Follower { held_heights, ..Follower::new(0, 5) };
    assert!(follower.poll_requests(0).iter().map(|(_, height)| height.0).eq([3, 5]));
}

#[test]
fn f4_source_whose_budget_is_used_up_is_replaced_by_another_peer() {
    for (seed, is_exhausted) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut follower = Follower::new(seed, 200);
        let (source, height) = follower.poll_requests(0)[0];
        assert!(follower.answer_request((source, height), true));
        follower.peers.exhausted.extend(is_exhausted.then_some(source));
        let [(target, _)] = follower.poll_requests(1)[..] else { panic!("expected one request") };
        assert_eq!(target != source, is_exhausted);
    }
}

#[test]
fn f4_no_height_is_requested_without_a_budget_or_during_a_state_sync() {
    let mut follower = Follower::new(0, 200);
    follower.peers.exhausted.extend((1..=PEER_COUNT).map(ValidatorIndex));
    assert_eq!(follower.poll_requests(0), []);
    follower.peers.exhausted.clear();
    follower.catch_up.set_syncing(true);
    assert_eq!(follower.poll_requests(1), []);
    follower.catch_up.set_syncing(false);
    assert_ne!(follower.poll_requests(2), []);
}

#[test]
fn f4_lagging_peer_is_asked_only_if_the_others_do_not_answer_or_lag_too() {
    let mut follower = Follower::new(0, 200);
    let lagging = BTreeSet::from_iter((1..=PEER_COUNT / 3).map(ValidatorIndex));
    follower.peers.lagging.clone_from(&lagging);
    let mut is_lagging_asked =
        |now_ms| follower.poll_requests(now_ms).iter().any(|(peer, _)| lagging.contains(peer));
    assert!(!is_lagging_asked(0) && is_lagging_asked(RETRY_INTERVAL_MS));
    let mut follower = Follower::new(0, 200);
    follower.peers.lagging.extend((1..=PEER_COUNT).map(ValidatorIndex));
    assert_ne!(follower.poll_requests(0), []);
}

#[test]
fn f4_unanswered_request_holds_up_no_later_one_and_is_repeated_to_one_source() {
    let mut follower = Follower::new(0, 200);
    let mut highest = Height(0);
    for now_ms in 0..RETRY_INTERVAL_MS {
        for request in follower.poll_requests(now_ms).into_iter().filter(|it| it.1 > Height(2)) {
            assert!(follower.answer_request(request, true));
            highest = highest.max(request.1);
        }
    }
    assert_eq!(highest, Height(MAX_UNFINALIZED_BATCHES));
    let requests = follower.poll_requests(RETRY_INTERVAL_MS);
    assert!(requests.iter().map(|(_, height)| height.0).eq([1, 2]), "{requests:?}");
}

#[test]
fn f4_only_the_lowest_request_is_repeated_twice_while_no_answer_arrives() {
    let mut follower = Follower::new(0, 200);
    for index in 0..10 {
        let requests = follower.poll_requests(index * RETRY_INTERVAL_MS);
        assert_eq!(requests.iter().all(|&(_, height)| height == Height(1)), index >= 2);
    }
}

#[test]
fn f4_only_the_lowest_request_is_repeated_while_answers_arrive() {
    let held_heights = (5..=17).map(Height).collect();
    let mut follower = Follower { held_heights, ..Follower::new(0, 17) };
    let requests = follower.poll_requests(0);
    assert!(follower.answer_request(requests[1], true));
    for (interval_count, expected) in [(1, &[1][..]), (2, &[1, 3, 4])] {
        let requests = follower.poll_requests(interval_count * RETRY_INTERVAL_MS);
        let heights = BTreeSet::from_iter(requests.iter().map(|(_, height)| height.0));
        assert_eq!(Vec::from_iter(heights), expected);
    }
}

#[test]
fn f4_every_request_of_a_short_lag_is_repeated_until_it_is_answered() {
    let mut follower = Follower::new(0, 16);
    for index in 0..10 {
        let requests = follower.poll_requests(index * RETRY_INTERVAL_MS);
        let heights = BTreeSet::from_iter(requests.iter().map(|(_, height)| height.0));
        assert!(heights.into_iter().eq(1..=16), "attempt {index}: {requests:?}");
    }
}

#[test]
fn f4_only_one_answer_of_a_peer_that_was_asked_is_verified_at_a_time() {
    let (mut follower, (response, _)) = (Follower::new(0, 1), create_response(create_header(0)));
    let requests = (0..5).flat_map(|index| follower.poll_requests(index * RETRY_INTERVAL_MS));
    let asked: BTreeSet<_> = requests.map(|(peer, _)| peer).collect();
    assert!(asked.len() > 1 && !follower.catch_up.handle_response(ValidatorIndex(0), &response));
    assert_eq!(
        asked.iter().filter(|&&peer| follower.catch_up.handle_response(peer, &response)).count(),
        1
    );
    assert_eq!(follower.poll_requests(100 * RETRY_INTERVAL_MS), []);
}

#[test]
fn f4_invalid_answer_or_refusal_is_followed_by_a_new_request_at_once() {
    let mut follower = Follower::new(0, 2);
    let requests = follower.poll_requests(0);
    assert!(follower.answer_request(requests[0], false));
    follower.refuse_request(requests[1]);
    // A refused request is repeated to two peers.
    let heights = Vec::from_iter(follower.poll_requests(0).iter().map(|(_, height)| height.0));
    assert_eq!(heights, [1, 2, 2]);
}

#[test]
fn f4_silent_third_of_the_peers_costs_only_a_few_timeouts() {
    for mut follower in (0..20).map(|seed| Follower::new(seed, 500)) {
        for now_ms in 0..8 * RETRY_INTERVAL_MS {
            for request in
                follower.poll_requests(now_ms).into_iter().filter(|request| request.0.0 % 3 != 0)
            {
                follower.answer_request(request, true);
            }
        }
        assert_eq!((follower.finalized_height, follower.state_sync_count), (Height(500), 0));
    }
}

#[test]
fn f4_one_refusal_starts_a_state_sync_only_after_a_stall() {
    for (finalized_height, expected_count) in [(0, 1), (1, 0)] {
        let mut follower = Follower::new(0, 20);
        let request = follower.poll_requests(0)[0];
        follower.refuse_request(request);
        follower.finalized_height = Height(finalized_height);
        follower.poll_requests(1);
        assert_eq!(follower.state_sync_count, 0);
        follower.poll_requests(60_000);
        assert_eq!(follower.state_sync_count, expected_count);
    }
}

#[test]
fn f4_validator_that_cannot_reduce_a_large_lag_starts_a_state_sync() {
    for (lags, expected_count) in [([200, 210], 1), ([200, 190], 0), ([100, 120], 0)] {
        let mut follower = Follower::new(0, 0);
        for (now_ms, lag) in [0, 2000].into_iter().zip(lags) {
            follower.finalized_height = Height(now_ms / 40);
            follower.target_height = follower.finalized_height + lag;
            follower.poll_requests(now_ms);
        }
        assert_eq!(follower.state_sync_count, expected_count, "lags {lags:?}");
    }
}

#[test]
fn f4_validator_that_follows_the_chain_fetches_only_its_lowest_heights() {
    let held_heights = (2..=12).map(Height).collect();
    let mut follower = Follower { is_next_in_chain: true, held_heights, ..Follower::new(0, 100) };
    assert!(follower.poll_requests(0).iter().map(|(_, height)| height.0).eq([1]));
}

#[test]
fn f4_pruned_history_or_a_very_large_lag_starts_a_state_sync_at_once_and_repeats_it() {
    let mut refused = Follower::new(0, 20);
    for _ in 0..PEER_COUNT {
        refused.poll_requests(0).into_iter().for_each(|request| refused.refuse_request(request));
    }
    for mut follower in [refused, Follower::new(0, 1_000_000)] {
        for (now_ms, expected_count) in [(0, 1), (1, 1), (60_000, 2)] {
            follower.poll_requests(now_ms);
            assert_eq!(follower.state_sync_count, expected_count);
        }
    }
}

#[test]
fn finalized_height_verifies_with_a_proof_that_a_later_key_has_signed() {
    let (committee, system) = (create_committee(), create_proof_system());
    let (finalized, proof) = create_response(*committee.start_header()).0.entry.unwrap();
    let proof = Arc::new(Signed::new(
        proof.value.clone(),
        committee.domain(),
        proof.signer,
        &create_signer(9),
    ));
    assert!(VerifiedProof::verify(&committee, &system, &finalized.batch, proof.clone()).is_err());
    let history = VerifiedHistory::verify(&committee, &system, &finalized, proof).unwrap();
    let mut finality = create_finality();
    finality.apply_history(&mut create_store(), ValidatorIndex(1), history).unwrap();
    let Some(Output::Store(Record::Finalized { proof, .. })) = finality.poll_output() else {
        panic!("the height is not stored")
    };
    assert!(!committee.contains(proof.signer), "the stored proof names an unverified signer");
}

#[test]
fn f4_state_sync_is_requested_again_soon_after_the_links_of_a_partition_open() {
    let mut follower = Follower::new(0, 1000);
    let mut count_state_syncs = |usable_count, monotonic_ms| {
        for peer in 1..=PEER_COUNT {
            follower.peers.usable.set_available(ValidatorIndex(peer), peer <= usable_count);
        }
        follower.poll_requests(monotonic_ms);
        follower.state_sync_count
    };
    let polls =
        [(8, 0), (PEER_COUNT, 499), (PEER_COUNT, 500), (PEER_COUNT, 2499), (PEER_COUNT, 2500)];
    assert_eq!(polls.map(|(count, time_ms)| count_state_syncs(count, time_ms)), [1, 1, 2, 2, 3]);
}
