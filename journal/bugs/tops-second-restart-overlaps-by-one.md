# An approver protected only one account after an earlier range

**Found by** a model-made tester. A second restart's range ended one number after the first's, so the second account that had been opened there got a new owner.

**Cause.** The approver required only the numbers that it knew.

**Fix.** It also requires a margin: half of the known numbers that the restart discards, and at most 500.

**Test.** `second_restart_from_the_same_backup_retires_more_and_a_waiting_opening_skips_the_range`.
