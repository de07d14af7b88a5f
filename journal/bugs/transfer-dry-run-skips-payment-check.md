# `transfer --dry-run` predicts a payment that the command refuses

**Found** by a model-made tester of the payment check. For an invoice that `submit` had paid, the dry run printed `"would_apply":true`, and the real command exited with 2.

**Cause.** `transfer` prints its prediction from the balances, and returns before the payment check.

**Open.** No fix was tried.

**Test:** the marked `unchecked_answers::dry_run_does_not_predict_a_transfer_that_is_refused_as_a_duplicate`.
