# A failed update ruined its backup

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** After a write error, the backup had an aggregate above its history and no proofs, and passed `verify`.

**Cause.** The update replaced the aggregate and deleted proofs before it copied the history.

**Fix.** Snapshots, proofs and seals come first, then the history, the aggregate, and deletions. What lies above the history is not restored, and the next update removes it.

**Cost.** A ledger that restarts from an interrupted update may have to prove the added heights again.

**Test.** `update_that_fails_at_any_step_restores_a_consistent_state`, `backups_and_exports_that_are_killed_under_load_restart_the_ledger`.
