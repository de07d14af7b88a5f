# A row that was corrected in the whole file was not compared with its run

**Found** by a model-made test of the commands at feae561. A rejected row was corrected to equal a paid row, and was paid too.

**Cause.** Only a file of rejected rows was compared with its own run, since a whole file may hold equal rows on purpose.

**Fix.** In a whole file, a row counts as a correction if it keeps two of the payee, amount and reference of a rejected row that the file no longer has.
Such a row needs `--repeat` if it resembles one that the run had paid by its last rejection. [A later fix](payments5-whole-file-correction-pays-twice.md) removed both conditions.

**Test:** `retries::row_that_is_corrected_in_the_whole_file_is_compared_with_its_run`.
