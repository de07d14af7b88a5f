# A run was paid again while another command repaired the index

**Found** by a model-made tester at 798aa2b0. The other command had deleted a gap in order to read it again, and was interrupted.

**Cause.** The plan assumed that the index still reached the height to which it had synchronized it.

**Fix.** The index counts its deletions. A snapshot is used, and new heights are appended, only at the count and epoch of the synchronization.

**Test:** `coverage::run_is_not_planned_on_an_index_that_another_command_has_begun_to_repair`.
