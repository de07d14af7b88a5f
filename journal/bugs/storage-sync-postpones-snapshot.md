# A state sync of several passes postponed the next snapshot

**Found by** a model-made tester, by reading. The test below reproduced it.

**Symptom.** A start could replay more than `snapshot_interval_heights`.

**Cause.** The read store counted the interval from the last pass, but only the first writes a snapshot.

**Fix.** It counts from the newest stored snapshot.

**Test.** `interval_of_snapshots_counts_from_the_first_pass_of_a_sync`.
