# A gateway wrote a discarded height back to its profile

**Found by** a model-made test of the operator's procedures at 8d311ee.

**Symptom.** A restart discarded two seals, and the operator deleted the profile's caches. The gateway exited once, as expected, but it and every command then waited for the discarded height.

**Cause.** The key cache raises the client's verified height before a quorum has confirmed its epoch, and the profile stored that height.

**Fix.** A profile does not store the height of a cache whose epoch is unknown, but only that of [a result that is returned from it](reads6-cached-result-not-in-profile.md).

**Test.** `gateway_does_not_store_the_height_of_a_discarded_epoch_in_its_profile`.
