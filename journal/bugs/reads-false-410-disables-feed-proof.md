# One false 410 turned off a feed's proof

**Found** by a model-made tester at 798aa2b0. The own validator refused `/feed/proof` as pruned and altered its JSON feed, which then showed a payment of 90,000 instead of 5.

**Cause.** The first claim of pruning ended the failover, and the fallback accepted the own validator's word.

**Fix.** After a 410 the client asks the member's validator, and then the others, until one proves the page or f + 1 have refused. The fallback then needs equal answers from f + 1 validators, unless `--validator` names one. See [the decision](../read-verification.md).

**Test:** `one_lying_validator_changes_no_read_of_a_command`.
