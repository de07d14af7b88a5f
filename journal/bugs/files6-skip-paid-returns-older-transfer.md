# The retry of an unpaid `transfer` returned an older payment

**Found** by a model-made test of payment files, after the fixes that followed 8d311ee.

**Cause.** `--skip-paid` returned the last equal call, even if this host had attempted another since.

**Fix.** An attempt marks the last equal call as superseded. The mark outlasts an expired or rejected attempt. Another host cannot know of an attempt that reached no validator.
Its ledger and its command are the same as after a first payment whose result was lost, where paying would pay twice, so no rule is right in both cases.

**Test:** `resemblance::retry_of_an_unpaid_transfer_does_not_return_an_older_one`. `retry_of_an_unpaid_transfer_on_another_host_pays` is a known failure.
