# A file of rejected rows paid a corrected row that it had already paid

**Found** by a model-made tester at 798aa2b0. Two rejected rows for one invoice were corrected one after the other, and both were paid.

**Cause.** Such a file was compared only with the rows that were paid before it was written.

**Fix.** Every request that opens a plan records its file's digest. Unsent rows are compared with all rows that the run paid before it last began to send this same file.

**Test:** `corrections::correction_in_a_file_of_rejected_rows_is_compared_with_the_rows_that_it_has_paid`, and `interrupted_file_of_corrected_equal_rows_is_finished_without_a_flag` for the retry.
