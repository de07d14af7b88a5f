# A command reported a refusal and still paid

**Found** by a model-made test of payment files at 62b6738. On validators of 9e58f39, `submit` and `transfer --key` both paid one invoice, and one exited with 2.

**Cause.** The client inferred from a row guard that its request could not execute. Those validators ignore row guards.

**Fix.** A conflict between lanes is final only once a validator has refused the request. Those validators still pay both, so they are upgraded first.

**Test:** `retries::row_that_executes_despite_a_row_guard_is_reported_as_paid`.
