# A backup with the aggregate of other heights passed

**Found by** reading the code, and confirmed by a model-made test.

**Symptom.** `backup create`, `verify` and `restore` exited with 0 although no audit would accept the backup's aggregate. Release 2 could leave that of discarded heights in a data directory.

**Cause.** Only its checksum and height were checked.

**Fix.** All three commands verify it against the certificate of its height, and exit with 1 otherwise.

**Cost.** One verification of an aggregate per command.

**Test.** `backup_with_an_aggregate_of_other_heights_is_defective`.
