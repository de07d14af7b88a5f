# A discarded call of release 1 got the result of another call

**Found** by a model-made test of the caches at 68ddde5c. A restart discarded a key that release 1 had paid, and the key then paid another transfer. `POST /v1/runs` reported the first transfer as applied.

**Cause.** `find_status` accepted the contents that release 1's database has for the key, even if the ledger's record was of another request.

**Fix.** Those contents count only for a record with that request's id. Otherwise the call gets 409.

**Test:** `discarded_call_of_release_1_does_not_get_the_result_of_a_later_use_of_its_key`.
