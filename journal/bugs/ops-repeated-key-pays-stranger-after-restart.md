# A repeated key paid another member after a restart

**Found by** a model-made tester. Two members repeated `open-account` in another order, and a repeated transfer gave 400,000 credits to the wrong one.

**Cause.** Accounts are numbered in order of execution, so a restart freed the numbers of discarded openings.

**Fix.** The restart [retires those numbers](../rules-version-3.md), and the ledger denies every transfer to them.

The range was first a margin of 1,000, so a later number that no approver knew still got a new owner. It now covers all that the quotas allowed.

**Tests.** `payment_to_a_discarded_account_reaches_no_new_owner`, `payment_to_a_discarded_account_that_no_approver_knows_reaches_no_new_owner`.

**Open** if the proposer gives a `--retire-accounts` that is too small: `payment_to_a_discarded_account_beyond_the_retired_numbers_reaches_no_new_owner` is a known failure.
