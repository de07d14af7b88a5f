# Concurrent `transfer --key` commands refused new keys after pruning

**Found** by a model-made test of the clients at 9e58f39. Some of four concurrent commands called their keys too old to check. Also, a new
host listed no pruned run.

**Cause.** A command that finds the key cache locked builds a temporary one, which lacks the pruned keys. And only requests of the lane
`rows` record earlier runs again.

**Fix.** If the temporary cache has a gap, the command waits for the host's own.

**Open.** Keyed payments still record no runs, so `runs` on a new host reports `incomplete_until` in their place, and `submit` refuses. A
request in the lane `rows` needs an operation, which would appear in the feed. Checkpoints in the lane `keys`, which every gateway follows,
were not built.

**Test:** `concurrent_keys_wait_for_the_cache_that_has_the_pruned_keys`, and the marked
`retries::new_host_lists_a_pruned_run_after_only_keyed_payments`.
