# The repeat of a second lock renewed the first while that was in flight

**Found by** a model-made tester of [an earlier fix](repeated-lock-renews-its-predecessor.md).

**Cause.** The check read only the live grant.

**Fix.** A repeat also waits for each earlier pending creation on its account. The manual says to read each result first, which covers two gateways.

**Test.** `gateway_sends_the_repeat_of_a_lock_only_after_an_earlier_one_on_its_account`.
