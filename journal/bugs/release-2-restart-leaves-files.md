# Files above a restart of release 2 stayed in use

Found by a model-made review of [the repair of discarded files](disk-restart-keeps-discarded-index.md).

**Symptom.** If damage had hidden heights when release 2 restarted a ledger, their index stayed in `data_dir`, and gave wrong answers after the upgrade too.

**Cause.** Rule D7 applies when a restart is stored, and release 2 had already stored it.

**Fix.** The first start of this release deletes every index file that reaches above such a restart, and rebuilds it. It moves batches of the ended epoch above
the restart, which release 2 could also import from an archive, to `discarded-*/`. `/v1/epochs` now repeats those restarts
too, so commands detect a cached seal that one has discarded. That also replaced the gateway's own comparison of chains.

The aggregate, snapshots and proofs cannot be deleted like the index: a pruned ledger would lose its only aggregate. So the first start moves only those that are above all
heights of the history, damaged ones included, or that contradict the present certificate of their height. A validator verifies an aggregate above such a restart at each start.
On a ledger that 9e58f39 had restarted below every validator's aggregate, `audit` timed out with 8d311ee, and passes now.

**Limit.** The signatures since such a restart are not bound to it, and receipts hold them, so they cannot be bound afterwards. A new restart binds all later ones.

**Test.** `index_above_a_restart_of_release_2_is_not_used`, `discarded_batches_that_release_2_imported_are_moved_out_of_the_history`, `aggregate_above_a_restart_of_release_2_is_not_used`,
`files_above_a_restart_of_release_2_are_kept_only_for_the_present_history`, `validator_replaces_an_aggregate_of_other_heights`.
