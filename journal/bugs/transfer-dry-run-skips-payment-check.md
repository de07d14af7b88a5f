# `transfer --dry-run` predicts a payment that the command refuses

**Found** by a model-made tester of the payment check. For an invoice that `submit` had paid, the dry run printed `"would_apply":true`, and the real command exited with 2.

**Cause.** `transfer` prints its prediction from the balances, and returns before the payment check.

**Fix.** The dry run makes the command's own check first, and exits with 2 as the command would. It records no attempt and no refusal.

**Test:** `unchecked_answers::dry_run_does_not_predict_a_transfer_that_is_refused_as_a_duplicate`.
