# A row that was added to an earlier release's run was paid again

**Found** by a model-made test. A run of format 4 had paid `0,3,5,INV-18`. Its file was submitted again with a second such row, which was paid without a flag.

**Cause.** Formats 2 to 4 recorded no digest of a run's file. For such a run, the plan guessed from the counts of rejected rows which unsent rows could be corrections, and compared only those.

**Fix.** The guess is deleted. An unsent row is compared with its run unless a digest shows that the file is unchanged.

**Cost.** A run that was interrupted before the upgrade needs `--repeat` if an unsent row matches a paid one. The refusal names that flag.

**Test:** `corrections::row_that_is_added_to_a_file_is_compared_with_its_run`.
