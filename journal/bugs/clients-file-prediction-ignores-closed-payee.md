# A file was partly paid if a payee took no deposits

**Found** by a model-made tester of the clients at 9a564745. One payee had a lock from a revoked key, or a retired number. The dry run said that all rows apply, and `submit` paid the others without `--allow-partial`.

**Cause.** Files have a predictor of their own, which lacked the two denials of rules version 3.

**Fix.** Both predictors take those denials from `Client::read_closed_accounts`.

**Test:** `payments::closed_payee::file_is_not_partly_paid_if_a_payee_has_suspended_deposits`.
