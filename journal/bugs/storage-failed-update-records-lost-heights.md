# A failed update invalidated a good backup

**Found by** a model-made review after 8d311ee.

**Symptom.** After an update from a history that had lost its end, `backup verify` exited with 1.

**Cause.** The update recorded the lost heights in the backup.

**Fix.** Only a new backup records them. An update still fails and names them.

**Test.** `update_from_a_history_that_lost_its_end_fails_and_leaves_the_backup_valid`.
