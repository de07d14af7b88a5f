# One validator's `first_height` decided where a read started

Found by a model-made test of the client library at 9e58f39.

**Symptom.** With the own validator down, a proxy raised `first_height` from 6 to 11. A statement started there, and a gateway paid an invoice of
height 10 again.

**Cause.** The (f + 1)-th lowest of exactly f + 1 claims is the greatest.

**Fix.** The bound is the own validator's claim, or else the (f + 1)-th greatest. A binary search over the lower claims then finds the lowest that
enough validators serve. Skipping to the lowest claim was rejected: a liar that always claims the next height would make the read take a call for each
height.

**Cost and limits.** A few more rounds of calls if validators have pruned different heights.

**Test.** `read_skips_only_to_the_lowest_height_that_enough_validators_keep`.
