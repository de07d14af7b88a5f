# The retry of a file of rejected rows was refused

**Found** by a model-made test of payment files at 8d311ee. The file had an added row without an id.

**Cause.** A row that was found by its generated key always counted as edited.

**Fix.** It counts as paid if its contents are equal.

**Test:** `corrections::file_of_rejected_rows_with_an_added_row_is_retried`.
