# A backup's update accepted or worsened damage in its own log

**Found by** a model-made test that damaged each kind of file in a backup, alone and in pairs.

**Cause.** Only the manifest's digest showed a damaged page of the own log. If the manifest was lost too, or an interrupted update had not listed the segment, `backup create` recorded
the digest of the damaged file, and it and `verify` exited with 0. A repair also checked only the first frame of the validator's segment before it deleted the backup's,
so it could delete the only intact copy of a page. And a new backup skipped the validator's damaged pages with a warning, even those of pruned heights.

**Fix.** An update reads every page of a segment that no manifest lists, and of the validator's segment before a repair. If both copies are damaged, it keeps the backup's and fails.
It also fails while the validator has lost a page whose heights the backup has neither as a page nor as batches.

**Tests.** `backup_that_lacks_a_damaged_page_of_pruned_heights_fails_until_a_refill`, `update_repairs_a_damaged_page_that_no_manifest_lists` and `update_fails_and_keeps_a_damaged_segment_if_that_of_the_validator_is_damaged_too`.
