# A write-protected backup could not be read

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** `verify` and `restore` failed on `lock`.

**Cause.** They opened it for writing, and released it at once.

**Fix.** They hold a shared lock on a read-only descriptor until they end.

**Test.** `readers_of_a_backup_share_its_lock_and_exclude_an_update`.
