# Exports and backups went to the mount point of an absent volume

**Found by** a model-made tester, on real processes.

**Symptom.** `history export` and `prune` exited with 0 for 75 days while the volume was not mounted. The real archives then had a gap, which later exports counted as `pruned_heights`.

**Cause.** Only `archive_dir` needed a marker. Any other directory was created, and the manifest listed only heights that had arrived.

**Fix.** `data_dir/outputs/` records each used path. If such a directory is absent or empty, `export`, `prune` and `backup create` exit with 1, unless `--new` is given. The manifest lists the heights that should follow before they are exported, so a gap counts as a lost archive.

**Cost.** A script that deletes its backup and creates it again needs `--new`.

**Test.** `used_output_that_is_absent_or_empty_stops_every_command_until_it_is_forgotten`, `heights_that_are_pruned_between_two_exports_fail_until_an_archive_has_them` and `backup_and_export_stop_at_a_volume_that_is_no_longer_mounted`.
