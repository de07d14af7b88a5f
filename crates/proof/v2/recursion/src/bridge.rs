//! Continues the aggregate of a ledger that began on circuit 1.

use silverbrook_recursion::KEY_SET as CIRCUIT_1_KEY_SET;
use silverbrook_step::builder::{Builder, Wire};
use silverbrook_step::{ChildKind, Context, RangeSlot, Slot, Span};

use crate::history::{HistoryStart, start_history};
use crate::{AggregationError, BRIDGED_KEY_SET, Checkpoint, RangeProof};

/// Verifies a range of circuit 1 that leads from the genesis proof to a state.
#[derive(Clone)]
pub struct BridgeSlot(pub RangeSlot);

/// Restates `aggregate`, a range of circuit 1 from the origin, under [`BRIDGED_KEY_SET`]. Its last
/// height becomes the `switch_height` of every later checkpoint. Runs on the current rayon pool.
pub fn prove_bridge(aggregate: &RangeProof) -> Result<RangeProof, AggregationError> {
    let statement = aggregate.statement;
    if !matches!(
        (statement.start, statement.end),
        (Checkpoint::Genesis(_), Checkpoint::State { .. })
    ) {
        return Err(AggregationError::IncompleteAggregate);
    }
    let range = (CIRCUIT_1_KEY_SET.verify_range(aggregate))
        .and_then(|()| CIRCUIT_1_KEY_SET.create_range_slot(aggregate))
        .map_err(|source| AggregationError::InvalidRange { index: 0, source })?;
    BRIDGED_KEY_SET.prove_step(start_history(statement), &[&HistoryStart(BridgeSlot(range))])
}

impl BridgeSlot {
    /// Returns a slot with every value zero, for key generation.
    pub fn create_blank() -> Self {
        let key_set = &*CIRCUIT_1_KEY_SET;
        Self(RangeSlot::create_blank(
            key_set.get_layouts()[0].shape,
            key_set.get_path(0).siblings.len(),
        ))
    }
}

impl Slot for BridgeSlot {
    fn get_kind(&self) -> ChildKind {
        ChildKind::Bridge
    }

    fn verify_child(&self, builder: &mut Builder, context: &Context) -> Span<Wire> {
        // A constant, so that neither a prover nor the quorum chooses the circuits that are continued.
        let key_set_root = builder.pack_constants(&CIRCUIT_1_KEY_SET.get_root());
        let [start, end] = self.0.verify_child(builder, &Context { key_set_root, ..*context });
        // Circuit 1 is sound only from a genesis whose quotas fit the tree.
        builder.assert_equal(start.kind, Checkpoint::GENESIS_KIND, "bridge start");
        builder.assert_equal(end.kind, Checkpoint::STATE_KIND, "bridge end");
        [start, end]
    }
}
