# A statement of kept heights failed after a restart

**Found** by a model-made test of 8c70134, which caused it. `statement --to-height 9` waited on its pipe across a restart after height 10, and exited with 1.

**Cause.** It compared the restart with the profile's verified height, and not with its own last height.

**Fix.** A statement or search that ends at or below the restart's height continues.

**Test:** `blocked_statement_completes_after_a_restart_that_keeps_its_heights`.
