# A gateway resumed a file whose check a restart had discarded

**Found** by a model-made tester. A `/v1/runs` call was in flight when the validators lost their data. After the restart, `submit` paid one of its rows. The gateway was started within the call's expiry, and paid that row again.

**Cause.** The stored call kept the height of its check. The new payment was below that height on the new timeline, so the guard did not exclude the call.

**Fix.** When the key cache follows a restart, it abandons every stored call. A retry is checked anew. Abandoning only those that were accepted at a discarded height would miss a call that was decided by a receipt which the cache had not reached.

**Cost.** A call that got 504 before a restart of the ledger executes only if its caller repeats it, as that answer asks.

**Test:** `call_that_was_accepted_before_a_restart_is_paid_only_by_its_retry`.
