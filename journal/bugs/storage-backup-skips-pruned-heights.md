# A backup exited with 0 without the heights that were pruned between two runs

**Found by** a model-made review, by reading.

**Symptom.** After a pause of the backups, `backup create` exited with 0 and left a gap, which only `pruned_heights` showed.

**Cause.** An update took every height that its validator had pruned for one that it did not need.

**Fix.** An update first records the newly pruned heights that it lacks in `skipped-heights`, and copies them from the validator's directories of archives. It exits with 1 while one is absent. `verify` and `restore` still succeed, since the backup is usable.

**Cost.** A validator without archives, whose backup has paused for longer than its minimum age, needs a new backup or the deletion of that file.

**Test.** `heights_that_are_pruned_between_two_backups_come_from_the_archives_or_fail_the_backup`.
