# A file of rejected rows paid twice after a restart

**Found by** a model-made tester. An invoice that was paid after a restart was paid again by a file of rejected rows from before it.

**Cause.** `source_run` stored two heights without their timeline, and the check skipped every payment through the second.

**Fix.** It now has the timeline, and each check lowers both heights to the last one that its own timeline has kept. A value without a timeline precedes every restart.

**Test.** `rejected_rows_from_before_a_restart_are_checked_against_later_payments`.
