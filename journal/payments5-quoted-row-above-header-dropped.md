# A quoted, mistyped row above the header was dropped

**Found** by a model-made test of payment files at b2454a3. `0,"1O",500,"Grid fee"` and `0,1OO,500,Grid fee` above the header were skipped, with exit code 0.

**Cause.** Two characters other than digits in an account, quotes included, made a line a title.

**Fix.** A line with a row's fields is refused if two required values may be numbers, with its quotes parsed or ignored. That includes a title such as
`Q1;2027;1.700,00` above three columns, which is a valid row but for one character. The message names the line, and says to delete it if it is a title.

**Open.** A line with a date as its first account, or with words in two required columns, is still a title (`row_with_a_date_as_its_first_account_is_not_taken_for_a_title`).
So is one that starts with a text and has fewer fields than the header. Refusing those would refuse ordinary titles, and was not tried.

**Test:** `quoted_or_repeatedly_mistyped_row_is_not_taken_for_a_title` and `title_with_the_field_count_of_a_row_is_refused_only_if_ambiguous`.
