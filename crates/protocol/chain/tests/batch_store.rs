//! A test's prefix is the rule of `docs/protocol.md` that it checks.

use std::sync::Arc;

use silverbrook_chain::{Anchors, BatchStore, VoteLimits};
use silverbrook_types::ChainEvent::{Appended, Committed, Rejected, Reverted, Validated};
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_UNFINALIZED_BATCHES};
use silverbrook_types::*;

const ROOT: BatchRef = BatchRef { height: Height(10), id: BatchId([1; 32]) };
const TERM: Term = Term(3);
const NO_LIMITS: VoteLimits =
    VoteLimits { max_height: Height(u64::MAX), timestamps_ms: 0..=u64::MAX };
const WINDOW: usize = MAX_UNFINALIZED_BATCHES as usize;

fn create_header(batch: BatchRef, timestamp_ms: u64) -> FinalityHeader {
    let (parent, round, batch_digest, state_root, receipt_root, lanes) = Default::default();
    let BatchRef { height, id: batch_id } = batch;
    FinalityHeader {
        height,
        parent,
        batch_id,
        round,
        batch_digest,
        timestamp_ms,
        state_root,
        receipt_root,
        lanes,
        epoch: Default::default(),
        is_seal: false,
        grant_root: None,
        history_root: None,
    }
}

/// Descendants of `parent`, with consecutive timestamps from `first_timestamp_ms` on.
fn create_branch<const N: usize>(
    mut parent: BatchRef,
    first_timestamp_ms: u64,
) -> [Arc<ChainBatch>; N] {
    std::array::from_fn(|index| {
        let batch = ChainBatch::new(parent, first_timestamp_ms + index as u64, Arc::default());
        parent = batch.get_ref();
        Arc::new(batch)
    })
}

/// A block of release 1 without a batch.
fn create_placeholder(BatchRef { height, id }: BatchRef, timestamp_ms: u64) -> Arc<ChainBatch> {
    let round = Round(0);
    let parent = BlockStatement { tip: id, round, parent_tip: id, parent_round: round };
    let value = version_1::Block { round, term: TERM, parent, timestamp_ms, height, payload: None };
    let signed = Signed { value, signer: ValidatorIndex(0), signature: Default::default() };
    borsh::from_slice(&encode(&(signed, None::<Batch>))).unwrap()
}

/// A store whose chain is `batches`, which the leader of `TERM` has broadcast.
fn create_store(batches: &[&Arc<ChainBatch>]) -> BatchStore {
    let mut store = BatchStore::new(Epoch(0), create_header(ROOT, 0), &[]);
    batches.iter().for_each(|&batch| store.insert_batch(batch.clone(), Some(TERM)));
    assert_eq!(follow_branch(&mut store, ROOT.id, TERM).len(), batches.len());
    store
}

fn take_events(store: &mut BatchStore) -> Vec<ChainEvent> {
    std::iter::from_fn(|| store.poll_event(|_| false)).collect()
}

fn propose_tip(tip: BatchId) -> Anchors {
    Anchors { certified: ROOT.id, proposed: Some(tip) }
}

fn certify_tip(tip: BatchId) -> Anchors {
    Anchors { certified: tip, proposed: None }
}

#[track_caller]
fn follow_branch(store: &mut BatchStore, proposed: BatchId, term: Term) -> Vec<ChainEvent> {
    assert_eq!(store.follow_branch(propose_tip(proposed), term), None);
    take_events(store)
}

/// Inserts each batch of `branch` when the store reports it as missing, and then `noise`.
#[track_caller]
fn pull_branch(
    store: &mut BatchStore,
    anchors: Anchors,
    branch: &[Arc<ChainBatch>],
    noise: &[Arc<ChainBatch>],
) {
    for batch in branch.iter().rev() {
        assert_eq!(store.follow_branch(anchors, TERM), Some(batch.id));
        [batch].into_iter().chain(noise).for_each(|batch| store.insert_batch(batch.clone(), None));
    }
    assert_eq!(store.follow_branch(anchors, TERM), None);
}

/// Returns the expected event.
fn finalize_batch(store: &mut BatchStore, batch: &ChainBatch) -> ChainEvent {
    let mut statement = create_header(batch.get_ref(), batch.timestamp_ms);
    statement.is_seal = batch.batch.seal.is_some();
    let (signers, signature, batch, outcomes, checkpoint) = Default::default();
    let certificate = Certificate { statement, signers, signature };
    let finalized =
        Arc::new(FinalizedBatch { certificate, batch, outcomes, checkpoint, history: None });
    store.finalize_batch(finalized.clone());
    ChainEvent::Finalized(finalized)
}

#[test]
fn o1_batches_of_the_leader_are_appended_in_order_of_height_and_once() {
    let (mut store, [first, second]) = (create_store(&[]), create_branch(ROOT, 1));
    store.insert_batch(second.clone(), Some(TERM));
    assert_eq!(follow_branch(&mut store, ROOT.id, TERM), []);
    store.insert_batch(first.clone(), Some(TERM));
    assert_eq!(follow_branch(&mut store, ROOT.id, TERM), [first.clone(), second].map(Appended));
    store.insert_batch(first, None);
    assert_eq!(follow_branch(&mut store, ROOT.id, TERM), []);
}

#[test]
fn o1_missing_ancestors_of_the_anchor_are_reported_newest_first() {
    let (mut store, branch) = (create_store(&[]), create_branch::<3>(ROOT, 1));
    pull_branch(&mut store, propose_tip(branch[2].id), &branch, &[]);
    assert_eq!(take_events(&mut store), branch.map(Appended));
}

#[test]
fn o1_flood_evicts_no_ancestor_of_a_proposed_or_certified_branch_of_full_batches() {
    let key = RequestKey { member: MemberIndex(0), id: RequestId::default() };
    let request = Request::new(key, 0, vec![Operation::OpenAccount; MAX_BATCH_OPERATIONS]);
    let mut full = Batch::default();
    full.requests.push(SignedRequest { request, signature: Default::default() });
    let (full, mut parent) = (Arc::new(full), ROOT);
    let branch: [_; WINDOW] = std::array::from_fn(|index| {
        let batch = Arc::new(ChainBatch::new(parent, index as u64 + 1, full.clone()));
        parent = batch.get_ref();
        batch
    });
    for anchors in [propose_tip(parent.id), certify_tip(parent.id)] {
        let mut store = create_store(&[]);
        pull_branch(&mut store, anchors, &branch, &create_branch::<{ WINDOW + 1 }>(ROOT, 1));
        assert_eq!(store.get_tip(), parent);
    }
}

#[test]
fn o1_certified_branch_may_exceed_the_window() {
    let (mut store, branch) = (create_store(&[]), create_branch::<{ 2 * WINDOW }>(ROOT, 1));
    let tip = branch[2 * WINDOW - 1].get_ref();
    pull_branch(&mut store, certify_tip(tip.id), &branch, &[]);
    assert_eq!(store.get_tip(), tip);
}

#[test]
fn o1_new_term_reverts_the_batches_above_the_anchor_until_a_block_names_them() {
    let [first, second] = create_branch(ROOT, 1);
    let mut store = create_store(&[&first, &second]);
    assert_eq!(follow_branch(&mut store, first.id, TERM.next()), [Reverted(first.height)]);
    assert_eq!(follow_branch(&mut store, second.id, TERM.next()), [Appended(second)]);
}

#[test]
fn o1_anchor_selects_among_the_branches_of_an_equivocating_leader() {
    let [first, second] = create_branch(ROOT, 1);
    let (mut store, [sibling]) =
        (create_store(&[&first, &second]), create_branch(first.get_ref(), 9));
    store.insert_batch(sibling.clone(), Some(TERM));
    assert_eq!(follow_branch(&mut store, first.id, TERM), []);
    assert_eq!(
        follow_branch(&mut store, sibling.id, TERM),
        [Reverted(first.height), Appended(sibling)]
    );
}

#[test]
fn o1_batch_with_a_wrong_height_or_no_later_timestamp_is_never_appended() {
    let [first] = create_branch(ROOT, 5);
    for (parent_height, timestamp_ms) in
        [(first.height, 5), (first.height.next(), 6), (ROOT.height, 6)]
    {
        let [child] = create_branch(BatchRef { height: parent_height, id: first.id }, timestamp_ms);
        let mut store = create_store(&[&first]);
        store.insert_batch(child.clone(), Some(TERM));
        assert_eq!(follow_branch(&mut store, child.id, TERM), []);
    }
}

#[test]
fn o1_full_chain_grows_only_after_finality() {
    let [branch @ .., excess] = create_branch::<{ WINDOW + 1 }>(ROOT, 1);
    let mut store = create_store(&branch.each_ref());
    store.insert_batch(excess.clone(), Some(TERM));
    assert_eq!(follow_branch(&mut store, excess.id, TERM), []);
    let finalized = finalize_batch(&mut store, &branch[0]);
    assert_eq!(follow_branch(&mut store, excess.id, TERM), [finalized, Appended(excess)]);
}

#[test]
fn o3_extension_needs_every_batch_valid_and_the_parent_tip_on_its_path() {
    let ([first, second, third], [sibling]) = (create_branch(ROOT, 1), create_branch(ROOT, 9));
    let mut store = create_store(&[&first, &second, &third]);
    store.insert_batch(sibling.clone(), None);
    store.mark_checked(sibling.id);
    store.mark_checked(second.id);
    assert_eq!(take_events(&mut store), []);
    assert!(!store.may_order(first.id, second.id, &NO_LIMITS));
    store.mark_checked(first.id);
    assert_eq!(take_events(&mut store), [first.clone(), second.clone()].map(Validated));
    for parent_tip in [ROOT.id, first.id, second.id] {
        assert!(store.may_order(parent_tip, second.id, &NO_LIMITS));
    }
    for (parent, tip) in
        [(&second, &first), (&sibling, &second), (&sibling, &sibling), (&second, &third)]
    {
        assert!(!store.may_order(parent.id, tip.id, &NO_LIMITS));
    }
}

#[test]
fn o3_limits_apply_to_every_batch_that_a_block_adds_and_to_no_other() {
    let [first, second, third] = create_branch(ROOT, 1);
    let mut store = create_store(&[&first, &second, &third]);
    store.follow_branch(certify_tip(third.id), TERM);
    // With the last tip that gets a vote, and the one that a leader proposes.
    for (max_height, timestamps_ms, voted, proposed) in [
        (third.height, 2..=3, &third, &third),
        (third.height, 2..=2, &second, &second),
        (second.height, 2..=3, &second, &second),
        (third.height, 3..=3, &first, &third),
        (ROOT.height, 9..=9, &first, &first),
    ] {
        let limits = VoteLimits { max_height, timestamps_ms };
        for tip in [&first, &second, &third] {
            assert_eq!(store.may_order(first.id, tip.id, &limits), tip.height <= voted.height);
        }
        assert_eq!(store.find_orderable_tip(first.id, &limits), Some(proposed.id));
    }
}

#[test]
fn o2_batch_with_a_duplicate_is_rejected_once_and_its_child_never_becomes_valid() {
    let [first, second] = create_branch(ROOT, 1);
    let mut store = create_store(&[&first, &second]);
    [first.id, second.id].into_iter().for_each(|id| store.mark_checked(id));
    assert_eq!(store.poll_event(|batch| batch.id == first.id), Some(Rejected(first.get_ref())));
    assert_eq!(take_events(&mut store), []);
}

#[test]
fn o2_certificate_makes_its_tip_and_the_ancestors_valid() {
    let [first, second, third] = create_branch(ROOT, 1);
    let mut store = create_store(&[&first, &second, &third]);
    store.follow_branch(certify_tip(BatchId::default()), TERM);
    assert_eq!(take_events(&mut store), []);
    store.follow_branch(certify_tip(second.id), TERM);
    assert_eq!(take_events(&mut store), [first, second].map(Validated));
}

#[test]
fn o3_each_batch_is_stored_once_also_across_a_restart() {
    let branch = create_branch::<3>(ROOT, 1);
    let mut store = create_store(&branch.each_ref());
    assert_eq!(store.take_unpersisted(branch[1].id), branch[..2]);
    assert_eq!(store.take_unpersisted(branch[2].id), branch[2..]);
    let mut restarted = BatchStore::new(Epoch(0), create_header(ROOT, 0), &branch);
    assert_eq!(restarted.follow_branch(certify_tip(branch[2].id), TERM), None);
    assert!(restarted.may_order(ROOT.id, branch[2].id, &NO_LIMITS));
    assert_eq!(restarted.take_unpersisted(branch[2].id), []);
}

#[test]
fn o3_flood_evicts_the_earliest_detached_batches_but_none_that_a_vote_promised() {
    let ([promised], flood) = (create_branch(ROOT, 1), create_branch::<1000>(ROOT, 9));
    let mut store = create_store(&[&promised]);
    store.take_unpersisted(promised.id);
    assert_eq!(follow_branch(&mut store, ROOT.id, TERM.next()), [Reverted(ROOT.height)]);
    flood.iter().for_each(|batch| store.insert_batch(batch.clone(), None));
    let is_kept = |batch: &Arc<ChainBatch>| store.get_batch(batch.id).is_some();
    assert!(is_kept(&promised) && !is_kept(&flood[0]));
    assert!(flood.iter().rev().take(WINDOW).all(is_kept));
}

#[test]
fn s4_committed_batches_are_reported_once_and_never_reverted() {
    let [first, second, third] = create_branch(ROOT, 1);
    // Its height and timestamp would fit after `second`.
    let [sibling] = create_branch(BatchRef { height: second.height, ..ROOT }, 9);
    let mut store = create_store(&[&first, &second, &third]);
    store.insert_batch(sibling.clone(), None);
    [&sibling, &second, &second, &first].iter().for_each(|tip| store.commit_through(tip.id));
    let expected = [
        Validated(first),
        Validated(second.clone()),
        Committed(second.height),
        Reverted(second.height),
    ];
    assert_eq!(follow_branch(&mut store, sibling.id, TERM.next()), expected);
    assert_eq!((store.get_committed(), store.get_tip()), (second.get_ref(), second.get_ref()));
}

#[test]
fn s6_seal_has_a_child_only_in_the_next_epoch_and_restricts_no_other_branch() {
    let body = Arc::new(Batch::from_seal(Seal::default()));
    let seal = Arc::new(ChainBatch::new(ROOT, 1, body));
    let ([child], siblings) = (create_branch(seal.get_ref(), 2), create_branch::<2>(ROOT, 9));
    let mut store = create_store(&[&seal]);
    siblings.iter().chain([&child]).for_each(|batch| store.insert_batch(batch.clone(), Some(TERM)));
    for (proposed, tip) in [(&siblings[1], &siblings[1]), (&child, &seal)] {
        follow_branch(&mut store, proposed.id, TERM);
        assert_eq!((store.get_tip(), store.is_sealed()), (tip.get_ref(), tip == &seal));
    }
    let ChainEvent::Finalized(finalized) = finalize_batch(&mut store, &seal) else {
        unreachable!()
    };
    follow_branch(&mut store, child.id, TERM);
    assert_eq!(store.get_tip(), seal.get_ref());
    let mut next = BatchStore::new(Epoch(1), *finalized.header(), std::slice::from_ref(&child));
    assert_eq!(follow_branch(&mut next, child.id, TERM), [Appended(child)]);
}

#[test]
fn f3_finality_keeps_the_descendants_and_drops_every_batch_of_its_height() {
    let ([first, second, third], [sibling]) = (create_branch(ROOT, 1), create_branch(ROOT, 9));
    let mut store = create_store(&[&first, &second, &third]);
    store.insert_batch(sibling.clone(), None);
    store.commit_through(second.id);
    let finalized = finalize_batch(&mut store, &first);
    assert_eq!(take_events(&mut store)[2..], [Committed(second.height), finalized]);
    assert_eq!((store.get_committed(), store.get_tip()), (second.get_ref(), third.get_ref()));
    store.insert_batch(first.clone(), Some(TERM));
    assert_eq!((store.get_batch(first.id), store.get_batch(sibling.id)), (None, None));
}

#[test]
fn f4_height_from_the_history_of_a_peer_reverts_another_branch() {
    let ([first, second], [sibling]) = (create_branch(ROOT, 1), create_branch(ROOT, 9));
    let mut store = create_store(&[&first, &second]);
    let finalized = finalize_batch(&mut store, &sibling);
    assert_eq!(take_events(&mut store), [Reverted(ROOT.height), finalized]);
    assert_eq!((store.get_tip(), store.get_tip_timestamp_ms()), (sibling.get_ref(), 9));
}

#[test]
fn o1_placeholders_of_release_1_link_batches_without_a_height_or_an_event() {
    let (mut store, lower) = (create_store(&[]), create_placeholder(ROOT, 1));
    let [first] = create_branch(lower.get_ref(), 2);
    let upper = create_placeholder(first.get_ref(), 3);
    let [second] = create_branch(upper.get_ref(), 4);
    let branch = [&lower, &first, &upper, &second].map(Arc::clone);
    pull_branch(&mut store, certify_tip(second.id), &branch, &[]);
    let batches = [first.clone(), second];
    let expected = [batches.clone().map(Appended), batches.map(Validated)].concat();
    assert_eq!(take_events(&mut store), expected);
    finalize_batch(&mut store, &first);
    assert!(store.get_batch(lower.id).is_none() && store.is_in_chain(upper.id));
}

#[test]
fn o1_version_1_block_is_accepted_only_under_a_certificate_and_below_any_later_header() {
    let (block, root) = (create_placeholder(ROOT, 1), create_header(ROOT, 0));
    let lanes =
        LaneCommitment { root: Digest::default(), first_height: ROOT.height, replay_cost: 0 };
    let later_root = FinalityHeader { lanes: Some(lanes), ..root };
    for (root, anchors, is_accepted) in [
        (root, certify_tip(block.id), true),
        (root, certify_tip(ROOT.id), false),
        (root, propose_tip(block.id), false),
        (later_root, certify_tip(block.id), false),
    ] {
        let mut store = BatchStore::new(Epoch(0), root, &[]);
        store.follow_branch(anchors, TERM);
        store.insert_batch(block.clone(), Some(TERM));
        assert_eq!(store.get_batch(block.id).is_some(), is_accepted);
    }
}
