# One stale peer made a validator with a valid key exit with code 2

Found by a model-made test of recorded calls under faults at 9e58f39.

**Symptom.** A wiped validator with a rotated key reached only a peer that had missed the rotation. It reported its key as unknown, and its service
manager left it down.

**Cause.** Any answer counted as a confirmation of the latest epoch, and repeated answers of one peer added up.

**Fix.** The error is final only if a quorum of distinct validators has answered, or the chain shows the key as retired.

**Test.** `one_peer_that_is_an_epoch_behind_does_not_prove_a_validator_key_unknown`.
