# Two queued requests with one id both executed

Found by a model-made test of the core at feae561.

**Symptom.** A client signed an id again shortly before its expiry. Both requests executed, at consecutive heights, although the second got 409.

**Cause.** The leader looked for a saved id only when a request arrived. At selection it applied only the ledger's rule, which ends at the first expiry.

**Fix.** The replica keeps an id for 10 s beyond its expiry, by when storage has it, and selection drops a request with such an id. Every 5 s of ledger
time the leader also searches its whole queue, for requests behind a backlog. A search at every batch was rejected for its cost on the voting thread.

**Cost.** 10 s more of ids in memory: 300,000 entries of 26 bytes at 30,000 requests a second. The rule for a valid batch is unchanged.

**Test.** `r2_queued_request_is_dropped_although_the_ordered_one_with_its_id_has_expired`.
