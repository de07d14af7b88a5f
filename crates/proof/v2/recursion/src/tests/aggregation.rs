//! Real range proofs, and the choice of steps.

use itertools::Itertools;
use p3_field::PrimeField32;
use silverbrook_stark::Val;
use silverbrook_stark::hash::encode_state_root;
use silverbrook_step::{ChildKind, choose_step};
use silverbrook_tables::SizeClass;
use silverbrook_types::limits::MAX_HEIGHT;
use silverbrook_types::{Digest, GenesisRoot, Height, StateRoot};

use super::{FIRST_RANGE, HISTORY};
use crate::layouts::{BRANCH, LEAF, MIN_STEP_BATCHES};
use crate::testing::TestLedger;
use crate::{
    AggregationError, Checkpoint, Child, HistoryCheckpoint, KEY_SET, MAX_RANGE_PROOF_BYTES,
    MAX_STEP_BATCHES, MAX_STEP_RANGES, RangeError, RangeProof, RangeStatement,
};

fn count_steps(mut children: Vec<ChildKind>) -> usize {
    let mut step_count = 0;
    while let Some((run, kind)) = choose_step(KEY_SET.get_layouts(), &children) {
        children.splice(run, [kind]);
        step_count += 1;
    }
    assert!(matches!(children[..], [ChildKind::Range(_)]), "{children:?}");
    step_count
}

#[test]
fn ranges_of_different_depths_aggregate_at_constant_size() {
    let (ledger, batches) = &*HISTORY;
    let genesis = ledger.prove_genesis();
    let first_three =
        KEY_SET.aggregate(&[Child::Range(&FIRST_RANGE), batches[2].as_child()]).unwrap();
    let complete = KEY_SET
        .aggregate(&[Child::Range(&genesis), Child::Range(&first_three), batches[3].as_child()])
        .unwrap();
    let expected = RangeStatement {
        genesis_root: ledger.descriptor.compute_root(),
        start: Checkpoint::create_origin(&ledger.descriptor),
        end: Checkpoint::History(ledger.prover.checkpoint),
    };
    assert_eq!(complete.statement, expected);
    for proof in [&genesis, &FIRST_RANGE, &first_three, &complete] {
        assert_eq!(KEY_SET.verify_range(proof), Ok(()));
        assert!(proof.proof.len() <= MAX_RANGE_PROOF_BYTES);
    }
}

#[test]
fn range_proof_holds_only_for_its_statement() {
    let statement = FIRST_RANGE.statement;
    let Checkpoint::History(end) = statement.end else { unreachable!() };
    let verify = |statement| {
        KEY_SET.verify_range(&RangeProof { statement, proof: FIRST_RANGE.proof.clone() })
    };
    let end_at = |end| RangeStatement { end: Checkpoint::History(end), ..statement };
    // This state has the height and the digest of the real end, and differs only in its kind.
    let root = encode_state_root(statement.end.encode().unwrap().digest);
    for changed in [
        RangeStatement { genesis_root: GenesisRoot([1; 32]), ..statement },
        RangeStatement { start: Checkpoint::create_origin(&HISTORY.0.descriptor), ..statement },
        RangeStatement { start: statement.end, ..statement },
        RangeStatement { end: Checkpoint::State { height: end.height, root }, ..statement },
        end_at(HistoryCheckpoint { height: end.height.next(), ..end }),
        end_at(HistoryCheckpoint { height: end.height + (1 << 20), ..end }),
        end_at(HistoryCheckpoint { root: HISTORY.0.state.root(), ..end }),
        end_at(HistoryCheckpoint { history_root: HISTORY.1[1].start.history_root, ..end }),
        end_at(HistoryCheckpoint { member_count: 3, ..end }),
        end_at(HistoryCheckpoint { switch_height: Height(1), ..end }),
    ] {
        assert!(matches!(verify(changed), Err(RangeError::Stark(_))), "{changed:?}");
    }

    // Each of these would be reduced modulo the field order.
    for height in [Height(MAX_HEIGHT), Height(u64::from(Val::ORDER_U32) << 20)] {
        let expected = Err(RangeError::Height(height));
        assert_eq!(verify(end_at(HistoryCheckpoint { height, ..end })), expected);
        assert_eq!(verify(end_at(HistoryCheckpoint { switch_height: height, ..end })), expected);
    }
    let member_count = end.member_count + Val::ORDER_U32;
    let result = verify(end_at(HistoryCheckpoint { member_count, ..end }));
    assert_eq!(result, Err(RangeError::MemberCount(member_count)));
    for changed in [
        HistoryCheckpoint { root: StateRoot([0xff; 32]), ..end },
        HistoryCheckpoint { history_root: Digest([0xff; 32]), ..end },
    ] {
        assert!(matches!(verify(end_at(changed)), Err(RangeError::Root(_))));
    }
}

#[test]
fn malformed_range_proof_is_refused() {
    let bytes = &FIRST_RANGE.proof;
    let verify = |proof: Vec<u8>| KEY_SET.verify_range(&RangeProof { proof, ..*FIRST_RANGE });
    assert_eq!(verify(vec![0]), Err(RangeError::MissingKeyIndex));
    let key_count = KEY_SET.get_layouts().len();
    let with_key = |index: usize| verify(KEY_SET.encode_proof(index, &bytes[2..]));
    assert_eq!(with_key(key_count), Err(RangeError::UnknownKey { index: key_count, key_count }));
    assert!(with_key(0).is_err() && with_key(key_count - 1).is_err());
    assert!(verify(bytes[..bytes.len() - 32].to_vec()).is_err());
    assert!(verify([&bytes[..], &[0; 32]].concat()).is_err());
}

#[test]
fn invalid_children_are_named_before_any_proving() {
    let batches = &HISTORY.1;
    let range = Child::Range(&FIRST_RANGE);
    assert_eq!(KEY_SET.aggregate(&[range; 0]), Err(AggregationError::NoChildren));
    assert_eq!(KEY_SET.aggregate(&[range]).as_ref(), Ok(&*FIRST_RANGE));
    for child in [batches[3].as_child(), batches[1].as_child(), range] {
        assert!(matches!(
            KEY_SET.aggregate(&[range, child]),
            Err(AggregationError::NotAdjacent { index: 1, .. })
        ));
    }
    let foreign = TestLedger::new(3, 1).prove_next_batch(0);
    assert!(matches!(
        KEY_SET.aggregate(&[range, foreign.as_child()]),
        Err(AggregationError::OtherLedger { index: 1, .. })
    ));

    let mut damaged = batches[2].clone();
    damaged.proof[500] ^= 1;
    assert!(matches!(
        KEY_SET.aggregate(&[range, damaged.as_child()]),
        Err(AggregationError::InvalidBatch { index: 1, .. })
    ));
    let start = batches[2].start;
    for (field, start) in [
        ("height", HistoryCheckpoint { height: Height(u64::MAX), ..start }),
        ("height", HistoryCheckpoint { height: Height(1), ..start }),
        ("root", HistoryCheckpoint { root: batches[1].start.root, ..start }),
        ("history_root", HistoryCheckpoint { history_root: Digest::default(), ..start }),
        ("member_count", HistoryCheckpoint { member_count: 3, ..start }),
        ("switch_height", HistoryCheckpoint { switch_height: Height(MAX_HEIGHT), ..start }),
    ] {
        let batch = crate::testing::ProvedBatch { start, ..batches[2].clone() };
        let expected = AggregationError::StartMismatch { index: 0, field };
        assert_eq!(KEY_SET.aggregate(&[batch.as_child()]), Err(expected));
    }
    let junk = RangeProof { proof: vec![0; 1000], ..*FIRST_RANGE };
    assert!(matches!(
        KEY_SET.aggregate(&[Child::Range(&junk)]),
        Err(AggregationError::InvalidRange { index: 0, .. })
    ));
}

#[test]
fn any_sequence_of_children_reduces_to_one_range() {
    let ranges = [&LEAF, &BRANCH].map(ChildKind::Range);
    let kinds = SizeClass::ALL.map(ChildKind::Batch).into_iter().chain(ranges);
    for children in (0..4).map(|_| kinds.clone()).multi_cartesian_product() {
        assert!(count_steps(children.clone()) <= 4, "{children:?}");
    }
}

#[test]
fn documented_mixes_take_one_step() {
    let assert_one_step = |kinds: &[ChildKind], count| {
        for children in kinds.iter().copied().combinations_with_replacement(count) {
            assert_eq!(count_steps(children.clone()), 1, "{children:?}");
        }
    };
    let kinds = SizeClass::ALL.map(ChildKind::Batch);
    for neighbours in kinds[..kinds.len() - 1].windows(3) {
        (1..=MAX_STEP_BATCHES).for_each(|count| assert_one_step(neighbours, count));
    }
    (1..=MIN_STEP_BATCHES).for_each(|count| assert_one_step(&kinds, count));
    let ranges = [&LEAF, &BRANCH].map(ChildKind::Range);
    (2..=MAX_STEP_RANGES).for_each(|count| assert_one_step(&ranges, count));
    assert_eq!(count_steps(vec![ranges[1], kinds[0], kinds[1], kinds[1], kinds[0]]), 1);
    assert_eq!(
        count_steps(vec![kinds[3]; MAX_STEP_BATCHES * MAX_STEP_RANGES]),
        MAX_STEP_RANGES + 1
    );
}

#[test]
fn leaf_of_any_size_classes_takes_at_most_three_steps() {
    // Each octal digit of a code is a size class. The stride is a prime.
    let codes = (0..1_usize << (3 * MAX_STEP_BATCHES)).step_by(499_979);
    let count_leaf_steps = |code: usize| {
        let classes = (0..MAX_STEP_BATCHES).map(|index| SizeClass::ALL[code >> (3 * index) & 7]);
        count_steps(classes.map(ChildKind::Batch).collect())
    };
    assert_eq!(codes.map(count_leaf_steps).max(), Some(3));
}
