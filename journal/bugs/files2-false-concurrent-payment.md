# A retry reported an earlier payment as concurrent

**Found** by a model-made test of [an earlier fix](files-retry-hides-double-payment.md). A retry exited with 1 and advised a refund: on another host after
a `--repeat`, and for a run of 9e58f39, whose comparison was narrower.

**Cause.** The retry guessed what the first attempt had seen, from today's rules, a window of two minutes and a local record of `--repeat`.

**Fix.** It reads the attempt's checked height from the ledger. Runs and keyless calls already had it in their checkpoints, and a keyed call now records it.
Without one, as after `--repeat` or pruning, nothing is reported. A retry costs one more read.

**Test:** `payments::concurrent::retry_on_another_host_does_not_take_an_instalment_for_a_concurrent_payment` and
`retries::retry_does_not_report_a_payment_that_its_first_attempt_had_passed`.
