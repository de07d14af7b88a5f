# A restored validator accepted an absent volume again

**Found by** a model-made tester, on real processes, in the first fix of [absent volumes](leads-export-to-absent-volume.md).

**Symptom.** After `backup restore`, `export` and `prune` used the mount point and exited with 0.

**Cause.** No backup held `outputs/`.

**Fix.** Backups and restores copy it. A validator that is wiped without a restore still loses it, and notices the gap at the first export after the volume returns.

**Test.** `absent_directory_becomes_no_archive_file_also_after_a_restore`.
