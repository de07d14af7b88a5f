# Reads waited for a dead own validator, and then omitted kept history

Found by a model-made test of reads at 9e58f39.

**Symptom.** With validators that kept heights from 1, 6 and 12, a statement took its whole timeout and started at 12.

**Cause.** The dead validator had the weight f + 1, and validators that had answered did not count towards the start.

**Fix.** Once f + 1 others have refused, an own validator that is down is not waited for. The start comes from [the search over the
claims](client-liar-cuts-search-and-statement.md).

**Cost and limits.** History that only the own validator keeps counts as pruned while that is down. The result names `pruned_height`.

**Test.** `read_skips_only_to_the_lowest_height_that_enough_validators_keep`.
