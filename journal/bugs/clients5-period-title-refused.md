# A title with two dates was refused

**Found** by a model-made test of payment files at 8d311ee. `Period;1 January 2027;31 January 2027;` counted as a mistyped row. The refusal of a line with three numbers named no line.

**Cause.** Only three groups of digits counted as a date, and the search for the header stopped at a line of numbers.

**Fix.** Digits on both sides of `-`, `/`, `:` or a word are a date. The search goes on, so the message names both lines.

**Test:** `padded_title_is_skipped` and `quoted_or_repeatedly_mistyped_row_is_not_taken_for_a_title`.
