# A validator that was behind complained of an honest leader

**Found by** a model-made tester. Three lagging and five faulty validators of 16 replaced the leader.

**Cause.** Readiness compared only with the height at the start. A lagging validator accepted requests, could not see them ordered, and reported them as overdue.

**Fix.** From a lag of 96 heights it is not ready, and sends no report or complaint. At a smaller lag it judges requests only up to the first certified batch that it lacks.
[The design](../catch-up.md#who-may-judge-the-leader) says why a faulty leader can use neither rule.

**Tests.** `validator_that_is_far_behind_is_not_ready`, `r3_request_is_judged_only_up_to_the_first_certified_batch_that_is_missing`, and those of the replica's `tests/lag.rs`.
