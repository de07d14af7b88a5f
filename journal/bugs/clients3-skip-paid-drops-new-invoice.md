# `--skip-paid` took invoice 0004712 for 0004711

**Found** by a model-made test of the commands at feae561. The report listed the new invoice as applied, and it was never paid.

**Cause.** A reference that a spreadsheet may rewrite was paired with any payment of its payee and amount.

**Fix.** If both have a reference, one must be a spelling or a cell value of the other. Any other such match only refuses the row.
Counting a rounding too was tried, and dropped `2027010900000011` after `2027010900000010`.

**Test:** `retries::ids_of_every_row_and_script_decide_before_contents`.
