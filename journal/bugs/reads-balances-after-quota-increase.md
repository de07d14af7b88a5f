# All balances were unreadable once accounts exceeded the quotas of genesis

Found by a model-made test of reads at 9e58f39.

**Symptom.** After a raised quota and 7,200 openings, the client took every validator's table for a lie.

**Cause.** The bound on the response ignored the seals.

**Fix.** It includes every granted quota. Before it calls a response too large, the client fetches that validator's seals.

**Test.** `balances_are_read_after_accounts_exceed_the_quotas_of_genesis`.
