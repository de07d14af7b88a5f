# A hidden file stopped every read of an archive directory

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** A file `._NAME.archive` was refused as a damaged archive.

**Cause.** The listing matched the extension alone.

**Fix.** Hidden files are ignored. An export also removes the temporary file of a killed one after an hour.

**Test.** `export_ignores_hidden_files_and_removes_the_remainder_of_a_killed_export`.
