# A damaged batch at the aggregate's height blocks state sync

**Found** by a model-made test of storage at dc6562b1. All disks were lost, and the only backup had a damaged batch at the height of its snapshot and its aggregate.
After the restart, the other validators stayed at height 0, and nothing was saved in 140 s.

**Cause.** An offer of state sync needs the certificate at the aggregate's height, and a snapshot at or below it. [The earlier fix](store9-snapshot-without-its-batch.md) writes a new snapshot, but the aggregate never reaches it:
`get_checkpoint` reads the lost batch for the start of the next height. By reading, any lost batch above the aggregate does the same.

**Fix.** That checkpoint comes from the aggregate's own statement if the batch is lost. Nothing replaces a lost batch above the aggregate, so a restart is proposed [below it](../manifests.md).

**Test:** `peers_sync_from_a_validator_that_lost_the_batch_of_its_aggregate` and `usable_height_ends_below_a_lost_batch_that_the_aggregate_does_not_cover`.
