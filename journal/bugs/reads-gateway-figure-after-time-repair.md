# After a time repair, a running gateway gave a past balance that later changed

**Found by.** A model-made test of reads at 9e58f39.

**Symptom.** Until the first new batch, a balance at a time after the repair lacked the transfers that were saved with future timestamps.

**Cause.** A restart has no batch, so no certificate made the gateway fetch it, and it converted times with the old clock.

**Fix.** The gateway fetches the epochs when a validator's status names a later one. The search for a time's height also fetches them if its bounding
certificate is in the future.

**Test.** `running_gateway_reads_and_pays_before_any_batch_follows_a_time_repair`.
