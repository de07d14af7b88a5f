# A snapshot after a restart stopped its validator

**Found by** a model-made rerun of an earlier bug's script, before the release.

**Symptom.** After a restart of the ledger that retired account numbers, a validator that had written a snapshot did not start: "the stored snapshot is false". No peer could sync from one either.

**Cause.** The grant root binds the count of retired numbers that are unopened, but snapshots and their chunks carried only the grants.

**Fix.** Both carry that count.

**Test.** `snapshot_and_sync_keep_the_count_of_retired_numbers_that_are_unopened`.
