# Look-ups stalled admission after a state sync and during a backfill

**Found by** a model-made measurement, as a stall of 0.7 s. The cause is from reading, and the stall was not measured again.

**Symptom.** Requests waited at a validator that had just fetched history.

**Cause.** A look-up indexed every stored height that it needed, up to a million entries, on the one thread that admits all requests. Under load that did not even cover the deduplication window, so it failed afterwards anyway.

**Fix.** Admission leaves a backlog of more than 16 heights and 1 MiB to the background worker. Meanwhile it treats the history as unsearched, as it did after the stall.

**Test.** `query_that_refuses_a_large_backlog_indexes_none_of_it_and_still_indexes_a_small_one`.
