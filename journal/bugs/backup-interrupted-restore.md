# An interrupted restore could not be repeated

**Found by** reading the code.

**Symptom.** After a kill or a full disk, `backup restore` answered that `data_dir` already holds a state. A validator or a restart accepted the partial copy.

**Cause.** Nothing distinguished a partial copy from a complete one.

**Fix.** `restore.pending` exists from the first write to the last. A repeat continues like the update of a backup, and all other commands refuse the directory meanwhile. The first fix covered only those that write to it: a model-made test then backed it up, and proposed a restart from it.

**Test.** `restore_that_fails_at_any_step_is_unusable_until_a_repeat_finishes_it`.
