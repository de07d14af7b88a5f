# A backup's update accepted or worsened damage in its own log

**Found by** a model-made test that damaged each kind of file in a backup, alone and in pairs.

**Cause.** Only the manifest's digest showed a damaged page of the own log. If the manifest was lost too, or an interrupted update had not listed the segment, `backup create` recorded
the digest of the damaged file, and it and `verify` exited with 0. A repair also checked only the first frame of the validator's segment before it deleted the backup's,
so it could delete the only intact copy of a page.

**Fix.** An update reads every page of a segment that no manifest lists, and of the validator's segment before a repair. If both copies are damaged, it keeps the backup's and fails.

**Tests.** `update_repairs_a_damaged_page_that_no_manifest_lists` and `update_fails_and_keeps_a_damaged_segment_if_that_of_the_validator_is_damaged_too`.
