# A gateway that refused every new key was ready

**Found** by a model-made tester at 798aa2b0. With a new cache, a pruned ledger and its validator down, it gave 410 while a load balancer kept using it.

**Cause.** Readiness ignored the gap in the key history.

**Fix.** `/ready` gives 503 and names that cause. A pruned daily budget, or keys that 0.1.0 may still pay, refuse only some calls and leave it ready.

**Test:** `wiped_own_validator_refuses_unknown_keys_until_it_is_refilled`.
