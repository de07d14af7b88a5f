# A running validator never created a deleted `index/` again

**Found by** a model-made tester, on real processes.

**Symptom.** Once the buffer was full, statements and searches got 503 until a restart. The status had no problem.

**Cause.** Only a start created the directory, and the worker's failures went only to the log.

**Fix.** The writers of `index/`, `own-index/` and `evidence/` create their directory. A failed flush of `own-index/` no longer counts as damage of the own log. A failing task shows as `maintenance_fails`.

**Test.** `running_validator_writes_its_small_files_and_its_index_again`.
