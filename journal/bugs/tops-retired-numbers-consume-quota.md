# Retired account numbers consumed a small quota

**Found by** a model-made tester. After a restart, one `open-account` spent a quota of 500 on retired numbers, and its key was saved as `quota_exceeded`.

**Cause.** The client opened the retired numbers without comparing them with its quota.

**Fix.** It reads both from the verified table of accounts, and refuses without sending anything if the quota is too small. By default a restart retires at most half of the greatest quota, so some member can skip the range.

**Test.** `member_with_a_small_quota_opens_an_account_after_a_restart`.
