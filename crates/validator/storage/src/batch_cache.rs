//! Decoded batches. After a failover, thousands of retried requests are in the same few batches.

use std::sync::Arc;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use silverbrook_types::{FinalizedBatch, Height, Operation, RowOutcome, SignedRequest};

use crate::Result;

const CAPACITY_BYTES: u64 = 16 << 20;
const EXPECTED_BATCH_COUNT: usize = 64;

pub(crate) struct BatchCache(Cache<Height, Arc<FinalizedBatch>, ByteWeighter>);

#[derive(Clone)]
struct ByteWeighter;

impl BatchCache {
    pub fn new() -> Self {
        // One shard, because a batch larger than a shard's capacity would not be cached.
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(EXPECTED_BATCH_COUNT)
            .weight_capacity(CAPACITY_BYTES)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self(Cache::with_options(options, ByteWeighter, hasher, lifecycle))
    }

    pub fn get_batch(
        &self,
        height: Height,
        read_batch: impl FnOnce(Height) -> Result<Arc<FinalizedBatch>>,
    ) -> Result<Arc<FinalizedBatch>> {
        self.0.get_or_insert_with(&height, || read_batch(height))
    }
}

impl Weighter<Height, Arc<FinalizedBatch>> for ByteWeighter {
    fn weight(&self, _: &Height, finalized: &Arc<FinalizedBatch>) -> u64 {
        // An extension takes about twice the length of its encoding in memory.
        let count_bytes = |signed: &SignedRequest| {
            size_of::<SignedRequest>() + 2 * signed.request.count_extension_bytes()
        };
        let request_bytes: usize = finalized.batch.requests.iter().map(count_bytes).sum();
        let operation_bytes = finalized.outcomes.len() * size_of::<(Operation, RowOutcome)>();
        (size_of::<FinalizedBatch>() + request_bytes + operation_bytes) as u64
    }
}
