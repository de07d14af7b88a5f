# A mirror counted a truncated archive as complete

**Found by** a model-made tester, on real processes.

**Symptom.** A copy into `archives/` was cut short. The mirror never archived those heights and counted no failure. A replay stopped at that file, also beside an intact one.

**Cause.** An export took the heights of each file from its header, and only archivists read the rest.

**Fix.** Every scheduled run reads new and changed files. It exports the heights of a defective one again, and then renames it. The replay and `refill` try the next file.

**Test.** `mirror_replaces_a_truncated_copy_of_an_archive` and `defective_archive_is_renamed_only_once_other_files_hold_its_heights`.
