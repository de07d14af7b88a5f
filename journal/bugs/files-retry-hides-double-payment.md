# A retry did not report a concurrent payment

**Found** by a model-made test of payment files at 9e58f39. A run and a key paid one invoice. The run was interrupted, and its retry exited
with 0.

**Cause.** Only the rows that the command itself had paid were checked.

**Fix.** A retry checks each row of its run against the keyed payments before it. So does a retried `transfer`. Both count only
[those that the first attempt had not seen](files2-false-concurrent-payment.md).

**Test:** `retries::retry_reports_the_concurrent_payment_that_its_first_attempt_did_not`.

The double payment itself was avoidable there, since the key was saved long before the row was signed. A run now reads the lane `keys`
between its requests, and plans again if a key has paid the invoice of an unsent row (`key_monitor.rs`). That costs one read for each
step of a run, and the feed of the heights with keyed payments. Test: `retries::run_stops_before_a_row_that_a_key_has_paid_since_it_began`.
