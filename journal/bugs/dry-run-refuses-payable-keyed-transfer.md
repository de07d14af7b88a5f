# A dry run refused a transfer that a key pays

**Found** by a model-made tester of [the dry run's check](transfer-dry-run-skips-payment-check.md). The next rent under a new key was refused, with advice to give `--key`, which a dry run did not accept.

**Cause.** Every dry run was checked as a transfer without a key.

**Fix.** It accepts `--key` and `--repeat`, and refuses a key that has a saved result.

**Test:** `unchecked_answers::dry_run_with_a_key_predicts_the_transfer_with_that_key`.
