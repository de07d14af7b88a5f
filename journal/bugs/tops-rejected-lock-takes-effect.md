# A rejected lock took effect on an account that was opened later

**Found by** a model-made tester. A lock on the next account number was saved as `unknown_account`, bound that account once it was opened, and took deposits after `revoke-key`.

**Cause.** A grant enters the table before its row is executed, and only a proved lock suspends deposits.

**Fix.** The finalized table marks such a grant, each seal and restart removes it, and no read shows it to its grantee. Until then it still binds the account, because no verdict may depend on an outcome of its own epoch. Only a holder of the owner's key can cause that, with a program of its own.

**Open.** A voter orders a lock and a later debit before it knows whether the account existed, so it gives both cases one verdict. These were considered, and not built:

| Option | Verdict |
| --- | --- |
| An opening ends its member's unproved grants | A debtor could free a true lock |
| Verdicts use the outcomes from 64 heights earlier, which every voter has | The lock still binds for those heights, and a state sync must carry their outcomes |
| Voters track the account count and the quotas | Sound. It makes them part of the ordering state, which every sync, restore and header must then carry |

**Tests.** `rejected_lock_on_an_account_that_is_opened_later_ends_with_the_revocation`. `rejected_lock_does_not_bind_an_account_that_is_opened_later` is a known failure.
