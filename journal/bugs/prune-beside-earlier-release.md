# A prune broke a running validator of release 2

**Found by** a model-made test on real processes.

**Symptom.** After the binary was replaced, and before the validator was restarted, `history prune` made that validator's maintenance fail.

**Cause.** `retention` was written with version 4, which release 2 refuses.

**Fix.** Its encoding has never changed, so a prune writes it with version 1.

**Test.** `prune_writes_a_retention_that_a_running_validator_of_any_release_reads`.
