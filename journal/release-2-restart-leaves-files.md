# Files above a restart of release 2 stayed in use

Found by a model-made review of [the repair of discarded files](disk-restart-keeps-discarded-index.md). It is partly open.

**Symptom.** If damage had hidden heights when release 2 restarted a ledger, their index stayed in `data_dir`, and gave wrong answers after the upgrade too.

**Cause.** Rule D7 applies when a restart is stored, and release 2 had already stored it.

**Fix.** The first start of this release deletes every index file that reaches above such a restart, and rebuilds it. It moves batches of the ended epoch above
the restart, which release 2 could also import from an archive, to `discarded-*/`. `/v1/epochs` now repeats those restarts
too, so commands detect a cached seal that one has discarded. That also replaced the gateway's own comparison of chains.

**Open.** An aggregate, snapshot or proof of a discarded height is not removed. Deleting them like the index was rejected: every validator of a ledger that has
ever restarted would lose its only aggregate, after pruning the proofs below it. Storage cannot tell them from files whose history is damaged. Each fails
against the present history's certificates, and an empty `data_dir` repairs the validator.

**Limit.** The signatures since such a restart are not bound to it, and receipts hold them, so they cannot be bound afterwards. A new restart binds all later ones.

**Test.** `index_above_a_restart_of_release_2_is_not_used`, `discarded_batches_that_release_2_imported_are_moved_out_of_the_history`; `aggregate_above_a_restart_of_release_2_is_not_used` is a known failure.
