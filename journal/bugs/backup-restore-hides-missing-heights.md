# A restore hid missing heights

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** With the newest segment damaged, `restore` exited with 0 and `missing_heights: 0`. A damaged old batch counted as pruned.

**Cause.** The restore inspected only its target. `pruned-gaps` held one height, below which every absent batch was pruned.

**Fix.** The restore compares its target with the heights that the backup has recorded, and exits with 1. `pruned-gaps` lists ranges, and a height leaves them once it is stored.

**Cost.** `pruned-gaps` has a new format. A start converts the old one.

**Test.** `restore_names_the_newest_heights_that_the_backup_has_lost`, `damaged_height_that_the_validator_has_pruned_is_restored_as_a_gap`.
