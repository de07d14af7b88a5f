# `--skip-paid` paid a row again whose number had shifted

**Found** by a model-made tester, by reading. A test on the mock ledger then confirmed it. A column `id` numbered the rows. After a row was inserted, the last paid row had a new number, and `--skip-paid` under a new name paid it again.

**Cause.** Both numbers were strict ids, which no rule compares.

**Fix.** If a number in a file is the id of a different earlier payment, none of its numbers counts as strict in that check. The shifted row then matches by its reference or amount, and is held.

**Test:** `retries::skip_paid_holds_a_paid_row_whose_row_number_has_shifted`.
