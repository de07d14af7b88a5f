# A small run waited behind all dry runs of another token

**Found by.** A model-made review of the gateway's runs.

**Symptom.** A run waited 1.9 s behind 8 large dry runs.

**Cause.** One lock admits one prediction at a time, in the order of arrival.

**Fix.** Only one call of each name queues for that lock, so a run waits for at most one prediction of each other name.

**Test.** `other_owner_passes_the_queued_calls_of_the_holder`.
