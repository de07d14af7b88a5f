# A line break in a header cell shifted the columns

**Found** by a model-made tester of the clients at 798aa2b0. Such a file was usually refused with a misleading error. In one, a row without an amount was paid from the wrong columns.

**Cause.** The search for the header reads lines instead of CSV records.

**Fix.** Each candidate is read as one record from the start of its line. A header whose quoted name contains rows is refused.

**Test:** `payments::file_layout::header_cell_with_a_line_break_is_one_column`.
