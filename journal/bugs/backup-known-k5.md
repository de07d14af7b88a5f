# A late payment of release 1 was paid again

**Found by.** A model-made reading, and then a model-made test of upgrades at 9e58f39.

**Symptom.** A gateway of release 1 paid on upgraded validators, after the member's first recorded key. An upgraded gateway paid the retry again.

**Cause.** The index of payments without a recorded key ended at that first key, and was built once.

**Fix.** The follower extends the index before it publishes a height, through the ledger's first epoch, by whose end every client is upgraded. It
omits the requests of both lanes, so that equal payments under keys or in runs refuse nothing.

A model-made test of that fix then paid a retry within a second of the first payment, because the index lagged by one poll of the lane. A call that release 1
could have made now waits for a quorum's heights before each signature. A request of release 1 that is still in flight has no key with which the ledger could
exclude it, so the upgrade steps wait for its expiry.

**Cost.** Such a call waits for the ordered batches to be finalized, and at most 1 ms per validator for its turn, which was not timed.
In that epoch, on a ledger that release 1 launched, a submitter also reads its member's feed. A keyless request of the client library looks
like one of release 1.

**Test.** `database_of_release_1_does_not_vouch_for_a_request_that_it_lacks`.
