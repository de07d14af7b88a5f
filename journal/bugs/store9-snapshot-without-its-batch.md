# Other users of a snapshot still needed the batch at its height

**Found** by a model-made test of storage at a4bd6e40. After a restart from one backup whose batch at the newest snapshot's height was damaged, that validator refused every state sync, and nothing was saved in 100 s.
`backup restore` called the intact snapshot damaged. A validator that had pruned through exactly the height of its only intact snapshot exited with 1 at each start.

**Cause.** Each user read the snapshot's root from the certificate in that batch. [The earlier fix](core8-damaged-snapshot-batch-blocks-start.md) covered only the start, and only a missing batch.

**Fix.** A start, the replacement of a lost proof and the inspection of a backup check such a snapshot against the root of a later height. An offer of state sync must carry the certificate, so the validator writes a new snapshot,
and offers it once the aggregate covers it.

**Cost.** One more snapshot after such damage.

**Test:** `snapshot_without_its_own_batch_is_replaced`, `validator_starts_although_the_batch_of_its_snapshot_is_pruned`, `lost_proof_is_replaced_from_a_snapshot_whose_batch_is_damaged`
and `restore_checks_a_snapshot_without_its_own_batch_against_the_next_batch`.
