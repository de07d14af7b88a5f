# After a time repair, a running gateway paid nothing

**Found by.** A model-made test of epochs at 9e58f39.

**Symptom.** Every call got `request_expired` from a ready gateway, until another client finalized a height.

**Cause.** The gateway had not fetched the restart, so each expiry was before the ledger's last timestamp.

**Fix.** It fetches the epochs when a validator's status names a later one, and is not ready while the ledger's time is past every expiry that it
could sign.

**Test.** `running_gateway_reads_and_pays_before_any_batch_follows_a_time_repair`.
