# A repeated `transfer --skip-paid` paid again

**Found** by a model-made review at 8d311ee, and reproduced on the mock ledger, with and without a key.

**Cause.** The first command marked the earlier payment as reported. A reported payment that no reference relates to a command is no longer taken for its first attempt.

**Fix.** Without a key, `--skip-paid` returns the last equal transfer, reported or not. The index also records which command has skipped which payment,
so that command finds it again. Another key still pays.

**Test:** `resemblance::repeated_transfer_with_skip_paid_pays_once` and `transfer_that_was_skipped_is_skipped_again`.
