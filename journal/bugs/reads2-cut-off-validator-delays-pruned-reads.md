# After pruning, a cut-off validator delayed reads with a proof

Found by a model-made test of the fixes to reads, at 1c2dfb4.

**Symptom.** On a host without caches, `runs` and `submit` took their whole timeout.

**Cause.** The client waits for any validator that may keep the history. The cut-off one waited for `min_height` before it said that it had pruned it.

**Fix.** A validator reports a pruned start first. Ignoring a pending validator was rejected: it may be the only one that keeps the payments.

**Open.** A paused validator still costs the timeout: a first `runs` took 11 s with a timeout of 10 s, and later ones 0.7 s. A shorter wait would only move the
pause that [hides kept history](client-brief-pause-hides-kept-history.md). The known failure is `pruned_lane_is_reported_before_the_timeout_while_a_validator_is_silent`.

No client avoids both. Until it resumes, a paused validator that has pruned sends the same as one that alone keeps the lane: nothing. A client that reports pruning after a time T in the first case does so
in the second, and refuses a payment that it could have checked within its timeout. `lane_that_only_a_paused_validator_keeps_is_read_once_it_resumes` is that second case. A delay is the lesser fault, so the wait stays.

**Test.** `past_balances_are_read_although_the_seal_that_granted_a_replaced_quota_is_pruned` asks for such a page.
