# A restart's key did not void another key file of the same halt

**Found** by a model-made test of `--replace-key` at a4bd6e4. A member wrote two key files during one halt, and the restart installed the second. A later restart installed the first.

**Cause.** The epoch after a restart starts at the timestamp of a header from before the halt, so every file of the halt seemed to follow the restart.

**Fix.** Such an epoch counts as started only from the time at which the restart was proposed.

**Test:** `key_that_a_restart_installs_voids_another_file_of_the_same_halt`.
