# A retry did not report a concurrent payment

**Found** by a model-made test of payment files at 9e58f39. A run and a key paid one invoice. The run was interrupted, and its retry exited
with 0.

**Cause.** Only the rows that the command itself had paid were checked.

**Fix.** A retry checks each row of its run against the keyed payments before it. Unless the run is a `--repeat`, any such payment was
unseen. A retried `transfer` checks the two minutes before its payment.

**Test:** `retries::retry_reports_the_concurrent_payment_that_its_first_attempt_did_not`.
