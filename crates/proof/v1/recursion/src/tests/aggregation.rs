//! Real range proofs.

use silverbrook_types::Height;

use super::HISTORY;
use crate::{AggregationError, Checkpoint, Child, KEY_SET, MAX_RANGE_PROOF_BYTES, RangeStatement};

#[test]
fn ranges_of_different_depths_aggregate_at_constant_size() {
    let (ledger, batches) = &*HISTORY;
    let genesis = ledger.prove_genesis();
    let first_range = KEY_SET.aggregate(&[batches[0].as_child(), batches[1].as_child()]).unwrap();
    let depth_two =
        KEY_SET.aggregate(&[Child::Range(&first_range), batches[2].as_child()]).unwrap();
    // This takes two steps, so the result has depth 4.
    let complete = KEY_SET
        .aggregate(&[Child::Range(&genesis), Child::Range(&depth_two), batches[3].as_child()])
        .unwrap();
    let expected = RangeStatement {
        genesis_root: ledger.descriptor.compute_root(),
        start: Checkpoint::create_origin(&ledger.descriptor),
        end: Checkpoint::State { height: Height(4), root: ledger.state.root() },
    };
    assert_eq!(complete.statement, expected);
    for proof in [&genesis, &first_range, &depth_two, &complete] {
        assert_eq!(KEY_SET.verify_range(proof), Ok(()));
        assert!(proof.proof.len() <= MAX_RANGE_PROOF_BYTES);
    }
}

#[test]
fn invalid_batch_is_named_before_any_proving() {
    let mut damaged = HISTORY.1[1].clone();
    damaged.proof[500] ^= 1;
    let result = KEY_SET.aggregate(&[HISTORY.1[0].as_child(), damaged.as_child()]);
    assert!(matches!(result, Err(AggregationError::InvalidBatch { index: 1, .. })));
    damaged.transition.height = Height(0);
    let result = KEY_SET.aggregate(&[damaged.as_child()]);
    assert_eq!(result, Err(AggregationError::BatchAtGenesis { index: 0 }));
}
