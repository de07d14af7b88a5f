# A read sent thousands of calls a second to validators that had pruned

**Found** by a model-made tester at 798aa2b0. With the own validator paused, `runs` made about 45,000 calls in 10 s.

**Cause.** A 410 suspends no validator, so the failover asked the same ones again at once.

**Fix.** It backs off before any attempt at a validator that has already failed the call.

**Test:** `pruning::validators_that_have_pruned_are_asked_again_only_after_a_backoff`.
