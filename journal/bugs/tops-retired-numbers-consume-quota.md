# Retired account numbers used up a small quota

**Found by** a model-made tester. After a restart had retired 1,000 numbers, a member with a quota of 500 repeated an opening. It opened 500 retired accounts, and its key was saved as `quota_exceeded`.

**Cause.** `Client::skip_retired_accounts` does not compare the remaining numbers with the signer's quota.

**Fix.** Open. Nothing was tried.

**Test.** `member_with_a_small_quota_opens_an_account_after_a_restart` (marked).
