# A file of rejected rows was refused if two rows had one reference and the same accounts

**Found** by a model-made test of another fix. The file that `--rejected` had written was refused with "`id` is …, as on line 2".

**Cause.** The parser compared generated ids by their first 8 bytes, which derive only from the reference and the accounts.

**Fix.** It compares the whole id.

**Test:** `corrections::interrupted_file_of_corrected_equal_rows_is_finished_without_a_flag`.
