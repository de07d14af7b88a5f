# A failed update replaced a backup's only usable aggregate

**Found by** a model-made tester, on real processes.

**Symptom.** A corrupt recent batch failed `backup create`. The backup then started at height 15 with an aggregate of height 19, and a ledger that restarted from it never resumed.

**Cause.** The update compared the aggregate with the last stored height, and not with the height that a start reaches.

**Fix.** It runs the recovery on the backup first, and replaces the aggregate, or deletes proofs and snapshots, only up to that height. An update whose source lacks a seal copies nothing.

**Test.** `failed_update_keeps_the_aggregate_that_a_start_reaches`.
