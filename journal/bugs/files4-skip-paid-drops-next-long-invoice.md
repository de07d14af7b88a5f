# `--skip-paid` dropped the next long invoice number

**Found** by a model-made test of payment files at 62b6738. `2027010900000011` counted as paid after `2027010900000010`.

**Cause.** The paid number looked like a spreadsheet's rounding of the new one to 15 digits.

**Fix.** A rounding only refuses a row. So `--skip-paid` also refuses a reference that really was rounded.

**Test:** `retries::ids_of_every_row_and_script_decide_before_contents`.
