# A title line was taken for a mistyped row

**Found** by a model-made test of [an earlier fix](files-rows-above-header-dropped.md). `Run 12;09.01.2027;1700` above the header got a file refused.

**Cause.** Any one required value of a row above the header could be a text with a digit.

**Fix.** A line with a text in the place of an account is a title, as at 9e58f39. That alone dropped the row `0,1O,500,Fee`, so a line with all
fields and only one wrong character is still refused, now with its line number. The check for rows inside quotes is unchanged.
[A later fix](payments5-quoted-row-above-header-dropped.md) refuses more such lines.

**Test:** `payments::title_with_a_numbered_name_a_date_and_a_total_is_skipped` and `row_with_a_mistyped_account_is_not_taken_for_a_title`.
