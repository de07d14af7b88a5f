# A test of the client raced with its route

**Found by** a run of the tests on a loaded machine.

**Symptom.** `faulty_validator_is_bypassed_with_the_same_bytes_and_then_avoided` failed once: the next submission still went to the silent validator.

**Cause.** By reading, since 24 contended runs passed. The route moves on half of the measured finality delay after the hedge. If the first submission was slow and the hedge was fast, the test submitted again before then.

**Fix.** The test waits for half of its first submission's latency, which bounds that delay. Its assertions are unchanged. The wait is at most 300 ms, because after 750 ms a suspension would hide a route that has not moved.

**Test.** The same.
