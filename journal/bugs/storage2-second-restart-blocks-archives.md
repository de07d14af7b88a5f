# A second restart at one height blocked the archives

**Found by** a model-made test on real processes.

**Symptom.** After two restarts from one backup, `export` and `prune` failed with "two different valid seals".

**Cause.** Restarts were compared by their height and header, which were equal.

**Fix.** They are compared by their proposals. In a directory, the archive with the latest restart is read first.

**Test.** `archives_and_backups_of_discarded_heights_do_not_stand_for_the_new_ones` covers one restart, and `archive_directory_gives_the_history_of_the_last_restart_or_an_error` five.
