# A rejected lock took effect on an account that was opened later

**Found by** a model-made tester. A lock on the next account number was saved as `unknown_account`, bound that account once it was opened, and took deposits after `revoke-key`.

**Cause.** A grant enters the table before its row is executed, and only a proved lock suspends deposits.

**Fix.** The finalized table marks such a grant, each seal and restart removes it, and no read shows it to its grantee. Until then it still binds the account, because no verdict may depend on an outcome of its own epoch. Only a holder of the owner's key can cause that, with a program of its own.

**Test.** `rejected_lock_on_an_account_that_is_opened_later_ends_with_the_revocation`.
