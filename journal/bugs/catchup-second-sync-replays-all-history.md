# A second state sync could fetch the whole history

**Found by** a model-made tester, and seen on two of 400 validators.

**Cause.** The sync started from the read store's state, which was at genesis while it loaded the first sync's snapshot. A second sync was needed because the first ended at the aggregate of its start.

**Fix.** A sync hands its state to the read store, waits until that store has the finalized height, and reads from storage any batch that storage has finalized. It also
[follows the aggregate](../state-sync.md#one-sync-is-enough), so a second one is rare.

**Test.** `sync_fetches_no_height_that_storage_holds`, `long_sync_ends_at_the_aggregate_that_peers_have_reached_meanwhile`.
