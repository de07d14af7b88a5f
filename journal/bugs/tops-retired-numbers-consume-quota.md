# Retired account numbers consumed a small quota

**Found by** a model-made tester. After a restart, one `open-account` spent a quota of 500 on retired numbers, and its key was saved as `quota_exceeded`.

**Cause.** The client opened the retired numbers without comparing them with its quota.

**Fix.** From rules version 3 on, retired numbers [use no quota](../rules-version-3.md#the-size-of-the-range). On circuit 1, the client reads both from the verified table of accounts, and refuses without sending anything if the quota is too small.

**Test.** `retired_numbers_use_no_quota_and_keep_past_balances_readable`.
