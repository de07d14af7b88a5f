# After a restart, the retry of a saved opening opened the retired numbers

**Found by** a model-made tester. With a small quota, the retry was refused instead.

**Cause.** The route and the command skipped the retired numbers before they looked up the key.

**Fix.** While such a number is unopened, they look up the key first.

**Test.** `retired_numbers_use_no_quota_and_keep_past_balances_readable`.
