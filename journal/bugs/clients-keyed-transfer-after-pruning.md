# Concurrent `transfer --key` commands refused new keys after pruning

**Found** by a model-made test of the clients at 9e58f39. Some of four concurrent commands called their keys too old to check. Also, a new
host listed no pruned run.

**Cause.** A command that finds the key cache locked builds a temporary one, which lacks the pruned keys. And only requests of the lane
`rows` record earlier runs again.

**Fix.** If the temporary cache has a gap, the command waits for the host's own.

A keyed `transfer` now carries a checkpoint too, once an hour for each host, of up to 20 KiB. A request in the lane `rows` would need an operation, which
would appear in the feed. Such a checkpoint stands alone: a keyless `transfer` without a reference never reads the lane `keys`, so no other
checkpoint may rely on it. If not all runs fit, it takes a part that changes with the hour, and `runs` keeps reporting `incomplete_until`.

**Open.** So it does if no command has paid within the kept history. A gateway that pays no files has no index of runs to record, and an idle member sends
nothing, so validators would have to keep each member's last checkpoint for good. That changes pruning, backups and state sync, and was not built.
No client can fix it: once those heights are pruned, no validator serves the names. The new host says so and pays no file, so nothing is paid twice.

**Test:** `concurrent_keys_wait_for_the_cache_that_has_the_pruned_keys` and `retries::new_host_lists_pruned_runs_after_only_keyed_transfers`.
`new_host_lists_a_pruned_run_after_only_keyed_payments` is a known failure.
