# A resumed call in a token's namespace paid beside its retry

**Found** by a model-made tester. One token had used a key, so another token's call with it was in flight in that token's namespace. A restart discarded the first use. The gateway resumed the call, and its retry then paid under the plain key.

**Cause.** The stored call kept a choice that rested on a discarded height.

**Fix.** [No call is resumed after a restart of the ledger](resumed-run-pays-twice-after-discarding-restart.md).

**Test:** `call_that_was_accepted_before_a_restart_is_paid_only_by_its_retry`.
