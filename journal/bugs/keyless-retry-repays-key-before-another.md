# A retry without its key paid again after an equal call with another key

**Found** by a model-made tester, by reading. A test on the mock ledger then confirmed it. `transfer --key a` was paid and interrupted, and an equal `transfer --key b` finished. The retry of the first without a key paid a third time.

**Cause.** The check looked only at the last equal call with a chosen key, whose result the host had reported.

**Fix.** It looks at every such call since the last one without a key.

**Test:** `retries::keyless_retry_of_an_interrupted_key_is_refused_after_an_equal_call_with_another_key`.
