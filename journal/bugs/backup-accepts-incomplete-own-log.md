# Backups were accepted without the own log of pruned heights

**Found by** a model-made review, whose three tests were marked as known failures.

**Symptom.** `verify` and `restore` exited with 0 on such a backup, and `create` too if the segment was deleted. Conversely, `create` kept failing after a refill, for adjacent damaged segments or for one of another member.

**Cause.** The own log was checked by file names: those in the manifest, and the damaged ones of the validator. Neither says which heights are needed.

**Fix.** A backup names its member. It is complete if the intact segments of that member cover the pruned heights, up to the next checkpoint. A damaged segment that holds nothing needed is renamed.

**Cost.** The backups of a wiped validator fail until `history refill`, if its peers have pruned.

**Test.** `backup_that_lacks_pruned_own_heights_fails_verification`, `backup_of_a_validator_whose_own_log_is_deleted_fails`, `refill_repairs_a_backup_with_adjacent_damaged_segments` and `damaged_segment_of_another_member_fails_no_backup_after_a_refill`.
