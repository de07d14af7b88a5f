# The fault test reported a false violation of P7

**Found by** the end-to-end fault tests, before the salt was released.

**Symptom.** Under rules version 2, `fault-test` said that the batch of height 1 was not the requests with a receipt for it, and replayed no later batch.

**Cause.** The check rebuilt each batch without its salt, so the digests differed. The ledger was correct.

**Fix.** It accepts the rebuilt batch with its salt, or with none. The six records that had failed then had no violation.

**Tests.** `promises_hold_through_every_kind_of_fault`. The check's unit tests salt the batch of every second request.
