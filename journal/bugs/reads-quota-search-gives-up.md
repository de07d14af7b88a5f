# The search for replaced quotas gave up

**Found by** a model-made test on real processes.

**Symptom.** If no validator had the file in `quotas/` or the archives, and two pruned seals had granted quotas with 400 openings each, past balances of a kept height got 503 for ever.

**Cause.** The search tried the first 100,000 of 160,801 combinations, and was never repeated.

**Fix.** Each round of the repair continues where the last one ended, until the combinations are exhausted.

**What remains.** The number of combinations is the product of the openings under each such seal, and a round runs every 5 minutes at worst. Three seals with 400 openings each take about two days.
Only a preimage search can recover values of which no validator has more than a hash, so archives are the faster source.

**Test.** `past_balances_of_a_kept_height_are_read_without_replaced_quotas_and_archives`.
