# Pruning needed free space

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** On a full disk, `history prune` freed nothing.

**Cause.** It wrote `retention` before it deleted a segment.

**Fix.** If that write finds no space, the verified segments are deleted first.

**Test.** `pruning_frees_space_on_a_full_disk`.
