# Rows above the header were skipped as titles

**Found** by a model-made test of payment files at 9e58f39. Rows with amounts such as `+500`, sorted above the header, were dropped with
exit code 0.

**Cause.** The test for a row knew fewer notations than the parser.

**Fix.** It accepts each of them, and a line whose required columns all have digits if at most one is no number. The check for rows inside
quotes shares it.

**Test:** `row_in_any_notation_is_taken_for_neither_a_title_nor_a_note`.
