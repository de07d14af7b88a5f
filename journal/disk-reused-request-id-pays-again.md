# A reused request id executed again

Found by a model-made test of disk faults at 9e58f39.

**Symptom.** A request with a saved id and a new expiry executed, if its validator had just been paused or had a damaged copy of the first batch.

**Cause.** Only admission checked the 10 minutes, and it forwarded whatever it could not find.

**Fix.** The leader drops a forwarded request whose id is in its Bloom filter and its history. Watchers do not complain of a report that holds such a
request; their window is longer, so no timing makes them blame an honest leader. Admission withholds a request while a history that probably holds its
id is unreadable. Two options were rejected. Keeping 10 minutes of ids in the replica takes about 470 MB at 30,000 requests a second, by calculation.
Refusing all requests after any gap would stop a ledger on which every validator has that gap.

**Cost and limits.** One filter look-up for each request at the leader, which was not timed. An id is still missed if the admitting validator lacks
its batch and the leader has restarted since.

**Test.** `reused_id_does_not_execute_through_a_validator_that_missed_its_first_use`.
The known failure is `reused_id_does_not_execute_after_a_restart_of_the_leader`.
