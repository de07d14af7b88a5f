# A row with a corrected payer was not compared with its run

**Found** by a model-made test of payment files at 8d311ee. The whole file paid it, whereas the file of rejected rows refused it.

**Cause.** A changed payer did not count as a correction.

**Fix.** It does. The second of two equal instalments now needs `--repeat` after its payer is corrected.

**Test:** `corrections::correction_of_any_fields_is_compared_with_its_run`.
