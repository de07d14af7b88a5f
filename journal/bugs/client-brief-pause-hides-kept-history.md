# A pause of the own validator hid kept history for two minutes

Found by a model-made test of the client library at 9e58f39.

**Symptom.** After a short pause, searches gave 410 and a gateway paid invoices again, although two of four validators served the earlier payments.

**Cause.** The own validator's refusal counted f + 1 times towards a quorum, so the read ended before the others had answered.

**Fix.** The tally counts validators. History is pruned only once those that have not answered cannot complete an acceptable answer. A suspended own
validator gets 2 s before it counts as down.

**Test.** `suspension_of_the_trusted_validator_hides_no_kept_history`.
