# Validators answered from the index of discarded heights

Found by a model-made test of disk faults at 9e58f39.

**Symptom.** Damage hid heights 11 to 256, and the ledger was restarted after height 10. All validators then signed that a newly saved request was
absent.

**Cause.** The restart looked only at readable history, and left the index, proofs, snapshots and aggregate of the old heights in place.

**Fix.** Each of those files counts as evidence of a height, so the restart needs consent. `apply` moves them to `discarded-DIGEST` before it stores
the restart, and storage refuses to store a restart below any of them. A validator that learns of the restart from its peers therefore exits with code
2.

**Cost.** A directory in which release 2 has already stored a restart is not checked again.

**Test.** `data_behind_a_damaged_history_needs_consent_and_is_moved_out_of_use`,
`restart_is_stored_only_after_all_data_above_it_is_moved_whichever_write_fails`.
