# A restart named a height whose state nobody had

Found by a model-made test of epochs and restarts at 9e58f39.

**Symptom.** A wiped validator had fetched a seal but no history. It proposed the seal's height, and every validator then waited for that height for
good.

**Cause.** The proposal took the greater of the last stored height and the last known seal.

**Fix.** It starts from the height at which recovery would start, and rebuilds its accounts. A seal above it is evidence that needs consent, and
`apply` then moves the chain aside.

**Test.** `seal_whose_height_nobody_has_is_discarded_only_with_consent`.
