# A new daily limit ignored the day's earlier payments

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** A name paid 900, got a daily limit of 1,000, and paid another 900.

**Cause.** The ledger recorded a call's amount only under a limit.

**Fix.** It records it for every named token. A call now counts on the day of its execution, not on the day that its gateway's clock showed.

**Cost.** 12 more bytes for each call of a named token, and one receipt for each partly rejected one.

**Test.** `new_daily_limit_counts_what_the_owner_paid_without_one`.
