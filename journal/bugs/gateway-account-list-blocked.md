# A list at a future height blocked every list of accounts

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** Another token's `GET /v1/accounts` took 119 s behind two such calls.

**Cause.** The handler waited for the height while it held the lock of the list.

**Fix.** It waits before the lock, whose wait now has a timeout. A single balance at a future height honours `wait_ms`.

**Test.** `list_of_accounts_at_a_future_height_delays_no_other_list`.
