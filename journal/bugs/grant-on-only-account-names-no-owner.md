# On a ledger with one account, another member's grant on it is `applied`

**Found by** a model-made tester, as a lead. It takes a program that signs its own requests, because commands and gateways check the owner first. The grant debits and blocks nothing.

**Cause.** The row that proves the owner is a transfer to a second account. Without one, its outcome is `unknown_account` for every signer, and that counts as success for account 0.

**Open.** The circuit has no other row that reads an owner. Counting that outcome as a rejection would reject the true owner's lock, which would [bind all the same](tops-rejected-lock-takes-effect.md).

**Test.** `grant_on_the_only_account_is_rejected_unless_its_owner_signs` is a known failure.
