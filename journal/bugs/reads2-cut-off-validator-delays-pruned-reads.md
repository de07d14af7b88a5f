# After pruning, a cut-off validator delayed reads with a proof

Found by a model-made test of the fixes to reads, at 1c2dfb4.

**Symptom.** On a host without caches, `runs` and `submit` took their whole timeout.

**Cause.** The client waits for any validator that may keep the history. The cut-off one waited for `min_height` before it said that it had pruned it.

**Fix.** A validator reports a pruned start first. Ignoring a pending validator was rejected: it may be the only one that keeps the payments.

**A paused validator** still cost the whole timeout. Until it resumes, one that has pruned sends the same as one that alone keeps the lane: nothing. But a stopped validator that alone keeps the lane already ends the read at once.
So once the own validator and a quorum have refused, the silent rest count as stopped 8 s after the last refusal. A silent own validator still gets the whole timeout, since it keeps its member's history.

**Cost.** If another member's validator alone keeps the lane and pauses for over 8 s, the read is refused as pruned, and has to be repeated.

**Tests.** `past_balances_are_read_although_the_seal_that_granted_a_replaced_quota_is_pruned`, `pruned_lane_is_reported_before_the_timeout_while_a_validator_is_silent` and `lane_that_only_a_paused_validator_keeps_is_read_once_it_resumes`.
