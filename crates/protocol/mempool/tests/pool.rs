//! Fairness, back-pressure, deduplication, and what the leader owes.

use std::sync::Arc;

use silverbrook_mempool::{Mempool, Overloaded, Source, WatchLimits, WatchList, Watcher};
use silverbrook_types::*;
use silverbrook_types::{ApprovedChange, ChangeError, Ed25519PublicKey};

const NOW: Time = Time { monotonic_ms: 0, unix_ms: 1000 };

/// The mempool checks no signature itself.
struct AcceptingScheme;

impl RequestScheme for AcceptingScheme {
    fn get_request_key(&self, _: MemberIndex) -> Option<Ed25519PublicKey> {
        Some(Ed25519PublicKey::default())
    }

    fn check_changes(&self, changes: &[ApprovedChange], _: u64) -> Vec<Result<(), ChangeError>> {
        vec![Ok(()); changes.len()]
    }

    fn verify_requests(&self, _: &[(MemberIndex, Digest, Ed25519Signature)]) -> bool {
        true
    }
}

fn create_members() -> MemberRegistry {
    MemberRegistry::with_scheme(Default::default(), 4, Arc::new(AcceptingScheme))
}

/// A mempool and its watch list, which follow one chain. Each member's fair share is 1,000 a second.
struct Fixture {
    mempool: Mempool,
    watches: WatchList,
    now: Time,
}

impl Fixture {
    fn new(capacity: usize) -> Self {
        let limits = WatchLimits {
            member_count: 4,
            leader_timeout_ms: 1000,
            floor_operations_per_second: 4000,
        };
        let mempool = Mempool::new(4, capacity, RecoveredState::default());
        Self { mempool, watches: WatchList::new(limits), now: NOW }
    }

    fn insert(&mut self, signed: &SignedRequest, source: Source) -> Result<(), Overloaded> {
        let verified = signed.clone().verify(&create_members()).unwrap();
        self.mempool.insert(self.now, verified, source, self.watches.usage())?;
        self.watches.watch_local(&self.mempool, signed.request.key.member);
        Ok(())
    }

    /// Returns the time since which the batch was owed.
    fn append_batch(&mut self, height: u64, requests: &[SignedRequest]) -> Option<u64> {
        let appended = create_batch(height, 1000, requests);
        self.mempool.handle_chain_event(&ChainEvent::Validated(appended.clone()));
        self.watches.append_batch(self.now, &appended.batch, &self.mempool)
    }

    fn revert_above(&mut self, height: u64) {
        self.mempool.handle_chain_event(&ChainEvent::Reverted(Height(height)));
    }

    fn finalize_batch(&mut self, appended: &ChainBatch) {
        let (ledger, signers, signature) = Default::default();
        let mut certificate =
            Certificate { statement: FinalityHeader::genesis(ledger), signers, signature };
        certificate.statement.height = appended.height;
        certificate.statement.timestamp_ms = appended.timestamp_ms;
        let (batch, outcomes) = (appended.batch.clone(), Vec::new());
        let finalized =
            FinalizedBatch { certificate, batch, outcomes, checkpoint: None, history: None };
        self.mempool.handle_chain_event(&ChainEvent::Finalized(Arc::new(finalized)));
    }

    /// Submits full requests of member 0 from `first_id` on, and counts them until one is refused.
    fn count_admitted(&mut self, first_id: u8) -> usize {
        let admit = |&id: &u8| self.insert(&create_request(0, id, 1024), Source::Local).is_ok();
        (first_id..=u8::MAX).take_while(admit).count()
    }

    fn select_members(&self, operation_limit: usize) -> Vec<u16> {
        let selected =
            self.mempool.select_requests(self.now, self.watches.usage(), 1000, operation_limit);
        selected.iter().map(|(_, signed)| signed.request.key.member.0).collect()
    }
}

fn create_request(member: u16, id: u8, cost: usize) -> SignedRequest {
    let key = RequestKey { member: MemberIndex(member), id: RequestId([id; 16]) };
    let request = Request::new(key, 5000, vec![Operation::OpenAccount; cost - 4]);
    SignedRequest { request, signature: Default::default() }
}

fn create_batch(height: u64, timestamp_ms: u64, requests: &[SignedRequest]) -> Arc<ChainBatch> {
    let parent = BatchRef { height: Height(height - 1), id: BatchId::default() };
    Arc::new(ChainBatch::new(parent, timestamp_ms, Arc::new(Batch::new(requests.to_vec()))))
}

#[test]
fn backlog_of_one_member_neither_delays_nor_refuses_another() {
    let mut fixture = Fixture::new(200);
    let results = (0..30).map(|id| fixture.insert(&create_request(0, id, 10), Source::Forwarded));
    assert_eq!(results.filter(|result| *result == Err(Overloaded)).count(), 10);
    fixture.insert(&create_request(3, 0, 10), Source::Forwarded).unwrap();
    assert_eq!(fixture.select_members(18), [0, 3, 0]);
}

#[test]
fn small_requests_pass_a_large_one_only_while_it_would_raise_the_rank_by_over_a_quarter() {
    let mut fixture = Fixture::new(1 << 20);
    for (id, cost) in (0..).zip([200, 10, 200, 10]) {
        fixture.insert(&create_request(0, id, cost), Source::Forwarded).unwrap();
    }
    let select_sequences = |Fixture { mempool, watches, now }: &Fixture| {
        let selected = mempool.select_requests(*now, watches.usage(), 1000, 1000);
        selected.iter().map(|&(sequence, _)| sequence).collect::<Vec<_>>()
    };
    assert_eq!(select_sequences(&fixture), [1, 3, 0, 2]);
    fixture.append_batch(1, &[create_request(0, 9, 1000)]);
    assert_eq!(select_sequences(&fixture), [0, 1, 2, 3]);
}

#[test]
fn replacing_a_queued_request_does_not_bypass_the_capacity() {
    let mut fixture = Fixture::new(4096);
    for id in 0..200 {
        let mut expiring = create_request(0, id, 5);
        expiring.request.expiry_ms = NOW.unix_ms;
        fixture.insert(&expiring, Source::Forwarded).unwrap();
    }
    assert_eq!(fixture.mempool.count_operations(), 200);
    fixture.now.unix_ms += 1;
    let results =
        (0..200).map(|id| fixture.insert(&create_request(0, id, 1024), Source::Forwarded));
    assert_eq!(results.filter(Result::is_ok).count(), 4);
}

#[test]
fn local_backlog_is_limited_to_a_burst_and_what_was_recently_ordered() {
    let mut fixture = Fixture::new(1 << 20);
    assert_eq!(fixture.count_admitted(0), 32);
    fixture.insert(&create_request(1, 0, 1024), Source::Local).unwrap();
    let requests = fixture.mempool.take_unforwarded(4 * 1024);
    fixture.append_batch(1, &requests);
    assert_eq!(fixture.count_admitted(32), 4 + 5 * 4);
    let requests = fixture.mempool.take_unforwarded(24 * 1024);
    fixture.append_batch(2, &requests);
    fixture.now.monotonic_ms = 4900;
    assert_eq!(fixture.count_admitted(64), 5);
}

#[test]
fn forwarded_backlog_may_exceed_the_burst_allowance() {
    let mut fixture = Fixture::new(1 << 20);
    for id in 0..100 {
        assert_eq!(fixture.insert(&create_request(0, id, 1024), Source::Forwarded), Ok(()));
    }
}

#[test]
fn repeated_forwards_start_with_a_light_member_behind_a_backlog() {
    let mut fixture = Fixture::new(1 << 20);
    fixture.count_admitted(0);
    fixture.insert(&create_request(1, 0, 10), Source::Local).unwrap();
    fixture.insert(&create_request(2, 0, 10), Source::Forwarded).unwrap();
    let requests = fixture.mempool.collect_waiting_local(NOW, fixture.watches.usage(), 0, 2048);
    let members: Vec<_> = requests.iter().map(|signed| signed.request.key.member.0).collect();
    assert_eq!(members, [1, 0, 0]);
}

#[test]
fn large_request_passes_small_ones_once_it_has_waited_for_its_fair_share() {
    let mut fixture = Fixture::new(1 << 20);
    fixture.insert(&create_request(0, 0, 1024), Source::Forwarded).unwrap();
    fixture.insert(&create_request(1, 0, 100), Source::Forwarded).unwrap();
    assert_eq!(fixture.select_members(2048), [1, 0]);
    fixture.now.monotonic_ms = 1000;
    fixture.append_batch(1, &[create_request(1, 1, 100)]);
    assert_eq!(fixture.select_members(2048), [0, 1]);
}

#[test]
fn local_request_of_a_reverted_batch_is_forwarded_again() {
    let mut fixture = Fixture::new(200);
    fixture.insert(&create_request(1, 1, 10), Source::Local).unwrap();
    let requests = fixture.mempool.take_unforwarded(100);
    fixture.append_batch(1, &requests);
    assert_eq!(fixture.mempool.count_operations(), 0);
    assert!(fixture.mempool.has_duplicate(&create_batch(2, 1001, &requests)));
    fixture.revert_above(0);
    assert!(!fixture.mempool.has_duplicate(&create_batch(1, 1001, &requests)));
    assert_eq!(fixture.mempool.take_unforwarded(100), requests);
}

#[test]
fn finalized_request_is_a_duplicate_until_it_expires() {
    let (mut fixture, requests) = (Fixture::new(200), [create_request(1, 1, 10)]);
    fixture.finalize_batch(&create_batch(1, 1000, &requests));
    fixture.finalize_batch(&create_batch(2, 4999, &[]));
    fixture.insert(&requests[0], Source::Local).unwrap();
    assert_eq!(fixture.mempool.count_operations(), 0);
    assert!(fixture.mempool.has_duplicate(&create_batch(3, 5000, &requests)));
    assert!(!fixture.mempool.has_duplicate(&create_batch(3, 5001, &requests)));
}

#[test]
fn request_submitted_while_ordered_is_pending_only_if_its_batch_is_reverted() {
    let (mut fixture, requests) = (Fixture::new(200), [1, 2].map(|id| create_request(1, id, 10)));
    fixture.append_batch(1, &requests[..1]);
    fixture.append_batch(2, &requests[1..]);
    requests.iter().for_each(|signed| fixture.insert(signed, Source::Local).unwrap());
    assert_eq!(fixture.mempool.count_operations(), 0);
    fixture.revert_above(1);
    fixture.finalize_batch(&create_batch(1, 1000, &requests[..1]));
    assert_eq!(fixture.mempool.take_unforwarded(100), requests[1..]);
}

/// Rule R3. The batch holds 800 of each of two other members, in requests of `filler_cost`.
#[test]
fn only_requests_of_a_lower_rank_excuse_a_delay_and_only_beyond_the_fair_share() {
    for (watched_cost, filler_cost, expected_ms) in [(500, 100, 0), (1024, 100, 400), (512, 800, 0)]
    {
        let mut fixture = Fixture::new(1 << 20);
        fixture.insert(&create_request(0, 0, watched_cost), Source::Local).unwrap();
        fixture.now.monotonic_ms = 900;
        fixture.append_batch(1, &[1, 2].map(|member| create_request(member, u8::MAX, 5)));
        let start_ms = fixture.watches.get_earliest_ms().unwrap();
        let ids = 0..(800 / filler_cost) as u8;
        let fillers =
            ids.flat_map(|id| [1, 2].map(|member| create_request(member, id, filler_cost)));
        assert_eq!(fixture.append_batch(2, &fillers.collect::<Vec<_>>()), None);
        assert_eq!(fixture.watches.get_earliest_ms(), Some(start_ms + expected_ms));
    }
}

#[test]
fn report_is_met_by_its_request_or_by_a_quantum_of_its_member() {
    let (mut fixture, reported) = (Fixture::new(1 << 20), create_request(0, 0, 10));
    let watcher = Watcher::Peer { reporter: ValidatorIndex(2), is_sample: false };
    fixture.watches.watch_request(watcher, &reported, 0);
    assert_eq!(
        fixture.append_batch(1, &[create_request(0, 1, 1024), create_request(1, 1, 1024)]),
        None
    );
    assert_eq!(fixture.append_batch(2, &[create_request(0, 2, 1024)]), Some(0));
    assert!(!fixture.watches.has_watch(watcher));
    fixture.watches.watch_request(watcher, &reported, 0);
    assert_eq!(fixture.append_batch(3, &[reported]), Some(0));
    assert_eq!(fixture.watches.get_earliest_ms(), None);
}
