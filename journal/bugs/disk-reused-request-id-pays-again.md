# A reused request id executed again

Found by a model-made test of disk faults at 9e58f39.

**Symptom.** A request with a saved id and a new expiry executed, if its validator had just been paused or had a damaged copy of the first batch.

**Cause.** Only admission checked the 10 minutes, and it forwarded whatever it could not find.

**Fix.** The leader drops a forwarded request whose id is in its Bloom filter and its history. Watchers do not complain of a report that holds such a
request; their window is longer, so no timing makes them blame an honest leader. Admission withholds a request while a history that probably holds its
id is unreadable. Two options were rejected. Keeping 10 minutes of ids in the replica takes about 470 MB at 30,000 requests a second, by calculation.
Refusing all requests after any gap would stop a ledger on which every validator has that gap.

That still missed an id after the leader's restart, which empties its filter. The leader now searches its history whenever the filter lacks
heights of the window, and a background thread inserts those heights, newest first. Searching alone was rejected: at 0.3 ms a request it
would slow a restarted leader for 10 minutes.

A model-made test at 8d311ee then flipped a bit in the leader's copy of the batch: a failed search counted as absence. The leader's filter now decides in that case.
A false positive drops a new request, so watchers may replace a leader with damaged history. Pruned history is exempt, because every leader may have it.

**Cost and limits.** One filter look-up for each request at the leader. After a start or state sync, a validator reads up to 10 minutes of batches in the
background, and as a leader searches for each request until then. Neither was timed. If the admitting validator lacks the first batch, and the leader has pruned it, has lacked
it since its start, or is faulty, only the ledger's rule holds, until the first expiry. Voters cannot enforce more, because validity must depend only on history
that each of them is sure to have. A leader that refused all requests during a gap would stop a ledger whose validators share that gap for up to 10 minutes.

**Test.** `reused_id_does_not_execute_through_a_validator_that_missed_its_first_use`, `reused_id_does_not_execute_after_a_restart_of_the_leader`,
`reused_id_does_not_execute_under_a_leader_whose_copy_of_its_first_use_is_damaged`, `skipped_heights_need_no_look_up_once_they_are_inserted`,
and the known failure `reused_id_does_not_execute_under_a_leader_that_lost_its_first_use`.

[Rules version 2](../request-ids.md) closed the remaining cases, and that test now passes.
