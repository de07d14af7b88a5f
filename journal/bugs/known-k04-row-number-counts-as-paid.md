# `--skip-paid` counted an unpaid row as paid if `id` only numbered the rows

**Found** by a model-made tester at 798aa2b0. February's rent had January's number, reference and amount. The command exited with 0, and did not pay it.

**Cause.** A bare number is a strict id, and a strict id with equal fields counted as paid.

**Fix.** Such a row is held.

**Test:** `matching::skip_paid_holds_a_row_whose_id_only_numbers_the_rows_of_its_file`.
