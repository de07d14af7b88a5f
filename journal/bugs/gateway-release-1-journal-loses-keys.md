# A damaged journal of release 1 could still pay a key again

**Found by** a model-made test that was written for [an earlier fix](backup-old-release-1-gateway-data-pays-twice.md), which had covered this case only by reading.

**Symptom.** After damage to the older of two journals, the database lacked a key but still had its request. So the index of keyless payments omitted that request, and the key counted as unused.

**Cause.** A request and its keys are written atomically, but fjall flushes each keyspace on its own. An old journal remains exactly because some keyspace is not flushed.

**Fix.** The gateway compares each older journal's length before and after fjall opens it. After a truncation it marks the database as damaged for good, and indexes all of release 1's payments.
Checking each request against all keys was rejected, because its time and memory grow with the database.

**Cost.** A start reads any older journal once more. The deletion of a whole older journal is not detected.

**Test.** `database_does_not_vouch_for_a_request_whose_key_was_in_a_damaged_journal`.
