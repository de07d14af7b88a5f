# A pruned validator did not resume after its repair

**Found by** a model-made test on real processes.

**Symptom.** With one damaged recent batch on each pruned validator, all stayed at height 0 until they were started again.

**Cause.** A validator resumed only if the height after its finalized one was stored, and height 1 was pruned.

**Fix.** After it has fetched history, it also checks whether a recovery would reach a greater height.

**Test.** `pruned_validator_that_starts_from_genesis_resumes_once_its_damage_is_repaired`.
