# A short row above the header was dropped

**Found** by a model-made test of payment files, after the fixes that followed 8d311ee. `Main;1;500` above four columns, and `Main,Acme,500`, were skipped with exit code 0.

**Cause.** A line that started with a word was a title if it was shorter than the header, and one number counted only beside a fourth value.

**Fix.** Three values suffice for both rules. The refusal names the line, and says to delete it if it is a title. A title in one or two cells, or with
one number and a date or an empty required value, is still skipped.

**Cost.** `Total;12;1700`, `Payments;January;2027` and `Payments;January;2027;Acme` are refused. They have the forms of `Main;1;500`, `Main;Acme;500` and
`Main;Acme;500;Fee`, so no rule can skip them without dropping those rows.

**Open.** `Main;Acme;500 EUR` has no plain number, and is still skipped. It has the form of the title `Fees;January;12 rows`, so a rule that refuses it refuses that too. None was built.
`row_without_any_plain_number_is_not_taken_for_a_title` is a known failure.

**Test:** `short_row_that_starts_with_a_word_is_not_taken_for_a_title`, `title_with_the_form_of_a_row_is_refused_with_its_line_number` and `title_in_one_or_two_cells_is_skipped`.
