# `restore` accepted a backup of format 5 that had lost its own log

**Found by** a model-made tester, on real processes. The [check by heights](backup-accepts-incomplete-own-log.md) had caused it.

**Symptom.** `backup restore` exited with 0 after `own-log/` was deleted from such a backup.

**Cause.** That format does not name the member, so the segments stood for it. Without any, the backup looked like one from before the own log.

**Fix.** The segments that the manifest lists name members too.

**Test.** `backup_that_names_no_member_fails_without_its_listed_own_log`.
