# A late payment of release 1 was paid again

**Found by.** A model-made reading, and then a model-made test of upgrades at 9e58f39.

**Symptom.** A gateway of release 1 paid on upgraded validators, after the member's first recorded key. An upgraded gateway paid the retry again.

**Cause.** The index of payments without a recorded key ended at that first key, and was built once.

**Fix.** The follower extends the index before it publishes a height, through the ledger's first epoch, by whose end every client is upgraded. It
omits the requests of both lanes, so that equal payments under keys or in runs refuse nothing.

**Cost.** In that epoch, on a ledger that release 1 launched, a submitter also reads its member's feed. A keyless request of the client library looks
like one of release 1.

**Test.** `database_of_release_1_does_not_vouch_for_a_request_that_it_lacks`.
