# `submit` reported a row as unsent that an earlier attempt then paid

**Found** by a model-made tester, by reading. A test on the mock ledger then confirmed it. A run was interrupted with a request in flight. Its retry had an earlier deadline, or predicted a rejection, and reported the rows as `refused`. The first request then executed.

**Cause.** The evidence of `expired` and `deadline_passed` covered only requests with the retry's own expiry, and a predicted rejection had none.

**Fix.** If a named run ends in one of these ways before any of its requests is saved, the command first saves a placeholder with all run guards. The ledger then orders no earlier request of the run. It is left out if the ledger's time has passed every expiry that an earlier command can have chosen. If it is not saved, the rows are `unknown`. That costs such a refusal one batch.

**Test:** `retries::row_that_a_retry_reports_as_unpaid_is_not_paid_by_an_earlier_attempt`.
