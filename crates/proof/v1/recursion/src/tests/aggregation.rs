//! Real range proofs, the keys and the choice of steps.

use itertools::Itertools;
use silverbrook_circuit::SizeClass;
use silverbrook_types::limits::MAX_HEIGHT;
use silverbrook_types::{GenesisRoot, Height, StateRoot};

use super::{FIRST_RANGE, HISTORY};
use crate::genesis::ChunkClass;
use crate::keys::KEY_SET;
use crate::recipe::{ChildKind, RECIPES, choose_step};
use crate::testing::TestLedger;
use crate::{
    AggregationError, Checkpoint, Child, MAX_RANGE_PROOF_BYTES, RangeError, RangeProof,
    RangeStatement, aggregate, generate_key_file, verify_range,
};

fn count_steps(mut children: Vec<ChildKind>) -> usize {
    let mut step_count = 0;
    while let Some(run) = choose_step(&children) {
        children.splice(run, [ChildKind::Range]);
        step_count += 1;
    }
    assert_eq!(children, [ChildKind::Range]);
    step_count
}

#[test]
fn compiled_keys_match_the_circuits() {
    let is_current = generate_key_file() == include_str!("../keys.txt");
    assert!(
        is_current,
        "run `cargo run --release -p silverbrook-recursion --example generate_keys`"
    );
}

#[test]
fn every_layer_has_100_proven_bits() {
    let step_key = KEY_SET.get_verifying_key(0).unwrap();
    let chunks = ChunkClass::ALL.map(|class| class.create_verifying_key().compute_security_bits());
    let batches = SizeClass::ALL.map(|class| class.verifying_key().compute_security_bits());
    let step = step_key.compute_security_bits();
    println!("step: {step:.2}, chunks: {chunks:.2?}, batches: {batches:.2?}");
    assert!(chunks.into_iter().chain(batches).chain([step]).all(|bits| bits >= 100.0));
    let size_bound = step_key.max_proof_size();
    assert!(size_bound < MAX_RANGE_PROOF_BYTES, "a proof can have {size_bound} bytes");
}

#[test]
fn ranges_of_different_depths_aggregate_at_constant_size() {
    let (ledger, batches) = &*HISTORY;
    let genesis = ledger.prove_genesis();
    let depth_two = aggregate(&[Child::Range(&FIRST_RANGE), batches[2].as_child()]).unwrap();
    // This takes two steps, so the result has depth 4.
    let complete =
        aggregate(&[Child::Range(&genesis), Child::Range(&depth_two), batches[3].as_child()])
            .unwrap();
    let expected = RangeStatement {
        genesis_root: ledger.descriptor.compute_root(),
        start: Checkpoint::create_origin(&ledger.descriptor),
        end: Checkpoint::State { height: Height(4), root: ledger.state.root() },
    };
    assert_eq!(complete.statement, expected);
    for proof in [&genesis, &FIRST_RANGE, &depth_two, &complete] {
        assert_eq!(verify_range(proof), Ok(()));
        assert!(proof.proof.len() <= MAX_RANGE_PROOF_BYTES);
    }
}

#[test]
fn range_proof_holds_only_for_its_statement() {
    let statement = FIRST_RANGE.statement;
    let Checkpoint::State { height, root } = statement.end else { unreachable!() };
    let verify =
        |statement| verify_range(&RangeProof { statement, proof: FIRST_RANGE.proof.clone() });
    let end_at =
        |height, root| RangeStatement { end: Checkpoint::State { height, root }, ..statement };
    for changed in [
        RangeStatement { genesis_root: GenesisRoot([1; 32]), ..statement },
        RangeStatement { start: Checkpoint::create_origin(&HISTORY.0.descriptor), ..statement },
        RangeStatement { start: statement.end, ..statement },
        end_at(height.next(), root),
        end_at(height + (1 << 20), root),
        end_at(height, HISTORY.0.state.root()),
    ] {
        assert!(matches!(verify(changed), Err(RangeError::Stark(_))), "{changed:?}");
    }
    let aliased_height =
        height + (u64::from(<silverbrook_stark::Val as p3_field::PrimeField32>::ORDER_U32) << 20);
    for height in [Height(MAX_HEIGHT), aliased_height] {
        assert_eq!(verify(end_at(height, root)), Err(RangeError::Height(height)));
    }
    assert!(matches!(verify(end_at(height, StateRoot([0xff; 32]))), Err(RangeError::Root(_))));
}

#[test]
fn malformed_range_proof_is_refused() {
    let bytes = &FIRST_RANGE.proof;
    let verify = |proof: Vec<u8>| verify_range(&RangeProof { proof, ..*FIRST_RANGE });
    assert_eq!(verify(Vec::new()), Err(RangeError::Empty));
    let key_count = RECIPES.len();
    let with_key = |index: usize| verify([&[index as u8], &bytes[1..]].concat());
    assert_eq!(with_key(key_count), Err(RangeError::UnknownKey { index: key_count, key_count }));
    assert!(with_key(0).is_err());
    assert!(verify(bytes[..bytes.len() - 32].to_vec()).is_err());
    assert!(verify([&bytes[..], &[0; 32]].concat()).is_err());
}

#[test]
fn invalid_children_are_named_before_any_proving() {
    let batches = &HISTORY.1;
    let range = Child::Range(&FIRST_RANGE);
    assert_eq!(aggregate(&[]), Err(AggregationError::NoChildren));
    assert_eq!(aggregate(&[range]).as_ref(), Ok(&*FIRST_RANGE));
    for child in [batches[3].as_child(), batches[1].as_child(), range] {
        assert!(matches!(
            aggregate(&[range, child]),
            Err(AggregationError::NotAdjacent { index: 1, .. })
        ));
    }
    let foreign = TestLedger::new(3, 1).prove_next_batch(0);
    assert!(matches!(
        aggregate(&[range, foreign.as_child()]),
        Err(AggregationError::OtherLedger { index: 1, .. })
    ));

    let mut damaged = batches[2].clone();
    damaged.proof[500] ^= 1;
    assert!(matches!(
        aggregate(&[range, damaged.as_child()]),
        Err(AggregationError::InvalidBatch { index: 1, .. })
    ));
    damaged.transition.height = Height(0);
    assert_eq!(
        aggregate(&[damaged.as_child()]),
        Err(AggregationError::BatchAtGenesis { index: 0 })
    );
    let junk = RangeProof { proof: vec![0; 1000], ..*FIRST_RANGE };
    assert!(matches!(
        aggregate(&[Child::Range(&junk)]),
        Err(AggregationError::InvalidRange { index: 0, .. })
    ));
}

#[test]
fn any_sequence_of_children_reduces_to_one_range() {
    let kinds = SizeClass::ALL.map(ChildKind::Batch).into_iter().chain([ChildKind::Range]);
    for children in (0..4).map(|_| kinds.clone()).multi_cartesian_product() {
        assert!(count_steps(children.clone()) <= 4, "{children:?}");
    }
}

#[test]
fn steady_load_takes_the_fewest_steps() {
    let [small, medium, large] = [3, 4, 5].map(|index| ChildKind::Batch(SizeClass::ALL[index]));
    for children in
        (0..crate::MAX_STEP_BATCHES).map(|_| [small, medium, large]).multi_cartesian_product()
    {
        assert_eq!(count_steps(children), 1);
    }
    // A step replaces at most `width` proofs by one.
    let width = crate::MAX_STEP_RANGES;
    assert_eq!(count_steps(vec![large; width * width]), width + 1);
    assert_eq!(count_steps(vec![ChildKind::Range; 3 * width - 2]), 3);
}
